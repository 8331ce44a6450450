# Readers that load little

## Problem

With 400 variables and 2,200 pieces per rank, one level of 8,000 writers took 976 MiB, and eight levels 7,400 MiB. The
reader decoded every writer's whole table, which overflowed the table cache, and each selection pinned its own copy. At
1,024 writers, a level cost 4.2 requests and 410 µs of CPU per writer. A restart of a randomly numbered mesh on another rank
count loaded every table on every rank, because all bounding boxes overlap: 24 times the requests of the same count.

All figures below are from a shared 32-core host with a load average of 40 to 340. Its times vary by a factor of two, so
requests, bytes and memory are the evidence. The programs are `bench/run_analysts.py 8000` and `bench/run_models.py`.

## Tables

| option | outcome |
|---|---|
| Keep the format, and decode one variable from the cached bytes | Not built. With 400 decompositions a reader would still fetch about 40 KB per writer. |
| The commit stores each distinct table once | Not built. It adds work to the commit, and sends every rank to one group. |
| Slots by variable, and a layout digest per stream | Chosen. A reader loads each layout once, from a stream that it reads anyway. Every stream keeps its own table of a few KB. |

The digest leaves out each variable's origin, which the directory's region supplies. It also leaves out tickets, so a stream whose
region overlaps another loads its own table: one more request. With lookups batched by group, these changes gave:

| query | requests | received | peak memory | client CPU |
|---|---|---|---|---|
| `level`, 126 MiB | 8,251 | 127 MiB | 43 MiB, once 181 | 0.54 to 1.3 s |
| `level_loop`, 1,010 MiB | 115,000 | 1,018 MiB | 58 MiB | 5.8 s |
| `volume`, 2,020 MiB | 105,000 | 2,028 MiB | 150 to 155 MiB | 3.9 to 4.3 s |

They were not timed one by one, and 40,000 writers were not measured. The 181 MiB run had no bound on the streams in flight.

## Requests

What remains is one request per touched fragment. These writers have 340 KB each, so their fragments have 21 KB. The profile is flat:
31% system calls, about 10% allocation, and 78% of everything on the single background thread. `strace` counted one `sendmsg` per 2.2 requests.

| batches of a large get | `level`, s | `level_loop`, CPU s | `volume`, MiB |
|---|---|---|---|
| 128 streams, 16 in flight, on the worker | 0.82 to 1.25 | 4.1 to 6.0 | 143 to 162 |
| 512 streams, 4 in flight | 1.11 to 1.36 | 6.0 to 6.1 | 51 |
| the same, exempt from tokio's cooperative budget | 0.62 to 0.92 | 3.5 to 3.8 | 51 |
| 512 streams, 4 in flight, on the caller's thread | 0.54 to 0.80 | 3.7 to 5.0 | 51 |
| both (chosen; with several workers, only the first) | 0.61 to 0.93 | 4.1 to 4.3 | 51 |

The guess that larger batches alone would merge the sends was wrong: the budget interrupts a task after 128 operations. The chosen form
needs 58 MiB for `level` and 92 MiB for `level_loop`. The best times were 4.3 s for `level_loop` and 3.9 s for `volume`, against
targets of 2 s and 1.5 s. A request with several gathers for one holder was the next step: see [batched-gathers.md](batched-gathers.md). Larger fragments for
short streams would also divide the requests, but 64 KiB raises their parity from 12% to 40%.

## Meshes

| option | outcome |
|---|---|
| An exact map from elements to streams | Not built. One process would sort all cells, 160 million at 40,000 ranks. |
| Bloom filters | Not built. In the streams they still cost a request each, and in the manifest their size follows the cells. |
| 64 samples per region, and a search that ends when every element is found | Chosen. It needs no write by a reader, and a wrong guess costs only time. |

| readers of 512 writers | requests | peak memory of a rank |
|---|---|---|
| 512 | 19,979 | 5.5 MiB |
| 384 | 24,003 | 10.2 MiB |
| 500 | 36,343 | 9.9 MiB |

A reader with a fraction f of a writer's cells misses it with probability (1 - f)^64, and then searches half the tables on average.
Partitions with many such small overlaps, or with overlapping lists, still cost requests in proportion to the writers, but not memory.

## Caches and Dask

One CLOCK budget per connection owns all pages, tables, sources and transfers, and the caches hold weak references. A budget per
checkpoint would grow with the steps of a run that xarray opens.

Through Dask, `volume` took 15.3 CPU s and 2,159 MiB, because all chunks are held and then concatenated. `.values` of a mere
selection now makes one get: 5.6 CPU s and 64 MiB. `.compute()` is unchanged. Opening 400 variables with `chunks={}` costs
0.32 CPU s against 0.08 s without, nearly all in `dask.array.from_array`.

The first version of that get returned the array of xarray's own cache, so a caller that modified it changed later results. A
model-labelled review found this.
