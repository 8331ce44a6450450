# The memory of an idle server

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

## What is left

`bench/measure_pool.py --servers 1000`, one run: the median server used 0.14% of a core, nearly all for probes, and the
busiest 0.54%. The five voters miss the target of 0.2%, because they also exchange heartbeats and watch the leader.
Counting the shared 14 MiB, the leader misses 20 MiB too. An empty server takes 4.05 MiB of disk.
