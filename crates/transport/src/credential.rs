//! Credentials and the derivation of their secrets.
//!
//! A derived secret is the HMAC of its claims under its issuer's secret. Servers hold the root key, so each can
//! recompute any secret from the public claims alone, with no table and no request to another server.

use std::fmt;
use std::sync::Arc;

use ed25519_dalek::VerifyingKey;
use epochstore_protocol::{Claims, ContainerId, CredentialId, Error, PoolId, Result, Role, draw_random_bytes, encode};
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;

pub(crate) const SECRET_BYTES: usize = 32;
const DATAGRAM_TAG_BYTES: usize = 16;

/// Separates the uses of one secret, so that a tag from one use is never valid for another.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Derivation = 1,
    ServerProof = 2,
    ClientProof = 3,
    Datagram = 4,
    ClientId = 5,
    ContainerBinding = 6,
    SigningKey = 7,
}

/// An HMAC-SHA-256 key.
#[derive(Clone)]
pub(crate) struct Secret(pub(crate) [u8; SECRET_BYTES]);

impl Secret {
    pub(crate) fn compute_tag(&self, purpose: Purpose, bytes: &[u8]) -> [u8; SECRET_BYTES] {
        self.compute_mac(purpose, bytes).finalize().into_bytes().into()
    }

    /// Returns the secret of a credential with `container_nonce`. Its holder cannot compute `self` from it.
    fn bind_to_container(&self, container_nonce: u64) -> Self {
        Self(self.compute_tag(Purpose::ContainerBinding, &container_nonce.to_le_bytes()))
    }

    /// Compares `tag` with a prefix of the expected tag, in constant time.
    pub(crate) fn verify_tag<const LENGTH: usize>(&self, purpose: Purpose, bytes: &[u8], tag: &[u8; LENGTH]) -> bool {
        self.compute_mac(purpose, bytes).verify_truncated_left(tag).is_ok()
    }

    fn compute_mac(&self, purpose: Purpose, bytes: &[u8]) -> Hmac<Sha256> {
        let mac = Hmac::<Sha256>::new_from_slice(&self.0).expect("HMAC accepts keys of any length");
        mac.chain_update([purpose as u8]).chain_update(bytes)
    }
}

/// The public part of a credential, as a client presents it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub(crate) claims: Claims,
    /// The administrator that derived the credential. `None` means the root key.
    pub(crate) issuer: Option<Claims>,
    /// Release 0.5.0 mixed it into the secrets of container credentials. It has no other effect.
    pub(crate) container_nonce: Option<u64>,
}

impl Identity {
    /// Refuses a credential that has expired or was revoked, or whose issuer has.
    pub(crate) fn check_validity(&self, service: &impl crate::Service) -> Result<()> {
        if self.claims.role == Role::Server {
            return Ok(());
        }
        for (name, claims) in [("credential", Some(&self.claims)), ("issuing credential", self.issuer.as_ref())] {
            let Some(&Claims { id, expiry_unix_seconds, .. }) = claims else { continue };
            if let Some(expiry) = expiry_unix_seconds {
                let time = service.get_wall_time().ok_or_else(|| {
                    Error::Unavailable("the server cannot check a credential's expiry before it joins the pool".into())
                })?;
                if time.as_secs() >= expiry {
                    return Err(Error::PermissionDenied(format!("{name} {id} expired at Unix time {expiry}")));
                }
            }
            if service.is_revoked(id) {
                return Err(Error::PermissionDenied(format!("{name} {id} was revoked")));
            }
        }
        Ok(())
    }
}

/// Claims with the secret that proves them. The secret of the `Server` role is the pool's root key.
#[derive(Clone)]
pub struct Credential {
    /// What the holder may do.
    pub claims: Claims,
    pub(crate) issuer: Option<Claims>,
    pub(crate) container_nonce: Option<u64>,
    pub(crate) secret: Secret,
    /// Verifies the servers' signatures.
    pub(crate) public_key: Arc<VerifyingKey>,
}

impl Credential {
    /// Returns whether both are copies of one credential. It is not for authentication, since its time depends on the secrets.
    pub fn is_copy_of(&self, other: &Self) -> bool {
        (self.claims, self.issuer, self.container_nonce, self.secret.0, &self.public_key)
            == (other.claims, other.issuer, other.container_nonce, other.secret.0, &other.public_key)
    }
}

impl fmt::Debug for Credential {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Credential").field("claims", &self.claims).finish_non_exhaustive()
    }
}

