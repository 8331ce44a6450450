# One write buffer, and the first touch of its blocks

## Problem

Checkpoints and files each had a queue with a budget, an order of overlaps and a first error. Profiles gave page faults 62% to
77% of a small rank's CPU time. Zero-copy puts with halos were copied by the put, which therefore waited for the servers.

`client/src/write_buffer.rs` now serves both. They keep only what differs: how a block is filled, and how it commits. Writes of
arrays return when they are durable, so they have no queue and use only the budget.

## Zero-copy puts in any layout

A unit lists byte ranges of borrowed pieces, and its task gathers them once one of 11 blocks is free. Those blocks have their own
semaphore: the queued units may hold the whole budget of copies, and would then wait for themselves. Small pieces are deferred too,
because a few copied bytes in each unit would take a block each.

Two ranks of 1.3 GiB with halos, one run each on a loaded host: the puts took 0.023 s and 55 MiB. Copied, they took 1.8 s and 298 MiB.
Fortran gains nothing, since its zero-copy put [cannot outlive the call](fortran-array-arguments.md).

## What a first touch costs

This virtual machine returns free huge pages to its host. Eight processes touched 256 MiB each:

| pages | CPU s/GiB |
|---|---|
| huge, after the guest has returned them ("cold") | 2.7 to 4.2 |
| huge, just freed by another process (from a profile) | 0.15 |
| small, with `MADV_POPULATE_WRITE`; with a fault each | 0.56 to 0.80; 0.63 to 0.92 |

Small pages are cheap only while the guest has free fragments. Three changes follow.

1. **Faults instead of `MADV_POPULATE_WRITE`**, which locks the address space. Another thread's `mprotect`, by which glibc grows the
   sending thread's heap, took 0.14, 1.3 and 10 ms beside it, and 0.01 ms beside faults.
2. **The page size that was cheaper** in the last allocations, by the thread's CPU time.
3. **A wait for a sent block**, no longer than the last allocation took. Unsuccessful waits may add an eighth to the allocations' time.

A fixed buffer of 8 MiB halved the CPU time of 216 ranks on the loaded host (10 s against 22 s), but every put then waits for
the servers, and nothing overlaps with computation. It was rejected.

## Each change

`rank_checkpoint.c`, put and flush. The idle machine kept its memory, so its pages were not cold after the first run.

| variant | idle, 216 ranks, 7.7 GiB: s | CPU s/GiB | loaded, 64 ranks, 2.3 GiB: CPU s/GiB | peak MiB |
|---|---|---|---|---|
| fbaf202; the first idle run was cold | 3.46, 2.73, 2.72 | 7.9, 2.3, 2.4 | 5.5 | 63 |
| with link scheduling, and none of the three | 3.04, 2.82, 2.81 | 2.6 to 2.9 | 7.4, 2.6 | 64, 79 |
| 1 | 3.29, 3.09, 2.80 | 2.8 | 4.2, 2.8 | 66, 74 |
| 1 and 2 | 3.13, 2.78, 2.91 | 2.6 to 3.0 | 3.1, 3.4 | 74, 60 |
| 1 and 3 | | | 2.6, 2.7 | 45, 62 |
| **all three** | 3.22, 2.76, 3.34 | 2.6 to 3.0 | 3.9, 2.8 | 64, 64 |
| also 14 MiB of stripes in flight instead of 72, for fewer parity buffers | 3.29, 3.11, 3.10 | 2.7 to 2.9 | | |
| also a buffer of 8 MiB | 3.32, 2.81, 3.39 | 2.1 to 2.7 | | |

**No change gained time on the idle machine.** I expected fewer first touches to bring the checkpoint near the disk's limit. The
last row has almost none and is no faster, so with warm pages they are not the limit; see [memory-traffic](memory-traffic.md). On the
loaded host, times ranged from 1.5 to 4.8 s and the share of cold pages was not controlled. The changes stay for the cold case, on the
evidence of the small programs above: their gain in a whole job is unproven.

Eight ranks of 1 GiB took 3.68, 3.18 and 3.62 s at 1.35 to 1.54 CPU s/GiB, against 3.18, 2.87 and 2.87 s at 1.1 for fbaf202. That build
asked for a grant for every payload, and the loss was not divided among its changes.

## The first failure

It cancels a checkpoint's other writes: 200 fragmented writes otherwise retried `NoSpace` one after another, and a flush had not
returned after 48 s. The blocks of a file are not cancelled, because no fence would refuse one that commits after the close.
