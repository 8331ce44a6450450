//! The encoding of a [`Snapshot`], which gained its creation time and its protection in disk format 6.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Snapshot;
use crate::Epoch;

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedSnapshot(String, Epoch, SnapshotTimes);

/// The first two variants have the encoding of the `Option<Duration>` of earlier formats.
#[derive(Serialize, Deserialize)]
enum SnapshotTimes {
    Permanent,
    Expiring(Duration),
    Dated { creation_time_seconds: u64, expiry_time: Option<Duration> },
    Protected { creation_time_seconds: Option<u64>, expiry_time: Option<Duration> },
}

impl From<Snapshot> for EncodedSnapshot {
    fn from(Snapshot { name, epoch, expiry_time, creation_time_seconds, is_protected }: Snapshot) -> Self {
        let times = match creation_time_seconds {
            _ if is_protected => SnapshotTimes::Protected { creation_time_seconds, expiry_time },
            Some(creation_time_seconds) => SnapshotTimes::Dated { creation_time_seconds, expiry_time },
            None => expiry_time.map_or(SnapshotTimes::Permanent, SnapshotTimes::Expiring),
        };
        Self(name, epoch, times)
    }
}

impl From<EncodedSnapshot> for Snapshot {
    fn from(EncodedSnapshot(name, epoch, times): EncodedSnapshot) -> Self {
        let is_protected = matches!(times, SnapshotTimes::Protected { .. });
        let (creation_time_seconds, expiry_time) = match times {
            SnapshotTimes::Permanent => (None, None),
            SnapshotTimes::Expiring(expiry_time) => (None, Some(expiry_time)),
            SnapshotTimes::Dated { creation_time_seconds, expiry_time } => (Some(creation_time_seconds), expiry_time),
            SnapshotTimes::Protected { creation_time_seconds, expiry_time } => (creation_time_seconds, expiry_time),
        };
        Self { name, epoch, expiry_time, creation_time_seconds, is_protected }
    }
}

impl Snapshot {
    /// Returns a snapshot without a creation time, which the pool service adds when it records one.
    pub fn new(name: String, epoch: Epoch, expiry_time: Option<Duration>) -> Self {
        Self { name, epoch, expiry_time, creation_time_seconds: None, is_protected: false }
    }

    /// Returns when it was created, since 1970. Before disk format 6, that is the pool time of its epoch.
    pub fn get_creation_time(&self) -> Duration {
        self.creation_time_seconds.map_or(self.epoch.to_unix_time(), Duration::from_secs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn snapshots_of_disk_format_5_keep_their_encoding_and_their_time() {
        let epoch = Epoch::from_unix_time(Duration::from_secs(1000));
        for expiry_time in [None, Some(Duration::from_millis(2500))] {
            let bytes = encode(&("daily", epoch, expiry_time));
            let snapshot: Snapshot = decode(&bytes).unwrap();
            assert_eq!((snapshot.get_creation_time(), snapshot.expiry_time), (epoch.to_unix_time(), expiry_time));
            assert_eq!(encode(&snapshot), bytes);
            let dated = Snapshot { creation_time_seconds: Some(7), ..snapshot };
            assert_eq!(decode::<Snapshot>(&encode(&dated)).unwrap(), dated);
            let protected = Snapshot { is_protected: true, ..dated };
            assert_eq!(decode::<Snapshot>(&encode(&protected)).unwrap(), protected);
        }
    }
}
