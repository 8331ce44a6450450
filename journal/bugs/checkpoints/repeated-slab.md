# A get left elements unread after a repeated put

Found by a model, in a test.

**Symptom.** A get succeeded and left scattered elements of its buffer unwritten, if other ranks had put one slab twice.

**Cause.** The search for scattered writers ends once the pieces found have as many elements as the selection. Repeated
pieces are recognized by equal patterns, but a shared layout had joined the first with its neighbour, so it counted
twice.

**Fix.** Slabs are joined only in a sequence without repetitions. A get of a disjoint variable also fails if it finds
too many elements.

**Rejected.** Never joining multiplies the steps of every restart, and probing all streams makes scattered restarts
quadratic. Where several streams have one region, the count is still only a lower bound, but no search ends by it.

**Cost.** One hash set per loaded sequence.

**Tests.** Case `repeated_slab_hides_scattered_writers`.
