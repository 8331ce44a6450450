# Renames by other hosts, without reading system calls

**Problem.** The kernel decides three things from its cache of names. It completes a rename without a request if both lookups give one inode, so two
hosts could both claim a job. It refuses to move a cached directory while any rename holds its lock. It resolves `..` and `getcwd` alone.
The mount read each lookup's system call and paths from `/proc`. That failed for untraceable callers, and left `..` wrong for ever.

**Files.** A file that is found under a new name gets a temporary node id, so a rename always reaches the pool. An `open` or truncation of that id
returns `ESTALE` and retires it, and the kernel repeats the call with the permanent id. So a file's locks, pages and size stay in one inode.
A rename holds its directories' locks during both lookups, so no other call can cache and retire the new id between them.

**Directories.** A working directory keeps its path only under its id. So a directory gets a new id only if one thread finds it under two names of one parent
in consecutive lookups, before the mount has applied the move. For callers outside the PID namespace, any such new name counts. Between two parents
the kernel refuses by itself, and the mount applies the move before it answers the repetition's first lookup.

**`..`.** With `default_permissions` and an attribute timeout of 0, the kernel sends a `getattr` before each step from a directory. The mount reads the directory's parent,
and applies a move before it replies. After 1 s it returns `ESTALE`, because the caller may hold a lock that the move needs. Permission bits are therefore always enforced.

The kernel then also sends a `getattr` between the lookup or creation of a file and its open. At first that failed after a removal by another host, and the repetition
applied 967 of 2,379 creations twice. A creation now answers it without a request, and a lookup supplies the last attributes of a removed file.
The longer call also exposed that a failed revalidation was taken for the end of a repeated open (9 of 1,701 opens).

**`getcwd`** sends no request. A directory's rename puts one of 64 keys. A mount reads them in one request per second, checks the cached directories of a changed
key, and looks up the new path of each that has moved, which moves it in the kernel.

| option | result |
|---|---|
| `ESTALE` for the second lookup | The kernel ignores it while it revalidates a cached name, and a second one fails calls that are no renames. |
| a permanent new id for a file, or `ESTALE` while it is open | Not built: a log that another host rotates could not be opened here until its last close. |
| `default_permissions`, and failing a moved directory's `getattr`, as bindfs does | Not built: every relative path of a job in that directory would fail. |
| polling alone | `..` was wrong until the next poll; see below. |
| one key for all renames | Each rename would make every mount check all its directories. |

**Gain.** A lookup reads nothing from `/proc`, and a rename between directories takes 24 lookups instead of 25. Four known failures pass:
`mount_unidentified_rename_succeeds_twice`, `mount_unidentified_directory_rename_fails`, `mount_lookup_fails_during_unrelated_rename` and `mount_parent_of_moved_directory`.
The third still failed for 5 of 20 directories until the mount's own lookup repeated after `ESTALE`, because the kernel only tries its rename lock.

**Limit.** If another host moves a directory during the call, a `renameat` of the moved directory whose paths have no directory component waits for a lookup that its own lock blocks. After 1 s the directory gets a new id instead.

Several renaming processes hold the kernel's rename lock almost continuously. With four, `stat` of the new path failed for 11 of 20 directories
(`mount_concurrent_renames_block_directory_move`). An `O_PATH` open sends no request, so the mount must
[identify it](bugs/mount/mount-path-descriptor.md) to give it a file's permanent id.

The mount's own lookup is subject to the permission bits too. So an ordinary user's mount cannot apply a move below a directory that the user may not search,
and every step from the moved directory fails after 2 s (`mount_directory_moved_below_private_parent`).

**The stale `..` had no external cause.** It was first taken for one, because bindfs has it with an attribute timeout of 1 s. A prototype of the check in `getattr` tried
each move once. Each trial opened `../name` and then `name` directly after another mount's move. These are single runs on a loaded host.

| | polling | prototype |
|---|---|---|
| `../name`, with 0 or 1 unrelated renaming processes | 20 of 20 wrong | 20 of 20 right |
| `../name`, with 4 | 10 of 10 wrong; the last still after 10 s | 6 right, 4 `ESTALE` |
| `name`, with 4 | 10 right | 9 right, **1 `ESTALE`** |
| median open below three directories | 4.6 ms | 7.0 ms |

A `getattr` does not say whether `..` follows, so a refusal also fails a job's ordinary relative paths. That first kept the prototype out, but a rare refusal is better than a wrong file.
The product repeats the move until its timeout. Without a timeout, a caller that holds a directory's lock would wait for itself.
