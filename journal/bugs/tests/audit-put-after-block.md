# The audit did not know two rules of a commit

Found by a run of all tests.

**Symptom.** `test_history_is_correct_and_every_alteration_is_detected` reported an error without a documented cause in some runs.

**Cause.** The audit's ranks put after their `with` block, which a commit with a writer count above 1 [refuses](../checkpoints/worker-death-between-blocks.md).
The checker also expected a wait of 5 s for a flushed rank, with a text that the product did not have.

**Fix.** The checker allows that refusal only after such a put, and reports a commit that succeeds after an acknowledged one. Three quarters of the attempts with such a put
have a writer count of 1, which does not survive a restart of the whole pool. With exact counts alone, the refusal would hide the put's elements, and every other defect of those attempts.
The wait for a flushed rank is the job's timeout of 30 s, with the same margin of 4 s.

**Rejected.** A timeout of 5 s for the job would also apply to its other calls under faults.

**Tests.** The alteration `commit_put_after_block`, and five scenarios in `test_audit.py`.
