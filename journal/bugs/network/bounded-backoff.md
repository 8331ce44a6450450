# Retransmissions kept an overloaded machine collapsed

**Found by** a model's analysis of the job with 40,000 ranks.

**Symptom.** A machine that had lost half of its processor time did not recover when that ended.

**Cause and fix.** TCP's retransmission timeout had a fixed upper bound below the queue's delay. [It now follows that delay](../../retransmission-bounds.md).

Two smaller faults showed in the same logs. A proxy kept connecting for 20 s after its client had left, and now stops.
A delayed `Hello` can open a connection again under SYN cookies, and the proof for the first challenge was then logged as a wrong secret. The proof now names its challenge.

**Tests.** `bounded_backoff_floods_link`, `bound_rises_with_the_delay_and_expires_without_it` and `recorded_handshake_has_no_secret_and_cannot_be_replayed`. The proxy's early end has no test of its own.
