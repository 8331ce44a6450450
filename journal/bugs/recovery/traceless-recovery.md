# `pool recover` undoes a change of which no server has a trace (external)

**Found by** a model, in a test. Three of five servers lose their disks, and two get disks from before a revocation. The command
succeeds, and the credential works again.

**No fix exists.** Take two histories that are equal until the two disks are copied from the stopped pool. One then revokes a credential, and
the other does nothing. After the fault, both have the same two copies and three empty disks, no process has survived, and the command
gets the same key file. It must therefore give the same result. In the second history it must succeed and keep the credential, because
that is the recovery which the manual promises.

**Rejected.** Requiring `--accept-loss` for every recovery of a stopped pool. The credential would still work afterwards, the documented
command would fail where nothing is lost, and the flag would override the refusals for [changes that do have a trace](silent-loss-in-recovery.md).
Requiring it only for copied files misses old block devices. The command already asks for consent to undo such changes.

**Test.** The expected failure `recover_undoes_traceless_revocation`.
