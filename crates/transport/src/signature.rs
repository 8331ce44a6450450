//! The Ed25519 signature by which a client recognizes a server.
//!
//! The handshake's HMAC proves only that the peer knows the client's secret, as its issuer and other holders do too.

use std::sync::{Arc, OnceLock};

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use epochstore_protocol::{Error, Result, Role};
use serde::{Deserialize, Serialize};

use crate::credential::{Credential, Purpose};

#[derive(Serialize, Deserialize)]
pub(crate) struct ServerSignature {
    public_key: [u8; 32],
    components: [[u8; 32]; 2],
}

impl ServerSignature {
    pub(crate) fn sign_transcript(key: &SigningKey, transcript: &[u8]) -> Self {
        let signature = key.sign(transcript);
        Self { public_key: key.verifying_key().to_bytes(), components: [*signature.r_bytes(), *signature.s_bytes()] }
    }
}

pub(crate) fn share_public_key(key: Option<VerifyingKey>) -> Arc<OnceLock<VerifyingKey>> {
    Arc::new(key.map(OnceLock::from).unwrap_or_default())
}

impl Credential {
    /// Returns the key of all servers of the pool. `self` is the server credential.
    pub(crate) fn derive_signing_key(&self) -> SigningKey {
        SigningKey::from_bytes(&self.secret.compute_tag(Purpose::SigningKey, &[]))
    }

    /// Returns `None` for a pool file without `public_key`, until its first handshake.
    pub(crate) fn get_public_key(&self) -> Option<VerifyingKey> {
        match self.claims.role {
            Role::Server => Some(self.derive_signing_key().verifying_key()),
            _ => self.public_key.get().copied(),
        }
    }

    /// Refuses a `transcript` that no server has signed. A credential without a public key keeps that of `signature`.
    pub(crate) fn verify_server_signature(&self, transcript: &[u8], signature: Option<&ServerSignature>) -> Result<()> {
        let is_valid = |&ServerSignature { public_key, components: [r, s] }: &ServerSignature| {
            let key = self.public_key.get().copied().or_else(|| VerifyingKey::from_bytes(&public_key).ok());
            key.is_some_and(|key| {
                key.verify_strict(transcript, &Signature::from_components(r, s)).is_ok()
                    && *self.public_key.get_or_init(|| key) == key
            })
        };
        // Only servers know the secret of the `Server` role, so its HMAC suffices.
        if self.claims.role == Role::Server || signature.is_some_and(is_valid) {
            return Ok(());
        }
        Err(Error::PermissionDenied("its handshake is not signed with the pool file's `public_key`".into()))
    }
}
