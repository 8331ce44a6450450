# Container ids were reused

**Found** by a model, in a test.

**Symptom.** After a restore of all servers, a second format with the same key, or a lost catalog change, the next container got
an earlier one's id. It inherited that container's data, and the old credential could read and write it.

**Cause.** Ids were consecutive, and the counter went back with the state.

**Fix.** A log can go back only while there is no leader. Each leader logs a random *branch* id (`pool/src/state/history.rs`), and
its first container skips a random count of ids, up to 1/1024 of those that remain: four million at first. Entries of format 4
precede the first branch, and replay with their original ids.

**Rejected.** Unordered random ids: servers and group logs treat an absent id below `last_container` as deleted, so a server with
a stale catalog would delete a new container's data. A random step for every id exhausts 32 bits. Ids from the clock collide
after a burst of creations or with a wrong clock.

**Cost.** L lost and M new containers overlap with a probability of about (L + M) / 4,000,000. That doubles after each 1,400
leaders that create a container.

**Tests.** `branches_of_one_state_share_no_container_id_and_verify_only_their_own_versions`, and the cases
`restored_pool_redirects_old_handles`, `restored_pool_reuses_container_ids`, `lost_container_id_is_reused` and `reformat_revives_credentials`.
