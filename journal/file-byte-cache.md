# Short reads of files

## Problem

Each read of a file made a lookup, so that it saw every acknowledged write. HDF5's independent reads fetch one row per call, and a
restart of 208 MB took 229 s. A mount's reads of 4 KiB had the same cost. MPI-IO and NFS both promise less: a read must see only the
writes that a synchronization has ordered before it.

## Options

| option | assessment |
|---|---|
| reuse lookups for a time | Rejected earlier. A message can arrive within any lifetime. |
| read at one leased epoch, renewed at each ordering call | Not built. An epoch that covers all writes of a shared file costs a request to every group, and a lease costs a commit of the pool service. Each rank would pay both at each broadcast. |
| fixed blocks of 1 MiB | Not built. A program that alternates short reads and messages would fetch 1 MiB for each. |
| windows that grow from the read's own length, and expire without a request | Chosen. The first read after an expiry costs what it did before, and nothing needs an old epoch. |

The price is that a cached read can combine windows of different epochs. MPI leaves concurrent accesses undefined outside atomic mode,
and NFS has the same with its pages. Windows are charged to the connection's read-ahead budget; without room, a read is not cached.

## When MPI-IO's cache expires

Writes are committed *before* a call from which another rank can learn something. The guess that the same list serves reads was wrong: a reader
learns at the *end* of a call, and also from waits, tests and probes, which commit nothing. Each of them increments one counter when it returns.

The library's own messages bypass its wrappers, so at first a sync or a collective transfer on another file expired nothing. They now do.

The cache was also on by default at first. But a rename is an ordering call, and a rank that waits for one makes no MPI call, so a program that followed the manual
read old bytes without an error. A rank that polled a flag in the file would never see it. So the cache needs `EPOCHSTORE_MPIIO_READ_CACHE=1`, and the results below
for HDF5 apply only with it. `mpiio_read_only_handle_misses_ordered_write` tests both. A default cache that lasts for one `H5Dread` would be safe, but was not built.

A sync of a read-only handle used to discard its read-ahead, so merged reads had none. That was unnecessary, because each uncached read validates prefetched bytes
with its own lookup.

## Backward reads

The first version started windows only forwards. Classic NetCDF moves all variables backwards in steps of 8 KiB when its header grows, so 1,495 reads took 1.7 s
of a 2.3 s write on a mount. Windows now grow in both directions.

## Results

The `interfaces` benchmark on an idle 32-core host with 20 servers, without link-time optimization. Three alternating runs, in seconds; they include connecting.

| read | 0.5.0 | with the cache | ratio to the local peer |
|---|---|---|---|
| HDF5, independent, 4 MB | 4.63, 4.94, 4.79 | 0.23, 0.22, 0.25 | 16 |
| MPI-IO, independent with a strided view, 4 MB | 0.11, 0.12, 0.12 | 0.19, 0.16, 0.16 | 35 |
| MPI-IO, 700 merged reads (the kept read-ahead alone) | 1.75, 1.92, 1.96 | 0.91, 1.02, 1.01 | 3.8 |
| MPI-IO, 820 MB | 1.08, 1.21, 1.14 | 1.03, 1.13, 1.13 | 2.3 |

That version also served a dense list of ranges from one span, and the second row became slower. The likely cause is that each rank then fetched the other
ranks' short extents too. Lists now bypass the cache; that was not timed again on the idle host.
