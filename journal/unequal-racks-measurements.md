# The work on the long tail, measured on one host

Writers now reach the target on [unequal racks](unequal-racks.md). Readers miss theirs, and **two restarts on equal machines became slower**.

## Method

Release builds of 0.6.0 (`28f679d1`) and of `f4d18d06` alternated three times, 0.6.0 first, on a virtual machine with 32 EPYC cores that ran nothing else. Both had `--features epochstore/discarding-device`,
`EPOCHSTORE_ALL_RANKS_DEFINE=1` and the driver of `f4d18d06`. There was no warm-up. Every run succeeded, and every restart was verified. Each series had a new machine.

```sh
# Series 1
bench/run ranks unequal-racks
bench/run ranks unequal-racks --slow-racks 0
bench/run ranks scale-model --directory /dev/shm --fields bench/fields/supercell.tar.xz
bench/run ranks large --limit none --directory target
# Series 2, with the fields again before and after these
bench/run routed client-links --directory /dev/shm
bench/run ranks scale-model --directory /dev/shm
```

Other tenants of the physical host disturbed three rounds of series 1, which **\*** marks. A round took about 2 minutes. These are the seconds for which its virtual cores waited for the host's, in total:

| | 0.6.0 | `f4d18d06` |
|---|---|---|
| series 1 | 117\*, 13, 11 | 93\*, 1, 70\* |
| series 2 | 2, 2, 7 | 1, 11, 4 |

Unequal racks ran only with seed 1, and only the sum of all changes was measured.

## Targets

Figures are medians.

| target | 0.6.0 | `f4d18d06` | verdict |
|---|---|---|---|
| unequal racks: checkpoint within 1.3 times the limit | 2.05 | 1.24 | met in all three runs |
| their restart within 1.5 times | 2.33 | 2.16 | **missed** |
| a quarter of the ranks' CPU time in that checkpoint | 7.4 s | 6.2 s | **missed** at this size |
| 2 wakeups per second of a waiting rank | 16 | 13 | not shown: these include the wakeups for transfers |
| `client-links` keeps 90% of its links: second checkpoint | 95% | 96% | met |
| its restart | 94% | 68% | **missed: 37% slower** |
| at most 3% slower: equal racks, checkpoint; restart | 9.33; 9.04 s | 9.33; 9.03 s | met |
| `scale-model`, incompressible | 14.6; 12.3 s | 13.8; 12.5 s | met |
| `scale-model`, checkpoint of the fields, series 2 | 7.6 s | 5.5 s | met |
| their restart | 5.60 s | 6.04 s | **missed: 8% slower** |
| `large` | 5.44; 3.12 s | 4.35; 3.01 s | met, but the runs vary by far more than 3% |

## Every run

Times are in seconds.

| unequal racks | 0.6.0: runs 1\*, 2, 3 | `f4d18d06`: runs 1\*, 2, 3\* |
|---|---|---|
| **checkpoint**, with a limit of 9.44 | 19.58, 19.20, 19.33 | 11.82, 11.75, 11.66 |
| over the limit | 2.07, 2.03, 2.05 | 1.25, 1.24, 1.24 |
| begin, defines and commit together | 0.18, 0.15, 0.14 | 0.23, 0.29, 0.29 |
| puts: half of the ranks had finished | 13.2, 13.2, 12.8 | 10.0, 10.0, 10.0 |
| 90% | 18.0, 17.6, 17.3 | 11.3, 11.0, 10.9 |
| all | 19.4, 19.0, 19.2 | 11.6, 11.5, 11.4 |
| link bytes per stored byte | 1.08, 1.05, 1.05 | 1.05, 1.06, 1.05 |
| new maps | 1, 0, 0 | 1, 1, 1 |
| ranks' CPU time | 10.0, 7.4, 6.5 | 7.2, 5.5, 6.2 |
| ranks' wakeups, thousands | 80, 79, 77 | 39, 39, 38 |
| servers' CPU time | 21.9, 19.9, 18.1 | 19.6, 12.7, 16.7 |
| **restart**, with a limit of 8.39 | 19.54, 19.11, 22.54 | 18.16, 18.21, 18.09 |
| over the limit | 2.33, 2.28, 2.69 | 2.16, 2.17, 2.15 |
| gets: half of the ranks had finished | 14.2, 13.6, 17.4 | 14.2, 14.1, 13.2 |
| 90% | 18.1, 17.3, 21.7 | 16.7, 16.9, 16.1 |
| link bytes per stored byte | 1.18, 1.14, 1.89 | 1.64, 1.64, 1.61 |
| device bytes per byte | 1.12, 1.09, 1.64 | 1.18, 1.17, 1.17 |
| new maps | 0, 0, 2 | 1, 1, 1 |
| ranks' CPU time | 11.0, 11.1, 12.3 | 12.2, 11.7, 14.5 |
| ranks' wakeups, thousands | 97, 96, 114 | 101, 97, 95 |
| servers' CPU time | 26.5, 27.3, 36.5 | 28.7, 26.4, 34.7 |

