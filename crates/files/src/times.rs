//! Stores modification times. A rollback gives values a new epoch, so each value contains the [`Timestamp`] of its put.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use epochstore_client::{Container, Epoch, ValueKey, Versioned};

use crate::format::{
    CHANGE_AKEY, EXPORT_WRITER_ID, Key, ModificationTime, Node, Record, StoredTime, TIME_AKEY_PREFIX, Timestamp,
    WriteMark, decode_dated_record, decode_value, encode_value,
};
use crate::metadata::StoredRecord;
use crate::transaction::Transaction;
use crate::write_time::TIME_UPDATE_INTERVAL;
use crate::{FileSystem, Result};

/// A put time this close to the wall time replaces it, because it also orders the puts of different clients.
const WALL_TIME_TOLERANCE: Duration = Duration::from_secs(1);
/// A node's time does not descend by less than this, which exceeds the difference between two clients' wall times.
const BACKWARD_STEP_MIN: Duration = Duration::from_secs(10);
/// Further writers of a file share one [`WriteMark`].
const MARK_COUNT_MAX: usize = 16;

/// The time that [`Transaction::advance_time`] or [`FileSystem::update_record`] stores.
#[derive(Clone, Copy)]
pub(crate) enum NewTime {
    /// This time. It keeps only the mark of [`EXPORT_WRITER_ID`].
    Explicit(SystemTime),
    /// The current time. Like the following ones, it keeps the marks of other writers until they expire.
    Current,
    /// The current time, after all writes of the writer with this id.
    Synced(u64),
    /// The current time, with a mark for this writer's writes that end within [`TIME_UPDATE_INTERVAL`].
    Unsynced(Option<u64>),
    /// The current time, with the mark of [`EXPORT_WRITER_ID`].
    Exported,
}

/// Whether writes may have followed the value of a file's time key without replacing it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteInterval {
    None,
    /// Further ones may still follow.
    Open,
    /// None has followed this time.
    Ended(SystemTime),
}

impl WriteMark {
    fn has_expired(&self, current_time: Epoch) -> bool {
        current_time.to_unix_time()
            >= self.timestamp.put_time.to_unix_time() + TIME_UPDATE_INTERVAL + WALL_TIME_TOLERANCE
    }
}

/// Returns the writers' marks in the value of a time key, oldest first.
fn decode_marks(stored: Option<&Versioned<Bytes>>) -> Vec<WriteMark> {
    let Some((epoch, Ok(StoredTime::Unsynced { mut marks, .. }))) =
        stored.map(|stored| (stored.epoch, decode_value(&stored.value)))
    else {
        return Vec::new();
    };
    marks.retain(|mark| mark.writer_id != EXPORT_WRITER_ID);
    // The value may have been restored from a pool whose time was ahead.
    marks.iter_mut().for_each(|mark| mark.timestamp.put_time = mark.timestamp.put_time.min(epoch));
    marks
}

/// Returns the timestamp of the value of a time key, if that has the mark of [`EXPORT_WRITER_ID`].
pub(crate) fn decode_exported_timestamp(stored: Option<&Versioned<Bytes>>) -> Option<Timestamp> {
    match decode_value(&stored?.value).ok()? {
        StoredTime::Unsynced { timestamp, marks } => {
            marks.iter().any(|mark| mark.writer_id == EXPORT_WRITER_ID).then_some(timestamp)
        }
        StoredTime::ExplicitExported { timestamp, .. } => Some(timestamp),
        _ => None,
    }
}

fn build_marked_time(timestamp: Timestamp, marks: Vec<WriteMark>) -> StoredTime {
    match marks.is_empty() {
        true => StoredTime::Dated { timestamp, explicit_time: None },
        false => StoredTime::Unsynced { timestamp, marks },
    }
}

impl Timestamp {
    /// Returns the timestamp of a put that replaces a value with the `previous` one.
    fn new(put_time: Epoch, wall_time: Duration, previous: Self) -> Self {
        let is_accurate = put_time.to_unix_time().abs_diff(wall_time) <= WALL_TIME_TOLERANCE;
        let wall_time = if is_accurate { put_time.to_unix_time() } else { wall_time };
        let successor = previous.get_wall_time() + Duration::from_micros(1);
        let wall_time =
            if successor.abs_diff(wall_time) < BACKWARD_STEP_MIN { wall_time.max(successor) } else { wall_time };
        Self { put_time, wall_time_microseconds: wall_time.as_micros() as u64 }
    }

    /// Returns the timestamp of a value from before format 6.
    fn from_epoch(put_time: Epoch) -> Self {
        Self { put_time, wall_time_microseconds: put_time.to_unix_time().as_micros() as u64 }
    }

