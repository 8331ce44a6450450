//! The waiting transfers by destination, so that a full disk or a congested client host delays no other. No I/O.

use std::collections::{BTreeMap, BTreeSet};

/// A disk gets no grant while its charged bytes exceed the link's window by this much.
const DISK_EXTRA_BYTES: usize = 2 << 20;
const INITIAL_HOST_WINDOW_BYTES: usize = 128 << 10;
/// A late transfer cuts an unused window down to this, so that one lost packet does not stop a host's other connections.
const UNUSED_HOST_WINDOW_BYTES: usize = 384 << 10;

/// What the transfers of a schedule go to.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum DestinationKind {
    /// It is charged until it has handled a transfer, but not for a late one.
    #[default]
    Disk,
    /// It is also charged for late transfers, which are in the queue of its own link. It has a window of its own, which
    /// they halve and the others enlarge. Otherwise all servers would send to a congested host without feedback.
    Host,
}

/// Names a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransferId {
    /// See [`LinkSchedule::add_flow`].
    pub flow_id: u64,
    /// Unique among the flow's transfers.
    pub request_id: u64,
}

/// A waiting transfer with its finish tag.
pub(super) type QueueEntry = (u64, TransferId);

#[derive(Default)]
pub(super) struct Destinations {
    pub kind: DestinationKind,
    by_id: BTreeMap<usize, Destination>,
    /// The first entry of each queue, with the id of its destination.
    heads: BTreeMap<QueueEntry, usize>,
}

struct Destination {
    queue: BTreeSet<QueueEntry>,
    charged_bytes: usize,
    /// Applies to a host, which may always have one transfer.
    window_bytes: usize,
    exempt_flow_id: Option<u64>,
    has_advanced: bool,
}

impl Default for Destination {
    fn default() -> Self {
        Self {
            queue: BTreeSet::new(),
            charged_bytes: 0,
            window_bytes: INITIAL_HOST_WINDOW_BYTES,
            exempt_flow_id: None,
            has_advanced: false,
        }
    }
}

impl Destinations {
    /// Adds `entry` to a queue, or removes it. Returns whether that has changed the queue.
    pub fn set_queued(&mut self, destination_id: usize, entry: QueueEntry, is_queued: bool) -> bool {
        let queue = &mut self.by_id.entry(destination_id).or_default().queue;
        let old_head = queue.first().copied();
        let has_changed = if is_queued { queue.insert(entry) } else { queue.remove(&entry) };
        if queue.first() != old_head.as_ref() {
            old_head.map(|head| self.heads.remove(&head));
            self.heads.extend(queue.first().map(|&head| (head, destination_id)));
        }
        has_changed
    }

    pub fn has_queued_transfers(&self) -> bool {
        !self.heads.is_empty()
    }

    /// Returns the least entry whose destination has room.
    pub fn find_next_entry(&self, link_window_bytes: usize) -> Option<QueueEntry> {
        self.heads.iter().find(|&(_, &id)| self.has_room(id, link_window_bytes)).map(|(&entry, _)| entry)
    }

    pub fn has_room(&self, destination_id: usize, link_window_bytes: usize) -> bool {
        self.by_id.get(&destination_id).is_none_or(|destination| match self.kind {
            DestinationKind::Disk => destination.charged_bytes < link_window_bytes + DISK_EXTRA_BYTES,
            DestinationKind::Host => destination.charged_bytes <= destination.window_bytes,
        })
    }

    pub fn add_charge(&mut self, destination_id: usize, byte_count: usize) {
        self.by_id.entry(destination_id).or_default().charged_bytes += byte_count;
    }

    pub fn remove_charge(&mut self, destination_id: usize, byte_count: usize) {
        self.by_id.entry(destination_id).or_default().charged_bytes -= byte_count;
    }

    pub fn enlarge_window(&mut self, destination_id: usize, byte_count: usize) {
        self.by_id.entry(destination_id).or_default().window_bytes += byte_count;
    }

    pub fn halve_window(&mut self, destination_id: usize) {
        let destination = self.by_id.entry(destination_id).or_default();
        let used_bytes = destination.charged_bytes.max(UNUSED_HOST_WINDOW_BYTES);
        destination.window_bytes = used_bytes.min(destination.window_bytes / 2);
    }

    /// Returns whether `flow_id` is, or has now become, the host's one flow whose late transfers need not be charged.
    pub fn try_exempt_flow(&mut self, destination_id: usize, flow_id: u64, is_late: impl Fn(u64) -> bool) -> bool {
        let exempt_flow_id = &mut self.by_id.entry(destination_id).or_default().exempt_flow_id;
        *exempt_flow_id.insert(exempt_flow_id.filter(|&id| is_late(id)).unwrap_or(flow_id)) == flow_id
    }

    pub fn record_handled_transfer(&mut self, destination_id: usize) {
        self.by_id.entry(destination_id).or_default().has_advanced = true;
    }

    /// Returns the transfers whose queue has advanced since the last call. Hosts wait for one link, so they advance together.
    pub fn list_advancing_transfers(&mut self) -> Vec<TransferId> {
        let have_all_advanced = self.kind == DestinationKind::Host && self.by_id.values().any(|host| host.has_advanced);
        let mut ids = Vec::new();
        for destination in self.by_id.values_mut() {
            if std::mem::take(&mut destination.has_advanced) || have_all_advanced {
                ids.extend(destination.queue.iter().map(|&(_, id)| id));
            }
        }
        ids
    }

    /// Forgets the idle hosts once they far outnumber the flows.
    pub fn remove_idle_hosts(&mut self, flow_count: usize) {
        if self.kind == DestinationKind::Host && self.by_id.len() > 2 * flow_count {
            self.by_id.retain(|_, host| host.charged_bytes > 0 || !host.queue.is_empty());
        }
    }
}
