//! Inspects the messages of production sessions: adds the markers of writes, checks I7, and counts rare retries.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use epochstore_placement::Placement;
use epochstore_protocol::{
    Commit, CommitId, Epoch, Error, FragmentId, FragmentRequest, GroupId, GroupReply, GroupRequest, MapVersion,
    Mutation, ObjectId, Request, Result, ServerId, StripeId, StripeScope, StripeShape, compute_crc32c, encode,
};
use epochstore_stripe::verify_fragment;
use epochstore_transport::Reply;

use super::data::{WriteId, build_empty_put, get_marker_key, parse_tag};
use super::process::Process;
use super::world::World;
use crate::CONTAINER;

/// The process, object, chunk and byte count of a write. A tag would keep the session from packing the write.
pub(super) type WriteSignature = (u64, ObjectId, u64, u64);

/// The active reads of one process. Their messages can be attributed only while `has_overlapped` is false.
#[derive(Default)]
struct ActiveReads {
    count: usize,
    has_overlapped: bool,
    is_overtaken: bool,
    is_lookup_repeated: bool,
}

#[derive(Default)]
pub(super) struct Observer {
    active_reads: BTreeMap<u64, ActiveReads>,
    /// The pending writes that have no tag.
    pub untagged_writes: BTreeMap<WriteSignature, WriteId>,
    /// The epochs at which the workload has asked to read.
    pub requested_epochs: BTreeSet<Epoch>,
    /// How often each commit was sent, and with which stripes the last time.
    commits: BTreeMap<CommitId, (usize, Vec<StripeId>)>,
    shapes: BTreeMap<StripeId, StripeShape>,
    /// The latest stripe of each process, scope and payload size.
    latest_stripes: BTreeMap<(u64, StripeScope, u32), StripeId>,
    /// The first destination of each fragment under the latest map.
    destinations: BTreeMap<FragmentId, (MapVersion, ServerId)>,
    /// The further destinations under one map.
    substitutions: BTreeSet<(FragmentId, ServerId)>,
    committed_stripes: BTreeSet<StripeId>,
    /// The group and the old holder of each relocation that a leader has requested.
    pub relocation_sources: Vec<(GroupId, ServerId)>,
    /// A checksum of all requests, with their senders, payloads and times.
    pub trace_checksum: u32,
}

impl Observer {
    pub fn begin_read(&mut self, process: u64) {
        let reads = self.active_reads.entry(process).or_default();
        *reads = ActiveReads { count: reads.count + 1, has_overlapped: reads.count > 0, ..ActiveReads::default() };
    }

    /// Returns whether the read is known to have repeated its lookup after a delete had overtaken it.
    pub fn finish_read(&mut self, process: u64) -> bool {
        let reads = self.active_reads.entry(process).or_default();
        reads.count -= 1;
        reads.is_lookup_repeated && !reads.has_overlapped
    }

    /// Handles a request as it leaves `process`.
    pub fn observe_request(&mut self, world: &World, process: u64, request: &mut Request, payload: &Bytes) {
        let entry = (self.trace_checksum, world.get_time(), process, &*request, compute_crc32c(payload));
        self.trace_checksum = compute_crc32c(&encode(&entry));
        match request {
            Request::Group { request: GroupRequest::Commit(commit), .. } => self.observe_commit(world, process, commit),
            Request::Fragment { scope, request: FragmentRequest::Store(copy, _), .. } => {
                self.observe_store(world, process, *scope, copy.fragment, payload);
            }
            Request::Group { request: GroupRequest::Read { container: CONTAINER, .. }, .. } => {
                self.active_reads.entry(process).and_modify(|reads| reads.is_lookup_repeated = reads.is_overtaken);
            }
            _ => {}
        }
    }

    /// Notes the `server` to which `request` goes.
    pub fn observe_destination(&mut self, world: &World, server: ServerId, request: &Request) {
        let &Request::Fragment { map_version, request: FragmentRequest::Store(copy, _), .. } = request else { return };
        let first = self.destinations.entry(copy.fragment).or_insert((map_version, server));
        if first.0 != map_version {
            *first = (map_version, server);
        } else if first.1 != server && copy.generation == copy.fragment.stripe.generation {
            self.substitutions.insert((copy.fragment, server));
            world.count_event("overdue fragment sent to a second server");
        }
    }

