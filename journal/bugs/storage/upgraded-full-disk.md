# A pool that was upgraded on full file systems did not start a second time

**Found** by a model, in a test. After the second start, most groups were not served. 0.4.0 has the same fault.

**Cause.** A start never appends to the last segment, whose tail may be torn, so each needs a free one. Directories of earlier releases
have only the spare file. The first start takes it, and compaction frees nothing if the former head is all live. This release allocates
a larger reserve, but cannot on a file system that is already full.

**Fix.** A start that finds no free segment continues in the recovered head. It first erases the head's summary durably. Its first batch follows
every valid one and the watermark, so no old batch can become valid again. A later recovery takes a torn batch for a durable one once another follows it, so
that first batch overrides the torn one's replica changes and repeats the states of all replicas.

**Rejected.** Punching holes in the segments' unused blocks. After the case's first start, the head had 1,960 to 1,988 KiB of zero
blocks, and one other segment 328 to 680 KiB. A new segment needs 2,048 KiB, so the head alone never suffices, and the process that filled
the file system can take the blocks first.

**Tests.** The case `upgraded_full_disk_fails_second_start`, and `starts_without_a_free_segment_continue_the_head_across_power_losses`.
