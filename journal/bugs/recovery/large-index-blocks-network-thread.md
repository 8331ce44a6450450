# A large index got healthy servers marked down, and a restart never ended

**Found by** a model's test with 10 million extents in one group.

**Symptom.** After a restart of the pool, the group's backups were marked down as not serving every 32 s, and its failover began again.

**Cause.** A server with one target encoded and decoded images on its only network thread, which also answers the failure detector's requests.

**Fix.** The group driver moves to a thread of its own once its indexes or an incoming image reach 32 MiB. Smaller servers keep their commits on one thread.
The thread alone would not help, because background work and status requests lock the groups from the network thread. They now wait until
the driver's batch has lasted 2 s, and then treat its groups as unserved, as during a failover. The driver wakes them afterwards.

**Cost.** Above that size, each commit on a server with one target passes between two threads, as with several targets. This was not measured.
The target's groups still pause while an image is encoded or decoded.

**Test.** The case `large_index_blocks_restart`, in which busy processes slow the decoding of 800,000 extents.
