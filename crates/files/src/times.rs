//! Stores modification times. A rollback gives values a new epoch, so each value contains the pool time of its put.

use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use epochstore_client::{Epoch, Versioned};

use crate::Result;
use crate::format::{Key, ModificationTime, StoredTime, decode_value, encode_value};
use crate::transaction::Transaction;

impl Transaction<'_> {
    /// Puts the time key of a node, or the change key of a shard, and returns the modification time.
    pub(crate) fn put_time(&mut self, key: &Key, explicit_time: ModificationTime) -> Result<SystemTime> {
        let session = self.file_system.get_container().get_pool().get_session();
        let put_time = session.get_clock().max(Epoch(session.get_seen_epoch().0.saturating_add(1)));
        self.put_value(key, &StoredTime::Timestamped { put_time, explicit_time })?;
        Ok(explicit_time.unwrap_or(UNIX_EPOCH + put_time.to_unix_time()))
    }
}

/// Returns the time that follows from the values of a node's time key and change keys.
pub(crate) fn find_modification_time(values: &[Option<Versioned<Bytes>>]) -> Result<SystemTime> {
    let mut latest = (Epoch::ZERO, None);
    for stored in values.iter().flatten() {
        latest = latest.max(decode_time(stored)?);
    }
    Ok(latest.1.unwrap_or(UNIX_EPOCH + latest.0.to_unix_time()))
}

/// Returns the pool time of the put, and the time that it has set.
fn decode_time(stored: &Versioned<Bytes>) -> Result<(Epoch, ModificationTime)> {
    // Up to format 4, a change key had an empty value.
    if stored.value == encode_value(&()) {
        return Ok((stored.epoch, None));
    }
    Ok(match decode_value(&stored.value)? {
        StoredTime::ValueEpoch => (stored.epoch, None),
        StoredTime::Explicit(time) => (stored.epoch, Some(time)),
        StoredTime::Timestamped { put_time, explicit_time } => (put_time, explicit_time),
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn format_4_values_keep_their_times() {
        let build_time = |seconds| UNIX_EPOCH + Duration::from_secs(seconds);
        let build_epoch = |seconds| Epoch::from_unix_time(Duration::from_secs(seconds));
        let build_value =
            |seconds, value: Vec<u8>| Some(Versioned { epoch: build_epoch(seconds), value: value.into() });
        let explicit = build_value(20, encode_value(&Some(build_time(5))));
        let expected = UNIX_EPOCH + build_epoch(30).to_unix_time();
        assert_eq!(find_modification_time(&[build_value(30, encode_value(&ModificationTime::None))]), Ok(expected));
        assert_eq!(find_modification_time(&[explicit.clone(), build_value(10, encode_value(&()))]), Ok(build_time(5)));
        assert_eq!(find_modification_time(&[explicit, build_value(30, encode_value(&()))]), Ok(expected));
    }
}
