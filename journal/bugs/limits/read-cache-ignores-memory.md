# The capacity of a read cache ignored the server's memory

**Found** by reading the code.

**Symptom.** Each target could keep 128 MiB, whatever the server's memory and count of targets.

**Cause.** The share of the memory bounded only the growth beyond the capacity.

**Fix.** It bounds the capacity too, down to 8 MiB.

**Cost.** With under 768 MiB of memory per target, the cache can be smaller, so shared fragments may be read more often. That was not measured.

**Test.** `the_memory_limit_bounds_the_capacity`.
