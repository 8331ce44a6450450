//! The state of one connection and its transfers in a schedule. No I/O.

use std::collections::VecDeque;
use std::time::Duration;

use epochstore_protocol::ContainerId;

use super::hierarchy::Leaf;
use super::transfer::TrafficClass;

/// A flow without transfers keeps at most this capacity.
const IDLE_TRANSFER_CAPACITY: usize = 4;

pub(super) struct Flow<T> {
    pub class: TrafficClass,
    pub host_id: u64,
    /// The container of the latest transfer, and its leaf, of which the flow has a reference. `last_tag` counts in its time.
    pub leaf: Option<(Option<ContainerId>, Leaf)>,
    pub last_tag: u64,
    pub is_waiting_for_network: bool,
    pub late_count: usize,
    pub is_suspended: bool,
    /// The last period in which the flow was counted as a sender.
    pub counted_period: Option<u64>,
    /// In ascending order of their request ids.
    pub transfers: VecDeque<Transfer<T>>,
}

pub(super) struct Transfer<T> {
    pub request_id: u64,
    pub charge: Charge,
    pub state: State<T>,
}

/// What a transfer counts against.
#[derive(Clone, Copy)]
pub(super) struct Charge {
    pub byte_count: usize,
    pub leaf: Leaf,
    pub disk_index: usize,
}

pub(super) enum State<T> {
    Waiting { tag: u64, item: T },
    Granted(Grant),
    Delivered,
}

#[derive(Clone, Copy)]
pub(super) struct Grant {
    pub grant_time: Duration,
    pub start_time: Option<Duration>,
    pub progress_time: Duration,
    pub has_loss: bool,
}

impl<T> Flow<T> {
    pub fn new(class: TrafficClass, host_id: u64) -> Self {
        Self {
            class,
            host_id,
            leaf: None,
            last_tag: 0,
            is_waiting_for_network: false,
            late_count: 0,
            is_suspended: false,
            counted_period: None,
            transfers: VecDeque::new(),
        }
    }

    /// The waiting transfers of a blocked flow are in no queue.
    pub fn is_blocked(&self) -> bool {
        self.late_count > 0 || self.is_suspended
    }

    pub fn has_leaf(&self, leaf: Leaf) -> bool {
        self.leaf.is_some_and(|(_, own_leaf)| own_leaf == leaf)
    }

    /// Returns the index of a transfer, or else the one at which to insert it.
    pub fn search_transfer(&self, request_id: u64) -> Result<usize, usize> {
        self.transfers.binary_search_by_key(&request_id, |transfer| transfer.request_id)
    }

    pub fn find_transfer(&mut self, request_id: u64) -> Option<&mut Transfer<T>> {
        self.search_transfer(request_id).ok().map(|index| &mut self.transfers[index])
    }

    pub fn take_transfer(&mut self, request_id: u64) -> Option<Transfer<T>> {
        let transfer = self.transfers.remove(self.search_transfer(request_id).ok()?);
        if self.transfers.is_empty() {
            self.transfers.shrink_to(IDLE_TRANSFER_CAPACITY);
        }
        transfer
    }
}
