# Readers were silently unprotected, and blocked exports

**Found by** a model's tests of a modeller's workflow and of shared pools.

**Symptom.** Beside two datasets of 650 steps, `protect` and xarray succeeded without a lease, and their reads failed after retention. Exports and copies failed with `NoSpace`.

**Cause.** A dataset took a lease per step, a refusal was only logged, and transfers shared the readers' bound.

**Fix.** See [bounded leases](../../bounded-leases.md).

**Tests.** `range_keeps_its_checkpoints_readable_until_its_release_or_expiry`, `transfers_have_a_bounded_reserve_that_readers_cannot_fill`,
`test_long_dataset_has_two_leases_for_only_its_range`. Cases `protect_succeeds_without_lease`, `open_without_lease_is_silent`,
`xarray_datasets_exhaust_leases`, `open_datasets_block_export` and `full_lease_class_refuses_export`.
