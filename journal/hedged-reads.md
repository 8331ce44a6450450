# Hedged stripe reads

## Problem

A paused holder is marked down only after about 2 s, and until then every read of its fragments waits. Decoding around
it avoids the wait, but fetches up to 16 times the bytes. If reads hedged whenever they were slow, a saturated pool would
receive more load at the worst moment.

## The first rule

[Slow holders and the budget](#slow-holders-and-the-budget) replaced it. A read decodes around a holder if all of these are true:

- The holder's connection has been *silent*, for every request and not only this one, for `hedge_delay` (50 ms). A holder
  with a long queue keeps answering other requests, so it does not qualify.
- The silence is at least four times the moving average of recent reads, which rises under saturation.
- At most two of the stripe's holders are that silent. More cannot be decoded around anyway.

A read waits for its fetches in order, and applies this test when the holder that it is waiting for is silent. Because the test is on the connection, later reads hedge at their start once the watchdog has seen the silence. The
slow holder's answer is still accepted. The additional fetches come from a separate quarter of the memory bound, so that
reads that already hold memory never wait for each other in a cycle.

## Measurements

`bench replay` on 36 servers, with and without `--hedge-delay 0`, three alternating runs, on a shared 32-core machine
with a load average of 55 to 415.

| case | | hedging on | hedging off |
|---|---|---|---|
| one server paused as 400 MiB is read from a snapshot | seconds | 0.56, 0.55, 2.68 | 2.82, 2.97, 2.53 |
| | p99, ms | 68, 68, 1,906 | 2,311, 1,929, 1,991 |
| healthy, 8,000 ranks read 1 GiB of 64 KiB pieces | seconds | 0.71, 0.72, 0.74 | 0.63, 0.88, 0.77 |
| | p99, ms | 498, 454, 530 | 422, 603, 488 |

Hedging has no cost that these runs can show, and it removed the stall in two runs of three, so it is on.

The third run was not analysed. Its likely cause is that the paused server led a group that the trace reads: lookups go
only to the leader, so they wait for the failover whatever the fetches do. Sending snapshot lookups to a backup would
remove that wait, and [was added later](read-backlogs.md#lookups).

## Readers beside a checkpoint

`bench/run_suite.py readers`: 256 readers take 1 GiB of the previous snapshot, Zipf-distributed, while 8,000 ranks in the same
16 processes write 4 GiB. The runs alternated on a separate 32-core machine.

Their p99 was above a second, and no hedge could help: a server stops reading a connection while its staging is full, so each
lookup and fetch waited in a socket buffer behind the process's own fragments. While a session has stripes in flight, its
reads now take a second connection. Using one always would double the connections of every job that restarts and then writes.

| variant | reader p99, ms | writers' GiB/s without readers | with readers |
|---|---|---|---|
| one connection (busy host) | 1,186, 2,199, 1,898 | 1.86, 1.03, 1.26 | 1.70, 1.08, 1.07 |
| second connection, and the merging of `restart-reads.md` (busy host) | 469, 586, 649 | 1.52, 1.47, 1.35 | 1.35, 1.16, 1.10 |
| final, hedging on | 358, 475, 386 | 1.97, 1.79, 1.89 | 2.07, 1.68, 1.68 |
| final, hedging off | 355, 524, 414 | 2.12, 1.72, 1.70 | 2.14, 1.77, 1.71 |

Both targets are met: a p99 under 0.5 s, and a loss to the writers of at most 15% beyond the readers' share. Hedging makes no
difference in a healthy pool, and the disk reads the same 0.78 bytes per byte either way; it is under one because queued reads of
the same popular range merge.

## Slow holders and the budget

On limited links the first rule failed in both directions. A new reader took a queue for silence, and a restart fetched 2.6 to
4.9 bytes per byte. A holder with a slow or lossy link is never silent, so restarts took 2.0 and 2.9 times as long.

- **Late means later than the others.** A read hedges once at most two holders are outstanding, after three times the latency
  of the other holders. The session's estimate rises at once and falls gradually, because a restart begins with small, quick reads.
- **Hedges have a budget** of 5% of the bytes, plus one hedge, [since limited to 512 KiB](degraded-restart.md#hedges-at-the-start). That alone would stop an analyst, whose hedge costs 16 times its
  read. So a hedge that is 8 times as fast as its holder is refunded, which overload rarely allows, and the holder counts as slow for 3 s.
- **A slow holder is asked, and cancelled once the others have replied.** It stays busy with requests that are still needed, and
  no rate is estimated. Not built: a race from the start, which wastes the decoding, and a refusal by a holder with a long
  queue, which would leave it idle between a restart's bursts.
- **A decoding omits what the read gathers anyway.** The union of two strided selections has no short description, but their
  difference has, so each source gets a second request for the difference. The stripe's id chooses between P and Q.
- **A gather is planned again** after a failure or a new map. Only a checksum mismatch or a third bypassed holder reads whole blocks.

36 servers with limited links, 125 to 90 ranks, 1.5 GiB, 100 Mbit/s. Single runs on a host with a load average of about 160. The
readers were told which holder was slow, so the time for its detection is missing.

| restart | seconds | sent bytes per byte: mean; busiest link; faulty link |
|---|---|---|
| healthy | 4.84 | 1.01; 1.25 |
| one link at a quarter of the rate | 5.84 | 1.24; 1.54; 0.39 |
| 15% packet loss on one link | 5.41 | 1.16; 1.41; 1.12 |
| directly after a server went silent | 8.02 | 1.73; 2.22 |

Paced replies alone had already ended the needless hedges at this size: 125 to 64 ranks sent 1.02 bytes per byte with either rule.
The busiest link limits the healthy restart.

I expected decoding to dominate the last row. But the whole rebuild, which reads half a byte per byte, ran inside the restart: it
starts while the pool is idle, and queues all its reads. A peer server's share of the outgoing link was 16 times a client's, and
equal shares changed nothing at this size (1.66 to 1.72 against 1.73). It is now a quarter.

With that, and with the pool's own detection of slow servers, the same four restarts took 4.85, 6.15, 5.26 and 6.61 s, and sent 1.02,
1.20, 1.12 and 1.52 bytes per byte.
After a checkpoint with the slow link, the restart took 4.96 s. With the lossy link it took 6.29 s, of which opening took 1.1 s; that
link sent almost nothing, and the cause was not found.
