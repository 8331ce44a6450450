//! Builders of commits, and a driver that plays the part of the group log. The benchmark example uses them too.

use epochstore_index::{GroupIndex, IndexUpdate, RewritePlan, Swap};
use epochstore_protocol::*;

pub const CONTAINER: ContainerId = ContainerId(1);
pub const OBJECT: ObjectId = ObjectId(7);
pub const KIB: u32 = 1 << 10;
pub const MIB: u32 = 1 << 20;

pub fn make_epoch(tick_count: u32) -> Epoch {
    Epoch::ZERO.add_ticks(tick_count)
}

/// `spans` are (start, length) pairs.
pub fn make_region(chunk: u64, spans: &[(u32, u32)]) -> ChunkRegion {
    ChunkRegion { chunk, bounds: ChunkBox(spans.iter().map(|&(start, length)| Span { start, length }).collect()) }
}

/// Returns a stripe with fragments of at least 4 KiB if possible, whose holders rotate over 18 servers.
pub fn make_stripe(sequence: u32, payload_bytes: u32) -> NewStripe {
    let shape =
        StripeShape { payload_bytes, data_count: (payload_bytes / (4 * KIB)).clamp(1, 16) as u8, parity_count: 2 };
    let make_receipt =
        |index| ServerInstance { server: ServerId((sequence + index) % 18), incarnation: Incarnation(1) };
    let receipts = (0..shape.get_width() as u32).map(make_receipt).collect();
    NewStripe { id: StripeId { generation: Generation(1), client: 1, sequence }, shape, receipts }
}

/// Returns a part that writes `regions` to one stripe.
pub fn make_write(sequence: u32, object: ObjectId, regions: &[ChunkRegion]) -> CommitPart {
    let stripe = make_stripe(sequence, regions.iter().map(|region| region.bounds.get_byte_count() as u32).sum());
    let mut end = 0;
    let extents = regions.iter().map(|region| {
        let offset = end;
        end += region.bounds.get_byte_count() as u32;
        Extent::new(CONTAINER, object, region.clone(), stripe.id, offset)
    });
    let mutation = Mutation::WriteExtents { object, validated_epoch: Epoch::ZERO, extents: extents.collect() };
    CommitPart { group: GroupId(0), stripes: vec![stripe], writes: vec![vec![mutation]] }
}

pub fn make_update(part: CommitPart) -> IndexUpdate {
    IndexUpdate::new(CONTAINER, part).unwrap()
}

pub fn make_metadata_update(mutations: Vec<Mutation>) -> IndexUpdate {
    make_update(CommitPart { group: GroupId(0), stripes: Vec::new(), writes: vec![mutations] })
}

/// What [`Driver::aggregate`] did.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct AggregationTotals {
    pub step_count: usize,
    pub plan_count: usize,
    pub copied_bytes: u64,
    pub freed_stripe_count: usize,
}

/// Assigns ascending epochs and stripe ids, and stores no payloads.
#[derive(Clone, Default)]
pub struct Driver {
    pub index: GroupIndex,
    pub last_epoch: Epoch,
    pub last_sequence: u32,
    pub retention: Retention,
}

impl Driver {
    pub fn commit(&mut self, update: &IndexUpdate) -> Epoch {
        self.last_epoch = self.last_epoch.add_ticks(1);
        self.index.apply_update(update, self.last_epoch);
        self.last_epoch
    }

    pub fn write(&mut self, regions: &[ChunkRegion]) -> Epoch {
        self.last_sequence += 1;
        self.commit(&make_update(make_write(self.last_sequence, OBJECT, regions)))
    }

    pub fn find_extents(&self, regions: Vec<ChunkRegion>, epoch: Epoch) -> Result<Vec<VisibleExtent>> {
        match self.index.run_query(CONTAINER, &Query::Extents { object: OBJECT, regions }, epoch)? {
            QueryResult::Extents { extents, .. } => Ok(extents),
            other => panic!("unexpected result {other:?}"),
        }
    }

    pub fn get_usage(&self) -> ContainerUsage {
        self.index.get_usage(CONTAINER, Some(&self.retention))
    }

    pub fn set_retention(&mut self, horizon: Epoch, pins: &[Epoch]) {
        self.retention =
            Retention { version: CatalogVersion(self.retention.version.0 + 1), horizon, pins: pins.to_vec() };
    }

    pub fn make_swap(&mut self, plan: RewritePlan) -> Swap {
        self.last_sequence += 1;
        let stripe = (plan.get_payload_bytes() > 0).then(|| make_stripe(self.last_sequence, plan.get_payload_bytes()));
        plan.into_swap(stripe.as_ref()).unwrap()
    }

    /// Applies one retention step or one rewrite. Returns whether there was one.
    pub fn run_aggregation_step(&mut self, totals: &mut AggregationTotals) -> bool {
        let freed = if let Some(step) = self.index.plan_retention(CONTAINER, &self.retention, Redundancy::DEFAULT) {
            totals.step_count += 1;
            self.index.apply_retention(&step)
        } else if let Some(plan) = self.index.plan_rewrite(CONTAINER).unwrap() {
            totals.plan_count += 1;
            totals.copied_bytes += u64::from(plan.get_payload_bytes());
            let swap = self.make_swap(plan);
            self.index.apply_swap(&swap)
        } else {
            return false;
        };
        totals.freed_stripe_count += freed.len();
        true
    }

    /// Moves the horizon to the last epoch, and aggregates until nothing is left to do.
    pub fn aggregate(&mut self, pins: &[Epoch]) -> AggregationTotals {
        self.set_retention(self.last_epoch, pins);
        let mut totals = AggregationTotals::default();
        while self.run_aggregation_step(&mut totals) {
            assert!(totals.step_count + totals.plan_count < 100_000, "aggregation reaches no fixed point");
        }
        assert_eq!(self.get_usage().pending_aggregation_epoch, None);
        totals
    }
}

/// Returns a range of 1 byte to 16 KiB, log-uniform in length, in a 4 KiB block whose rank has a Zipf distribution with
/// exponent 1. Ranks are scattered over the `block_count` blocks, which must be a power of two.
pub fn draw_zipf_range(rng: &mut impl rand::Rng, block_count: u32) -> ChunkRegion {
    let rank = f64::from(block_count).powf(rng.random()) as u32;
    let start = rank.wrapping_mul(2_654_435_761) % block_count * 4 * KIB + rng.random_range(0..4 * KIB);
    make_region(0, &[(start, f64::from(16 * KIB).powf(rng.random()) as u32)])
}
