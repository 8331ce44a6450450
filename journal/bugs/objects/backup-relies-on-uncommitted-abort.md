# A backup answered reads after an uncommitted abort

**Found** by a model's review of lookups at backups, before their release. Real processes have not shown it.

A backup applies records on arrival, and refused only the reads that overlap an intent. An uncommitted abort removes the intent, so the backup
then answered without that write. But a deposed leader can be told "abort" about a commit that its successor has applied (hole 2 in
[cross-group-commit.md](../../cross-group-commit.md)). A backup that is cut off with it would then omit an acknowledged write. The window is narrow, because
a coordinator addresses the leader of its own map, and a leader holds messages from a newer map.

The state now remembers its last epoch at the latest abort. A backup answers only once the committed epoch exceeds that, which proves that a later entry is committed.
After an abort, a group's backups thus answer nothing until two further records arrive. Sending the committed position would save one of them, for 8 more bytes per record.

`a_backup_does_not_rely_on_an_uncommitted_abort` keeps an abort from one backup, and reads at another.
