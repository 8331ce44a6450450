# The deletion of a new incremental array lost puts

**Found by** a model, in a test. `array delete` removed the array of a new incremental variable between two ranks' definitions.
The checkpoint committed `[0, 7]` instead of `[7, 7]`.

**Cause.** The second rank created the array again, and the commit compared the identity of only inherited arrays.

**Fix.** A rank that finds no array records the id of the created one in the attempt's object. The commit fails with `NotFound`
if its snapshot has another array of that name.

**Rejected.** Ids in the flush records would change their encoding, and add to every flush of every rank.

**Cost.** One lookup and one put for each rank that finds no array, and two reads in a commit with new incremental variables.
Defining new incremental variables took 1.2 to 1.9 times as long, on a loaded host.

**Second fix.** The creation and the record were two requests, so a rank that died between them left an array without a record. They are now one transaction.

**Test.** The case `deleted_new_incremental_array_loses_puts`, and `array_and_its_record_are_created_at_one_epoch`.
