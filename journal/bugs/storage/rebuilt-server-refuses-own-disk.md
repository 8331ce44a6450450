# At an upgrade, a rebuilt server can refuse its own disk

**Found by** a model as a tester. It is a regression of the [check for foreign disks](swapped-disks-without-replicas.md).

**Symptom.** Server 17 was down and rebuilt on server 18. At the upgrade 18 was not started, and 17 exited with "has the fragments of servers [18]".
The data stayed readable, and a restart 15 s later succeeded.

**Cause.** `decide_is_foreign` counts the copies that a rebuild has left behind as another server's if that server lacks them or does not answer.

**Open.** No fix was tried: a foreign disk whose owner is down gives the same evidence. The check stays, because adopting such a disk loses data.

**Test.** The case `rebuilt_server_refuses_own_disk` is expected to fail.
