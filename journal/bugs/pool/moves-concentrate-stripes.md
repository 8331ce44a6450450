# A moved fragment ended its stripe's tolerance of a rack's loss

**Found by** a model's reading of the change that [moves fragments](../../moving-fragments.md), before any release.

**Symptom.** A 4+2 stripe on three racks could get three fragments in one rack when a server paused briefly. The loss of that rack then lost the stripe.
Beside one large rack, a wide stripe could get three in a small one.

**Cause.** A writer checked only the group's limit per fault domain, which is that of 18 fragments in its largest domain. A group without substitutes has no limit.

**Fix.** A move stays in its domain, or goes to one in which the stripe then has at most as many fragments as it has parities, and as its fullest domain has.
A stripe that survives two domains' loss moves only to domains without a fragment. Pending requests count, and are checked again under each new map.

**Tests.** Those of `write/domain_spread.rs`.
