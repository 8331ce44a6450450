# The stored size counted freed units

**Found** by a model's test of the clients. Five puts of the same 24 MiB were listed as 120 MiB.

**Cause.** The commit added the whole length of every stream that has a live piece.

**Fix.** It subtracts the stored bytes of the freed ranges, for which it reads the block index of each compressed stream that has any. Scaling by the count of freed
units would need no read, but is wrong by any factor if zeros are overwritten. The sizes per variable still count all puts, because a stream stores only their sums.

**Test.** `stored_size_counts_freed_units`.
