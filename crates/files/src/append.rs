//! Atomic appends. Each one puts the file's append key and is conditional on it, so of two that have read the same size
//! only one commits. The condition on the record orders it with truncations.
//!
//! A long append would lose every such race against short ones. So after a conflict it puts a reservation in that key, for
//! which the others wait. A reservation only delays them, so no result depends on its expiry. The append's commit is
//! conditional on that key, so the renewals of the reservation have another.

use std::time::Duration;

use bytes::Bytes;
use epochstore_client::{Epoch, Error, Versioned};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use crate::format::decode_value;
use crate::metadata::{convert_data_error, decode_record};
use crate::size::{AttemptCount, SizeState};
use crate::write_queue::copy_bytes;
use crate::{File, FileError, FileSystem, Node, Result};

/// The commit of a shorter append takes about as long as that of a reservation.
const RESERVING_BYTES_MIN: usize = 256 << 10;
/// A reservation lasts at most this many times as long as the attempt that has lost.
const RESERVATION_DURATION_FACTOR: u32 = 4;
/// A reservation ends this long after its last renewal, which bounds the wait for a paused or dead process.
const RENEWAL_LIFETIME: Duration = Duration::from_millis(2500);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(250);
const RESERVATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What the attempts of one append share.
#[derive(Default)]
struct AppendAttempts {
    count: AttemptCount,
    /// How long the next attempt reserves the file's end.
    reservation_duration: Mutex<Option<Duration>>,
    /// The epoch of this append's last reservation.
    reservation_epoch: Mutex<Option<Epoch>>,
}

impl File {
    /// Writes `data` at the end of the file in one commit, and returns the offset after it. It overwrites no other
    /// append, no committed write, and no write that this file system has queued.
    pub async fn append(&self, data: &[u8]) -> Result<u64> {
        self.check_memory(data.len())?;
        let (Ok(end) | Err(end)) = self.append_at_size(None, copy_bytes(data)).await?;
        Ok(end)
    }

    /// Like [`Self::append`], without a copy. If the size differs from `expected_size`, it writes nothing, and the inner
    /// error is the size.
    pub async fn append_at_size(&self, expected_size: Option<u64>, data: Bytes) -> Result<Result<u64, u64>> {
        self.check_writable()?;
        self.check_memory(data.len())?;
        self.wait_for_all_handles().await?;
        if data.is_empty() {
            return self.get_size().await.map(Ok);
        }
        let _guard = self.0.shared.append_lock.lock().await;
        let result = self.run_append(expected_size, data).await;
        // The append's time covers no later write.
        *self.0.time_update.lock() = None;
        self.invalidate_cache();
        result
    }

    /// The wait for another append's reservation does not count towards the timeout.
    async fn run_append(&self, expected_size: Option<u64>, data: Bytes) -> Result<Result<u64, u64>> {
        let (file_system, attempts) = (&self.0.file_system, AppendAttempts::default());
        loop {
            let attempt = || self.try_append(expected_size, data.clone(), &attempts);
            if let Some(result) = file_system.retry_conflicts(attempt).await? {
                return Ok(result);
            }
            while self.is_reserved(self.read_append_value().await?.as_ref(), &attempts).await? {
                sleep(RESERVATION_POLL_INTERVAL).await;
            }
        }
    }

    async fn read_append_value(&self) -> Result<Option<Versioned<Bytes>>> {
        Ok(self.0.file_system.read_values(&[self.get_node().build_append_key()]).await?.value.remove(0))
    }

    /// Returns whether `stored` is an unexpired reservation of another append. This client's timeout limits its duration.
    async fn is_reserved(&self, stored: Option<&Versioned<Bytes>>, attempts: &AppendAttempts) -> Result<bool> {
        let own_epoch = *attempts.reservation_epoch.lock();
        let Some(stored) = stored.filter(|stored| Some(stored.epoch) != own_epoch) else { return Ok(false) };
        let session = self.0.file_system.get_container().get_pool().get_session();
        let get_age = |epoch: Epoch| session.get_clock().to_unix_time().abs_diff(epoch.to_unix_time());
        let duration: Duration = decode_value(&stored.value).unwrap_or_default();
        let age = get_age(stored.epoch);
        if age >= duration.min(session.get_options().timeout) {
            return Ok(false);
        } else if age < RENEWAL_LIFETIME {
            return Ok(true);
        }
        let renewal = self.0.file_system.read_values(&[self.get_node().build_renewal_key()]).await?.value.remove(0);
        Ok(renewal.is_some_and(|renewal| {
            get_age(renewal.epoch) < RENEWAL_LIFETIME
                && decode_value(&renewal.value).is_ok_and(|epoch: Epoch| epoch == stored.epoch)
        }))
    }

