# A latest read saw half of a cross-group commit

**Found by** a model, in a test.

**Symptom.** During a rename, one thread found a file under neither name. Ranks that created one directory at once got `ENOENT`.

**Cause.** A participant answered a latest read at its own last epoch, which is below the epoch of a commit that it still holds as an
intent, although other groups already showed that commit. `GetLastEpoch`, from which a read of several groups took its epoch, ignored
intents too.

**Fix.** A latest read sends a new inquiry about each overlapping intent, and takes the group's last epoch only after the answers.
Inquiries carry the leader's configuration and a round number, so a delayed answer does not count. The coordinator confirms its
leadership before it answers "undecided". A read of several groups takes its epoch from latest reads that return nothing,
but overlap the same boxes, or for keys their whole object. The first version overlapped the whole array too. A further test showed that reads then failed while an
unrelated commit's coordinator was unavailable (`unrelated_intent_blocks_latest_read`). Narrowing the keys as well brought the bug back for
listings, which use the epoch of a read of other keys. So beyond two failures, one file's intent can still block lookups of other files.
Only the file system lists at such an epoch, so `Object::get_many` now overlaps just its keys, as a read of one dkey does (`unrelated_intent_blocks_value_read`). Its first round carries those keys.

**Rejected.** The client's seen epoch as the minimum helps only that process. A container in `GetLastEpoch` would make a read wait for
the coordinators of all other arrays.

**Cost.** A latest read that overlaps an intent takes a round trip to the coordinator and a probe round there, and is unavailable while
that group is. The wire format changes.

**Tests.** `a_latest_read_sees_a_commit_that_another_group_has_shown`, and the cases `rename_observed_half_applied`,
`cross_group_write_observed_half_applied`, `concurrent_makedirs_not_found` and `mpiio_concurrent_directory_creation`.
