# A paused server's late update undid a later one

**Found** by a model, in a test.

**Symptom.** After a paused server continued, a quota had an earlier value, or an unpinned checkpoint was pinned again.

**Cause.** The client repeated its update through another server, and made further ones. The paused server then forwarded the first
copy. Updates without a retry token, which include drains, exclusions and leases, were executed again.

**Fix.** A session sends every update with a random call id and an attempt index. The state machine remembers the last index of each
call that had several attempts, and refuses a lower one (`pool/src/raft/attempts.rs`).

**Rejected.** Retry tokens for all updates: every call takes one of the 8,192 entries, so a busy pool forgets a token within a short pause.
A deadline would depend on the client's clock.

**Cost.** About 11 bytes per update. The table forgets a call after 65,536 later calls that were repeated.

**Tests.** `late_attempt_does_not_undo_a_later_update`, and the cases `paused_server_restores_pin` and `paused_server_reverts_quota`.
