# Two hangs in the Rust API

**Found by** a model, in a test.

| symptom | cause | fix | case |
|---|---|---|---|
| Every open of a name blocked after one thread's runtime ended. | The shared lookup ran on its first caller's runtime. | It runs on the connection's, as do the renewals of replacements and leases, and the worker of started gets. | `lookup_hangs_after_runtime_exit` |
| Two chained non-contiguous writes of over 256 MiB never ended. | The second held the budget for copies while it waited for the first. | It waits first. | `chained_batches_deadlock` |

**Cost.** A chained non-contiguous write sends its data only after its predecessor has committed.
