# Shares of a device

This is a trial, and is not in the product: it misses its target, slows the begin, and has run no fault case.

## Problem

Nothing arbitrated between a device's reads and writes, and reads were shared by connection. On 18 modelled disks of 10 MiB/s, 48 greedy
readers slowed a checkpoint of 32 ranks 2.4 to 5.7 times (`bench/run greedy-readers`).

## Design

Reads yield while the writer is busy and either its staging buffers are full or the device is slow. They then get a sixth of the written
bytes. Small reads may borrow, one window of reads goes between small commits, and a writer without progress for 1 s stops no read.
Reads are ordered by class, container, host and connection. Weights that were fixed at a request's arrival favoured a client that had
queued alone, so hosts are charged at service.

## Results

Seconds on an idle 32-core EPYC: two runs before, and one after, with the weights still fixed at arrival. The changes were not measured apart.

| readers' container | alone | before | after | puts before | puts after |
|---|---|---|---|---|---|
| the same | 2.1 | 11.6; 12.1 | 4.5 | 4.7; 5.3 | 2.6 |
| another | 2.2 | 5.1; 7.8 | 4.2 | 4.3; 4.4 | 2.6 |

## Open

- The begin, the definitions and the commit take 1.6 to 1.9 s together. In a server's trace, a small commit waits for one or two reads of 25 ms.
  Beside another container's readers the begin and the definitions took 0.24 s before and take 1.27 s now. The cause is unknown.
- A device whose reads and writes do not compete also limits reads while writes wait. No real disk was measured.
- Fetches stay at 10.6 to 11.5 GB/s on 16 cores, against 18.9 of the bare loop, whether all leases are retained, the window is four times as large,
  or replies are not paced. Copies in user space have about 1% of the samples, and wakeups and context switches about 15%.
