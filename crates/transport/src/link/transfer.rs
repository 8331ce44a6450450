//! How the users of a [`LinkSchedule`](super::LinkSchedule) describe their transfers.

use epochstore_protocol::ContainerId;

/// Names a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransferId {
    /// See [`LinkSchedule::add_flow`](super::LinkSchedule::add_flow).
    pub flow_id: u64,
    /// Unique among the flow's transfers.
    pub request_id: u64,
}

/// The first level by which a saturated link is divided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrafficClass {
    /// Nine tenths of the link.
    Client,
    /// A tenth, for the rebuild and aggregation of peer servers.
    Maintenance,
}

impl TrafficClass {
    pub(super) fn get_weight(self) -> u64 {
        match self {
            Self::Client => 9,
            Self::Maintenance => 1,
        }
    }
}

/// What decides when a transfer is granted, besides its flow.
#[derive(Clone, Copy, Debug, Default)]
pub struct TransferAttributes {
    /// The length.
    pub byte_count: usize,
    /// The owner of the bytes. All transfers without one have one share together.
    pub container: Option<ContainerId>,
    /// Names the disk for which the bytes wait after they have crossed the link.
    pub disk_id: Option<usize>,
}
