# Python's mappings reported a deleted container as a missing key

**Found by** a model, in a test's lead.

**Symptom.** After a container's deletion, `checkpoint.get(name)` and an fsspec mapper's `get` and `pop` returned the default, and
`name in checkpoint` was false. Zarr raised an error with a store, a URL, a mapper and a cache, and read no fill values.

**Cause.** The deletion is a `NotFoundError`, which is a `KeyError`.

**Fix.** These lookups and `cat_file` raise a plain `Error`, as `ZarrStore` does. A checkpoint reports a variable as missing only if its
list of names lacks it. fsspec's `on_error="omit"` still omits a key after any error.

**Cost.** A checkpoint handle's first lookup of a missing name lists its variables.

**Test.** `test_deleted_container_is_not_a_missing_key` in `test_file_mappers.py`.
