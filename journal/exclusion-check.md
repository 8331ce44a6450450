# Checking an exclusion against the data

Three `pool exclude` commands in a row made a checkpoint unreadable. The check counted the servers in the request and
those that were down, and the pool map does not say whether an excluded server's data has been rebuilt.

| option | result |
|---|---|
| count every excluded server | A pool could exclude only two servers in its life. Kept as the fallback for groups that do not report. |
| check in the client | Concurrent commands all pass. |
| log "rebuild finished" in the pool service | A new stored state, which still misses replaced disks and corrupt fragments. |
| the pool service's leader asks the groups' leaders, one exclusion at a time | Chosen. |

A lock alone does not order exclusions: a request that times out releases it while its entry is still in the log. Each
check therefore first commits an empty exclusion. It repeats for 2 s before it refuses, because every exclusion causes
failovers. With 384 MiB on 20 servers, that let all three commands succeed, and the data stayed readable.

Draining needs no check, because a draining server keeps serving its fragments. Marking a server down gives up nothing,
because it is readmitted with its data.
