# A rack whose packets are seconds late failed a checkpoint

Fixed by [a verdict of the voters](../../late-servers.md). The cases are `late_rack_fails_checkpoint` and `late_replicas_block_groups`.

## Symptom

40,000 ranks on 512 servers failed their first checkpoint twice, with no injected fault. One to five of 64 machines were overloaded, and
their pings took 4 to 11 s. No server was marked down, and a leader of the pool service on such a machine kept its role.

The case has 18 servers in nine racks, and one rack's uplink queue fills to 4 s within 20 s. With the leader in that rack, five of five runs
failed: a checkpoint of 4 MiB took 40, 42 and 108 s, and two ended with `OutcomeUnknown`, one of them with the large run's "the pool service did
not answer within 9s". With another rack, one run took 25 s.

The large run's other error, "waiting for servers to store its index", appears once the rack's TCP also loses 60% of its packets, while its pings still arrive late.

## Cause

Each late answer extends the rack's timeouts, and any answer refutes a report of silence. The [outage monitor](../../flapping-links.md) counts only lost probes.
So nothing excludes a server that always answers late, while every commit waits for it. A *sudden* delay of 4 s counts as silence, and costs 2 to 3 s.

A log record needs all four replicas, and only the map chooses them. After 10 s without a message from a backup, a group's leader starts a new
configuration with the same four, and waits for each to store it. That wait is the second error. It has no cause of its own.

The rack is excluded in the end only by accident: its servers' service checks of healthy peers fail, and the leader blames the end with more broken links.
If both ends have one, it blames the accused. In one run a healthy server was marked down that way, by code that the attempt below had not changed.

## An attempt that was not kept

A server reports itself if no peer has answered within 1.5 s for two successive round trips, and four of six peers say that their own links are prompt.
The report takes the path of a flapping link, which already replaces a leader and delays readmission. The leader also blames a late reporter for a broken link.

In the membership simulation this excluded racks with delays of 2 to 10 s within 10 s of their full delay, and no server reported itself when all were late.
In two runs on real processes no call failed, but the slowest checkpoints still took 27 to 42 s: most self-reports arrived over 30 s after the fault began.
The namespace counted 23,000 to 25,000 datagrams that were dropped for a full send buffer. Queued datagrams are charged to their socket, and a late server investigates all its
peers at once. So its probes and its report were probably among those dropped.
