# Replacing a byte array atomically

**Problem.** `put` wrote 64 MiB blocks over the old contents. After `dt=0.5 steps=100000`, a put of `dt=0.5 steps=20` kept
the old tail, and a failed large put left a mixture. The input can be a pipe of any length.

| option | outcome |
|---|---|
| Punch, then write | A reader sees an empty or partial array, and a failure loses the old contents. |
| One batch: punch everything and write | Atomic, and handles stay valid. It holds the input in memory, and its stripes expire unless they commit within about 60 s. **Used below 192 MiB**, the memory that streaming needs anyway. |
| Write in place, and roll back on failure | Readers see the mixture, and a killed process cannot roll back. |
| Write a hidden array, then move the name | Atomic for any size. **Used for larger inputs and new names**, so a failed first put leaves no empty array. |

Only the two that are used were built.

**Dead writers.** Servers do not interpret the directory, so clients reclaim hidden arrays. An expiring snapshot as the
lease would pin the container's old versions and appear in listings. Instead the writer rewrites its directory entry every
0.5 s. Another client deletes the array, conditionally on the entry's epoch, after watching it stay unchanged for 5 s. The
commit has the same condition, so a writer that was only paused gets an error.

At first that was all, and a killed put's data stayed, unlisted, until some later `put` or `array delete` in its container.
Now the leader of the group with the staging entries also finds them in its index, and deletes them through the client
library. The price is that a suspended put can fail without any competing command, so the servers wait 10 minutes, and one
minute only when space is short. Rejected, unbuilt: a watchdog process beside the put, which dies with its host or batch job;
and listing alone, which frees nothing.

A put that is suspended for 5 s during [another host's](bugs/objects/suspended-put.md) put of its name still fails. The next put must
reclaim a killed one, and a suspended host is indistinguishable from a dead one. Reporting the reclaimed put as overwritten instead
would print an epoch at which its contents never existed.

**Handles.** Moving the name alone is not enough. A handle names an object, so an old one would report the array as deleted,
and a new one would read the half-staged data at a snapshot taken during the put. A replacement therefore keeps the
upper 64 bits of the object id. A read that finds its object deleted, or whose epoch precedes the handle's directory
entry, resolves the name at that position and follows it if those bits match. Other reads send no further request. An
array that was deleted and created again does not match, and writes never follow.

**Rollbacks** are in [bug-rollback-restores-staging.md](bugs/objects/rollback-restores-staging.md).
