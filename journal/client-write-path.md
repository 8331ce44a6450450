# The client's write path: admission, packing and system calls

## Problem

One process runs from 1 to 5,000 ranks through one `Session`. All clients together can spend about 0.6 CPU s/GiB. With
64 KiB pieces in 16+2 that is 295,000 fragments per GiB, or 2 µs per fragment including the kernel. Memory must be
bounded, and a write of several GiB must not delay a small one.

All numbers below come from a 32-core machine that was shared with compilers (load average 10 to 150). Processor times
of identical runs differ by up to half; counts of system calls and fragments are stable.
`cargo run --release -p epochstore-session --example write_cost` gives the client figures: 1,000 ranks on one thread,
against 36 servers that discard the data.

## Design

- **One queue, and only its head waits for bytes.** A write queues one stripe at a time, so the queue is fair per
  stripe. Only the head watches the timeout, so a tick wakes one task and not 5,000.
- **Two budgets.** Payloads belong to the caller and are not copied, so *memory* is only parity. The *in-flight* budget
  is a window that limits queues in sockets and servers. A stripe that waits for a failed server gives up the window and
  keeps the memory (see `client-failure-handling.md`).
- **A fragment counts as 16 KiB extra in the window.** Counting bytes alone, 1,000 ranks with 64 KiB pieces would fit a
  64 MiB window almost entirely, so nothing would queue and nothing could be packed. The value is an estimate.
- **A pack is a queue entry that later writes can join.** It closes when it reaches the head, so an idle session adds no
  delay, and packs grow exactly when the pool is the bottleneck.
- **Stripes are cut at 256 KiB per fragment**, half the format's limit. After a failure in a pool without spares the
  same payload still fits a narrower stripe, so the write is not cut again unless the group loses half its members.
- **Fragments are dropped once stored.** Encoding is deterministic, so a receipt that a new map invalidates costs a
  second encoding instead of memory held throughout every commit.
- **Replies are polled in sequence.** Only the first outstanding reply can wake the task. By calculation that is 3.5
  wakeups per 18 replies in random order. It was not measured alone.

## Packing

Client only, 65,544-byte pieces, two runs each:

| | fragments per piece | CPU s/GiB |
|---|---|---|
| packing off | 18.0 | 3.12, 2.57 |
| packing on (up to 1 MiB) | 2.3, 2.1 | 1.06, 0.73 |
| 1 MiB pieces, for comparison | 18.0 | 0.72, 0.49 |
| packing on, 1,000 servers | 8.8 | 3.23, 3.06 |

A real pool: 36 servers, 8,000 ranks in 16 processes, 2 GiB of 65,544-byte pieces, three alternating runs, in seconds:

| `bench replay` options | write | restart read |
|---|---|---|
| defaults | 1.83, 1.20, 1.30 | 3.48, 2.71, 2.56 |
| `--pack-size 0` | 1.69, 2.18, 1.30 | 3.94, 4.58, 4.34 |
| `--in-flight-size 16MiB` | 1.28, 2.14, 2.03 | 1.55, 1.79, 1.96 |
| `--min-fragment-size 16KiB` | 1.37, 1.46, 2.32 | 1.60, 1.57, 1.74 |

The write times are within the noise. The reads are not, which was unexpected: a piece inside a pack lies in one or two
fragments, while a piece with its own stripe needs 16 fetches. A smaller window packs more, and a larger minimum
fragment shortens the read too, but stores 1.5 bytes per byte for an unpacked 64 KiB piece. Packing is on. The window
stays at 64 MiB until it has been measured on a quiet machine. Charging each fragment at least 64 KiB would pack small
pieces more without shrinking the window for large ones; that has not been tried.

Packs stop at 1 MiB because a degraded read of a piece that lies in one fragment fetches 16 times its size.

## Fragments per system call

A profile of the packed 64 KiB case put 67% of the client's time in the kernel, and the largest entry (19%) was
`_raw_spin_unlock_irqrestore`, which is where the wakeup of a receiver shows. The cause was the queue: its head wakes the
next stripe, whose task runs after the connection tasks, so most `sendmsg` calls carried one or two fragments.

`sendmsg` calls per GiB (`perf stat -e syscalls:sys_enter_sendmsg`), one run each:

| change | servers flush | 64 KiB, packed | 64 KiB, unpacked | 1 MiB |
|---|---|---|---|---|
| none | in step | 25,772 | 189,341 | 25,852 |
| A: a connection yields before it sends | in step | 13,383 | 92,108 | 13,294 |
| B: a stripe yields after admission | in step | 10,879 | 50,339 | 13,722 |
| B and C: a full window reopens only when a quarter is free | in step | 10,574 | 47,393 | 13,807 |
| none | independently | 31,492 | 206,918 | 26,749 |
| B | independently | 16,768 | 77,773 | 16,681 |
| B and C | independently | 14,990 | 68,748 | 13,680 |

The first mock servers all flushed at the same instant, which produced bursts by itself and hid any effect of C. With
independent flushes C saves another 11 to 18% of the calls, but lowers the window-limited throughput by 7 to 12% (0.61
to 0.55, 0.26 to 0.23 and 0.84 to 0.78 GiB/s). B is kept, and A and C are not. B lowered the unpacked case from 2.68 and
2.87 to 1.53 and 2.04 CPU s/GiB. For the other two cases its effect on the client's time is below the noise.

## Remaining gap

1 MiB pieces are near the 0.6 s/GiB budget (0.49 to 0.72). Packed 64 KiB pieces miss it (0.73 to 1.06). With 1,000
servers there are as many groups as ranks in a process, so few writes meet in a queue and few fragments share a system
call, and the cost is five times the budget. There, only fewer fragments per piece can help.
