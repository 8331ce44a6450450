# A rollback had no audit record

**Found** by a model's test of the operator's tools.

**Symptom.** No log showed who had rolled a container back.

**Cause.** Only the pool service wrote records, and a rollback is a commit in the groups.

**Fix.** The server that coordinates the commit logs the record when it answers.

**Rejected.** A further request to the pool service: a client could omit it.

**Cost.** One server has the record instead of five. It is missing if that server and the client both fail before the answer.

**Test.** The case `rollback_has_no_audit_record`.