    fn get_wall_time(self) -> Duration {
        Duration::from_micros(self.wall_time_microseconds)
    }

    pub(crate) fn to_system_time(self) -> SystemTime {
        UNIX_EPOCH + self.get_wall_time()
    }

    /// Returns the wall time of `epoch`, at which this put or an earlier one was committed.
    ///
    /// A long delay cannot be told from a step of the epochs. So the result ascends with `epoch`, but stays within
    /// [`WALL_TIME_TOLERANCE`] of the put.
    pub(crate) fn convert_epoch(self, epoch: Epoch) -> SystemTime {
        let (delay, limit) =
            (epoch.to_unix_time().saturating_sub(self.put_time.to_unix_time()), WALL_TIME_TOLERANCE / 2);
        let delay = if delay <= limit { delay } else { 2 * limit - limit.mul_f64(limit.div_duration_f64(delay)) };
        self.to_system_time() + delay
    }
}

/// When a value was put, and whether it has stored the wall time, as it does since format 6.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct PutTime {
    timestamp: Timestamp,
    is_dated: bool,
}

impl PutTime {
    /// Like [`Timestamp::convert_epoch`]. The values of earlier formats keep the times that their epochs gave them.
    fn convert_epoch(self, epoch: Epoch) -> SystemTime {
        let Timestamp { put_time, .. } = self.timestamp;
        match self.is_dated {
            true => self.timestamp.convert_epoch(epoch),
            false => self.timestamp.to_system_time() + epoch.to_unix_time() - put_time.to_unix_time(),
        }
    }
}

impl FileSystem {
    /// Returns the time that a change would store now. It sends no request.
    pub fn get_current_time(&self) -> SystemTime {
        self.create_timestamp(Timestamp::default()).to_system_time()
    }

    /// Returns the state of the value of a time key that was read at `read_epoch`.
    pub(crate) fn find_write_interval(&self, stored: Option<&Versioned<Bytes>>, read_epoch: Epoch) -> WriteInterval {
        let Some(mark) = decode_marks(stored).pop() else { return WriteInterval::None };
        let session = self.get_container().get_pool().get_session();
        match mark.has_expired(self.snapshot_epoch.unwrap_or_else(|| session.get_clock().max(read_epoch))) {
            true => WriteInterval::Ended(mark.timestamp.to_system_time() + TIME_UPDATE_INTERVAL),
            false => WriteInterval::Open,
        }
    }

    /// Returns the time of the last write to an exported file, if that has followed the `stored` value of its time key.
    pub(crate) async fn load_attached_write_time(
        &self,
        node: Node,
        record: &StoredRecord,
        stored: Option<&Versioned<Bytes>>,
    ) -> Result<Option<SystemTime>> {
        let Some((stored, timestamp)) = stored.zip(decode_exported_timestamp(stored)) else { return Ok(None) };
        let data = self.attach_reserved_data(node, &record.value, record.read_epoch)?;
        let epoch = data.find_last_write(&self.get_position()).await?;
        let time = timestamp.to_system_time() + epoch.to_unix_time().saturating_sub(timestamp.put_time.to_unix_time());
        // Otherwise the epochs have moved ahead of the wall clocks since the put.
        let is_plausible = time <= self.get_current_time() + WALL_TIME_TOLERANCE;
        let time = if is_plausible { time } else { timestamp.convert_epoch(epoch) };
        Ok((epoch > stored.epoch).then(|| time.max(timestamp.to_system_time() + Duration::from_micros(1))))
    }

    /// Like [`find_change_time`], but a rollback counts with the time that it has stored.
    pub(crate) async fn load_change_time(
        &self,
        record: Option<&Versioned<Bytes>>,
        time_values: &[Option<Versioned<Bytes>>],
    ) -> Result<SystemTime> {
        let (last_put, epoch) = find_last_change(record, time_values)?;
        let is_put_accurate =
            epoch.to_unix_time().abs_diff(last_put.timestamp.get_wall_time()) <= WALL_TIME_TOLERANCE / 2;
        if is_put_accurate || epoch == Epoch::ZERO {
            return find_change_time(record, time_values);
        }
        if self.last_rollback.lock().as_ref().is_none_or(|rollback| rollback.epoch < epoch) {
            let rollback = self.get_container().find_rollback_time(&self.get_position()).await?;
            *self.last_rollback.lock() = rollback;
        }
        // A rollback rewrites every value, so it is the last change unless a value has a higher epoch.
        match self.last_rollback.lock().as_ref().filter(|rollback| rollback.epoch >= epoch) {
            Some(rollback) => Ok(Timestamp::new(rollback.epoch, rollback.value, last_put.timestamp).to_system_time()),
            None => find_change_time(record, time_values),
        }
    }

