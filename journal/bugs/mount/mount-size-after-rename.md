# The mount could not lower the kernel's size of a renamed file

**Found by.** A model, in a test.

**Symptom.** After a rename and another host's truncation, `lseek` failed with `ESTALE`, and mappings raised `SIGBUS`.

**Cause.** The [reload of the size](mount-kernel-size.md) used the path of the last lookup.

**Fix.** If that path fails, the reload uses an alias in the root, which has 256 bytes, and resolves only during the reload
and for the mount's user. Updating names at each rename was rejected, because it misses other hosts' renames.

**Cost and limit.** Two more lookups in that case.

**Tests.** The cases `mount_seek_fails_in_renamed_file` and `mount_mapping_fails_in_renamed_directory`.
