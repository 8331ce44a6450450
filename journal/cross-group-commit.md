# Commits across groups

## Problem

Every unaligned N-D piece spans several groups, and deleting an array spans all of them, so two-phase commit is a fast
path. It must not make a reader or a writer wait for a client, and a server failure under 8,000 writers must not turn
every open commit into an abort, because an abort frees its stripes and the data has to be sent again.

## Choices

**The coordinator logs nothing before it decides.** Its own part and the decision are one entry. A commit takes three log
rounds in sequence whatever its width, and n groups log 2n - 1 entries. Dropping a finished decision is batched every
100 ms. In the no-I/O example a two-group commit costs 69-77 us of CPU against 18-21 us for one group (8,000 in flight,
shared machine; see `group-log.md`), which is close to the ratio of entries.

**The client waits for the third round.** Answering after the decision would save a third of the latency. But a
participant that has not applied it does not know the epoch, and can give a later overlapping write a lower one. Rejected
for that reason, without a measurement.

**A retriable refusal aborts nothing.** The coordinator only forgets the attempt, and the intents stay. The client repairs
its receipts and repeats the id. A participant keeps its first intent even if the retry names other stripes, because
rebuild already covers the first ones. Intents of clients that never return are aborted after 8 s, and until then they
delay only the horizon.

**A new map repeats every unanswered message at once**, and a receiver holds a message until it has the sender's map. A
test kills the coordinator or the participant at each millisecond of a commit, and no case needs a timer to finish. The
timer could therefore be slow (1 s), which matters when disks are saturated: every repeat is another log entry.

That was too optimistic. On a real pool of 20 servers, with one killed at 40% and all writes across groups, one run had a
maximum write latency of 1.19 s, which matches this timer; four runs with larger chunks stayed within 0.3 s. The machine's
load average was 340, and which message was lost, if any, is not known. The timer is now 100 ms during the first second
after a new map or a failover. The real run was not repeated for this entry.

## Holes in the first design

All were found by reasoning while the code was written.

1. *A deposed participant can acknowledge a decision that it never applied.* The vote came from the new leader, but a
   coordinator with an older map sends the decision to the old one, which has no such intent and takes it for a duplicate.
   The coordinator forgets the decision, and the real intent is later aborted. Fix: every decision is logged, even for an
   unknown intent. With the shortcut put back, the history check fails at seed 7.
2. *A deposed participant can be told "abort" about a committed write*, once the coordinator has forgotten it. A reader that
   used this answer would miss the write. Fix: reads continue only after the answer is committed, which a deposed leader
   cannot do.
3. *A delayed `Prepare` recreates a finished intent.* Fix: participants record decisions in their deduplication tables.
4. *"Abort" from the client's watermark is not permanent.* The watermark is dropped when the fence passes the client's
   recorded ids, which may not include this one, and a delayed request could then commit. Fix: such an abort is logged too,
   and keeps the client's record alive.
5. *Put-if-absent can pass while an intent on its key commits below it*, and a rollback can copy a state that an intent
   still changes. Fix: both get a retriable refusal while such an intent exists, and its timeout drops to 250 ms. Aborting it
   at once would let a stream of conditional writes starve a wide commit.
6. *A fenced writer can get an epoch above the fence.* Between a group's vote on a fence and its decision, the group still
   accepts the old job's writes, and with a fast clock they can hide the new job's first writes. Fix: a write that a pending
   intent would fence gets a retriable refusal. Every accepted write is then below its coordinator's proposal for the fence.
