# A repeated import seemed to return the run to its checkpoint

**Found by** a model's test of a modeller's workflow.

**Symptom.** A user imported step 100 again, with `--take-over`, to leave step 300. The command printed its usual success, and the job resumed from step 300.

**Cause.** A repetition finds the earlier result, and the outcome did not say whether that is the latest.

**Fix.** The outcome has the newer step. The command prints it with the ways back, and Python warns.

**Rejected.** Importing again, or failing: a requeued script cannot be told from this user, and must neither fence the running job nor fail.

**Test.** The case `repeated_import_is_not_latest`.
