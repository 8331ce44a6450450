# Replay: payloads, verification and processes

## Problem

The replay has to verify every byte, also when ranks in different processes overwrite each other and read the latest
state meanwhile. It must not set the result: the budget of the write path is 1.5 CPU seconds per GiB for clients and
servers together. And 8,000 concurrent ranks with a 1 MiB buffer each would hold a whole 8 GiB checkpoint in memory.

## Unit costs

One core, 68 MiB buffers, three runs, on a machine that other builds shared.

| operation | ms per GiB |
|---|---|
| filling newly allocated memory | 545-2,132 |
| generating bytes with xoshiro256++ | 111-114 |
| copy | 70-97 |
| comparison | 66-90 |
| CRC-64/NVME | 52-60 |

## Decisions

**Payloads are slices of one shared sequence.** A buffer per write would cost at least 0.65 s per GiB, mostly in page
faults. Each write instead borrows the bytes at its own position among 2^26, so generation is free. The price is realism:
a 68 MiB sequence can stay in a large last-level cache, which an application's data would not.

**Reads record a digest, and the coordinator checks it after the phase.** Comparing bytes at once needs the epochs of
all overlapping writes, some of them still running in other processes, so it needs a shared index and somewhere to keep
the bytes meanwhile. A digest is cheaper than the comparison and takes 8 bytes. Workers then need no model at all, and
the check is one sweep over the phase in epoch order. A wrong read passes with probability 2^-64. A mismatch names the
row, but not the byte.

Right bytes for the returned epoch do not prove that the epoch is right: a server could always answer at epoch 0. A
second sweep, in time order, therefore checks each latest read against the writes acknowledged before it started.

**Workers share one anonymous file and one eventfd.** Pipes would need 16,000 descriptors for 8,000 processes, and one
system call per process at each barrier. One eventfd write wakes them all, without a second thread in each.

**The model is stored in the container.** Refusing every non-empty container was simpler, but then nothing could verify
a checkpoint after its servers were killed and restarted.

## Results

Single runs on 20 local servers, with a load average of about 70 from other work.

- 10 million rows (374 MB, 5,000 arrays) load in 3.6-4.3 s (three runs).
- 8,000 ranks, 512 MiB in pieces of 65,544 bytes: the write took 0.46 s in 16 processes and 3.5 s in 8,000, whose first
  phase includes opening about 150,000 connections. No process exceeded 79 MB of resident memory in the second run.
- 1 million overlapping rows of 1 to 500 bytes on 3,000 arrays, 15% of them reads of the latest state, had no mismatch.
  The whole replay took 20.1 s, of which the phases were 16.3 s, and at most 333 MB in one process. Over its four equal
  phases, each ending in a snapshot, client CPU rose from 14 to 17 s but server CPU from 31 to 77 s. The cause on the
  servers has not been found.
