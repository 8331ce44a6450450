# The order of MPI-IO writes

[Writes are queued](mpi-io.md#visibility) until a rank communicates. Programs that exited with status 0 showed three gaps:
`MPI_Cart_create`, `MPI_Win_free` and other calls committed nothing, two handles of one file committed in the order of the
handles, and a commit that failed before a barrier let the other ranks read old bytes.

## Which calls commit

| option | assessment |
|---|---|
| extend the list of wrappers | Rejected. An omission gives wrong bytes, and each MPI version adds calls. |
| one assembly trampoline per name | Not built. It needs no signatures, but it needs code for each architecture, and still a list. |
| generate wrappers from `mpi.h`, minus a list of local calls | Chosen. An omission costs only a commit, and the compiler checks each signature. |

The assumption that only a sender can reveal a write was wrong: a receive completes the other rank's `MPI_Ssend`. Waits, tests
and probes reveal nothing, so `MPI_File_iwrite` with `MPI_Wait` is still packed. The test lists the declarations with GCC's
`-aux-info`, not with the generator. It found `MPIX_Async_get_state`, which the generator skips for its result type; that call is local.

## Handles of one rank

Committing at every change of handle would make a program that alternates between two files commit each write. Names do not
identify a file, because of mounts and renames. So `epochstore_is_same_file` links the handles of one file when they are opened,
and only those commit each other's queues.

## Collective writes

MPI does not require a collective write to wait for other ranks, but it may. Without any message, a collective write of fill
values could replace the data of a later one. IOR with `-c` and 47,008-byte transfers wrote 0.25 GiB from 16 ranks to 18 local
servers, three times in alternation. The host had 32 cores and a load average near 70, and idle ranks slept for 1 ms, which
inflates the cost of a reduction.

| option | GiB/s | server CPU, s per GiB |
|---|---|---|
| no message (can store the wrong bytes) | 0.253, 0.244, 0.290 | 6.2, 6.6, 6.1 |
| commit and reduce before each call | 0.023, 0.025, 0.027 | 77, 67, 70 |
| reduce the call's range, and commit only if it overlaps the queued range (chosen) | 0.127, 0.136, 0.140 | 6.0, 4.5, 4.9 |

The right order costs half of this workload's throughput. Independent writes pay nothing. One range covers all ranks, so ranks
that each advance through their own segment commit at every call; comparing ranges per rank was not built. A non-blocking
reduction would not help: a rank that finds an overlap needs the others to commit, and they may be computing.

## Failed commits

An error returned from `MPI_Send` or `MPI_Barrier` would leave the other ranks waiting or unaware, and a full or unreachable pool
cannot store a mark for the readers. So the job aborts, unless a file call has already returned the error. That exception lets a
program reduce an error flag and stop cleanly.

## PnetCDF 1.15

Its default driver calls `open`, so the library adds the hint `nc_driver=mpiio`. The old file used to be deleted before
`ncmpi_create` ran, which lost it after any failure, even an invalid mode. It is now deleted inside the `MPI_File_open` that
PnetCDF makes, so a driver that bypasses MPI-IO deletes nothing.

## AddressSanitizer

It reported nothing in this library. It stops conda-forge's MPICH 5 inside `MPI_Init`, in the UCX address exchange, also without
this library, so that test uses MPICH's OFI transport.

## Why a merged write waits for its commit

A collective write with short runs costs one commit per call, which dominates for 700 small variables. Keeping it queued until the next ordering call was not
built, because a rank's bytes are then in an aggregator's queue. If the rank sends a message, reads those bytes or overwrites them while the aggregator computes, it
cannot make that rank commit, or learn that it has.

| option | assessment |
|---|---|
| leave the bytes queued anyway | A receiver would read old bytes, and the aggregator's commit could replace the rank's later write. |
| defer the exchange, and write unmerged at an ordering call | A barrier after each call would store an extent per run. |
| the aggregator commits in the background, with a marker that the others poll | Right, and not built. HDF5 and PnetCDF would gain nothing, because they make an ordering call per variable. |
