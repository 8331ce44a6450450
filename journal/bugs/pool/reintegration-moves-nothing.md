# A reintegrated server got no fragments back

**Found by** a model's test of the standing substitutes, before any release.

**Symptom.** Data was written during one server's maintenance window. After `pool reintegrate`, that server stored 0 MiB beside a mean of 9 MiB.

**Cause.** Fragments left substitutes only if one of them had half of a member's share. Those of one member are spread over up to 18.

**Fix.** The leader also vacates the substitutes when a member has been reintegrated or has lost its slot, and at the start of its term. That also refills a server after a short outage.

**Rejected.** Vacating for any member with under half of its share. It misses a server that has older data, and undoes the writers' moves away from a busy one.

**Cost.** After a return or a failover, the fragments that writers have moved in the affected groups are copied too. These moves yield to clients.

**Tests.** The case `reintegration_leaves_server_empty`, and `only_a_return_or_a_reintegration_reassigns_a_slot`.
