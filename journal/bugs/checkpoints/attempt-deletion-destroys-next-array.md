# The deletion of an attempt removed the next attempt's arrays

**Found by** a model, in a test. The deletion of an open attempt was suspended, and the attempt committed. The deletion resumed between two ranks' puts
of the next attempt's new incremental variable, which committed `[0, 7]` instead of `[7, 7]`.

**Cause.** The deletion's token passes the fence of the attempt's own commit. It relied on the next beginning to raise the fence, which does not happen
after a commit without incremental variables.

**Fix.** The deletion uses the attempt's own token. If that is fenced, it removes only arrays that it has listed while the attempt was still open.
The next beginning raises the fence if there are any.

**Rejected.** Raising the fence at every beginning adds a commit across groups to each checkpoint.

**Cost.** Three more requests to delete an attempt with incremental variables whose job died in its commit.

**Test.** `suspended_deletion_of_an_attempt_keeps_the_arrays_of_the_next_one` suspends the deletion after each reply.

**Related.** `array delete` between two ranks' definitions [had the same effect](../incremental/deleted-new-incremental-array-loses-puts.md).