    /// Returns `None` if another append has a reservation. Otherwise this one is renewed until the result is dropped.
    async fn reserve_end(&self, duration: Duration, attempts: &AppendAttempts) -> Result<Option<oneshot::Sender<()>>> {
        let (mut transaction, key) = (self.0.file_system.begin_transaction()?, self.get_node().build_append_key());
        let keys = [self.get_node().build_record_key(), key.clone()];
        let values = transaction.read_values(&keys).await?;
        // The key must not outlive a removed file.
        decode_record(self.get_node(), values[0].as_ref())?;
        if self.is_reserved(values[1].as_ref(), attempts).await? {
            return Ok(None);
        }
        transaction.put_value(&key, &duration)?;
        let epoch = transaction.commit().await?;
        *attempts.reservation_epoch.lock() = Some(epoch);
        let (guard, mut end) = oneshot::channel();
        let (file_system, node) = (self.0.file_system.clone(), self.get_node());
        tokio::spawn(async move {
            while timeout(RENEWAL_INTERVAL, &mut end).await.is_err() {
                // A failure only lets the reservation expire.
                let _ = renew_reservation(&file_system, node, epoch).await;
            }
        });
        Ok(Some(guard))
    }

    /// Returns `None` if another append has a reservation.
    async fn try_append(
        &self,
        expected_size: Option<u64>,
        bytes: Bytes,
        attempts: &AppendAttempts,
    ) -> Result<Option<Result<u64, u64>>> {
        let reservation_duration = *attempts.reservation_duration.lock();
        let _renewal_guard = match reservation_duration {
            Some(duration) => match self.reserve_end(duration, attempts).await? {
                None => return Ok(None),
                guard => guard,
            },
            None => None,
        };
        let (node, data, start_time) = (self.get_node(), &self.0.data, Instant::now());
        // With an expected size, another append ends the attempts.
        let may_reserve = expected_size.is_none() && bytes.len() >= RESERVING_BYTES_MIN;
        let mut transaction = self.0.file_system.begin_transaction()?;
        let state = transaction.read_size(node).await?;
        let stored =
            state.append_epoch.zip(state.append_value.clone()).map(|(epoch, value)| Versioned { epoch, value });
        if self.is_reserved(stored.as_ref(), attempts).await? {
            return Ok(None);
        }
        if stored.is_some_and(|stored| decode_value::<Duration>(&stored.value).is_ok()) {
            transaction.remove_values(&[node.build_renewal_key()])?;
        }
        transaction.advance_size_time(node, &state, &attempts.count)?;
        let SizeState { record: old_record, append_epoch, size, .. } = state;
        if expected_size.is_some_and(|expected_size| expected_size != size.byte_count) {
            return Ok(Some(Err(size.byte_count)));
        }
        let range = size.byte_count..size.byte_count.saturating_add(bytes.len() as u64);
        self.check_ranges(std::slice::from_ref(&range), bytes.len())?;
        transaction.require_value(&node.build_append_key(), append_epoch)?;
        transaction.put_value(&node.build_append_key(), &())?;
        let mut record = old_record.clone();
        record.reserve_bytes(range.end);
        self.apply_set_id_policy(&mut record);
        if record != old_record {
            transaction.put_value(&node.build_record_key(), &record)?;
        }
        transaction.write_array(data, range.clone().into(), bytes)?;
        match transaction.commit().await {
            Err(conflict @ FileError::Store(Error::ConditionFailed(_))) if may_reserve => {
                *attempts.reservation_duration.lock() = Some(start_time.elapsed() * RESERVATION_DURATION_FACTOR);
                Err(conflict)
            }
            Err(FileError::Store(error)) => Err(convert_data_error(data, error)),
            result => result.and(Ok(Some(Ok(range.end)))),
        }
    }
}

async fn renew_reservation(file_system: &FileSystem, node: Node, reservation_epoch: Epoch) -> Result<Epoch> {
    let mut transaction = file_system.begin_transaction()?;
    // No renewal follows the append that removes the key, or the file's removal.
    transaction.require_value(&node.build_append_key(), Some(reservation_epoch))?;
    transaction.put_value(&node.build_renewal_key(), &reservation_epoch)?;
    transaction.commit().await
}
