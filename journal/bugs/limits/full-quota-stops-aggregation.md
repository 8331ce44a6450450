# A full quota stopped aggregation

**Found by** a model in a test, after [holders began to check quotas](refused-writes-fill-pool.md).

**Symptom.** A container at its quota never freed partly punched stripes. Writes got `NoSpace`, and `wait` timed out.

**Cause.** The servers' own rewrites stated their size like a client's write, so holders refused them.

**Fix.** A session with the server credential states no size. That also covers the rewrites of rebuild.

**Rejected.** Exempting `store_stripe`, which a client's session can call too.

**Cost.** A container exceeds its quota by the rewrites in progress, as in 0.4.0.

**Tests.** The cases `full_quota_stops_aggregation`, `full_quota_stops_rebuild` and `full_quota_blocks_widening`.
