# The kernel used an outdated size of a mounted file

**Found by.** A model, in a test, and by reading.

**Symptom.** `lseek(SEEK_END)` returned an old size, so a write overwrote another host's record. A failed AIO write erased
another host's bytes. `copy_file_range` and AIO reads ended early. After a file was shortened, mappings raised `SIGBUS`, and
AIO writes at a former size failed.

**Cause.** The kernel ignores a reply that another has overtaken, and never reports that. After a failed AIO write it
truncates to its own size, which the mount recognized only if it had seen that write.

**Fix.** Before it answers `lseek`, `fsync` or a first `open`, the mount raises the kernel's size with a notification. To
lower it, the mount makes the kernel ignore all replies in flight, and calls `statx` on the file until the cached size is
right. That thread has no descriptor of `/dev/fuse`, so it cannot keep a killed mount's connection open. Reads and
`copy_file_range` raise the size too. A truncation to a possible size of the kernel changes only the time unless the caller is in
`ftruncate`. Failing `lseek` after each truncation was rejected, because few programs repeat it.

**Limit.** The kernel ends an AIO read or a `copy_file_range` that starts at or above its size without any request, and
computes the position after an append from that size. Neither a right answer nor an error is possible there.

**Cost.** One more lookup after a file was shortened, and for a read beyond the kernel's size. An untraceable `ftruncate` to
an outdated size fails with `EINTR` or `ESTALE`.

**Tests.** `test_mount_kernel_state.py`; `reload_confirms_only_an_unchanged_size`; the cases `mount_seek_end_is_stale`,
`failed_asynchronous_write_truncates`, `short_copy_file_range`, `mount_asynchronous_read_false_end`,
`mount_asynchronous_write_at_former_size` and `mount_mapping_after_shortening`.
