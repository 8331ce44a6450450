//! What an authenticated peer may do.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ContainerId, CredentialId, Error, PoolId};

/// The rights of a credential.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// A server of the pool.
    Server,
    /// Manages the pool, and reads and writes every container.
    Administrator,
    /// Reads and writes one container.
    ReadWrite(ContainerId),
    /// Reads one container.
    ReadOnly(ContainerId),
}

/// The public part of a credential. Its secret is derived from these fields, so they cannot be altered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    /// The pool.
    pub pool: PoolId,
    /// The id.
    pub id: CredentialId,
    /// The rights.
    pub role: Role,
    /// Seconds since 1970 after which servers refuse the credential.
    pub expiry_unix_seconds: Option<u64>,
}

impl Claims {
    /// Returns the remedy for a credential that is not registered, or whose file has no public key.
    pub fn describe_registration(&self) -> &'static str {
        match self.role {
            Role::Server | Role::Administrator => "run `epochstore credential register FILE --pool server-key.toml`",
            Role::ReadWrite(_) | Role::ReadOnly(_) => "an administrator must run `epochstore credential register FILE`",
        }
    }

    /// Returns the answer to a container credential that opens another name, whether or not that name exists.
    pub fn make_name_refusal(&self) -> Error {
        Error::PermissionDenied(format!("credential {} is limited to a container with another name", self.id))
    }
}

/// An entry of the register. Servers refuse a credential that has none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CredentialRecord {
    /// The id, the rights and the expiry.
    pub claims: Claims,
    /// The administrator credential that derived it. `None` for the root key.
    pub issuer: Option<CredentialId>,
    /// The issuer's description of the holder. It may be empty.
    pub label: String,
    /// The pool time of the registration, which counts from 1970.
    pub creation_time: Duration,
}
