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
took 52 to 65 s, during which one kernel thread was saturated by the shaping of the links. Its 1,877 ranks are a prime count, so each probably read a strip of 44 or more writers.
The program models neither, and that size is omitted above.
