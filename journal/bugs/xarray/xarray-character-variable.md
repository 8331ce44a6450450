# A run with an `S1` variable did not open in xarray

**Found** by a model, in a test. The error reports different dimensions, although all steps have the same.

**Cause.** Each step is decoded alone, and xarray concatenates characters only if no other variable of that step has their dimension.

**Fix.** If a variable has lost a dimension in only some steps, all steps are decoded again with a numeric placeholder on that dimension.

**Cost.** Such a run is decoded twice.

**Tests.** `test_characters_keep_a_dimension_that_one_step_shares`. Case: `xarray_run_refuses_character_variable`.
