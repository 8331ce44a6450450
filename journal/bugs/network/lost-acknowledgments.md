# A writer behind a slow link timed out while its server's kernel backed off

**Found by** CI: `slow_shared_link_fails_ranks` failed once in about five full runs.

**Symptom.** One of 400 processes got `did not answer within timeout=30s`. That failure did not repeat, but traces of the timers and the sockets showed how close other processes came.

**Cause.** The link drops a third to a half of the client's packets, also its acknowledgments, which nothing repeats. A server's connection then has one unacknowledged report, and a window of one packet.
Its further reports and the grant wait behind it. The server's [bound of the retransmission timeout](../../retransmission-bounds.md) had risen to at least 32 s, although the queue holds 0.15 s.
Presumably, round trips that included lost acknowledgments raised it. After seven losses in a row, the next retransmission was 28 s away.

The client had nothing to send. It would replace the connection after 12 s of silence plus up to 24 s of the call's queue time, also of queue time from long before the silence.
So if that fragment was its last, and no other server reported congestion, the timeout of 30 s could come first.

**Fix.** After 8 s of silence the client sends a probe frame every 3 s, unless it has packets in flight. The frame carries the acknowledgment, and TCP repeats it. Only older kernels had these probes.
Also, queue time no longer delays a replacement once the session has stalled for 12 s.

| traced runs of the case's workload, at a load average of about 200 | before (8 runs) | after (9 runs) |
|---|---|---|
| processes that used over 10 s of their timeout | 30 of 3,200 | 0 of 3,600 |
| the most that one used | 19 s | 9 s, at the start |
| the longest silence of a connection, per run | 39 to 41 s | 12 s; once 18 s |
| duration | 151 to 167 s | 106 to 149 s |

**Not done.** The server's bound still rises. It cannot tell these round trips from those of a queue, in which it also repeats packets that have arrived.

**Cost.** One small packet per 3 s on a connection that has been silent for 8 s. A connection that waits in an advancing queue gets its reports sooner than that.
The earlier replacement costs connects if all servers stall after a queue. With 80 queued writers and a pause of 22 s, there were 880 further SYNs (1 run) instead of 360 (2 runs).
The bytes sent and the duration stayed within the range of the earlier runs.

**Tests.** `a_silent_connection_sends_probes_once_a_progress_report_is_overdue`, and `a_connection_that_falls_silent_after_a_queue_is_replaced_before_the_timer_expires`.
