# A small added server, or a drain into nearly full servers, stopped all writes

**Found by** a model's tests of extensions and drains.

**Symptom.** Six servers of 256 MiB were half full, and `pool extend` accepted one of 64 MiB. It filled, and checkpoints got `NoSpace`. So did they after an accepted drain whose data
took 89% of the other servers' capacity.

**Cause.** A nearly full server asked to be avoided only if its peers had more disks. The check of a drain counted every byte as usable, but moving data leaves dead records, and compaction
frees no segment that is over 90% live.

**Fix.** An added server that is nearly full also asks to be avoided if most peers have more room and are not nearly full. A weight or a removal may fill 90% of a server's space.

**Rejected.** A check in `pool extend`, because the servers may start later. The same rule for the servers of the pool's creation was [withdrawn earlier](removed-disk-stops-writes.md), and was not tried again.

**Cost and limits.** The pool is `impaired` until the small server has a lower weight, and a pool of up to 18 servers writes narrower stripes meanwhile. A small server from the pool's creation still limits the pool.

**Tests.** The cases `small_added_server_stops_writes` and `drain_fills_remaining_servers`.
