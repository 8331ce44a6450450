# MPI-IO for unmodified programs

Most models write through PnetCDF, parallel HDF5 or MPI-IO. The pool's files queue writes, and make them visible to other
hosts only after a sync. All times below are from a 32-core machine with a load average near 95, the dev profile and 6
local servers, so only large ratios mean anything.

## Interception

| option | assessment |
|---|---|
| a ROMIO driver | Not built. Users would have to rebuild their MPI library. |
| `MPI_File_*` wrappers, and Fortran wrappers | Not built. `nm` shows that Open MPI's Fortran bindings call `PMPI_File_*`, and MPICH's library calls both names. Each binding would need its own 60 wrappers. |
| define `MPI_File_*` and `PMPI_File_*`, and forward with `RTLD_NEXT` | Chosen. One macro serves C, `use mpi` and `use mpi_f08` in both implementations. Only Open MPI's Fortran `MPI_File_create_errhandler` needs its own wrapper. |

A pool handle is the address of an entry of a static table, so the MPI library must never see one. The test compares the
library's exported `MPI_File_*` names with those of `libmpi`.

Memory datatypes use the same decoder as views, instead of `MPI_Pack`, which takes `int` sizes and cannot stop inside an
element. That leaves `MPI_Pack` as an independent reference for the test.

## Visibility

HDF5 writes on one rank, calls a barrier, and reads or overwrites on another, without `MPI_File_sync`.

| option | result |
|---|---|
| commit only in collective file calls | Built by omitting `communication.c`. The parallel HDF5 test read wrong values from its first chunked dataset on all 3 ranks. |
| commit every write | Not built. A 47,008-byte write would be a round trip and a stripe, where now 89 of them share a 4 MiB block. |
| commit before a rank sends any message | Chosen. A rank can only learn of a write through a later message. Without queued writes, a message costs a load of one flag and an indirect call. |

Readers must not keep stale data either, so a writable file drops its cache before each read.

## Short runs

The plan was that a collective write needs no exchange, because strided spans are compact. That was wrong: each run is still
an index extent. One history record of E3SM's F case has 16.8 MB in 4.2 million pieces. It was written through PnetCDF by 16
ranks and verified by 12, three times in alternation:

| | write, s | read, s | index entries | memory of all servers, MiB |
|---|---|---|---|---|
| no exchange | 7.3, 9.2, 6.7 | 2.7, 3.6, 2.2 | 1,976,949 | 931, 935, 939 |
| two-phase exchange (chosen) | 1.3, 1.8, 0.9 | 1.3, 0.8, 1.2 | 40 | 153, 151, 148 |
| ROMIO on a local file | 2.4, 2.7, 1.6 | 2.7, 2.0, 2.5 | | |

An extent therefore costs about 420 bytes, which is 1.3% of a 32 KiB run. That set the threshold; it was not tuned by timing.
The ranks agree on it in `MPI_File_set_view`, so collective writes of long runs exchange no data. Aggregators write only
selected bytes, so they need no lock and no read.

A round first had an `MPI_Alltoall` of counts, as in ROMIO: 1.6 billion entries with 40,000 ranks. Now a rank sends synchronously to
its aggregators only, and a non-blocking barrier ends the round. With 16 ranks the record took 1.15 and 0.65 s, against 1.08 and
0.94 s, on a loaded host. No larger job was timed.

## Other programs

| program | result |
|---|---|
| 55 C programs of PnetCDF 1.12.3's tests, 4 ranks, mounted paths | All pass. Six more did not compile outside PnetCDF's build. |
| E3SM-IO, F, G and I cases, PnetCDF canonical layout, 8 ranks | The five files equal ROMIO's byte for byte. The I case leaves holes, where ROMIO's files had nonzero bytes until its collective buffering and data sieving were disabled. |
| h5perf of HDF5 2.2 on Open MPI 5.0, with verification | Passes: independent, collective interleaved, and chunked. |
| IOR `-a MPIIO -W -R`, 8 ranks | Passes with 4 MiB and 47,008-byte transfers, collective calls, views, and a file per rank; 47,008 bytes also on 64 ranks. |

The datatype test also runs on a local file, to check the test itself. Its first version expected zeros in holes, which MPI
does not promise and Open MPI did not give, so it now writes a background first. Open MPI's OMPIO passes it. MPICH 4.0's ROMIO
reads other bytes than `MPI_Unpack` predicts in the second case; the cause was not investigated. This library passes under both.
