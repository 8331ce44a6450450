# Baseline

Later versions are measured against commit `12f6900`, the first with `bench/run_suite.py`. The tag `baseline` is on the
commit that adds this file. All figures are from an otherwise idle 32-core virtual machine, with 36 servers.

| case | runs | GiB/s | limit | client + server CPU s/GiB |
|---|---|---|---|---|
| standard, first checkpoint | 3 | 3.17, 2.80, 2.34 | 3.88, 3.48, 2.80 | 1.39 + 2.05 |
| standard, second checkpoint with readers | 3 | 0.55, 1.02, 0.51 | as above | 1.93 + 3.00 |
| standard, restart | 3 | 2.89, 2.32, 1.66 | 4.50, 4.66, 4.20 | 2.34 + 3.04 |
| Ceph, the same three phases | 1 | 0.51, 0.37, 1.18 | 3.59, 3.59, 4.41 | |
| steady state, checkpoints 6 to 8, keeping one snapshot | 1 | 0.57 | | 1.63 + 4.56 |
| aligned 64 KiB pieces | 1 | 1.30 | | 4.38 + 6.11 |
| unaligned 64 KiB pieces | 1 | 1.65 | | 3.62 + 5.47 |
| restart in 64 KiB pieces | 2 | 0.40, 0.41 | | 12 + 17 |
| server killed at 40% | 1 | 2.26 | | 1.40 + 2.05 |
| server paused at 40% | 1 | 2.01 | | 1.41 + 2.02 |
| one rank, queue depth 256 | 1 | 1.17 | | 0.83 + 3.14 |
| 8,000 client processes | 1 | 1.51 | | 7.35 + 7.71 |
