# Coding and checksums

## Problem

Clients encode every byte of a checkpoint, within about 0.6 CPU seconds per GiB for all of their work. A reader must
verify a small range with one short disk read. Decoded bytes must be verified against something that the writer
computed, after the loss of any two fragments. A 64 KiB piece has 4 KiB fragments, so fixed overheads matter.

## Format

| option | range read | verdict |
|---|---|---|
| one checksum per fragment | up to 512 KiB for one byte | too much excess |
| a table of 4 KiB checksums in the header | two disk reads, or one from the header to the range | doubles the operations of small reads |
| a checksum in front of each 4 KiB block | one read | 512 parts in the vectored write of a 1 MiB payload, or a copy |
| **a checksum in front of each 16 KiB block** | one read, 16 KiB of excess on average | chosen |

These were compared by counting, not built. Each parity block also carries the checksums of the data blocks in its
row. Decoding needs at least one parity block, so those checksums are present whenever they are needed, and the index
stores none. The stripe id, shape, fragment index and block index enter each checksum instead of being stored. The
overhead is 0.42% at 4 KiB fragments and 0.07% at 256 KiB.

A parity that is wrong under a valid checksum (a memory error in the writer) fails the check of the decoded block.
The reader then tries the other parity.

## Speed

`cargo run --release -p epochstore-stripe --example coding_throughput`, one core of a shared AMD EPYC virtual machine, payload
GiB/s, with the input streamed from memory. One sequential CRC pass over the same input, the upper bound, ran at 15 to
25 GiB/s in these runs. Ranges are over three alternating runs.

| variant | 64 KiB | 1,000,003 B | 4 MiB | 1 MiB in 4 KiB parts |
|---|---|---|---|---|
| first buffer pool (one run, no warm-up pass) | 3.3 | 4.2 | 4.1 | 0.7 |
| **checksums, then parity, per 256 KiB row** | 5.2-5.9 | 4.7-6.7 | 6.1-7.1 | 4.6-5.1 |
| parity, then checksums | 5.1-5.5 | 6.4-7.9 | 6.4-7.8 | 4.8-5.1 |
| **checksums, then parity**, second series | 6.8-7.3 | 6.3-7.0 | 7.6-10.0 | 5.9-7.1 |
| the same, prefetching the next row during parity | 5.1-6.4 | 7.8-9.4 | 8.9-9.5 | 4.6-6.8 |

- **The buffer pool.** The first one had power-of-two classes and refused buffers once it held 64 MiB. Parity is just
  above a power of two for aligned pieces, which wasted half of it, and buffers of an earlier size filled it for good.
  Every later buffer was then faulted in again, and kernel page allocation led the profile. Four classes per doubling,
  eviction from the fullest class and a 256 MiB bound fixed that. The benchmark got its warm-up pass in the same step,
  so the first row overstates the gain of the pool alone.
- **Pass order.** The guess was that 16 parallel streams would hide memory latency better than one. The ranges overlap.
- **Software prefetch** gains about a quarter at 1 MB and loses about a sixth at 64 KiB, where the finer parity steps
  cost and there is no next row. It needs unsafe, architecture-specific code, and was not kept.
- A payload of 64-byte parts runs at 1.3 to 1.6 GiB/s, including the benchmark's own creation of 16,384 `Bytes` per MiB.
- Holders verify at 27 to 37 GiB/s from cache. Decoding two lost fragments, with verification of sources and results,
  runs at 15 to 16 GiB/s for large stripes and 4 to 7 GiB/s at 64 KiB, where the matrix inversion per stripe and the
  library's scalar tail loop show.

Encoding thus costs about 0.15 CPU seconds per GiB, and is at about a third of the bound. What remains is that the
memory-bound checksum pass and the compute-bound parity pass do not overlap. A fused kernel could nearly double the
rate, but would replace both libraries with vector code of our own.
