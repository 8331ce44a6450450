# Reloading Zarr metadata changed the handle, and some writes bypassed it

**Found** by a model in a test; `zarr_attributes_vanish_during_append` by a model that read the code.

**Symptoms.** An attribute change erased a consolidation, hid a subgroup's members, or let a stale `resize` truncate an append.
`update_attributes_async`, a `CacheStore` and the fused pipeline of newer Zarr versions undid appends.

**Cause.** The reload overwrote the handle's metadata, which threads and a consolidated parent share, and a cache could answer it.

**Fix.** An operation works on a copy that has the stored metadata, and updates the handle after its commit. Reads whose version
matters bypass a `CacheStore`; another wrapper that answers the reload is refused. `update_attributes_async` is wrapped.

The wrappers depend on private methods, so the store accepts only zarr 3.1.3 and later 3.1 releases. Before 3.1.3 it could not be
created. Accepting later versions was rejected: each can add a write path that loses updates silently, as the fused pipeline did.
That restriction is the cost.

**Tests.** `test_unsupported_zarr_version_is_refused`, and the cases `zarr_write_bypasses_conditions`,
`zarr_attribute_erases_consolidation`, `zarr_attribute_hides_members`, `zarr_stale_resize_after_attribute`,
`zarr_attributes_vanish_during_append`, `zarr_shared_handle_loses_appended_shape`.
