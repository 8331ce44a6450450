//! The Ed25519 signature by which a client recognizes a server.
//!
//! The handshake's HMAC proves only that the peer knows the client's secret, as its issuer and other holders do too.

use ed25519_dalek::{Signature, Signer, SigningKey};
use epochstore_protocol::{Error, Result, Role};
use serde::{Deserialize, Serialize};

use crate::credential::{Credential, Purpose, Secret};

#[derive(Serialize, Deserialize)]
pub(crate) struct ServerSignature {
    components: [[u8; 32]; 2],
}

impl ServerSignature {
    pub(crate) fn sign_transcript(key: &SigningKey, transcript: &[u8]) -> Self {
        let signature = key.sign(transcript);
        Self { components: [*signature.r_bytes(), *signature.s_bytes()] }
    }
}

impl Secret {
    /// Returns the key of all servers of the pool. `self` is the root key.
    pub(crate) fn derive_signing_key(&self) -> SigningKey {
        SigningKey::from_bytes(&self.compute_tag(Purpose::SigningKey, &[]))
    }
}

impl Credential {
    /// Refuses a `transcript` that no server has signed.
    pub(crate) fn verify_server_signature(&self, transcript: &[u8], signature: Option<&ServerSignature>) -> Result<()> {
        let is_valid = |&ServerSignature { components: [r, s] }: &ServerSignature| {
            self.public_key.verify_strict(transcript, &Signature::from_components(r, s)).is_ok()
        };
        // Only servers know the secret of the `Server` role, so its HMAC suffices.
        if self.claims.role == Role::Server || signature.is_some_and(is_valid) {
            return Ok(());
        }
        Err(Error::PermissionDenied("its handshake is not signed with the pool file's `public_key`".into()))
    }
}
