# Old index replicas rolled a group back

**Found** as a recorded limit, and reproduced by a model, in a test.

**Symptom.** With two old disks and both other replicas down, or four old disks, reads returned older values, and the current replicas
were deleted when they returned.

**Cause.** The only evidence outside the replicas was the newest snapshot's epoch.

**Fix.** Leaders report their committed log position to the pool service. A failover without a surviving replica refuses a shorter log,
until a longer one returns or `pool recover --accept-loss` clears the positions. Found by reading: a group's quota usage froze after its
position went back, so a failover now resets the position in the usage table.

**No complete fix exists** without a fifth synchronous copy of every write: two old logs equal those after a power loss from which two
servers never return, and that group must serve. A fifth copy only moves the limit. Disks that lack only the writes since the last
report and the last snapshot stay undetected: 2 s, or 20 ms per server. `old_disks_lack_unreported_write` shows it.

**Cost.** One Raft entry per interval for each target whose groups are written, and one lookup per target at a restart.

**Tests.** `old_disks_do_not_replace_a_reported_log`, `usage_follows_a_group_whose_new_leader_has_a_shorter_log`, and the cases
`old_index_replicas_roll_back` and `accepted_loss_serves_old_index`.
