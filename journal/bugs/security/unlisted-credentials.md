# Working credentials were not listed

**Found** by a model, as a tester.

**Symptom.** After `pool recover`, a credential worked but was not listed, and could not delete its own snapshot. Credentials
from before disk format 3 were never listed.

**Cause.** The recovery takes a server's catalog, but only voters had the register and the snapshots' owners. Nothing registered
older credentials.

**Fix.** Both tables are part of every server's catalog (`pool/src/state/catalog/access.rs`). A server registers an unlisted
credential when that opens a container, while the register has under 4,096 entries. One that is never used has left no trace,
and cannot be listed.

**Rejected.** Letting any reader delete a snapshot without an owner, which would include those of formats 1 and 2. Ending
unlisted credentials, which 0.4.0 documents as valid.

**Cost.** A registration sends the register to every server, typically 50 bytes per credential.

**Tests.** `recovery_from_a_servers_catalog_keeps_credentials_owners_and_nonces`,
`unregistered_credential_is_listed_after_its_first_use`, and the case `recovery_drops_credentials_and_owners`.
