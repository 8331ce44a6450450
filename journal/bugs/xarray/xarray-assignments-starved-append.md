# Assignments starved an xarray append

**Found** by a model, in a test. Beside two assignments per second to the last, partial chunk of one variable, an append had not returned after 60 s.

**Cause.** The conditional update of that chunk stayed buffered for up to 1 s, and assignments ignore the shape marker.

**Fix.** After two conflicts, the append commits each conditional update at once.

**Cost.** Such an attempt makes one commit per partial chunk.

**Tests.** `test_assignments_do_not_starve_a_dataset_append`. Case: `xarray_assignments_starve_append`.
