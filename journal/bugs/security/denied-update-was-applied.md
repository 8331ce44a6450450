# An applied update was reported as denied

**Found** by two models, in tests. A snapshot's deletion lost its reply, the credential was revoked, and the retry returned
`PermissionDenied`. So did `set_retention` if the revocation came after it had stored the setting.

**Cause.** After an attempt or a step that may have been applied, only `Unavailable` and `Disconnected` became `OutcomeUnknown`.

**Fix.** So does `PermissionDenied`, in `mark_possibly_applied`, which retries and calls of several steps share. The cost was that a
forbidden update whose first reply is lost also had an unknown outcome. The session now applies the servers' table of roles to such a request, and returns its refusal.
A refusal that depends on the catalog, as that of a reader's deletion of another's snapshot, still looks like a revocation.

**Tests.** The cases `denied_update_was_applied` and `revocation_within_call_reports_denied`. A test found that the fix also
changed a read-only credential's deletion of an attempt, which can change nothing: `read_only_deletion_reports_unknown`.
The session's test is `an_unanswered_update_is_denied_only_if_the_role_cannot_make_it`.
