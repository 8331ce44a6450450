# Fragments can stay on substitutes

**Found by** the simulator, with an audit that required [the old rule](../../stripe-placement-rule.md) for every stripe that no writer had moved.

**Symptom.** An idle pool keeps fragments on a substitute although a regular member has room. Redundancy and fault domains are intact. The check for
[an overloaded substitute](../../standing-substitutes.md#when-fragments-leave-a-substitute) bounds it to half of a member's share, or 32 fragments.

**Causes,** from traces of the leaders' policy in eleven seeds:

- In seven, the leader had changed while a regular member was slow. A new leader then postpones its first pass, so that a maintenance window moves nothing.
- A holder lost its slot while it was down or draining, and came back as a substitute. No layout showed a regular member that became a substitute.
- A spare took a failed member's slot, which starts no pass on purpose, or a stripe appeared just after a pass.

**Open.** A new leader cannot tell a pending pass from fragments that writers have moved. If it always vacated, each slow verdict and each window would move those.
The fix is to log that a pass is due, which changes the group's stored state.

**Tried.** The audit exempted groups with a slow member or an avoided leader, and stripes that had committed on a substitute. It still failed 9 of 2,600 seeds, so any change
of the code could have failed the fixed seeds.

**Tests.** Each seed with substitutes now ends with a reintegration, an outage with a return, and, with table changes, a weight, all in the idle pool. In each group with a reassigned slot,
no stripe at all may then stay on a substitute, unless the group has a new leader that is avoided or has a slow member. Expected failure: `a_new_leader_vacates_substitutes_beside_a_slow_member`.

The postponed pass also explained the failure of seed 108000053, in which a window without faults moved fragments: it had restarted the group's last slow member.
The simulator now allows only such a group to move fragments, and only from its substitutes.
