# A scale model of the main job

**Problem.** The rank benchmark limited only the servers' links, and its elements were an arithmetic sequence. It could not show that all servers granted to the
same few client hosts, and a predictor would have reduced its data to nothing.

**Design.** Elements are hashes, or a model's fields. `scale-model` divides every link's and device's rate and each rank's bytes by 1,000, and keeps 64 ranks per
host and about 78 per server. So its seconds compare with the main job's.

| option for the hosts' links | verdict |
|---|---|
| a socket priority per host | A prototype had it. It limits only what ranks send, and servers see one host, so it cannot test shares by host. |
| a network namespace per host | Not built. The driver's barrier and its shared memory assume one parent process. |
| **a source address per host** | The benchmark's `connect` binds it. Sent packets queue on `lo` without loss, and received ones on an `ifb` device that drops them. |

**Result.** The figures at the end compare all changes since 0.5.0 together. Incompressible bytes show the
gain without compression: from 19.5 s to 15.0 s. Compression takes that to 7.7 s.

**What it shows.** Incompressible bytes reach 68% to 71% of the links, although [links alone](link-hierarchy.md#results) reach 92% with 12 hosts. The devices need
1.18 bytes per byte here, so their limit is 11.1 s, and both are nearly saturated at once. The fields' 0.33 bytes per byte would need 3 s of the devices, so their 7.7 s are probably
the slowest hosts' and the tail's.

**Where the rest goes.** The links' byte counters were sampled twice a second, on an idle host. These are single runs of incompressible bytes, in seconds.

| | first checkpoint | second | first, at half the rates | a quarter of the ranks and rates: first; second |
|---|---|---|---|---|
| total | 14.9, 15.4 | 14.1, 13.4 | 24.2 | 12.2; 11.9 |
| share of the links | 71%, 69% | 75%, 79% | 88% | 87%; 89% |
| the mean server link's bytes, over its rate | 11.4 | 11.3, 11.4 | 21.8 | 10.8 |
| until the links exceed 80% | 3.3 | 1.0 | 2.5 | 1.1; 0.5 |
| begin, defines and commit | 0.3 | 0.2, 0.3 | 0.25 | 0.14 |

- **The start** is the largest loss, and does not scale with the rates. In it 1,536 ranks share 32 cores to fill new pages, copy and encode, and in the first checkpoint to make 30,000 connections. A rank of one stripe sends nothing before its close.
  I expected lost SYNs: there were at most 154, and no listen queue overflowed.
- **TCP repeats 2% to 3% of the segments**, and receivers report about 60% of those as duplicates. With headers and index logs, a link carries 7% more than the stripes' bytes. At half the rates it is 3%.
- **The middle** runs at 80% to 100%, and at half the rates at 100% throughout. So the host's emulation of the links probably causes the dips.
- **The tail** takes about 0.5 s, and the busiest link has 4% more bytes than the mean. In one run a healthy server got almost no bytes, probably as a slow one, which gave the busiest 8%.

Nothing was changed for these. The fields took 5.9 s and then 4.5 s, with 2 s and 0.6 s for the start; their busiest host's link needs 3.3 s and 2.8 s.

**A first checkpoint of the fields** took 6.0 to 6.4 s in three runs, and the second 4.7 to 4.9 s. They do not write the same data: the steps alternate between the storm at 75 and at
60 minutes. The first and a third store 0.32 to 0.34 device bytes per byte, and the second 0.29 to 0.30, which explains about 0.5 s. The first also takes 8 CPU s more in the ranks and
6 more in the servers, or 0.45 s of the 32 cores. With one core per rank that would be 5 ms, so nothing was changed.

**The emulation limits the links.** One queue of the `ifb` device passes all packets. With links of 1 Gbit/s on 12 hosts, a checkpoint moved only 0.75 GB/s, and the model needs 0.5.
A device with 32 queues was tried in three alternating runs, of which the host disturbed the last pair. It is not kept, because the fields took far longer than in the earlier runs above. The fields did
not run with one queue in this series, so that may have had another cause.

| seconds | one queue | 32 queues |
|---|---|---|
| incompressible bytes | 15.5, 15.1, 13.8 | 12.9, 12.8, 19.0 |
| 6.6 GB on links of 1 Gbit/s | 9.9, 9.9, 10.3 | 9.0, 9.2, 9.6 |
| the fields, first checkpoint | | 8.9, 7.5, 10.5 |

`client-links`, which has a namespace per host, reached 94% and 95% of its links in the same series, and 93% in its restart (one run).

**The read path and the placement table.** Three alternating runs on an idle host, in seconds, of all changes between these commits together.

| | 82d138b5 | 58770c1d |
|---|---|---|
| checkpoint of incompressible bytes | 15.2, 13.7, 14.9 | 14.3, 15.3, 13.8 |
| their restart | 13.6, 13.8, 13.6 | 12.5, 12.5, 12.2 |
| checkpoint of the fields | 5.7, 6.0, 5.6 | **7.3, 6.5, 7.5** |
| their restart | 5.4, 6.2, 5.2 | 5.3, 6.8, 5.7 |

The fields' checkpoint looked slower, but four further alternating runs, on a noisier host, did not repeat that: 9.5, 7.9, 5.9 and 8.7 s before, and 8.3, 6.0, 8.6 and 6.1 s after.
A pool's first checkpoint varies that much. Its second took 4.4 to 5.9 s before, and 4.3 to 4.8 s after.

**Limit.** A rank has one stripe instead of 700, so it has no pipeline, and its headers and block index weigh more. A fragment takes 1,000 times longer on a link, while timeouts are unchanged.

These are medians (ranges) of three alternating runs of `2991e7a0` and `c51e8b87` on an idle host, in seconds, without link-time optimization.

| | 0.5.0 | 0.6.0 | the links' limit for raw bytes |
|---|---|---|---|
| checkpoint of the fields | 18.9 (18.8-19.7) | 5.8 (5.6-7.6) | 10.4 |
| their restart | 14.7 (14.6-14.8) | 5.7 (5.6-6.4) | 9.2 |
| their device bytes per byte | 1.18 | 0.32 | |
| checkpoint of incompressible bytes | 19.9 (19.1-20.3) | 14.8 (14.1-14.9) | 10.6 |
| their restart | 14.7 (14.4-15.0) | 12.4 (11.9-12.6) | 9.4 |
