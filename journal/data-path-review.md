# Review of the write buffer, the read path and the detectors (model-labelled)

A model that wrote none of the code read the write buffer, deferred gathers, the read window, first groups, piece tables,
gather decoding, hedging, the holder cache, batch sizing, the failure detector, held map requests and slow servers. It looked
for wrong bytes, lost writes, hangs and panics. The programs ran against a debug build of a51bb09.

## Findings

| finding | evidence | outcome |
|---|---|---|
| `.values` of a Dask variable returned xarray's cached array (b9387cc). | After `open_dataset(run).chunk()`, subtracting 273 from the result changed every later read. | A source that keeps values is read through Dask again. `test_xarray_run.py` tests it. |
| One stall of 4 s removed a device until an operator restarted its server, without a bound for the pool (b447ed1). A scheduled trim could do that on all servers at once. | Reading. | A device that hung returns after 10 s of prompt writes. The pool still has no bound. |
| `execve` waits for a thread in an uninterruptible write, so such a device silences its whole server until the write returns. | Reading. The test's hang is an interruptible sleep. | Open. The pool treats the server as silent. |

## Programs that found nothing

| program | extent |
|---|---|
| Random checkpoints against NumPy: 1 to 90 writers; blocks, halos, cyclic and mesh decompositions, holes and overwrites; shuffled put orders; strided zero-copy buffers. Gets in five orders, from three threads and a forked child. | 92 checkpoints on 10 servers. 43 of them ran while servers were paused in turn and one was killed. |
| The same data, written by release fbaf202 and read after an upgrade of the pool. | 24 checkpoints |
| Strided gets of stripes of 16+2, with one to three servers paused, and then two killed. | 2,809 gets |
| Gets that a signal interrupts, with read windows of 1 byte, 70,000 bytes and 64 MiB. | 506 interruptions in 900 gets |
| Zero-copy halo puts in C, whose buffer becomes inaccessible when a commit, abort, close, fenced flush or concurrent flush returns. | 36 checkpoints, half with incremental variables |

No program made a server slow or had enough writers to defer a directory. Those paths, first groups and partitions were only read.

## Fault tests

From 826537c to 348d85e, no fault test's limits, timing, workload or seed were loosened.

| change | replacement |
|---|---|
| The tests of the load factor and of slowness from backups' latencies were removed with that code. | The tests of `detector/delays.rs` and `speed/tests.rs`. |
| A start that lacks memory must fail with `Unavailable` instead of `Io`. | The same assertions otherwise. |
| A mount refuses `sendfile`, and a store to a shared mapping raises `SIGBUS`. | Tests of both. The tests of truncation no longer tolerate `ESTALE`. |
