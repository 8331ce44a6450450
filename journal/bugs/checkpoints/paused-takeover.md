# A job that is paused in `begin_checkpoint` delayed other clients for 8 s

**Found by** a model, in a test.

**Symptom.** A server failed while a job raised its run's write fence, and that job was paused. In about 1 trial of 20, another client's `delete_checkpoint` took 7 to 8 s.

**Cause.** A write that a pending fence delayed got a plain `GroupNotReady`. Nothing then expedited the intent, which lasted until its timeout.

**Fix.** The refusal names the intents, and after 250 ms their coordinator aborts them unless an attempt is running. An unconditional abort would let the ranks of a
fenced job starve a takeover that takes longer. The refusal changes no state, so old logs replay as before.

**Tests.** `a_fenced_writer_aborts_only_a_fence_on_which_no_server_works`, and the case `paused_takeover_delays_other_calls`.
