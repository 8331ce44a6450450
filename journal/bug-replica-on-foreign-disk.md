# At an upgrade, a server stores index replicas on a foreign disk before it refuses it

**Found by** a model as a tester.

**Symptom.** Disks were attached to the wrong hosts at the upgrade from 0.4.0. Those servers refused them, and after their return so did the
owners. With three such disks, an array could not be read. No recovery procedure is known.

**Probable cause.** `choose_initial_log_index` ignores whether a device is [unverified](bug-swapped-disks-without-replicas.md). The moves at the
start and new replicas reach it before `verify_fragments` decides, and then identify it as the wrong server's.

**Open.** No fix was tried. It must keep replicas off unverified devices, which changes their placement at every upgrade. It must also handle a
group host with replicas on both verified and unverified devices, since a host has one log and verification needs serving groups.

**Tests.** The cases `new_replica_on_foreign_disk` and `replicas_move_to_foreign_disk` are expected to fail.
