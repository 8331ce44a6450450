# Where the main job's time goes

**Questions.** With the fixes of retransmission timeouts, map fetches, adoption and verdicts, where does the time of 40,000 ranks on 512 servers go? Does a checkpoint now
survive a restart of all servers, which failed the job on 0.6.0?

**Why many machines.** One host allows 32,768 threads, and the job needs 80,000. The failures needed unequal machines that ranks and servers do not share.

**Answers.** A checkpoint takes 4.6 to 8.8 times the limit, mostly in waiting for a few starved server machines. It does not survive the restart. The run shows no gain over 0.6.0.

**Method.** Release builds ran 625 ranks on each of 64 machines, and 16 servers in one fault domain on each of 32. Every machine had 8 virtual cores and 32 GiB. All ranks define the variables,
and each puts 400 pieces of 19,200 bytes, which compress to 113 GB with parities. Beside checkpoints 2 and 3, 512 readers read the preceding one. During checkpoint 3, one server machine was paused.
Each figure is a single run. **The two commits ran on different machines**, so a difference between them need not come from the code.

**The limit** is 113 GB over 10 GB/s, or 11.3 s. Plain TCP and an incompressible checkpoint reached 9.1 to 10.2 GB/s on the machines of 0.6.0. On the later ones, the link counters show
9.4 to 10.2 GB/s for 6 s of a plain TCP test, which was stopped before its end. The disks need 2 s. The readers' bytes are not counted.

| Times in seconds | 6da1104c: 1 | 2, readers | 3, readers, pause | restart of all servers | 0.6.0 (28f679d1): 1 | 2, readers | 3, readers, pause |
|---|---|---|---|---|---|---|---|
| **Total** | **52.3** | **98.9** | **75.6; readers failed** | **failed** | **45.3** | **65.5** | **55.2** |
| Ratio to the limit | 4.6 | 8.8 | 6.7 | | 4.0 | 5.8 | 4.9 |
| Begin, on one rank | 0.3 | 0.5 | 0.5 | 0.3 | 0.2 | 1.0 | 0.1 |
| Defines, client machines: 50%; 90%; last | 1.0; 1.0; 1.3 | 2.8; 2.8; 2.8 | 3.3; 3.7; 3.7 | 0.8; 0.8; 1.0 | 0.9; 0.9; 1.1 | 0.9; 1.0; 1.0 | 0.5; 0.5; 0.8 |
| Transfer, client machines: 50%; 90%; last | 45.4; 45.7; 46.2 | 66.9; 70.5; 70.7 | 47.8; 52.5; 53.3 | 62 of 64 failed | 41.1; 41.3; 41.6 | 61.9; 62.1; 62.3 | 45.3; 46.1; 47.4 |
| Transfer, single ranks: 50%; 90%; 99% | 29; 41; 45 | 34; 57; 64 | 28; 38; 41 | | 27; 36; 41 | 20; 41; 61 | 19; 36; 45 |
| Until 50%; 90% of the bytes had moved | 16; 28 | 13; 32 | 13; 26 | | 15; 30 | 10; 19 | 11; 31 |
| Commit, on one rank | 4.4 | 24.7 | 17.8 | none | 2.5 | 1.2 | 7.1 |
| Client machines, %: user; kernel; stolen; idle | 8; 24; 14; 54 | 8; 18; 15; 59 | 8; 20; 13; 59 | | 7; 25; 11; 57 | 7; 18; 12; 64 | 7; 20; 11; 62 |
| Server machines, %: user; kernel; stolen; disk wait; idle | 9; 23; 20; 3; 45 | 11; 26; 22; 3; 38 | 12; 27; 15; 4; 42 | | 7; 21; 18; 3; 51 | 9; 24; 16; 2; 48 | 11; 27; 18; 3; 42 |
| Stolen on the three worst server machines, % | 61; 58; 54 | 59; 46; 45 | 63; 50; 46 | 62; 59; 54 | at most 53 | at most 53 | at most 53 |
| GB that the servers received in the transfer | 126 | 176 | 192 | | 129 | 126 | 154 |
| New maps; most servers down at once | 24; 32 | 60; 32 | 36; 48 | | 23; 32 | 0; 0 | 4; 16 |
| A reader's get: median; slowest 1% | | not recorded | not recorded | | | 0.39; 6.2 | 0.46; 6.8 |

The shares are means over the transfer, until 90% of the client machines had finished. Sending counts as kernel time, and *stolen* time went to other tenants of the hardware.
The failed job printed no latencies, and did not reach its phase that restarts from a checkpoint.

## Why the last were last

All client machines finish together, because each has ranks that wait for the same starved server machines. A stripe has fragments on 18 of the 32, so one of them delays over half of all stripes.
Nine tenths of the bytes move in about half of the transfer's time.

**Maps.** Twelve server machines were marked down or slow without an injected fault, and the worst one was marked down five times in four minutes. Without load it answers promptly, so it returns after 20 to 40 s
and is late again. Its 16 servers return in several maps. The job caused 170 maps, and single servers' changes of speed added over 100 while the pool was nearly idle.
Each exclusion starts a rebuild, and each return moves fragments back: servers sent each other 53 and 70 GB during transfers 2 and 3.

**Commits.** A commit has several consecutive rounds with every group's leader, so each round waits for the latest machine. During commit 2, three machines were found late and two returned, in 20 maps.
During commit 3, the worst machine was in the map as slow. Rebuild ran at 1.2 GB/s beside both. Since 0.6.0, a commit also checks that its checkpoint is readable, and that can wait until a new leader has compared
its index with holders whose state has changed. The logs do not time the rounds, so the share of that check is unknown.

**The readers** failed with `DataUnreadable` while the paused machine and two starved ones were down. They gave the starved ones only a second to answer, which is [fixed](bugs/network/late-down-holders.md) but has not run at this size.

**The restart** killed each server machine once it had received 1.2 GB, which spread the kills over 87 s, and started it again after 3 to 20 s. One voter was already starved, so the pool service lost its quorum
with the second voter's kill, 3 s after the first kill. The other two were killed 10 s later. Restarted voters must hear from most voters and servers before they vote, and no restarted server serves before it has registered.
The first registered after 32 s, and the ranks' timeout is 30 s. Ten machines, among them the most starved and those killed last, registered up to a minute after that. On 0.6.0, the ranks failed too, after a kill of all servers at once.

## What stands in the way

- **Starved machines.** A machine with 40% of its processor time gets a full share of the stripes until it is over a second late, and again after each return. The other machines are idle for about 40% of the time.
- **Connections.** A server machine had up to 91,000. The ranks tried 345,000 tunnels to starved machines that were already down, because their maps were old. One server reached its limit of 17,500.
- **Rebuild after a verdict on lateness** adds half as many bytes again, for fragments that are not lost.
- **Registration needs the pool service**, so a restart that takes its quorum away for about the timeout fails the ranks.

A run of both commits on the same machines would show whether the fixes and the rule that moves misplaced fragments cost time. There has been none.
