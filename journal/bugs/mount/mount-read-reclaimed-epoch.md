# A read on a mount that outlasted the history window was torn

**Found** by a model, in a test. The mount was paused during one `read`, which returned a file's old first byte and its new last byte.

**Cause.** Once the call's epoch was reclaimed, its remaining requests read the latest state.

**Fix.** The call moves to a later epoch only if the bytes that it has returned are the same there. Equal hashes of the range's extents
show that without a transfer. If they differ, as after aggregation, the mount reads those bytes again and compares their CRC-64.
If they have changed, or ten later epochs are reclaimed too, the request fails. The kernel turns that into a short count, of bytes of one epoch.

**Rejected.** Failing at every reclaimed epoch: near a quota the window is 0, so reads of unchanged files would end early. A snapshot per
call: it needs the pool service, and nothing tells the mount that a call has ended.

**Cost,** not measured. A call of several requests makes one more lookup and a checksum of its bytes. A program that takes a short count
for the end of the file gets a prefix in place of mixed bytes.

**Tests.** The cases `mount_read_outlasts_history_window` and `mount_long_read_survives_reclaimed_epoch`.
