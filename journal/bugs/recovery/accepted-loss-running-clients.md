# Clients that ran across an accepted loss got or committed older values

**Found by** a model, in a test.

**Symptom.** After `pool recover --accept-loss`, an open attempt committed without a finished rank's puts, and an open reader got the
previous step's values for some variables.

**Cause.** Nothing told a running client about the loss. A reader's lease kept the epoch of a deleted checkpoint readable.

**Fix.** The command marks the pool's history as restored. Each server closes its clients' connections when it learns of the mark, which
is before its groups adopt shorter logs, so the next handshake reports it. Then:
- An open attempt cannot commit, as [after a restore](flush-lost-in-restore.md).
- An open checkpoint or snapshot file system verifies once that its snapshot still exists. That covers a restore, which groups do not
  notice. A reader's handle has the mark of its opening, so 0.4.0's handles do not decode.
- A job's next attempt restores its incremental arrays, because the loss can discard another job's beginning and keep some of its writes.

A group that adopts restarted logs after the command stores the epochs between its last one and the restart, and refuses reads at them
with `EpochReclaimed`. The snapshots that remain are below that range. The ranges are an optional suffix of the image's header.
It also refuses to close such an epoch. A third test had shown that a commit or snapshot could otherwise succeed at one, and be unreadable.

**Rejected.**
- Refusing every earlier client. A Python process shares its connection, so it could not connect again.
- Only the client's verification, after each lookup. A second test showed that it missed Zarr stores and readers that opened between
  the command and the deletion, and that every read of an intact checkpoint needed the pool service.
- Ending the range at the adoption. It would include a checkpoint whose commit waits for the group.

**Cost and limits.** Open attempts also fail if nothing was lost, and a group that waited for another reason also stores a range. The
latest epoch of an idle group can be in another's range until the next snapshot, as it can be below a horizon. Reads of the latest state restart then.

**Since 0.6.0** the command deletes all commit candidates (`no_promotion_spans_an_accepted_loss`), groups refuse the epochs that a
[restore](../../restore.md) discarded, and a snapshot whose proposed epoch is refused starts again.

**Open.** A read at an explicit epoch returns older values from old disks that lack only unreported writes (`old_disks_lack_unreported_write`).
A reader can read such old disks if its snapshot was [deleted before they started](deletion-accepts-old-disks.md).
A group cannot tell whether it lost writes, so it also refuses intact epochs (`lossless_recovery_refuses_history`). No rule can avoid that: an idle group's replicas equal
old copies that lack one later write, and with those a read at such an epoch would be wrong (`accepted_loss_changes_explicit_epoch`).

**Tests.** `an_accepted_loss_advances_the_restored_version_once`, `an_accepted_loss_makes_only_the_lost_epochs_unreadable`, and the cases
`accepted_loss_reaches_connected_clients`, `accepted_loss_open_attempt_commits_holes`, `accepted_loss_open_reader_mixes_steps`,
`accepted_loss_attached_reader_mixes_steps`, `commit_promotes_lost_epoch` and `accepted_loss_changes_explicit_epoch`.
