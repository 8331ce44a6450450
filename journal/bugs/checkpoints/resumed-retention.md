# Resumed retention deleted the last checkpoint

**Found by** a model, in a test. A job that keeps one checkpoint was suspended during its retention, and an operator deleted the latest checkpoint.
The job resumed, and deleted the only remaining one.

**Cause.** The pool service [checked pins and readers](conditional-checkpoint-changes.md), but only the client's old listing showed that newer checkpoints existed.

**Fix.** The appended change `DeleteIfSuperseded` carries the retention count. Its log entry counts the newer checkpoints with at least that step.

**Rejected.** Another listing only shortens the interval. A stricter `DeleteIfUnused` would change the replay of logs.

**Cost.** A new variant in wire and disk format 5, and two more passes over the container's snapshots per deletion.

**Test.** `suspended_retention_keeps_a_checkpoint_whose_successor_was_deleted` suspends the retention after each reply.
