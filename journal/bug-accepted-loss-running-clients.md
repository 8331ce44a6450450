# Clients that ran across an accepted loss got or committed older values

**Found by** a model, as a tester.

**Symptom.** After `pool recover --accept-loss`, an open attempt committed without a finished rank's puts, and an open reader got the
previous step's values for some variables.

**Cause.** Nothing told a running client about the loss. A reader's lease kept the epoch of a deleted checkpoint readable.

**Fix.** The command marks the pool's history as restored. Each server closes its clients' connections when it learns of the mark, which
is before its groups adopt shorter logs, so the next handshake reports it. Then:
- An open attempt cannot commit, as [after a restore](bug-flush-lost-in-restore.md).
- An open checkpoint or snapshot file system verifies after each lookup that its snapshot still exists. A group that lacks the snapshot's
  writes serves only after its deletion. A reader's handle has the mark of its opening, so 0.4.0's handles do not decode.
- A job's next attempt restores its incremental arrays, because the loss can discard another job's beginning and keep some of its writes.

**Rejected.** Refusing every earlier client. A Python process shares its connection, so it could not connect again.

**Cost and limits.** Open attempts also fail if nothing was lost. Readers from before a restore or an accepted loss send one more request per
lookup. A read at an explicit epoch is not verified, because an epoch does not tell when it was obtained. Nor is a commit whose last request is repeated across the command.

**Tests.** `an_accepted_loss_advances_the_restored_version_once`, and the cases `accepted_loss_reaches_connected_clients`,
`accepted_loss_open_attempt_commits_holes`, `accepted_loss_open_reader_mixes_steps` and `accepted_loss_attached_reader_mixes_steps`.
The expected failure `accepted_loss_changes_explicit_epoch` showed the first limit in one of five runs.
