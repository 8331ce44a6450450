# Lossy servers of a small pool stalled checkpoints

**Found by** a model, as a tester (K25).

**Symptom.** With 30% packet loss on two servers of eight, or on one of six while two were down, 32 MiB were not written in 80 s.

**Cause.** A pool of under ten servers allowed one slow server, and none with under five up. A group of four members avoided none of them.

**Fix.** Two servers with packet loss may be slow in any pool. The leader decides that, and logs the entry that ignores the bound, so old logs replay unchanged.
A stripe avoids slow members as long as three others remain.

**Rejected.** Marking a lossy server down, which would be a third failure.

**Cost.** With four servers up and one of them slow, new stripes are three copies.

**Index replicas.** There the lossy server was still one of the four index replicas that every commit needs, and checkpoints take 23 to 71 s. That is open.
Leaving the one slow member of four out of them gave 2 to 7 s, and was withdrawn. A restart needs two logs, so three replicas do not survive a
power loss from which two servers never return, and a slow server must not count as a failure. The simulator's seed 73 found that.

**Tests.** The case `two_lossy_servers_fail_checkpoint`, and `slow_server_keeps_its_roles_if_too_few_others_are_up`.
`lossy_server_with_two_down_stalls` is expected to fail.