    fn create_timestamp(&self, previous: Timestamp) -> Timestamp {
        let session = self.get_container().get_pool().get_session();
        let put_time =
            session.get_clock().max(Epoch(session.get_seen_epoch().max(previous.put_time).0.saturating_add(1)));
        Timestamp::new(put_time, session.get_wall_time(), previous)
    }
}

impl Transaction<'_> {
    /// Puts the record of a change that puts no time key.
    pub(crate) fn put_dated_record(&mut self, node: Node, record: &Record) -> Result<()> {
        self.put_value(&node.build_record_key(), &(record, self.file_system.create_timestamp(Timestamp::default())))
    }

    /// Puts the time key of a node, or the change key of a shard.
    pub(crate) fn put_time(&mut self, key: &Key, explicit_time: ModificationTime) -> Result<Timestamp> {
        self.put_time_after(key, explicit_time.map_or(NewTime::Current, NewTime::Explicit), None)
    }

    /// Replaces the `stored` value of a time key with a later time, on the condition that it is unchanged. Returns `false`
    /// and puts nothing if another client has stored a time after `start_epoch`, so that conflicts end after two commits.
    /// A mark is omitted only for a later one that no sync removes. An explicit `time` has no condition.
    pub(crate) fn advance_time(
        &mut self,
        key: &Key,
        stored: Option<&Versioned<Bytes>>,
        start_epoch: Epoch,
        mut time: NewTime,
    ) -> Result<bool> {
        if let NewTime::Explicit(explicit_time) = time {
            let timestamp = self.file_system.create_timestamp(Timestamp::default());
            let value = match decode_exported_timestamp(stored) {
                Some(_) => StoredTime::ExplicitExported { timestamp, explicit_time },
                None => StoredTime::Dated { timestamp, explicit_time: Some(explicit_time) },
            };
            return self.put_value(key, &value).and(Ok(true));
        }
        let previous_time = stored.map(decode_time).transpose()?.unwrap_or_default().0.timestamp;
        if stored.is_some_and(|stored| stored.epoch.min(previous_time.put_time) > start_epoch) {
            let is_covering = |mark: &WriteMark| mark.writer_id.is_none() && mark.timestamp.put_time > start_epoch;
            time = match time {
                NewTime::Unsynced(_) if !decode_marks(stored).iter().any(is_covering) => NewTime::Unsynced(None),
                NewTime::Exported if decode_exported_timestamp(stored).is_none() => time,
                _ => return Ok(false),
            };
        }
        self.require_value(key, stored.map(|stored| stored.epoch))?;
        self.put_time_after(key, time, stored).and(Ok(true))
    }

    /// Puts a time that is later than the `stored` value of `key`, without a condition.
    pub(crate) fn put_time_after(
        &mut self,
        key: &Key,
        time: NewTime,
        stored: Option<&Versioned<Bytes>>,
    ) -> Result<Timestamp> {
        let previous_time = stored.map(decode_time).transpose()?.unwrap_or_default().0.timestamp;
        let timestamp = self.file_system.create_timestamp(previous_time);
        let mut marks = decode_marks(stored);
        marks.retain(|mark| !mark.has_expired(timestamp.put_time));
        if let NewTime::Synced(writer_id) | NewTime::Unsynced(Some(writer_id)) = time {
            marks.retain(|mark| mark.writer_id != Some(writer_id));
        }
        match time {
            NewTime::Unsynced(writer_id @ Some(_)) if marks.len() < MARK_COUNT_MAX => {
                marks.push(WriteMark { writer_id, timestamp });
            }
            NewTime::Unsynced(_) => marks = vec![WriteMark { writer_id: None, timestamp }],
            _ => {}
        }
        if matches!(time, NewTime::Exported) || decode_exported_timestamp(stored).is_some() {
            marks.push(WriteMark { writer_id: EXPORT_WRITER_ID, timestamp });
        }
        let value = match time {
            NewTime::Explicit(time) => StoredTime::Dated { timestamp, explicit_time: Some(time) },
            _ => build_marked_time(timestamp, marks),
        };
        self.put_value(key, &value).and(Ok(timestamp))
    }
}

