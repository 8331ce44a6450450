# At an upgrade, a server stored index replicas on a foreign disk before it refused it

**Found by** a model in a test.

**Symptom.** Disks were attached to the wrong hosts at the upgrade from 0.4.0. Those servers refused them, and after their return so did the
owners. With three such disks, an array could not be read.

**Cause.** `choose_initial_log_index` ignored whether a device is [unverified](swapped-disks-without-replicas.md). The moves at the
start and new replicas reached it before `verify_fragments` decided, and then identified it as the wrong server's.

**Fix.** Each group host starts on a verified device that has room. Replicas on an unverified device are copied, and the originals are
removed only once it has its owner. The hosts then return to their home devices.

**Rejected.** Leaving a host on the unverified device that has its replicas: the next configuration creates a new replica there.

**Cost and limits.** Up to two more writes of those replicas at the upgrade. A server without a verified device
[no longer starts](../../directory-ownership.md).

**Tests.** The cases `new_replica_on_foreign_disk` and `replicas_move_to_foreign_disk`.
