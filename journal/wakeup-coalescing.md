# Wakeups on the server

All figures are from an idle 32-core virtual machine with 36 servers. Variants were one binary with a constant overridden,
and ran alternately. The disk drifted by 20% within a series, so only the CPU columns resolve small differences.

## Problem

In the baseline's profile of the standard trace, a third of the processes' samples were in `_raw_spin_unlock_irqrestore`,
`_raw_spin_unlock_irq` and the paravirtual spinlock. That is where a sender pays for waking a receiver: an interrupt to a
halted virtual CPU. It was more than both socket copies and all checksums together. A server got a message every 0.4 ms
and went back to sleep after each, although its disk would not take the next batch for 20 ms.

## Options

- **Busy polling**, as DAOS does, removes wakeups and spends a core per server. Not built: 1,000 servers share 32 cores.
- **`SO_RCVLOWAT`** would delay small commits indefinitely. Not built.
- **Sleeping for a fraction of the commit in progress** before blocking. It scales with the disk, and needs only the
  runtime's `on_thread_park` hook. Built.

Server CPU s/GiB, three runs each:

| sleep | standard trace | 64 KiB pieces | GiB/s, standard | GiB/s, 64 KiB (2 GiB) |
|---|---|---|---|---|
| none | 2.37, 1.98, 2.16 | 5.14, 5.17, 5.10 | 2.71, 2.50, 2.33 | 1.32, 1.36, 1.41 |
| 1/8 of a commit, at most 4 ms | 1.80, 1.91, 1.90 | 4.03, 4.09, 4.08 | 2.66, 2.28, 2.24 | 1.29, 1.32, 1.34 |
| 1/4 of a commit, at most 10 ms | 1.70, 1.72, 1.76 | 3.74, 3.77, 3.67 | 2.71, 2.30, 2.19 | 1.38, 1.34, 1.47 |

I expected throughput to follow, and it did not: these runs leave most cores idle, and wait for the disk. The gain is 20%
to 27% of the servers' CPU time. Half a commit (together with a longer batch delay) saved another 8% on pieces of 8 bytes
to 64 KiB, but cost 10% of their throughput (0.68, 0.67 against 0.74, 0.78 GiB/s), because ranks at queue depth 1 feel
every delay. The choice is 1/4, at most 8 ms. With it, on a later commit: 1.88, 1.55, 1.54 against 1.87, 1.88, 1.85
without; the first of those runs was also the machine's first.

## Who must not pay

A rank that writes alone gains nothing from the sleep, so it happens only if the last batch had three or more callers,
and the estimate expires when the writer has been idle for that long. It is the lower of the average and the last commit
duration, so that the snapshot after a checkpoint does not inherit the checkpoint's delays. This rule was not measured
alone. Reads during a checkpoint do wait, by up to 8 ms per hop.

## What remains

Replies still wake clients, whose runtime belongs to the application. Wakeups are now 0.4 s/GiB on the standard trace.
