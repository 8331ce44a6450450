# A restart that overloads the pool

**Questions.** Which reads make a restart fetch 3.9 times the stored bytes? Why do readers beside a stopped rack take 2 s per get in an idle pool?
Why do servers close connections, and does a machine recover once its overload ends?

**Why many machines.** On one host the ranks take the servers' cores, so no rack is slower than another, and no packet is lost.

**Answers.** Decoding around running holders doubled the bytes, and now has [a bound](bugs/network/restart-decodes-without-bound.md). The readers probably [waited for down holders of cached locations](bugs/network/cached-location-waits.md).
Servers [took packet loss for stalled readers](bugs/network/loss-evicts-readers.md). **A starved machine still collapses**, and a restart beside one still fetches up to 3.2 times the stored bytes. Nothing here ran at full size.

**Method.** 10,000 ranks on 16 machines wrote the storm's fields, about 25 GB without parities, and 6,750 read them. Eight machines ran 32 racks of 16 or of 4 servers. All had 8 cores, of which other tenants took up to a half.
A machine has four racks, so a stripe can have more fragments on it than parities, which is harsher than at full size. The optimized builds had temporary counters. Each row is one run, and equal settings took 24 and 48 s.

## Where the bytes went

One restart of 2a6f125a on 512 servers took 66 s, with one rack down and mostly rebuilt.

| GB | |
|---|---|
| whole tiles, 1.6 times the stored bytes | 40 |
| requested to decode around late holders: 38,000 hedges by backlogs, 10,000 within the budget and 6,700 after silence | 45 |
| the same around slow holders | 13 |
| the same around down and disconnected holders | 2 |
| requested as whole blocks, after more bypasses than parities; shared stripes | 3; 0.6 |
| **received**, since some requests were cancelled | **86** |

So the suspected slow holders caused only a fifth of the decoding. The busiest machine sent 7.5 GB with the hedges, more than the 5.7 GB of an equal share without any.
The 574,000 connects are 85 per rank, of which about 72 are the holders of its 4.5 streams. That is a property of the layout. About 45,000 requests went to backups for 51,000 lookups.

## Options

The *allowance* is a quarter of the requested bytes. Beyond it a read waits for a multiple of the other holders' latency, in proportion to the bytes that decoding adds.

| pool | variant | seconds | GB |
|---|---|---|---|
| 512 servers, read repeatedly | 2a6f125a; 128 slow | 51 | 80 |
| | no allowance, waits of up to 3 times; 64 slow | 67 | 70 |
| | allowance, the same waits; 127 slow | 48 | 64 |
| | the same, none slow: two runs | 34; 24 | 55; 47 |
| 512 servers, one machine loses half of its cores' time | 2a6f125a | 78 | 76 |
| | allowance, waits of up to 3 times | **failed**: three holders' access leases expired | 65 |
| | waits of up to 8 times | 45 | 55 |
| | the same, and at least 3 s | 77 | 64 |
| | no allowance, and almost no decoding before a silence | **not finished** after 90 s | |
| 128 servers, the same starvation | 2a6f125a | **not finished** after 110 s; half of the ranks after 79 s | 97 on 15 of 16 machines |
| | **94862fdd** | 109; half of the ranks after 64 s | 81 |

Only the last row has the final code, with the other changes of the [timeouts](one-timeout-rule.md). It waits up to 3 times beside a reported backlog, up to 7 times for a holder that is only slow, and not for a slow one whose connect has taken 3 s.
Waiting without an end is worse than decoding, because a collapsed machine delivers almost nothing. A silence of 10 s is now hedged without a further gap. Before, the last ranks finished 13 to 24 s after 90% of them.
That tail was still 23 s in the last row.

## What remains

In the failed run the starved machine sent 1.4 GB in 62 s, with 940,000 TCP timeouts. Clients tried 45,000 tunnels, and about 1,000 connections were replaced for a supposed MTU fault.
With 94862fdd no tunnel was tried beside a connect to a slow server. The last two rows still had 14,000 attempts each, so that change showed no gain. It [failed reads](bugs/network/no-tunnel-to-slow-server.md), and is undone.
In the last row that machine sent 2 GB in 85 s, with the server machines 60% idle. Every rank dials each of its holders, so only fewer connections would end the collapse. [The options](long-tail.md#a-starved-machine-collapses-under-handshakes) are unchanged.

Lookups now wait longer for their leader while handshakes are late, which did not reduce the requests to backups in the last two rows: 21,000 and 20,000. Their first bound, twice the latency of reads, had left 31,000 to 46,000 with 512 servers.
A server resets a connection that its peer has closed, because a job's end left thousands of sockets per machine retransmitting their closes for seconds. That gain was not measured.

With 94862fdd and 512 servers, a kill of all servers 6 s into a checkpoint, and their start 3 s later, **failed the job**. All had registered within about 10 s, but the ranks opened 1.2 million connections, 59 verdicts marked servers down, and some groups were not served for 30 s.
That has [since been fixed](bugs/pool/restart-under-load.md#on-several-machines), and the [restart at full size](main-job-time.md) then took 29 s.
