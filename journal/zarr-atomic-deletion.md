# Deleting a Zarr directory in one commit

## Problem

A directory's keys can exceed one commit. Release 0.5.0 removed the documents, stored a marker, and removed the rest afterwards. Writers could still
store keys below the marker, so three filters guessed which keys were garbage: by epoch, by a pattern of chunk names, and by the epochs of directories.
A [rollback](bugs/zarr/zarr-rollback-of-unfinished-deletion.md) erases the epochs' order, and a [file copy](bugs/zarr/zarr-deletion-removed-restored-chunks.md)
or a mount sees no marker. So later files were removed, and deleted chunks returned.

## Design

**At a URL,** one commit moves the directory's entry to a hidden directory (`crates/files/src/detached.rs`). No path reaches the tree, so mounts, copies
and snapshots need no rule. Each commit that frees part of it requires all entries from the hidden directory down. It therefore fails once a rollback
has given that part a path. [Nothing moves into or out of the tree](bugs/zarr/zarr-deleted-directory-accepts-files.md). A conditional commit resolves each prefix of its paths once: with separate lookups, its condition could hold in the deleted tree
while its chunk went to the new one.

**In a `ZarrStore`,** all keys below a marker are garbage. A read fetches its ancestors' markers at the epoch of its value, and a listing first lists the markers.
A creation or a direct `set` requires that there is none, and otherwise finishes the deletion. Other writes need no new condition: they require a document or a generation
key, which the cleanup removes before its last, empty listing.

**Clean flags** were built and not adopted, because an overwrite then commits twice in every group. They let one request carry that check. Each group has a flag that exists only while the store has no marker, so a read fetches the flag of its key's group, and a direct `set`
requires it. A marker's commit removes all flags. The next creation or direct `set` creates a token, lists the markers, and stores the flags on the condition that no deletion has removed that token.
Without a flag, as in data of 0.5.0, a call uses the markers; a read then takes three round trips.

**In a full pool,** the deciding commit must be a bulk removal. A `ZarrStore` removes its first keys in it. At a URL, a refused commit is repeated with the destruction of
one leaf directory or 32 files. If consolidated metadata lists the member and cannot be rewritten, the deletion is refused, because that entry would read as fill values.

**Space** is freed by the deleter, by a repeated deletion or, after 60 s, by any writable open of the same kind of store. A recursive `rm` and a mount also free trees.
The delay only avoids duplicate work.

**A marker of 0.5.0** is empty, and may have live keys below it. It hides nothing and refuses writes until the deletion is repeated. That release removed documents
before chunks, so an array that still opens has all its chunks.

**A killed append or shrink** leaves chunks outside the shape. An empty file now accompanies its marker. A copy has only that file, and derives the marker from a listing.

## Rejected, without being built

| option | reason |
|---|---|
| The shape marker itself as a file | A quota refuses contents, so an append that has reached the quota could not be fenced and cleared. |
| Refusing reads below a marker of 0.5.0 | A snapshot cannot repeat the deletion, and restored arrays could not be saved. |
| Hiding only documents in a `ZarrStore` | A restore that skips existing keys would skip garbage, which its first `set` then removes. |
| A copy of the marker in each group | With many groups, its puts outnumber the removals, so a full pool would refuse the deletion. Removing flags is always admitted. |
| A version in each key's prefix | It changes the stored keys, and adds a dependent lookup to every access. |
| An indirection for the root directory | It adds a lookup to every path. A store at the root is instead emptied in one commit, or refused above 4,096 entries. |

## Cost

In a `ZarrStore`, a read and a direct `set` also involve the groups of the markers. A writable open makes one listing.

Milliseconds, from alternating runs of 6 servers and the client on 3 cores of a heavily loaded host, with tmpfs and the dev profile. Only one of three runs of 0.5.0
gave a result; its binary was deleted during the series. Runs of one build differed by up to a factor of 2.

| call | `ZarrStore`, 0.5.0 | now | URL, 0.5.0 | now |
|---|---|---|---|---|
| delete 5 chunks | 45 | 38-56 | 149 | 58-111 |
| delete 4,000 chunks | 200 | 144-184 | 617 | 681-896 |
| delete 500 chunks in 500 directories | 62 | 53-82 | 26,518 | 4,170-4,808 |
| assign 4 chunks | 33 | 23-34 | 110 | 76-90 |
| assign 4,000 chunks | 6,215 | 5,941-7,480 | 20,388 | 16,473-20,731 |
| assign 32 chunks of 4 MiB | 1,142 | 842-1,046 | 925 | 806-1,142 |
| direct `set` of 1 byte | 1.2 | 4.6-6.3 | 8.4 | 7.6-9.2 |
| read 1 chunk | 1.4 | 3.4-4.8 | 4.3 | 6.2-8.8 |
| read 4,000 chunks | 3,366 | 4,193-5,035 | 11,063 | 9,071-13,721 |
| read 32 chunks of 4 MiB | 454 | 422-574 | 361 | 272-420 |

Three runs of a release build of 0.5.0 agree on the large differences: 11 to 18 s for the 500 directories at a URL, and 0.7 to 0.9 ms for a direct `set`.
Omitting the markers from chunk reads would avoid their cost, but an open handle would then read part of a deleted array.

Clean flags, as medians in milliseconds of three alternating runs under a load average above 100. The first run without them exceeded its timeout of 20 s.
An overwrite pays for two commits in all groups; that was not measured on a large pool.

| call | without | with |
|---|---|---|
| direct `set` of 1 byte | 8.8, 18.6 | 9.3, 4.0, 3.5 |
| direct `get` of 1 byte | 4.5, 15.4 | 8.6, 1.6, 2.5 |
| overwrite an array of 5 chunks | 187, 425 | 903, 390, 543 |

## Tests

`test_zarr_deletion.py`, and the cases `zarr_url_deletion_in_full_pool` and `zarr_paused_deletion_frees_restored_array`.
