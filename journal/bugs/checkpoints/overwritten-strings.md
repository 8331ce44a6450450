# Overwritten strings were kept

Found by a model, in a test.

**Symptom.** Twelve puts of one 8 MiB string variable stored 12.2 versions; now they store 1.2.

**Cause.** The search for overwritten units saw only the 16-byte references, not the blobs with the texts.

**Fix.** A handle logs its blobs, and removes one once its own later puts have all the blob's elements.

**Rejected.** For overwrites across handles, the commit would have to read every reference. Those strings stay until their
checkpoint is deleted (expected failure `strings_overwritten_by_other_rank_are_kept`).

**Cost.** One log entry per put, up to 262,144 per handle, and one deletion per overwritten blob.

**Tests.** Case `overwritten_strings_are_kept`; `test_partly_overwritten_strings_stay_readable`.
