# One NetCDF file from many hosts

## Problem

The export ran in one process at about 0.4 GiB/s, which is three days for 120 TB. It wrote every variable, and started again after any failure.

## Design

CDF-5 is a header followed by big-endian arrays at computed offsets. So the file is a function of the checkpoint and the selection, and any
process can compute any range of its bytes. Parts divide the bytes into aligned segments, and overlapping parts write equal bytes.

Parts share only a directory, which one rename creates. Its name has a digest of the header, and the header's export record identifies the checkpoint.
An empty file records each segment after its `fdatasync`. The part that finds all records writes the header, then the signature, and renames the file.
A late part recognizes the output by its header and length. The name also has a random instance, so a process that outlives the deletion of the directory
cannot record its segments in a later one. The archives' lease keeps the checkpoint between parts.

| rejected, without being built | reason |
|---|---|
| PnetCDF or parallel HDF5 | They need MPI, so all parts would run at once, and one failure would end all. |
| The NetCDF library for the header | Every part would create a second file of the full length to learn the offsets, in a worker process. The encoder has 50 lines. |
| Parts by variable or by index range | One large variable would not divide, or hosts would share pages and Lustre stripes. |
| Records inside the file | Hosts would update the same page, and the length would differ from the header's. |
| Strings as `char` arrays | The offsets would depend on the longest string, so every part would read all strings. |

## Measurements

A release build on 4 cores of a host with a load average of about 50, shared with the servers. Each variable was written in 64 tiles. Three alternating runs.

| 1 GiB of `float32`, 20 servers on tmpfs, to ext4 | seconds, with the interpreter's start |
|---|---|
| `dd` with fsync | 1.0-1.1 |
| NetCDF-4 | 2.4-2.8 |
| CDF-5 | 2.1-2.8 |
| CDF-5, 4 parts | 2.3-2.7 |

These runs are limited by the cores: reading and decoding take most of the export's 5 to 6 CPU seconds, and the byte swap 0.1. Blocks of 16 MiB took 2.5 to 3.2 s,
because a read of such tiles costs 2.8 CPU s per GiB with them, 2.2 with 32 MiB and 1.7 with 256 MiB.

| 512 MiB, incompressible, 8 servers, a link of 200 Mbit/s per part | seconds | the links' limit |
|---|---|---|
| 1 part | 22.6-22.7 | 21.6 |
| 8 parts | 3.7-4.1 | 2.7 |

The links carried 1.03 times the file's bytes. Eight interpreters started on the 4 cores. NFS and Lustre were not tested.

## Tests

`test_netcdf_parts.py`, which also runs PnetCDF's validator, and the case `export_parts_resume`.
