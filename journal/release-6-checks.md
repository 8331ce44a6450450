# The last checks of release 0.6.0

They ran together on 84da8808, on one host with a load average of about 220. The audit found [no violation](../docs/use/guarantees.md#results-of-the-audit).

## An independent history check

A checker that shares no code with the product recorded 335,760 calls under 63 faults: on 8, 20 and 44 servers, at 15+3, and across an upgrade from 0.5.0. No acknowledged byte was lost, and none was wrong.

| report | finding |
|---|---|
| A restore of a container failed with `EpochReclaimed`, 14 times with one epoch. | That epoch lies at a restart of the whole pool. By reading, a commit's candidate snapshot got the horizon, which was such an epoch, and the client's check of the pool's last start missed it. An import keeps its candidate, so each repetition found it again. It now removes a candidate that it cannot read. That change has no test, and the first failure remains. |
| An open checkpoint was not listed. | Retention deleted it between the open's lookup and its lease, which does not check the marker. Its gets were right. A second lookup after the lease would close that window. |
| Two parts of an import took 4.6 and 5.5 s during a maintenance window. | Other calls took at most 1 s. The host's load is the likely cause, but that was not shown. |
| 76 times `refused a pool map` in the servers' logs, within 60 ms of a new leader's second map. | Not from the leader. A relay may accept a map without extending its history; that was not confirmed. |
| 114 others | Faults of the checker: it read the earlier meaning of `tolerated_failure_count`, and an epoch at which the pool was stopped. |

## New simulator seeds

Of 5,000 seeds from 7,000,000 and those of the special scenarios, these failed. Each is a failed call; none is lost or wrong data. They were not examined.

| seed | report |
|---|---|
| 7001053 | an operation failed with `EpochReclaimed` |
| 7002411 | without a fault, a commit timed out after "an injected fault has reset the connection" |
| 507000253 | without a fault, a commit was refused because "no close has followed 1 flushes" |
