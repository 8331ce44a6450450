# A run with an `S1` variable may not open in xarray (open)

**Found** by a model, as a tester. The error reports different dimensions, although all steps have the same.

**Cause.** Each step is decoded alone, and xarray concatenates characters only if no other variable of that step has their dimension.

**Open.** No fix was tried. `concat_characters=False` avoids it. The case `xarray_run_refuses_character_variable` is expected to fail.
