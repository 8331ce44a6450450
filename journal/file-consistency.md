# Consistency of files

## Problem

Reads returned zeros after a truncation and during a rename, because a cached size was combined with data of another
epoch, and an empty array was validated at an older epoch than its read. Caches never expired. A truncation tore a
concurrent write, and sequential blocks committed in any order.

## Reads

These options were compared by counting requests.

| option | why not |
|---|---|
| determine the size for every read | 512 requests per read of a shared file |
| keep one epoch per handle for a second | Choosing it asks every group, and a live reader lags. |
| discard read-ahead after 1 s | In a saturated pool it expires in flight, and is fetched twice. |

Chosen: a read whose last byte is written needs no size. Any other uses a cached size as a lower bound, after the record's
group has confirmed that no truncation lies between the two epochs. Expired read-ahead is renewed by comparing two lookups.

## Order of blocks

Fragments are stored concurrently, and only the commit waits for its predecessor. `measure_shared_file.c`, 20 servers on one
32-core VM with a load average of 60 to 160, alternating with the previous release, write GiB/s. The new builds had no LTO.

| change | workload | previous | new |
|---|---|---|---|
| ordered commits of 4 MiB | one process, 1 MiB calls | 0.53 to 0.65 | 0.33 to 0.36 |
| and blocks of 8 MiB under a backlog | the same | 0.40 to 0.45 | 0.41 to 0.47 |
| the same | 16 processes, 48 MiB each | 0.65 to 0.98 | 0.45 to 0.85 |
| no chain in ranks that attach; lower load | the same | 1.15 to 2.46 | 1.26 to 2.42 |

The guess that many writers would hide the chain was wrong, probably because a burst ends with serial commits. A shared file
has holes until all ranks are done anyway, so ranks that only attach order only overlapping blocks.

## Truncation and appends

A truncation is one commit, whose `PunchChunks` hides every chunk from an index on, including writes that a group applies
late. The first design avoided a new mutation: it punched each chunk up to 1,024 beyond the end, and repeated if data lay
beyond. Until the repetition, a reader could see a torn concurrent write. An append is conditional on the record and on a key that every append puts.

## Long writes

A write above 16 MiB used to be several commits, so a truncation could erase its head and leave its tail. Only the last option was built.

| option | assessment |
|---|---|
| make each commit conditional on the record | Every block of every rank would pass through the record's group. |
| detect the truncation at the next sync | The writer gets an error, but readers see the hole. |
| one commit from the caller's memory, for which the call waits | Chosen. It also saves a copy. Only 32 MiB could be queued before, so little overlap is lost. |

## What the simulator found

- A size query failed with `Malformed` if another client extended the reservation meanwhile.
- A truncation was repeated when its epoch had been reclaimed, and erased a later append: 1 of 400 seeds.
- The first model treated an append as one step, and rejected correct runs: a plain write may commit between an append's
  read of the size and its commit.
