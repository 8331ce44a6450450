# Measuring and testing on separate machines

[release-2-scaling](release-2-scaling.md) has the figures and the hardware. This entry has the decisions and the wrong turns.

## One replay from many hosts

The hosts need a barrier and a way to return results. A coordinator with its own port would need authentication and a
firewall rule, so they use values in the pool. With one shared key, 128 waiting hosts would poll one leader 12,800 times a
second during the checkpoint, so each host polls its own dkey and host 0 writes to all. Neither alternative was built.

Clocks are not compared. Host 0 times the checkpoint, and other hosts send row times relative to their own barrier. The
check for stale reads allows for the longest possible delay of that barrier, so it gives no false alarm.

## Which TCP figure is the limit

I expected one number. On the first 20 one-core servers, streams that sent for 5 s delivered 4.4 GB/s, and streams with
equal amounts 2.6 to 2.9 GB/s, since the slowest stream sets the time. The checkpoint ran at 1.8 to 2.1 GB/s. Both are
reported, and against the higher one the target is missed.

Those servers' only core was 90% busy, 14 points of it in the server process and the rest in the tunnel and the virtual disk.
Later runs have two cores. A bound of 16 MiB in flight instead of 64 gave 1.6 GB/s, and one client process per machine instead
of two 1.8 to 1.9 GB/s, against 2.0.

At 256 servers plain TCP delivered less than the checkpoint: 31 and 41 MB/s per server with two streams per pair, 46 and 52
with one, against 68 on the wire for epochstore. Fewer streams did better, which points to congestion. One unconstrained run on 64 servers took 19 s instead of 5 to drain, for a
reason that I did not find.

## Why the rate per server falls

The first series gave 116, 94 and 61 MB/s per server. I sampled every machine's counters once a second, during replays and
during plain TCP, and found two causes in the machines.

1. **The slowest machine sets the time.** With 256 servers, nearly all clients send for 4 to 5 s, and the last few finish
   alone. The hypervisor takes up to 0.9 of their 2 cores, and it is a different machine each time. In two checkpoints one
   client sent at 27 to 44 MB/s for half a minute, so that they took 33 and 43 s. Plain TCP took 72 s once, in the same way. I
   first blamed BBR, but the sender was busy on all its streams.
2. **A packet costs more in a larger cluster.** The machines tunnel their traffic on their own cores. On a server of 64, the
   tunnel and its kernel threads took twice as much time as the server process, and the top symbol was a search through the
   list of connected peers. The same bytes of plain TCP cost a server machine 2.7 to 3.2, 4.1 and 5.5 CPU seconds with 20, 64
   and 256 servers. A checkpoint cost 1.3 to 1.5 times that at every size.

The pool's own part is that it sends twice as many packets as plain TCP, and more in a larger pool, where a connection rarely
has two fragments to send together. A client that held fragments back and served its connections in turn could merge them;
that was not built.

As a control I limited each server's link to 400 Mbit/s, and expected the same rate at every size. That was wrong: plain TCP
fell from 50 to 22 MB/s per server, with 10,000 retransmissions per client, and the checkpoint from 42 to 24. The run exposed a
defect instead. With 256 servers, healthy ones were marked down 44 times as not serving: they answered pings, but a request on
a new connection took over 4 s. It is not fixed.

A more tolerant check was tried: eight connections at intervals of 0.5 s, of which one had to succeed. With 20% to 40% of one
server's TCP packets dropped (36 servers on one host), a 1 GiB checkpoint then exceeded 25 s in five of six runs, presumably
because that server stayed in the pool. With the strict check all six finished. One bad link that stalls every checkpoint is
worse than a few seconds of exclusion on a saturated network, so the strict check stays. A fix must compare a suspect's link
with those of its peers, as the disk check does.

Pairs of machines are no use as a baseline: one stream per server gave 46 MB/s, and 8 streams of equal size per client 34 MB/s,
because one slow link holds up the run.

