# The register of credentials is an allow list

## Problem

A credential was valid because it derived from the root key. So a restored pool accepted credentials that it could not list, and one for
a lost container could reach a new container with its id. Registration at first use and container nonces each covered a part: the first missed
unused credentials, and the second those of 0.4.0 and of `Credential::derive`. A file without `public_key` trusted its first peer.

## Decision

Servers accept a credential only if the register has its claims and its issuer, and a file without `public_key` does not load.
The three mechanisms are deleted. `credential register` is the explicit step that replaces them. A nonce in a file of 0.5.0 still enters its secret.

| question | options | choice |
|---|---|---|
| A server lacks a new entry | `create` waits for all servers, which a paused one defeats; or the server asks | It reads the current catalog before it refuses. Registered credentials cost no request. |
| Administrators | Exempt all that the root key derived, which leaves them unlisted after a restore; or exempt only that key | Only the server key, which `pool recover` already needs. |
| The first credential | `Format` registered its sender, but also succeeds in an existing pool | It does so only while the pool has no credential and no container. |
| The issuer | Inferred from the sender, which is wrong when another administrator registers a file | A new kind of log entry names it. Old entries replay under their rule. |
