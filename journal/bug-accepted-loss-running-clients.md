# Clients that run across an accepted loss get or commit older values (open)

**Found by** a model, as a tester. After `pool recover --accept-loss`, an open attempt committed without a finished rank's puts, and an
open reader got the previous step's values for some variables.

**Cause,** from reading. `resume_service` starts no restored branch, which a commit would detect. An adoption compares its logs with
snapshots, but not with leases.

**No fix has been tried.** Marking the branch as restored may end both kinds of client.

**Tests.** The expected failures `accepted_loss_open_attempt_commits_holes` and `accepted_loss_open_reader_mixes_steps`.
