# A reader waited for a paused reader

**Found by** a model, in a review.

**Symptom.** A get of a variable with a deferred directory took up to 2 s longer beside a paused reader.

**Cause.** A builder held a [claim](../../index-shards.md) on its index shard, and other readers polled until that expired.

**Fix.** There are no claims. A reader builds a missing shard at once, and stops if a stored copy appears. From its second miss
on, it first builds one random shard that is missing, so ranks in lockstep still divide the work. One conditional write selects
which of the concurrent builders stores a shard. The others keep theirs in memory.

**Rejected.** Building the shards in the commit would add about 190 CPU s to a checkpoint of 40,000 ranks with 400 decompositions.

**Cost.** Each rank of such a restart builds about three shards or more, where the whole job built each once. One takes 1.3 s and 267 MiB at
40,000 writers, and reads from every stream. This is an estimate; no large restart was measured.

**Tests.** `readers_build_only_the_shards_that_they_need_despite_killed_builders_or_missing_rights`, and the case
`paused_reader_delays_other_reader`.
