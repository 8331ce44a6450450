# Python: checked conversions and signal handlers

## Conversions

**Problem.** Puts used `numpy.asarray(values, dtype)`, which wraps 3,000,000,000 into `int32`, cuts "atlantic" to `U4` and
drops masks.

`casting="safe"` judges types, so it refuses `int64` values that fit and `float64` into `float32`. The binding therefore
checks values. Lists are converted item by item unless all items have one type, because NumPy's common type already rounds
`[2**53 + 1, 1.0]`. Dask and pandas objects are unwrapped first, since their `__array__` can drop masks or round.

| 8 Mi elements, best of 7 on a loaded host | `astype` | checked |
|---|---|---|
| `float64` to `float32` | 3.9 ms | 5.6 ms |
| `int64` to `int32` | 4.7 ms | 8.8 ms |
| `float64` to `int32` | 3.6 ms | 24.9 ms |

An array of the variable's type is not scanned. One guess was wrong: xarray replaces masks by NaN when it builds a
`DataArray`, so those elements are stored as NaN, or refused for an integer variable.

## Signal handlers

**Problem.** A blocked call of the main thread runs Python's handlers every 50 ms, while its future is suspended with its locks. A handler
that began a checkpoint waited forever for the lock of the `begin_checkpoint` that it had interrupted.

| option | outcome |
|---|---|
| Refuse nested calls | A job loses the checkpoint that SIGTERM asks for. |
| Run handlers after the call | Ctrl-C waits for the 30 s timeout. |
| Spawn every call as a task | Calls could not borrow buffers, and each small put would switch threads. |
| Let a nested call poll the outer future | It still deadlocks if the handler waits for another thread, as Zarr does. |
| Poll the future on a temporary thread while handlers run | One thread start per 50 ms of blocking, and none for shorter calls. **Chosen**, and the only one built. |

The first version used `thread::scope`, which a child that a handler forks could never leave, since it lacks the thread.

Leaving a `with` block after Ctrl-C took 30 to 40 s with paused servers, because it waited for the abort or the reader's
release. These run as tasks, and all blocks that one interrupt unwinds now share a 1 s wait.
