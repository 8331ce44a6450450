# Exports failed on ordinary file systems, and lost their source

Found by a model's comparison with other systems' bugs, and its test of full disks.

**Symptom.** A file server's lease failed a read. Without hard links, the error did not name them. After an export to a full disk, retention deleted the checkpoint before the repetition.

**Cause.** `O_NONBLOCK`, which guards against FIFOs, also refuses to wait for a lease. The key of an export's lease has an id from the header, which could not be written.

**Fix.** The open is repeated without the flag, and the error names the requirement. An export without room for its header takes a lease under the archive's id alone.

**Tests.** Cases `archive_file_with_lease_is_unreadable`, `archive_without_hard_links` and `export_to_full_disk_loses_source`.
