# Where the main job's time goes

**Questions.** With the fixes for overload, does the job of 40,000 ranks on 512 servers survive a restart of all servers and a stopped rack? Does its restart on 27,000 ranks complete and verify? Where does the time go?

**Why many machines.** One host allows 32,768 threads, and the job needs 80,000. The tail needs unequal machines that ranks and servers do not share.

[The release's runs](#the-release) are the latest, and the only ones beside 0.6.0 on the same machines.

**Answers.** The one run of 8709442d **completed without a failed call, and its restart verified all 307 GB**. Only the stopped rack was marked down. The phases took 2.1 to 3.6 times the limit, and the restart 29 s, which [three earlier runs](#earlier-runs-on-other-machines) had not completed.
[A second run](#a-second-run) of a later commit completed too. The machines differ between runs: [the same fault at a quarter of the size](bugs/pool/restart-under-load.md#on-several-machines) cost 18 s on some and 34 s on others. Incompressible bytes were not run again.

**Method.** A release build without link-time optimization ran 625 ranks on each of 64 machines, and 16 servers in one fault domain on each of 32. Every machine had 8 virtual cores and 32 GiB. Those cores also
run the network's software tunnels, and other tenants took up to 61% of a machine's time. All ranks define 400 variables, and put 19,200 bytes in each. Beside later checkpoints, 512 readers read a quarter of the preceding one.
All servers were killed 10 s into the transfer of checkpoint 2, and started 3 s later. One rack was stopped at 41% of checkpoint 3, and stayed so. [scaling.md](../docs/operations/scaling.md#method) has the command.

**The limit** is the stored bytes over 9.7 GB/s, which plain TCP sustained on the same machines after the job, in fragments of 256 KiB. The ranks send 110 GB with parities and headers, or 11.4 s, and a restart needs 97 GB, or 10.0 s.
The readers' bytes and the servers' downtime are not counted.

## Checkpoints and the restart

| Times in seconds | Checkpoint 1 | 2: readers, all servers restarted | 3: readers, rack stopped | Restart, rack down |
|---|---|---|---|---|
| **Total** | **26.4** | **40.6** | **24.3** | **29.2** |
| Ratio to the limit | 2.3 | 3.6 | 2.1 | 2.9 |
| Begin, on one rank; or connect and open | 0.6 | 0.1 | 0.2 | 1.5 |
| Defines, client machines: 50%; 90%; last | 0.8; 0.8; 0.8 | 0.5; 0.5; 1.0 | 1.3; 1.3; 1.3 | |
| Transfer, client machines: 50%; 90%; last | 24.1; 24.2; 24.2 | 34.8; 35.3; 36.1 | 20.1; 20.5; 20.5 | 25.9; 26.2; 27.7 |
| Transfer, server machines: 50%; 90%; last | 18.0; 21.1; 24.0 | 30.6; 35.1; 35.5 | 15.0; 16.8; 20.3 | 21.1; 24.3; 25.9 |
| Transfer, single ranks: 50%; 90%; 99% | 17; 20; 24 | 26; 30; 34 | 14; 17; 19 | 23; 25; 27 |
| Until 50%; 90% of the bytes had moved | 11; 17 | 17; 29 | 9; 14 | 13; 21 |
| Commit, on one rank | 0.8 | 3.4 | 2.2 | |
| One put or get, mostly buffered: median; 99%; 99.9% | 5 µs; 0.2 ms; 2.2 | 5 µs; 0.1 ms; 1.6 | 5 µs; 0.1 ms; 1.6 | 15 µs; 5 ms; 13.5 |
| Client machines, %: user; kernel; stolen; idle | 9; 23; 9; 60 | 20; 20; 10; 50 | 14; 24; 9; 53 | 17; 25; 13; 45 |
| Server machines, %: user; kernel; stolen; disk wait; idle | 11; 24; 22; 4; 40 | 14; 27; 20; 4; 35 | 18; 31; 13; 4; 34 | 16; 28; 10; 0; 46 |
| Stolen on the worst server machine, % | 61 | 53 | 47 | 40 |
| GB that the ranks sent or received; between servers | 110; 2 | 156; 27 | 112; 4 | 206; 4 |
| Ranks' connects; servers' retransmissions, in millions | 1.1; 0.6 | 3.3; 3.4 | 0.8; 0.4 | 2.2; 0.5 |
| New maps in the transfer; most servers down; slow | 4; 0; 49 | 7; 0; 96 | 6; 16; 68 | 0; 16; 49 |
| Ranks' CPU s | 3,090 | 5,350 | 2,500 | 4,140 |
| Readers: total; a get's median; its slowest 1% | | 85; 0.34; 22.7 | 56; 0.37; 5.2 | |

The shares are means over the transfer, until 90% of the client machines had finished. Sending counts as kernel time, and *stolen* time went to other tenants. Idle client machines wait for servers' grants and replies.

In checkpoint 2, all servers had registered 7 s after the kill. Half of the groups were served after 9 s, and all after 20 s. The ranks sent 46 GB more than in checkpoint 1.

## Targets

The figures of 0.6.0 are **from other machines**, on which it completed the job without a restart of all servers.

| | Target | 0.6.0 | 8709442d | |
|---|---|---|---|---|
| Checkpoint of the fields, over the limit: first | 2 | 4.0 (45.3 s) | 2.3 | missed |
| With readers and a stopped rack | 2 | 4.9 (55.2 s) | 2.1 | missed |
| Restart of the fields | 4 | 7.4 (74.5 s) | 2.9 | met |
| Checkpoint; restart of incompressible bytes | 1.3; 1.5 | 1.8; 2.7 | not run | not shown |
| Begin, defines and commit of the fields | 2 s | 3.2 to 7.8 s | 2.2, 4.5 and 3.7 s | missed |
| Readers' slowest 1% of gets | 2 s | 6.2 to 6.8 s | 5.2 s; 22.7 s across the servers' restart | missed |
| Ranks' CPU s per checkpoint of the fields | about 1,000 | 3,580 to 5,460 | 2,500 to 5,350 | missed |

## Why the last were last

The last client machine finishes at most 1.5 s after 90% of them, because every machine has a rank that waits for the same servers. The tail is in the bytes: their last tenth takes 6 to 7 s in every phase.
In the checkpoints, the last server machine had lost 43% to 50% of its time to other tenants. In checkpoints 1 and 3 it received only 0.8 and 0.3 GB, against a mean of 3.5, while the last client machines were 59% to 67% idle.
In the restart, the last two client machines were themselves starved, with 49% and 46% stolen.

## What stands in the way

- **The start of a checkpoint.** For its first seconds the client machines are at most 10% idle, and open up to 255,000 connections per second. The ranks' CPU time was not profiled.
- **Starved server machines.** They are marked slow and get few bytes, but the ranks that still wait for them end each checkpoint.
- **A restart fetches 2.1 times the stored bytes**, over 2.2 million connections. Those bytes alone take 21 s at the limit's rate. [restart-overload](restart-overload.md) has their causes.
- **Readers** need 56 s for 72 GiB, mostly after the checkpoint has ended. The server machines are then under half idle, and their causes were not measured.
- **The ranks' retries fill their machines' cores during an outage**, although few of them connect. The groups' failovers then compete with the repeated stores.

## Earlier runs, on other machines

| Build | Checkpoints of the fields, in seconds | Restart | Other results |
|---|---|---|---|
| 0.6.0 (28f679d1), beside f4d18d06 | failed, as did that of incompressible bytes | none | Ranks got no answer from the pool service for 30 s. Up to 32 running servers were down. |
| 6da1104c | 52.3, 98.9 and 75.6 | | 24 to 60 maps per transfer. [Readers failed](bugs/network/late-down-holders.md) beside the stopped rack. A checkpoint failed in a restart of all servers that was spread over 87 s: the first registered after 32 s. |
| 45c8e46c | the first failed after 43 | none | Ten racks were slow, and five ranks got no answer from the pool service. |
| f4d18d06, run 1 | 27.1, 32.6 and 29.1 | cut off after about 78 s | Readers took 89 s, and [did not finish](bugs/network/cached-location-waits.md) beside the stopped rack. |
| f4d18d06, run 5 | 27.6 and 47.9 | failed: 3 ranks timed out | Readers did not finish. One commit took 15.7 s. |
| f4d18d06, run 3, incompressible | 58.3, or 1.8 times the limit | failed: 51 ranks timed out | 57 running servers were down, and 172 slow. |

### Restarts

Those of the fields with f4d18d06 [fetched 3.9 times the stored bytes](bugs/network/restart-decodes-without-bound.md), with up to 7.5 million retransmissions. For 40 s of run 3, twelve server machines sent only 11 to 44 MB/s.
Servers [closed over 51,000 connections](bugs/network/loss-evicts-readers.md) for the memory of unsent replies, and the pool service's [leadership changed about 220 times](bugs/pool/election-storm.md).

## A second run

**Question.** After 8709442d, tunnels to slow servers returned, and the rules for connects and for timeouts during a start changed. Does the same job still complete? One host cannot show the load of 40,000 ranks' tunnels.

**Answer.** Yes. 8ad988c4 ran the same job once, on other machines. No call failed, and the restart verified all 307 GB. Plain TCP was not measured there, so the table has no limit.

| Times in seconds | Checkpoint 1 | 2: readers, all servers restarted | 3: readers, rack stopped | Restart, rack down |
|---|---|---|---|---|
| **Total** | **20.7** | **48.1** | **22.3** | **42.1** |
| Begin; defines; transfer; commit | 0.4; 1.3; 18.2; 0.9 | 0.3; 1.0; 44.1; 2.7 | 1.5; 0.9; 16.7; 3.3 | |
| Transfer, single ranks: 50%; 90%; 99% | 13; 16; 16 | 26; 31; 39 | 13; 16; 16 | 30; 40; 41 |
| GB that the ranks sent or received | 110 | 156 | 109 | 245 |
| Readers: total; a get's median; its slowest 1% | | 90; 0.37; 20.8 | 58; 0.37; 6.2 | |

The restart was slower than in the first run, and fetched 2.5 times the stored bytes. One run each cannot separate the changes from the machines.
Between checkpoints 2 and 3, **two running racks were marked down** for 1 to 2 s each, one after the other. Whether their machines had stalled is unknown.

## The release

**Questions.** Does the code of release 0.7.0 complete the job twice in a row, now that stalled connections are replaced earlier and the detector's timeouts fall sooner? How does 0.6.0 compare on the same machines?
One host can show neither the connects of 40,000 ranks nor unequal machines.

**Answers.** 123dc2fb completed it **twice in a row without a failed call**, and both restarts verified all 307 GB. 0.6.0 then ran once on those machines, without the restart of all servers. Its checkpoints completed, and **its restart failed** after 93 s.
The restarts took **66 and 89 s**, against 29 and 42 s in the two runs above, and miss their target. The method is the one above. Plain TCP sustained 9.4 GB/s, so the limits are 11.7 s for a checkpoint and 10.3 s for a restart.

Each cell has run 1, run 2 and 0.6.0, in that order.

| Times in seconds | Checkpoint 1 | 2: readers; all servers restarted, except with 0.6.0 | 3: readers, rack stopped | Restart, rack down |
|---|---|---|---|---|
| **Total** | **25.3 / 27.9** / 31.1 | **53.1 / 56.2** / 50.3 | **30.7 / 25.1** / 41.0 | **65.5 / 88.8** / failed |
| Ratio to the limit | 2.2 / 2.4 / 2.7 | 4.5 / 4.8 / 4.3 | 2.6 / 2.1 / 3.5 | 6.4 / 8.6 / none |
| Begin, defines and commit; or connect and open | 2.8 / 2.9 / 2.5 | 5.7 / 4.2 / 4.5 | 5.0 / 3.2 / 5.9 | 2.8 / 1.5 / 3.3 |
| Transfer, client machines: 50% | 20 / 16 / 28 | 46 / 39 / 44 | 19 / 21 / 35 | 60 / 79 / 87 |
| 90% | 20 / 16 / 29 | 47 / 40 / 45 | 25 / 21 / 35 | 61 / 84 / 89 |
| The last | 22 / 25 / 29 | 47 / 52 / 46 | 26 / 22 / 35 | 63 / 87 / 89 |
| Transfer, single ranks: 50% | 15 / 14 / 19 | 22 / 27 / 21 | 15 / 13 / 17 | 36 / 38 / 73 |
| 99% | 20 / 20 / 28 | 42 / 38 / 41 | 19 / 21 / 34 | 59 / 78 / 87 |
| Until 90% of the bytes had moved | 16 / 15 / 18 | 36 / 40 / 26 | 17 / 14 / 19 | 33 / 38 / 81 |
| Client machines, %: user | 10 / 12 / 8 | 17 / 17 / 9 | 9 / 11 / 11 | 9 / 7 / 10 |
| Kernel | 28 / 31 / 29 | 17 / 20 / 19 | 19 / 22 / 24 | 15 / 13 / 18 |
| Idle | 47 / 41 / 51 | 55 / 49 / 56 | 59 / 53 / 50 | 63 / 70 / 57 |
| Server machines, %: user | 13 / 15 / 9 | 14 / 14 / 13 | 13 / 16 / 16 | 11 / 10 / 12 |
| Kernel | 27 / 29 / 21 | 27 / 28 / 25 | 25 / 27 / 28 | 19 / 17 / 24 |
| Disk wait | 5 / 6 / 4 | 3 / 4 / 3 | 4 / 5 / 4 | 0 / 0 / 0 |
| Idle | 35 / 29 / 51 | 43 / 34 / 42 | 41 / 35 / 34 | 58 / 62 / 50 |
| GB that the ranks sent or received | 110 / 110 / 113 | 146 / 150 / 122 | 110 / 110 / 117 | 256 / 283 / 380 |
| Ranks' connects, in millions | 1.0 / 1.1 / 0.8 | 3.1 / 3.7 / 0.5 | 0.8 / 0.7 / 0.4 | 2.3 / 2.5 / 3.0 |
| New maps in the transfer | 3 / 4 / 13 | 9 / 9 / 34 | 6 / 5 / 14 | 12 / 17 / 23 |
| Most servers down, with the 16 stopped ones | 0 / 0 / 0 | 0 / 0 / 32 | 16 / 16 / 16 | 21 / 31 / 48 |
| Ranks' CPU s | 3,120 / 3,090 / 4,660 | 5,400 / 5,790 / 4,210 | 2,760 / 2,490 / 3,680 | 5,390 / 5,530 / none |
| Readers: total | | 74 / 79 / 66 | 70 / 74 / 65 | |
| A reader's get: median | | 0.2 / 0.3 / 0.3 | 0.4 / 0.5 / 0.4 | |
| Its slowest 1% | | 12.9 / 20.0 / 7.4 | 6.2 / 6.8 / 5.9 | |

The rest of each machine's time was stolen. **Every target at this size is missed**, and incompressible bytes were not run.

**Why the last were last.** In the checkpoints without a restart of the servers, the last server machine had usually lost 44% to 64% of its time to other tenants, and received about 0.5 GB against a mean of 3.5.
In both restarts, 90% of the bytes had moved in about half of the time, and the machines were then mostly idle. One server machine [collapsed under retransmissions](restart-overload.md#what-remains), the same in both runs: it had 0.7 and 1.1 million
TCP timeouts, and sent 0.9 and 1.6 GB. Five and 15 of its running servers were marked down as not serving. With 0.6.0, one machine had 1.8 million timeouts.
Whether the earlier replacement of stalled connections worsens that collapse was not measured, because the preceding code did not run on these machines. In run 1, five running servers of another machine were briefly marked down as silent.
