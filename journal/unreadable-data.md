# Reporting unreadable data

## Problem

Beyond the redundancy, reads failed loudly, but two operations still reported success. `pool scrub` exited with 0 beside lost
stripes. A commit succeeded after a rack and one more server had died during the checkpoint, because each write had been durable when
it was acknowledged. Retention then counted that checkpoint, and the job learned of the loss only at its restart. `status` had one
flag, and no command said what the stripes belonged to.

## Options

Only the last was built. The costs of the others are counts, not measurements.

| option | why not |
|---|---|
| The commit fails if its pool map has three absent servers in one group. It needs no request. | It refuses a checkpoint that was written after those failures, and misses failed disks and known corruption. |
| The commit reads `has_unreadable_stripes` per container. | One lost checkpoint or file would refuse all later checkpoints of its run, exactly when the job must write a new one. |
| The commit looks up its own stripes. | 120 TB are 29 million stripes, in one process. |
| Each leader maps its lost stripes to objects and epochs. | Chosen. |

## Design

`FindUnreadable` carries a list of epochs, and the reply names objects with ranges of that list. Its size therefore follows the count
of objects, not of stripes or snapshots. The commit asks for its candidate's epoch, and compares the result with its own objects.
`pool list-unreadable` asks for all snapshots and the latest state, and resolves the objects to names.

Stripes share a few dozen holder lists, so a leader within the failure model answers without examining a stripe. Damage records
are per stripe, and an erased disk has one for each of its stripes. The first design paged through them, which would have slowed every commit during
a rebuild. The leader instead keeps the set of holders that any record names, and selects lists by that.

The check must account for the commit's last logged round. That round needs every group's replicas, so it ends only once dead
servers are marked down. The check first followed it, which cost a round through all groups. It now [runs beside it](commit-rounds.md), and
is repeated if the map has gained a failure by the end.

Three servers are also absent for a moment during a pool's start or a short partition. Failing at once would abort checkpoints that
are intact a second later, so the commit waits for its timeout first.

## Holders that are not yet compared

A leader drops a restarted holder's damage records, because the new instance may have another disk, and compares it with the index. The
first version counted that holder as intact meanwhile, so a known loss disappeared: 5 of 146 commands succeeded during five restarts. A
new leader has no records at all.

| option | why not |
|---|---|
| Keep the records until the comparison replaces them. | It hides a loss that the restart itself has caused, and does nothing for a new leader. |
| Wait whenever the result depends on an uncompared holder. | After a failover that is all 18, so one failed server would delay a commit by a scan of the index. |
| Only the command waits. | A commit would still miss three disks that were emptied during its checkpoint. |
| The search names a map version from which its data dates. | Chosen. |

A holder whose process is older than the attempt has run since it gave its receipts, so a commit need not wait for its first comparison.
Every other uncompared holder counts as possibly lost, and the leader answers `VerificationPending` if those could make a stripe unreadable.
That takes three servers of one stripe. The command names version 0, and trusts none.

That argument fails for an inherited incremental variable, whose fragments are older than the attempt. With three disks emptied before
the attempt and a failover just before the commit, the commit succeeded (`failover_hides_no_inherited_loss`). An attempt with inherited
arrays therefore trusts no holder either. The map version of the base's attempt would not do, because the base inherits too, and no
checkpoint stores one. After a failover such a commit waits for one scan of the group's index; other commits do not.

A scan of a large index can outlast a client's timeout, and one failed server must not fail a commit. So `VerificationPending` carries the
leader's count of compared stripes, and the timeout restarts whenever that changes.

## Limits

The answer is what the pool knows. Corruption that nothing has read, and a failure after the check, are not in it.
[Retention](bugs/checkpoints/retention-counts-unreadable.md) uses the same answer.
