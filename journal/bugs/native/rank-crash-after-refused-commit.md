# An MPI rank crashed once after a refused commit (open)

**Found** by a model in a test, at ee66275 on a loaded host. Four ranks in C defined 20 incremental variables, one array was deleted,
and the commit was refused. Rank 3 then got SIGSEGV before the next commit. No stack was kept.

**Cause.** Unknown. It may be in the library, Open MPI or the test program. 42 repetitions at a later commit did not crash, so there is no fix or test.
Neither did 198 further refusals with `MALLOC_PERTURB_`.

**Valgrind.** Memcheck 3.19 ran four ranks of the development build through eight refusals, each between successful commits: blocking and shared, with and without a flush,
and with the deletion before and after the puts. It reported no invalid access, and no uninitialized value except one per rank in Open MPI's PMIx. It serializes threads,
so it does not exclude a race. The library first needed [a fix](valgrind-crash.md) to run under it, whose cause cannot occur without it.
