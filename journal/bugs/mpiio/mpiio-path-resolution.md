# MPI-IO used another file than the mount showed

**Found** by a model, in a test. It deleted the target of a link, refused dangling links, wrote under a read-only mount and
into a directory that had replaced the working directory, read another snapshot of the same name, and never found a recreated
container.

**Cause.** The library reduced a path and its mount to names, and cached connections by name.

**Fix.** It follows dangling links, removes the link itself, and respects `ro`. It compares the inode number of the working
directory or bind mount with the pool's. A mount's source includes the snapshot's epoch. Rank 0 connects again if the container
is gone. Among nested mounts it selects the visible one by its mount ID; the first match of the path was the hidden one.

**Rejected.** Opening through the kernel would use its cached names, which miss other ranks' new files.

**Cost.** One or two more lookups per open on rank 0, and one idle connection per replaced container.

**Tests.** mpiio_symbolic_link_on_mount, mpiio_writes_through_read_only_mount, mpiio_relative_path_opens_other_directory,
mpiio_reads_other_snapshot_than_mount, mpiio_recreated_container_stays_missing, mpiio_nested_bind_mount_ignored.
