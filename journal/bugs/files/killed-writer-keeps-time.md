# A killed writer's last bytes kept an earlier copy's time

**Found by** a model's test of a documented limit.

**Symptom.** Two acknowledged overwrites 1 s apart had the same size and modification time after their mount was killed, so `rsync` skipped the second.

**Cause.** One stored time covered 2 s of writes, and only the sync stored another.

**Fix.** That time is marked as unsynced, in a variant that format 7 appends. If it is still there after 3 s, readers report it as 2 s later. A commit that outlasts
the interval stores another time before it returns. A creation's time covers only writes that extend the file.

Reporting the current time during the interval was rejected, because every `stat` would differ. The data's newest epoch changes with a rollback, and no query returns it.

**Second fix.** Another handle's sync, append or truncation replaced the mark. The value now lists up to 16 marks, each with its writer's random id. Every update
already had a condition on the value, so it carries the unexpired marks over without a further request, and a sync removes only its own. A count of writers would make
all ranks of a shared file conflict. Instead, a writer that loses a conflict, or finds the list full, stores one mark without an id. That only expires, and serves all who began before it.
An append or a truncation that has dropped its condition on the time, after three attempts, stores such a mark too.

**Cost and limit.** An overwrite within 2 s of a creation costs one more commit. The time of an idle, unsynced file changes once, and so can that of a file whose updates have conflicted.
An explicit time, as from `touch`, removes these marks, because it must not change by itself. An append without the condition can replace a mark that is over 1 s younger than its own.

**Attached handles** store no time, so their overwrites kept it until the exporter's next sync. An export now stores a mark that does not expire. Beside it, a reader asks the
data's groups for the epoch of their last write, with a new query, and reports that epoch's time if it is above the stored value's. A backup stores that time, without the mark,
because a restore gives the data new epochs.

| option | why it was rejected, by reading |
|---|---|
| Marks by the attached handles | Each of 40,000 ranks would read one key every 2 s, and ranks in step would all try to replace it. |
| An exporter that renews its mark | The time would change without writes, and not after the exporter's close or failure. |
| The data's epoch for every file | Restored files, also those of earlier releases, would get the time of the restore. |

Writers pay nothing, and the export of a new file one commit. A `stat` of an exported file has a second round of requests, and a backup one per such file. A query of the size has none.
A rollback gives the value the data's epoch or a higher one, so it restores the stored time.
An incremental backup has the time only if the value has changed since its base.

An explicit time at first removed the export's mark too. It is now stored as `ExplicitExported`, which holds until the data has a higher epoch. That write's time replaces it,
also one in the future. An explicit time, and an append after three attempts, have no condition on the old time, so they could still replace a mark that they had not read.
The commit that adds the mark therefore also puts the file's record, on which both have a condition. A condition on the time was rejected, because appends could starve a `touch`.

**Tests.** `killed_mount_hides_later_write`, `killed_mount_hides_overwrite_of_new_file`, `killed_mount_hides_write_after_other_sync`, `killed_mount_hides_write_after_other_append`,
`attached_writer_keeps_modification_time`, `attached_write_time_is_stable`, `attached_write_keeps_explicit_time` and `attached_writes_replace_a_time_that_was_set_during_the_export`.
