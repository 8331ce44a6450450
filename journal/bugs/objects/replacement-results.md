# Wrong results of replacements and creations

**Found by** a model: the second by reading, the others in a test.

| symptom | cause | fix | test |
|---|---|---|---|
| A `put` destroyed a two-dimensional array that was created meanwhile. | Only the command checked the definition, once. | The begin and the commit fail with `AlreadyExists`. The commit is conditional on the entry that it checked. | `put_destroys_array_created_meanwhile` |
| A repeated `commit` reported `NotFound` for an applied replacement. | It looked only for the staging entry. | It returns the epoch if the name has its array, and keeps `OutcomeUnknown` if it cannot tell. | `repeated_commit_of_a_replacement_returns_its_epoch` |
| `put` reported "interrupted by a signal" after replacing the array. | The handler exited during the commit. | It waits 3 s for the commit's result, and then reports an unknown outcome. | `put_signal_fails_after_commit` |
| A creation returned `Unavailable` or `ConditionFailed`, and the array existed. | Its loop forgot an earlier `OutcomeUnknown`, and did not look up the name after the last attempt. | It does both. | `array_creation_unavailable_but_applied` |
| A diff listed a quarter of a replaced array. | It listed the writes above the base, but the others were staged below it. | For an array that was staged at the base, it lists all written boxes. | `diff_omits_staged_put` |

**Rejected.** Ignoring signals during the commit: in an outage the process then ran until its timeout.

**Cost.** One more listing per diff.
