# What a waiting rank costs

## Problem

In the [full-size job](main-job-time.md), the ranks used 4,000 to 5,500 CPU s per checkpoint, about 0.1 s each. A rank that only waited for grants woke 13 to 18 times
per second, at about 0.1 ms each. `strace` and a preloaded counter of frames showed these causes.

| cause | change |
|---|---|
| A tick every 200 ms, for which Tokio's timer wheel wakes two or three times. Each looked up every server of the map. | A `timerfd`. The interval is half of the time since the last request, from 200 ms to 1 s, and a tick visits only connections. Active time advances between ticks. |
| Two map polls per second. | The contact holds a poll for up to 8 s, while a server in another fault domain holds a backup poll on a data connection. |
| Map checks dialled random servers. Their backoff restarted with each progress report, so a rank in a queue opened 0.5 to 0.8 connections per second. | Checks use existing connections in a queue, or if there are 16, and are 12 s apart in a queue. |
| A progress report for each waiting fragment, from 1 s on and every 2 to 6 s. | Each connection's first report comes after a whole interval, which is 7 s from about 600 waiting writers on. |
| 25 samples per second and server, each a probe. | Writers are sampled only while grants expire. |
| Clients that lack processor time look paused, so each server probed all of them every second. | While silent peers answer late, that interval is 8 s. |
| The link's timer woke every 10 ms. | It sleeps until a grant can expire, for at most 40 ms. |
| A 32-byte frame took a pooled buffer of 512 KiB, whose trim timer then ran. | Small reads use 2 KiB. |
| A blocked Python call started a thread every 50 ms, to run signal handlers. | A signal ends the wait itself, and the fallback backs off to 1 s. |

Other costs of a checkpoint:

| cause | change |
|---|---|
| Buffers were zeroed whole. In a profile of a rank's first checkpoint of the storm's fields, their page faults took 22 of 55 ms, the codec 8, `sendmsg` 3 and 17 handshakes' signatures 1. | Only the allocation that measures page costs touches all pages. |
| Each new map cost a rank 0.24 ms with 512 servers, or 0.47 ms with a rack down, with warm caches. Nine tenths were the preference lists of all groups, and seven layouts. | A map that changes only states keeps the lists. |
| A late map fetch dialled another server after 80 ms, also when every server was late. | After 0.9 s, while more than three servers are late. |
| A late server got a tunnel attempt from each client every 0.5 to 2.5 s, and further SYNs every second. | Failed attempts back off to 8 s. None is made without a request, or within 9 s for a slow server. A connect is raced only once while other handshakes succeed. |

## Measurements

Single runs of the development build on 4 cores of a host with a load of 110 to 290, with 240 ranks and 48 servers behind links of 6 Mbit/s. Each checkpoint took 15.2 to 15.7 s.
Figures are per rank, for the first and the second checkpoint.

| | wakeups | CPU ms | the servers' wakeups |
|---|---|---|---|
| before | 261; 292 | 25.1; 21.4 | 1,324; 1,336 |
| ticks, polls and checks | 168; 181 | 22.2; 18.1 | 1,370; 1,312 |
| and reports, samples, the link's timer and buffers | 161; 150 | 22.2; 15.7 | 1,108; 1,298 |

So this pool misses the aim of 2 wakeups per second by far. With 90 writers per server, a rank gets 60 reports and 18 probes beside its 43 grants and replies. The main job
has 1,400 per server, for which I expect 10 reports and under 4 probes per rank; that is not measured. Most of the servers' wakeups here are datagram probes.

A Python client that waits for three paused servers of five woke 26 times per second in the library's four threads, and 6.7 times after the first two rows.
With all changes and one library thread, it wakes 3.2 times per second, the calling thread included.

With 600 ranks on cores that a host load of 450 to 600 starved, a rank got 71 to 138 probes per checkpoint, and renewed 14 of its 18 grants. That showed the probes of all peers.

`routed client-links` at a fifth of its rates, with 288 ranks, alternately. Its limit is about 8.7 s. The host was too busy for the full case, and neither build reached 90% of the links.

| transfer of the second checkpoint, s | run 1 | run 2 |
|---|---|---|
| before | 9.30 | 9.49 |
| ticks, polls and checks | 9.32 | 9.45 |
| and reports, samples and the link's timer | 9.36 | 9.36 |

## Rejected

- **One poll that is held for 10 s.** Only its answer shows that the contact is alive. The ranks whose contact was in a silent rack would learn the new map up to 10 s late.
- **Pushing each map's version to all connections** would cost 720,000 packets per map. **The version in progress reports** reaches no rank that waits only for the silent server.
- **Counting the backup's answer as a sign of life** would hide a server that answers polls and holds requests.

A rank does keep its group and connections for the next checkpoint.

## Costs and what remains

- If the domains of both polled servers fall silent together, a rank learns the map from its next check, or after up to 10 s.
- A job that is suspended while another one answers late can hold up a link for 8 s instead of 1 s.
- A signal that a Python call's thread does not receive itself is handled after a quarter of the call's duration so far, and within 1 s.
- A renewal adds two frames to most fragments of starved clients. Acknowledgments of announcements, reports and receipts each take a packet.

**Tests.** `waiting_client_wakes_rarely`, `session/tests/session/waiting.rs`, `transport/src/tests/tunnels.rs`, and the unit tests of `watchdog.rs`, `link/reports.rs` and `link/probes.rs`.
The simulator's clients run the same ticks and polls.
