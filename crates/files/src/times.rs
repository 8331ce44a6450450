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
        self.put_time_after(key, explicit_time, Epoch::ZERO)
    }

    /// Replaces the `stored` value of a time key with a later time, on the condition that it is unchanged. Returns `false`
    /// and puts nothing if another client has stored a time after `start_epoch`, so that conflicts end after two commits.
    pub(crate) fn advance_time(
        &mut self,
        key: &Key,
        stored: Option<&Versioned<Bytes>>,
        start_epoch: Epoch,
    ) -> Result<bool> {
        let (previous_time, _) = stored.map(decode_time).transpose()?.unwrap_or_default();
        if stored.is_some_and(|stored| stored.epoch.min(previous_time) > start_epoch) {
            return Ok(false);
        }
        self.require_value(key, stored.map(|stored| stored.epoch))?;
        self.put_time_after(key, None, previous_time).and(Ok(true))
    }

    fn put_time_after(
        &mut self,
        key: &Key,
        explicit_time: ModificationTime,
        previous_time: Epoch,
    ) -> Result<SystemTime> {
        let session = self.file_system.get_container().get_pool().get_session();
        let put_time = session.get_clock().max(Epoch(session.get_seen_epoch().max(previous_time).0.saturating_add(1)));
        self.put_value(key, &StoredTime::Timestamped { put_time, explicit_time })?;
        Ok(explicit_time.unwrap_or(UNIX_EPOCH + put_time.to_unix_time()))
    }
}

/// Returns the time that follows from the values of a node's time key and change keys.
pub(crate) fn find_modification_time(values: &[Option<Versioned<Bytes>>]) -> Result<SystemTime> {
    let (mut last_commit, mut put_time_max) = ((Epoch::ZERO, (Epoch::ZERO, None)), Epoch::ZERO);
    for stored in values.iter().flatten() {
        let time = decode_time(stored)?;
        // After a rollback the epochs are equal, and the put times decide.
        (last_commit, put_time_max) = (last_commit.max((stored.epoch, time)), put_time_max.max(time.0));
    }
    let (epoch, (put_time, explicit_time)) = last_commit;
    // A commit that a later put has overtaken must still advance the time.
    let time = if put_time < put_time_max { epoch.max(Epoch(put_time_max.0.saturating_add(1))) } else { put_time };
    Ok(explicit_time.unwrap_or(UNIX_EPOCH + time.to_unix_time()))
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
    fn overtaken_commit_advances_the_time() {
        let build_epoch = |seconds| Epoch::from_unix_time(Duration::from_secs(seconds));
        let build_value = |put_seconds, commit_seconds| {
            let time = StoredTime::Timestamped { put_time: build_epoch(put_seconds), explicit_time: None };
            Some(Versioned { epoch: build_epoch(commit_seconds), value: encode_value(&time).into() })
        };
        let build_time = |seconds| Ok(UNIX_EPOCH + build_epoch(seconds).to_unix_time());
        assert_eq!(find_modification_time(&[build_value(20, 21), build_value(10, 30)]), build_time(30));
        assert_eq!(find_modification_time(&[build_value(20, 40), build_value(10, 40)]), build_time(20));
    }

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
