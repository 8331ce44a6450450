# Checking histories of real processes

## Problem

Each crate had its own fault tests, and the simulator runs the group protocol with model clients and disks. Nothing
compared what real clients observe with the promises while real servers fail, rebuild and aggregate at the same time.
All numbers below are from a shared 32-core machine with a load average of 60 to 220.

## Decisions

**No linearizability search.** Every acknowledged update and every read returns an epoch, so the order is given. The
verifier checks that it agrees with real time, and replays the updates into one table of cells. A search such as
Porcupine's would have to treat a whole array as one register, because writes overlap arbitrarily. It was not tried.

**Self-describing bytes instead of digests.** The trace replay stores a digest per read, which says that a read is wrong
but not why, and cannot say whether it contains a write of unknown outcome. Here each 8-byte element is an invertible
function of its write's id and position, and a read is stored as runs of ids. A violation names the write that was
returned and the one that was expected. The cost is that the smallest write has 8 bytes; the client's model test covers
1-byte writes.

**Unknown outcomes as sets of epochs.** Ignoring the cells that such a write covers would soon blind the checker: each
killed client leaves about three, and the hot array has 4,096 cells. Each one instead starts with all epochs possible,
and every overlapping read removes some. An empty set means that it was torn, applied twice or lost after being seen.

**A separate verifier.** It shares nothing with the index, the simulator's model or the replay's, so that one wrong
assumption cannot be in both the product and its check.

## Deliberate bugs

`cargo test -p epochstore --test faults --features fault-injection injection` runs all four on five servers, with seed 1.

| bug | faults | operations | violations |
|---|---|---|---|
| log records are acknowledged before they are written | kill of all servers | 3,784 | 1 P1, 2 P2, 38 I5 |
| `Close` is skipped | killed clients only | 4,487 | 8 I5 |
| deduplication is skipped | restarts | 14,772 | 6 P2, 19 P3, 61 I5, 55 failed calls |
| receipts are not checked | disks replaced under paused clients | 14,101 | 1 P1, 21 of availability |

SIGKILL keeps unsynced writes, so the first bug also holds writes in the process for 40 ms of every 50, as a page cache
would. It covers log records. Fragments that are acknowledged early are covered by the simulator and by storage's
power-loss test.

Without deduplication, the index still refuses a repeated commit that has a stripe, because it knows the stripe id. Those
are the failed calls. The wrong reads that were inspected all came from commits without a stripe, of small single values.

### The receipt check was missed at first

With empty disks and paused clients, 13,246 operations showed nothing, although the bug was in both the leader and the
client (the client renews stale receipts by itself, so the leader's check alone is rarely reached). The likely cause
is that one missing fragment is invisible to clients: a read decodes around it, and within seconds the stripe is
overwritten or rewritten, long before the audit. Two changes were made together, and their separate effect is not measured:

- a sparse array whose writes mostly stay visible until the end;
- a fault that replaces four disks, two at a time, while clients are paused between their fragments and their commits.

Now whole stripes are lost, and every run so far has reported it. The remaining weakness is the same: an acknowledgment
with a single fragment missing is found only if that stripe survives until the audit.

## What else went wrong

- **The verifier accepted a torn write.** A unit test expected a violation for a write of unknown outcome that was visible
  in one cell and not in the next. The verifier had found an epoch that explained it: below an acknowledged write that
  covered the second cell. That write had ended before the uncertain one began, so I6 forbids the epoch. The sets now
  start above the epochs of overlapping updates acknowledged earlier.
- **A scrub after corrupted files took over 70 s** for 0.5 GiB, because it yields to clients. The schedule now pauses the
  clients during the scrub. They still run against the damage until rebuild has finished.
- **Aggregation stopped for good** once (seed 308, five servers): `wait` did not return within 180 s, and a restart of the
  same disks rewrote 184 bytes and settled. That matches a lost wakeup that the simulator found independently, when a
  commit or a swap makes stripes worth rewriting. The binary predated that fix.
- **Paused clients died of SIGHUP** in three background runs, at the moment when the shell that had started them exited.
  They now have process groups of their own.
- **`cluster start --timeout 1` took 30 s** when the started servers had no quorum, because one connection attempt used
  the session's timeout. The attempt is now bounded by the start's.

## Time until calls resume

The longest call of any client under the load of `epochstore check`, in seconds, in five runs each. The test profile ran on
12 shared cores of a host with a load average of 25 to 190, so these are upper bounds.

| fault | target | an ordinary server | the pool service's leader | servers |
|---|---|---|---|---|
| crash | 0.5 | 0.13 to 0.18 | 0.16 to 0.23 | 20 |
| pause | 3 | 1.70 to 2.05 | 1.77 to 1.93 | 20 |
| partition | 3 | 1.66 to 1.98 | 1.61 to 1.93 | 10 |
| the victim receives nothing | 3 | 1.65 to 1.99 | 1.66 to 1.79 | 10 |
| the victim's packets are dropped | 3 | 1.69 to 2.30 | 1.77 to 1.80 | 10 |
| two servers reach only each other and the clients | 3 | | 1.69 to 2.32 | 10 |
| one link fails in one direction | 3 | 2.21 to 2.68 | | 10 |
| hung disk (one run, at a load average of 100 to 220) | | up to 3.32 | up to 3.32 | 8 |

The calls include snapshots, which use the pool service. After the crash of a leader whose group has a million extents, a
single client's longest write took 13 to 21 ms in three runs. [protocol.md](../docs/internals/protocol.md#limits) names the failovers that
take longer with a large index.

The death of the pool service's leader missed 0.5 s in two of five runs, so two
more runs were traced, at a load average of 190. The new map was committed 62 and 164 ms after SIGKILL, election
included. The last affected call returned after 0.26 and 0.82 s, while calls before the kill had taken up to 0.31 and
0.59 s. The machine's load dominates, and no timer was changed on this evidence. The measurement needs an idle machine.

## Runs so far

102 runs of 20 to 40 s on temporary pools of 5 to 20 servers, over seven successive builds, had 1,522,213 operations, of
which 2,211 were updates of unknown outcome. They had 826 server faults and 1,470 client faults. None returned a wrong
byte or lost a write, and the longest call took 5.9 s. Three reported a violation of availability: the stopped
aggregation, and SIGHUP twice. The 66 runs after the aggregation fix did not stop again, seed 308 included.

Four more runs used `--pool` on eight servers, with faults from a script: five servers paused for 38 s, four killed for
36 s, one killed with 64 MiB per target, and all killed with two never returning. The last was verified from its saved
history. Their only violation was one more SIGHUP. No call got `NoSpace`, so a full pool is not covered.
