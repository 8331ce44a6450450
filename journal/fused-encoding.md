# Checksums and parities in one pass

A rank has one core, and compression now needs its time. Encoding a 16+2 stripe of 4 MiB from memory ran at 5.4 GiB/s, although one
sequential checksum pass over the same memory reaches 15 to 22 GiB/s. Each row had a checksum pass over 16 blocks of 16 KiB, each
starting cold, and then a parity pass from the L2 cache.

The fused kernel loads 64 bytes of every block, folds them into that block's CRC state with VPCLMULQDQ, and adds them to P and Q.

`coding_throughput`, 4 MiB stripes, one core of a host with a load of 50 on 32 cores. Medians and ranges of 9 or 12 alternating runs:

| variant | GiB/s |
|---|---|
| separate passes | 5.4 (4.2 to 7.1) |
| fused, prefetch of 512 bytes into L2 | 6.2 (3.7 to 7.9) |
| the same with 2 KiB | 7.7 (6.1 to 9.8) |
| the same, prefetching the next row one block at a time | 7.3 (5.7 to 8.4) |
| **fused, prefetch of 256 bytes into L1** | 7.9 (5.9 to 11.1) |
| unrolled for 16 blocks: no prefetch; 512 bytes into L2; 256 bytes into L1 | 5.9; 5.1; 8.4 |

The gain is about 0.06 CPU s per GiB of stored bytes. The ranges overlap, so the order among the fused variants is uncertain.
Unrolling, which keeps the states in registers, gains nothing measurable: the kernel waits for memory.

The kernel needs AVX-512, VPCLMULQDQ and GFNI, and blocks of at least 64 bytes ([three-parities.md](three-parities.md)). Other rows take the separate passes. Both are compared
with a byte-by-byte implementation in `crates/stripe/tests/coding.rs`.

The put's copy is not fused. With compression, the bytes that a put copies are not those that a stripe contains.
