# Beside down servers, one change of the table replaced several index replicas

**Found by** the planner's test of arbitrary histories.

**Symptom.** A group lost two or three of its replicas in one map, or got a leader without the index, and did not serve while it copied that.

**Cause.** The members that act for down or slow replicas are the next ones in the row, whose order a change can alter. And a new replica leads if those before it are down.

**Fix.** The planner computes the layouts that its change gives. A row that would gain too many replicas, or such a leader, names its active replicas instead.

**Failed attempt.** That alone did not converge: the next change gave the replicas back to the down servers, and the one after it took them again. So a down or slow server gains no index replica.
Each repair then removes such replicas for good, which bounds their count.

**Cost.** Index replicas are balanced over a down server only after its return. If all remaining replicas are returning, a new one still leads.

**Test.** `a_change_beside_down_servers_replaces_one_replica`.
