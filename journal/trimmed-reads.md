# Selecting bytes at the holder

## Problem

A rank that restarts on another decomposition needs rows of 10 to 500 bytes from each of up to eight writers' blocks. The unit
of verification is a block of 16 KiB, so it fetched whole blocks and cut them, and each block went to several ranks. Loopback
TCP moves about 11 GiB/s with all 32 cores, so several times the useful bytes cannot keep up with a disk of 4 GiB/s.

## Options

| option | cost | built |
|---|---|---|
| The holder verifies the block and checksums its selection again. | An error in the holder's memory or code gets a valid checksum. | no |
| Small bricks with their own checksums | A new format, a transposition in every put, and no help for selections that are not boxes. | no |
| **The holder also sends the CRC of the unselected bytes.** | 8 bytes per block, and one copy and one CRC of the block on each side. | yes |

CRC-32C is affine, so the reader recomputes the writer's checksum from its own bytes and that CRC. The holder must compute
the CRC from the stored bytes. Deriving it from the stored checksum would be cheaper, and would make every corruption pass.

A fragment is trimmed only if that saves an eighth of its touched blocks, counting 8 bytes per run and 32 per span. These two
costs are estimates, and were not tuned.

## Gain by itself

`rank_checkpoint.c`, 18 restarted servers, 1.9 GiB, single runs without link-time optimization, at a load average near 80.
Wall times there mean little.

| case | variant | client CPU, s | server CPU, s | a rank's peak buffers, MiB | device bytes per byte |
|---|---|---|---|---|---|
| 125 to 64 ranks, blocks of 62.5 KiB | whole blocks | 9.2 | 5.9 | 122 | 1.94 |
| | trimmed | 5.5 | 4.5 | 54 | 1.98 |
| 64 to 27 ranks, blocks of 1 MiB | whole blocks | 5.4 | 4.4 | 152 | 1.87 |
| | trimmed | 3.2 | 3.1 | 72 | 1.65 |

Trimming cannot reduce the device's bytes; `holder-cache.md` does. With both, the device and the network carry each byte about
once, which is all that bricks could give.

## Lost fragments

Decoding whole blocks costs each reader of a lost block 16 blocks. The code works byte by byte, so the same runs of 16 other
fragments suffice. The difficulty is the check against the writer's checksum: multiplication in GF(256) does not commute with
the CRC. So the request carries the decoding factor, the holder multiplies before it selects, and the reader only XORs the
replies, CRCs included. A read of nearly a whole stripe has its sources anyway, and decodes whole blocks as before.

Any failure falls back to fetches of whole blocks, for the affected fragments only. That path finds and reports corrupt
fragments, so gathers need no logic of their own for it.

## Hedging

The first version hedged a gather after 50 ms of silence, like a fetch. A restart begins with small reads, which set a low
average latency, so its first large reads were hedged in a healthy pool: about 40 times in a run of 250 ranks, at up to 4 MiB
of device reads each. A gather now waits one hedge delay per 32 KiB of a fragment, 400 ms for a full one, and at least twice as
long as its other replies took. The gain of this rule was not measured by itself.
