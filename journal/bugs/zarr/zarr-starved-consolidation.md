# An appender starves a consolidation that outlasts the history window (open)

**Found** by a model, in a test. With 1,500 arrays, a window of 1 s and two appends per second, a consolidation had no result after 122 s.
URLs have this bug since [their consolidation is conditional](zarr-url-consolidation.md).

**Cause.** The pass at one epoch gets `EpochReclaimedError`. The fallback requires every member's document to be unchanged, so each pass conflicts.

**Rejected** without a trial. With conditions only on the written keys, the fallback could store shapes from before and after one dataset append.

**Test.** Expected failure: `test_consolidation_beyond_the_history_window_finishes`.
