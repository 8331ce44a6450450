# `pool recover` undid a revocation of which no server has a trace

**Found by** a model, in a test. Three of five servers lose their disks, and two get disks from before a revocation. The command
succeeded, and the credential worked again.

**The loss cannot be detected.** Take two histories that are equal until the two disks are copied from the stopped pool. One then revokes a credential, and
the other does nothing. After the fault, both have the same two copies and three empty disks, no process has survived, and the command
gets the same key file. It must therefore give the same result. Other traceless changes, such as a quota, are still undone.

**Fix.** That result is now to refuse the credential in both histories. A revocation completes once half of the servers have it, and a server that registers later gets it
first. So if over half have kept running, one of them has every completed revocation, and nothing changes. Otherwise the survivor appends `RetainCredentials`, which
unregisters all credentials but those known to be revoked, and the administrator's own. The command lists them, and `credential register` restores each, with its snapshots.
The administrator's is the one with which the manual's next command connects.

**Cost.** After the recovery of a stopped pool, jobs are refused until their credentials are registered again.

**Rejected.** Requiring `--accept-loss` for every recovery of a stopped pool: the credential would still work afterwards, and the flag would override the refusals for
[changes that do have a trace](silent-loss-in-recovery.md). Trusting a majority of stored catalogs: any number of disks can be old. A state "suspended" in the catalog: it needs
a new stored format and a new command for what registration already does.

**Limit.** A quorum of [old voters](old-voters.md) needs no recovery, so it keeps its credentials.

**Tests.** The case `recover_undoes_traceless_revocation`, and the expected failure `recover_undoes_traceless_quota`.
