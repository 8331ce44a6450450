//! One type per identifier and ordered quantity.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, $format, self.0)
            }
        }
    };
}

define_id!(
    /// Random identifier chosen at pool creation.
    PoolId(u128), "{:032x}"
);
define_id!(
    /// Index of a server in the pool map. Never reused.
    ServerId(u32), "{}"
);
define_id!(
    /// Increases with each start of a server process. Zero means that the server has never started.
    Incarnation(u32), "{}"
);
define_id!(
    /// Increases with each committed change to the pool map. Zero precedes the first map.
    MapVersion(u64), "{}"
);
define_id!(
    /// Increases with each committed change to the catalog.
    CatalogVersion(u64), "{}"
);
define_id!(
    /// Index of a redundancy group, below the pool's `group_count`.
    GroupId(u16), "{}"
);
define_id!(
    /// Assigned by the pool service in ascending order, with gaps of random length. Never reused.
    ContainerId(u32), "{}"
);
define_id!(
    /// Identifies an object inside a container.
    ObjectId(u128), "{:032x}"
);
define_id!(
    /// Identifies a credential for revocation.
    CredentialId(u64), "{:016x}"
);
define_id!(
    /// Age class of an id or a stored copy, in seconds of server time. A group refuses generations below its expiry
    /// fence forever.
    Generation(u32), "{}"
);

/// One process lifetime of a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServerInstance {
    /// The server.
    pub server: ServerId,
    /// Its process lifetime.
    pub incarnation: Incarnation,
}

macro_rules! define_client_id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name {
            /// The client's generation when it created this id.
            #[serde(with = "fixed_generation")]
            pub generation: Generation,
            /// Random per session. Drawn again after `fork` and before `sequence` overflows.
            #[serde(with = "postcard::fixint::le")]
            pub client: u64,
            /// Ascending per `client`.
            pub sequence: u32,
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}-{:016x}-{}", self.generation, self.client, self.sequence)
            }
        }

        const _: () = assert!(size_of::<$name>() == 16);
    };
}

define_client_id!(
    /// Identifies one encoding of one payload. A stripe id is only ever sent under one [`CommitId`].
    StripeId
);
define_client_id!(
    /// Identifies a commit across retries, so that it is applied at most once.
    CommitId
);

/// A generation needs five bytes as a varint, so it is stored as four fixed bytes.
mod fixed_generation {
    use super::Generation;

    pub fn serialize<S: serde::Serializer>(generation: &Generation, serializer: S) -> Result<S::Ok, S::Error> {
        postcard::fixint::le::serialize(&generation.0, serializer)
    }

    pub fn deserialize<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Generation, D::Error> {
        postcard::fixint::le::deserialize(deserializer).map(Generation)
    }
}
