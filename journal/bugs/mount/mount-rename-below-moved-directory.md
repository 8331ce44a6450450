# A rename below a moved directory always failed

**Found by.** A model, in a test.

**Symptom.** After two hosts had moved `job` in turn, each rename of `job/output` to another directory failed with `ESTALE`.

**Cause.** With its replacement id, `job` had a second inode in the kernel, and `output` was cached below the first. The mount compared
the parents' nodes, which were equal, so `output` got no replacement id.

**Fix.** It compares the parents' kernel ids. A difference now makes the mount [move the directory](../../mount-node-ids.md) in the kernel.

**Cost.** 16 bytes per inode.

**Tests.** The case `mount_rename_below_moved_directory`.
