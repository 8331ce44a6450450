# Two servers adopted each other's disks after refusing them

**Found by** a model, in a test of [an earlier fix](pool-files-on-foreign-disk.md). Disks were exchanged at the upgrade from 0.4.0, and the servers were restarted
automatically. After the disks' return, both refused their own. The data stayed readable.

**Causes.** `verify_fragments` ends at the first refusal, so a second foreign disk gets no record of one, and is adopted after the rebuild. With one disk each, both
servers stay up in `wait_for_stable_servers`, and each takes the other's uptime as proof.

**Considered, not tried.** Recording a refusal on all unverified disks would also keep the server's own unverified, and without a verified disk new data goes to
the foreign one. The second cause needs a new field in the servers' reports, or an operator's confirmation.

**Fix.** A disk is [read-only until a proof](../../directory-ownership.md), and neither a rebuild nor elapsed time is one.

**Tests.** The cases `refused_disks_are_adopted`, in which `MOVED_DISK_COUNT=1` selects the second cause, and `unverified_disk_is_read_only`.
