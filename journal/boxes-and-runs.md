# Gets and coverage on boxes and runs

## Problem

Three programs with little data showed costs that followed elements, or products of box counts.

| program | cause |
|---|---|
| 64 ranks put scattered cells of 16 levels x 1.6 million cells, and 10 ghost cells each | The overlap defeats the fingerprint, so the commit loaded and sorted 25.6 million runs. |
| A get of 80,000 rows that were put one by one | Every piece was compared with every run of the target. |
| A get of 2,048 columns that were put as 2,048 rows | All 4 million steps were planned at once. |

## Changes

| question | options | choice |
|---|---|---|
| How is a mesh's list made smaller? | a bitmap at the commit; factoring the levels out of the stored list | Factoring. A bitmap still decodes every run. The list is now one plane, a period and a count, which also shrinks the readers' tables by the level count. |
| How is a union measured? | a sweep over each dimension; the existing bisection, with two shortcuts | Bisection. By reasoning, a sweep is quadratic for irregular 3-D boxes. A part in which all patterns are periodic is reduced to one period, which covers levels and cyclic hyperslabs. Dense boxes use Chan's simplification, so rows that cross columns cause no cuts. |
| How do targets meet pieces? | an R-tree crate; a static tree of our own | Our own, of 130 lines: `rstar` fixes the dimension count at compile time. The directory's pages use the same bisection. |
| How is a plan bounded? | windows of targets; windows of pieces; data sieving | Windows of pieces, in ticket order. A window of columns would read every row again. Sieving was not built. |
| How do runs meet a hyperslab? | a binary search for the first run; each side skips to the other's next element | Skipping. A column spans all flat indexes, so one search would not help it. |

## Measurements

Development build (optimization level 1) on a loaded host, single runs. Each program depends on one of the changes only.

| program | result | its control |
|---|---|---|
| commit with ghost cells, CPU s | 0.18 | 0.01 without ghost cells |
| get of 80,000 rows, CPU s | 0.79 | 0.16 after one put |
| get of crossing boxes, peak MiB | 218 | 109 by rows |

## What is left

- Crossing boxes still take one step per intersection, so that get's time follows its elements.
- Hyperslabs with large coprime steps have no short common period, and their union still follows their elements.
- The bounds of scattered lists all overlap, so many such pieces and many large targets are compared in pairs.
