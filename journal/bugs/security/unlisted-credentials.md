# Working credentials were not listed

**Found** by a model, in a test.

**Symptom.** After `pool recover`, a credential worked but was not listed, and could not delete its own snapshot. Credentials
from before disk format 3 were never listed.

**Cause.** The recovery takes a server's catalog, but only voters had the register and the snapshots' owners. Nothing registered
older credentials.

**Fix.** Both tables are part of every server's catalog (`pool/src/state/catalog/access.rs`). Servers refuse
[unlisted credentials](../../credential-register.md).

**Rejected.** Letting any reader delete a snapshot without an owner, which would include those of formats 1 and 2. Release 0.5.0
registered a credential at its first use, which missed unused ones.

**Cost.** A registration sends the register to every server, typically 50 bytes per credential.

**Tests.** `recovery_from_a_servers_catalog_keeps_credentials_and_owners`,
`every_server_accepts_exactly_the_registered_credentials`, and the case `recovery_drops_credentials_and_owners`.
