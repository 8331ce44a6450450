# A killed writer's last bytes kept an earlier copy's time

**Found by** a model's test of a documented limit.

**Symptom.** Two acknowledged overwrites 1 s apart had the same size and modification time after their mount was killed, so `rsync` skipped the second.

**Cause.** One stored time covered 2 s of writes, and only the sync stored another.

**Fix.** That time is marked as unsynced, in a variant that format 7 appends. If it is still there after 3 s, readers report it as 2 s later. A commit that outlasts
the interval stores another time before it returns. A creation's time covers only writes that extend the file.

Reporting the current time during the interval was rejected, because every `stat` would differ. The data's newest epoch changes with a rollback, and no query returns it.

**Cost and limit.** An overwrite within 2 s of a creation costs one more commit. The time of an idle, unsynced file changes once. Another handle's sync or append replaces the mark
(`killed_mount_hides_write_after_other_sync`), and attached handles store none. A count of writers in the value would make all ranks of a shared file conflict.

**Tests.** `killed_mount_hides_later_write` and `killed_mount_hides_overwrite_of_new_file`.
