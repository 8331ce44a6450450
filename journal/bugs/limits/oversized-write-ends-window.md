# A write that could not fit its quota ended the history window

**Found by** a model in a test. No release had the bug.

**Symptom.** Live data took 45% of a quota, and overwritten data 1%. After a write of 75% got `NoSpace`, every old epoch gave `EpochReclaimed`.

**Cause.** The [fix for deleted data](deleted-data-fills-quota.md) compared the write only with the whole quota.

**Fix.** Holders and leaders report a refusal, with its size, to one leader per container. That asks every group for the bytes that the
latest state and the pins need, and ends the window only if the write fits beside their sum.

**Rejected.** Adding those bytes to the usage reports, which would change the pool service's log and make every commit maintain them.

**Cost.** Two new requests in wire format 5. While writes are refused below 85% of a quota, each group gets up to four requests per second.
The window stays if a group does not answer, and versions beyond 262,144 examined entries per group count as retained. The estimate assumes
full-width stripes, so a write that misses by less than aggregation's waste budget, about 8% of the retained bytes, still ends the window.

**Tests.** `estimated_retained_bytes_match_the_result_of_aggregation`, and the case `oversized_write_ends_history_window`.
