# An attempt committed after its deletion

Found by a model, in a test.

**Symptom.** A deletion by id succeeded during the commit, and the checkpoint stayed complete.

**Cause.** The deletion removed the candidate only before the data, and the commit checked the attempt at the
candidate's epoch.

**Fix.** The commit checks the latest state after it has created the candidate. The deletion removes the candidate again
after the data, and then any checkpoint with that id.

**Rejected.** Raising the fence would stop the whole job.

**Cost.** Two more requests per deleted attempt.

**Tests.** `attempt_that_commits_during_its_deletion_is_deleted`. Case `deleted_attempt_still_commits`.
