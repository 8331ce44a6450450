# The credential of a deleted container stored fragments

**Found by** a model's test of shared pools.

**Symptom.** After the deletion of a container with a quota of 16 MiB, eight refused writes stored 384 MiB until they expired.

**Cause.** Holders checked only the quota, which the deletion had removed.

**Fix.** Holders refuse a client's fragment for a deleted container with `NotFound`, before its payload is sent.

**Test.** The case `deleted_container_stores_fragments`.
