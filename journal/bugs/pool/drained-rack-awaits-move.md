# `status` announced a move into a drained rack

**Found by** a model's test of the fix that [restores the tolerance of a fault domain](domain-limit-never-falls.md). Release 0.6.0 did not have the bug.

**Symptom.** One of nine racks was drained and then stopped. `status` said that groups had too many members in one domain, and that `wait` would return once they had moved. They never did.

**Cause.** A drained server that stops is `Down` in the map. Only the pool service knows that it is drained, so the client counted it among the servers that allow the tolerance.

**Fix.** A `Down` server counts only if it has a slot in the table.

**Test.** The case `drained_rack_awaits_impossible_move`.
