# The load on the pool service's leader

## Problem

The leader received 139, 517 and 3,354 requests per replay with 20, 64 and 256 servers, and kept one connection per server.
Three things reach it during a checkpoint:

- **Catalog reads.** Opening a container or resolving a snapshot name is linearizable, so the contacted server first asks
  the leader for a current view. Each server merged its own clients' reads, but with about one client per contact there was
  nothing to merge.
- **Horizon requests**, which were already limited to 100 a second over the whole pool.
- **The benchmark itself.** A host that waits for the next job looked up its container four times a second. In a TCP
  measurement on 64 servers, which writes no checkpoint, the leader still got 100 requests a second. That explains much of the
  old figures. The interval now grows with the host count.

## Options

| option | result |
|---|---|
| Answer from the server's own copy | Rejected on paper. After a container is deleted and its name reused, a stale answer opens the old one, and a snapshot that another rank has just taken is not found. |
| Leases on the copies | Rejected on paper. Every snapshot would wait for all servers, or for the lease of a failed one. |
| Reads from the other voters | Rejected on paper. Each read still needs the leader's commit index, and five servers' load would grow instead of one's. |
| Merging along a tree with eight children per server (chosen) | Linearizable, because each relay answers after a round that started after the request arrived. |

Merging only the requests that overlap bounds the leader at eight per round trip, which is thousands a second. So a relay
with several active children passes requests on once per interval, and a lone caller is not delayed. With 20 ms, 127 hosts
that made 508 lookups a second gave the leader 314 a second, and cost it 11% of a core. The interval is now 40 ms, which
bounds the relayed reads at 200 a second for any pool size. Under contention a lookup can wait that long on each level: two
relays for 256 servers, three for 1,000. An idle relay first passes a [burst](rank-processes.md) at once.

A relay that refuses, is late, or changes its state in a new map is [bypassed](commit-rounds.md#the-relay). A server that lacks a map version
asks the leader directly, because its own tree may contain the failed server. Connections to the leader and to relays now
close after 5 s unless a call is in progress. In an idle pool of 200 the leader has 40 descriptors instead of 238. I
expected its memory to fall too, and it did not: 3.4 MiB against 3.0, and 9.4 MiB with 1,000 servers.

## What still grows

The leader relays the indirect pings of every investigation. While single machines of 256 answered late, it received up to
250 datagrams a second, against 28 in a calm run. Registration and failover also contact it directly.
