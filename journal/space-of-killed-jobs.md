# The space of a killed job's writes in flight

**Problem.** In a pool that three checkpoints fill to 75%, the first checkpoint after a kill failed with `NoSpace`. The takeover
had removed the killed attempt, but not the fragments of its uncommitted writes, which only holders know. They were swept 12 s
after a refusal, and a client gives up after 5 s. That order is deliberate: a write that is larger than the free space must fail,
instead of reusing the space of its own fragments for ever.

| option | outcome |
|---|---|
| Retry for longer, or sweep sooner | Breaks that order. |
| The takeover asks every server to sweep | A request to every server at each restart, although space is rarely short. A writer's credential could then expire other clients' writes. |
| Sweep at once all but the refused clients' fragments | In a saturated pool, one refusal would make every slow writer store its data again. |
| **After a refusal, record who still stores, and sweep the fragments of the others** | Chosen, and the only one built. |

A holder that has found such fragments answers `ReclaimingSpace`, which the client retries until its timeout, so a slow sweep
causes no error. Without refusals, a store costs one more lock and no table entry. A restart that needs the space is delayed by the
observation of 2.25 s. Seven jobs, killed 40 to 300 ms into their puts, were each followed by a job that committed.

A [review](checkpoint-review.md) extended the wait to committed data that aggregation has yet to drop.
