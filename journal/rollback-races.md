# Rollbacks against creations and deletions

## Problem

An array that loses its name must lose its data and refuse later writes. Otherwise its handles get acknowledgments for
bytes that no name reaches and nothing frees. A rollback listed the current arrays and then committed, without a condition.
`crates/cli/tests/client/rollback.rs` reproduces the first three cases below; each of its tests failed within a second.

1. `roll_back_arrays` overwrote the name of an array that was created after its lookup.
2. `roll_back` left no tombstone for an array that was created after its listing.
3. Without any race, `roll_back` removed the tombstones of *all* arrays deleted since the snapshot, also of those that
   the snapshot lacks.
4. Found by reading: a deletion that a group applied after a later rollback of *any* object left no tombstone.
5. Found by reading: with over 131,072 tombstones the rollback sent further commits without a condition, which could
   destroy an array that a second rollback had just restored.

## Options, compared on paper

| option | result |
|---|---|
| Look again after the commit, at the epoch before it | Leaks if the client dies in between, or if that epoch is reclaimed. |
| One version key for the directory, which the rollback requires | Every creation becomes a cross-group commit through one group, inside the checkpoint time. Creations can starve a rollback, and case 3 remains. |
| **Conditions in every part of a commit** | Solves case 1: the rollback requires each name. An intent with a condition blocks changes of its key. |
| **A container's rollback makes all array handles stale** | Solves cases 2, 3 and 5, and the rollback needs no listing and no tombstones. Each process looks its arrays up once more, and sends the refused write again. |
| **Rollbacks and deletions of the same array block each other** | Solves case 4: they apply in epoch order, so a late deletion needs no guess. |

A participant's handle check is not enough: its intent can commit above a rollback that it prepares later. So the
coordinator, which assigns the epoch, adds a write of no extents with the oldest handle to its own part when needed.

The index keeps the ids of intents with a condition or a rollback in a set that is nearly always empty, so an ordinary
commit examines no intent.

## Stored logs

A log entry is a request, so a changed rule would refuse, on replay, writes that were acknowledged. The old variant
therefore keeps its position and its rules as `LegacyRollback`, and `Rollback` is a new variant at the end. No stored
intent has a condition, because a participant refused those before the log.