| equal machines | | 0.6.0 | `f4d18d06` |
|---|---|---|---|
| equal racks | checkpoint, with a limit of 8.73 | 9.22\*, 9.33, 9.44 | 9.28\*, 9.33, 9.36\* |
| | its ranks' wakeups, thousands | 61, 61, 64 | 34, 34, 33 |
| | restart, with a limit of 7.76 | 8.89\*, 9.04, 9.18 | 8.93\*, 9.03, 9.14\* |
| | its link bytes per stored byte | 1.10, 1.10, 1.11 | 1.11, 1.11, 1.13 |
| `large` | checkpoint | 9.52\*, 4.38, 5.44 | 6.04\*, 4.35, 4.16\* |
| | restart | 3.93\*, 3.12, 3.02 | 3.01\*, 2.92, 3.67\* |
| fields, series 1 | checkpoint | 5.95\*, 12.07, 7.12 | 15.85\*, 5.69, 5.95\* |
| | restart | 6.61\*, 6.27, 6.14 | 9.50\*, 6.65, 7.98\* |
| fields, series 2 | checkpoint | 8.17, 7.04, 5.69, 8.50, 10.23, 5.76 | 5.25, 5.27, 5.05, 5.73, 6.21, 5.67 |
| | restart | 5.46, 5.74, 5.26, 5.22, 6.18, 6.09 | 5.78, 5.92, 5.94, 6.71, 6.13, 6.26 |
| `scale-model`, incompressible | checkpoint | 14.28, 15.25, 14.60 | 13.32, 13.94, 13.81 |
| | its ranks' CPU time | 39.9, 42.6, 40.4 | 29.6, 31.2, 31.7 |
| | their wakeups, thousands | 468, 495, 481 | 207, 208, 208 |
| | restart | 12.30, 12.44, 12.34 | 12.47, 13.09, 12.49 |
| `client-links` | first checkpoint, with a limit of 11.64 | 12.34, 12.40, 12.27 | 12.24, 12.18, 12.21 |
| | second checkpoint | 12.21, 12.30, 12.38 | 12.24, 12.12, 12.14 |
| | restart, with a limit of 10.35 | 11.05, 10.99, 11.32 | 14.63, 15.39, 15.16 |

## What stands in the way

**The checkpoint on unequal racks** has little left. Half of the ranks finish at 1.06 times the limit, which is the time of equal racks. The rest take 1.5 s more, instead of 6.2 s.
[Moved fragments](moving-fragments.md) add no measurable bytes to the links.

**Their restart** is limited by the bytes that decoding adds. The links carry 1.64 bytes per stored byte, which alone exceeds the target, and are idle for the remaining quarter of the time.
The connect and the open take under 0.05 s, and the cores are about 10% busy. The median rank finishes no earlier than with 0.6.0, and the last one about 1 s earlier.
[A decoded byte costs about 8.5](read-backlogs.md), and two stripes in five have more slow holders than parities. That entry's model predicted 1.61 times the limit with 1.36 bytes per byte, and 1.57 with exact knowledge of the queues.
So the target seems out of reach with two parities, but the gap between the model and 2.16 is unexplained. The model has only one round of requests.

**The restart of `client-links`** loses its 4 s in the gets, in every run. It is the only case here in which the readers' links are narrower than the servers'.
We suspected the hedges by backlogs, wrongly. With one run each, the restart used 71% of its links without those, 92% without the hedges of holders that are late but not silent, and 93% without both.
Behind a saturated link, the last replies of every read look late. So a2e1670d requires 3 s of silence. It then ran alone, without alternation:

| a2e1670d | run 1 | run 2 | run 3, disturbed |
|---|---|---|---|
| `client-links`, share of the links in the restart | 88% | 80% | 88% |
| `unequal-racks`, times the limit: checkpoint; restart | 1.21; 2.15 | 1.28; 2.02 | 1.21; 2.12 |
| `scale-model` with the fields, s: checkpoint; restart | 5.4; 6.2 | 6.5; 6.9 | 6.8; 7.6 |

The restart of `client-links` thus **still misses 90%**, and that of the fields has not recovered. The runs at full size preceded this change.

**The restart of the fields** was slower in eight of nine pairs of runs. In series 2 its devices read 0.33 bytes per byte instead of 0.32, and the median rank finished about 0.3 s later, so the loss is no tail.
The hedges and the slower decoding of [narrow tiles](narrow-tiles.md) are possible causes, and were not separated.

**The checkpoint of the fields** varies through its last ranks. In series 2, the last 1% took up to 3.1 s more with 0.6.0, and at most 0.01 s now.
But the worst run of all was the new code's in a disturbed round: 90% of the ranks had finished after 7.6 s, and the last after 15.6 s.
