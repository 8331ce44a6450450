# The device as the unit of failure

## Problem

A failed write to one target ended the server, and so did a read error at its start. Each directory stored its index and
the target count, and both a group's host and a fragment's target were a function of that count. So the count was fixed,
and the documented repair was to empty every disk of the server. With 8 to 16 devices per server, one failed device cost
the rebuild of 8 to 16, twice: away from the server, and back.

## How the pool learns of the loss

| option | assessment |
|---|---|
| Fail the target inside the running process | A receipt names an incarnation, so a commit could acknowledge a fragment that is already gone. A replica that has not restarted is adopted as complete. Leaders compare a holder's inventory once per incarnation. All three would need a second counter. |
| Make each device a member of groups | 6,000 entries in the map, and a fault domain level that placement must enforce. It changes every stored layout. |
| A new incarnation inside the process | Every task, thread and connection must stop first, and the server has no shutdown sequence. One survivor would answer under the old incarnation. |
| Exit, and let a supervisor restart | Local clusters and batch jobs have no supervisor, and the failure would have to be stored somewhere. |
| **`execve` of the same program** | The kernel ends every thread. To the pool it is a restart with a partly empty disk, which is already in the failure model. |

Only the last was built at first; [a later design](#failing-a-device-in-the-running-process) replaced it. Its cost is one restart: the server's groups fail over, and its other targets are recovered
again. It cannot help with a device that hangs, because `execve` waits for a thread in uninterruptible I/O. That server
is marked down until the kernel fails the I/O.

The failed set is passed in the environment and not stored. A stored list would need a device to be on, a command to
clear it, and a rule for disagreeing copies. A device that is tried again is at worst an old disk.

## Where things are

**Index replicas** keep the rule `group % target_count`, and a start moves them. They are in memory after recovery anyway,
and an added device gets its share. Leaving each group where it is would write less, but needs a stored table and never
rebalances. The first idea for a returning device was to keep only each group's highest configuration. That is wrong: the
higher one may never have been recorded, and the lower one is then the log that counts. All replicas are kept, and the
group protocol removes the obsolete ones.

**Fragments** are found by searching the inventories. A server-wide table would put one lock on every store and read. A
weighted hash alone cannot find a fragment once the weights have changed. So the old hash names a home target, which keeps
a fragment with probability `min(1, weight / mean)`, and the rest go to the targets above the mean. Shares are proportional
to free space, and with equal devices the first probe nearly always hits. Only repairs search before they store, because
they must replace the corrupt copy that reads would find. The cost per fragment was not measured.

**A drain** copies within the server. Dropping the device and rebuilding would read 16 fragments per fragment over the
network, with one parity less meanwhile. The source keeps its copies: deleting them would race with reads, and make
compaction write to a device that is suspect.

**The pool service's files** stay on one device. A mirror would add a flush on a second device to every Raft append, to
avoid the replacement of one voter in five, which the pool does by itself.

## What went wrong

Without the index in the identity, a superblock swapped between two targets looks valid, and would have made all segments
foreign. The majority of the segments now decides. The first version of that rule let a single segment of another pool
outvote a valid superblock, and refused the directory; the recovery fuzz test found it.

## Evidence

All runs used the dev profile on a loaded machine.

| run | faults | result |
|---|---|---|
| `epochstore check`, five seeds, 5 to 20 servers, 253,000 operations | 46 `fail-device` and 25 `drain-device`, among kills and old, empty and corrupt disks | no violation; longest call 0.4 to 5.6 s by run |
| simulator, 500 seeds beyond the fixed ones | 839 failed and 399 returning devices | no violation |
| a pool of the previous release with three targets per server | a fourth listed first on every server, then two servers' directories deleted under load | no violation; longest call 0.26 s |

The simulator models what the protocol sees of a device. The moves and the drain run only in the tests with real processes.

## Failing a device in the running process

The restart had three faults. With a file system frozen by `fsfreeze`, which blocks writers uninterruptibly, `execve` waited
and the whole server was marked down. A server of 170 TB would recover all its other devices while it was down. And a
stall of one device per server, as in a scheduled trim, restarted every server at once, each without a part of its replicas.

I had rejected the first option above because receipts, replicas and comparisons name an incarnation. None of them needs a second counter:

| state on the device | solution |
|---|---|
| index replicas | They are in memory. The driver writes an image of each to another device, which also completes the writes that hang. No group fails over. |
| the pool service's files | The same. A move count tells the new directory from the old one when both have one map, once the voter's log has arrived. The old one stays until the next start: a deletion that hangs could later remove files that have moved back, and a voter recovers from an old log anyway. |
| comparisons of the inventory | The holder asks each leader for another one, and tells later leaders too. Bumping the map entry instead would deliver that for free, but a leader cannot tell it from a change of speed. |
| receipts | The failed target's inventory is still in memory. The holder classifies it as a sweep does, and reports only when every copy is referenced or below the expiry fence. After 2 s it asks for an early fence. |
| stores and reads in progress | Their callbacks are in tables that another thread can empty. The blocked threads keep the buffers. |

`status` counts the holder as unverified from the fault until its report is older than the status call.

A pool-wide bound on hung devices was planned, and not built. It would keep the devices beyond the bound in use, so their
writes would wait. A suspension has two stages instead: for 5 s it only fails calls over, and tells no leader. A stripe with
three suspended fragments is unreadable until one device resumes, as it is while they hang.

Six servers, of which one has three loop devices of 0.6, 1.2 and 2.4 GB with ext4; puts of 6 MiB in sequence. One run each, on a
loaded host. The earlier design is a release build and the later one a dev build.

| fault | design | longest put, s | server | rebuilt stripes; fragments on the device |
|---|---|---|---|---|
| frozen file system | `execve` | 6.4 | down, then two restarts | 126; 14 |
| | in process | 2.4 | up, same map version | 11; 11 |
| file system shut down, so `EIO` | in process | 0.8, against 0.6 without a fault | up, same map version | 108; about 100 |
| frozen at a start | in process | | up after 32 s | |

The three devices held 11, 27 and 58 fragments before the faults. The simulator now has the receipts' race, the returning device
and the move of replicas. Adding, replacing and draining a device still take a restart, which an operator plans.
