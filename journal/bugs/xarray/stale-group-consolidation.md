# A variable that was added to a nested group stayed invisible

**Found by** a model's test of the connectors.

**Symptom.** After `to_zarr(group="a/b", mode="a")` into a group of format 3 with consolidated metadata of its own, readers did not list the new variable.

**Cause.** On other stores, xarray's attribute update erases that metadata. Here it is kept, and was renewed only with `consolidated=False`. Zarr's consolidation of the root copies it for groups at depth 2 or more.

**Fix.** It is renewed for every group but the root, before the root's consolidation.

**Test.** `to_zarr_keeps_stale_group_consolidation`.
