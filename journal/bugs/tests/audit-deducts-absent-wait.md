# The audit excused a commit that had not waited for its worker

**Found by** a model, in a review.

**Symptom and cause.** The check of P6 deducted 5 s from every refused commit with a flushed rank in its `with` block, also if
another failure had refused it before the wait.

**Fix.** It deducts them only if the error is the one that ends that wait.

**Rejected.** The wait cannot be removed. A worker that flushes and then passes a barrier inside its block is released together with
the owner. The commit must succeed if it leaves the block, and fail if it raises or dies first. Both have the same state when the
commit starts, so any immediate answer is wrong for one. Only that job's commit waits, and its next attempt can begin.

**Cost.** None.

**Test.** The scenario `wait_although_refused_before_the_block_timeout` in python/tests/test_audit.py.
