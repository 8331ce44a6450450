# Non-blocking gets, and the cost of each language

## The problem

Read-ahead predicts only gets of the same elements from consecutive variables of one shape. A program that knows all its gets
could not say so. Fortran and Python had never been timed against C, nor had a rank's memory after a restart been measured.

## Non-blocking gets

| option | result |
|---|---|
| one task per get | Not built. Pieces that are adjacent in a writer's stream would not share requests. |
| record the gets, and run them in the wait | Not built. It batches as well, but overlaps nothing with computation. |
| fetch in the background, and copy in the wait | Not built. It stalls at the memory bound until the program waits. |
| **one task that plans, fetches and copies** | Chosen. |

The task turns the gets into one sequence of transfers, and cuts that into batches by fetched bytes. So many small gets share a
batch, a large one spans several, and the bound also holds for scattered gets that fetch more than they select. Only one task
writes to buffers, so two gets may select different elements of one array.

A failure is permanent for the handle. Clearing it in the wait was the first plan, but with two threads one wait would take the
error and the other would report success for gets that had been dropped.

## Idle memory after a restart

Largest anonymous memory of a rank, 3 s after its last call, from `bench/run_ranks.py` with 20 servers. One run each.

| pieces | after the commit | after the restart: before; after | with two servers down: before; after |
|---|---|---|---|
| 300 of 1 MiB | 2.5 to 3.4 MiB | 50; 6.6 | 75; 7.2 |
| 400 of 62.5 KiB | 2.6 to 2.8 MiB | 22; 6.8 | 32; 7.4 |

The transport freed its idle receive buffers, but glibc kept their pages. `malloc_trim` would also act on the application's heap,
so the pool now releases the pages of its own buffers with `madvise`. The pool of decoding buffers was a wrong suspect: the last
column is without emptying it.

## Index arrays in Python

An index array reads its bounding box if that has at most 4 KiB per index. Lowering this to 64 bytes for streams, where a box is
cheap, failed: on a 26 MB variable from 400 writers, 100,000 random points took 1.16 s instead of 0.09 s, and 300,000 took 1.72 s
instead of 0.15 s. The planner compares each writer's block with all runs that start before its end. The threshold stays.

## Fortran and Python against C

`bench/compare_languages.py` with one process, 400 variables and 20 servers; medians of seven alternating rounds. The 32-core host
had a load average near 100, and each range spans 20% to 70% of its median, so differences below about 20% are noise.

| | C, ms (range) | Fortran | Python | Python before its caches |
|---|---|---|---|---|
| 64 KiB: define, put and commit | 355 (278-376) | 100% | 92% | 95% |
| blocking gets | 60 (57-104) | 87% | 83% | 67% |
| non-blocking gets | 33 (27-46) | 97% | 92% | 92% |
| 1 MiB: define, put and commit | 958 (786-1,060) | 101% | 103% | 107% |
| blocking gets | 313 (272-337) | 98% | 96% | 116% |
| non-blocking gets | 348 (244-366) | 100% | 190% | 175% |

- An earlier run of three rounds, before the caches, gave Python 54% to 57% and Fortran 84% to 88% at 64 KiB.
- Python has four background threads and C one, which probably explains the last row. The non-blocking gets run second, on warm
  connections and buffers, so the rows do not compare the two kinds of get.
- Fortran's own code is 3% of a profile with 8 KiB pieces, so it was left alone.
- Python now caches parsed slices and type names, and a start no longer opens its variable again. Together they cut the calling
  thread's CPU time from 14 to 9 µs for a get, and from 14 to 8 µs for a start. They were not measured separately.
