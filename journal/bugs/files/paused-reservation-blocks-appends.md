# A paused long append blocked other appends

**Found by** a model's review of the reservation of a file's end, against P6.

**Symptom.** An append of one line waited 12.2 s for a paused process whose long append had lost an attempt of 3 s.

**Cause.** A reservation lasted four times as long as the lost attempt, up to a timeout, whether or not its process still ran.

**Fix.** The process renews its reservation every 250 ms, and the reservation ends 2.5 s after the last renewal. The append's commit is conditional on the
append key, so renewals put a second key, which the next append removes. A fixed bound of 2.5 s would let every longer transfer starve again.

Removing that key with every file was rejected: servers count the deletions of missing keys, and treat a commit with too many as new data.

**Cost.** Four small commits per second during a reserved attempt. If the append fails and its file is removed before another append, one small value remains.

**Limits.** Short appends still wait for the transfer of a running long one: 8 s for 64 MiB at 100 Mbit/s. With one target per server, a renewal shares its connection
with fragments. A proxy that delayed each fragment by 0.25 s made renewals late, and the append needed four attempts instead of two.

**Tests.** `paused_long_append_blocks_others`, and `slow_long_append_keeps_reservation` for the renewals.
