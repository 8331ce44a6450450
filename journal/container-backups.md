# Backups of containers

## Problem

The only backup was a copy of all data directories of a stopped pool. A copy of running ones left 51 of 80 groups unserved, and the restore needed the same
servers. A snapshot was no substitute, because the container's own credential could delete it.

## Decisions

The alternatives were reasoned about, not built, unless they have figures.

**A backup copies objects, not names.** A walk of arrays and paths would need a second description of the file tree, a rename would copy the file again, and each
later layer would need its own code. Boxes and values under their object ids cover arrays, files and both Zarr stores alike. `Query::Changes` already lists them: it only
had to accept the base 0, so the planned query that lists objects was not needed.

These are the places where stored data depends on its pool:

| what | treatment |
|---|---|
| The dkey and checksum of a checkpoint's unit depend on the container and the count of groups. | Checkpoints are [archives](checkpoint-archives.md), and the delta omits a run's keys. |
| A checkpoint names the ancestors that have its omitted incremental variables by id, and an import gets a new id. | The restore renumbers them. A deleted ancestor gets a number between the restored ones, so it stays deleted. |
| An array's id can confine it to one group per server of its pool. | The restore clears that tag, in the boxes and in the array's name. |
| A directory has the time of the value with the highest epoch among 17, which are in different groups. | The restore ends with a rollback of the tree to itself, after which the stored times decide. One commit across 16 groups per directory would do the same. |
| File times of disk format 4 are their values' epochs. | The backup stores the epoch in the value. |
| A replacement's data precedes its name, so the next delta has only the name. | A backup has the data without the staging name, for which the servers would reclaim it during a long restore. |
| Extent checksums cover the container, and validations and fences are epochs. | None is stored. |

**Files divide groups by hashes.** Aggregation changes the listed pieces between two runs, so a plan cannot be derived again as a checkpoint's is, and a stored one would take about
200 MB per million files. A file is instead a range of groups, or a hash slice of one. The header has that division, and memory is a page of changes per file. The price is a
pass that counts the bytes, and one listing of a group per 4 GiB of it.

**A record describes the state.** A box is punched and written in one commit, so records apply in any order and can be repeated. Backups apply in order, so a suspended restore
would corrupt a later one's result. Each process raises the write fence.

**A restore renames its container.** A marker inside the container would have to be checked by every reader. The rename is one new request of the pool service. It needs an administrator,
so a team restores a single checkpoint with `checkpoint import` instead.

**A repeat completes the old backup, and then adds one.** Otherwise a nightly job would succeed with the state of the night before. For the same reason a restore refuses to skip
an incomplete last backup, which may only have lost its manifest.

**Checkpoints are held before the snapshot.** In the other order, a run that keeps one checkpoint can replace it in between, and the backup would have none. They are held by snapshots
and not by leases, which a team can delete.

**Every snapshot that an administrator names is protected**, not only a backup's. A flag on the command would leave the default unsafe. The rule needs no new request: only the log entries of
disk format 6 carry a wall time, so older ones replay with their original results.

**No parts.** A late part could not tell the backup that it should join from the next one, and a restore's steps depend on each other. Checkpoints, which are the bulk, can be exported into the
directory by parts.

## Measurements

[The manual](../docs/operations/backups.md#rates) has the rates on a limited link. These are three runs with an array of 1 GiB, a release build, 8 servers on loopback, and 4 cores of a busy host:

| | seconds | `dd` with direct I/O | CPU s per GiB |
|---|---|---|---|
| backup to ext4 | 1.16, 1.01, 1.04 | 1.36, 0.99, 0.95 | 0.99 to 1.13 |
| restore from ext4 | 1.01, 0.79, 0.93 | 0.71, 0.58, 0.69 | 0.86 to 0.95 |

So the restore reaches only 70 to 74% of this disk, while the servers share its cores. The goal of 1 CPU s per GiB is missed on a limited link, and by far for small files.
A backup's profile has three copies of 10% each (from the socket, from the receive buffer and into the page cache), two checksums with 14% together, and the page cache's allocation.
Direct I/O would save that allocation, and was not tried.

Small files first took 7.4 CPU s per GiB of 16 KiB files with the dev profile, mostly in the allocator, with one fetch each. Their reads now share one request per holder. That change was not
timed by itself. Each file still needs a lookup of its own, because `Query::Extents` names one object.

Page faults of fresh record buffers were about a fifth of a restore's profile, so the archive's reader reuses them. In three alternating runs of a checkpoint of 1 GiB, an import took
1.03 to 1.14 CPU s before and 0.94 to 1.10 after, which is within the noise. An export took 1.04 to 1.29. The earlier 1.5 to 1.7 were those of the dev profile.

## What an independent test found

Seeded sequences of changes (`python/tests/test_backup_sequences.py`) found no difference between a restore and its source. These errors were at the boundaries:

| error | cause | correction |
|---|---|---|
| A backup that had waited for an accepted loss verified, but its restore had 15 of 200 values that the container had lost. | It chose its base before its snapshot, which is the step that waits. | It compares the base's last loss again after the snapshot. |
| The arrays `attempt/notes` and `attempt/1/log` of a run were omitted. | The exclusion took the whole prefix, which no run reserves. | Only names with an attempt's serial number are omitted. |
| A repeated restore succeeded without restoring anything, after a rollback to a restored checkpoint. | It took the record in that snapshot for a process that was killed after the renaming. | The record is complete before the renaming, and an existing container is always refused. |
| A restore that was suspended among the checkpoints later brought back a deleted one, and reset the retention. | Only the deltas were fenced. | The beginning of each import and the retention's commit require the record's epoch. |
| `prune` failed with a higher count than its previous run. | It took a pruned base for a damaged backup. | Such a backup stays, and does not count. |

The first correction only read the record before each import, so a process that was suspended after that read still recreated one checkpoint. The condition is now part of
the commit that draws the import's serial number. A fence above all restores would have made every later `checkpoint import` need `--take-over`. Two other paths bypassed that commit:

- A rollback stores the last beginning again, which looks like an attempt to continue. So the import reads the record after the last beginning.
- A slow process could create a second candidate while the attempt was still open, and promote it after the checkpoint's deletion. Candidates are now removed after the attempt's record.
  This was found by reading, and has no test.

Requests to the pool service have no fence. A process that is suspended just before it pins a checkpoint can still undo a user's unpinning, and one that is suspended
just before the retention applies the user's current setting.
