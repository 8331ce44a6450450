# Proving the owner of a directory that names none

**Problem.** Directories before format 5 do not name their server. 0.5.0 wrote to such a directory while it checked it, adopted it unless another server needed
its fragments, and exited if one might. Both verdicts were guesses. A rebuild removes the need, so exchanged disks were [adopted after a restart](bugs/storage/refused-disks-are-adopted.md).
A silent substitute looks like a need, so a server [refused its own disk](bugs/storage/rebuilt-server-refuses-own-disk.md), in 1 of 16 random upgrades.

**Decision.** There is a third state, *unverified*, which can last for ever. The target itself enforces it: recovery defers its writes, and the writer thread waits.
[disk-format.md](../docs/internals/disk-format.md#owners) lists the proofs. With no write before the proof, nothing has to be remembered between starts, so the file
`provisional-use` and the wait for stable servers are gone.

The new evidence is a fragment's *home*, the server on which the placement puts it while none is down. Unlike its holder in the index, a rebuild does not change it.

| option | result |
|---|---|
| Only `--adopt` | Not built. Every server with several disks would need the flag, so it would be passed blindly, and `swapped_disks_without_replicas` would return. |
| A disk that no index references counts as empty | Wrong: `refused_disks_are_adopted` failed. A pool without spare servers rewrites the stripes of a down server into narrower ones, which leaves only garbage on its disks. |
| The index assigns the copy to this server, and no *verified* disk has it | Wrong: `unverified_disk_is_read_only` failed. The server had received the rebuilt fragments of the foreign disk, on a disk that was itself unverified. A copy on any other disk now counts. |
| A server without a verified disk uses only its stored replicas | `foreign_disk_without_pool_files` failed: one server could not prove its own disks. It now asks the groups before it registers. |
| Only the groups' leaders prove | Not built. All replicas would first move to one disk, which a full pool has no room for. Stored replicas prove such disks before the start. |
| Homes alone | Not built. A server that has only been a substitute has another server's homes, so the indexes must also show that nobody lacks the copies. |
| Never exit because of fragments | Not built. `status` would be the only sign of exchanged disks while their data is unreadable. |

**Limits.** The majorities are over samples of 2,048 copies per container and group. A server's own disk stays read-only until `--adopt` if it has no needed fragment and
was written between two extensions or exclusions, or if it was mostly written in place of one absent server. A disk without fragments is accepted by any server that all its replicas name.

In 12 upgrades of format 3 pools with 6 to 20 servers and 2 or 4 disks each, after a failure, an exclusion, an extension, a replaced disk, the deletion of all data or no change, all data was readable and no server exited.
One disk, in an extended pool, was still unverified after 15 s.

**Homes of the current placement alone were not enough.** An extension or exclusion moves about half of a server's homes to a neighbour. Homes now also come from the
first placement and from that without exclusions, and the counts of all servers are compared. The owner then has all copies, and a neighbour only a part.

| fault of the first version | before | after |
|---|---|---|
| In an extended pool, a rebuilt server refused its own disk if a substitute had lost one (`extended_pool_refuses_own_disk`) | 2 of 2 runs | 0 of 3 |
| One of several substitutes adopted a rebuilt server's disk, because it needed a few fragments and nobody lacked the others (`substitute_adopts_foreign_disk`) | 2 of 2 | 0 of 3 |
| After an exclusion, the neighbour adopted a disk with about five fragments (`unverified_disk_is_read_only`) | 2 of 2 | 2 of 11; 0 of 13 once a tie of homes also prevents it |

**A need does not prove a rebuilt server's only substitute.** The index names that substitute for every fragment on the rebuilt server's disk, and does not record
the relocation (`only_substitute_adopts_foreign_disk`). Refusing every disk with another home would also refuse an own disk whose few homes an exclusion has shifted
to a neighbour. But a neighbour holds another fragment of the same stripes, and a rebuilt server holds none. So needed copies count only if their home does.
