# A delayed append left the modification time unchanged

**Found by** a model's review of [the order of modification times](modification-time-order.md), with a delayed request.

**Symptom.** Two hosts appended to one file. The second append changed the size and kept the time that a reader had seen after the first, so `make` and `find -newer` missed it.

**Cause.** After a conflict, an append or a truncation kept any time that had been stored since its previous attempt, as a sync does. A sync's writes precede that time, but an append's bytes follow it.

**Fix.** Every attempt stores a time above the one that it has read. The first three require that one to be unchanged. A condition in all attempts was rejected, because syncs could starve the call.

**Limit.** After three conflicts, a concurrent sync's time can be replaced by one that is earlier by the delay of one commit.

**Tests.** `delayed_append_keeps_time`.
