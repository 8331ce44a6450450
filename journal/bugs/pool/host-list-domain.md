# A fault domain after a host list applied only to its last entry

**Found by** a model's test of the commands' input.

**Symptom.** `pool create 'a[1-2],b[1-2]@rack1'` made each `a` host a fault domain of its own, so placement and `status` overrated the redundancy.

**Cause.** The list is split at its commas before `@` is parsed.

**Fix.** A list is refused if an entry without a domain precedes one with a domain. Applying the domain to all would silently change the meaning of `a,b@rack1`.

**Test.** The case `host_list_domain_skips_entries`.
