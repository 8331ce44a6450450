# Python mappings took failures for missing items

**Found** by a model in a test.

| symptom | cause | fix | case |
|---|---|---|---|
| In a worker without the pool file, `checkpoint.get(name)` was `None`. | The copy's attachment raised `NotFoundError`, a `KeyError`. | `Handle` converts it to `Error`, for all classes. | `missing_pool_file_reads_as_missing_key` |
| In an outage, `exists` through `simplecache::` was false. | fsspec's version catches every exception. | For this protocol it catches only errors about the name. | `fsspec_cache_hides_outage` |

Removing the base class `KeyError` was rejected, because mappings need it for missing items. Neither fix costs a request.

**Regression.** `connect` attached like a copy, so a missing pool file no longer raised `NotFoundError`.
`test_errors_have_the_expected_builtin_bases` showed it. It now attaches directly.
