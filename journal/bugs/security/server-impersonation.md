# A holder of a credential could impersonate a server

**Found by** a model, in a review (K38).

**Symptom.** A user who shared a credential, or had issued it, could bind a stopped server's port and serve the other holders false maps,
data and acknowledgments.

**Cause.** The server proved only that it knew the client's secret.

**Fix.** A server also signs the handshake's transcript with an Ed25519 key (`ed25519-dalek`) that it derives from the root key. New pool files
have the `public_key`. A file of 0.4.0 has nothing that only servers know, so a client with such a file keeps the key of its first handshake,
and passes it to the credentials that it creates. Adding the line to the file protects that handshake too.

**Rejected.** Refusing files without the key, which would stop every job at the upgrade.

**Cost.** One signature and one verification for each connection of a client. Connections between servers have neither.

**Tests.** `holder_of_a_credential_cannot_impersonate_a_server`.
`pool_file_without_public_key_detects_impersonation` is expected to fail.
