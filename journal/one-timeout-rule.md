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

| fault | before | with the first fixes | with all fixes |
|---|---|---|---|
| the client's round trip is 0.5, 1 and 2 s | | 25, 49 and 94 s | |
| 4 s | 181 s | | |
| 7 s | | | 305 s |
| 10 s | 455 s | 446 s | |
| one rack is 4 s late | | | 1 s |
| two racks, 2 s | | | 15 s |
| two racks, suddenly 10 s | | 63 s; they were down | |
| three racks, suddenly 4 s | | failed twice: [late votes](bugs/network/late-votes.md) | 35 s |
| three racks, 10 s | failed: expired leases | 51 s | |
| four racks, 4 s | | 201 s | 42 s |
| four racks, 10 s | | | 92 s |
| four racks with two voters, suddenly 10 s | | | 82 s; they were down at first |
| three racks with three voters, 2 s | | 66 s | |
| the same, 4 s | | | **failed twice** |
| five racks, 4 s | | | **failed** |
| the ranks and a rack run for 10 ms of 100 | | 3 s | 8 s |
| the same with the leader's rack, for 50 ms of 500 | | 4 s | 8 s |

No healthy server was marked down in any run. A late client needs about 45 round trips for these three calls.

## What remains

- **Three late voters, or five late racks.** The failed calls waited for the pool service, which had no leader that answered within its 8 s. A late leader is replaced only by three prompt voters with prompt witnesses.
  Requests between servers still have fixed timeouts of 5 to 9 s. With three late voters, [Raft's lease refuses every write](bugs/pool/late-majority-of-voters.md). `three_late_voters_fail_calls` shows it.
- **Racks that become 1 s late in turn** (`bench/run ranks unequal-racks --slow-delay 1 --servers-per-rack 2`). Seed 1 passed before the fixes, in 67 s. With the first fixes it took 42 s, and seed 2 failed at a load average of 240:
  the pool service committed nothing for 22 s, while a group waited for it. With all fixes, seeds 2 and 3 passed, in 64 and 68 s. That is too few runs to call it fixed.
  A delay of 1 s is at the threshold of the verdict, so most of those racks keep their index roles.
