# Overwritten strings were kept

Found by a model, in a test.

**Symptom.** Twelve puts of one 8 MiB string variable stored 12.2 versions; now they store 1.2.

**Cause.** The search for overwritten units saw only the 16-byte references, not the blobs with the texts.

**Fix.** A handle logs its blobs, and removes one once its own later puts have all the blob's elements.

**Across handles**, the commit reads the visible references and removes every other blob. It does so only if a string variable is not
written exactly once, and there are at most 4 million references, which are 64 MiB. It removes nothing if no blob has 4 KiB of visible text: 40,000
ranks that put one short string would otherwise cost 40,000 deletions.

**Cost.** One log entry per put, up to 262,144 per handle, and one deletion per overwritten blob.

**Tests.** Cases `overwritten_strings_are_kept` and `strings_overwritten_by_other_rank_are_kept`; `test_partly_overwritten_strings_stay_readable`.
