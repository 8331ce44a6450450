# A pool that was stopped server by server needed the last three to start

**Found by** a model, in a test of [the fix for old voters](old-voters.md).

**Symptom.** Four of five servers with current disks did not serve. 0.4.0 did.

**Cause.** The first two were marked down, and nothing proved that the next two had no old disks.

**Tried and undone.** A voter recorded SIGTERM in its [run marker](flush-lost-in-restore.md), and a majority with such markers counted as
current. But every disk that is detached after a clean stop keeps that marker. Another test booted one server from its former disk, and the pool
lost an acknowledged container. That is worse than a refused start.

**Fix.** A voter that gets SIGTERM stops Raft and stores the end of its log. Two unmarked voters with such records replace the third. The
first attempt had let marked voters count too, so one old disk sufficed. Not marking a stopped server down was rejected, because it delays every
failover of a rolling restart.

**What that gives up.** After a sequential stop, the four disks equal bit for bit those of a pool whose last three servers ran again, of which two
returned with the disks of that stop while the third is missing. Any rule that starts the first pool loses data silently in the second. That takes
three simultaneous faults, and a simultaneous stop has always had the same [limit](old-voters.md). The refusal took only one fault.

**Still refused.** If two of the last three voters are missing, the third alone could be the old disk of `one_old_disk_passes_as_clean_stop`,
which is within the failure model. That case stops servers 3 and 4, then the rest, and later starts 3, 4 and the disk that server 0 had at that stop. Those are the
disks of a sequential stop, bit for bit, but servers 0 to 2 have acknowledged writes since. No rule can start one and refuse the other, and a timeout only moves the limit.
The operator decides, with `pool recover --accept-loss`, which loses nothing after a real sequential stop (`sequential_stop_starts_after_consent`).

**Tests.** `sequential_stop_needs_last_server`, `sequential_stop_of_large_pool_needs_last_voter` and `one_old_disk_passes_as_clean_stop`.
`sequential_stop_needs_two_of_last_voters` is expected to fail.
