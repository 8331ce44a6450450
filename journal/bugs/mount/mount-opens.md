# Opens on a mount raced with removals

**Found by.** A model, in a test.

**Symptom.** One exclusive create made a file twice. `open` with `O_CREAT` failed with `ESTALE`. Reads failed with `ESTALE`
after a successful `open`, although only the same mount had removed or replaced the file.

**Cause.** The mount read a new node back, and `ESTALE` made the kernel repeat the creation. It relied on that repetition
elsewhere, which happens only once. A removal looked for descriptors, which an open registers only at its end.

**Fix.** A creation replies from the state that it has committed. In the kernel's repetition, the mount opens the file
itself, or the state of the lookup. An open and the destruction of a file exclude each other, and a close leaves the
destruction to the kernel's `forget`.

**Cost.** Each cached inode keeps its record.

**Tests.** `check_open_after_removal` in `two_clients_see_consistent_files`.
The cases `mount_create_is_applied_twice`, `mount_create_fails_with_stale_handle`, `mount_open_during_unlink` and
`mount_open_during_replacement`, which are races.
