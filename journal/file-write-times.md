# The modification time precedes a write

**Problem.** Only a sync stored the time. After a timeout, a killed mount or a crashed program, a file had new contents and its old time,
so `rsync` and `make` skipped it. Three earlier fixes each added a state to the sync: for a cancelled write, an interrupted one, and a full quota.

**Rule.** A write commits only after its handle has advanced the time within the last 2 s, and since its open or last sync. The update runs
during the transfer of the fragments, as the commit's predecessor. A creation or a truncation to 0 counts as that update, because the
following writes change the size. A successful sync stores the time again, for a reader that saw the new time before the bytes. The three states are deleted.

**Options.** These are client requests per operation on a mount, from `container_requests_total`: 6 servers, 200 operations of 100 bytes.

| | only at the sync | separate commit (chosen) | in the write's commit |
|---|---|---|---|
| `stat` | 5 lookups | the same | the same |
| write to an open file | 1 commit | the same, and an update every 2 s | the same |
| create, write, close | 4 lookups, 3 commits | the same | the same |
| truncate, write, close | 11 lookups, 3 commits | 10 lookups, 3 commits | 10 lookups, 3 commits |
| open, write, close | 5 lookups, 2 commits | 6 lookups, 3 commits | 5 lookups, 1 commit, 3 stores |
| write, `fsync` | 4 lookups, 2 commits | 5 lookups, 3 commits | 3 lookups, 1 commit, 3 stores |
| ms per open, write, close | 20.5, 16.3, 13.2 | 15.8, 15.6, 21.9 | 24.2, 31.2, 18.7 |
| ms per write and `fsync` | 18.1, 11.5, 11.1 | 18.4, 17.7, 21.1 | 16.6, 17.4, 10.9 |

The truncation saves a lookup because the mount now uses its open handle. The times are of three alternating runs of development builds, at a load average near 400, so they decide little.

**A wrong guess.** One commit with both the time and the bytes should have been free, since the sync then has nothing to store. But the time and the data
are usually in different groups, and such a commit stores fragments instead of carrying its bytes inline. It showed no gain, and took 60 more lines, because a
conflict on the time still needs the separate commit.

**Not built.** An unconditional put would save the lookup, but lets concurrent writers lower the time. A time in every commit sends all writes of a shared file to one
group. The data's epochs are no times, and a rollback changes them.

**The last interval.** The update before a write is marked as unsynced. If its writer does not sync within 3 s, readers report a time 2 s later, so a
[failed writer's last writes](bugs/files/killed-writer-keeps-time.md) have a time of their own. Attached handles store no time, so that ranks
do not all update one key. Their exporter stores it at the export and at each sync, and readers derive a later one from the epoch of the data.
