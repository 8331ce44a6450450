# An applied update was reported as denied

**Found** by a model, as a tester. A snapshot's deletion lost its reply, the credential was revoked, and the retry returned `PermissionDenied`.

**Cause.** After an attempt that may have been applied, only `Unavailable` and `Disconnected` became `OutcomeUnknown`.

**Fix.** So does `PermissionDenied`, as for commits. The cost is that a forbidden update whose first reply is lost also has an unknown outcome.

**Test.** The case `denied_update_was_applied`.
