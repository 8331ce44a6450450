# The times of checkpoints and files

## Problem

They were derived from epochs, which never descend. After one start with clocks a year ahead they stayed 365 days ahead, and any reader could move them by 61 minutes.

## Options

| option | why not |
|---|---|
| The client's wall clock | One wrong host dates its files wrongly. |
| A request for the servers' time per change | One more round trip. |
| Readers subtract the current offset of the pool time | It changes old times, and misses epochs that a reader has moved. |
| The median wall clock in every map reply | Chosen. A client extrapolates it on its monotonic clock, as it does the pool time. |

A checkpoint stores it in a value that its beginning already wrote. A file stores it beside the pool time of the put, which still orders puts.
Two clients' estimates differ by a network delay, so an output could seem older than the input that it was made from. The pool time has that
order, so it is stored instead while it is within 1 s of the wall time.

## Times that no put stores

| time | source | rejected |
|---|---|---|
| a snapshot's | The pool service's leader logs the wall time with each request. A third variant of the encoded expiry time holds it, so old records decode unchanged. | A table beside the catalog, which every delta, edit and recovery would have to carry. |
| a rollback's change time | The rollback of a container with files puts one value with the wall time. A `stat` reads it only if the node's last epoch is over 0.5 s from the wall time of its last put, and caches it. | The minimum with the current time, which changes at every `stat`. |
| a directory's after an overtaken commit | The last put's time plus a function of the epochs since, which ascends strictly and stays below 1 s. | A plain limit, under which a second late commit would leave the time unchanged. A wall time in every index entry. |

## Limits

Values and snapshots of earlier formats keep the times of their epochs. A rollback that finds no space for its value leaves each change time
within 1 s of the node's last put. While the epochs are ahead of the wall clocks, a `stat` takes one more read.
