# The speed of 0.7.0 beside 0.6.0, on one host

The gains of [the work on the long tail](unequal-racks-measurements.md) survived the later fixes. **Four restarts miss their targets**, and three of them are slower than with 0.6.0.

## Method

Release builds of 0.6.0 (`28f679d1`) and of a candidate alternated three times, 0.6.0 first, on a virtual machine with 32 EPYC cores that ran nothing else. Both had `--features epochstore/discarding-device`,
`EPOCHSTORE_ALL_RANKS_DEFINE=1` and the candidate's driver. There was no warm-up. Series 1 had `5f456192`. Series 2, on another machine, had the release's code, `123dc2fb`. All of its runs succeeded.

```sh
bench/run ranks unequal-racks
bench/run ranks scale-model --directory /dev/shm --fields bench/fields/supercell.tar.xz
bench/run ranks scale-model --directory /dev/shm
bench/run ranks large --limit none --directory target
bench/run routed client-links --directory /dev/shm
```

Other tenants of the physical host disturbed one round, which **\*** marks: its virtual cores waited 855 s for the host's. The other rounds waited 2 to 5 s in series 1, and 3 to 10 s in series 2.

## Every run

Times are in seconds, and medians are bold. They include the disturbed round.

| | | series 1: 0.6.0 | `5f456192` | series 2: 0.6.0 | `123dc2fb` |
|---|---|---|---|---|---|
| unequal racks | checkpoint, with a limit of 9.44 | **19.19**, 19.18, 19.48 | 11.41\*, **11.44**, 11.96 | **19.41**, 19.36, 19.66 | **11.38**, 11.12, 11.53 |
| | its ranks' CPU time | | | 9.44, **7.21**, 6.78 | 5.87, **5.69**, 5.65 |
| | restart, with a limit of 8.39 | 20.58, **19.11**, 19.01 | 18.48\*, **18.35**, 18.28 | 19.19, **18.72**, 17.51 | 18.22, **18.00**, 17.77 |
| fields | checkpoint | 6.68, **6.90**, 9.86 | **6.43**\*, 5.95, 6.78 | 7.04, **7.25**, 7.65 | **5.42**, 5.39, 6.02 |
| | restart | 5.13, **5.67**, 6.22 | 18.98\*, 5.75, **6.18** | 5.95, **6.09**, 6.30 | **6.49**, 6.42, 6.50 |
| incompressible | checkpoint | **14.85**, 14.78, 15.23 | 19.64\*, 13.25, **14.01** | **14.42**, 13.73, 14.50 | 13.36, **13.67**, 14.38 |
| | restart | **12.74**, 12.75, 12.28 | 18.61\*, **12.57**, 12.56 | 12.34, 12.56, **12.39** | **12.19**, 12.13, 12.64 |
| `large` | checkpoint | 4.34, 5.01, **4.86** | 6.01\*, 4.96, **5.02** | 5.30, 4.74, **4.95** | 4.45, **4.65**, 5.38 |
| | restart | 3.30, 2.87, **3.11** | 3.56\*, **3.04**, 2.97 | 3.11, 2.88, **2.90** | 4.07, 3.17, **3.44** |
| `client-links` | first checkpoint | | | **12.38**, 12.34, 12.48 | 12.34, 12.25, **12.30** |
| | second, with a limit of 11.64 | **12.22**, 12.40, 12.13 | 12.29\*, 12.20, **12.21** | 12.38, 12.29, **12.31** | 12.19, 12.11, **12.18** |
| | restart, with a limit of 10.35 | 11.13, 11.28, **11.18** | **11.57**\*, 12.03, 11.29 | **11.15**, 11.21, 11.15 | 11.28, 11.71, **11.56** |

## Targets

Figures are the medians of series 2.

| target | 0.6.0 | 0.7.0 | verdict |
|---|---|---|---|
| unequal racks: checkpoint within 1.3 times the limit | 2.06 | 1.21 | met in every run of both series |
| their restart within 1.5 times | 2.23 | 2.15 | **missed** |
| a quarter of the ranks' CPU time in that checkpoint | 7.2 s | 5.7 s | **missed** at this size |
| `client-links` keeps 90% of its links: second checkpoint | 95% | 96% | met |
| its restart | 92.8% | 89.5% | **missed narrowly: 4% slower**, as in series 1 |
| at most 3% slower: `scale-model`, incompressible, checkpoint; restart | 14.4; 12.4 s | 13.7; 12.2 s | met |
| checkpoint of the fields | 7.3 s | 5.4 s | met |
| their restart | 6.09 s | 6.49 s | **missed: 6% slower**. The undisturbed pairs of series 1 were within 2% |
| `large`, checkpoint | 4.95 s | 4.65 s | met, but 3.3% slower in series 1 |
| its restart | 2.90 s | 3.44 s | **missed: 19% slower**, but 2% faster in series 1 |
| equal racks; 2 wakeups per second of a waiting rank | | | not measured again |

## What the fixes cost

No series alternated `f4d18d06` with the release, so this compares different machines. Every median of `123dc2fb` is at most 1% above that of `f4d18d06`, except for these:

| | `f4d18d06` | `123dc2fb` | 0.6.0 on the same two machines |
|---|---|---|---|
| restart of the fields | 6.04 s | 6.49 s | 5.60; 6.09 s |
| `large`, checkpoint | 4.35 s | 4.65 s | 5.44; 4.95 s |
| its restart | 3.01 s | 3.44 s | 3.12; 2.90 s |

The first changed as 0.6.0 did, and the second lies within its spread. **The restart of `large` may be a cost of the fixes after `5f456192`.** It was slower than 0.6.0 in all three pairs of series 2,
and its ranks took 22.1 CPU seconds instead of 21.1. But it uses the shared virtual disk, and ranged from 3.2 to 4.1 s. The cause was not examined.
The restart of `client-links` recovered from 15.2 s to 11.6 s.

## The restart of `large`, repeated

Six further alternating pairs on another machine did not repeat the loss of 19%. 0.6.0 took 3.37, 2.74, 2.68, 2.87, 2.81 and 4.24 s, and the release 3.07, 2.79, 2.86, 3.79, 3.34 and 2.79 s.
The medians differ by 4%. Other tenants disturbed the last two runs of 0.6.0, and the fourth and fifth of the release.
