# A restored tolerance filled two reintegrated servers, and stopped all writes

**Found by** a model's test of the fix that [restores the tolerance of a fault domain](../pool/domain-limit-never-falls.md). Release 0.6.0 did not have the bug.

**Symptom.** One of nine racks of four servers was drained, and the pool was half full. After `pool reintegrate` of two of its servers, each had 1.89 times its share. They filled,
checkpoints got `NoSpace`, and `wait` did not return.

**Cause.** The table returns to two members per domain at any imbalance. A nearly full server asked to be avoided only if an extension had added it, or its peers had more disks.

**Fix.** A server whose count of groups makes the imbalance excessive follows the rule of [an added one](added-server-stops-writes.md). The remaining servers
of a partly failed ninth rack are now avoided too, so that its rebuild ends. A fast rebuild still filled them some seconds before that, in four of five runs. A nearly full server therefore refuses
repaired and moved fragments until it has compared itself with its peers, and for up to 15 s more if it asks to be avoided.

**Rejected.** A capacity check in `pool reintegrate`. It would miss the upgrade, failures and later writes.

**Cost.** While such servers are avoided, stripes are narrower, and those that still need a fragment on them are rewritten.

**Open.** The dead fragments of those rewrites can fill the other servers of a fuller pool, probably because compaction lags. A holder cannot tell these rewrites from aggregation, which must not wait.

The verdict also races with the rebuild: on a loaded host, a remaining server filled first.

**Tests.** The case `partial_reintegration_fills_servers`. `rebuild_fills_ninth_rack` and `nine_racks_fill_remaining_servers` can fail.
