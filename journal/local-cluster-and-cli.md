# Local clusters, `put` and `get`

All figures are from a release build on a 32-core virtual machine that was **shared with compilers and other pools**
(load average 180 to 350).

## Finding a server's process

Fault tests signal servers by pid file, long after another process started them. `kill(pid, 0)` is not enough: it
succeeds for a zombie and for a reused pid. A process counts as a server only if its command line names that server's
configuration file, and it is signalled through a pidfd that was opened before the check.

`kill -9 $(cat DIR/server-*/pid); epochstore cluster start` adds a race. A killed process still shows its command line
for a moment, and then shows none while it still holds its port. A process with a pending SIGKILL or an empty command
line is therefore awaited until its pidfd reports the exit of all threads.

## Start time

| 1,000 servers, three runs | seconds until every group serves |
|---|---|
| new pool | 2.5, 4.1, 4.4 |
| restart of the empty pool | 2.6, 1.9, 2.4 |

The target is 20 s, so processes are simply spawned in sequence.

The first version failed the test that kills every server and starts again. A client deliberately fails at once when
every seed refuses the connection, which is the state of a pool whose servers have not bound their ports yet.
`cluster start` and `wait` now retry that error until their timeout.

## `put` and `get`

An atomic `put` of any size would hold the whole input in memory until its one commit. `put` instead writes 64 MiB
blocks, three at a time, and reuses their buffers. `get` keeps eight 16 MiB reads in flight and writes the received
fragments without assembling them.

| 1 GiB, 20 servers, 16+2, two runs | seconds | client's peak memory |
|---|---|---|
| `put` from tmpfs | 0.84, 1.00 | 209 MiB |
| `get` to `/dev/null` | 0.40, 0.37 | 143 MiB |

A `get` into a slow pipe can outlast the history window. Taking an ordinary snapshot first would make every `get`
depend on every group and on the pool service. Only a transfer longer than the reads in flight therefore pins its epoch,
with an expiring snapshot, and it continues without the pin if the pool service does not answer.
