# Lossy servers of a small pool stalled checkpoints

**Found by** a model, as a tester (K25).

**Symptom.** With 30% packet loss on two servers of eight, or on one of six while two were down, 32 MiB were not written in 80 s.

**Cause.** A pool of under ten servers allowed one slow server, and none with under five up. A group of four members avoided none of them.

**Fix.** Two servers with packet loss may be slow in any pool. The leader decides that, and logs the entry that ignores the bound, so old logs replay unchanged.
A stripe avoids slow members as long as three others remain.

**Rejected.** Marking a lossy server down, which would be a third failure.

**Cost.** With four servers up and one of them slow, new stripes are three copies.

**Index replicas.** There the lossy server was still one of the four index replicas that every commit needs, and checkpoints took 23 to 71 s. A group of
exactly four members now leaves its one slow member out of them, and they take 2 to 7 s. Three replicas still survive two failures.

**Tests.** The cases `two_lossy_servers_fail_checkpoint` and `lossy_server_with_two_down_stalls`, and `slow_server_keeps_its_roles_if_too_few_others_are_up`.
