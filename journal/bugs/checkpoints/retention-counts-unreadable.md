# Retention deleted the last readable checkpoint

**Found** as a recorded limit, and reproduced by a model, in a test.

**Symptom.** A reader had kept step 1 past the commit of step 2. Three servers then failed, which lost only step 2. The next beginning deleted step 1.

**Cause.** Retention counted every complete checkpoint. Only a commit asked [what the pool knows](../../unreadable-data.md), and only of its own.

**Fix.** A beginning, `set_retention` and the end of an import ask for the unreadable objects of the newer checkpoints before they delete anything, and those checkpoints
supersede none. That is one unlogged request per group, and only if a deletion is due. A commit needs none, because it has just checked its own checkpoint.

**Not fixed.** Corruption that nothing has read, in more fragments of a stripe than it has parities. Holders verify each fragment's checksum on arrival, so only a read of
the disks can find it: 135 TB per checkpoint of the main job. Before the commit that would about double the checkpoint's time. After it, retention would need the space of one more checkpoint
until the read ends, which `set_retention(2)` already gives. A failure just after any check is undetectable.

A prototype committed, ran `checkpoint verify`, and applied retention only if that succeeded. It kept step 1 when the disks were damaged before the commit. With the same damage
just after the verification, it deleted step 1, and step 2 was unreadable. So the read only moves the window by the duration of one checkpoint. It took 0.7 to 1.2 s beside the 1.6 to 1.7 s
of writing 256 MiB, in three runs of the development build on a loaded host. In the main job one process cannot read 135 TB, and its ranks have returned to their computation. It was not adopted.

**Tests.** The case `retention_keeps_last_readable_checkpoint`, and the expected failure `retention_trusts_unread_corruption`.
