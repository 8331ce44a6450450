# An applied update was reported as denied

**Found** by two models, in tests. A snapshot's deletion lost its reply, the credential was revoked, and the retry returned
`PermissionDenied`. So did `set_retention` if the revocation came after it had stored the setting.

**Cause.** After an attempt or a step that may have been applied, only `Unavailable` and `Disconnected` became `OutcomeUnknown`.

**Fix.** So does `PermissionDenied`, in `mark_possibly_applied`, which retries and calls of several steps share. The cost is that a
forbidden update whose first reply is lost also has an unknown outcome.

**Tests.** The cases `denied_update_was_applied` and `revocation_within_call_reports_denied`. A test found that the fix also
changed a read-only credential's deletion of an attempt, which can change nothing: `read_only_deletion_reports_unknown`.
