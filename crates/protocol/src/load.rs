//! How many clients share a server. See `journal/overload.md`.

use serde::{Deserialize, Serialize};

/// Up to twice this many client connections can all poll and report at the full rate.
const CONNECTION_COUNT_PER_STEP: usize = 128;
/// Bounds the delay with which a busy pool and its clients react to a failure.
const FACTOR_MAX: u32 = 8;

/// By how much a server's count of client connections slows down failure handling, whose traffic would otherwise grow
/// with that count just when the network is saturated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadFactor(u32);

impl LoadFactor {
    /// Returns the factor of a server with `connection_count` client connections.
    pub fn from_connection_count(connection_count: usize) -> Self {
        Self((connection_count / CONNECTION_COUNT_PER_STEP).min(FACTOR_MAX as usize) as u32)
    }

    /// Returns a number from 1 to 8, whatever a peer has sent.
    pub fn get_value(self) -> u32 {
        self.0.clamp(1, FACTOR_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn factor_grows_with_the_connection_count_within_its_bounds() {
        let factors = [0, 255, 256, 700, usize::MAX].map(|count| LoadFactor::from_connection_count(count).get_value());
        assert_eq!(factors, [1, 1, 2, 5, 8]);
        assert_eq!(LoadFactor(u32::MAX).get_value(), 8);
    }
}
