# One executor for all read-ahead

## Problem

Arrays, files and checkpoints each had windows, tasks, a budget and rules for failures, and each lacked something that another had.

| | arrays | files | checkpoints |
|---|---|---|---|
| bound | per connection | per file system; it counted selected bytes, not fetched ones | per handle, so none for many handles |
| an idle reader's memory | freed after 2 s | kept until the close | kept until the close |
| a window that needs an unresponsive server | delayed the read by a whole timeout | was abandoned after a quarter of it | failed the get that waited |
| reads that arrive out of order | ended the sequence | were served | were served |

A file read also passed through the read-ahead of its array, so a window of the file could start windows of its own.

## Design

`client/src/read_window.rs` runs every window: it reserves an estimate, plans, corrects the reservation, fetches, and holds the bytes.
A plan says only what memory it needs and how to fetch. Two predictors propose reads and do no I/O: one for offsets, and one for variables.

- **Files use the predictor and the plan of arrays.** They differ in two parameters: the ramp, and the age up to which a lookup of the
  latest state is reused, 1 s instead of 0. An expired window repeats its lookup and keeps its stripes' bytes. That replaces the
  comparison of two lookups, which discarded a whole window if one extent had changed.
- **A refusal releases the windows of readers that have been idle for 2 s**, and never those of an active reader. Eviction by age would
  let hundreds of slow readers of a mount discard each other's windows just before their use.
- A window is freed when its last element has been read. Files kept 1 MiB behind each reader, which alone filled a mount's budget at 256 readers.

## Not merged

The plans of arrays and checkpoints stay two types. One maps stripes to boxes of chunks; the other maps streams to strided or listed
elements, in an order that decides overlaps. A common list of runs would expand both compact forms to one entry per row.

One ramp for both was rejected too. That of files wastes eight times the bytes of two adjacent reads. That of arrays wastes 8 MiB of
a rank's 16 MiB, instead of 2.

## Cost

A cached read of a file now maps its bytes through the window's lookup. On a loaded host, sequential reads of 80 bytes from C took 5.6
and 6.2 µs of CPU time each, against 1.4 and 2.2 µs in fbaf202. Those of 4 KiB took 10 against 8 µs. Larger and strided ones did not change.
