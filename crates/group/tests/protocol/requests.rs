//! The client side of the tests. Each group has one value, `KEY`, and one extent, which every write replaces.

use bytes::Bytes;
use epochstore_protocol::{
    ChunkBox, ChunkRegion, Commit, CommitId, CommitPart, CopyId, Epoch, Extent, FragmentId, Generation, GroupId,
    GroupReply, GroupRequest, Mutation, NewStripe, ObjectId, Query, QueryResult, ReadEpoch, Result, ServerInstance,
    StripeId, StripeShape, Value, ValueData, ValueKey,
};
use epochstore_simulator::{CONTAINER, Cluster};

pub const KEY: ValueKey =
    ValueKey { object: ObjectId(1), dkey: Bytes::from_static(b"d"), akey: Bytes::from_static(b"a") };
pub const ARRAY: ObjectId = ObjectId(2);
pub const FIRST: GroupId = GroupId(0);
pub const SECOND: GroupId = GroupId(1);
pub const LATEST: ReadEpoch = ReadEpoch::Latest { minimum: Epoch::ZERO };
const SHAPE: StripeShape = StripeShape { payload_bytes: 4096, data_count: 1, parity_count: 2 };

/// The epoch and the content of a visible value.
pub type Version = (Epoch, u32);

/// The requests of a client without fragments.
pub trait Requests {
    fn get_generation(&self) -> Generation;
    /// Returns a stripe with receipts from current members.
    fn build_stripe(&mut self, group: GroupId, shape: StripeShape) -> NewStripe;
    /// Returns a commit that writes `content` to `KEY`, and a new stripe to the array, in each of `groups`.
    fn build_commit(&mut self, groups: &[GroupId], content: u32) -> Commit;
    /// Returns a commit that applies `mutation` in each of `groups`.
    fn build_metadata_commit(&mut self, groups: &[GroupId], mutation: &Mutation) -> Commit;
    fn build_commit_from_parts(&mut self, parts: Vec<CommitPart>) -> Commit;
    /// Replaces all receipts with those of current members.
    fn repair_receipts(&self, commit: &mut Commit);
    fn submit_commit(&mut self, commit: &Commit) -> u64;
    fn commit(&mut self, commit: &Commit) -> Result<Epoch>;
    fn write(&mut self, groups: &[GroupId], content: u32) -> Version;
    fn read(&mut self, group: GroupId, epoch: ReadEpoch) -> Result<Option<Version>>;
    /// Returns the (garbage, undecided) counts for the first holder's copy of `stripe`.
    fn classify_copy(&mut self, group: GroupId, stripe: &NewStripe) -> (usize, usize);
}

impl Requests for Cluster {
    fn get_generation(&self) -> Generation {
        Epoch::from_unix_time(self.get_unix_time()).to_generation()
    }

    fn build_stripe(&mut self, group: GroupId, shape: StripeShape) -> NewStripe {
        let sequence = self.create_token() as u32;
        let id = StripeId { generation: self.get_generation(), client: 1, sequence };
        let holders = self.placement.get_layout(group).choose_holders(id, shape.get_width());
        NewStripe { id, shape, receipts: holders.map(|holder| self.get_instance(holder)).collect() }
    }

    fn build_commit(&mut self, groups: &[GroupId], content: u32) -> Commit {
        let parts = groups.iter().map(|&group| {
            let stripe = self.build_stripe(group, SHAPE);
            let region = ChunkRegion { chunk: 0, bounds: ChunkBox::from_byte_range(0, SHAPE.payload_bytes) };
            let extents = vec![Extent::new(CONTAINER, ARRAY, region, stripe.id, 0)];
            let value = Value { data: ValueData::Inline(Bytes::copy_from_slice(&content.to_le_bytes())), checksum: 0 };
            let write = vec![
                Mutation::PutValue { key: KEY, value },
                Mutation::WriteExtents { object: ARRAY, validated_epoch: Epoch::ZERO, extents },
            ];
            CommitPart { group, stripes: vec![stripe], writes: vec![write] }
        });
        let parts = parts.collect();
        self.build_commit_from_parts(parts)
    }

    fn build_metadata_commit(&mut self, groups: &[GroupId], mutation: &Mutation) -> Commit {
        let build_part = |&group| CommitPart { group, stripes: Vec::new(), writes: vec![vec![mutation.clone()]] };
        self.build_commit_from_parts(groups.iter().map(build_part).collect())
    }

    fn build_commit_from_parts(&mut self, parts: Vec<CommitPart>) -> Commit {
        let sequence = self.create_token() as u32;
        let id = CommitId { generation: self.get_generation(), client: 1, sequence };
        Commit { id, completed_below: 0, container: CONTAINER, minimum_epoch: Epoch::ZERO, fence_token: None, parts }
    }

    fn repair_receipts(&self, commit: &mut Commit) {
        for part in &mut commit.parts {
            for stripe in &mut part.stripes {
                let holders = self.placement.get_layout(part.group).choose_holders(stripe.id, stripe.shape.get_width());
                stripe.receipts = holders.map(|holder| self.get_instance(holder)).collect();
            }
        }
    }

    fn submit_commit(&mut self, commit: &Commit) -> u64 {
        self.submit_request(commit.parts[0].group, GroupRequest::Commit(commit.clone()))
    }

    fn commit(&mut self, commit: &Commit) -> Result<Epoch> {
        let token = self.submit_commit(commit);
        self.wait_for_reply(token).map(get_epoch)
    }

    #[track_caller]
    fn write(&mut self, groups: &[GroupId], content: u32) -> Version {
        let commit = self.build_commit(groups, content);
        (self.commit(&commit).unwrap(), content)
    }

    fn read(&mut self, group: GroupId, epoch: ReadEpoch) -> Result<Option<Version>> {
        self.call_group(group, build_read(epoch)).map(|reply| get_version(&reply))
    }

    fn classify_copy(&mut self, group: GroupId, stripe: &NewStripe) -> (usize, usize) {
        let copies =
            vec![CopyId { fragment: FragmentId { stripe: stripe.id, index: 0 }, generation: stripe.id.generation }];
        let holder: ServerInstance = stripe.receipts[0];
        match self.call_group(group, GroupRequest::FindGarbage { container: CONTAINER, holder, copies }).unwrap() {
            GroupReply::Garbage { garbage, undecided } => (garbage.len(), undecided.len()),
            reply => panic!("expected a classification, got {reply:?}"),
        }
    }
}

pub fn build_read(epoch: ReadEpoch) -> GroupRequest {
    GroupRequest::Read { container: CONTAINER, epoch, query: Query::Values(vec![KEY]) }
}

pub fn get_epoch(reply: GroupReply) -> Epoch {
    match reply {
        GroupReply::Epoch(epoch) | GroupReply::Read { epoch, .. } => epoch,
        _ => {
            panic!("expected an epoch, got {reply:?}")
        }
    }
}

pub fn get_version(reply: &GroupReply) -> Option<Version> {
    let GroupReply::Read { result: QueryResult::Values { values, .. }, .. } = reply else {
        panic!("expected values, got {reply:?}");
    };
    let version = values[0].as_ref()?;
    let ValueData::Inline(bytes) = &version.value.data else { panic!("expected an inline value, got {version:?}") };
    Some((version.epoch, u32::from_le_bytes(bytes[..].try_into().unwrap())))
}

/// Makes a receipt of one part name an earlier incarnation.
pub fn invalidate_receipt(commit: &mut Commit, part_index: usize) {
    commit.parts[part_index].stripes[0].receipts[0].incarnation.0 -= 1;
}
