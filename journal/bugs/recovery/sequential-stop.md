# A pool that was stopped server by server needed the last three to start

**Found by** a model, as a tester of [the fix for old voters](old-voters.md).

**Symptom.** Four of five servers with current disks did not serve. 0.4.0 did.

**Cause.** The first two were marked down, and nothing proved that the next two had no old disks.

**Tried and undone.** A voter recorded SIGTERM in its [run marker](flush-lost-in-restore.md), and a majority with such markers counted as
current. But every disk that is detached after a clean stop keeps that marker. Another tester booted one server from its former disk, and the pool
lost an acknowledged container. That is worse than a refused start.

**Why it stays open.** After a sequential stop, the four disks equal bit for bit those of a pool whose last three servers ran again, and of
which two returned with their earlier disks. Any rule that starts the first pool loses data silently in the second. So the operator decides, with
`pool recover --accept-loss`. Not marking a stopped server down was rejected, because it delays every failover of a rolling restart.

**Tests.** `one_old_disk_passes_as_clean_stop`. `sequential_stop_needs_last_server` is expected to fail.
