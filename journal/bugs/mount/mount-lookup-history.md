# A thread's lookup history outlived its call

**Found by.** A model, in a test.

**Symptom.** A repeated rename always failed with `ESTALE`. An open returned a destroyed file. `getcwd` failed after a
rename inside a moved directory.

**Cause.** The mount took the previous rename's target for the source, a new open for the kernel's repetition, and any path
component for the renamed directory.

**Fix.** A rename's lookups must match the final names of its paths, and one lookup causes at most two refusals. A failed
lookup ends the repetition of an open.

**Cost and limit.** The kernel cannot move a cached directory during any rename between directories, so
`mount_concurrent_renames_block_directory_move` [still fails](../../mount-node-ids.md). A new node id at
every move would break `getcwd`.

**Tests.** `failed_lookup_ends_the_repetition_of_an_open_but_not_of_a_creation`; the cases
`mount_repeated_rename_stays_stale`, `mount_open_returns_destroyed_file` and `mount_working_directory_stays_deleted`.
