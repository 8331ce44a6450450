# Old voters started a pool service

**Found** by a model, in a test. The first variant was a recorded limit.

**Symptom.** Two old disks, two voters that had been down and a late fifth lost an acknowledged container. Two replaced voters and one
old disk formed a second service, and the current servers exited. A stale voter converted a minority of the pool to a new disk format.

**Cause.** Voters certified their own log and membership: any majority sufficed after 5 s. The only outside evidence was a map's log
index, which a deposed leader's uncommitted entries also reach, and a failed store of that map was never repeated.

**Fix.**
- A change is acknowledged once every voter has it, except those that the log marks as down or, after 2 s, as lagging
  (`leader/replication.rs`). If two are marked, a start needs the other three, so two old disks leave a current one.
- A start needs answers from over half of the servers, and at least six or all but two (`raft/survey.rs`).
- Every server stores its catalog, and the term and index of the entries behind its map and catalog. A start waits for a log that has
  them, and every failover and container that an index replica shows. A failed store is repeated, and so is one that raced with a move to another disk.
- Versions are compared together with their leader's random branch id, so equal numbers of two histories no longer match. A server
  whose state the service does not continue exits.
- Servers that wait for an upgrade exchange their maps and memberships. They follow three converted servers or a registered one,
  and no longer any single one, which may have converted only because its superblock was damaged.
- `pool recover --accept-loss` ends these waits.

**Rejected.** A longer grace period only moves the limit. Without the lagging mark, one broken link between two voters stops all changes.

**No fix exists** if all that answer have the same old state: two old disks from before two others failed, in a pool of five. Their
disks equal those after a power loss from which the fifth never returns, and that pool must start. The fifth exits when it returns.
The same holds for one marked voter, two old disks and two missing voters. `old_quorum_serves_old_catalog` shows it.

**Cost.** A snapshot, checkpoint or failover waits for the slowest of five voters instead of the third, and up to 2 s once for a silent
one. A slow voter is therefore replaced. Each server rewrites its catalog up to 3 s after such a change. Not measured.
A pool of five whose servers crash one after another marks the first two, and needs the other three to start.
After a [clean stop](sequential-stop.md) it needs two of those.

**Tests.** `nodes: old_state::`, `pool_service_files_that_are_older_than_the_indexes_need_consent`, and the cases `old_voters_lose_container`, `one_old_disk_revives_replaced_voters`,
`deposed_leader_log_revives_old_voters`, `recover_accepts_deposed_leader_log`, `stale_voter_converts_minority`,
`damaged_superblock_converts_minority` and `failed_map_store_is_not_retried`.
