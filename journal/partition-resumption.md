# Resuming within 3 s of a partition

## Problem

The partition tests had calls of up to 3.9 s, against a target of 3 s. Three new runs of the unchanged code were worse. With
two servers that reach only each other and the clients, the longest calls were 1.9, 22.3 and 35.7 s, and the last run failed
with 11 client errors. The servers' logs showed both marked down after under 2 s, so the time was the client's.

All figures are the longest call in `faults partitions`, with the test profile on 12 shared cores.

## Where the time went

| cause | evidence | change |
|---|---|---|
| A client whose contact is in the minority gets the old map from every poll. It changed its contact after 20 polls, and polled only after an error or silence. A minority leader holds commits for 10 s and then 2 s at a time, and is not silent while it stores fragments. | The logs above, the code, and a test with mock servers | While a request is 1.2 s old, ask a random server for its map version: on each 200 ms tick for 2 s, then once per second. |
| One broken link needed a second report, after a second investigation of 1.2 s. | 3.75 to 3.81 s in three runs | The leader has both ends ping each other and 16 other servers for 0.3 s, and excludes the end that reaches fewer. |
| Any scheduling delay rounded a timeout up by a whole interval: 1.2 s and 0.3 s instead of 1.1 s and 0.2 s. | Report to exclusion took 304 ms; now 205 ms | Round to the nearest interval. |
| Single reads ended 1 s after all other calls. | 2 of 32 cases, at 2.64 and 2.79 s, after the changes above | A read plans no fetch from a holder that went down since it began. The watchdog ends such a fetch only after 1 s. The cause is inferred: 40 later cases had no call above 2.7 s. |

The first change also ends a pool service call through a cut-off contact, which took 5 to 8 s: the new map closes that
connection. Hedging the call itself was rejected, because under overload it would double the requests of 40,000 ranks. So was a
server that refuses maps when it is cut off, because without a quorum no client could connect to read. The check goes over a
data connection, so it costs an overloaded pool one small message per process and second, and no handshake.

Two more faults were found by reading, and their gain is not measured:

- Two leaders that share no group never reported a broken link between them. Only a random probe would find it, which takes
  minutes among 512 servers. A coordinator now has a participant pinged after 1 s without an answer.
- Log connections outlived a partition, so after it they waited for TCP's next retransmission, whose interval doubles. They
  are now closed when either end's map entry changes.

## Result

| fault | before, 3 runs | after, 5 runs |
|---|---|---|
| one server cut off, either kind | 1.83 to 2.83 | 1.61 to 1.98 |
| it receives nothing | 1.81 to 3.03 | 1.65 to 1.99 |
| its packets are dropped | 1.87 to 2.69 | 1.69 to 2.30 |
| two servers reach only each other and the clients | 1.88, 22.3, 35.7 | 1.69 to 2.32 |
| one link | 3.75 to 3.81 | 2.21 to 2.68 |

The runs did not alternate, and the changes were not measured one by one, except that each acts on another row.

Overload still excludes nobody. Three checkpoints of 4 and 8 GiB on 1,000 servers and 32 cores, at load averages of 110 to 190
and with writes of up to 6.7 s, had no report, no late ping and no map change.
