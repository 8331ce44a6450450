# A killed snapshot creation kept a quota full for 30 s

**Found** by a model, in a test. A client died inside `create_snapshot`. Another job's checkpoint then got `NoSpace`, although
retention had deleted enough.

**Cause.** The dead client's provisional pin holds the horizon until it expires, and a quota's refusal is retried for only 5 s.

**Considered.** An urgent advance could drop the pins. In the apply path, that would refuse snapshots that a log of
0.4.0 has acknowledged. As a new log entry, it cannot distinguish a dead client from one that awaits a failover, whose snapshots would
then fail near a quota. A refusal that reports the pin's remaining lifetime, so that the writer waits, would make one client wait for another.

**Tried later.** In a prototype of that log entry, an urgent advance dropped the container's pins that were over 2 s old. The case passed,
and a client that was paused 18 times for about 3 s got no error, each in one run. It was not kept, because it changes the encoding of the
pool service's log, and eight slow attempts in a row would fail a snapshot in a full pool, where snapshots must keep working.

**Fix.** That log entry, with the missing distinction: a client repeats `BeginSnapshot` every 0.5 s, and an urgent advance releases the pins without a
renewal for 2 s. Only the leader's memory has the renewals, so old logs replay as before. A snapshot that takes under 0.5 s sends no further request.

**Tests.** The cases `killed_snapshot_fills_quota` and `paused_snapshot_loses_pin`.
