# gfortran missed the first write that exceeded a quota

**Found by** a model's test of a documented limit.

**Symptom.** With `--write-back`, WRITE, FLUSH and CLOSE gave IOSTAT 0, and the file had 8 of 16 MiB.

**Cause.** Only `close` reports the refusal of the last queued writes, and gfortran discards its result.

**Fix.** Writes are queued only while the last space report leaves 256 MiB, after three times the mount's recent writes. Those count for two intervals,
because reports lag. The mount asks at an open for writing, and every 10 s while such a descriptor exists.
Concurrent opens wait for the same report. A model's review found that at first only one did, so other ranks' first writes were queued.

**Cost.** One request per server and writing mount every 10 s, for which an open waits up to 0.5 s. Short writes are slow in a nearly full container.

**Limit.** An outage, a lowered quota or other hosts that fill the space within 10 s still cause such a loss (`write_back_outage_is_hidden_from_fortran`). No complete fix exists:
the program's last checked call is a `write`, which would have to wait for its commit, as on the default mount.

**Tests.** `write_back_hides_first_full_quota` and `write_back_concurrent_opens_hide_full_quota`.
