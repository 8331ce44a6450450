# Zarr operations were sequences of independent commits

**Found** by a model in a test; `zarr_stale_write_reappears_after_growth` by a model that read the code.

**Symptoms.** A refused `resize` had deleted 3,992 of 4,000 elements. A killed append left fill values for good, and a paused
one overwrote a later append. A slow consolidation of format 2 hid a newer one. Two creations of one array both succeeded.
Concurrent `to_zarr(append_dim=...)` calls put one record at different indexes of its variables.

**Cause.** Each key had its own commit and condition, so an operation could stop, or lose its condition, between two keys.

**Fix.** A transaction buffers an operation's writes, and commits them on the condition that the keys it has read are unchanged.
A commit holds 16 MiB of metadata, so a larger operation has one deciding commit and a marker, a key that listings omit:

| operation | deciding commit | other commits |
|---|---|---|
| append | the shape, the last chunks, the marker's removal | before: chunks outside the shape; each requires and rewrites the marker |
| shrink | the shape and the marker | after: clearing, which requires only the marker, so attribute changes cannot starve it |
| deletion | the documents, the parent's consolidated metadata and the marker | after: removal of the keys that are older than the marker |

The next change of the shape, or creation below the path, finishes the cleanup first. A writer that finds an append's marker
waits while it changes, and fences the append after 3 s without a commit. Otherwise short appends would starve a long one.

An assignment checks its selection against the stored shape. Each chunk then requires the array's generation key, which a shrink
or deletion removes. A consolidation reads all members at one epoch and requires only the documents that it replaces. A wrapper
of xarray's `set_variables` collects its resizes into one commit, and defers its writes until after it.
Those writes repeat after a conflict, also in Dask tasks, because the caller's repetition would add a second record.

| rejected, without being built | reason |
|---|---|
| Require the epoch of every early chunk in the deciding commit | Those conditions can exceed a commit too. |
| Make an assignment require the metadata document | A frequent appender would starve the write of a large chunk. |
| Make a consolidation require every member | The same starvation. It remains as the fallback if the epoch is reclaimed. |
| Clear a directory whenever an array is created in it | It would delete keys that a program has stored there on purpose. |

**Cost,** not measured. An assignment makes two more reads (three in format 2), and each chunk's commit also involves the group of
the generation key. An append that conflicts encodes and sends its data again. A deletion lists its keys twice.

**Limits.** xarray's append stores [Dask values](../xarray/xarray-failed-append.md) after the commit of the shapes. A directory whose documents exceed one commit, about
3,500 of them, vanishes from its root downwards. Direct calls of `set` stay unconditional.

**Tests.** `test_zarr_transactions.py` injects a failure or a competing operation before the commits. Cases:
`zarr_refused_resize_deletes_chunks`, `zarr_killed_append_is_partial`, `zarr_paused_append_overwrites_later`,
`zarr_format_2_consolidation_undone`, `zarr_concurrent_creation_replaces_data`, `zarr_dataset_append_misaligned`,
`zarr_stale_write_reappears_after_growth`, `zarr_refused_dask_append_adds_record`, `zarr_attribute_updates_starve_shrink`.
