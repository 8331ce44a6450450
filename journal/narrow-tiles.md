# Narrow tiles

## Problem

A restart of 40,000 ranks' fields on 27,000 ranks moved 459 GB for 100 GB of stored bytes, and about 280 GB of that were whole blocks.
A piece of 48 x 10 x 10 had two tiles of 24 x 10 x 10. So every reader that needed one of its columns fetched all 100. The checkpoint was
allowed to lose 3% of its bytes and processor time.

## Tile shapes alone

Ratios of the storm sample, in pieces of 10 x 10 columns at eight positions, with the codec of 0.6.0. The bytes fetched per byte needed are computed for readers of 13.3 x 11.1 columns.

| tile | fetched | `Fast` | `Balanced` | encoding with `Fast`, MB/s |
|---|---|---|---|---|
| 24 x 10 x 10 | 2.7 | 3.50 | 3.87 | 920 |
| 48 x 5 x 10 | 2.1 | 3.35 | 3.73 | 760 |
| 48 x 5 x 5 | 1.6 | 3.17 | 3.46 | 490 |
| 48 x 4 x 4 | 1.4 | 3.04 | 3.28 | 540 |

Tiles of 5 x 5 lose 9% of the ratio and half of the speed. `Balanced` restores the ratio, at a third of the speed.

## Restoring the ratio

The first elements of each row and column have lower orders, and so longer residuals. In a row of 5, nearly every group of four has one, and shares its width.
These sizes are computed, with the best predictor of each block and six positions. Tiles of 24 x 10 x 10 had 3.85 with `Fast`, and those of 48 x 5 x 5 had 3.44.

| coding of 48 x 5 x 5 | ratio |
|---|---|
| levels as the innermost axis, so that a group has one column; or up to third differences across levels (eight positions) | each about 1% more |
| a width per two neighbours in a row, as a difference from the previous level's, packed | 3.71 |
| a width per two levels of a column, likewise | 3.88 |
| **a length per element, as a difference from the previous level's, packed in words of 8** | 3.93 |
| the same with Rice codes; with their entropy | 4.02; 4.15 |
| the same, predicted from the previous element; from the mean of both | 3.78; 3.87 |

I expected the transposed tile to win, but magnitudes change more across levels than between an edge and the interior. Plain packing was chosen over Rice codes because its kernels
existed. `Balanced` codes the same differences with zstd. They are two new methods of format 7. The block index is unchanged.

## Restoring the speed

Sampling was over 40% of the encoder's time for a small block. It now takes one sample per 64 elements instead of per 16, and sums its lanes with a multiplication.
Differences across rows are one loop over all levels, and a short row is gathered with one move of 64 bytes.
One predictor for a piece's four tiles would encode 45% faster, but lost 1.6% of the ratio, so each tile has its own.

## The rule

Only the dimensions that a piece does not span are divided, because a restart cuts those again. The other edges double, so a read of one level fetches up to
twice as many bytes as before. Tiles that would not be narrow keep their shape: those of large pieces, of surfaces, and of complex, 1-byte and 2-byte elements.

Each cell has the ratio, and the MB/s of gathering and encoding, and of decoding. They are from a release build at a load average of 200 on 32 cores, where speeds vary by 20%.

