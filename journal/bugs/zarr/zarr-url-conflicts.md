# Zarr at a URL lost concurrent updates

**Found** by a model that read the code. Three processes that appended to one array at an `epochstore://` URL lost records.

**Cause.** Zarr opens a URL with its `FsspecStore`, whose reads and writes are independent calls. The
[transactions](zarr-multi-key-updates.md) applied only to a `ZarrStore`.

**Fix.** The file tree has a commit that replaces and removes whole files, with their contents, on the condition that
other entries are unchanged. The store that Zarr creates for this file system becomes a `ZarrStore` on that commit, so both share
all logic and tests. Its internal keys are hidden values of the array's directory. So URLs of different depths detect each other, and
the keys move and end with the directory. The stored files are unchanged.

| rejected, without being built | reason |
|---|---|
| Stage each file, and rename them in one commit | Thousands of staged files take longer than an append may be silent, and a crash leaks them. |
| Store the internal keys by absolute path | After a move, an old deletion's marker would remove the new directory's chunks. |

**Cost.** A write is refused with a version of Zarr that the wrappers do not cover, through an fsspec wrapper such as a cache, and in an
fsspec transaction. Reads are not.

**Tests.** `test_zarr_urls.py`, five of whose tests failed before. `test_zarr.py` and `test_zarr_transactions.py` run on both stores.

A model, in a test, then found that the inherited `clear` stopped after one subdirectory. It is now a deletion of the root
(`zarr_url_clear_leaves_keys`). A quota still refuses a shrink's document (`zarr_url_frees_nothing_above_quota`, open). A file's bytes are an array write,
which cannot be inline in a commit that also has values. So it has fragments, which their holders refuse before any server has seen that the commit is a bulk removal.
An exemption needs a flag in the request that stores a fragment, and a bound on its use at each holder. Deleting the chunks first would lose data if the shrink then failed.
