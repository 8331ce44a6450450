# Writes went to a file that had been replaced

**Found by.** A model, by reading; reproduced by a model in a test.

**Symptom.** A tool renamed identical copies over the segments of running servers. A later write was acknowledged, and
was gone after a restart.

**Cause.** The writer keeps the head open, while reads and recovery open it by name. The superblock and the Raft log had
the same mistake.

**Fix.** After each `fdatasync`, and before the acknowledgment, the writer compares the name's inode with its own. If
they differ, it copies its open file back under the name.

**Rejected.** Failing the disk, which stops every server that the tool visits. Only starting a new segment, which loses
the batches between the tool's copy and its rename.

**Cost and limits.** Two `stat` calls per `fdatasync`. An outdated copy that replaces a file after its last write is
ordinary damage.

**Tests.** Case replaced_head_segment_loses_writes. `writes_survive_the_replacement_of_the_head_by_an_older_copy`,
`appends_survive_the_replacement_of_the_file_by_a_copy`.
