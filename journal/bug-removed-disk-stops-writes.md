# Draining or unlisting a disk stopped all writes

**Found by.** A model, as a tester.

**Symptom.** In a pool that was 60% full, one of two disks of a server was drained or unlisted. The other filled, and
checkpoints failed with `NoSpace`.

**Cause.** Only a server with a failed disk reported a shortage of space.

**Tried and undone.** In bf11799, a nearly full server asked to be marked slow if most sampled peers were over a quarter larger, and both
cases passed. But `history_is_correct_with_exhausted_fragment_space` makes two servers small, and could no longer exhaust the pool.
The fix needs an equally strict replacement of that test.

**Tests.** The cases `disk_drain_stops_all_writes` and `unlisted_disk_stops_all_writes` are expected to fail.
