# Power loss on one host

**Found by** a model, by reading the tests.

**Gap.** SIGKILL loses no write, and the virtual machines tore no block. No test would have shown a missing `fsync` of a directory.

**Tests.** Each server has ext4 on a device that loses a seeded choice of its unflushed sectors. ext4 commits all directory changes
with any `fsync`, so a preloaded library records each directory at its own, and the case reverts later creations and renames.

| case | check |
|---|---|
| `power_loss_under_load` | Acknowledged writes, checkpoints, snapshots and containers survive two power losses, and no write is partial. |
| `power_loss_with_two_lost_servers` | The same after one, with two servers that never return. |
| `power_loss_detects_missing_fsync` | Servers whose directory `fsync` does nothing fail that check. Their pool does not start. |

They found no bug. Each takes 25 to 50 s on a loaded host.

**Not covered.** Deletions, and renames that replace a file, always persist. Power is not lost during a start or an upgrade.

## Separate machines

**Question.** Does a pool whose log has several writes in flight keep every acknowledged write when machines lose their page cache under load?
On one host all servers share a kernel, and the loss is the test's own model. 20 machines with one core each are the smallest pool that keeps 16+2 after two failures.

**Method.** Three processes ran the cases' workloads, and checkpoints of 3 and 9 MB of random bytes, for 140 s on 4e639f56. Each disk had 1,500 operations per second. A loss killed a machine's server and discarded its unsynced writes.

**Result.** Through nine losses of all machines and six of one, no call failed. All 17,051 acknowledged operations verified, and a scrub of 5.1 GiB found no corrupt or missing fragment.
As a control, servers whose `fsync` and `fdatasync` did nothing then lost power once: the three whose logs I read refused their directories, and the pool did not serve.

**Limit.** Those machines keep direct writes and tear no block. So the order of the log's own writes is tested only by the cases above.
