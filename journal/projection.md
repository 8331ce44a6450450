# The projection as a program

**Problem.** The projection was a table of products made by hand, and nothing checked it against a run. It had been optimistic before: it assumed 100% of links and devices.

**Design.** `bench/run projection` takes the slowest of five resources and adds the fixed parts. With the options of `scale-model` it predicts that benchmark from the same inputs.
Five inputs are fitted to its default size: the restart's share of the links, the start, the open, and the two ratios of its fields.

| model of the start | predicted for a quarter of the ranks and rates | measured |
|---|---|---|
| 2.6 s, as at the default size | 14.4 s | 12.2 s |
| **0.046 CPU s per rank, on the cores that the ranks share** | 12.6 s | 12.2 s |

The first would also add 2.6 s at full scale, where a rank has its own core. That size chose the model, so it does not count below.

**Check.** Predicted and measured seconds of single runs on an idle 32-core host, with the error. The runs with 40 variables preceded the fit, but were not used for it.

| size | incompressible: checkpoint | restart | fields: checkpoint | restart |
|---|---|---|---|---|
| 40 variables | 26.2; 26.7; -2% | 24.5; 25.3; -3% | 9.4; 11.3; -17% | 10.8; 8.7; +24% |
| 30 servers, 2,304 ranks, 10 variables, half the rates | 15.4; 18.0; -15% | 12.3; 13.5; -8% | 7.0; 8.3; -16% | 5.5; 8.8; -37% |
| 768 ranks, half the rates | 13.1; 11.8; +12% | 12.3; 10.5; +18% | 4.7; 5.0; -5% | 5.5; 4.0; +38% |

The goal of 15% holds for the first column. The fields' ratio depends on which variables a size includes: 10, 20 and 40 of them store 0.51, 0.33 and 0.36 bytes per byte,
and the program has one value. The restart's share grows as the rates fall, so its fitted 77% is probably the emulation's limit, and its amplification depends on the readers' grid.

**What failed.** With 36 servers, 2,816 ranks and twice the rates, a checkpoint of incompressible bytes took 19 to 26 s, where the devices need 5.5 s. The restart of the fields
took 52 to 65 s. That size is omitted above, because it measured the emulation of the links, and a restart on a prime count of ranks.

**The checkpoint: one kernel thread passes every packet.** The loopback links send all packets through one `ifb` device. Its tasklet then also runs the receiver's TCP, and classifies
the acknowledgments through a list of 80 filters. Release 0.6.0 ran with a quarter of the bytes (2.4 GB stored), data in memory and the same links, while `perf` sampled its 12 cores.
Other programs took 1 to 7 of those cores, so the seconds are noisy; the conclusions rest on CPU seconds. The first three columns are single runs.

| | 2,816 ranks, 5 variables | the same without links | 704 ranks, 20 variables | the same, three runs | alternating with links in namespaces |
|---|---|---|---|---|---|
| seconds; the links need 1.4 | 14.8 | 7.2 | 5.1 | 4.6, 4.8, 5.1 | 2.1, 4.6, 4.9 |
| cores that other programs took | 1 to 4 | 1 to 4 | 4 to 6 | 2 to 6 | 1, 6, 6 |
| CPU s in the tasklet | **9.7** | | 3.7 | 3.5 to 4 | none |
| GB/s in the best second | 0.55 | 0.9 | 0.78 | 0.79 to 0.86 | **1.6**, 1.06, 0.96 |
| CPU s: ranks; servers | 70; 57 | 26; 43 | 11; 21 | 9 to 10; 19 to 21 | 9 to 13; 12 |
| connections; retransmissions; TCP timeouts | 56,000; 76,000; 22,000 | 49,000; 565; 0 | 12,000; 19,000; 34 | | |

With 2,816 ranks the tasklet used 0.8 to 1.0 cores for nine seconds in a row, while other cores were partly idle. In three of them it moved only 50 to 70 MB/s, which were handshakes and announcements.
The first and third columns give it 2.8 ms per rank and 0.7 s per GB. **The full size therefore needs 15 s of that one thread**, on any count of cores, and the start of about 3 s precedes it.
That is close to the measured 19 to 26 s, which came from an idle host. The default size needs at most 8 s of the thread and 10.6 s of its links, which explains its dips.
The queue in front of the thread also causes the TCP timeouts, and the waiting nearly triples the ranks' CPU time.

The store's own share is its cost per rank. Without links, 2,816 ranks with 0.75 MB each took 70 CPU s, where 704 ranks with the same bytes took 21 to 25 with links in namespaces.
That is over 20 ms per rank, for 17 connections and 46 requests, and no payload moved in the first 3 s. It would be 2 s of 32 shared cores, and does not matter where a rank has its own.

**The restart: a prime rank count.** The benchmark divides the columns of 1,877 ranks into strips that are about one element wide, and each needs a block of every writer that it crosses. The fields of 704 writers:

| readers | a reader's columns | seconds | GB over the links, for about 0.7 stored | requests | CPU s of the ranks |
|---|---|---|---|---|---|
| 468 | 34 x 34 | 4.0 | 1.4 | 54,000 | 19 |
| 467, a prime | strips 2 wide | 9.8 | 5.9 | 137,000 | 61 |

The full size has four times the bytes in strips of half the width, so it should move about 47 GB. That takes 59 s at the tasklet's 0.8 GB/s, and 52 to 65 s were measured.

**Change.** The case `scale-model-large` has that size with a network namespace per link, and 1,872 readers. It has run only with a quarter of its ranks, in the last column above, so the projection is still unchecked at that size.
The loopback links stay as they are, because fault cases and the series of `scale-model` depend on their timing. A thin strip still fetches whole blocks.
