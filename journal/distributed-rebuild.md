# Rebuild by all members, and the wait for a reboot

## Problem

A large pool has one group per server, so a server is in 18 groups. Their 18 leaders read 16 bytes per lost byte through their
own links: 1.7 hours for 170 TB at 25 GB/s, whatever the pool's size. That rebuild began 5 s after any failure, also a reboot.

## Design

The leader still scans, plans and logs. It sends each stripe as an order to the holder with the fewest outstanding ones, which fetches,
decodes and stores. A copy goes to its destination. An order needs no fence, because an unlogged copy is ordinary garbage.

Not built: the destination as the decoder is one link per group again. Decoders outside the group, or partial sums along a chain,
gain nothing, because each source must still send its fragment once. That is the new bound: a server that shares m of the 18 groups with
the lost one sends m/18 of the lost bytes. The busiest has an m of about 18 on 21 servers, 10 on 72, and 3 or 4 on 512. At 25 GB/s that
is at most 25 minutes, by arithmetic.

## Measurements on one host

`bench/measure_rebuild.py --link-mbit`: a network namespace per server, with a queue of 2 MiB in each direction. The older harness classifies by
port, and would not have limited a decoder's link at all. The host was shared with builds (load average 45 to 350 on 32 cores), so
the links are slow. Each figure is one exclusion, in seconds.

| variant | 24 servers, 100 Mbit/s, 72 MiB lost | 72 servers, 50 Mbit/s, 36 MiB lost |
|---|---|---|
| leaders decode (fbaf202) | 10.8 | 7.1, 6.7 |
| orders alone | 12.7, 11.1 | 9.5, 8.0 |
| orders, and 2, 3 or 6 fetches of 256 KiB in flight per executor | 8.5; 8.1; 8.2 | |
| **orders, and 4 fetches** | 7.7 | 4.7, 5.7, 6.1, 5.6 |

- **Orders alone gained nothing**, against my expectation. Each order's 16 replies filled the queue before its executor. A holder paces
  its replies by their acknowledgments, so those queues held all links to about 45%, and one server was marked slow. The executor's window
  of 1 MiB gives the whole gain. It grows while fetches take under 50 ms; that value was not tuned. Half of it cost a third more time
  (16 s against 12 s, 72 servers at 25 Mbit/s, at a higher host load).
- **Omitting the busiest of the 17 sources** gave 12.3 and 11.5 s, against 12.6 and 13.7 s, which is near the noise. A moving average of each
  source's latency did no better than the count of outstanding fetches (11.7 and 12.3 s), and was removed.
- **The window made orphaned orders harmful.** A fetch from a silent server would fill it until the timeout, just after a second failure.
  An order therefore ends when the map loses one of its servers.

With 25 Mbit/s, 54 to 60 MiB lost, and stripes of 1 MiB:

| servers | 21 | 36 | 72 | 144 |
|---|---|---|---|---|
| seconds | 20.7, 21.4 | 15.6, 15.6 | 10.0, 9.8 | 6.7, 8.8 |

On those links fbaf202 took 182 s on 21 servers, and did not finish in 300 s on 36 or 72: its own traffic had servers marked down, 259 times
on 36. With 100 Mbit/s on 72 servers the host could not fill the links, and there was no gain: 13.5 and 9.2 s at load 150, against 11.4 and 8.1 s at
load 90. Without limited links, 24 servers on one disk read 1.2 to 1.9 GiB/s, against 1.4 to 1.9 GiB/s.

Under load, on 36 servers, as a share of the same pool's idle rate:

| run | with 7 reads/s (target: 70%) | with 64 writers | the writers' share of their own rate |
|---|---|---|---|
| 100 Mbit/s | 105% | 92% | not recorded |
| 100 Mbit/s, beside two other pools | 60% | 41% | 34% |
| 50 Mbit/s | 82%, 92% | 82% | 70% |
| fbaf202, 100 Mbit/s | 99% | 40% | 45% |

After two exclusions, the stripes without redundancy took 2.0 and 4.0 s, against 9.5 s. An executor with such work defers other orders, and a
deferral stops the sender's whole group for 0.5 s, which also relieves the sources.

## Busy executors

A leader knew only its own orders, and gave out most of them before any had ended. An executor now refuses a decoding while its unstarted fetches fill one window, and the leader
avoids it for 50 ms. Critical orders count only each other.

