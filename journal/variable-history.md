# The history of variables

## Problem

An incremental variable restarted as zeros or its fill value, without an error, when the attempt did not inherit its array:

- the base stored the variable as not incremental;
- retention had deleted the last checkpoint that had it, and it had a fill value, which disabled the check;
- a checkpoint in between had an ambiguous base, and stored that unknown state as an empty one;
- a checkpoint in between had overlapped with the one that defined it (found by reading the code).

The common cause was that "no source is known" meant "the variable is new". Separately, an attempt that began during a
background commit could not define the run's first incremental variable. Nothing here was timed.

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| What a checkpoint remembers | The last ancestor of every name that it omits, and why that cannot be continued. The commit then requires every element. The record is written together with the manifest, and a job caches the history of its last checkpoint. | One flag for "unknown history", which would refuse every new sparse variable of the run for ever. It remains only for a base whose manifest is lost. |
| New names in every checkpoint | At most 16,384 omitted names that were not incremental, beyond the checkpoint's own. | All names: quadratic space. |
| A base that is not incremental | Refuse a partial write. | Copying the streams into an array, which one process would do inside a define. |
| Retention deletes the source | Refuse a partial write. | Keeping the source, with which a dropped variable keeps a whole checkpoint for ever. |
| A beginning during a background commit | The attempt shares its predecessor's history. Only the define of an incremental variable waits for that commit. | Always waiting at the beginning, which makes the commit synchronous for a program that begins its next attempt at once. |
| Coverage after a checkpoint without the variable | Search the manifests from the latest back, 32 at a time, and only for variables with gaps and no fill value. | Using the history, which format 3 lacks, and which follows ancestors and not the order of checkpoints. |
