//! What a driver exchanges with a [`GroupHost`](crate::GroupHost).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochstore_index::{GroupIndex, Swap};
use epochstore_placement::Placement;
use epochstore_protocol::{
    Catalog, ContainerId, CopyId, Epoch, Generation, GroupId, GroupReply, GroupRequest, MapVersion, PoolReply,
    PoolRequest, ReplicaKey, ReplicaWrite, Resource, Result, RetentionPressure, ServerId, ServerInstance,
    StripeLocation, StripeScope, UsageLevel,
};
use serde::{Deserialize, Serialize};

use crate::{ImageDecoder, MemoryBudget};

/// The driver's clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Time since an arbitrary origin. It never decreases, and deadlines refer to it.
    pub monotonic: Duration,
    /// The pool time, which counts from 1970. Safety does not depend on its value.
    pub unix: Duration,
}

/// The settings of a host.
#[derive(Clone, Debug)]
pub struct HostOptions {
    /// This process. Its incarnation must be one that the pool service never assigned before.
    pub instance: ServerInstance,
    /// The host runs the groups with `group % target_count == target_index`.
    pub target_index: u16,
    /// Count of the server's targets.
    pub target_count: u16,
    /// Minimum time for which a commit's result is kept, and for which an unreferenced fragment can still be committed.
    pub expiry_window: Duration,
    /// Minimum age at which a participant asks the coordinator to abort an undecided cross-group commit.
    pub intent_timeout: Duration,
    /// A replica writes a checkpoint once its log exceeds both this and twice its last checkpoint.
    pub checkpoint_log_bytes_min: usize,
    /// Upper bound of the state bytes in one failover message.
    pub transfer_chunk_bytes: usize,
    /// A failover keeps the surviving replicas' logs from this size on. Copying a smaller one saves a round trip.
    pub link_bytes_min: usize,
    /// A witness gets the index once its group has logged nothing for a twentieth of this, and at the latest after this.
    pub backfill_delay_max: Duration,
    /// The index memory, which all hosts of a server share. The default has no limit.
    pub memory: Arc<MemoryBudget>,
    /// The safety rule to break.
    #[cfg(feature = "fault-injection")]
    pub injected_fault: Option<crate::InjectedFault>,
}

impl HostOptions {
    /// Returns the default settings for one target of a server.
    pub fn new(instance: ServerInstance, target_index: u16, target_count: u16) -> Self {
        Self {
            instance,
            target_index,
            target_count,
            expiry_window: Duration::from_secs(60),
            intent_timeout: Duration::from_secs(8),
            checkpoint_log_bytes_min: 256 << 10,
            transfer_chunk_bytes: 1 << 20,
            link_bytes_min: 1 << 20,
            backfill_delay_max: Duration::from_secs(20),
            memory: Arc::new(MemoryBudget::new(u64::MAX)),
            #[cfg(feature = "fault-injection")]
            injected_fault: None,
        }
    }
}

/// An input of a host.
#[derive(Clone, Debug)]
pub enum Event {
    /// A newer pool map. It must precede every request that the driver admitted under it. Versions may be skipped.
    Map(Arc<Placement>),
    /// A newer catalog.
    Catalog(Arc<Catalog>),
    /// A request whose map version the driver has checked. Answered by exactly one [`Action::Reply`].
    Request {
        /// Returned with the reply.
        token: u64,
        /// The group.
        group: GroupId,
        /// The operation.
        request: GroupRequest,
    },
    /// A step of rebuild or aggregation. Answered by exactly one [`Action::MaintenanceReply`].
    Maintenance {
        /// Returned with the reply.
        token: u64,
        /// The group.
        group: GroupId,
        /// The step.
        command: MaintenanceCommand,
    },
    /// Another host's [`Action::Send`]. Messages may be lost, duplicated or reordered.
    Peer {
        /// The sending process.
        sender: ServerInstance,
        /// The receiving group.
        group: GroupId,
        /// The message.
        message: Bytes,
    },
    /// Every [`Action::Persist`] up to and including `sequence` is durable.
    Persisted {
        /// The sequence number.
        sequence: u64,
    },
    /// The answer to an [`Action::Pool`]. The driver always answers, with an error after a timeout.
    PoolReply {
        /// The request's token.
        token: u64,
        /// The answer.
        result: Result<PoolReply>,
    },
    /// The stored bytes of a replica are damaged, so it must be written again from memory.
    RewriteReplica(ReplicaKey),
    /// Later writes go to a disk that has none of the earlier ones. It must directly follow a flush, so that the next
    /// [`Action::Persist`] starts with a self-contained image of every replica.
    RewriteAllReplicas,
    /// How short space or memory is, which decides whose horizons advance without regard to history windows.
    Pressure(RetentionPressure),
    /// The new level of a resource. Every group with a replica on this host admits commits accordingly.
    Usage(Resource, UsageLevel),
}

