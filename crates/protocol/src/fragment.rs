//! Stripes, their fragments, and the requests that holders serve.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    ContainerId, Error, Generation, GroupId, MEMBER_COUNT_MAX, Redundancy, RepairOrder, Result, ServerId,
    ServerInstance, Span, StridedSpan, StripeId,
};

/// Upper bound of the payload bytes in one fragment, checksums excluded.
pub const FRAGMENT_BYTES_MAX: u32 = 512 << 10;

/// How a payload is cut: `data_count` contiguous data fragments of equal length, then the parities P, Q and possibly R.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(u32, Redundancy)", into = "(u32, Redundancy)")]
pub struct StripeShape {
    /// Payload length in bytes.
    pub payload_bytes: u32,
    /// Data fragment count.
    pub data_count: u8,
    /// Parity fragment count.
    pub parity_count: u8,
}

impl From<(u32, Redundancy)> for StripeShape {
    fn from((payload_bytes, redundancy): (u32, Redundancy)) -> Self {
        redundancy.create_shape(payload_bytes)
    }
}

impl From<StripeShape> for (u32, Redundancy) {
    fn from(shape: StripeShape) -> Self {
        (shape.payload_bytes, shape.get_redundancy())
    }
}

impl StripeShape {
    /// Checks a shape that came from a disk or a peer.
    pub fn validate(self) -> Result<()> {
        let is_width_valid = self.get_redundancy().validate().is_ok();
        if is_width_valid && (1..=FRAGMENT_BYTES_MAX * u32::from(self.data_count)).contains(&self.payload_bytes) {
            return Ok(());
        }
        Err(Error::InvalidArgument(format!("invalid stripe shape {self:?}")))
    }

    /// Returns the counts of data and parity fragments.
    pub fn get_redundancy(self) -> Redundancy {
        Redundancy::new(self.data_count, self.parity_count)
    }

    /// Returns the count of data and parity fragments.
    pub fn get_width(self) -> usize {
        usize::from(self.data_count) + usize::from(self.parity_count)
    }

    /// Returns whether the fragments that have no bit in `indexes` suffice to decode the payload.
    pub fn can_decode_without(self, indexes: u32) -> bool {
        indexes.count_ones() <= self.parity_count.into()
    }

    /// Returns the coded length of each fragment. The payload is padded with zeros to `data_count` times this.
    pub fn get_fragment_bytes(self) -> u32 {
        self.payload_bytes.div_ceil(u32::from(self.data_count))
    }
}

/// A stripe that is stored, but not yet referenced by a log entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewStripe {
    /// The stripe.
    pub id: StripeId,
    /// Its shape.
    pub shape: StripeShape,
    /// The instance that made each fragment durable, by fragment index.
    pub receipts: Vec<ServerInstance>,
}

/// Where a committed stripe's fragments are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeLocation {
    /// The stripe.
    pub id: StripeId,
    /// Its shape.
    pub shape: StripeShape,
    /// The holder of each fragment, by fragment index.
    pub holders: Vec<ServerId>,
}

/// The container and group that own a stripe. Authorization and inventories are per scope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StripeScope {
    /// The container.
    pub container: ContainerId,
    /// The group.
    pub group: GroupId,
}

/// Names a fragment inside a [`StripeScope`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FragmentId {
    /// The stripe.
    pub stripe: StripeId,
    /// The fragment index.
    pub index: u8,
}

/// Names a stored copy of a fragment.
///
/// A client's copy has its stripe's generation, and a rebuilt copy has the generation of the rebuild. A holder keeps
/// the highest generation under which it stored a fragment. A delete removes only copies up to its own generation, so
/// a delayed delete cannot remove a copy that has moved back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CopyId {
    /// The fragment.
    pub fragment: FragmentId,
    /// The generation of this copy.
    pub generation: Generation,
}

/// Selects bytes of one fragment. `epochstore_stripe` validates it and defines the reply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatherRequest {
    /// The fragment.
    pub fragment: FragmentId,
    /// The shape of its stripe.
    pub shape: StripeShape,
    /// Ascending, disjoint offsets in the fragment's coded bytes, which exclude its checksums.
    pub spans: Vec<StridedSpan>,
    /// The holder multiplies each byte by this, in GF(256).
    pub factor: u8,
    /// How many of the fragment's bytes are in the reader's result, or replace lost ones if it is a parity. The holder
    /// expects further readers until these add up to the bytes that it has cached.
    pub consumed_bytes: u32,
}

impl GatherRequest {
    /// Returns an upper bound of the reply's payload size, even if the request is invalid.
    pub fn get_reply_bytes_max(&self) -> usize {
        /// Those of a parity fragment's 32 blocks.
        const CHECKSUM_BYTES_MAX: usize = 32 * MEMBER_COUNT_MAX * size_of::<u32>();
        let byte_counts = self.spans.iter().map(|span| span.length.saturating_mul(span.count));
        byte_counts.fold(0, u64::saturating_add).min(FRAGMENT_BYTES_MAX.into()) as usize + CHECKSUM_BYTES_MAX
    }
}

/// Returns an upper bound of the payload size of the reply to a [`FragmentRequest::GatherBatch`].
pub fn sum_reply_bytes_max(requests: &[(GroupId, GatherRequest)]) -> usize {
    requests.iter().map(|(_, request)| request.get_reply_bytes_max()).sum()
}

/// A request to a holder of fragments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FragmentRequest {
    /// Verifies the frame's payload, a self-describing stored fragment, and makes it durable. Answered by
    /// `Response::Receipt`, or by `NoSpace` unless the container's quota has room for the second field: the bytes of all
    /// fragments of the write, or 0 for no check.
    Store(CopyId, u64),
    /// Answered by `Response::Done`, with the concatenated ranges as the frame's payload.
    Fetch {
        /// The fragment.
        fragment: FragmentId,
        /// Ascending, disjoint byte ranges of the stored fragment.
        ranges: SmallVec<[Span; 2]>,
    },
    /// Removes copies that a log entry made unreferenced for good. Answered by `Response::Done`.
    Delete(Vec<CopyId>),
    /// Answered by `Response::Fragments`, with those of the listed fragments that the holder lacks or knows to be damaged.
    FindMissing(Vec<FragmentId>),
    /// Answered by `Response::Done`, with the selected bytes and their checksums as the frame's payload. Unlike `Fetch`,
    /// it may be answered from the holder's cache.
    Gather(GatherRequest),
    /// Gathers from stripes of the scope's container, each with its own group. Answered by `Response::Gathered`.
    /// [`sum_reply_bytes_max`] must fit in a frame's payload.
    GatherBatch(Vec<(GroupId, GatherRequest)>),
    /// Answered by `Response::Repair`.
    Repair(Box<RepairOrder>),
    /// Has `FindMissing` report the holder's copy until it is stored again. Answered by `Response::Done` once that is durable.
    RecordDamage(FragmentId),
    /// Has the holder search the scope for garbage soon, because some of its copies move. Answered by `Response::Done`.
    ScheduleSweep,
}

impl FragmentRequest {
    /// Returns whether the reply has bytes of fragments as its payload.
    pub fn is_read(&self) -> bool {
        matches!(self, Self::Fetch { .. } | Self::Gather(_) | Self::GatherBatch(_))
    }
}
