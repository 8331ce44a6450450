# Old versions of an often overwritten region filled a quota

**Found by** a model in a test. No release had the bug.

**Symptom.** 4,000 overwrites of one 16 KiB region took 55% of a quota. A write of 60% got `NoSpace`, and the history window stayed.

**Cause.** The [estimate of the retained bytes](oversized-write-ends-window.md) searched for the pieces of each extent, and each search
examined all older versions of the region. About 724 versions exhausted its budget, and all later ones counted as retained.

**Fix.** One pass counts each extent's unpinned pieces. An extent without other references needs no search. The others share one search per chunk.

**Cost.** Each of the two passes may examine 262,144 entries.

**Tests.** `estimated_retained_bytes_exclude_all_versions_of_an_overwritten_region`, and the case `overwritten_region_fills_quota`.
