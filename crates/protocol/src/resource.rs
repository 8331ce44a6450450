//! The resources of a server that commits consume.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A resource for which group leaders admit commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Resource {
    /// Disk space for the logs and images of index replicas.
    LogSpace,
    /// Memory for index replicas.
    IndexMemory,
}

impl Resource {
    /// Every resource.
    pub const ALL: [Self; 2] = [Self::LogSpace, Self::IndexMemory];
}

impl fmt::Display for Resource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::LogSpace => "log space",
            Self::IndexMemory => "index memory",
        })
    }
}

/// How much of a resource is in use. `docs/operations/limits.md` lists the commits that each level admits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum UsageLevel {
    /// Below the limit.
    #[default]
    Available,
    /// Below the limit, but the rest is kept for containers that use little of it.
    Scarce,
    /// At the limit. A reserve remains for deletions and their records.
    Exhausted,
    /// The reserve is used too.
    ReserveExhausted,
}

/// The level of each resource.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageLevels([UsageLevel; Resource::ALL.len()]);

impl UsageLevels {
    /// Returns the level of `resource`.
    pub fn get_level(self, resource: Resource) -> UsageLevel {
        self.0[resource as usize]
    }

    /// Sets the level of `resource`, and returns whether it has changed.
    pub fn set_level(&mut self, resource: Resource, level: UsageLevel) -> bool {
        std::mem::replace(&mut self.0[resource as usize], level) != level
    }

    /// Returns the highest level and its resource, if that is exhausted.
    pub fn find_exhausted(self) -> Option<(UsageLevel, Resource)> {
        self.0.into_iter().zip(Resource::ALL).max().filter(|(level, _)| *level >= UsageLevel::Exhausted)
    }

    /// Returns the higher level of each resource.
    pub fn merge_levels(self, other: Self) -> Self {
        Self(Resource::ALL.map(|resource| self.get_level(resource).max(other.get_level(resource))))
    }
}
