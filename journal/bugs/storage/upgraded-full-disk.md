# A pool that was upgraded on full file systems does not start a second time (open)

**Found** by a model, as a tester. After the second start, most groups were not served. 0.4.0 has the same fault.

**Cause.** A start never appends to the last segment, whose tail may be torn, so each needs a free one. Directories of earlier releases
have only the spare file. The first start takes it, and compaction frees nothing if the former head is all live. This release allocates
a larger reserve, but cannot on a file system that is already full.

**Considered, and not built.** Appending to the recovered head needs its tail erased durably first. Otherwise a batch behind a torn one,
which has the segment's salt, can become valid again. That changes what recovery may assume after a power loss.

Punching holes in the segments' unused blocks was also considered. After the case's first start, the head had 1,960 to 1,988 KiB of zero
blocks, and one other segment 328 to 680 KiB. A new segment needs 2,048 KiB, so the head alone never suffices, and the process that filled
the file system can take the blocks first.

**Test.** The expected failure `upgraded_full_disk_fails_second_start`.