/// Returns the time that follows from the values of a node's time key and change keys.
pub(crate) fn find_modification_time(values: &[Option<Versioned<Bytes>>]) -> Result<SystemTime> {
    let (mut last_commit, mut last_put) = ((Epoch::ZERO, (PutTime::default(), None)), PutTime::default());
    for (epoch, time) in remove_outdated_copies(decode_times(values)?) {
        // After a rollback the epochs are equal, and the put times decide.
        (last_commit, last_put) = (last_commit.max((epoch, time)), last_put.max(time.0));
    }
    let (epoch, (put, explicit_time)) = last_commit;
    let last_put_time = last_put.timestamp.put_time;
    // A commit that a later put has overtaken must still advance the time.
    let epoch = if put.timestamp.put_time < last_put_time { epoch.max(last_put_time) } else { last_put_time };
    Ok(explicit_time.unwrap_or(last_put.convert_epoch(epoch)))
}

/// Returns the time of the last commit of a node's `record` or `time_values`.
fn find_change_time(record: Option<&Versioned<Bytes>>, time_values: &[Option<Versioned<Bytes>>]) -> Result<SystemTime> {
    find_last_change(record, time_values).map(|(last_put, epoch)| last_put.convert_epoch(epoch))
}

/// Returns the last put and the highest epoch among a node's `record` and `time_values`.
fn find_last_change(
    record: Option<&Versioned<Bytes>>,
    time_values: &[Option<Versioned<Bytes>>],
) -> Result<(PutTime, Epoch)> {
    let dated_record = record.map(|stored| decode_dated_record(&stored.value)).transpose()?;
    let timestamp = dated_record.unwrap_or_default().1;
    let record_put = PutTime { timestamp, is_dated: timestamp != Timestamp::default() };
    let mut times = decode_times(time_values)?;
    times.push((record.map_or(Epoch::ZERO, |stored| stored.epoch), (record_put, None)));
    let last_epoch = times.iter().map(|(epoch, _)| *epoch).max().unwrap_or_default();
    let last_put = remove_outdated_copies(times).map(|(_, (put, _))| put).max().unwrap_or_default();
    Ok((last_put, last_epoch))
}

/// A value's epoch, and the result of [`decode_time`].
type CommittedTime = (Epoch, (PutTime, ModificationTime));

fn decode_times(values: &[Option<Versioned<Bytes>>]) -> Result<Vec<CommittedTime>> {
    values.iter().flatten().map(|stored| Ok((stored.epoch, decode_time(stored)?))).collect()
}

/// A put time above its own commit's epoch was restored from a pool whose time was ahead. It cannot be compared with this
/// pool's put times, so their wall times decide.
fn remove_outdated_copies(times: Vec<CommittedTime>) -> impl Iterator<Item = CommittedTime> {
    let is_copy = |(epoch, (put, _)): &CommittedTime| {
        put.timestamp.put_time.to_unix_time() > epoch.to_unix_time() + WALL_TIME_TOLERANCE
    };
    let get_wall_time = |(_, (put, _)): &CommittedTime| put.timestamp.get_wall_time();
    let last_own_time = times.iter().filter(|time| !is_copy(time)).map(get_wall_time).max();
    times.into_iter().filter(move |time| !is_copy(time) || Some(get_wall_time(time)) >= last_own_time)
}

/// Replaces the file tree's `stored` value at `key` with an explicit time, if the file's time at `epoch` follows from its data.
pub async fn embed_attached_write_time(
    container: &Container,
    epoch: Epoch,
    key: &ValueKey,
    stored: &mut Versioned<Bytes>,
) -> Result<()> {
    let Some(node) = Node::parse_time_key(&key.dkey, &key.akey) else { return Ok(()) };
    let Some(timestamp) = decode_exported_timestamp(Some(stored)) else { return Ok(()) };
    let file_system = FileSystem::new(container, Some(epoch), Default::default());
    if file_system.load_attached_write_time(node, &file_system.read_record(node).await?, Some(stored)).await?.is_some()
    {
        let explicit_time = Some(file_system.get_metadata(node).await?.modification_time);
        stored.value = encode_value(&StoredTime::Dated { timestamp, explicit_time }).into();
    }
    Ok(())
}

/// Returns the bytes that give a copy of the file tree's value at `akey` the same time, although it has another epoch.
pub fn embed_value_time(akey: &[u8], stored: Versioned<Bytes>) -> Result<Bytes> {
    if akey != CHANGE_AKEY && !akey.starts_with(TIME_AKEY_PREFIX) {
        return Ok(stored.value);
    }
    // The copy's data can have a higher epoch than this value.
    if let Some(timestamp) = decode_exported_timestamp(Some(&stored)) {
        let value = match decode_time(&stored)?.1 {
            None => build_marked_time(timestamp, decode_marks(Some(&stored))),
            explicit_time => StoredTime::Dated { timestamp, explicit_time },
        };
        return Ok(encode_value(&value).into());
    }
    Ok(match decode_time(&stored)? {
        (PutTime { is_dated: true, .. }, _) => stored.value,
        (PutTime { timestamp, .. }, explicit_time) => {
            encode_value(&StoredTime::Timestamped { put_time: timestamp.put_time, explicit_time }).into()
        }
    })
}