/// An output of a host.
#[derive(Clone, Debug)]
pub enum Action {
    /// Answers an [`Event::Request`]. `Error::OutcomeUnknown` means that the commit may take effect.
    Reply {
        /// The request's token.
        token: u64,
        /// The answer.
        result: Result<GroupReply>,
    },
    /// Answers an [`Event::Maintenance`].
    MaintenanceReply {
        /// The command's token.
        token: u64,
        /// One result per relocation or swap. After `Error::OutcomeUnknown` the command may still take effect.
        result: Result<Vec<Result<()>>>,
    },
    /// Delivers [`Event::Peer`] to the host of `group` on `server`, which may be this server and this host.
    Send {
        /// The receiving server.
        server: ServerId,
        /// The receiving group.
        group: GroupId,
        /// At most 18 MiB.
        message: Bytes,
    },
    /// Makes `writes` durable after all earlier ones, then delivers [`Event::Persisted`].
    Persist {
        /// Ascends from 1.
        sequence: u64,
        /// The writes, in order.
        writes: Vec<(ReplicaKey, ReplicaWrite)>,
    },
    /// Calls the pool service, then delivers [`Event::PoolReply`].
    Pool {
        /// Returned with the reply.
        token: u64,
        /// The request.
        request: PoolRequest,
    },
    /// Every copy of these stripes is garbage for good. A failover can lose this action, so holders also sweep their
    /// inventory with `GroupRequest::FindGarbage`.
    StripesFreed {
        /// The owner of the stripes.
        scope: StripeScope,
        /// The stripes.
        stripes: Vec<StripeLocation>,
    },
    /// This host began or stopped serving the group, or its members changed, or its index may have stripes to rewrite
    /// or has made memory short.
    GroupChanged(GroupId),
    /// A quota has refused a write that may fit the exact usage, or after the end of the history window.
    QuotaRefused {
        /// The container.
        container: ContainerId,
        /// The bytes of the write's fragments.
        write_bytes: u64,
    },
    /// A peer has this map version, so the driver should fetch it.
    RequireMap(MapVersion),
    /// A group has state from this pool time, so all servers should continue from at least there.
    RaisePoolTime(Duration),
    /// Calls [`ImageDecoder::decode_image`] once, on another thread than the host's.
    DecodeImage(ImageDecoder),
}

/// The applied state of a group that this host serves. Everything in it is durable on all index replicas
/// but witnesses.
#[derive(Clone, Copy)]
pub struct LeaderView<'a> {
    /// The version index.
    pub index: &'a GroupIndex,
    /// Includes every container of `index` that has retention or rewrite work.
    pub active_containers: &'a BTreeSet<ContainerId>,
    /// The logged members. Every later commit, relocation and swap has receipts from these instances only.
    pub members: &'a [ServerInstance],
    /// Whether `members` are those of the host's map. If not, [`Action::GroupChanged`] follows.
    pub are_members_current: bool,
    /// Whether a backup has only the records since the last failover, and still needs the index.
    pub has_witness: bool,
    /// The count of those backups.
    pub witness_count: u32,
    /// Ids and copies of a lower generation are refused forever.
    pub expiry_fence: Generation,
    /// No later commit gets an epoch at or below this, except for intents that are already logged.
    pub last_epoch: Epoch,
    /// If the group has lost all its logs, `index` lacks the contents of the containers up to this one.
    pub last_lost_container: Option<ContainerId>,
}

impl LeaderView<'_> {
    /// Fails with `DataUnreadable` if `group` has lost its index of `container`.
    pub fn check_container_not_lost(&self, group: GroupId, container: ContainerId) -> Result<()> {
        crate::state::check_container_not_lost(group, self.last_lost_container, container)
    }
}

/// A rebuilt or moved fragment that is durable on its new holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relocation {
    /// The new copy.
    pub copy: CopyId,
    /// The holder that the index must still record.
    pub old_holder: ServerId,
    /// The receipt for the new copy.
    pub new_holder: ServerInstance,
}

/// A rewritten stripe that is durable on its holders.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StripeSwap {
    /// The change to the index.
    pub swap: Swap,
    /// The receipts for the swap's stripe, by fragment index. Empty if it has no stripe.
    pub receipts: Vec<ServerInstance>,
}

/// A logged step of rebuild or aggregation. Each item passes the same fence and receipt checks as a commit, and
/// succeeds or fails on its own. A failure never permits deleting the new copies: only `FindGarbage` does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MaintenanceCommand {
    /// Changes the holders of fragments. A replaced copy becomes garbage only below the expiry fence.
    Relocate {
        /// The container.
        container: ContainerId,
        /// The fragments.
        relocations: Vec<Relocation>,
    },
    /// Replaces stripes with rewritten ones.
    Swap {
        /// The container.
        container: ContainerId,
        /// The rewrites.
        swaps: Vec<StripeSwap>,
    },
}
