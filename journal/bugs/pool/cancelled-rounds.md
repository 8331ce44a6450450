# After one stall, no flush got a ticket again

**Found** by a model, by reading, after flushes [got no ticket for 30 s](../../main-job-concurrency.md). Whether this prolonged that failure is unknown.

**Cause.** Concurrent requests for tickets or the catalog share a round: on each server, and for the quorum on the leader. The oldest waiting caller ran it, and its
timeout cancelled it. After one stall of 9 s, or 5 s on the leader, the oldest caller always had almost no time left. The clients' retries kept that backlog.
With ten callers per second and rounds of 1 s, all 480 calls after the stall failed.

**Fix.** A round has its own task, and ends only once all its callers have left. None of those calls fails. Letting the newest caller run the round would need no task, but more state.

A client also took a contact's "the pool service did not answer" for a refusal, which [gets no deduction of queue time](../network/extended-timeouts.md). It now counts as an
unanswered attempt. So while a rank's other requests advance in queues, its ticket has up to four timeouts, like its fragments.

**Tests.** `rounds_complete_again_after_a_stall_that_exceeds_the_timeout`, and `an_overloaded_pool_service_has_one_timeout_unless_other_requests_wait_in_queues`.
