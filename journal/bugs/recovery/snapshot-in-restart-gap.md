# A snapshot failed after a restart with a clock that was ahead

**Found by** the simulator, in seed 8203108, one of about 14,000 new ones.

**Symptom.** After a power loss, the creation of a snapshot failed with `EpochReclaimed`.

**Cause.** The groups had restarted with a pool time 505 s ahead of the client's, so their [restart gaps](../../restore.md) included the client's present.
A snapshot first closes the clock's epoch, and each of its eight attempts read the clock again.

**Fix.** The next attempt proposes at least the refusal's horizon, which is the end of the gap. It costs nothing.

**Tests.** That seed, in `seeds_that_once_failed_pass`, and the case `snapshot_in_restart_gap`, whose pool starts once with its clocks ahead and is killed before any write.

Seed 8203693 still fails, through a fault of the model. Both groups adopted a restarted replica's log, and then refused a computed epoch in their gaps.
The model allows that refusal only after all processes of each group's replicas have ended.
