# Opposite renames of piped files timed out

**Found by.** A model, in a test.

**Symptom.** Of 128 concurrent renames between two existing files, in both directions, some failed after their timeout.

**Cause.** `pipe_file` stages a file under a random name, and its record stays in that name's shard. A rename that replaces it then
needs intents in two contended groups, and two renames can each hold one.

**Fix.** The staged name is in the target's shard, so the record is where a direct creation puts it.

**Rejected.** One coordinator for both directions: with a separate record it would undo the
[fix for renames to one name](concurrent-renames.md), and limited to the other renames it did not fix the case.

**Cost and limit.** About 16 random names per staged file. A program's own rename can still separate a record from its entry; that needs
an order among conflicting commits of equal priority. On a loaded host the case passed twice in about 50 s, and a third run was stopped
after about 70 s, so it remains an expected failure.

**Tests.** `test_staged_file_is_in_the_shard_of_its_target`; the case `opposite_renames_time_out`.
