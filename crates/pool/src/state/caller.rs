//! The identities of the senders of requests and of the owners of snapshots.

use std::collections::BTreeMap;
use std::net::IpAddr;

use epochstore_protocol::{Catalog, Claims, ContainerId, CredentialId, Error, Result, Role};
use serde::{Deserialize, Serialize};

/// The sender of a request, as the server that authenticated it reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    pub(super) credential: CredentialId,
    pub(super) issuer: Option<CredentialId>,
    pub(super) is_read_only: bool,
}

impl Caller {
    /// A server of the pool.
    pub const SERVER: Self = Self { credential: CredentialId(0), issuer: None, is_read_only: false };

    /// Returns the holder of `claims`, which the administrator credential `issuer` or else the root key derived.
    pub fn new(claims: &Claims, issuer: Option<CredentialId>) -> Self {
        match claims.role {
            Role::Server => Self::SERVER,
            role => Self { credential: claims.id, issuer, is_read_only: matches!(role, Role::ReadOnly(_)) },
        }
    }

    pub(super) fn is_administrator(self, catalog: &Catalog) -> bool {
        let record = catalog.credentials.get(&self.credential);
        self == Self::SERVER || record.is_some_and(|record| record.claims.role == Role::Administrator)
    }

    /// Repeats the check of the server that received the request, whose catalog can be older than `catalog`.
    pub fn verify_not_revoked(self, catalog: &Catalog) -> Result<()> {
        let mut credentials = self.issuer.into_iter().chain([self.credential]).filter(|_| self != Self::SERVER);
        match credentials.find(|id| catalog.revoked_credentials.contains(id)) {
            Some(id) => Err(Error::PermissionDenied(format!("credential {id} was revoked"))),
            None => Ok(()),
        }
    }
}

/// A caller, and where its request has come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sender {
    /// Its credential.
    pub caller: Caller,
    /// The remote address of its connection. A server's own request has none.
    pub address: Option<IpAddr>,
}

impl Sender {
    /// The server that executes the request.
    pub const SERVER: Self = Self { caller: Caller::SERVER, address: None };
}

/// The creator of an expiring snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Owner {
    pub caller: Caller,
    pub lease_secret: Option<u64>,
}

/// By container and snapshot name. It holds secrets, so it is not part of the containers' records, which clients can read.
pub(super) type OwnerTable = BTreeMap<ContainerId, BTreeMap<String, Owner>>;
