# The kernel decided renames and removals from outdated lookups

**Found by.** A model, in a test.

**Symptom.** Two hosts both succeeded in renaming one file. A directory listed as empty after a rollback had restored it, or
after another host had moved it during a rename onto its name. Renaming a directory that another host had moved failed with
`ESTALE`.

**Cause.** The kernel returns success without a request if a rename's two lookups give one inode. It marks the inode of its
lookup as dead after a removal, and it cannot move a cached directory during a rename.

**First fix.** The mount keeps each thread's last lookup. If one rename finds the same node under two names, the second lookup
fails with `ESTALE`, and the kernel repeats the call. A dead directory, or a moved one that a rename finds, gets a new FUSE
node id. New ids for files were rejected, because two inodes would split a file's locks and pages.

**Its limit.** An untraceable caller's rename of a moved directory still fails until a `stat` of its new name.
A rename by an untraceable caller can still succeed twice if the target's name is cached, or if the caller is in
another PID namespace: a second `ESTALE` could fail an unrelated call. The kernel resolves `..` without a request, so it
names the old parent until this host looks the directory up again.

**Its cost.** One read of `/proc` per lookup, and one more lookup per rename between directories.

**Fix.** [Node ids and a poll of directory moves](../../mount-node-ids.md) replace the identification of the call.

**Tests.** `test_restored_directory_keeps_its_inode_number`; the cases `mount_rename_succeeds_twice`,
`mount_restored_directory_is_empty`, `mount_rename_kills_moved_directory` and `mount_rename_of_moved_directory`.
