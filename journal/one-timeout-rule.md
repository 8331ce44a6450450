# One rule for timeouts

## Problem

Five functions decided when a call had timed out, each with its own clocks. Some failed calls that were advancing, and a read that had to fail once took 217 s.

| place | defect |
|---|---|
| retries | A refused attempt counted in full, although a late client needs three round trips to get the first refusal. The wait for a map did too. |
| requests to the pool service | They deducted no queue time, and their late answers were none. |
| the passes of a stripe read | Each of up to ten had its own timeout, and the healthy holders' repeated replies counted as progress. |
| the client's read | Its timeout ran from its start, so a long read got no retry after its first failure. |
| a fetch of the map | After 10 s it closed every connection, also the one that was about to answer. |

## Options

| option | outcome |
|---|---|
| no limit on the deducted queue time | Rejected. A leader that holds a request would then hang the call for as long as other threads wait in queues. |
| ambiguous silence counts at a quarter of the rate | Not built. It has the same bound, but with queues for three quarters of the time it fails after 2.3 timeouts instead of 4. |
| repeated attempts get only the rest of the timeout | Rejected. It would discard a commit that begins just after a long failover. The cost is a second timeout if that attempt hangs. |
| one `ProgressTimer`, whose owner supplies only the silence of what it waits for | Chosen. It takes clock readings as parameters. Requests, retries, queued stripes, stripe reads and the client's `RetryTimer` use it. |

[The manual](../docs/operations/scaling.md#timeouts) has the rule. A shorter timer may add a connection, a ping or a request, and ends nothing that can still answer.
The sweep found such timers [in the lease, the connections and the servers' maps](bugs/network/late-holder-unreadable.md), and [in commits across groups](bugs/network/late-votes.md).

## The sweep

`late_client_host_fails_no_call`, `late_racks_fail_no_call` and `starved_hosts_fail_no_call` have nine racks of two servers, and kill one server in each run.
A connected and a new rank each read, write and read a checkpoint of 1 MiB. These are all runs, on four cores of a host with a load average of about 100. The times are the slower rank's.

