//! Epochs: hybrid logical clock values that name the group which assigned them.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Error, Generation, GroupId, Result};

const GROUP_BITS: u32 = 14;
const TICK_MICROSECONDS: u64 = 4;
const TICK_MAX: u64 = u64::MAX >> GROUP_BITS;
/// How far requests can push epochs beyond the pool time. All containers of a group share its epochs, and derive
/// times from them. Groups must serve while two servers' values of the pool time differ by up to an hour.
const EPOCH_LEAD_MAX: Duration = Duration::from_secs(61 * 60);
/// How far the generation of an id or a copy can be beyond the pool time.
const GENERATION_LEAD_MAX: Duration = Duration::from_secs(24 * 3600);

/// Upper bound of a pool's `group_count`.
pub const GROUP_COUNT_MAX: usize = 1 << GROUP_BITS;

/// The version of a write: 50 bits of 4-microsecond ticks since 1970, then 14 bits of group id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u64);

impl Epoch {
    /// Below every write.
    pub const ZERO: Self = Self(0);
    /// Above every write.
    pub const MAX: Self = Self(u64::MAX);

    /// Returns the lowest epoch of the tick that contains `unix_time`.
    pub fn from_unix_time(unix_time: Duration) -> Self {
        let tick = (unix_time.as_micros() / u128::from(TICK_MICROSECONDS)).min(u128::from(TICK_MAX));
        Self((tick as u64) << GROUP_BITS)
    }

    /// Returns the time since 1970 that this epoch's tick stands for.
    pub fn to_unix_time(self) -> Duration {
        Duration::from_micros((self.0 >> GROUP_BITS) * TICK_MICROSECONDS)
    }

    /// Returns the group that issued this epoch, if one did.
    pub fn get_group(self) -> GroupId {
        GroupId((self.0 % (1 << GROUP_BITS)) as u16)
    }

    /// Returns the generation that contains this epoch.
    pub fn to_generation(self) -> Generation {
        Generation(u32::try_from(self.to_unix_time().as_secs()).unwrap_or(u32::MAX))
    }

    /// Returns an epoch of `group` that is above `self` and not before `unix_time`.
    pub fn compute_successor(self, group: GroupId, unix_time: Duration) -> Self {
        let tick = ((self.0 >> GROUP_BITS) + 1).max(Self::from_unix_time(unix_time).0 >> GROUP_BITS).min(TICK_MAX);
        Self(tick << GROUP_BITS | u64::from(group.0))
    }

    /// Returns the epoch of the same group `tick_count` ticks later. Write `i` of a commit has its first epoch plus
    /// `i` ticks.
    pub fn add_ticks(self, tick_count: u32) -> Self {
        Self(self.0.saturating_add(u64::from(tick_count) << GROUP_BITS))
    }
}

impl Generation {
    /// Returns the time since 1970 at which this generation starts.
    pub fn to_unix_time(self) -> Duration {
        Duration::from_secs(self.0.into())
    }
}

/// Returns the highest epoch that a request can make a group issue or close at `pool_time`.
pub fn compute_epoch_limit(pool_time: Duration) -> Epoch {
    Epoch::from_unix_time(pool_time.saturating_add(EPOCH_LEAD_MAX))
}

/// Returns the highest generation that servers accept at `pool_time`.
pub fn compute_generation_limit(pool_time: Duration) -> Generation {
    Epoch::from_unix_time(pool_time.saturating_add(GENERATION_LEAD_MAX)).to_generation()
}

/// Refuses a generation that the expiry fence would not reach for a long time. `subject` names what has it.
pub fn check_generation_limit(subject: impl fmt::Display, generation: Generation, pool_time: Duration) -> Result<()> {
    let limit = compute_generation_limit(pool_time);
    if generation > limit {
        return Err(Error::InvalidArgument(format!("{subject} has generation={generation}; the limit is {limit}")));
    }
    Ok(())
}

impl fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn successor_ascends_when_the_clock_steps_back() {
        let first = Epoch::ZERO.compute_successor(GroupId(9), Duration::from_secs(7200));
        let second = first.compute_successor(GroupId(3), Duration::from_secs(3600));
        assert!(second > first);
        assert_eq!(second.0 % GROUP_COUNT_MAX as u64, 3);
        assert_eq!(second.to_generation(), Generation(7200));
    }
}
