# Packet loss made servers close their readers' connections

**Found by** the [main job](../../main-job-time.md#restarts) at full size, in which servers closed over 51,000 connections for the memory of unsent replies. The causes are from reading the code.

**Cause.** A reply counted as stalled after 20 ms without an acknowledgment, also if its packets were lost. Once such connections held half of the memory, each that had waited for 1 s was closed, and its reader decoded or reconnected.
The oldest stall was closed even if it held nothing, as that of a probed connection with only a lookup.

**Fix.** Unacknowledged packets count as a stall only after four times the longest recent wait that an acknowledgment has ended, from 2 to 12 s. A failed host ends no wait, so it does not raise that time.
Only connections that hold memory are closed. Fetches wait for the memory meanwhile.

**Cost.** A failed client host keeps its share for 2 s instead of 1 s, and for up to 12 s if the network is lossy too. Paused processes acknowledge, and are closed as before.

**Tests.** `a_lossy_network_closes_no_connection_but_a_failed_host_does` and `an_older_stall_that_holds_nothing_is_not_evicted`. Beside a starved machine [at a quarter of the size](../../restart-overload.md), servers closed 4,208 connections before the fix, and none after it.
