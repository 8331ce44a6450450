# How a client waits, retries and gives up

## Problem

Writes must resume within 0.5 s of a crash and 3 s of a pause, without an error. But the same silence also comes from
overload, where a request can legitimately wait for many seconds, and from the client itself being suspended. Up to 8,000
processes react to each failure at the same moment.

## Decisions

**One watchdog, and time that stops with the process.** A timer per fragment would be 295,000 timers per GiB of 64 KiB
pieces. One task ticks every 200 ms while any operation is active. Timeouts are measured by adding up its ticks, each
capped at 500 ms, so a process that resumes after minutes has lost at most half a second of its timeouts.
The ticks have since [become rarer](waiting-ranks.md).

**A timeout bounds silence, not latency.** A fragment request fails only if its server has answered nothing for the
timeout. A queued stripe fails only if the whole session has had no successful reply for that long. The timeout of a retry
loop starts at its first failure. A leader can hold one request for ever while it answers others, so those requests also
fail after four timeouts.

**A second connection for maps and reports.** A server applies backpressure by not reading a connection, so a `GetMap`
behind megabytes of fragments would arrive after the failover that it should reveal. Each session keeps one extra
connection, to a random server. One poller serves all waiting operations, at intervals that grow from 10 to 250 ms. If more
than three servers are silent together, the session assumes overload: it reports nobody and polls once per second.

**Seeds are raced.** A refused seed is skipped at once, and a silent one gets a competitor after 200 ms, then at growing
intervals, so that an overloaded pool is not sent many extra connections.

**The commit id changes only on proof.** It is replaced after `Aborted`, and after `Expired` if no earlier attempt can
have been applied. If only stripes have expired, the id stays. If receipts cannot be renewed after an ambiguous attempt
(the leader died and the pool is full), the old commit is sent once more, because a leader answers a known id whatever
its receipts. A write that takes longer than the expiry window would expire on every attempt, so each retry dates its
stripes ahead by the time spent so far.

## A wrong guess: counting silent servers

A stripe that waits only for a silent server leaves the in-flight window, so that healthy groups continue. Under overload
all servers are silent and the window must hold. The first version told the two apart by counting the session's silent
servers: more than three meant overload. That is wrong. When a backup is paused, its leaders hold commits and are silent
too, so one pause looked like overload and blocked every group. A test with eight held commits and one paused server
blocked a healthy group until the timeout. The rule is now local: a stripe leaves the window when at most two of *its*
fragments are outstanding, both on silent servers.

## Measurements

`bench replay`, 64 ranks in 4 processes, 400 MiB of 64 to 512 KiB pieces, fault at 40%. One run each, on a shared 32-core
machine with a load average of 80 to 340. No run had an error or a mismatch. The longest write bounds the interruption.

| pool | fault | longest write |
|---|---|---|
| 20 servers | none | 0.13 s |
| 20 servers | one killed (two runs, different victims) | 0.08 s, 0.12 s |
| 20 servers | one paused (two runs, different victims) | 2.09 s, 2.21 s |
| 18 servers, no spare | two killed | 0.19 s |
| 18 servers, no spare | two paused | 2.36 s |
| 5 servers | two killed | 0.56 s (a miss) |
| 20 servers, 256 KiB chunks, so most writes span groups | one killed (four runs) | 0.30, 0.23, 0.15, 0.08 s |
| 20 servers, 128 KiB chunks | one killed | 1.20 s (a miss) |
| 20 servers, 128 KiB chunks | one paused | 4.10 s (a miss) |

The three misses were the last runs before the load average reached 340. The 1.20 s also matches the interval at which a
coordinator repeats its messages; that cause is not confirmed.

## A suspended client

Four processes with 1,000 ranks were stopped in the middle of a checkpoint for longer than the expiry window.

| stopped for | faults meanwhile | writes with `OutcomeUnknown` |
|---|---|---|
| 160 s | two servers killed, the first right after the stop | 51 |
| 150 s | two servers paused and resumed, the first right after the stop | 73 |
| 135 s | the same | 6 |
| 140 s | the same, but the first 5 s after the stop | 0, and every byte verified |

No other error occurred. The first explanation was replies lost with the killed leaders, but the second run broke no
connection. Adding the first ambiguous error to the message showed the cause: the fault had interrupted commits in
flight, their leaders had answered that the outcome was open, and the results had expired before the client could ask
again. So a suspension alone is harmless, but a failover during a commit followed by a suspension longer than the 60 s
expiry window gives `OutcomeUnknown`. Keeping unacknowledged results for longer would avoid that, and cost index memory
for every client that has exited.

## Not handled

A server that only this client cannot reach is never marked down, so writes to its groups fail at the timeout. Stripes
are not routed around a slow member.

## A contact that is cut off from the pool service

One run of the partition in which two servers reach only each other and the clients had a call of 23 s, where an earlier
run had 3.2 s. The run was not traced, but the code explains it: a client kept its contact for eight failed pool service
requests, and a contact in the minority takes 5 to 8 s to fail each. That could exceed the 30 s timeout, so two failed
servers could have caused a client error. A request now changes its contact after every failure, which a test with mock
servers checks. Three further runs gave 2.0, 2.3 and 3.3 s. They do not prove the cause, because a client has such a
contact only by chance. Asking a second contact after a second of silence would remove the remaining 5 s; it is not built. `partition-resumption.md` has the actual cause of such calls, and its fix.
