# Draining or unlisting a disk stopped all writes

**Found by.** A model, as a tester.

**Symptom.** In a pool that was 60% full, one of two disks of a server was drained or unlisted. The other filled, and
checkpoints failed with `NoSpace`.

**Cause.** Only a server with a failed disk reported a shortage of space.

**Fix.** A nearly full server asks five peers for their space, and reports a shortage if most are over a quarter larger
and have more room.

**Rejected.** A stored count of disks, which would mark every server after a disk was removed from each.

**Cost and limits.** A server checks its space every second, and a nearly full one sends five status requests every 3 s.
A drain whose data does not fit does not finish.

**Tests.** Cases disk_drain_stops_all_writes and unlisted_disk_stops_all_writes.
