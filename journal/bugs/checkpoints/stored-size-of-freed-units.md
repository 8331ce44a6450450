# The stored size counted freed units

**Found** by a model's test of the clients. Five puts of the same 24 MiB were listed as 120 MiB.

**Cause.** The commit added the whole length of every stream that has a live piece.

**Fix.** It subtracts the stored bytes of the freed ranges, for which it reads the block index of each compressed stream that has any. Scaling by the count of freed
units would need no read, but is wrong by any factor if zeros are overwritten. A stream stores only the sum of each variable, so `load_stored_sizes` also reads the
piece table of such a stream, and subtracts the stored bytes of each variable's freed ranges.

**Tests.** `stored_size_counts_freed_units` and `test_stored_sizes_omit_freed_units`.
