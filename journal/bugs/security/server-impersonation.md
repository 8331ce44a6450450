# A holder of a credential could impersonate a server

**Found by** a model, in a review.

**Symptom.** A user who shared a credential, or had issued it, could bind a stopped server's port and serve the other holders false maps,
data and acknowledgments.

**Cause.** The server proved only that it knew the client's secret.

**Fix.** A server also signs the handshake's transcript with an Ed25519 key (`ed25519-dalek`) that it derives from the root key. New pool files
have the `public_key`. A file of 0.4.0 has nothing that only servers know, so it is refused until `credential register` adds the key.

**Rejected.** Release 0.5.0 trusted the key of such a file's first handshake, which an impostor could answer.

**Cost.** One signature and one verification for each connection of a client. Connections between servers have neither.

**Tests.** `holder_of_a_credential_cannot_impersonate_a_server`.
The case `old_pool_files_lock_out_users`.
