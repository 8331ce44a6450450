# Flow control for 40,000 senders

## Problem

Each session bounded its own stripes in flight, at 64 to 256 MiB. With 40,000 sessions and 512 servers that is 21 GB per
server, all of it in socket buffers and on one link. Three more faults followed from a long queue:

- Every waiting connection held a receive buffer. One full target could take all 128 MiB, and so block the others.
- A sender at the end of a queue longer than its timeout heard nothing, and failed although the server was working.
- A commit waited in its socket behind the same process's fragment for another target.

## Options

These were compared by arithmetic; only the last was built.

| option | why not |
|---|---|
| a smaller fixed window | One process needs 256 MiB to reach the disk's rate (`write-tuning.md`). |
| credits that a server reserves and a client returns | A paused rank keeps them, against I1, and a first fragment needs a round trip. |
| one window per session, the sum of its grants | It bounds the pool's total, but the queue still collects at the slowest server. |
| a queue bound that follows the server's rate | On 512 servers that share a disk it would shrink the batches (`large-pools.md`). |
| **a window per server, granted in each receipt** | |

## Design

A server counts the sessions that stored in the last 0.5 to 1 s, and grants each an equal part of 32 MiB per target. A
stripe leaves when each member of its group has room or has nothing outstanding. A rank writes to one group at a time, so
40,000 ranks keep about 1,400 fragments, 370 MB, at each of 512 servers: 19 ms at 19 GB/s.

A server without a valid grant is assumed to give the last grant of any other. Otherwise a process that writes to all 512
servers would need some twenty round trips to open its windows. Without any grant the window is 64 KiB. A stripe that waits
only for one or two servers returns its share once they have been silent for 1 s. At first it did so after 150 ms, as in the
session's own budget, but that removed the bound from the one server with a long queue. The price is that a paused server
with a full window holds up the session's other groups for that second.

On the server, a payload of 32 KiB or more stays in the kernel until it is complete and its target's queue admits it. Every
2 s, a waiting connection gets a `Progress` frame if that queue has advanced, or if more of its payload has arrived. A hung
target sends none. An interval below 1 s would also prevent the clients' reports of silence, but would cost 512 servers over
700,000 messages a second. A client timeout below about 2.5 s therefore gets no protection.

Commits take the second connection only if servers have several targets. With one target they wait for the same disk in any
case, and 512 processes on 512 servers would open 262,144 more connections.

## Measurements

- 400 rank processes wrote 2 GiB to 20 servers whose modelled devices took 2 MB/s each. That lasted 61 s, twice the timeout,
  with no error, and all servers were up afterwards. `status` did call one of the equal servers slow. One run, on a host
  with a load average above 100.
- A queue of 1 MiB per target instead of 32 gives every rank one stripe at a time. On 512 servers with writes discarded,
  the puts then took 2.95 s against 2.38 to 2.58 s, because batches were smaller.
