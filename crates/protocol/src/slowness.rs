//! The counters from which a server or a device is judged to be slow, and the evidence.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Totals of one direction of a link or a device.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransferCounters {
    /// Bytes of the completed transfers.
    pub byte_count: u64,
    /// The part of their time in which further transfers were waiting.
    pub backlog_duration: Duration,
    /// Upper bound of the bytes in progress.
    pub pending_bytes: u64,
    /// For how long those have kept further transfers waiting.
    pub pending_duration: Duration,
}

/// Totals of one device.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DeviceCounters {
    /// Its durable writes.
    pub writes: TransferCounters,
    /// Its reads.
    pub reads: TransferCounters,
    /// Count of its group commits.
    pub commit_count: u64,
    /// Their total duration.
    pub commit_duration: Duration,
}

/// The quantity in which a server or a device is far worse than its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SlowCause {
    /// The percentage of lost probes.
    PacketLoss,
    /// The microseconds of scheduling delay and round trip.
    ResponseDelay,
    /// The bytes per second that its link receives under a backlog.
    ReceiveRate,
    /// The bytes per second that its link sends under a backlog.
    SendRate,
    /// The bytes per second that a device writes under a backlog.
    WriteRate,
    /// The bytes per second that a device reads under a backlog.
    ReadRate,
    /// The microseconds of a device's small durable write.
    CommitLatency,
    /// The bytes that a server with a failed device has left. `peer_value` is what it needs to get fragments again.
    AvailableSpace,
}

impl SlowCause {
    /// Returns the name in JSON and in metrics.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::PacketLoss => "packet_loss",
            Self::ResponseDelay => "response_delay",
            Self::ReceiveRate => "receive_rate",
            Self::SendRate => "send_rate",
            Self::WriteRate => "write_rate",
            Self::ReadRate => "read_rate",
            Self::CommitLatency => "commit_latency",
            Self::AvailableSpace => "available_space",
        }
    }
}

/// Why a server or a device is slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowEvidence {
    /// The quantity, which gives the unit.
    pub cause: SlowCause,
    /// Its own value.
    pub value: u64,
    /// The median of its peers.
    pub peer_value: u64,
}

impl fmt::Display for SlowEvidence {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (divisor, unit) = match self.cause {
            SlowCause::PacketLoss => (1.0, "%"),
            SlowCause::ResponseDelay | SlowCause::CommitLatency => (1e3, " ms"),
            SlowCause::AvailableSpace => {
                let [available, required] = [self.value, self.peer_value].map(|bytes| bytes >> 20);
                return write!(
                    formatter,
                    "available space {available} MiB on its remaining disks; it needs {required} MiB"
                );
            }
            _ => (f64::from(1 << 20), " MiB/s"),
        };
        let [value, peer_value] = [self.value, self.peer_value].map(|value| value as f64 / divisor);
        let name = self.cause.get_name().replace('_', " ");
        write!(formatter, "{name} {value:.1}{unit}, against {peer_value:.1}{unit} on its peers")
    }
}
