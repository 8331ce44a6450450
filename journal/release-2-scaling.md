# The second release on up to 256 server machines

On 256 server machines, 19,968 ranks checkpoint at 17.4 GB/s. Throughput per server is 51% of that at 20 servers, which
**misses** the target of 85%. All-to-all TCP between the same machines falls further, to 30%.

![Throughput by server count](scaling.svg)

## Hardware and method

Commit `5ec4190`, on separate virtual machines with 2 cores, 8 GiB and a virtual disk each: one per server, and one client
machine per two servers. Their network is tunnelled in software on the same cores (MTU 60,000, 2 to 3 ms round trip), and
machines differ in speed by 2 to 3 times. So these figures show how the system scales, not how fast it is. All machines use
`net.ipv4.tcp_congestion_control=cubic`, with which clients need 17% less CPU time than with BBR.

Each server's share is the same at every size: 78 ranks at queue depth 1, and 512 MiB per checkpoint, at 16+2 with default
settings. Three replays of two checkpoints alternate with the TCP measurements. For N servers, on client I of C = N/2:

```sh
bench/make_trace.py --ranks $((78*N)) --bytes $((512*N))MiB --checkpoints 2 --readers 0 > restart.csv
grep -v ,read, restart.csv > trace.csv
hosts="--host-count $C --host-index $I"
epochstore bench replay trace.csv --processes 2 --job a $hosts
epochstore bench network --stream-size $((1152*1024/N))KiB --duration 25 --job b $hosts   # equal shares
epochstore bench network --duration 4 --job c $hosts                                      # unconstrained
epochstore bench network --duration 4 --fan-out 20 --job d $hosts                         # 20 servers per client
```

With *equal shares* every stream sends the same amount and the slowest sets the time, as in a checkpoint. *Unconstrained*
streams send what they can, so fast machines make up for slow ones. [scaling.csv](scaling.csv) has every run, and
`bench/plot_scaling.py` draws the plot.

## Throughput

MB/s per server. Checkpoints are the median and range of six, and TCP the best and the worst of three.

| servers | 20 | 64 | 256 |
|---|---|---|---|
| checkpoint | 133 (123 to 142) | 107 (104 to 121) | 68 (31 to 78) |
| whole pool, GB/s | 2.7 | 6.9 | 17.4 |
| snapshot call, ms | 18 to 53 | 20 to 30 | 42 to 67 |
| a fourth replay: its checkpoints; its verified restart | 131, 123; 123 | 99, 95; 84 | 84, 87; 68 |
| TCP, equal shares | 178 (129) | 151 (103) | 53 (9) |
| TCP, unconstrained | 283 (255) | 218 (199) | 88 (79) |
| TCP, unconstrained, 20 servers per client; one run | 266 | 248 | 226 |
| checkpoint / (equal shares / 1.125), target 80% | 84% | 80% | 143% |
| checkpoint / (unconstrained / 1.125), target 80% | **53%, a miss** | **55%, a miss** | 87% |
| per server, relative to 20, target 85% | | 81% | **51%, a miss** |

Above 100% means that unpaced all-to-all TCP is not the network's limit: with few streams the same machines carry 58 GB/s.

## What limits it

Per 576 MiB that a server receives, as a checkpoint and, in parentheses, as plain TCP with equal shares. Medians.

| servers | 20 | 64 | 256 |
|---|---|---|---|
| CPU time of the whole server machine, s | 4.6 (3.0) | 5.2 (3.4) | 7.9 (6.3) |
| packets in and out, thousands | 34 (17) | 38 (19) | 51 (23) |
| MB/s per server sent in the best second | 225 (279) | 219 (274) | 153 (240) |

- **The machines:** plain TCP costs twice as much CPU time per byte with 256 servers as with 20. And the slowest client
  machine sets the time: with 256 servers, a few clients finish 2 to 10 s after most others.
- **Epochstore:** receipts, commits and replication double the packet count. In a larger pool fewer fragments and receipts
  share a packet, so its best second falls by 32%, where TCP's falls by 14%.

### Saturated links

With each server's link limited to 400 Mbit/s: three checkpoints, and one TCP run.

| servers | 20 | 64 | 256 |
|---|---|---|---|
| checkpoint, MB/s per server | 42 (35 to 42) | 37 (34 to 41) | 24 (22 to 24) |
| TCP, equal shares | 50 | 39 | 22 |
| times that a running server was marked down during the checkpoints | 0 | 1 | 44 |

With 256 servers TCP retransmits heavily. The failure detector's test connections then time out, and it marks healthy
servers down for a few seconds each. That **misses** the aim that overload is not treated as failure. No client saw an error.

## Load per node

The median of the three replays: the median server, with the pool service's leader in parentheses.

| servers | 20 | 64 | 256 |
|---|---|---|---|
| duration of two checkpoints, s | 8.1 | 9.6 | 15.8 |
| requests received | 26,400 (26,400) | 26,300 (26,200) | 26,900 (28,100) |
| of which for the pool service, until the first client ends | 4 (78) | 3 (181) | 4 (382) |
| UDP datagrams per second | 13 (14) | 12 (13) | 12 (114) |
| server CPU, s | 2.5 (2.4) | 2.6 (2.6) | 3.3 (3.8) |
| resident memory, MiB | 44 (45) | 49 (50) | 57 (58) |
| client CPU, s per GiB | 1.2 | 1.3 | 1.6 |

A server's requests follow its own share, not the pool's load. The aim that nothing grows with the pool is still **missed**,
while the pool grows 12.8 times:

- A server's memory and its CPU time per byte grow 1.3 times. Its CPU time per second falls.
- The leader's pool service requests rise from 10 to 24 a second, which is 1.4% of all its requests. Lookups are merged along
  a tree, which bounds the relayed ones at 200 a second for any pool size.
- The leader relays the probes of every server that answers late. On saturated links with 256 servers it received 630
  datagrams and 100 pool service requests a second.

## Failures

| case | result |
|---|---|
| 256 servers, 384 GiB checkpoint, one machine destroyed at about 33% (40% was intended) | 21.9 s, without an error, and all 384 GiB verified. The one healthy run took 38.3 s because of a slow client machine, but had sent 90% of its bytes about 2 s sooner. |
| 20 servers with disks limited to 50 MiB/s, one of them to 5 MiB/s; three replays; target 1.25x | A client's first checkpoint 14.0 to 14.1 s, its second 12.3 to 12.6 s, against 11.6 to 12.0 s healthy: 1.20x and 1.07x. |

With 256 servers and unlimited links, running machines were marked down as unreachable three times, in six replays.

These ran on 20 one-core servers, under load, on an earlier commit. None of these histories of `epochstore check --pool` had a
violation.

| fault | load | result |
|---|---|---|
| rolling restart of all servers, as in [operations.md](../docs/operations/operations.md) | 20 replays from 10 machines, and a checked history | no client error |
| partitions of 8 to 10 s: two servers cut off, one-way in each direction, two halves, one server from three | 3 checked histories | the longest call took 10.4 s |
| clocks of 8 servers and 2 clients stepped by an hour, half forward and half back | the same histories, and the next ones | no effect seen |
| power loss on all servers, which restart one by one over 60 s | 3 checked histories | no acknowledged write lost |
| the same again, and two servers, one of them a voter, never return | the same histories | no acknowledged write lost |
