# Shares of a device

## Problem

Nothing arbitrated between a device's reads and writes, and reads were shared by connection. On 18 modelled disks of 10 MiB/s, 48 greedy
readers slowed a checkpoint of 32 ranks 4.1 to 5.3 times (`bench/run greedy-readers`). Its begin took 6.2 s instead of 0.03 s, and its puts 2.7 to 4.3 s instead of 2.0 s.

## Design

The writer never waits. It publishes whether it has a small commit or a backlog, and the reader then starts reads only with credit
([the rules](../docs/internals/architecture.md#flow-control)).

| option | verdict |
|---|---|
| one queue for reads and writes | Not built. The writer's blocking calls would have to pass through the reader thread. |
| shares of time | Not built. A read's time includes the writes in front of it, so reads would get about 3% of a slow disk. |
| no reads during any commit | Not built. A stream of small commits would stop the readers of an almost idle device. One window goes between two commits, and a commit has the device alone for 15 ms. |
| **shares of bytes during a backlog** | Built. A backlog is 40 ms of the measured rate, so a checkpoint that its links limit leaves a fast device to its readers. |
| weights that are fixed at a request's arrival | Failed in a first trial: it favoured a client that had queued alone. Each level of the hierarchy is now charged at service. |

## Each change

Seconds beside the readers, of the same and of another container, on four cores of a loaded host. Each row includes those above it. Alone, the checkpoint takes 2.0 s.

| change | begin | ten defines | puts | commit |
|---|---|---|---|---|
| before | 6.2; 6.1 | 0.04; 0.02 | 4.3; 2.7 | 0.19; 0.19 |
| credit of a sixth, short reads for 1 s after a write, and the hierarchy | 1.4; 0.9 | 0.58; 0.61 | 2.6; 2.6 | 0.30; 0.33 |
| reads merge only up to 25 ms, and a slow device has 50 ms in flight, also without writes | 1.1; 1.0 | 0.58; 0.60 | 2.6; 2.6 | 0.35; 0.35 |
| a tenth instead of a sixth; an eighth was kept | 1.1; 1.0 | 0.59; 0.56 | 2.5; 2.5 | 0.28; 0.30 |
| **arrays are listed in all groups at once** | 0.29; 0.41 | 0.39; 0.51 | 2.5; 2.5 | 0.30; 0.32 |

The defines and the commit were probably short before only because the readers had reached the end of a pass by then.

I expected the begin to wait for long merged reads, and shortening them changed little. A trace of all servers' writes showed the cause: the begin
wrote to 16 groups, one after another. It lists the incremental arrays, and each dkey's query waited for a log entry that closed its epoch.

## Results

Seconds in three alternating runs, with `EPOCHSTORE_ALL_RANKS_DEFINE=1`. The modelled disks ran on the loaded host, and the rest on an idle 32-core EPYC.

| | alone | before | after | target |
|---|---|---|---|---|
| modelled disks, readers of the same container | 2.0 | 14.7 to 15.6 | 3.2 to 3.3 | 1.4 times: **missed**, 1.6 |
| readers of another | 2.0 to 2.3 | 9.3 to 11.6 | 3.2 to 3.3 | the same |
| one real disk for all 18 servers, 1.3 GB, the same container | 0.52 to 0.91 | 2.0 to 4.9 | 1.7 to 1.9 | **missed**, 3.5 |
| a small job beside a large checkpoint | 0.11 to 0.17 | 2.2 to 2.4 | 2.0 to 2.1 | 1 s: **missed** |
| beside a large restart | | 2.0 | 1.6 | 1 s: **missed** |
| restart of `scale-model --variables 10` | | 7.0 to 8.1 | 7.0 to 7.7 | |
| restart of `small --variables 125` on the real disk | | 1.6 to 1.7 | 1.7 to 1.9 | |

On the real disk the commit took 0.42 to 0.47 s, against 0.07 to 0.30 s before. A server cannot hold back the reads of others on its disk. The runs with another
container were inconclusive there: the time alone varied from 0.6 to 3.3 s, and once the caches served the readers. The benchmark has bounded them since.

The small job's devices are idle. Its begin and its commit are chains of dependent messages, which wait in the links' FIFO queues of 11 to 16 ms. Only the concurrent
listing helped it, and halved its begin. Priority in the network, or a commit with fewer rounds, was not built.

## Disks with few operations per second

The length of a read followed the achieved rate, and on such a disk the rate follows the length. Below 40 reads per second, both fell to one
fragment per read. Commits that take most of a disk's time did the same to one of 100 operations per second. So reads are now short only during a backlog,
and for 1 s after a write unless two commits in a row have exceeded their 15 ms. This withdraws the second row above for a device without writes.

One modelled target, 256 queued reads of neighbouring fragments of 256 KiB, three runs each:

| MiB/s read (commits per second) | without shares | reads always short | now |
|---|---|---|---|
| 20 MiB/s, 15 operations per second | 17.6 to 18.1 | 3.7 | 17.0 to 17.6 |
| 100 MiB/s, 30 | 45 to 46 | 7.4 to 7.5 | 44 to 46 |
| 150 MiB/s, 100, beside consecutive commits | 45 (6.7) | 7.1 to 7.2 (7.2) | 43 to 44 (6.7) |
| 10 MiB/s, beside consecutive commits | 9.6 (4.8) | 9.2 to 9.4 (38) | 9.0 to 9.4 (38 to 42) |

The checkpoint beside greedy readers now takes 3.3 to 3.6 s, 1.6 to 1.8 times as long as alone. These three runs used an unoptimized build on a
loaded host, and did not alternate with the 3.2 to 3.3 s above.

## The rate of fetches

`server_ingest --read` on 16 cores keeps about 14 of them busy, and its clients half of theirs. But each of its 8,000 connections had receive buffers of its own, which
no cache held. Sibling connectors now share them, as a rank's connections do. So the gain below is the benchmark's and that of [longer units](long-units.md); the server's path is unchanged.

| GB/s (CPU s/GB), three alternating runs | separate buffers | shared buffers | bare loop |
|---|---|---|---|
| fragments of 256 KiB | 10.3 and 10.8 (1.28); one run failed | 11.8 to 13.0 (1.04 to 1.15) | 19.7 to 22.7 (0.65 to 0.76) |
| 512 KiB | 0.8 to 4.4 | 14.4 to 16.4 (0.87 to 0.98) | 21.1 to 22.3 (0.62 to 0.71) |

The medians are 73% of the bare loop's rate at 1.29 times its CPU time, against targets of 75% and 1.3. On two cores, `sendmsg` has 56% of the server's samples: the copy 21%,
zeroing its pages 17%, and the delivery on loopback 12%. No function of the server exceeds 1.1%. With two targets and 3,000 connections, copies of replies had another 14%.
`MSG_ZEROCOPY` could save the kernel's copy and zeroing, but loopback copies anyway, so it could not be measured and was not built.

## The cache

It may now use its whole share of a sixth of the memory, instead of at most 1 GiB per target. These are single restarts of 25 writers' columns, 3.1 GiB, from six modelled disks of 30 MiB/s.

| device bytes per byte | a cache of 4% of the stored bytes | unbounded |
|---|---|---|
| 16 readers | 1.01 | 1.05 |
| 36 readers | 1.48: **missed**, 1.15 | 1.03 |

The 36 readers may read 70% of the data ahead, and those of the main job 1.4%, so these probably drift further apart.

## Open

- A dependent commit still waits for the one fragment that is being read, 25 ms on these disks, and a checkpoint has about 20 besides its defines.
  Only reads shorter than a fragment would shorten that.
- A device whose reads and writes do not compete also limits reads while writes wait. With flushes of 6 or 12 ms, one client's
  consecutive commits lowered the reads of a modelled fast disk from 1,000 to 1,300 MiB/s to 370, and were hardly faster. The window follows the
  achieved rate, but omitting the pauses from that rate only gave 470 MiB/s, and was not kept.
- Rebuild's writes count as a backlog too.
