# Reading each variable's attributes took quadratic time

**Found** by a model, in a test of limits. Three attributes of each of 4,000 variables took 3.4 s, and those of 40,000 over 80 s.

**Cause.** `epochstore_find_attribute` searched the list of all attributes. So did Fortran's `epochstore_list_attributes`. `epochstore_find_variable`, Python's `len` and
failed lookups of a checkpoint, and the fill values of a batch of definitions each searched all variables.

**Fix.** Each uses a hash table. Fortran gets one variable's attributes from `epochstore_select_attributes`. The 40,000 variables now take 0.7 s, with the verification of their elements.

**Test.** `api.c` and `api.f90` check the results. No test asserts the time, which is that of the phase `verify` of `EPOCHSTORE_ALL_RANKS_DEFINE=1 bench/run ranks --servers 6 --ranks 2 --workload columns --piece-bytes 384 --attributes 3 --variables 40000 --limit none`.
