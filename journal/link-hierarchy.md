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
