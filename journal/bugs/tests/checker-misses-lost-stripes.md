# The checker could miss two deliberate bugs

**Found** by CI: `check_detects_a_skipped_receipt_check` reported only a violation of availability.

**Cause.** The resumed clients had committed stripes without enough fragments, as intended. The checker noticed such a loss only if it
remained until the final read. A later write often replaced it first, and the wait for full redundancy then counted as a timeout.

**Fix.** After it resumes the clients, and whenever a wait times out, the checker reports unreadable stripes in a fully serving pool as a
violation of P1. The test is unchanged.

`check_detects_a_skipped_close` found only 2 violations on a loaded host. On one host all clocks agree, so an epoch from the clock is
nearly always above the earlier reads, even without a close. With that bug a leader's commits now use a clock that is 1 s behind, as on another
host. Correct servers tolerate that.