/// Returns the timestamp of the put, and the time that it has set.
fn decode_time(stored: &Versioned<Bytes>) -> Result<(PutTime, ModificationTime)> {
    let convert_undated = |put_time| PutTime { timestamp: Timestamp::from_epoch(put_time), is_dated: false };
    // Up to format 4, a change key had an empty value.
    if stored.value == encode_value(&()) {
        return Ok((convert_undated(stored.epoch), None));
    }
    Ok(match decode_value(&stored.value)? {
        StoredTime::ValueEpoch => (convert_undated(stored.epoch), None),
        StoredTime::Explicit(time) => (convert_undated(stored.epoch), Some(time)),
        StoredTime::Timestamped { put_time, explicit_time } => (convert_undated(put_time), explicit_time),
        StoredTime::Dated { timestamp, explicit_time } => (PutTime { timestamp, is_dated: true }, explicit_time),
        StoredTime::Unsynced { timestamp, .. } => (PutTime { timestamp, is_dated: true }, None),
        StoredTime::ExplicitExported { timestamp, explicit_time } => {
            (PutTime { timestamp, is_dated: true }, Some(explicit_time))
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_follows_the_wall_clock_and_takes_no_small_backward_step() {
        let build_timestamp = |put_seconds, wall_seconds, previous| {
            let put_time = Epoch::from_unix_time(Duration::from_secs(put_seconds));
            Timestamp::new(put_time, Duration::from_secs(wall_seconds), previous)
        };
        let first = build_timestamp(9000, 1000, Timestamp::default());
        let successors = [1005, 998, 500].map(|wall_seconds| build_timestamp(9001, wall_seconds, first));
        assert_eq!(
            successors.map(|timestamp| timestamp.wall_time_microseconds),
            [1_005_000_000, 1_000_000_001, 500_000_000]
        );
    }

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

    /// Returns a value whose put had the same pool time and wall time.
    fn build_dated_value(put_seconds: u64, commit_seconds: u64) -> Option<Versioned<Bytes>> {
        let [put_time, epoch] = [put_seconds, commit_seconds].map(Duration::from_secs).map(Epoch::from_unix_time);
        let time = StoredTime::Dated { timestamp: Timestamp::from_epoch(put_time), explicit_time: None };
        Some(Versioned { epoch, value: encode_value(&time).into() })
    }

    /// The epochs move an hour ahead between a put and a rollback at 30 s.
    #[test]
    fn change_time_of_a_rollback_follows_the_wall_clocks() {
        let time = find_change_time(None, &[build_dated_value(20, 3630)]).unwrap();
        assert!(time <= UNIX_EPOCH + Duration::from_secs(30), "{time:?} is ahead of the wall clocks");
    }

    /// The epochs move an hour ahead between a put and its commit at 30 s.
    #[test]
    fn time_of_an_overtaken_commit_follows_the_wall_clocks() {
        let time = find_modification_time(&[build_dated_value(20, 21), build_dated_value(10, 3630)]).unwrap();
        assert!(time <= UNIX_EPOCH + Duration::from_secs(30), "{time:?} is ahead of the wall clocks");
    }

    #[test]
    fn each_later_overtaken_commit_advances_the_time() {
        let find_time = |seconds| find_modification_time(&[build_dated_value(20, 21), build_dated_value(10, seconds)]);
        let times = [20, 22, 23, 3630, 3631].map(|seconds| find_time(seconds).unwrap());
        assert!(times.is_sorted_by(|earlier, later| earlier < later), "{times:?}");
    }

    #[test]
    fn copy_of_a_format_4_value_keeps_its_time() {
        let [epoch, copy_epoch] = [30, 90].map(Duration::from_secs).map(Epoch::from_unix_time);
        for value in [encode_value(&()), encode_value(&ModificationTime::None), encode_value(&Some(UNIX_EPOCH))] {
            let stored = Versioned { epoch, value: Bytes::from(value) };
            let copy = Versioned { epoch: copy_epoch, value: embed_value_time(CHANGE_AKEY, stored.clone()).unwrap() };
            assert_eq!(find_modification_time(&[Some(copy)]), find_modification_time(&[Some(stored)]));
        }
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
