# The roofline of a checkpoint on one machine

The machine is a 32-core virtual machine with one virtio disk. "Idle" figures come from such a machine that ran nothing
else, although its host had other tenants. A GiB of the standard trace is about 1,080 writes and 20,000 fragments. A GiB
of 64 KiB pieces is 16,400 writes and, without packing, 295,000 fragments.

## Disk

fio wrote 2.7 to 4.5 GiB/s to new files and 3.8 to 5.0 to reused ones, so the limit for user bytes is 2.4 to 4.0 GiB/s.
It moved over that whole range within two minutes. A flush costs as much as a few hundred KiB: 1 MiB blocks lose 30%
(`storage-write-path.md`), and the device did at most 7,000 small commits per second in any run.

**The limit holds only for about 13 GiB.** The baseline wrote its first checkpoint in under 3 s and its second in 8 to
16 s, at the same CPU cost. I suspected the readers, then aggregation, but a trace without readers did the same, and the
servers read nothing. `vmstat` showed every writer blocked. Plain fio, writing 20 GiB of new files, gave these MiB/s in
consecutive seconds:

    1514 2248 2745 2893 2893 993 360 504 400 392 420 392

So the virtual disk has a write cache that `fdatasync` does not drain, and 0.4 GiB/s behind it. Deleting files empties
it. `disk_limit.sh` writes 8 GiB and never sees this. Any trace that holds more than 13 GiB at once measures the slow
tier, whatever the storage system. The suite's steady-state case therefore uses 3 GiB checkpoints and no history window.

## Memory traffic

Each byte is checksummed on the client, read for parity, copied into the socket, copied out of it, verified, checksummed
for the log, and copied into a huge page. From single-core rates I had estimated
0.5 s/GiB for all of that. With 52 processes streaming from cold memory it is three times as much. A whole-machine profile of the standard trace, idle machine:

| pass | CPU s/GiB |
|---|---|
| three CRC-32C passes, the first from cold memory | 0.49 |
| parity | 0.07 |
| copy into the socket | 0.35 |
| copy out of the socket | 0.28 |
| copy into the staging buffer | 0.22 |
| **passes over the data** | **1.41** |
| wakeups (`_raw_spin_unlock_irqrestore`, `finish_task_switch`), after coalescing | 0.40 |
| everything else: TCP, allocation, the index, the file system; no symbol above 0.05 | 1.6 |

**The target of 1.5 s/GiB is therefore about the cost of the data passes alone** on this machine. Reaching it would take
receiving straight into the staging buffer (0.22), a network without the two copies (0.63), and far fewer messages.

## Messages

A write is 18 fragments, 18 receipts and 8 messages for its commit. A message that travels alone costs a `sendmsg` with
the receiver's TCP processing, a `recv`, and, if the receiver sleeps, an interrupt to a halted virtual CPU. From the
baseline's 10 s/GiB for 64 KiB pieces, that is roughly 15 µs. At the limit such pieces make 2 million messages per
second, which would need all 32 cores. So small pieces are limited by messages per system call and by packing, not by bytes.

## Latency

At queue depth 1, 8,000 ranks with 64 KiB pieces have 500 MiB outstanding, so the limit allows 160 ms per write. A write
waits for two group commits in sequence, each for the slowest of several servers, and for the commit in progress before
each. Only about a quarter of the outstanding bytes can be in the disk's batches at once: 3.5 MiB per server, less
whatever waits in a client to be packed. **Packing and large batches compete for the same bytes.** Measured batches
average 1.3 MiB, near the size at which fio too loses 30%.

A rank that writes alone pays two `fdatasync` rounds per write, whatever the bandwidth.

## Where the standard trace loses its remainder

`memory-traffic.md` has a later finding: copies on other cores slow this disk.

A trace of every `pwritev` and `fdatasync` (idle machine, 2.83 s) gave these MiB per 100 ms:

    31 186 273 394 284 357 326 305 315 392 338 327 399 362 293 366 339 328 370 381 304 317 484 331 320 372 410 288 61

The disk runs at 3.4 GiB/s in between, and about 0.2 s (7%) goes to the two ends: creating the arrays, 576 handshakes and
first touches of buffers at the start; the last commits and the snapshot at the end. Those are fixed costs, which a real
15 s checkpoint would not notice. About half of the batches carry only index records, because servers alternate between
full batches and none while the clients' windows wait for the slowest holder. I expected fewer small operations to help,
but 16 MiB batches in 128 MiB segments cut the flushes from 535 to 385 per GiB and gained nothing (2.53, 2.17, 2.21
against 2.66, 2.28, 2.24 GiB/s). Nor did a staging budget of 1 s of traffic, or TCP: the socket queues were nearly empty
(sampled on a shared machine).
