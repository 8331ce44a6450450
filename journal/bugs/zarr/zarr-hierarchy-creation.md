# `zarr.create_hierarchy` was unconditional

**Found** by a model, in a test. Two calls both created one array, and a new array showed the chunks of a killed deletion.

**Cause.** Zarr's `create_nodes` bypasses the wrapped `_save_metadata`.

**Fix.** A wrapper creates each node through that method, parents first. Each node then costs as much as `create_array`.

**Tests.** `test_hierarchy_finishes_a_deletion_and_detects_a_creation`. Cases: `zarr_hierarchy_inherits_deleted_chunks`,
`zarr_hierarchy_replaces_concurrent_array`.
