# Draining or unlisting a disk stopped all writes

**Found by.** A model, in a test.

**Symptom.** In a pool that was 60% full, one of two disks of a server was drained or unlisted. The other filled, and
checkpoints failed with `NoSpace`.

**Cause.** Only a server with a failed disk reported a shortage of space.

**Fix.** A nearly full server asks [its peers](../pool/adjacent-drains-stop-writes.md) for their status, and reports a shortage if most have more working disks, are over a
quarter larger and have more room.

**Rejected.** A stored count of disks, which would mark every server after a disk was removed from each. Comparing sizes alone
(bf11799), after which `history_is_correct_with_exhausted_fragment_space` could no longer exhaust servers with a low `capacity`.

**Cost and limits.** A server checks its space every second, and a nearly full one sends five status requests every 3 s.
A drain whose data does not fit does not finish. A server with as many disks as its peers, but smaller ones, still limits the pool.

**Tests.** The cases `disk_drain_stops_all_writes` and `unlisted_disk_stops_all_writes`.
