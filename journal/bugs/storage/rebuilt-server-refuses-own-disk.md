# At an upgrade, a rebuilt server refused its own disk

**Found by** a model in a test. It is a regression of the [check for foreign disks](swapped-disks-without-replicas.md).

**Symptom.** Server 17 was down and rebuilt on server 18. At the upgrade 18 was not started, and 17 exited with "has the fragments of servers [18]".
The data stayed readable, and a restart 15 s later succeeded.

**Cause.** `decide_is_foreign` counted the copies that a rebuild has left behind as another server's if that server lacks them or does not answer.

**Fix.** Silence is no evidence, and neither is a substitute's loss. Such a disk is [read-only until a proof](../../directory-ownership.md), which
follows when the substitute answers.

**Tests.** The cases `rebuilt_server_refuses_own_disk` and `upgrade_verifies_own_disks`.
