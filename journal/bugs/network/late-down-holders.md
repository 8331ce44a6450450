# A read gave down holders one second to answer

**Found by** the [main job](../../main-job-time.md) at full size.

**Symptom.** One server machine was paused, and two starved ones were marked down as silent. Readers failed with `DataUnreadable`, and the message said of all three holders that "the connection was closed locally".

**Cause.** A read that cannot decode otherwise already tried its down holders, but that failed in four ways:

- The session closed any connection to a down server after 1 s of silence, so a server with a longer round trip could never answer.
- The map that marks a server down closes its connection. A fetch that ended this way counted as the holder's failure, and it was not asked again.
- The read asked only as many down holders as it needed, so a dead one could keep it from asking a live one.
- A holder served a read only once it had the reader's map, and had 3 s to fetch that over its late link.

**Fix.** The last attempt asks all holders at once, and their connections get the time that those to other servers get, within the call's timeout. A read that has waited long makes that attempt before it waits for a readmission.
A holder serves fragments to a reader with a newer map at once. That is safe, because fragments are immutable, each block's checksum covers its stripe and index, and the holder still checks the credential and its access lease.

Limiting the verdict on silence by the parities was rejected. It cannot tell a late server from a dead one, and groups fail over only from servers that are down.

**Cost.** If too many holders are down and silent, one attempt takes 12 s instead of 1 s. The call repeats its attempts within its timeout, as before.

Round trips above 8 s needed [further fixes](late-holder-unreadable.md).

**Tests.** `read_uses_late_down_holders`, and `a_read_waits_for_whichever_down_holder_answers_late`.
