# Locks at a fork, and the status at exit

## Fork

**Problem.** About 1 child in 400 hung if it was forked during started gets. A runtime thread that drops an output's
reference holds pyo3's process-wide mutex. Reading found more such locks: `parking_lot`'s table, the stripe buffer pool and
the lazily built coders.

| option | outcome |
|---|---|
| Wait for started gets before a fork | Misses zero-copy puts, commits, read-ahead and other threads' calls. |
| Replace each lock in the child | Two belong to dependencies, and every new static would bring the fault back. |
| One reader-writer lock, shared while a thread polls and exclusive during `fork` | **Chosen.** |

The runtime's park hooks take and release the share, so there is no cost per task. A fork waits until each thread parks or its poll
returns, and never for a server. Python also waits for started gets, for another reason: the child's `wait_for_gets` would
succeed with unfilled outputs. C needs neither, because it refuses every call in a child before it takes a lock.

## Exit

A failed background commit was only printed, and a batch system reads only the status. `_exit(1)` in the handler would lose
the buffers of stdio and the Fortran runtime, so the handler calls `exit(1)`, after which glibc runs the remaining handlers.
It is registered with `on_exit`, which passes the status, so that a program's own nonzero status stays. A forked
`multiprocessing` worker chooses its status before its finalizers run and ends with `os._exit`, so after a failure the
finalizer wraps that function.
