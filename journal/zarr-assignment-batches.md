# Small Zarr chunks share their commits

## Problem

Writing 828 chunks of 12 KB at a URL took over 10 times as long as in a local directory, and 30 ms of CPU per chunk. Each chunk was a commit in several groups.
So was each of the 161 directories, and ten threads competed to create it. The same files took 0.18 s in one commit once the directories existed, and 3.2 s before.

## Design

An assignment buffers chunks of up to 256 KiB, and commits them when the buffer is full and at its end. `replace_items` creates each level of missing directories in one commit.

- A chunk that was read has a condition, and this process's other updates wait for it. So it starts the next commit at once, in the background.
  Its conflict window is at most two commits.
- A chunk waits before it joins a full batch. When it waited afterwards, 12,000 concurrent tasks (`async.concurrency=None`) exceeded the limit of a commit.
- A batch makes one attempt, because a writer of any one of its files could fail it forever. After a conflict each chunk has its own commit, as before.
- A write through a wrapper is not buffered, because a cache would keep a value whose commit can still fail.

## Options

Seconds for that write at a URL. A release build, 20 servers and the client on 4 cores of a host with a load average of 60 to 120, so the figures are rough.

| option | seconds | CPU seconds |
|---|---|---|
| one commit per chunk | 7.6-9.0 | 24-29 |
| batches of the chunks that were not read; one run | 4.3 | 12 |
| the other chunks too, each waiting for its commit | 4.0-5.0 | 8 |
| the other chunks too, committed in the background | 1.0-1.3 | 2.7-3.4 |

The wrong guess was that a whole-array write reads no chunk. It reads the 31% at the edges, which another writer may have appended to. While those waited, they occupied
Zarr's 10 tasks, so the batches stayed small. Replacing an edge chunk unread, on the condition of an unchanged shape, was rejected: a conflict would repeat the whole assignment.

## Reads

The lookup of [the shape markers](bugs/zarr/zarr-local-growth.md) adds groups to each read. A method of `zarr.Array` returns no key's value, so it omits them.
At a URL, a short chunk is also read without opening its file. In one run the first change took the URL's CPU time from 5.7 to 4.4 s, and the second then to 3.8.

## Result

`bench/run interfaces`, three alternating runs. The ratio is to a local directory with fsync. "Before" has the markers' lookups.

| case | before, seconds | now | ratio now |
|---|---|---|---|
| URL, write | 7.6-9.0 | 1.0-1.3 | 1.6-2.7 |
| `ZarrStore`, write | 1.7-2.1 | 0.8-1.1 | 1.6-2.1 |
| URL, read | 1.4-2.0 | 1.2-1.6 | 4.1-9.4 |
| `ZarrStore`, read | 0.9-1.5 | 0.8-1.0 | 2.5-6.3 |
| URL, assignment of one chunk | 0.015-0.040 | 0.021-0.044 | 7-12 |

Reads and single assignments miss the target of 3. Each read resolves its own path, and Zarr has only 10 in flight; they would have to share their lookups.

## Tests

`test_zarr_assignments.py`.
