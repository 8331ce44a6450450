# Old voters started beside a newer catalog, whose server then exited

**Found by** a model's test of the recovery.

**Cause.** A start waited for the entry of a catalog's last *lasting* change. A registration compares the catalog's version, which leases and horizons raise too.

**Fix.** The first voter also waits until its log reaches every answering server's version. `pool recover` then takes that catalog, and needs no `--accept-loss` if nothing else is missing.

**Limit.** A server that starts after the voters cannot stop them, as with [any old state](old-voters.md).

**Test.** `old_voters_wait_beside_a_catalog_with_a_later_horizon`.
