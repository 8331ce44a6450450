# The space of a killed job can return too late

**Found by** a run of all tests on a loaded host.

**Symptom.** The first checkpoint after a killed job failed with `NoSpace`, although the live data took a third of the capacity. With three copies of the case on four cores, 1 of 12 runs failed,
and so did 1 of 12 with 2a6f125a. At higher loads, about a third failed.

**Probable cause,** by reading. A write repeats a refusal for lack of space for a fixed 5 s, and the [reclamation](../../space-of-killed-jobs.md) can take longer.

**Open.** No fix was tried. A longer limit would only move the threshold; the refusal should say whether space is still being freed.

**Test.** `restart_after_kill_gets_no_space`, which can fail.
