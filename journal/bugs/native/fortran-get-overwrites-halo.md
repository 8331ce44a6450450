# A Fortran get overwrote elements outside its selection

**Found** by a model, in a test. Threads that got disjoint blocks of a default `logical` or non-contiguous array undid each
other.

**Cause.** The module copied the whole temporary back.

**Fix.** It copies back only the box of `memory_start` and `count`, at the cost of one offset per row. A lock would not protect
the program's own stores.

**Test.** fortran_threads_get_logical_blocks.
