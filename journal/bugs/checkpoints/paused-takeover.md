# A job that is paused in `begin_checkpoint` can delay other clients for 8 s (open)

**Found by** a model, as a tester.

**Symptom.** A server failed while a job raised its run's write fence, and that job was paused. In about 1 trial of 20, another client's `delete_checkpoint` took 7 to 8 s.

**Cause.** By the code, `check_pending_write_fences` answers `GroupNotReady` instead of `Outcome::Blocked`. Nothing then expedites the intent, which lasts until its timeout.

**Open.** No fix was tried. The delay is bounded, and the check is in the commit path through which logs replay.

**Test.** The case `paused_takeover_delays_other_calls` is expected to fail. It starts trials for only 15 s, so it often passes.
