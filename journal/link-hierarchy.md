# One hierarchy for a server's link, and no lock on its path

## Problem

[Grants](receiver-grants.md) were shared by connection, in the order of arrival, under one mutex.

- That order is the same on all servers, so all granted to the same few hosts. With 20 servers and 12 client hosts, all at
  200 Mbit/s, a checkpoint reached 41% to 47% of the links' limit.
- Transfers that overlapped and took over 10 ms shrank the window, also if their senders were the cause. With 36 servers and 44
  hosts it reached 73%.
- A job's share followed its count of connections, so a small job waited for a large one.
- On 16 cores, nearly all context switches of the network threads were waits for the mutex.
- 400 writers behind one link of 4 Mbit/s [failed](bugs/network/congested-host.md).

## Order

Fair queueing by class, container, host and connection. Clients get nine tenths of a saturated link, and maintenance one tenth.
Among a container's hosts, the one with the fewest bytes in flight goes first, so that a slow host collects no grants.

| option | verdict |
|---|---|
| one hierarchy per disk | Not built. The disks would not know of each other's grants to a host. |
| **one hierarchy, with a queue per disk in each host** | Built. It scans hosts only while some disks are full and others have waiting transfers. |
| virtual time from start tags alone | A sequence of new hosts with small transfers stops the time. It also advances by the fluid share. |

## Window

While most transfers are slow, the window may hold a few of them. Shares of the limit, for the first and the second checkpoint of a
pool, in single runs on 16 cores of a machine that ran one other such pool:

| slow transfers that may overlap | 20 servers, 12 hosts | 36 servers, 44 hosts |
|---|---|---|
| 0.5.0, in other runs | 41% to 47% | 73% |
| 2, so the order by host alone | 89%; 93% | 82%; 82% |
| 7 or 8 | 84%; 88% | 83%; 87% |
| 7, but fewer while most starts wait 20 ms | | 84%; 83% |
| 12, but fewer while most starts wait 30 ms | | 84%; 88% |

No constant suits both. I expected the delay to tell the cases apart, and it did not. With 7, all 12 hosts ran at their full rate
in the middle of the run, with almost no retransmission; the loss is at its ends. The model in `link/simulation/network.rs` has the
same loss (82% against 93%). So the count is a fifth of the waiting hosts, from 2 to 8, and at most 3 MiB. That rule is empirical.
Replies keep 2: with 7, the restart on 44 hosts fell from 77% to 70%.

The window's bounds and its delay target now follow the mean length of a transfer. Before, a fragment of 1008 KiB was alone in the
least window. In the model such fragments reach 91% to 98%. With the fixed target of 5 ms one case had 84%, and without the bound of
3 MiB a queue reached 12 MB.

A payload counts as having lost a packet only if later packets have arrived *and* its stream has stood still for a poll of 10 ms.
Reordering on a network with several paths does not last that long. The cost is that the window ignores a loss that TCP repairs
sooner. This also removes a system call from every prompt transfer. It was not measured on a reordering network.

## Lock

| option | verdict |
|---|---|
| a schedule per thread, with budgets that are exchanged in batches | Not built. A window of two fragments cannot be divided, and the shares would hold only within a thread. |
| a task that owns the schedule | Not built. Each grant would wait for that task's turn. |
| **a lock-free queue of updates, which the first thread applies for all** | Built. After four batches it hands over to a background task. |

Every poll of a connection also locked the list of those that wait for a probe. That future is now polled only after its wakeup.
On 16 cores the schedule now has about 3% of the server's samples, and waits for locks are a few percent of the context switches.

## Results

Three alternating runs on an idle 32-core EPYC, without cross-crate LTO, against a420509b. The order, the window and the lock were
changed together; the table above separates the first two, and the third cannot matter there.

| `server_ingest`, 8,000 connections: GB/s (CPU s/GB) | before | after | bare loop | share |
|---|---|---|---|---|
| stores on 16 cores | 6.9 to 7.3 (1.31) | 13.9 to 14.0 (1.03) | 18.5 to 20.5 (0.79) | 72% |
| fetches on 16 cores | 6.9 to 7.1 (1.48) | 10.2 to 11.2 (1.25) | 20.5 to 20.8 (0.72) | 53% |
| stores on 3 cores | 3.9 to 4.4 (0.66) | 4.3 to 4.6 (0.67) | 5.2 to 5.8 (0.54) | 79% |
| stores of 1008 KiB on 16 cores, with the limits of the format raised | | 9.8 to 10.5 (0.62) | | |

The senders of `server_ingest` had computed two parities for each fragment. They now share stripes of 16+2, on both sides of the table.

| limited links, in the same runs | first checkpoint | second | restart |
|---|---|---|---|
| 20 servers, 12 hosts | 92% to 93% | 93% to 95% | 80% to 83% |
| 36 servers, 44 hosts | 75% to 86% | 89% to 90% | 75% to 80% |

Two such pools ran at once, on 16 cores each. 0.5.0 restarted the first at 72% to 85% in other runs, so the restart shows no gain.

## Open

- **The target of 85% of the bare loop is missed.** Stores now keep 14 of 16 cores busy. Of the server's samples, the copy has 21% to 28%,
  the checksum 9%, and sending grants and receipts 11% to 22%, which on loopback includes waking the client.
- **Fragments of 1008 KiB are limited by the largest window**, which holds only 64 of them, and ten cores are idle. In single runs, a bound of
  256 MiB gave 14.7 and 15.3 GB/s (0.81 CPU s/GB) against 5.2 and 9.2, with a bare loop of 20.0. Larger receive buffers alone gave 8.7. The bound should
  count transfers, but the budget of 128 MiB for partial payloads must then grow with it, and that was not tested.
- **Several fragments per grant** were not built. A rank of the main job has about one fragment outstanding at a server, so there would be
  nothing to combine unless it kept several stripes of one group in flight.
- Of a fetch's samples, 45% are in the kernel's send. The server still waits for the runtime's timer lock, because each paced reply polls its socket.
- With 256 KiB, on a disturbed machine, a larger or smaller bound of the window, fewer unread bytes per target, more concurrent payloads per target
  and more frequent polls of the runtime's I/O driver showed no gain.