| tried | result | kept |
|---|---|---|
| CUBIC instead of BBR | 20 servers, three alternating replays: 143 to 169 against 148 to 165 MB/s, with 17% less client CPU. 256 servers, single replays: 66 to 76 against 64 to 67. | for the measurements; it is the administrator's setting |
| 16 or 32 MiB in flight per process | 64 servers: 56 and 74 against 60 and 75. 256 servers: 67 and 76 against 66 and 70. | no |
| queue depth 4 | 64 servers, one replay: 74 and 83 against 60 and 75, within the spread of the runs | no |
| waiting 4 ms before each small group commit | 20 servers, three alternating replays: 140 to 171 against 149 to 166 MB/s. Flushes fell from 3,200-4,100 to 900, and the server's CPU time by 17%. | no: it adds 8 ms to a lone writer's latency |
| the same, and 2 ms of sleep in the data thread | 129 to 166 MB/s, and no further saving | no |

## What grows with the pool

In the first series a server's CPU time and memory grew 1.7 times, and the requests to the pool service's leader 24 times.
`pool-leader-load.md` covers the leader.

**CPU time per byte follows the arrival rate.** I had blamed the count of connections. But a slower arrival makes smaller
group commits and more wakeups: the same 20 servers and bytes took 2.0 CPU seconds and 3,900 flushes at full speed, and 5.7 s
and 14,100 flushes behind links of 400 Mbit/s. Only runs at the same rate can be compared.

**Memory follows the count of clients.** A reader keeps its 512 KiB buffer while it waits for the disk or for the rest of a
frame. With 256 clients that reached the limit of 64 MiB, at which slow but healthy clients were evicted.

| option | result |
|---|---|
| leave a frame in the kernel until it is complete, once 8 buffers are in use | no gain on 256 servers (median 57 against 60 MiB, maximum 123 against 135), since readers that wait for the disk have complete frames |
| a buffer that just fits the frame, at least 32 KiB, once 16 are in use (chosen) | 20 local servers, three alternating runs. 256 clients: 90 to 94 against 102 to 104 MiB. 64 clients with 64 KiB pieces: 39 to 41 against 45. No more CPU time. |

One frame per blocked client remains, up to the receive budget. Together with other changes to the write path, memory on
separate machines now grows from 44 to 57 MiB, instead of 53 to 92.

One machine of the first 256 had packet delays of 0.3 to 1.3 s under any load. Clients reported it to their own contacts, each
of which probed it, up to 1,600 datagrams a second. Sending all reports about one server to a few fixed investigators would
bound that traffic; it was not built.

A mistake cost two runs: I wiped the servers and started them again with the same keys while some old ones were still
running. The new ones learned the old leader's address, and `pool format` then timed out.

## Destroying a machine at 40%

The first attempt, on 64 servers, hit at about 90% of the bytes, because the trigger took 2 s and most bytes are written in
3 s. The run on 256 used a checkpoint three times as large. A peer's device counter stood at 42% about 1.9 s before the
machine was marked down, which is the usual detection time, so the 42% is an estimate. That run took 25.9 s against 24.9 s healthy. A later one hit at
about 33%, and its healthy partner had a slow client machine, so one run each cannot resolve the cost of the failure.

## Following the operations page

- `wait` returns when the data is rebuilt elsewhere, even if the restarted server never came back, so a rolling restart
  could have stopped server after server. `wait --all-up` now exists. Each step took 5 to 29 s under load.
- `pool create` had no way to make metrics reachable from another host, and `status` showed their address as `0.0.0.0`.
- `status` counted a shared file system's free space once per server. Targets now report a hash of the boot id and the device.
- The machines had no running systemd, so the unit's command ran as its user by hand. The unit's sandbox settings and the
  Slurm job have not been run.

An extension and a replaced disk then left 6 and 12 groups unserved for minutes, and a checked history reported them as
unavailable. The cause was my own: those two servers ran a newer build, in which a failover message had gained a field under
the same wire version. They logged "dropped a peer message" and waited. With one build everywhere the pool recovered, and
the procedures passed. Nothing yet fails a build whose messages change without a new version.

## Power loss and partitions

Six checked histories with 72,352 operations found no violation. The checker also kills its clients every few seconds, so
calls during the two 60 s outages ended as interrupted, not as timeouts. With servers returning in id order and one voter
gone, the pool service had its third voter only after 50 s, and served nothing until then.
