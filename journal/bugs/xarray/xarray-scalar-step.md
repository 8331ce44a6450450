# xarray refused a step from its own coordinate

**Found** by a model, in a test. `open_dataset(run, step=history.step[1])` raised `TypeError`.

**Cause.** An array without dimensions is an `Iterable`, so it was taken for a list of steps.

**Fix.** Such an array is converted to its integer first.

**Test.** `xarray_refuses_scalar_step`.
