//! The condition of an open device, and what a server does with a device in each.

use epochstore_protocol::Error;
use epochstore_storage::Access;

#[derive(Clone, Debug, Default)]
pub(crate) enum DeviceHealth {
    #[default]
    Healthy,
    /// It works again after this fault, but gets new data only if no healthy device has room.
    Recovering(Error),
    /// It hangs or fails reads. Its fragments still count as stored, so nothing is rebuilt yet.
    Suspended(Error),
    /// The same fault has lasted, so its fragments are rebuilt.
    Detached(Error),
    /// Like `Detached` until the next start, because the contents of a file are unknown after a failed write.
    Failed(Error),
}

impl DeviceHealth {
    pub(crate) fn get_access(&self) -> Access {
        match self {
            Self::Healthy | Self::Recovering(_) => Access::Open,
            Self::Suspended(_) => Access::Suspended,
            Self::Detached(_) | Self::Failed(_) => Access::Detached,
        }
    }

    pub(crate) fn describe_fault(&self) -> Option<String> {
        match self {
            Self::Healthy => None,
            Self::Recovering(error) => Some(format!("it works again, but gets no new data yet after: {error}")),
            Self::Suspended(error) | Self::Detached(error) | Self::Failed(error) => Some(error.to_string()),
        }
    }
}

/// How suitable a device is for new fragments, index replicas and the pool service's files, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum WritePreference {
    Unusable,
    Avoided,
    Preferred,
}

#[derive(Clone, Default)]
pub(crate) struct DeviceCondition {
    pub(crate) health: DeviceHealth,
    pub(crate) is_slow: bool,
    /// It may be another server's, so it is read-only.
    pub(crate) is_unverified: bool,
    /// How often its fragments have disappeared or reappeared.
    pub(crate) inventory_change_count: u64,
}

impl DeviceCondition {
    pub(crate) fn get_preference(&self) -> WritePreference {
        match self.health {
            _ if self.is_unverified => WritePreference::Unusable,
            DeviceHealth::Healthy if !self.is_slow => WritePreference::Preferred,
            DeviceHealth::Healthy | DeviceHealth::Recovering(_) => WritePreference::Avoided,
            _ => WritePreference::Unusable,
        }
    }
}
