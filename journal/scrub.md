# The pace of the scrub

## Problem

The scrub slept before each fragment, one at a time per server. A server with 170 TB has 650 million, so timers of 1 ms alone made a
daily pass take over a week. Any client request also made it pause for nine times each operation's duration. This was found by reading.

## Design

Each device has its own byte budget, and so does the parity check. The rate is the stored bytes over half the interval, and follows
the data during the pass. Items that are due within 20 ms start at once, 16 at a time.

| under heavy client load | assessment |
|---|---|
| keep the rate | A full device gives 500 MB/s to the scrub, also during a checkpoint. |
| pause | Analysts who always read would stop it for good. |
| **pause until it lags by 40% of the interval, then use 2 MiB in flight per device** | Checkpoints see no scrub, and any load leaves a pass within 90% of the interval if the devices allow it. |

The test in `scrub_pacer.rs` runs 2,000 fragments per second in simulated time, which is the rate of a 22 TB device. A pass took 50% of its
interval with light load and with periodic checkpoints, and 90% with continuous heavy load. No full device was scrubbed.

The age counts from the end of the last pass without an error. A pass of 12 hours nearly always meets a failover, so an item has eight
attempts, and a scan waits for a reconfiguration. The first version dropped the error of such a scan and called the pass complete; a
model-labelled review found that. A group whose leader changes is left to the new leader's next pass.

## Limits

Neither the age nor the position is stored. A server that restarts more often than every half interval never completes a pass, which `status` shows.
