//! Writes log records on a thread of its own, so that a blocked standard error stops no other thread.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tracing_subscriber::fmt::MakeWriter;

/// Upper bound of the queued bytes of each kind of record. Ordinary records therefore cannot displace audit records.
const QUEUED_BYTES_MAX: usize = 4 << 20;
/// A record that finds the queue idle is awaited for this long, so that it normally precedes the effects that follow it.
const WRITE_TIMEOUT: Duration = Duration::from_millis(20);
const AUDIT_TARGET: &str = "epochstore_audit";

/// The counts of dropped ordinary and audit records of this process.
static DROPPED_COUNTS: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];

/// Returns the counts of the ordinary and the audit records that were dropped.
pub(crate) fn get_dropped_counts() -> [u64; 2] {
    DROPPED_COUNTS.each_ref().map(|count| count.load(Ordering::Relaxed))
}

#[derive(Default)]
struct State {
    /// Each with its kind, which is the index into `queued_bytes`.
    records: VecDeque<(usize, Vec<u8>)>,
    /// Includes the record that is being written.
    queued_bytes: [usize; 2],
}

impl State {
    fn is_idle(&self) -> bool {
        self.queued_bytes == [0, 0]
    }
}

#[derive(Clone, Default)]
pub(crate) struct LogQueue(Arc<(Mutex<State>, Condvar)>);

impl LogQueue {
    /// Starts the thread that writes to `output`.
    pub fn start(output: impl Write + Send + 'static) -> io::Result<Self> {
        let queue = Self::default();
        let thread_queue = queue.clone();
        std::thread::Builder::new().name("log".into()).spawn(move || thread_queue.write_records(output))?;
        Ok(queue)
    }

    /// Returns whether all records were written within `timeout`.
    pub fn flush_records(&self, timeout: Duration) -> bool {
        let (state, changed) = &*self.0;
        !changed.wait_while_for(&mut state.lock(), |state| !state.is_idle(), timeout).timed_out()
    }

    fn push_record(&self, kind: usize, record: &[u8]) {
        let (state, changed) = &*self.0;
        let mut state = state.lock();
        if state.queued_bytes[kind] + record.len() > QUEUED_BYTES_MAX {
            DROPPED_COUNTS[kind].fetch_add(1, Ordering::Relaxed);
            return;
        }
        let was_idle = state.is_idle();
        state.queued_bytes[kind] += record.len();
        state.records.push_back((kind, record.to_vec()));
        changed.notify_all();
        if was_idle {
            changed.wait_while_for(&mut state, |state| !state.is_idle(), WRITE_TIMEOUT);
        }
    }

    fn write_records(&self, mut output: impl Write) {
        let ((state, changed), mut reported_counts) = (&*self.0, [0, 0]);
        loop {
            let (kind, record) = {
                let mut state = state.lock();
                changed.wait_while(&mut state, |state| state.records.is_empty());
                state.records.pop_front().expect("the wait has ended with a record")
            };
            if output.write_all(&record).is_err() {
                DROPPED_COUNTS[kind].fetch_add(1, Ordering::Relaxed);
            } else if let counts = get_dropped_counts()
                && counts != reported_counts
                && state.lock().records.is_empty()
            {
                reported_counts = counts;
                let [dropped_count, dropped_audit_count] = counts;
                tracing::warn!(dropped_count, dropped_audit_count, "standard error has not accepted all log records");
            }
            state.lock().queued_bytes[kind] -= record.len();
            changed.notify_all();
        }
    }
}

/// The formatter passes each record in one call of `write`.
pub(crate) struct RecordWriter<'a> {
    queue: &'a LogQueue,
    is_audit: bool,
}

impl Write for RecordWriter<'_> {
    fn write(&mut self, record: &[u8]) -> io::Result<usize> {
        self.queue.push_record(self.is_audit.into(), record);
        Ok(record.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl<'a> MakeWriter<'a> for LogQueue {
    type Writer = RecordWriter<'a>;

    fn make_writer(&'a self) -> RecordWriter<'a> {
        RecordWriter { queue: self, is_audit: false }
    }

    fn make_writer_for(&'a self, metadata: &tracing::Metadata<'_>) -> RecordWriter<'a> {
        RecordWriter { queue: self, is_audit: metadata.target() == AUDIT_TARGET }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use tracing_subscriber::filter::Targets;
    use tracing_subscriber::layer::SubscriberExt;
    use tracing_subscriber::util::SubscriberInitExt;

    use super::*;

    #[test]
    fn blocked_output_drops_and_counts_only_ordinary_records_beyond_the_bound() {
        const RECORD_COUNT: u64 = 6000;
        let (reader, writer) = io::pipe().unwrap();
        let queue = LogQueue::start(writer).unwrap();
        let targets = ["epochstore_server::log_queue", AUDIT_TARGET].map(|target| (target, tracing::Level::INFO));
        let subscriber = tracing_subscriber::fmt().with_ansi(false).with_writer(queue.clone()).finish();
        subscriber.with(Targets::new().with_targets(targets)).init();
        let padding = "x".repeat(1000);
        (0..RECORD_COUNT).for_each(|index| tracing::info!(index, padding));
        tracing::info!(target: AUDIT_TARGET, "audit");
        assert!(!queue.flush_records(Duration::ZERO));
        let [dropped_count, dropped_audit_count] = get_dropped_counts();
        assert!(dropped_count > 0 && dropped_audit_count == 0, "{dropped_count} {dropped_audit_count}");

        let mut lines = BufReader::new(reader).lines().map(Result::unwrap);
        for index in 0..RECORD_COUNT - dropped_count {
            assert!(lines.next().unwrap().contains(&format!("index={index} ")));
        }
        assert!(lines.next().unwrap().contains(AUDIT_TARGET));
        assert!(lines.next().unwrap().contains(&format!("dropped_count={dropped_count} dropped_audit_count=0")));
    }
}
