# An upgrade stores pool files on another server's disk (open)

**Found by** a model, as a tester. One server's first disk was exchanged with another's second at the upgrade. After their return, the owner
refused its own disk. With three such pairs, data was unreadable in one of four runs.

**Probable cause.** `select_device` creates the pool files on the first device, even if it is unverified. No fix has been tried.

**Test.** None for this trigger. The expected failure `foreign_disk_without_pool_files` probably has the same cause.
