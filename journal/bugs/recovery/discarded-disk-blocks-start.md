# A disk from after a restored backup blocked the pool's start

**Found by** a model, in a test.

**Symptom.** The voters waited for a log with the failovers and containers that the disk's index replicas showed. The advised
`--accept-loss` then made groups adopt those replicas, and lost the writes since the restore.

**Cause.** Replicas counted as evidence whatever their history. A disk's last map does not tell a discarded history from a longer one.

**Fix.** A directory's owner also lists the last 128 branches of its history. Voters ignore the replicas of a server with a directory that
neither precedes nor continues their map, and that server exits at its registration. `pool recover` refuses to use them.
A registering server stores a new branch before it serves, because the pool may stop again within seconds. Found on the way:
voters could start without surveying a voter's server that had answered within the last 100 ms.

**Rejected.** Comparing a server's disks only with each other misses a server that has not run since the restore.

**Cost and limits.** Up to 2 KiB more in a superblock, and one more store of the catalog at a start of the pool.
 If the disk is attached at the very first start after the restore, or its history had over 128
leaders, it still counts as evidence. The message then names its server.

**Tests.** The cases `discarded_disk_has_newer_map` and `discarded_disk_blocks_cold_start`. The latter now starts the disk's server first,
because it passed by chance otherwise. `recovery_refuses_discarded_disk` shows the refusal of `pool recover`.
