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

## Limits

A change that stores no time is dated by the epochs since the node's last put: a rollback's change time, and a directory's commit that another has overtaken.
`snapshot list` shows the pool time of each snapshot's epoch.
