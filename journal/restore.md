# Safety after a restore, without detecting it

## Problem

A restored disk has the same contents as one that was merely stopped. Release 0.5.0 told them apart by a *run marker*, a file that
contained its own creation time or inode number. Three cases defeated it, and each committed a checkpoint without a finished rank's puts:
full file systems (`full_disks_hide_restore`), ext4 without creation times (`reused_inode_hides_restore`), and a rollback of block
devices (`device_rollback_drops_finished_rank_flush`). The groups never saw the marker, so a read at a discarded epoch returned the
backup's values (`restore_changes_explicit_epoch`).

## Decision

The marker is deleted. Every start of the whole pool is a possible restore.

| what outlives a restore | why it is safe |
|---|---|
| a process that used the discarded history | Its handshake names a [branch](bugs/recovery/discarded-histories.md) that the pool lacks. |
| a saved epoch, a snapshot's files or a pickled Zarr store | The groups refuse the epoch. |
| an exported reader | Likewise. If the epoch is issued again, it still lacks the manifest, whose stream has a random id (`early_clocks_redirect_exported_reader`). |
| an attempt with a writer count | Each writer needs a close that is permanent, or names the last start. A surplus writer fails the commit. |
| a shared attempt without a count, or with a count of 1 | It fails after any start of the whole pool. |
| an array's handle | It is [stale](bugs/recovery/handles-after-restore.md) after any start of a leader's process. |
| a container's id | Each branch begins its ids at a [random distance](bugs/recovery/reused-container-ids.md). |
| a voter that the restore missed | Most voters lack a committed entry, which proves old disks without the marker. |

**Gaps.** A group that adopts logs from disks records the range between its last epoch and the pool time, and closes that time. After a
plain restart, the group that issued or closed an epoch has it outside its gaps. A discarded epoch is in a gap of every group. So a leader
holds a request in its gap, and asks the group that the epoch's low bits name. After 100 ms it asks all others. It keeps the
intersection of the answers. In the simulator the first read costs two messages, and later ones none. A request outside a gap costs a binary search.

**Accepted losses.** The log entry that accepts a loss deletes all commit candidates, so a promotion is ordered before it or fails.

## Options

Options without a case were compared by reasoning alone.

| option | why not |
|---|---|
| A `pool restore` command | It can be forgotten, and the result is then silent. |
| Each group refuses its own gap, as after an accepted loss | An idle group would refuse intact epochs of the others after every restart. |
| The client asks all groups | Each of 40,000 ranks would ask, for a checkpoint whose commit spanned a restart. |
| The groups compare their gaps at the start | Groups squared messages, and one missing group would stop all. |
| Only the coverage check for attempts without a count | It passes the three cases, but misses a lost overwrite, which the marker detected (`counted_attempt_survives_only_restart`). |
| Any close counts after a start | Built first, and wrong: a writer can close before the backup and write again after it (`restore_drops_writes_after_close`). |
| Every close is permanent | A Python worker closes after each task, and cannot know its last one. |
| A Python worker attaches through its newest connection | A replaced pool file let it close after losing an earlier task (`restore_drops_reconnected_worker_puts`). It keeps one connection per attempt. |
| Readers verify their snapshot after every start | The reader of a deleted checkpoint would fail after a plain restart, despite its lease. |
| Any unregistered leader marks a cold start | One restarted leader that is elected again would fail attempts. No voter that answers may be registered. |

Two callers could choose an epoch at which all groups were stopped, which then looks discarded. A snapshot proposes the clock, and now
starts again. A candidate could get the horizon, which [no longer happens](bugs/recovery/candidate-in-restart-gap.md).

## Limits

- A gap ends at the pool time. If the clocks are set back too, the pool issues the discarded epochs again, and nothing in it
  differs from a pool in which that time has not passed yet (`early_clocks_reissue_discarded_epoch`).
- An epoch that a program computes from a time between the pool's last write and its restart is refused.
- A count above 1 is taken for exact unless more writers have closed, so a restore can lose exactly the surplus writers. The marker detected that if the
  restore copied files. Now the owner of such an attempt keeps a connection of its own to one server, and reconnects while that fails, after 50 ms at first and at most 1 s. Its handshake sees the
  history between the backup and the restore, which the servers then refuse, and so the commit fails (`restore_drops_uncounted_writer`). The session cannot do that, because servers
  would refuse all its later requests. It costs one held request per 8 s.
  An owner that is suspended or cut off for that whole time, or misses one below its delay, has received the same bytes as after a plain restart, and the disks equal those of a job with an exact count
  (`restore_beside_suspended_owner_drops_writer`). Only the workers have other information, and they have exited. Making them wait for the owner would let a suspended
  process block others, and refusing every start would lose the attempts of MPI jobs in a power loss.
- A group keeps [every gap](bugs/recovery/dropped-restart-gaps.md), at 20 bytes each.
