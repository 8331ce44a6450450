# A Zarr hierarchy could not overwrite an array with an implicit group

**Found** by a model, in a test. `create_hierarchy(overwrite=True)` raised `ContainsArrayError` after it had deleted other nodes.

**Cause.** Zarr does not delete such an array. It overwrites the document, which the conditional creation refuses.

**Fix.** With `overwrite=True`, the array is deleted first.

**Cost.** One more read per implicit group.

**Tests.** `test_hierarchy_overwrites_an_array_at_an_implicit_group`. Case: `zarr_hierarchy_overwrite_fails`.
