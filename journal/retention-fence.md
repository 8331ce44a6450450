# Deletions carry the epoch of their decision

## Problem

The retention setting and a job's beginning are values in a group. Checkpoints are snapshots in the pool service. A deletion that was
decided on the former can reach the latter arbitrarily late. A proxy that delayed one request showed three effects: a checkpoint
was deleted after `checkpoint keep` had raised the count, a later job's base was deleted, and a finished restore lost a checkpoint.

## Decision

The setting and the last beginning share a dkey, so their epochs are ordered. A deletion carries the higher of the setting's epoch and
its sender's last beginning. The pool service stores one **retention fence** per container, and skips a deletion below it. `set_retention`
raises the fence before it returns. So does a beginning that keeps a superseded checkpoint, which only a restart from an older step does.
Whoever raises the fence applies retention afterwards, so a skipped deletion is not lost. All deletions by retention go through one function,
which requires the epoch.

An ordinary commit sends no more requests than before, and reads the setting once instead of once per deletion. `set_retention` takes one more log entry.
The fences use a slot of the pool service's snapshot that disk format 6 leaves empty. Old log entries keep their kinds and rules.

## Options

They were compared by reasoning.

| option | why not |
|---|---|
| Read the setting again before each deletion | Release 0.6.0 did. The last request can still be late. |
| Move the setting into the pool service | It needs a migration from every container's group, and does not cover a beginning's base. |
| Require an unchanged version of the container's record | Each lease and each advance of the horizon changes it, so busy readers would starve retention. |
| Raise the fence at every beginning | One more log entry on the path of every checkpoint. |

## Limits

A `set_retention` that fails or is killed can have stored its setting without the fence. So `get_retention`
[raises the fence too](bugs/checkpoints/killed-keep.md), with any credential. The fences are not in the servers'
copies of the catalog, so `pool recover` loses those of lost log entries.
