# A rollback made a live Zarr array garbage of an unfinished deletion

**Found** by a model, in a test. After a killed deletion, an upload below it, a snapshot and a rollback, the uploaded array read as missing, and the next write removed it.

**Cause.** A rollback gives the marker and all keys one epoch, and every key that was not newer than the marker was garbage.

**Fix.** A node whose document has the marker's epoch is live. Other keys of that epoch are garbage only if they have the name of a chunk or document.

**Limit of that fix.** The order of the writes is lost, so a later file with such a name outside any node is still removed. Nodes whose documents exceeded the deletion's first commit
now stay, with all their chunks; the fix remains because the earlier fault lost data. Keeping all keys would give new arrays the deleted chunks.
A list of keys in the marker would be unbounded, and would match those of a restored array.

**Also.** A recursive `put` below a marker raised in an fsspec transaction. It now removes the garbage outside the transaction.

**Tests.** `test_rollback_keeps_files_added_after_a_deletion`, `test_deletion_is_finished_after_a_rollback`, `test_upload_in_a_transaction_omits_deleted_chunks`.

**Replaced** by the [atomic deletion](../../zarr-atomic-deletion.md), which has none of these filters and limits. Its tests include `test_rollback_keeps_the_scope_of_a_deletion`.
