# Five wrong results that come from missing information (open)

**Found** by a model, as a tester. The manual described them, and the known issues did not.

| result | why it is open | expected failure |
|---|---|---|
| An unidentified transfer on a mount is atomic only per 256 pages, as is a read that outlasts the history window. | FUSE omits the call's length, and sends a request only after the previous reply. The first request's epoch can be reclaimed by then. | `mount_unidentified_transfers_are_wrong`, `mount_read_outlasts_history_window` |
| An unidentified `RWF_NOAPPEND` is ignored, and a `rename` can succeed on two hosts. | FUSE omits the flag. The kernel [completes that rename](bug-mount-renames.md) without a request. | the same case, and `mount_unidentified_rename_succeeds_twice` |
| A server that is cut off serves reads to a revoked credential. | It cannot learn the revocation. A fix needs a lease for serving, which each revocation would wait for; none was tried. | `partitioned_server_serves_revoked_credential` |
| `pool recover` undoes a change without notice. | No remaining server has a trace of it, so their state equals that without the change. | `recover_undoes_traceless_revocation` |
| A get into `cells%salinity` with `memory_start` undoes another thread's changes. | The caller's compiled code copies a temporary back after the call. | `fortran_component_get_undoes_other_thread` |
