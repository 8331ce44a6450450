# An MPI rank crashed once after a refused commit (open)

**Found** by a model in a test, at ee66275 on a loaded host. Four ranks in C defined 20 incremental variables, one array was deleted,
and the commit was refused. Rank 3 then got SIGSEGV before the next commit. No stack was kept.

**Cause.** Unknown. It may be in the library, Open MPI or the test program. 42 repetitions at a later commit did not crash, so there is no fix or test.