`bench/run rebuild --servers 40 --link-mbit 25 --mib-per-server 16 --loads idle`, in three alternating runs on three cores, with the dev profile:

| | seconds | share of all links' limit | busiest receiver / mean | busiest sender / mean |
|---|---|---|---|---|
| by the leader's own orders | 5.1, 4.4, 4.9 | 52, 59, 53% | 1.74, 1.52, 1.77 | 1.33, 1.33, 1.32 |
| **with refusals** | 3.8, 3.8, 4.0 | 68, 68, 66% | 1.28, 1.29, 1.28 | 1.29, 1.30, 1.34 |

The aim of 80% is missed. The busiest sender, which placement determines, now bounds the share at about 77%, and the first 0.2 s are a wait for a load sample.
Each stripe can omit only one of 17 sources. A plan for that choice gained nothing, and was not kept. Every executor derived it from the placement before the loss: each 32nd
of a group's stripes in turn omitted the source with the most remaining load. The same command, in alternating runs on four cores of a loaded host:

| omitted source | share of all links' limit | busiest sender / mean | busiest receiver / mean |
|---|---|---|---|
| the one with the most outstanding fetches, as before | 73, 73, 71% | 1.31, 1.29, 1.29 | 1.28, 1.25, 1.29 |
| by a plan over all groups | 62, 64, 68% | 1.52, 1.47, 1.32 | 1.41, 1.28, 1.28 |
| as before, in a second series | 64, 72, 75% | 1.33, 1.28, 1.26 | 1.40, 1.27, 1.17 |
| by a plan for each run of one group per server | 62, 62, 72% | 1.38, 1.25, 1.21 | 1.28, 1.43, 1.27 |
| by that plan only among equally busy sources | 64, 57, 67% | 1.24, 1.36, 1.27 | 1.40, 1.39, 1.38 |

The first plan assumed equal groups, but the benchmark's array uses only half of them. The second barely lowered the busiest sender, and left the busiest receiver as it was.

## Measurements on separate machines

`bench/measure_rebuild.py --pool FILE --mib-per-server 96`, with one server per one-core virtual machine, and links limited to 100 Mbit/s.
The machines' tunnels use their cores, whose speeds differ by up to a factor of two. Each figure is one exclusion with 108 to 115 MiB lost, in
seconds. Every byte was verified afterwards, and no server was marked down or slow.

| servers | 21 | 36 | 72 |
|---|---|---|---|
| leaders decode (fbaf202) | 16.2 | 14.6 | 15.9, 11.8 |
| **all members decode** | 10.4 | 7.1 | 5.4, 5.5 |

That is 74%, 62% and 40% of all links together, so the time falls more slowly than the pool grows. On 72 servers rebuild had 109% of its idle
rate with 7 reads/s, whose slowest took 0.24 s. With 64 writers it had 92%, and they had 85% of their own rate. But those writers ran on one
machine and filled only half the links, so a saturating checkpoint remains unmeasured.

## The wait

| option | assessment |
|---|---|
| a fixed 10 minutes | A small pool would stay degraded for minutes to save seconds. |
| a command that announces a reboot | Crashes and false exclusions are not announced. |
| rebuild at once, and reuse the old copies after a return | It saves the copy back, but not the 16 reads per byte. |
| **1 s per 16 MiB stored, from 5 s to 10 minutes** | The wait is long only where a rebuild is expensive. |

**The risk.** For up to 10 minutes, the stripes of 18 groups have one parity left. P1 holds, because two failures still lose nothing, and new
stripes have both parities. A second loss starts the rebuild at once. Data is lost only by a second failure within the wait and the
rebuild, and then a third within the critical rebuild, so the probability is proportional to the product of those times. For a full server they
are 35 minutes and about 7, where both were 100. The wait alone raises that product by 40%. In a pool that rebuilds in seconds it raises the
first time a hundredfold or more, to at most 10 minutes. Two members that reboot together get no wait.

Downtime accumulates, and uptime cancels it at a quarter of the rate, so a server in a crash loop is rebuilt. Every server keeps that table, so a
failover does not restart the wait. It is not stored: a leader that restarts waits again.

Relocation and the repair of damage are now separate loops. Otherwise a pass of many minutes would have delayed stripes that a report showed to be critical.

## Limits

- A server that returns with empty disks gives each leader one damage record per stripe, about 400 MB for a full server, outside the index's memory limit.
- Stripes that are rewritten narrower still pass through their leader. That happens only in pools of up to 18 servers, where all lead.