impl Credential {
    /// Returns the server credential of a new pool, with a random id and root key.
    pub fn generate_pool() -> Self {
        let pool = PoolId(u128::from_le_bytes(generate_random_bytes()));
        let claims = Claims { pool, id: generate_credential_id(), role: Role::Server, expiry_unix_seconds: None };
        let secret = Secret(generate_random_bytes());
        let public_key = Arc::new(secret.derive_signing_key().verifying_key());
        Self { claims, issuer: None, container_nonce: None, secret, public_key }
    }

    /// Returns a new credential with fewer rights, without contacting the pool. Servers refuse it until it is registered.
    ///
    /// A server derives administrator and container credentials. An administrator derives container credentials, which
    /// also end when the administrator's credential expires or is revoked.
    pub fn derive(&self, role: Role, expiry_unix_seconds: Option<u64>) -> Result<Self> {
        self.derive_with_claims(Claims {
            pool: self.claims.pool,
            id: generate_credential_id(),
            role,
            expiry_unix_seconds,
        })
    }

    /// Returns the administrator credential that derived this one, or `None` if the root key did.
    pub fn get_issuer(&self) -> Option<CredentialId> {
        self.issuer.map(|issuer| issuer.id)
    }

    /// Returns `bytes` followed by a tag that only servers of this pool can compute.
    pub fn seal_datagram(&self, bytes: &[u8]) -> Vec<u8> {
        [bytes, &self.secret.compute_tag(Purpose::Datagram, bytes)[..DATAGRAM_TAG_BYTES]].concat()
    }

    /// Returns the contents of a result of [`Credential::seal_datagram`], or `None` if its tag is invalid.
    pub fn open_datagram<'a>(&self, datagram: &'a [u8]) -> Option<&'a [u8]> {
        let (bytes, tag) = datagram.split_last_chunk::<DATAGRAM_TAG_BYTES>()?;
        self.secret.verify_tag(Purpose::Datagram, bytes, tag).then_some(bytes)
    }

    /// Returns the id under which groups record the commits of `client` to `container`. `self` is the server credential,
    /// so all servers agree on it, and no client can choose an id that collides with one in another container.
    pub fn derive_client_id(&self, container: ContainerId, client: u64) -> u64 {
        let scope = u128::from(container.0) << u64::BITS | u128::from(client);
        let tag = self.secret.compute_tag(Purpose::ClientId, &scope.to_le_bytes());
        u64::from_le_bytes(*tag.first_chunk().expect("a tag has more than 8 bytes"))
    }

    pub(crate) fn get_identity(&self) -> Identity {
        Identity { claims: self.claims, issuer: self.issuer, container_nonce: self.container_nonce }
    }

    /// Recomputes the secret that the holder of `identity` must know. `self` is the server credential.
    pub(crate) fn recompute_secret(&self, identity: &Identity) -> Result<Secret> {
        if identity.claims.pool != self.claims.pool {
            return Err(Error::PermissionDenied(format!(
                "the credential is for pool {}, but the server belongs to pool {}",
                identity.claims.pool, self.claims.pool
            )));
        }
        let secret = match identity.issuer {
            None if identity.claims.role == Role::Server => self.secret.clone(),
            None => self.derive_with_claims(identity.claims)?.secret,
            Some(issuer) => self.derive_with_claims(issuer)?.derive_with_claims(identity.claims)?.secret,
        };
        Ok(identity.container_nonce.map(|nonce| secret.bind_to_container(nonce)).unwrap_or(secret))
    }

    fn derive_with_claims(&self, claims: Claims) -> Result<Self> {
        let issuer = match (self.claims.role, claims.role) {
            (Role::Server, Role::Administrator | Role::ReadWrite(_) | Role::ReadOnly(_)) => None,
            (Role::Administrator, Role::ReadWrite(_) | Role::ReadOnly(_)) => Some(self.claims),
            (own_role, role) => {
                return Err(Error::PermissionDenied(format!(
                    "a credential with role {own_role:?} cannot derive one with role {role:?}"
                )));
            }
        };
        Ok(Self {
            claims,
            issuer,
            container_nonce: None,
            public_key: self.public_key.clone(),
            secret: Secret(self.secret.compute_tag(Purpose::Derivation, &encode(&claims))),
        })
    }
}

fn generate_credential_id() -> CredentialId {
    CredentialId(u64::from_le_bytes(generate_random_bytes()))
}

pub(crate) fn generate_random_bytes<const LENGTH: usize>() -> [u8; LENGTH] {
    draw_random_bytes().expect("the operating system's random number generator failed")
}
