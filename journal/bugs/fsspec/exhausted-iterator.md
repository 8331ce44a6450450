# A copy from an iterator of paths found no source

**Found by** a model's test of the connectors. No release had it.

**Symptom and cause.** `FileSystem.get` and `copy` raised `FileNotFoundError`, because the check of copied Zarr arrays had consumed the iterator.

**Fix.** Both collect it first.

**Test.** `fsspec_get_exhausts_iterator`.
