# Rank processes against the disk limit

## Problem

The cases `full-size`, `large` and `large-512` missed all six targets ([release-4-measurements](release-4-measurements.md)).
I sampled the disk every 10 ms, profiled all processes, and traced rank 0's requests. The figures are from three virtual machines:
**quiet** (32 cores), **stolen** (32 cores, which waited for their host longer than they ran) and **small** (8 cores; it returns free
memory to its host, so most first touches are cold). Variants alternated. Times are of the transfer phase.

## Where the time goes

| cost | evidence |
|---|---|
| first touches in readers | 125 readers each requested 64 MiB at once, which is all their data. Faults were 21% of their network threads. |
| unequal ranks drift apart | Parts differ by a factor of 4.6, and holders serve all ranks equally. The largest rank finishes alone, and holders cache its fragments meanwhile. |
| relays | `open_run` waited 40 ms per level of the tree. |
| the disk's rate with a full queue | A restart on the quiet machine never idled the disk, yet read 2.9 GiB/s where 4 MiB reads alone reach 4.9. See [memory-traffic](memory-traffic.md). |
| a checkpoint's first 0.6 s | The disk wrote 1.8 instead of 3.4 GiB/s, with a full queue and idle cores. |
| a checkpoint's last 0.4 s | The largest of 8 ranks sends alone, at the 2.2 GiB/s of its one thread, half of which is `sendmsg`. |
| begin, 400 defines, commit | 0.06, 0.04 and 0.03 s on the quiet machine. The commit takes 0.4 s with 512 servers on one disk. |

No single function dominates. In a full-size restart, the kernel's send and receive take a fifth of all CPU time, and copies and fills in
user space a fifth. Checksums take 3% with AVX-512, and 9% without.

## Changes

| change, alone | case, machine | without, s | with, s |
|---|---|---|---|
| The get buffer starts at 16 MiB, and grows to half a second of the reader's rate, or by 4 MiB/s. | `large`, small | 18.8, 10.5, 13.5 | 5.4, 5.9, 5.8 |
| | `large`, quiet | 2.92, 2.63, 2.36 | 3.04, 2.49, 2.55, 2.85 |
| | `large-512`, quiet | 3.73 | 3.45, 3.31 |
| The rate raises it only to 18 variables, so ranks advance together. | `full-size`, quiet | 2.83, 2.95, 3.58 | 2.67, 2.77, 2.91 |
| | the same as a fixed option, small | 8.6, 8.1 | 4.3, 4.2 |
| A relay passes a burst of 24 requests at once. | `open_run` of 12 ranks, small | 0.10, 0.07, 0.05 | 0.01, 0.01, 0.02 |
| | of 125 ranks | 0.11, 0.14, 0.12 | 0.07, 0.08, 0.06 |
| On an oversubscribed host, a put waits up to 8 times as long for a sent block. | `large`, small, with a fixed factor of 8 | 8.6, 9.4 | 7.1, 6.3 |
| | `large`, quiet | 2.86, 2.55, 2.74 | 2.49, 2.92, 2.54, 2.71 |

The first and the last change gain only where processors or warm pages are scarce. On the quiet machine the smaller buffer halves a
reader's memory, but holders merge less: 25,000 device reads instead of 14,000. That is why it still grows with time, and why a
fixed 16 MiB lost in [checkpoint-read-ahead](checkpoint-read-ahead.md). The runs without the second change lost more time to the host.

## Not kept

| option | result |
|---|---|
| a put buffer of 8 MiB | 5.8 and 6.2 s instead of 8.6 to 9.4 on the small machine, but no put overlaps with computation on any host |
| 4 or 16 yields after each first touch | 8.7 and 8.1 s; 6.8 and 7.2 s. The longer wait gains as much, and ends when a block returns. |
| 3 background threads | It removed the last rank's tail on the stolen machine, with no clear gain in total. Real ranks have one core. |
| `full-size` on a second quiet machine, where it took 3.23, 3.49 and 3.35 s: segments of 32 MiB from the start; 16 MiB of staging from the start | 2.87 and 3.47 s; 3.03 and 3.13 s |
| that staging, and segments of 128 MiB | 2.95 and 2.87 s. This is the best remaining option, but its cost in reclaimed space and memory is not measured. |
| a put buffer of 40 MiB there | 3.59 and 3.46 s, with twice the flushes |
| 4 MiB of reads in flight per target; 300 KiB | restarts of 2.75 and 2.62 s; 3.09 and 3.13 s, against 2.84, 2.78 and 2.90. Other jobs' commits would wait behind the longer queue. |

I expected small first segments or the staging budget to explain the slow first 0.6 s, but it remained in all those variants. One second
checkpoint of the same processes did not have it, so the host's first access to new buffers is the likelier cause. That run fell to
0.4 GiB/s after 1 s, for a reason that I did not determine; plain writes once fell to 0.7 GiB/s there too.

## Result

All six targets are still **missed**. On the quiet machine, with the other phases, and against a program that writes and reads as fio does:

| case | checkpoint, s | limit, GiB/s | share | restart, s | limit, GiB/s | share |
|---|---|---|---|---|---|---|
| `full-size` | 3.26 | 4.24 | 67% | 2.81 | 5.13 | 57% |
| `large` | 2.77 | 5.36 | 58% | 2.80 | 4.87 | 56% |
| `large-512`, with the limits of `full-size` | 4.34 | 4.24 | 50% | 3.64 | 5.13 | 43% |

That disk was faster than the one of the earlier measurements, so the shares are not comparable with theirs.

## Two checks

On a loaded host, with 4 ranks of 1.3 GiB with halos, zero-copy puts blocked for 0.059 s and took 56 MiB. Nine readers of that
checkpoint made the devices read 1.04 bytes per byte at once, and 1.84 one after another. Readers whose boxes divide a row need the same
checksum blocks, so only a cache avoids that, and only while they are less than its size apart. This was not measured on separate machines.
