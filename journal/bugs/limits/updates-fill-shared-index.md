# A container with a quota exhausted the index memory or the log space with other updates

**Found** by a model's test of shared pools.

**Symptom.** Rollbacks, replacements of values that snapshots keep, or punches took the usage to 125-130% of `index_memory`. Values of 2 KiB under a quota
of 1 MiB filled servers of 128 MiB. Another container's checkpoint then failed with `NoSpace`.

**Cause.** The [share](values-fill-shared-index.md) refused only new data, and only for memory.

**Fix.** One rule for both resources (`crates/group/src/leader/shares.rs`). Above its share, a container's update is admitted if the index predicts no growth
beyond the history window (`crates/index/src/growth.rs`), or from an allowance of 32. Splits and rollbacks, which can add much at once, may take the
usage only to seven eighths. A target reports its log space as `Scarce` once that has a third of what fragments leave. The three memory cases end at 75-81%.

**Rejected.** The rules of an exhausted reserve: they count every replacement, so the 33rd directory time or lease renewal would fail, and with it the
removal of a tree. A share of half of the group's index: it refuses a small container in a group where it is alone.

**Cost.** Above its share, a container's rollbacks and splitting punches can fail. In a pool that fragments have almost filled, its writes end when
about six times the size of the logs is left.

**Deletions** are never refused, and add a tombstone or an expiry per entry. While a snapshot kept those entries, that took the usage from three quarters to
149%, and stopped the other containers. Admission now ignores what such records of containers with a share add beyond three quarters. The worst usage stays
the same: the admitted entries, and the records of their deletion. Charging each entry for its deletion in advance was rejected, because by calculation it
lowers the documented three quarters to under a half for small values.

**Tests.** The cases `rollbacks_fill_shared_index`, `value_updates_fill_shared_index`, `punches_fill_shared_index`, `snapshot_deletions_fill_shared_index` and `values_fill_shared_log`;
`above_its_share_a_container_changes_only_what_adds_no_index` and `scarce_log_space_of_any_replica_refuses_only_a_container_with_a_quota_above_its_share`.
