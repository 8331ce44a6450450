# The fourth release's targets against measurements

`fbaf202` (old) and `8a3a929` (new) ran alternately in three rounds; [docs/operations/performance.md](../docs/operations/performance.md) has the method.
Cells list every run in order. No run failed. Two later changes to the windows of grants, `e08c331` and `54d0e9a`, are not included.

- The virtual CPUs waited 57, 54 and 2 s in the old commit's rounds, and 76, 71 and 11 s in the new one's.
- Only the new commit ran the link cases. The overall deadline left no time for `silent-late` and the lossless case in round 3.

## Links

Targets are for the checkpoint; the restart. Ratios are of medians over the healthy median, and added times are within a round.

| case | checkpoint, s | restart, s | target | result |
|---|---|---|---|---|
| lossless | 11.08, 8.78 | 7.78, 7.83 | 92%; 90% | 74% (**missed**) and 93%; 93% twice |
| `healthy` | 10.59, 10.67, 10.53 | 9.07, 8.99, 8.86 | 85%; 85% | 77%; 81%: **both missed** |
| `slow-link` | 10.96, 11.99, 10.95 | 9.51, 9.67, 9.52 | 1.15; 1.1 | 1.03; 1.06 |
| `lossy` | 11.02, 11.19, 10.50 | 9.45, 9.33, 9.03 | 1.15; 1.1 | 1.04; 1.04 |
| `slow-link-reads` | 10.71, 11.13, 10.59 | 11.62, 11.93, 11.80 | restart 1.4 | 1.31 |
| `lossy-reads` | 10.20, 10.66, 10.37 | 12.66, 13.33, 13.24 | restart 1.55 | 1.47 |
| `silent` | 10.81, 10.71, 10.88 | 9.53, 10.41, 10.45 | + 0.7 s | + 0.22, + 0.04 and + 0.35 s |
| `silent-late` | 11.19, 10.19 | 12.85, 12.87 | + 1.5 s; 1.55 | + 0.60 and - 0.48 s; 1.43 |

A run had at most 120 queue drops. The slow lossless checkpoint was not analysed.

On other machines, the old commit took 29 (26-33) and 35 (34-38) s in `healthy`, and 9.3 and 8.5 s on lossless links. `d6e895c`, before
the changes of [link-stalls](link-stalls.md), took 13.8 and 12.0 s in `healthy` (59%; 61%), with 33,000 to 45,000 drops per run.

## Disk

All six targets are **missed**. This machine's write rate was unstable: fio's limit ranged from 1.5 to 3.8 GiB/s between cases. The 98% is
a share of the lowest one, and no gain. The commits' ranges overlap in every case, though the new `full-size` checkpoint was slower in each round.

| case | checkpoint, s | share, % | restart, s | share, % | targets, % |
|---|---|---|---|---|---|
| `large`, old | 10.44, 7.13, 5.50 | 33, 48, 61 | 3.33, 3.09, 3.29 | 50, 56, 55 | |
| new | 4.82, 7.04, 5.57 | 48, 50, 62 | 3.86, 2.81, 3.23 | 46, 60, 57 | 85; 70 |
| `full-size`, old | 5.62, 7.17, 6.49 | 59, 80, 52 | 3.90, 3.00, 2.93 | 47, 69, 61 | |
| new | 6.18, 8.99, 7.01 | 98, 42, 54 | 3.33, 3.27, 2.90 | 56, 56, 66 | 90; 85 |
| `large-512`, old | 4.52, 11.91, 11.31 | 74, 30, 30 | 4.43, 4.28, 3.48 | 59, 42, 50 | |
| new | 8.52, 9.17, 8.58 | 43, 58, 44 | 3.99, 4.02, 3.47 | 48, 47, 53 | 75; 60 |

The machine matters more than the commit. On another one, `d6e895c` wrote these three checkpoints at 81-83%, 80-82% and 64-73% of the
limit, and restarted at 58-63%, 65-66% and 43-55%, also with no clear difference from the old commit. On a third, they took 2.8, 3.3
and 4.3 s. [rank-processes](rank-processes.md) has those runs and their profiles.

## Models

All of `run_models.py` ran once on `d6e895c` (new), verified, in 152 s. The old figures are from earlier runs.

| case | old | target | new |
|---|---|---|---|
| commit of 40,000 ranks' columns, on 64 servers | 13.5 s, 700 MiB | 1 s, 150 MiB | 0.40 s, 75 MiB |
| `patches-commit` at 512 ranks | 2.6 s | 2 s at 8,000 ranks | 0.41 s |
| blocking gets of `full-size`; `patches`: bytes received per byte | 1.76; 4.5 | 1.05 | 1.00; 1.00 |
| their time over that of started gets | 1.9; 6 | 1.25 | 0.98 on 2 ranks and 0.86 on 3; 1.19 |
| `random-mesh`: requests of 384 readers over those of 512 | 24 | 3 | 1.15 |
| `reader-skew`: 9 readers at once; one after another | | | 1.8 s; 12 s |
