# fsspec showed files before they were complete

**Found** by a model in a test. Zarr at a URL read the fill value while chunks were rewritten, and for good after a crash.
A transaction's unfinished files matched `*`, and its files of mode `x` appeared empty.

**Cause.** `pipe_file`, `put_file` and `cp_file` truncated and then wrote. Staged files were listed, and mode `x` reserved its name
with an empty file.

**Fix.** The three stage the file, with its predecessor's permissions and owner, and rename it. Mode `x` uses a rename that replaces
nothing. `ls` omits staged files, and a recursive `rm` removes them. `cat_file` starts again if its file is replaced. A hidden staging
directory was rejected: all writers of a container would contend for it.

A test found two mistakes in the first version. `rmdir` removed a running writer's staged file; it now refuses. After Ctrl-C the
removal of the staged file waited for the client's timeout; it now continues in the background after 1 s.

**Cost.** A creation and a rename per file. Open handles of the former file get `ESTALE`. A killed writer's `.staged-*` file
uses space until it is removed through a mount, or with its directory.

**Tests.** `test_file_races.py`, and the cases `zarr_url_reads_fill_values`, `zarr_url_killed_writer_leaves_fill_values`,
`fsspec_transaction_exposes_partial_files`, `fsspec_exclusive_transaction_shows_empty_file`,
`fsspec_rmdir_removes_live_staged_file`, `fsspec_interrupted_put_waits_for_timeout`.
