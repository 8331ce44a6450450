# The last checks of release 0.7.0

No check found lost data or a wrong answer.

## After the last fix

These ran together on the product code of 123dc2fb, beside a full test run, on one host with a load average of 75 to 590.

| check | extent | result |
|---|---|---|
| simulator | 10,000 new seeds, from 8,300,000 in each range | no violation |
| independent history check | 5 histories on 8, 20 and 44 servers: 113,391 calls, 57 faults, 150 checkpoint commits | 64 slow calls and one timeout of the checker |
| [audit](../docs/use/guarantees.md#results-of-the-audit), seed 7007 | 20 servers, all 25 faults: 260,561 calls, 22 GB | 16 calls exceeded the limit of P6 |
| upgrade of pools that 0.6.0 wrote | a degraded pool of 8 servers, and one of 20 stopped in a maintenance window; each upgrade was killed 5 times: 12,467 comparisons of 3.6 GB, 188 checkpoints, 12 transfers, 20 restores | right |
| other upgrade and backup checks | transfers that 0.6.0 began, two voters that keep 0.6.0, 21 of its binaries with the new library, 3 restores of a pool's copy, 2 of backup chains | right; the binaries and the voters ran separately, after the script's time limit had expired |
| `cargo run --release -- demo` in a new clone; then `cargo install`, and the demo without the clone | 256 ranks, one server killed | all bytes verified, both times |
| `bench/run ranks small --kill-at 0.4` with the installed command | 512 rank processes, 36 servers, a restart on 343 ranks | 8.2 GB verified |

| report | finding |
|---|---|
| The audit reported P6 20 times, for 16 calls of up to 19 s. | All began during the one `congestion` fault, which limits four links and pauses clients. Calls stayed slow after the clients had resumed and the links were restored, so the host's load is the likely cause, but that was not shown. At a load of about 80, that fault alone had no such call; this run was stopped during its final reads. |
| 59 calls on 44 servers and 5 on 8 took over 4 s without a fault. | Around 47 of them a busy thread ran over 4 times more slowly, and at worst 322 times. For the other 17 the load was not shown to be the cause. The 59 followed a restart of all servers, whose recovery took 34 s. With the same seed and less load, the history of 44 servers had no violation; it is the fifth above. |
| A reader did not exit within 150 s. | It was among those slow clients, and its gets still returned when the checker killed it. |

## Before the last fixes

These ran on 5f456192.

| check | extent | findings |
|---|---|---|
| history check | 17 histories on 8, 20 and 44 servers: 269,808 calls, 173 faults; 1,637 faults at single replies of 55 calls | An import [reported `Unavailable`](bugs/checkpoints/unavailable-beginning.md) after it had fenced a job or committed: fixed. Concurrent rollbacks and removals of a directory [timed out](bugs/objects/equal-rollbacks-abort-each-other.md) beside late servers: partly fixed. One `pool extend` timed out beside a late rack on an overloaded host, and was not explained. 424 calls were slow, and 12 timed out while the host stalled. |
| upgrade from 0.6.0 | 8 pools of 6 to 27 servers: 48,966 comparisons of 13.8 GB, 752 checkpoint reads, 48 transfers, 78 restores; its C, Fortran, MPI and Python programs | An import that 0.6.0 left unfinished [lost its pin](bugs/checkpoints/delayed-import-pin.md), so retention could delete its checkpoint, and such a copy kept its source for 7 days: both fixed. 14 of 481 Python tests of 0.6.0 met changes that the changelog lists. |
| simulator | 14,218 seeds, from 8,000,000, 8,100,000 and 8,200,000 | 8203108: a [snapshot in a restart gap](bugs/recovery/snapshot-in-restart-gap.md), fixed. 108000053 and nine others: [substitutes keep fragments](bugs/pool/substitutes-not-vacated.md), a known issue. 8203693: by reading, the model misses an outage in which a computed epoch may be refused; it was not corrected. |
