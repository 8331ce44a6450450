# Running the production client and background work in the simulator

## Problem

The simulator ran the production group protocol, but its own copies of the client and of rebuild, rewrites and sweeps:
about 1,250 lines that could be right while the product was wrong. Checkpoints were not simulated at all, although their
commit had become two rounds that are not atomic across groups.

## Options

| option | assessment |
|---|---|
| Rewrite `session`, `client` and `dataset` as state machines without I/O | Not built. It replaces readable `async` code by explicit states. |
| One Tokio runtime with paused time for all processes | Not built. Its timers have a resolution of 1 ms, against message delays from 50 µs. It cannot pause or kill one process's spawned tasks, and a commit runs as such a task. |
| One runtime with paused time per process, driven by the existing event loop | Chosen. Death drops the runtime, and a pause does not run it. |

Tokio does not expose its next timer. A process therefore runs at once after each input, and then after half the time since
that input, so that an hour of virtual time does not cost millions of ticks. The product needed three seams: a thread-local
monotonic clock and random source, a thread-local replacement of the socket, and a trait for a target's fragments.

## What broke determinism

- Found by reading: `select!` without `biased`; a `watch` channel, which wakes several receivers in an order that Tokio's
  unseeded generator picks; the connector, which failed its requests in the order of a hash table; one use of the
  standard library's `Instant`.
- Found by comparing traces: the first seam replaced only `draw_random_id`, but the ids of arrays come from `draw_random_bytes`.

## Keeping the checks

- A marker that the client adds would keep the session from packing a write, and cannot name the commit id. The simulated
  network adds the markers instead.
- A session checks receipts against its own map, which hides a leader that does not. Some commits are therefore delayed, and
  then admitted under the newest map. All five deliberate bugs are still detected.
- With the new workload, a skipped sync of log records took 100 to 157 seeds to detect, because a crash loses only a random
  suffix of the unsynced writes. Half of the power losses now lose all of them, just after an acknowledgment.
- With the usual fault rates, 48 seeds completed only 26 checkpoints during their faults. Every third seed now has few faults,
  and the fixed set grew from 60 to 90 seeds, so that as many as before have the usual rates.

## Faults that it found

1. A rollback to before an open attempt removed the attempt's record. What its ranks wrote afterwards was never freed if the
   job then died: 6 of 500 seeds. The takeover model shows the worse consequence. The next job saw no leftover, so it raised
   the fence in some groups only, and the old ranks could still write. A marker that makes the next job fence all groups
   would have left the leak. A rollback now keeps such records, unlisted, on the condition that no record is created meanwhile.
2. A rollback between the removal of an attempt's data and the removal of its record restored data to which nothing led: 2 of
   2,000 seeds. The record's removal is now conditional on its epoch, which every rollback changes.
3. Not fixed: while an older attempt is open, markers refuse the late ranks of a committed one, and a rollback or deletion
   removes them. A rank that starts to put after the commit then gets no error: 1 of 2,000 seeds. The checkpoint is unchanged and
   the data is freed later. The check exempts this case.

A wrong guess: a flush record seemed to need an epoch above that of its data. The model has no counterexample without that
rule, because the commit's first round logs an entry in every group.

On the code of 459778d, 10,000 seeds had no violation. They took 483 s on eight threads.
