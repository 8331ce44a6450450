# An upgrade adopted another server's disk that had no index replica

**Found by** a model that read the check of a directory's owner.

**Symptom.** Three servers had each other's second disks at the upgrade from 0.4.0, and none refused. With the disks back on their hosts,
all three refused their own, and the array could not be read.

**Cause.** A directory of formats 1 to 4 was [identified](directory-owner.md) only by its index replicas. Without any, or with only
those of groups that both servers replicate, it got the wrong owner, whose sweep takes the fragments for garbage.

**Fix.** Such a directory gets its owner only after the groups' leaders have classified a sample of its copies. Until then it serves reads,
is not swept, and gets new data only if no other disk has room. The server exits if the copies belong to servers that lack them or do not answer.

**Rejected.** Comparing with the server's own replicas before it registers, which may cover none of the disk's groups. Refusing any copy
that is assigned to another server, because relocations leave those behind.

**Cost and limits.** Requests to the leaders at the first start. The exit follows the registration. A disk whose fragments have all been
rebuilt by then is adopted and erased. A server's own disk is refused while most of its fragments have moved to servers that do not answer.

**Replaced.** The [proof of ownership](../../directory-ownership.md) removed the last two limits.

**Tests.** The cases `swapped_disks_without_replicas` and `upgrade_keeps_disks_with_moved_fragments`, and
`both_verdicts_need_evidence`.
