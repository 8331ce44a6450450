# A job's position as the default base

## Problem

The default base of incremental variables was the latest checkpoint with a lower step, if it could be proven to be the job's
ancestor. The proof used eight fields in memory, a stored parent per checkpoint, lists of possible parents, and a graph search.
Most entries in [bugs/incremental](bugs/README.md#incremental) are a case that it missed, or a refusal that the previous fix
added. Two losses were still open, and the manual needed seven sentences of exceptions.

## Decision

The default is the checkpoint that the job last opened, committed or began from. Anything else is named. `Lifecycle` holds that
position, the attempts and the stages of their commits, without I/O. The four async locks became waits for its states.

| question | chosen | rejected, and why |
|---|---|---|
| A job goes back | Its base is unknown. | Searching its ancestors, which deletions, branches, overlapping commits and old releases all make incomplete. |
| A job reads an older step, then continues | Unknown. It names the base, or reads through a second `Run`. | Ignoring the read. A job that restarts from that step and computes past its last commit makes the same calls. |
| When an unknown base is refused | At the commit, if an element is unwritten. | At the definition, which is earlier, but also refuses every job that starts again with a complete first step. |
| What follows an unknown base | Every incremental variable must be written completely once. | Merging the names of all possible bases, which permits new sparse variables, but needs that set to be right. This reverses a choice in [variable-history](variable-history.md). |
| An aborted attempt | Its base stays the position. | Forgetting it. A new job would take the latest checkpoint again, and skip a base that was deleted in between. |
| A promotion with an unknown outcome | It moves the position, and adds its variables to the history that overlapping attempts share. | Keeping the earlier position if the checkpoint is missing. It may have completed and been deleted. |
| `OutcomeUnknown` before the promotion is sent | A failure, since no checkpoint can exist. | Moving the position, which would refuse the step after any outage. |
| Inheritance | Shared arrays, as before. | References to the base's streams. They need reference counts across snapshots, and leave the choice of the base. |

A commit that omits no variable no longer writes a history record. Nothing here was timed.

## Tests

`seeded_sequences_match_the_model` compares the state machine with a model that replays the job's calls, over 500 seeds with
overlapping and background commits and unknown outcomes. `test_incremental_sequences.py` checks values and refusals on a pool.

A second model, written from the manual alone, predicted 2,752 of 2,761 commits on a pool. The other 9 were refusals after an aborted
`no_base`, or after a first attempt with an unknown base. The manual now states both.
