# Storage: recovery and the fragment index

Goals: a server with 1 million fragments restarts within 2 s, a fragment costs at most 48 bytes of resident memory, and a
damaged index replica is dropped whole, never shortened. Command: the `restart` example of `epochstore-storage`. All numbers
are from a 32-core virtual machine that was shared with compilers and other benchmarks.

## Finding the records

Scanning the log is out of the question: 1 million fragments of 4,200 bytes are 4 GB, and typical ones are 15 times larger.
A full segment therefore ends with a summary of its entries, and only the head is scanned. The summary is written without
`fdatasync`, because a missing one only costs a scan. A restart with 1 million fragments read 74 MiB.

| 1 million fragments of 4,200 bytes | Restart, each run |
|---|---|
| Fragments only | 0.61 s, 0.53 s |
| With 250,000 replica records spread over the whole log | 0.98 s (134 MiB read) |

Most of the time is CPU time for the index. On tmpfs, with the machine heavily overloaded, 1 million took 1.07 s and 4 million
8.1 s; loading sorted runs in bulk is the next step if targets get that large.

## Knowing that nothing is missing

A checksum finds a damaged record, but not a record that is gone. Options considered, not measured:

- **A sequence number per replica** finds a gap but not a lost end, which is the dangerous case: a shortened replica could
  win an adoption and lose acknowledged commits. Removals would also need tombstones that outlive all older records.
- **A manifest file** costs a second `fdatasync` per commit, or is out of date.
- **State entries in the log** (chosen). Each batch ends with the absolute state of the replicas that it changed: lineage,
  part count and digest. Each segment header repeats all states. The head alone then says what must exist, so older segments
  hold only data, need no tombstones, and can be compacted in any order. A write that spans batches is atomic for free.

That leaves the head itself. The obvious rule, that an invalid batch before a valid one is corruption, cannot see a zeroed
end, a bit flip in the last batch, or a lost or old head file. The superblock therefore holds a watermark. It is written
after the fact, so it needs no `fdatasync`, and only once per segment and when the target goes idle. Damage to batches after
the watermark still looks like a torn tail. Treating every torn tail as corruption is no answer: a power loss would then drop
all replicas on all servers.

The digest exists because of a counterexample: part 7 of a torn write survives in an old segment, part 7 is written again
with other bytes after the restart, and then the newer segment is lost. Counting parts would accept the stale one.

## Memory

A hash table with 30-byte entries needs 35 to 71 bytes per fragment, depending on how recently it doubled, so it was ruled
out on paper. The index is a sorted list of pages of 32-byte entries per scope.

| Pages | Resident bytes per fragment, after writing | After a restart |
|---|---|---|
| Up to 128 entries, reallocated in steps of 16 | 45.6 | 47.7 |
| 64 entries, one size; a full page shares with a neighbour before it splits | 40.5 | 41.8 |

I expected 35 from the first version. Its pages were nearly full, so I attribute the rest to the holes that `realloc` left in
the heap; fixing glibc's mmap threshold did not remove it. With 500-byte fragments the second version shows 48.9 after writing
1 million and 39.8 after 4 million: bursts of tiny fragments leave about 10 MiB of freed memory in the heap, which does not
grow with the count. The 250,000 replica records above add 10 bytes per fragment while writing, and 28 after the restart; only
6 of those are their locations, and the rest is probably freed memory that glibc keeps.

## What the tests found

The power-loss test stops the disk after a random write or `fdatasync`, reverts random sectors of everything unsynchronized,
and compares recovery with a model; it fails as it should when `fdatasync` is skipped. It passed at once, also with 2,400
power losses, as did 1,000 random file damages. It does not model the loss of directory entries or of file system metadata.

- The `ENOSPC` test found a bug. A checkpoint registered its lineage in a batch that had no room for its first part. When no
  new segment could be allocated, that batch was discarded, and the next one stopped the target.
- The first scrub reported the replicas behind a damaged segment header, but left that segment's fragments to vanish at the
  next start. It now checks all headers and makes compaction move the records.
- Compaction first dropped a fragment that it could not read, and nobody would have learned of the loss. It now keeps an empty
  record that reads as `Corrupt`, so that the scrub repairs it.

## A full XFS with shared extents

After `cp -a` within XFS, an overwrite needs new blocks, so a start failed at its superblock. Truncating the spare file and repeating the write
did not help at first. The wrong guess was that a spare is never shared, because it is never written. The case's directory was itself a copy, which had written its zeros.
A sparse copy would have left it without blocks. A start now replaces such a spare.

The spare has 1.5 MiB beyond the segment that a restart needs. A refused overwrite frees 256 KiB of that; XFS took 128 KiB for one block. If space is short,
`FALLOC_FL_UNSHARE_RANGE` is applied to the pool service's files, to a resumed head, and to a free segment, which is deleted if that fails. A full XFS refuses that call even for blocks that are not shared, so `FIEMAP` selects them. Doing so always would copy
whole segments. Pool files above about 1 MiB in total still do not fit (`reflinked_pool_files_block_start`, expected to fail). The test is `reflinked_full_disk_blocks_start`.
