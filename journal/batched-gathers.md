# One request per holder

## Problem

After [analyst-reads.md](analyst-reads.md), `level_loop` of 8,000 writers took 4.3 s and `volume` 3.9 s at best, against targets of
2 s and 1.5 s. Each sent over 100,000 requests, one per fragment of 21 KB, at about 40 µs of client CPU each. The profile was flat.

## Design

| option | outcome |
|---|---|
| Merge requests below the per-stripe reads | Not built. Each stripe would keep its future, timer, monitor and budget permit. |
| A batched read that starts again per stripe when it is late | Not built. Under overload it would send everything twice. |
| A batched read whose pending requests are taken over by per-stripe reads | Chosen. Monitoring starts after 25 ms without a reply, and costs only CPU time, so hedging, decoding and retries exist once. |
| Order the streams by group, for larger batches in large pools | Not built. The order of the tickets is close to that on the devices, which merge 105,000 reads into 27,000. |

## Measurements

`bench/run_analysts.py 8000` has 64 servers on one 32-core host. Batching alone, on a host with a load average of 60:

| query | requests before | after | client CPU s before | after |
|---|---|---|---|---|
| `level` | 8,251 | 1,296 | 0.68 | 0.45, 0.56 |
| `level_loop` | 115,000 | 8,573 | 4.9 | 2.7, 3.1 |
| `volume` | 105,000 | 16,359 | 4.0 | 3.5, 3.8 |

Elapsed times there were no better than before, and `volume` took 8 to 11 s. A batch ends with its slowest holder, and only four were in
flight. On an idle host, three runs of each setting gave these seconds, with the highest peak MiB:

| batches in flight x MiB x streams | `level` | `level_loop` | `volume` |
|---|---|---|---|
| 4 x 8 x 512: batching alone | 0.31 to 0.33 (54) | 1.36 to 1.80 (67) | 2.13 to 2.44 (64) |
| 8 x 8 x 512 | 0.27 to 0.29 (79) | 1.39 to 1.48 (105) | 1.77 to 2.15 (103) |
| the same on the runtime's thread | 0.28 to 0.34 (70) | 1.60 to 1.85 (102) | 1.96 to 2.05 (94) |
| 16 x 8 x 512 | 0.24 to 0.28 (104) | 1.31 to 1.45 (154) | 1.61 to 1.65 (166) |
| 6 x 16 x 1,024 | 0.24 to 0.30 (126) | 1.42 to 1.66 (182) | 1.72 to 1.84 (135) |

So the bound is 3,072 streams, which is 6 batches for a level and 16 for the volume. With it, on the idle host:

| query | C, s | MiB | xarray, s | Dask, s | target |
|---|---|---|---|---|---|
| `level` | 0.33, 0.28 | 63 | 0.26 | 0.42 | 0.4 s, 100 MiB |
| `level_loop` | 1.45, 1.47 | 86 | **3.19** | 1.56 | 2 s, 150 MiB |
| `volume` | **1.77, 1.67, 1.68, 1.53, 1.56** | 173 | 2.16, 1.23 | 1.58 | 1.5 s, 200 MiB |
| `level_loop` of 40,000 writers | 6.36 | 141 | | | 300 MiB |

With `3001 --edge 100 --puts 3 --variables 150 --servers 36`, the three queries took 0.18, 0.84 and 1.28 s.

## What is left

- `volume` misses its target by 2% to 18%. Repeated without a restart of the servers, it takes 1.25 to 1.40 s. The first touch of
  their read caches was 35% of their profile: a page stays cached for the two partly consumed fragments of each stream.
- The single slow run of xarray was not profiled. It was the first process to allocate 1 GiB of results on that virtual machine,
  and Dask's run makes the same gets.
- Prefetching the destination's rows gained nothing in a loop that copies rows of 256 bytes: 0.31 to 0.76 s against 0.32 to 0.63 s.