    /// Handles a reply as it leaves its server.
    pub fn observe_reply(&mut self, world: &World, process: &Process, request: &Request, result: &Result<Reply>) {
        let fragment = match request {
            Request::Fragment { request: FragmentRequest::Fetch { fragment, .. }, .. } => Some(*fragment),
            Request::Fragment { request: FragmentRequest::Gather(gather), .. } => Some(gather.fragment),
            _ => None,
        };
        let is_parity = |fragment: FragmentId| (2..=fragment.index).contains(&self.shapes[&fragment.stripe].data_count);
        let is_freed = |fragment: FragmentId| world.get_cluster().freed_stripes.contains(&fragment.stripe);
        let event = match (request, result) {
            _ if process.server.is_some() => return,
            (_, Ok(_)) if fragment.is_some_and(is_parity) => "degraded read",
            (_, Err(Error::FragmentNotFound)) if fragment.is_some_and(is_freed) => {
                self.active_reads.entry(process.id).and_modify(|reads| reads.is_overtaken = true);
                "lookup overtaken by a delete"
            }
            (
                Request::Group { request: GroupRequest::Read { container: CONTAINER, .. }, .. },
                Err(Error::EpochReclaimed { epoch, .. }),
            ) if !self.requested_epochs.contains(epoch) => "latest read restarted above the horizon",
            _ => return,
        };
        world.count_event(event);
    }

    /// Checks the `result` of a commit with a stale receipt. A commit that was sent twice may have had valid ones too.
    pub fn verify_stale_commit(&self, world: &World, id: CommitId, result: &Result<GroupReply>) {
        match result {
            _ if self.commits[&id].0 > 1 => {}
            Ok(reply) => world.report_violation(format!("I7: commit {id} has a stale receipt, but got {reply:?}")),
            Err(Error::StaleMap { .. }) => world.count_event("stale receipt refused"),
            Err(_) => {}
        }
    }

    fn observe_store(&mut self, world: &World, process: u64, scope: StripeScope, fragment: FragmentId, bytes: &[u8]) {
        if self.shapes.contains_key(&fragment.stripe) {
            return;
        }
        let shape = verify_fragment(fragment, bytes).expect("a session sends valid fragments");
        if shape.parity_count != 2 + u8::from(world.parameters.has_three_parities) {
            world.report_violation(format!(
                "I2: stripe {} with {shape:?} lacks its container's parity count",
                fragment.stripe
            ));
        }
        self.shapes.insert(fragment.stripe, shape);
        if let Some(earlier) = self.latest_stripes.insert((process, scope, shape.payload_bytes), fragment.stripe)
            && world.get_running_process().server.is_none()
            && !self.committed_stripes.contains(&earlier)
            && self.shapes[&earlier].data_count > shape.data_count
        {
            world.count_event("stripe encoded again for a narrower group");
        }
    }

    fn observe_commit(&mut self, world: &World, process: u64, commit: &mut Commit) {
        let stripes: Vec<_> = commit.parts.iter().flat_map(|part| &part.stripes).map(|stripe| stripe.id).collect();
        self.committed_stripes.extend(&stripes);
        for stripe in commit.parts.iter().flat_map(|part| &part.stripes) {
            for (index, receipt) in (0..).zip(&stripe.receipts) {
                if self.substitutions.contains(&(FragmentId { stripe: stripe.id, index }, receipt.server)) {
                    world.count_event("overdue fragment committed on a second server");
                }
            }
        }
        let (send_count, last_stripes) = self.commits.entry(commit.id).or_default();
        if *send_count > 0 {
            world.count_event(if *last_stripes == stripes {
                "commit repeated"
            } else {
                "commit repeated with new stripes"
            });
        }
        (*send_count, *last_stripes) = (*send_count + 1, stripes);
        let write_count = commit.parts[0].writes.len();
        if write_count > 1 {
            world.count_event("packed write");
        }
        for index in 0..write_count {
            let mut mutations = commit.parts.iter().flat_map(|part| &part.writes[index]);
            let tagged_write = mutations.clone().find_map(parse_tag);
            let find_untagged = || mutations.find_map(|mutation| self.find_untagged_write(process, mutation));
            let Some(write) = tagged_write.or_else(find_untagged) else { continue };
            let marker = build_empty_put(get_marker_key(write, commit.id.sequence));
            commit.parts.iter_mut().for_each(|part| part.writes[index].push(marker.clone()));
            let mut history = world.history.borrow_mut();
            let commit_ids = &mut history.get_write(write).commit_ids;
            if !commit_ids.contains(&commit.id) {
                commit_ids.push(commit.id);
                if commit_ids.len() > 1 {
                    world.count_event("commit repeated with a new id");
                }
            }
        }
    }

    fn find_untagged_write(&self, process: u64, mutation: &Mutation) -> Option<WriteId> {
        let Mutation::WriteExtents { object, extents, .. } = mutation else { return None };
        let byte_count = extents.iter().map(|extent| extent.region.bounds.get_byte_count()).sum();
        self.untagged_writes.get(&(process, *object, extents.first()?.region.chunk, byte_count)).copied()
    }
}

/// Returns whether a receipt is from a process that has ended, according to the map under which `commit` is admitted.
pub(super) fn has_stale_receipt(commit: &Commit, placement: &Placement) -> bool {
    let mut receipts = commit.parts.iter().flat_map(|part| &part.stripes).flat_map(|stripe| &stripe.receipts);
    receipts.any(|receipt| placement.get_map().get_instance(receipt.server) > Some(*receipt))
}
