# Files and the mount

## Problem

Models write checkpoints through MPI-IO, HDF5 and netCDF, which need files. A shared file is a byte array, so the open
questions were the namespace, the size, and small interleaved writes. No client may wait for another, and a dead client
must leave nothing to clean up.

## Namespace

These options were compared by counting requests, not by building them.

| option | why not |
|---|---|
| the full path as an array's name | Renaming a directory renames every descendant. |
| an entry that points to a named array | Create spans two groups, and all files share the 16 groups of array names. |
| one dkey per directory | A file per rank sends 40,000 creates to one leader. |

Chosen: a directory is 16 dkeys, and a node's record stays in the dkey of its first name, so creating a file is one commit
in one group. The data is an array without a name that exists while the record does. Every change is one commit that is
conditional on all values read for it. The group protocol already guarded conditions in participants' intents.

- Removing a directory must not miss a concurrent create. A create requires the shard's presence key and puts its change
  key; the removal requires all change keys and removes all presence keys. Creates do not conflict with each other.
- Moving a directory requires the record of each new ancestor, so two opposite moves cannot both commit.
- A subdirectory's entry is in all 16 shards, and a path lookup asks a random one. The price is that `mkdir` and `rmdir`
  involve up to 32 groups.
- Removal destroys the data in the same commit. Keeping removed files for their open handles would need leases and a
  collector, so those handles get `ESTALE`, as on another NFS client. A mount later got both; see [file-consistency.md](file-consistency.md).

## Size

A size in the record would make every rank update one key at each sync. The size is instead the end of the data, or the
last truncation's size if that is higher. Finding the end asks every group that may hold a chunk, so the record has a
reserved length, which grows eightfold before a write passes it. A small file then costs one group for `stat` and `rm`.
Exporting a handle reserves everything, so attached ranks never update the record. A read whose last byte is written needs no
size at all.

## The mount

The kernel's write-back cache sends whole pages, which would overwrite another host's bytes in the same page, so writable
descriptors use direct I/O. Names are not cached, because a cached name breaks close-to-open consistency after another
host's rename. Locks fail with `ENOSYS`: left to the kernel they would succeed and exclude nobody on other hosts, and
data sieving in MPI-IO libraries would then corrupt files.

## Chunk size

With N interleaving writers, a writer has 1/N of each chunk, and that share bounds its stripe. With the arrays' 16 MiB and
256 writers it is 64 KiB. Per-writer streams, as in checkpoints, would give full stripes, but a file has no commit at which
to merge their manifests. So files have large chunks.

`crates/ffi/tests/measure_shared_file.c` with 64 processes, 47,008-byte transfers, 1.1 GiB written and read, 20 servers,
dev profile, one run each on a loaded host:

| chunk | share of one writer | client CPU s | server CPU s |
|---|---|---|---|
| 4 MiB | 64 KiB | 8.1 | 13.3 |
| 64 MiB | 1 MiB | 5.0 | 7.4 |
| 256 MiB | 4 MiB | 5.2 | 6.6 |

Then 256 processes with 6.7 to 8 GiB (2.2 GiB for 16 MiB chunks), 20 servers, release profile without LTO, an idle 32-core
VM, three rounds in turn. fio wrote 4.72, 0.68 (disturbed) and 4.19 GiB/s to new files, so the limit with 16+2 parity is
3.7 to 4.2 GiB/s. It read 4.27 to 4.51 GiB/s.

| transfers | chunk | write GiB/s | read GiB/s |
|---|---|---|---|
| 47,008 bytes, interleaved | 16 MiB | 1.69 to 2.20 | 1.30 to 1.43 |
| | 256 MiB (six runs) | 2.15 to 2.79 | 2.15 to 2.62 |
| | 256 MiB, read-ahead growing 64-fold instead of 8-fold | 2.66 to 2.76 | 2.72 to 2.75 |
| | 1 GiB | 2.73 to 2.99 | 2.91 to 3.02 |
| 4 MiB, 32 MiB contiguous per process | 256 MiB | 2.72 to 2.76 | 2.97 to 3.10 |

The guess that 1 MiB stripes would be wide enough was wrong for reads. With 1 GiB chunks the interleaved case is as fast as
the contiguous one, so that is the default up to 36 servers, where one group spans half the pool. Larger pools keep 256 MiB,
so that a file of a few GiB still reaches many servers; that choice is unmeasured. The faster read-ahead is used for strided
reads; it was not measured together with 1 GiB chunks.

## Speed of the mount

In the same rounds, `cp` of 2 GiB took 1.63 to 1.79 s into the mount, and 1.48 to 1.79 s out of it. `cp -r` of 762 small
files and directories took 12 and 20 s, while the pool was reclaiming the earlier files. Every component of every path
was reading its directory's times from 16 shards, so the mount now keeps a directory's attributes for a second. That gain is unmeasured.
