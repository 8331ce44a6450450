# An inherited variable lost values under the same name

Found by a model, in a test.

**Symptom.** After `array delete RUN/incremental/NAME` during an attempt, the checkpoint had zeros. Omitting the attribute
`_FillValue` changed never-written elements from -999 to 0.

**Cause.** The commit skipped all checks for an array with an inherited name, and nothing compared the attribute with the
base's.

**Fix.** The beginning records the arrays' object ids and their sources' fill values. If either differs at the commit, no
element may be unwritten.

**Rejected.** Reading the sources at the commit fails if they were deleted meanwhile. Inheriting the attribute would differ
from `fill_value`, which must be repeated.

**Cost.** A beginning with incremental variables lists the arrays again, and reads each source's manifest. Deleting an array
that the attempt itself created, between the puts of two ranks, is still detected only by the coverage rule.

**Tests.** Cases `deleted_incremental_array_commits_zeros` and `incremental_fill_attribute_changes_values`.
