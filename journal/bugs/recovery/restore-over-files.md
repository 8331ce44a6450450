# A backup that is copied over one server's files stops the pool (open)

**Found by** a model, in a test.

**Symptom.** `cp -a`, `tar x` and `rsync -a` keep the segments from after the backup. With one such server, the pool service does not
start, or groups stay unserved, also after that server's stop. No server exits, and no wrong data was seen.

**Cause,** from reading. The restored superblock and owner pass the history check. Recovery takes the leftover segment with the highest
generation as the log's head, and loads index replicas of the discarded history.

**No fix has been tried.** Segments carry no branch, so telling them from newer, valid state needs another disk format. Ignoring those
replicas would let old disks win.

**Test.** The expected failure `restore_over_files_stops_pool`, which also checks the remedy.
