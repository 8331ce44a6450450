# A deleted checkpoint was listed as unreadable

**Found by** a model's review of the ranges of leases.

**Symptom.** `pool list-unreadable` named a checkpoint, and advised deleting it. While an xarray dataset of over four steps was open, it still
named it after `checkpoint delete`, and failed.

**Cause.** The deletion leaves a [marker](../../bounded-leases.md) for the dataset, and the listing took every marker for a checkpoint.

**Fix.** The listing skips that marker, as it skips leases.

**Test.** The case `deleted_checkpoint_is_listed_as_unreadable`.
