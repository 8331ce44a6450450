# Failed seeds, and fixes without a test

**Found by** a model, by reading the history of 0.4.0.

`seeds_that_once_failed_pass` runs 12 seeds that had failed before that release. They prove little, because later code has changed
their runs: all pass with `77d6039` undone. So these fixes have their own tests, each of which fails with its fix undone.

| fix | test |
|---|---|
| `77d6039`: a file read restarts above the horizon | `hole_is_readable_after_the_horizon_passes_the_size_epoch` |
| `5068287`: TCP's backoff is bounded during a handshake | `backoff_is_bounded_on_both_sides_before_the_handshake`, on Linux 6.15 and later |
| `1895a90`: a repair ends when one of its servers fails | `repair_order_aborts_when_a_source_or_its_destination_is_marked_down` |
| `1895a90`: a scan resumes after a reconfiguration | `scan_resumes_after_a_reconfiguration_only_on_the_leader` |

## Changes that made seeds pass

| change | state |
|---|---|
| `35ef4b5` let an attached file use an old size. | `d88d937` removed that allowance, and the 1 s for caches too. A read must include every update acknowledged before its start. |
| `35ef4b5` let a sweep delete a deleted container's copies. | The old check was wrong. Holders drop those copies as soon as they have the catalog, whatever a group's index says. The exception uses the pool service's catalog, so a deletion that is too early is still reported. |
| `9b6eb1e` made the tiny reorder buffer hold a pipeline. | No check changed, but seeds no longer have a buffer below the pipeline's depth. Servers cannot have one: their constants are 32 and 16. [The review](grants-review.md#seed-1000000686) has the cause. |

## Not covered

- No test isolates the restart within `find_size`, the other half of `77d6039`.
- The simulator never reaches the server state `Returning`.
