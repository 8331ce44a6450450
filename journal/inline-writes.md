# Tiny writes inside the commit

## Problem

A 4 KiB write on an idle pool took 2 ms: it stored three copies, waited for their flushes, and then committed, which is a round
trip to the leader, one to the backups and another flush. Reading it took a lookup and a fetch from a disk. In the virtual machine
that was used, one round trip between idle processes costs about 0.25 ms, so only fewer steps help.

## Options

| option | outcome |
|---|---|
| Send the commit together with the fragments, and let holders report to the leader | Not built. The leader would wait for a client's fragments, and a read would still need the disk. |
| A new kind of index entry that contains its bytes | Not built. Cutting, retention, rollback, swaps and coverage would each need a second case. |
| **A stripe without holders, whose payload is in the index** | Built. Extents reference it like any stripe, so those algorithms are unchanged. A lookup returns the payload, and a rewrite plan carries it. |

The limit is 8 KiB because a smaller stripe is three copies anyway, so the fourth replica adds a third. Writes under load are packed
first, and then exceed it.

The stored formats gain one appended mutation, one appended origin of a stripe, and a last section in the index checkpoint.

## Bounds

Index memory and log space are bounded, but reaching either bound refuses writes. Inline stripes must not cause that: 20 MB of 4 KiB
writes would fill the log of a pool that has room for their fragments. A rate limit in the client cannot prevent it with 40,000
clients. So a leader refuses them far below both bounds (`docs/operations/limits.md`), and the client stores fragments under the same commit id.

The waste budget of aggregation would have left about 3% of a container inline for good, which then fills that bound. Inline stripes
are therefore rewritten whatever the budget.

## Measurements

One rank, 36 servers, random offsets that are each accessed once, median ms. One run each, on an idle 32-core machine:

| | write | read, latest | read, snapshot |
|---|---|---|---|
| fragments | 2.06 | 1.16 | 0.70 |
| inline | 1.24, 1.19 | 0.60, 0.55 | 0.27, 0.26 |
| inline, and a client on one thread (another machine) | 1.17 | 0.47 | 0.15 |
| the same client, reading 4 KiB of a large stripe | | 0.93 | 0.33 |

Machines differ: on a third one, the code without inline stripes took 1.50, 0.79 and 0.54 ms.

The targets were half for the write and a third for the read. The write (57%) and the read of the latest state (41%) **miss** them: what
remains is two round trips, and one flush. Once aggregation has rewritten the bytes, a read needs the fetch again.
