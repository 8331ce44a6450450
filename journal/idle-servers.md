# The memory and CPU time of an idle server

## Problem

An idle server may take 20 MiB. In a pool of 1,000 the median had 1.5 MiB of anonymous memory, beside 14 MiB of the binary
and libraries that all servers share. But the pool service's leader had 66 MiB and the server that formatted the pool
17 MiB, for minutes, and servers kept 39 to 74 MiB resident after a rebuild. That memory was free: glibc returns only the
end of a heap by itself.

## Options

| variant | anonymous MiB of the largest idle server |
|---|---|
| before, 1,000 servers | 66 |
| `malloc_trim` when idle, and high thresholds so that a busy server keeps its buffers; 36 servers | 14 |
| the same with one heap per process (chosen); 1,000 servers, 12 s after a checkpoint | 10, and a median of 2.4 |

The second row was a wrong guess about `malloc_trim`. It frees the holes in every heap, but shortens only the main one, so
the raised threshold left 13 MiB at the end of the control thread's heap. A server with one target has at most four busy
threads and now uses one heap. A server with more targets keeps a heap per thread, each with up to 64 MiB of free memory.

Idleness is judged from the process's CPU time every 3 s, so no part of the server has to report its activity. A trim that
ran on a fixed timer would walk a large index's free lists forever; this one runs three times after each burst of work.

An empty server takes 4.05 MiB of disk.

## The voters' CPU time

In a pool of 1,000 the median server used 0.14% of a core and the pool service's leader 0.54%, against a target of 0.2%.
A wakeup costs about 0.1 ms on this virtual machine whatever it does, so I counted wakeups. Pools of 36 servers
idled side by side on a busy host, for 15 s:

| wakeups per second | median server | other voters | leader |
|---|---|---|---|
| before | 17 | 29 | 46 to 50 |
| slower voter timers | 17 | 22 | 24 to 27 |
| and a `timerfd` for the probes | 12 to 13 | 17 to 18 | 22 to 23 |

- **Voter timers**, measured only together. Heartbeats go out every 1.5 s instead of 0.5 s, and openraft's tick is a fixed
  fraction of that. Each voter pings the leader every 2 s instead of 0.25 s; the leader's predecessor still pings it twice a
  second, and tells the voters. The check for failed voters sleeps 4.5 s while all are healthy, unless the map changes. The
  cost is that an election which the detector does not start takes 5.5 to 7 s instead of 4.5 to 6 s (from the configuration).
- **Tokio's timer wheel** wakes a thread twice for a sleep above 64 ms: at the start of the coarse slot, and at the deadline.

With the voter timers alone, the leader went from 0.42% to 0.23% and the other voters from 0.23% to 0.17%. The `timerfd`
saves another 0.03 points on every server. In three runs with 1,000 servers on a busy host, the median server used 0.11 to
0.13%, the busiest other voter 0.18 to 0.21%, and the leader 0.23 to 0.25%, which still misses the target. Half of its
wakeups are the probes that every server has. Counting the shared 14 MiB, it misses 20 MiB too.
