# Two mounts granted one exclusive lock

**Found by** a model's test of a documented limit.

**Symptom.** With `--local-locks` on two mounts, both held an exclusive lock of one file.

**Cause.** The option selects the kernel's own locks, and the mount receives no request for them.

**Fix.** A writable mount with the option holds a lease of the container, which it renews every 2 s. A second is refused once it has seen two renewals, and takes over after 16 s without one.
The holder starts no transfer or change 14 s after its last renewal, and exits if it finds a successor. Acquisition times ascend, so it can tell a successor's lease from one that a rollback has restored.

The lease was first a key of the file tree, so a rollback removed it, and a model's test started a second mount before the next renewal. A rollback now puts it again. It requires
that an absent or released lease is unchanged, but not a held one, whose renewals would starve it.

A lease per file was rejected without being built. It needs a lock manager in the mount, with shared leases for HDF5's readers, and makes hosts wait for each other.

**Cost and limit.** Hosts that lock different files now need a container each. The container has one more key, and a rollback one more read. A commit that the holder has queued or sent before
a pause of over 16 s can follow the takeover. Read-only mounts take no lease, so their locks exclude no writer.

**Tests.** `mount_local_locks_ignore_other_hosts`, `rollback_frees_local_locks`.
