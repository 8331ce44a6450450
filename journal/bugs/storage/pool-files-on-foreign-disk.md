# Pool files that an upgrade stored on another server's disk identified it wrongly

**Found by** a model, in a test. One server's first disk was exchanged with another's second at the upgrade. After their return, the owner
refused its own disk. With three such pairs, data was unreadable in one of four runs.

**Causes.** A server needs pool files before it can verify a disk, and `select_device` created them on the first. They then counted as evidence
of its owner. In `foreign_disk_without_pool_files`, a server also refused a disk, and adopted it at a restart 2 s later, because rebuild had removed the evidence.

**Fix.** New pool files go to a verified disk if there is one. A disk that may be foreign first gets the file `provisional-use`, with the evidence of its
index replicas. Later starts use that evidence, ignore the pool files for it, and delete them if another server has created them. The file also records a refusal.
The disk then stays unverified until its suspected owners have run for a minute or are excluded.

**Rejected.** Not starting without a verified disk, which stops a server of 0.4.0 that has lost its first disk. A permanent refusal, because
[a server's own disk](rebuilt-server-refuses-own-disk.md) can be refused too.

**Cost.** One small file per unverified disk. A wrongly refused disk is avoided and not swept for as long as the suspected owner is down.

**Replaced.** A foreign disk was still adopted if its fragments were rebuilt before the first verdict, and it got fragments if no verified disk had room. An unverified
disk is now [never written](../../directory-ownership.md), so it needs no record.

**Tests.** The cases `pool_files_on_foreign_disk` and `foreign_disk_without_pool_files`.
