# One of several possible bases counted as an ancestor

**Found by** a model, in a test. A run had steps 10 and 20. A job opened 10, committed 30 and 40 without the incremental variable,
and repeated 30 with it. That continued from 20.

**Cause.** The search of the ancestors accepted the default base as soon as one path reached it, and an ambiguous step always lists its default base.

**Fix.** Past an uncertain base, every path must reach the default base, unless no possible base has incremental variables.
Overlapping predecessors alone do not make a base uncertain.

**Cost.** Such a step must name its base.

**Test.** The case `possible_base_counts_as_ancestor`.
