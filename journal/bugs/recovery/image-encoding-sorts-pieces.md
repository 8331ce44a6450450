# The encoding of an index spent most of its time in a sort

**Found by** a profile of `drain_copies_index_without_service`, whose longest write took 0.6 to 0.7 s of its timeout of 1 s, and up to 0.9 s on contended cores.

**Cause.** An image lists each chunk's pieces in order, so that it does not depend on the tree's shape. One sort of all pieces, through pointers, took about 55% of the 340 ms for 800,000 extents.
The group stalls for that time, at a backfill and at each replica's compaction.

**Fix.** Each leaf is sorted by itself. The leaves of a byte array's latest pieces are in order, so the final sort then only verifies that. The image has the same bytes.
The backfill's encoding took 150 ms, in a build with less optimization.

**Still open.** The stall remains proportional to the entries that are not archived, and other trees still need the sort. An encoding on another thread needs a cheap snapshot of the index.
Shared nodes would give that for the trees, but not for the tables of stripes and values. It was not built.

**Tests.** The tests that compare the images of equal indexes, and the case above. None asserts the speed.
