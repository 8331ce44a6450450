# Unreadable and hung disks counted as redundancy

**Found by.** A model, in a test.

**Symptom.** With a server's only disk unreadable or hung, or most of one of two disks unreadable, `status` tolerated
two failures, after which data was unreadable. `pool scrub` and a start on a hung disk never ended.

**Cause.** A disk was monitored only while another worked. Only stalled writes marked a server down. The test for a
disk's return read only its superblock.

**Fix.** Failing reads suspend the last disk too, which marks the server down, as stalled reads do. A disk returns only
when the failed reads, or [a sample](bad-sectors-suspend-disk.md), succeed. Failures within a single block do not suspend it. A requested scrub fails when its server
is marked down, and a start gives up on any disk after 30 s without progress.

**Rejected.** Exiting at a read failure: a short outage of shared storage would end every server, whereas a suspension
ends by itself.

**Cost and limits.** A server whose
disks all hang for 30 s at its start exits.

**Tests.** Cases unreadable_only_disk_reported_healthy, hung_only_disk_reported_healthy,
only_disk_hang_at_start_is_silent and partly_unreadable_disk_reported_healthy.
`a_probe_fails_while_the_blocks_of_a_read_failure_are_unreadable_and_one_block_is_no_failure`.
