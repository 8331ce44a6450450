# A revoked credential kept its connections

**Found by** a model's test of shared pools.

**Symptom.** 140 idle clients of a revoked job kept another team's 80 from connecting to servers with 256 descriptors.

**Cause.** Validity was checked per request, and a connection held its permit for life.

**Fix.** Every connection and tunnel runs inside `CredentialMonitor::run_while_valid`. A credential that is revoked or expired gets a refusal before it takes a permit, which
the client reports as `PermissionDenied`. Open connections end after two failed checks a second apart, also those of an unregistered credential. That end has no reason, because
requests may have been executed; the client learns it at its next connection. The connections of one credential queue for one lock, whose holder runs the only timer.

**Rejected.** A watch of the catalog per connection: each snapshot would wake 40,000 tasks per server, and an expiry none.

**Tests.** `revocation_ends_idle_connections_and_refuses_new_ones`, and the case `revoked_credential_keeps_connections`.
