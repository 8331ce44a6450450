//! The stored times of an attempt. Each counts milliseconds of pool time from the attempt's id, which is an epoch.

use epochstore_protocol::ServerId;
use serde::{Deserialize, Serialize};

/// Upper bound of [`WriterProcess::host`]. It is the limit of Linux.
pub(crate) const HOST_BYTES_MAX: usize = 64;
/// Upper bound of [`StreamTiming::server_waits`].
pub(crate) const SERVER_WAIT_COUNT_MAX: usize = 3;

/// The times of the process that began the attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OwnerTiming {
    pub(crate) begin_end_milliseconds: u32,
    /// After its flush, and after a shared commit's wait for the other writers.
    pub(crate) commit_start_milliseconds: u32,
}

/// The first two variants have the encoding of a flag of format 5 and earlier, which is unused.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum StoredTiming {
    LegacyFalse,
    LegacyTrue,
    Recorded(Box<StreamTiming>),
}

/// Who wrote a stream, when, and what it waited for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StreamTiming {
    pub(crate) process: WriterProcess,
    /// `None` if the stream has no piece.
    pub(crate) first_put_milliseconds: Option<u32>,
    pub(crate) flush_start_milliseconds: u32,
    /// When all its units were durable.
    pub(crate) end_milliseconds: u32,
    pub(crate) retry_count: u32,
    /// The longest ones, in milliseconds.
    pub(crate) server_waits: Vec<(ServerId, u32)>,
}

/// Identifies a process that wrote to a checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WriterProcess {
    /// The name of its host.
    pub host: String,
    /// Its id on that host.
    pub process_id: u32,
    /// Its rank in the whole job, if an MPI launcher or Slurm started it.
    pub rank: Option<u32>,
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{decode, encode};

    use super::*;

    #[test]
    fn a_timing_is_bounded_and_replaces_the_legacy_flag() {
        let process = WriterProcess { host: "h".repeat(HOST_BYTES_MAX), process_id: u32::MAX, rank: Some(u32::MAX) };
        let timing = StreamTiming {
            process,
            first_put_milliseconds: Some(u32::MAX),
            flush_start_milliseconds: u32::MAX,
            end_milliseconds: u32::MAX,
            retry_count: u32::MAX,
            server_waits: vec![(ServerId(u32::MAX), u32::MAX); SERVER_WAIT_COUNT_MAX],
        };
        assert_eq!(encode(&StoredTiming::Recorded(timing.into())).len(), 129);
        let legacy = [false, true].map(|flag| decode::<StoredTiming>(&encode(&flag)).unwrap());
        assert_eq!(legacy, [StoredTiming::LegacyFalse, StoredTiming::LegacyTrue]);
    }
}
