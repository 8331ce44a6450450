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

## Open

- A dependent commit still waits for the one fragment that is being read, 25 ms on these disks, and a checkpoint has about 20 besides its defines.
  Only reads shorter than a fragment would shorten that.
- A device whose reads and writes do not compete also limits reads while writes wait.
- On a device with few operations per second, reads merge less than before, because their length follows the achieved rate.
- Rebuild's writes count as a backlog too.
