# A few bad sectors took a server down

**Found by** a model, in a test of [the fix for unmonitored disks](unmonitored-disk.md), which caused it.

**Symptom.** A scrub met 1 MiB of bad sectors on a server's only disk, and the server stayed down. Three such servers stopped the pool.

**Cause.** 32 failed reads in a row suspended a disk, but a scrub reads adjacent fragments. The return needed the same sectors.

**Fix.** A disk is suspended, and stays so, only if over 8 of 64 evenly spaced blocks in use fail too. Otherwise the scrub repairs the fragments.

**Rejected.** Exempting the last disk again, which reports an unreadable server as redundancy.

**Cost.** 64 reads before a suspension, for at most 5 s.

**Tests.** `a_small_range_of_bad_sectors_is_no_device_failure`, and the case `bad_sectors_take_servers_down`.
