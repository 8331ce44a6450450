# The fourth release's targets against measurements

`fbaf202` (old) and `d6e895c` (new) ran alternately in three rounds; [docs/performance.md](../docs/performance.md) has the method.
Later changes to retransmissions, retry timeouts and slow verdicts under congestion are not included. Cells list every run in order.

- The host was noisy. The virtual CPUs waited 378, 250 and 19 s in the old commit's rounds, and 797, 70 and 339 s in the new one's.
- A 240 s timeout for all link cases ended round 1 during `silent-late`. The overall deadline ended round 3 during `silent`, before
  the lossless and disk cases. That `silent` run may have lasted up to 50 s by then, so a stall is not ruled out.
- `run_analysts.py` did not run, because NumPy was not installed. See [analyst-reads.md](analyst-reads.md) for earlier figures.
- Also not measured: IOR, the mount, zero-copy puts, and `patches-commit` at 8,000 ranks. Nothing was profiled.

## Links

Targets are for the checkpoint; the restart. Ratios are of medians over the healthy median, and added times are within a round.

| case | checkpoint, s | restart, s | target | result |
|---|---|---|---|---|
| lossless, old | 11.19, 9.34, 9.28 | 9.84, 8.46, 8.18 | | 87%; 86% |
| lossless | 9.14, 8.74 | 8.86, 7.93 | 92%; 90% | 89%; 82% (**missed**), then 93%; 91% |
| `healthy` | 13.75, 13.21, 20.39 | 11.97, 11.88, 17.71 | 85%; 85% | 59%; 61%: **both missed** |
| `slow-link` | 13.48, 12.88, 14.92 | 15.05, 11.91, 11.52 | 1.15; 1.1 | 0.98; 0.99 |
| `lossy` | 15.53, 14.15, 13.90 | 15.30, 11.51, 14.21 | 1.15; 1.1 | 1.03; 1.19 (**missed**) |
| `slow-link-reads` | 14.95, 14.07, 14.06 | 15.95, 14.73, 13.67 | restart 1.4 | 1.23 |
| `lossy-reads` | 15.44, 12.49, 14.38 | 21.83, 15.48, 17.19 | restart 1.55 | 1.44 |
| `silent` | 16.90, 14.44 | 14.29, 12.29 | + 0.7 s | + 3.2 and + 1.2 s: **missed** |
| `silent-late` | 9.90 | 12.94 | + 1.5 s; 1.55 | - 3.3 s; 1.09 |

In earlier runs the old commit took 29 (26-33) and 35 (34-38) s in `healthy`. The new one still had 33,000 to 45,000 queue drops per
run. Its slow healthy time lowers every ratio, and in round 1 the restarts of `slow-link` (1.26) and `lossy-reads` (1.82) missed too.

## Disk

All six targets are **missed**, and the runs show no clear difference between the commits.

| case | checkpoint, s | share, % | restart, s | share, % | targets, % |
|---|---|---|---|---|---|
| `large`, old | 3.61, 4.08, 4.22 | 61, 85, 85 | 2.85, 2.99, 3.06 | 60, 57, 57 | |
| new | 3.79, 3.87 | 81, 83 | 2.84, 2.74 | 58, 63 | 85; 70 |
| `full-size`, old | 3.54, 4.49, 4.29 | 67, 82, 91 | 2.81, 2.85, 3.09 | 63, 67, 64 | |
| new | 3.86, 4.23 | 80, 82 | 2.82, 2.99 | 66, 65 | 90; 85 |
| `large-512`, old | 5.11, 5.02, 5.75 | 51, 71, 71 | 4.62, 3.89, 3.99 | 39, 48, 50 | |
| new | 4.54, 5.61 | 73, 64 | 4.22, 3.47 | 43, 55 | 75; 60 |

## Models

All of `run_models.py` ran once on the new commit, verified, in 152 s. The old figures are from earlier runs.

| case | old | target | new |
|---|---|---|---|
| commit of 40,000 ranks' columns, on 64 servers | 13.5 s, 700 MiB | 1 s, 150 MiB | 0.40 s, 75 MiB |
| `patches-commit` at 512 ranks | 2.6 s | 2 s at 8,000 ranks | 0.41 s |
| blocking gets of `full-size`; `patches`: bytes received per byte | 1.76; 4.5 | 1.05 | 1.00; 1.00 |
| their time over that of started gets | 1.9; 6 | 1.25 | 0.98 on 2 ranks and 0.86 on 3; 1.19 |
| `random-mesh`: requests of 384 readers over those of 512 | 24 | 3 | 1.15 |
| `reader-skew`: 9 readers at once; one after another | | | 1.8 s; 12 s |
