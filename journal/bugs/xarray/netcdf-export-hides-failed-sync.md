# NetCDF exports hid a failed close or sync

**Found** by a model's test with an imitation of NFS's deferred errors, and by review.

| symptom | cause | fix | test |
|---|---|---|---|
| The export of a classic file succeeded with 524,310 of 786,432 values wrong. | The NetCDF library ignores the result of `close`, and a new descriptor does not get an error that has been reported. | The worker syncs the library's own descriptor before `nc_close`, and a duplicate of it afterwards. | `classic_export_hides_failed_close` |
| A CDF-5 export succeeded after a failed `fsync` of the output's directory. | Any `OSError` was taken for another part's removal of the directory if the output existed. A second `fsync` proves nothing. | Only errors about names are tolerated. | `test_repetition_finishes_after_any_failed_call` |

A descriptor that is opened before the library's was rejected, because a file system may report an error only to the writer's. Neither fix was run on real NFS.
