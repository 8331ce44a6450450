# Where the main job's time goes

**Questions.** On the same machines, how do 0.6.0 (28f679d1) and the [work on the long tail](long-tail.md) (f4d18d06) compare with 40,000 ranks on 512 servers? Where does the time go now?

**Next questions.** With the fixes for overload, does the job survive a restart of all servers and a stopped rack at full size? Does its restart on 27,000 ranks complete and verify?

**Why many machines.** One host allows 32,768 threads, and the job needs 80,000. The tail needs unequal machines that ranks and servers do not share.

**Answers.** All six checkpoints of f4d18d06 were committed, and 0.6.0 failed both of its own. Those of the fields took 2.5 to 4.5 times the limit, and the long tail of their transfer is gone.
**Reading is not solved, and may have become slower.** No restart completed, and readers beside a stopped rack did not finish. So **no run verified every byte**, although no wrong one was reported. No target was met.

**Method.** Release builds ran 625 ranks on each of 64 machines, and 16 servers in one fault domain on each of 32. Only 0.6.0 had link-time optimization. Every machine had 8 virtual cores and 32 GiB. Those cores also
run the network's software tunnels, and other tenants took up to two thirds of a machine's time. All ranks define 400 variables, and put 19,200 bytes in each. Beside later checkpoints, 512 readers read a quarter of the preceding one.
During the last checkpoint of the fields, one rack was stopped at 40%. The restart has 27,000 ranks, and each phase had 150 s. [scaling.md](../docs/operations/scaling.md#method) has the command.
The five runs are numbered in their order, and each had a new pool. Run 5 had only two checkpoints, to leave time for its restart.

**The limit** is the stored bytes over 10.2 GB/s. Plain TCP reached 10.1 before run 1, 10.4 after run 2 and 10.2 after run 4. For the fields, the ranks of f4d18d06 sent 109 GB with parities and headers, or 10.7 s, and a restart needs 9.5 s.
0.6.0's limit is 11.1 s, for the 113 GB of earlier runs, but its ranks sent about as much here: 110 GB. Incompressible bytes need 33.2 s, and their restart 29.5 s. The readers' bytes are not counted.

## Checkpoints

| Times in seconds | 0.6.0, run 2: fields | 0.6.0, run 4: incompressible | Run 1: fields | with readers | readers, rack stopped | Run 5: fields | readers, rack stopped | Run 3: incompressible |
|---|---|---|---|---|---|---|---|---|
| **Total** | **failed** | **failed** | **27.1** | **32.6** | **29.1** | **27.6** | **47.9** | **58.3** |
| Ratio to its limit; to 0.6.0's | over 4.3 | | 2.5; 2.4 | 3.0; 2.9 | 2.7; 2.6 | 2.6; 2.5 | 4.5; 4.3 | 1.8 |
| Begin, on one rank | 0.2 | 0.3 | 0.3 | 0.1 | 0.1 | 0.2 | 0.1 | 0.2 |
| Defines, client machines: 50%; 90%; last | 1.3; 1.4; 1.5 | 0.8; 0.8; 1.0 | 0.7; 0.7; 1.7 | 0.7; 0.7; 0.7 | 1.6; 1.6; 1.7 | 0.9; 0.9; 1.0 | 0.5; 0.6; 1.0 | 1.0; 1.0; 1.1 |
| Transfer, client machines: 50%; 90%; last | 36.7; 36.9; 46.1, and 2 failed | all failed | 23.6; 23.6; 24.2 | 25.5; 26.4; 26.5 | 25.6; 25.6; 26.1 | 25.2; 25.2; 25.3 | 29.6; 30.0; 31.0 | 52.0; 52.4; 52.7 |
| Transfer, single ranks: 50%; 90%; 99% | 27; 35; 37 | | 19; 23; 24 | 18; 21; 23 | 20; 23; 25 | 22; 24; 25 | 19; 27; 29 | 47; 50; 51 |
| Until 50%; 90% of the bytes had moved | 19; 30 | 23; 41 | 15; 21 | 12; 20 | 13; 21 | 14; 21 | 13; 25 | 27; 45 |
| Commit, on one rank | none | none | 1.0 | 5.3 | 1.2 | 1.0 | 15.7 | 4.4 |
| Client machines, %: user; kernel; stolen; idle | 9; 33; 9; 49 | | 12; 33; 9; 46 | 10; 23; 7; 60 | 12; 26; 9; 53 | 11; 30; 7; 51 | 10; 23; 7; 59 | 6; 22; 9; 62 |
| Server machines, %: user; kernel; stolen; disk wait; idle | 12; 27; 15; 4; 42 | | 12; 31; 16; 6; 34 | 13; 31; 14; 9; 33 | 14; 31; 12; 9; 34 | 12; 30; 15; 5; 38 | 16; 32; 12; 6; 34 | 12; 30; 15; 12; 32 |
| Stolen on the worst server machine, % | 53 | | 55 | 58 | 41 | 48 | 44 | 46 |
| GB that the servers received; from each other | 125; 11 | | 112; 2 | 125; 17 | 113; 4 | 112; 2 | 130; 19 | 362; 18 |
| New maps in the transfer; most servers down; slow | 9; 32; 18 | 5; 29; 4 | 4; 0; 64 | 3; 0; 80 | 7; 16; 64 | 4; 0; 65 | 6; 32; 81 | 3; 0; 33 |
| Ranks' CPU s; wakeups per rank and second | | | 4,241; 7.1 | 2,884; 4.3 | 3,314; 6.2 | 4,154; 7.1 | 3,170; 3.3 | 4,590; 6.9 |
| Readers: total; a get's median; its slowest 1% | | | | 89; 0.39; 10.4 | **not finished** | | **not finished** | |

The shares are means over the transfer, until 90% of the client machines had finished. Sending counts as kernel time, and *stolen* time went to other tenants. Two ranks of run 2, and 62 of run 4, failed because the pool service
did not answer through their contact within 30 s. Two more of run 4 waited for a group that was not served.

## Restarts

0.6.0 had no checkpoint to restart from.

| Times in seconds | Run 1: fields, rack down | Run 5: fields, rack down | Run 3: incompressible, no fault |
|---|---|---|---|
| **Result** | **cut off** after about 78 s of reads, at the time limit of the whole run | **failed**: 3 ranks timed out, and one machine had not finished after 150 s | **failed**: 51 ranks timed out, and 13 machines had not finished after 150 s |
| Ratio to the limit | over 8 | over 15 | over 5 |
| Connect; open | 2.6; 0.0 | 2.0; 0.0 | 2.6; 0.5 |
| Reads, client machines: 50%; 90% | | 128; 128 | |
| Until 50%; 90% of the bytes that moved had moved | | 45; 103 | 70; 128 |
| GB that the ranks received, of 97 or 301 stored | 348 | 374 | 511 |
| Client machines, %: user; kernel; stolen; idle | 9; 22; 9; 60 | 7; 16; 6; 70 | 6; 17; 7; 70 |
| Server machines, the same | 16; 29; 10; 46 | 13; 24; 8; 54 | 18; 30; 8; 43 |
| Ranks' connects; servers' retransmissions, in millions | 2.8; 3.6 | 2.8; 7.5 | 3.2; 14.7 |
| Most servers down; slow | 16; 97 | 20; 128 | 57; 172 |

## Targets

The figures of 0.6.0 in this table are **from other machines**, on which it completed the job.

| | Target | 0.6.0 | f4d18d06 | |
|---|---|---|---|---|
| Checkpoint of the fields, over the limit: first | 2 | 4.0 (45.3 s) | 2.5, 2.6 | missed |
| With readers | 2 | 5.8 (65.5 s) | 3.0 | missed |
| With a rack stopped too | 2 | 4.9 (55.2 s) | 2.7, 4.5 | missed |
| Checkpoint of incompressible bytes | 1.3 | 1.8 (60.6 s) | 1.8 | missed |
| Restart of the fields | 4 | 7.4 (74.5 s) | cut off; failed | missed |
| Restart of incompressible bytes | 1.5 | 2.7 (80.0 s) | failed | missed |
| Begin, defines and commit of the fields | 2 s | 3.2 to 7.8 s | 2.9, 6.1, 3.0, 2.3 and 16.8 s | missed |
| Readers' slowest 1% of gets | 2 s | 6.2 to 6.8 s | 10.4 s; twice not finished | missed |
| A rank's wakeups per second | 2, while it waits | 13 to 18, while it waits | 3.3 to 7.1, over the whole checkpoint | not shown |
| Ranks' CPU s per checkpoint of the fields | about 1,000 | 3,580 to 5,460 | 2,884 to 4,241 | missed |

## Why the last were last

In 0.6.0's run 2, the last server machines were the two most starved. They were still receiving at 46 s, 16 s after nine tenths of the bytes had moved.
With f4d18d06, the fields' last tenth takes 3 to 7 s, and the last client machine finishes at most 1 s after 90% of them. The most starved server machines get 0.2 to 0.8 GB of a first checkpoint, against a mean of 3.5.
In two checkpoints the last client machine was itself starved, with 46% and 55% stolen. In the others it was 53% to 59% idle, and waited for servers.

## What stands in the way

- **The start of a checkpoint.** In run 1's first transfer, the client machines were at most 2% idle for 6 s, mostly in the kernel, and sent 2.4 to 4 GB/s. Then they opened up to 206,000 connections per second, and for 4 s the pool received
  1 GB/s, with up to 265,000 retransmissions per second. The remaining 12 s ran at 4.6 to 8.4 GB/s. That transfer opened 1.0 million connections, and the later ones still 0.4 million each. The ranks' CPU time was not profiled.
- **The rate of the remaining machines.** The incompressible transfer moved 1.6 GB/s in its first seconds, reached 9.1, and fell to 7.0. Two slow machines took almost nothing, and servers sent each other 18 GB.
- **Commits.** The defines alone take 0.7 to 1.7 s. The commit of 5.3 s spent 1.4 s on the fence, 1.4 on the manifest and 1.0 on removal, beside readers. That of 15.7 s spent 4.4, 8.4 and 1.1 s, during three maps,
  while servers sent each other about 2 GB/s after the rack had stopped.
- **Readers are slow in an idle pool, and the cause is unknown.** They did not hang, and got no error. For the last two minutes of run 5's readers they received 0.13 to 0.21 GB/s, while client machines were 93% to 96% idle,
  server machines 78% to 83%, and no server was marked slow. They opened 375 to 1,645 connections per second, at a rising rate. Run 1 was as idle, and an estimate for it is 2 s per get.
- **A restart of the fields fetches 3.9 times the stored bytes**, over 2.8 million connections, at 5.3 GB/s or less in run 5. Even at that peak rate, those bytes would take 7 times the limit. For a time, three machines with at most 5% stolen retransmitted 8,000 to 10,000 segments per second each.
  The three ranks failed because a request to a group's leader made no progress for 30 s, and its connection was closed or reset.
- **Servers' sending collapses in a restart, and then the pool service does.** For 40 s of run 3, twelve server machines sent only 11 to 44 MB/s, with 9,000 to 16,000 retransmissions per second each. Ten of them had at most 12% stolen.
  Servers closed over 51,000 connections because the memory for unsent replies was short. Voters were on such machines. The pool service's leadership then changed about 220 times, up to term 230, and no map was committed for a minute.
  A transfer of the leadership in `repair_voters`, which 0.6.0 has too, is the probable cause, but that is not confirmed. Most failed ranks waited for a group that was not served or whose leader had changed, and 43 groups were unserved at the end.

Whether the new [hedges](read-backlogs.md) or the scattered fragments of [substitutes](standing-substitutes.md) slow the reads is open. It needs both releases to read on the same machines.
At a [quarter of the size](long-tail.md), they did, and the restart took 28.8 s against 34.6 s, without a slow server. One suspect is untested: a read decodes around every holder that is slow in the map, whatever that costs,
and up to a third of the racks now stay slow. Decoding would then load the others until they are late too.

## Earlier runs, on other machines

**6da1104c**, before this work, took 52.3, 98.9 and 75.6 s for the fields, with 24 to 60 maps per transfer and commits of up to 25 s. Its readers failed beside the stopped rack, which is [fixed](bugs/network/late-down-holders.md).
A checkpoint did not survive a restart of all servers, as on 0.6.0. The kills were spread over 87 s, and one voter was starved, so the pool service lost its quorum. No restarted server serves before it has registered,
and the first did after 32 s, beyond the ranks' timeout of 30 s. That fault was not repeated with f4d18d06.

**45c8e46c**, in the middle of this work, failed its first checkpoint after 43 s, with ten racks marked slow. Five ranks got no answer from the pool service through their contacts.
