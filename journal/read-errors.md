# Read errors and the reader's wakeup

## An unreadable block is not a corrupt one

`EIO` was classified as corruption, so that a server with a bad sector would still start. Three servers that started once
during such errors erased their segments, and the pool lost intact checkpoints. Compaction likewise replaced every fragment
of a failed merged read with an empty one.

| option at a start | result |
|---|---|
| Retry, then discard | Any timeout is too short for some outage of a storage network. |
| Start without the unreadable segments, and keep their files | One of them may be the head. The next head then records that all replicas are gone. |
| Exit with the file's name | Chosen. The pool rebuilds around a stopped server. The cost is that a permanent error in a block that recovery reads needs an operator. |

The scrub keeps that case rare: it has unreadable headers, summaries and replica parts stored again while the server runs.
Compaction skips a segment after an error, because stopping all compaction would let one bad sector fill the disk.

Two more instances were found by reading. A short `pread` was taken for the end of the file, although an error after the
first blocks also causes one. And a leader that had seen read errors on three holders of a stripe never looked at it again.
The pool service's files already treated every error but a missing file as fatal.

## The lost wakeup

The reader thread decided at the top of its loop whether it needed a wakeup, then refused all its requests for lack of
memory, and blocked for its 5 s idle timeout. `WorkerQueue::wait_for_items` now checks the queue, records the need and blocks
in one function, which `loom` checks.

The other wakeups were checked by reading only. The storage writer and the transport's outbox test their condition and
register under one mutex. The transport's and the session's budgets and the maintenance queues use tokio's `Semaphore`, or a
`Notify` with one waiter, which keeps a permit. The coalescer only sleeps. The pressure monitor had its own flag in front of a
`Notify`, which could drop a request made just before a check; the flag is gone.
