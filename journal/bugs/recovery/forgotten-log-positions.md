# An accepted loss ended the detection of old disks for idle groups

**Found by** a model, in a test of [the reported log positions](old-index-replicas.md).

**Symptom.** Long after a `pool recover --accept-loss` that lost nothing, an idle group with two old disks and two absent replicas served an old value.

**Cause.** The command clears the positions of all groups, and a leader reported only a changed position.

**Fix.** The command issues a map version, and serving leaders report again after every new map. They ignore confirmations of earlier requests.

**Rejected.** Periodic reports make an idle pool write. Keeping the positions of groups whose replicas the map shows as up fails after a
forced start, when the map is outdated.

**Cost and limits.** One Raft entry per leading target after a map change, at most once per report interval. For that interval after
the command, old disks stay undetected.

**Tests.** The case `accepted_loss_forgets_idle_groups`.
