# A backup that is copied over one server's files stopped the pool

**Found by** a model, in a test.

**Symptom.** `cp -a`, `tar x` and `rsync -a` keep the segments from after the backup. With one such server, the pool service does not
start, or groups stay unserved, also after that server's stop. No server exits, and no wrong data was seen.

**Cause,** from reading. The restored superblock and owner pass the history check. Recovery takes the leftover segment with the highest
generation as the log's head, and loads index replicas of the discarded history.

**Fix.** No other disk format was needed. A directory's owner is durable before any write of a process, and a replica names its server's incarnation. So a replica of a later
incarnation than the stored map's, beside owners that are no newer than that map, shows mixed files. That server's replicas are then no evidence for the voters or for `pool recover`.
If the pool service has never issued that incarnation, it refuses the registration with the cause and the remedy. Otherwise only the small files were old, and the server joins.

**Limits.** Leftover segments without an index replica are not noticed. Their fragments are garbage.

**Test.** `restore_over_files_stops_pool`.
