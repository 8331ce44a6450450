# The simulator, and the holes that it and a second reading found

## Problem

The group's first seeded check had one value per group, and no fragments, rebuild, rewrites, sweeps or snapshots. It could
not see a deleted copy, a stripe that rebuild missed, or work that nobody wakes up for. Real processes see those, but
their failures cannot be replayed.

## Choices

These were made by reasoning; the alternatives were not built.

**Models as async tasks.** The real maintenance and session crates call tokio, sockets and disks. Running them under a
simulated runtime would have meant abstracting all three. Their loops are instead written again as small tasks on a
single-threaded executor, around the production decision functions. The cost: a bug in the real loops is not found here.

**Background work is event-driven, as in production.** A model that polls would repair whatever the protocol forgot to
announce. Holes 1 and 2 were found only because it does not poll.

**Marker values instead of a search.** A dead client's write has an unknown epoch, and a punch or rollback leaves no bytes
that name it. Retrying every write to completion, as the first check did, excludes dead clients and expired ids. So each
part of a write also puts a key of its own, and the converged index says where and when it was applied.

**One audit for I2 and I8.** "Every referenced copy is stored, unless a disk fault removed it" catches both an early
receipt and a wrong delete, without knowing which happened.

## Holes

The first 100 seeds passed. The first 5,000 had 21 violations: 16 idle groups with aggregation work (the six that were
examined were hole 1), one of hole 2, and four of the simulator's own, where drains and failures left two members.

1. *Aggregation slept with stripes to rewrite* (seed 161 at the time). Only a retention step woke it, but a commit or
   a swap can take the waste over its budget without one. Space stayed wasted until the next step. Fix: each retention
   check announces rewrite work.
2. *Rebuild missed a stripe for good* (seed 1309). The run ended with a fragment on a server that was no member. The cause
   was then found by reading: `are_members_current` compared the applied members with the newest ones, which are equal
   while a change and its reversal are both in the log. Commits between the two land after the scan. The real loop has a
   second check that covers most such cases. Fix: count the unapplied changes. A directed test failed before it.
3. *A sweep could delete a referenced copy.* Found while modelling old disks, **not by any seed**. A fragment leaves a
   holder and moves back under a higher generation, then the holder restarts with a disk that has only the first copy. A
   leader that has not yet applied the return, or a deposed one, calls that copy garbage. If the holder's verification
   comes first, the stripe silently loses a fragment. "Unreferenced and below the fence holds forever" was true of the
   copy id, but not of the bytes. Fix: no verdict while members are changing, and a probe round before a verdict with
   garbage. Two directed tests failed before it.
4. *Two old disks silently rolled a group back* while both other replicas were down. That cannot be told from a power loss
   by the replicas alone, so it needs a witness elsewhere.

   | witness | verdict |
   |---|---|
   | log positions reported periodically to the pool service | Raft writes per group under load, and still a window |
   | the holders' inventories | cannot tell a lost commit from a dead client's fragments |
   | the container's horizon | not closed in every group, so it refuses healthy logs |
   | **the newest recorded snapshot** | already closed in every group; free; covers every finished checkpoint |

   A failover that lacks a replica's log and has only restarted ones now asks for the newest snapshot, and waits if the
   log ends below it. Writes after that snapshot can still be lost silently. The scenarios inject only one old disk, so
   they show only that the check never refuses wrongly; a directed test and the model check show that it refuses.

No seed returned a wrong byte or lost an acknowledged write, before or after the fixes.

## Do the checks see a broken system?

| deliberate bug | first seed that reports the expected invariant |
|---|---|
| fragments not synced | 0 (I2) |
| `Close` skipped | 0 (I5) |
| receipt check skipped | 2 (I7) |
| deduplication skipped | 29 (I4) |
| log records acknowledged before their sync | 40 (I2) |

The counters found one gap. "Commit repeated with new stripes" never occurred, because the model drew the commit id
before its stripes and so always expired it first. It now follows the session's order.

## Model checks

They found no hole. The failover model with three configurations and two restarts did not finish in 80 s, so it is split:
competing leaders with one restart, and disk faults with one successor. That leaves a second failover after an adoption
from restarted replicas to the simulator.

## Runs

`cargo run --release -p epochstore-simulator --example run_seeds -- --first-seed 0 --seed-count 10000 --thread-count 10`

With the four fixes, a development build passed all 10,000 seeds in 549 s on a shared machine: 1.35 million commits,
3.77 million reads and 83,369 snapshots. In 216 seeds some garbage was left for the hourly sweep.

After the CPU changes in `group-log.md`, the release build passed them too, in 595 s at low priority on a machine with a
load average near 180. All its counters equal those of the first run, so those changes altered no counted behaviour.