| piece | tile before; now | `Fast` before | now | `Balanced` before | now |
|---|---|---|---|---|---|
| 48 x 10 x 10, as in the benchmark | 24 x 10 x 10; 48 x 5 x 5 | 3.24; 800; 2,180 | 3.29; 920; 1,480 | 3.54; 440; 1,680 | 3.37; 360; 910 |
| the same, without the seams of the repeated sample | | 3.45; 850; 1,850 | 3.40; 740; 1,260 | 3.73; 480; 1,680 | 3.48; 370; 940 |
| the same, as float64 with random low bits | 12 x 10 x 10; 24 x 5 x 5 | 2.58; 940; 3,620 | 2.62; 900; 2,390 | 2.74; 510; 1,910 | 2.63; 520; 1,430 |
| 10 x 10 x 48 | 10 x 10 x 24; 5 x 5 x 48 | 3.21; 1,000; 2,490 | 3.27; 910; 1,870 | 3.58; 450; 1,810 | 3.44; 390; 1,180 |
| 48 x 8 x 8 | 48 x 8 x 8; 48 x 4 x 8 | 3.74; 850; 2,290 | 3.86; 1,040; 1,910 | 4.04; 500; 1,670 | 3.98; 450; 1,270 |
| 48 x 16 x 16 | 12 x 16 x 16; 24 x 8 x 8 | 3.80; 840; 2,370 | 3.73; 850; 1,860 | 4.04; 510; 1,880 | 3.86; 420; 1,230 |
| 48 x 20 x 20 | 7 x 20 x 20; 12 x 10 x 10 | 3.65; 810; 2,370 | 3.58; 930; 1,780 | 3.87; 470; 1,760 | 3.72; 440; 1,240 |
| 48 x 28 x 28 | 8 x 14 x 14; 16 x 10 x 10 | 3.56; 520; 2,030 | 3.57; 790; 1,750 | 3.80; 300; 1,420 | 3.70; 380; 1,000 |
| 48 x 52 x 52 | 8 x 18 x 18; 16 x 13 x 13 | 3.59; 720; 2,200 | 3.64; 750; 1,420 | 3.86; 330; 1,460 | 3.81; 470; 1,170 |
| 17 x 17 x 17 | 9 x 17 x 17; 9 x 9 x 17 | 3.45; 820; 1,970 | 3.54; 960; 1,960 | 3.73; 440; 1,610 | 3.70; 530; 1,430 |

`Fast` stays within 2% of its ratio. **`Balanced` loses 1% to 7%.** A rank uses it only with two stored units in flight, so from about 25 MB of such pieces on.
Tiles of 24 x 6 x 8 lost 3.4% with `Fast`, so only a halving may leave an edge below 8.

## Results

`bench/run ranks --workload columns --fields bench/fields/supercell.tar.xz` in a network namespace of its own, alternating with the previous commit, and with every element verified.
The figures are MB on its loopback interface. They include [a fix of `auto`](bugs/checkpoints/first-unit-stored-raw.md), which causes the whole gain of the checkpoints. The rows with 200 variables or 49,152 bytes do not meet that bug.

| writers; readers | pieces | checkpoint before; now | restart before; now |
|---|---|---|---|
| 144; 99, which overlap as in the main job | 400 x 19,200 bytes | 445, 421, 447; 383, 404, 388 | 940, 934, 949; 579, 581, 581 |
| the same with 2 of 48 servers down, rebuild included | | | 1,152, 1,075, 1,422; 761, 1,016, 954 |
| 144; 99 | 50 x 150,528 | 497; 356 | 684; 452 |
| 36; 25 | 50 x 150,528 | 118; 89 | 166; 120 |
| 100; 66 | 200 x 19,200 | 134; 132 | 304; 199 |
| 64; 117 | 200 x 19,200 | 86; 86 | 356; 179 |
| 64; 64 | 200 x 19,200 | 86; 86 | 76; 76 |
| 63; 40, with tiles of 24 x 6 x 8 | 80 x 49,152 | 89; 89 | 219; 115 |

The first restart moves 1.7 times the stored bytes instead of 2.4. Its ranks took 11.0, 17.0 and 18.1 CPU s before, and 7.7, 13.6 and 13.8 now, in development builds at load averages of 135 to 270.
Its packets fell by a fifth, and a rank's peak memory from 25 to 19 MiB. The writers took 4.7, 10.1 and 10.8 CPU s before, and 4.1, 10.8 and 11.8 now. The last two pairs also differ
by other changes of the write path, and that load hides a difference of 10%.

## A reader's other costs

A reader of 0.6.0 used 95 ms of processor time. A quarter of it located rows in blocks, with several divisions for each, twice. That now takes them once per plane and block.
The spans of a read were as large as its compressed bytes and were copied twice, and each of 2,000 small results extended the heap with a system call. Spans are now borrowed, and results share buffers.

A reader sends about 100 requests for the 80 fragments of its five streams, so larger requests could save a fifth at most. It has about 14 packets per
connection, of which 3 carry its bytes. The packets therefore follow the connections, and those follow the fragments.

## Not built

These were computed.

- **Sub-blocks that share the predictor.** They lose no ratio, but each needs all that precede it in both dimensions. That fetches about 1.9 times the needed bytes, with 25 lengths per piece in the index.
- **The same tile of all pieces stored together.** A reader would need about 40% fewer fragments and connections, and fewer with a server down only by a quarter. It needs a new kind of block group, and
  a get of one piece would need four fragments instead of one.
- **Decoding at the get instead of in the window.** It would halve a small reader's memory, but move the decoding to the caller's thread.
