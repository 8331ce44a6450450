# Damage to any file, and a file system that is really full

`bench/soak.py damage` damages all or half of the files of two servers, at least one of them a voter. After the repair it
kills every server and restarts the pool without two others. That last step matters: a running server answers from
memory, so reading the data back proves nothing about its files.

## Latent damage

The first run failed in its second round: the pool service had no quorum after the restart. The Raft log is read only at
a start, and the scrub did not look at it, so damage on different voters would have added up for months. By reading the
code, the same held for the identity file, the superblock, segment summaries and the head's batch directories.

Verifying those files races with their writers. All but the summaries are small and are in memory, so the scrub
writes them again without looking: the pool files, the superblock, and a new head, which gives the old one a summary.
Summaries are verified. A requested scrub also waits until damaged segments are emptied, which took two 5 s compaction
delays before.

A later run lost a repaired target at the restart. Two running servers' superblocks had been exchanged by renaming; one
rewrote the file under its name, and the other, apparently, then advanced its watermark through its old descriptor. A
superblock file that was replaced is now deleted before it is written. A renamed head segment has the same race until its
writer's scrub, and then needs a second scrub. It takes two running servers on one file system.

## One misplaced file or a misplaced directory

A swapped identity file or superblock made a server refuse to start. Accepting every foreign identity would be worse: if
an administrator permutes the directories of many servers, each would delete its fragments as garbage. So a directory is
refused only if it agrees with itself. The identity file names the directory's id, and a superblock loses against
segments that fit the configuration. The first version still refused a directory whose only segment, superblock and
identity came from elsewhere, which an integration test found, and a target left with only
another target's segments, which the two-target run found. Any disagreement among the files now counts as damage.
A Raft log whose voter has another address is ignored, because the original may still be voting.

## ENOSPC from another process

The reserve protects a pool from itself: filling a 900 MiB file system through the pool passed at once. But when another
process took the last block, voters exited at the next scrub or restart, because replacing the Raft log needed a new file.
Each pool file now has a spare, which is overwritten and exchanged with `renameat2`. With that the same test keeps
serving reads and snapshots.

A restart on such a file system still waits for space, because a target never appends to its old head. A spare segment
would fix that, at 2 MiB per target. It was not built.

## Fuzzing

Decoders behind a checksum never see random damage, so the tests damage the bytes behind it and keep the damage small.
New tests cover group messages, replicas and requests, the pool service's messages and snapshots, and stripe replies. At
30 times their default length they found one panic: a snapshot whose two server lists differ in length. Decoding now
refuses it.
