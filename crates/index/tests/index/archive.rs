//! Random histories of values in whole stripes. An index that archives them must behave like one that does not, which
//! `properties` compares with the model.

use std::collections::BTreeSet;
use std::fmt::Debug;

use bytes::Bytes;
use epochstore_fuzzing::damage_bytes;
use epochstore_index::{ArchiveCursor, ArchiveStep, GroupIndex, HolderChange, StripeCursor, Swap};
use epochstore_protocol::*;
use rand::prelude::*;

use crate::fixtures::*;

const OBJECTS: [ObjectId; 2] = [ObjectId(0), ObjectId(u128::MAX)];
const DKEYS: [&str; 2] = ["a", "ab"];
const AKEY_LENGTHS: [usize; 6] = [1, 2, 8, 9, 16, 17];

struct Simulation {
    rng: StdRng,
    /// Its index never archives.
    plain: Driver,
    archiving: GroupIndex,
    cursor: ArchiveCursor,
    /// Planned, and perhaps applied.
    steps: Vec<ArchiveStep>,
    swaps: Vec<Swap>,
    /// What each index has freed since their retention last finished.
    freed: [BTreeSet<StripeId>; 2],
    /// The position of a scan, and the stripes that it has yet to return.
    scan: (StripeCursor, BTreeSet<StripeId>),
    archived_step_count: usize,
    redundancy: Redundancy,
}

fn list_keys() -> Vec<ValueKey> {
    let akeys = AKEY_LENGTHS.map(|length| [0, 1, 7, 255].map(|last| [vec![0; length - 1], vec![last]].concat()));
    let keys = itertools::iproduct!(OBJECTS, DKEYS, akeys.concat().into_iter().chain([Vec::new()]));
    keys.map(|(object, dkey, akey)| ValueKey { object, dkey: dkey.into(), akey: akey.into() }).collect()
}

fn list_all_stripes(index: &GroupIndex) -> Vec<StripeLocation> {
    let (mut stripes, mut cursor) = (Vec::new(), Some(StripeCursor::default()));
    while let Some(start) = cursor {
        let page = index.list_stripes(CONTAINER, start, 50, |_| true);
        stripes.extend(page.stripes);
        cursor = page.cursor;
    }
    stripes.sort_by_key(|stripe| stripe.id);
    stripes
}

impl Simulation {
    fn run(seed: u64, step_count: usize) -> Self {
        Self::run_with_redundancy(seed, step_count, Redundancy::DEFAULT)
    }

    fn run_with_redundancy(seed: u64, step_count: usize, redundancy: Redundancy) -> Self {
        println!("seed={seed}");
        set_thread_thresholds((!seed.is_multiple_of(3)).then(|| TinyThresholds::new(seed)));
        let (plain, archiving, cursor, steps, swaps, freed, scan, archived_step_count) = Default::default();
        let rng = StdRng::seed_from_u64(seed);
        let mut simulation =
            Self { rng, plain, archiving, cursor, steps, swaps, freed, scan, archived_step_count, redundancy };
        (0..step_count).for_each(|_| simulation.run_step());
        simulation
    }

    fn run_step(&mut self) {
        match self.rng.random_range(0..100) {
            0..10 => self.write_checkpoint(),
            10..12 => self.roll_back(),
            12..20 => self.change_retention(),
            20..28 => _ = self.run_retention_step(),
            28..48 => self.archive_values(),
            48..58 => self.plan_swap(),
            58..66 => self.apply_random_swap(),
            66..72 => self.relocate_fragment(),
            72..84 => self.continue_scan(),
            84..87 => self.restore_image(),
            87..89 => self.compare_stripes(),
            _ => self.compare_reads(),
        }
        self.archived_step_count += usize::from(self.archiving.sum_archive_bytes() > 0);
    }

    fn call_both<T: PartialEq + Debug>(&mut self, call: impl FnMut(&mut GroupIndex) -> T) -> T {
        let [expected, actual] = [&mut self.plain.index, &mut self.archiving].map(call);
        assert_eq!(actual, expected);
        actual
    }

    fn apply_to_both(&mut self, mut call: impl FnMut(&mut GroupIndex) -> Vec<StripeLocation>) {
        for (index, freed) in [&mut self.plain.index, &mut self.archiving].into_iter().zip(&mut self.freed) {
            freed.extend(call(index).iter().map(|stripe| stripe.id));
        }
    }

    fn commit_mutation(&mut self, stripes: Vec<NewStripe>, mutation: Mutation) {
        let update = make_update(CommitPart { group: GroupId(0), stripes, writes: vec![vec![mutation]] });
        self.plain.last_epoch = self.plain.last_epoch.add_ticks(1);
        let epoch = self.plain.last_epoch;
        self.apply_to_both(|index| index.apply_update(&update, epoch));
    }

    fn write_checkpoint(&mut self) {
        let mut keys = list_keys();
        let ValueKey { object, dkey, .. } = keys.choose(&mut self.rng).unwrap().clone();
        keys.retain(|key| (key.object, &key.dkey) == (object, &dkey) && self.rng.random_bool(0.8));
        keys.shuffle(&mut self.rng);
        for (index, key) in keys.iter().cloned().enumerate() {
            let stripes = Vec::from_iter((0..self.rng.random_range(1..=2)).map(|_| self.draw_new_stripe()));
            let mut slices = Vec::from_iter(stripes.iter().map(|NewStripe { id, shape, .. }| StripeSlice {
                stripe: *id,
                range: Span::from_bounds(self.rng.random_bool(0.05).into(), shape.payload_bytes),
            }));
            slices.shuffle(&mut self.rng);
            let value = Value { data: ValueData::Striped(slices), checksum: self.rng.random() };
            self.commit_mutation(stripes, Mutation::PutValue { key, value });
            if self.rng.random_bool(if index + 1 == keys.len() { 0.9 } else { 0.03 }) {
                self.plain.retention.pins.push(self.plain.last_epoch);
            }
        }
        let punches = [
            Mutation::PunchObject(object),
            Mutation::PunchDkey { object, dkey },
            Mutation::PunchValue(keys[0].clone()),
        ];
        let punch = punches.choose(&mut self.rng).unwrap().clone();
        self.commit_mutation(Vec::new(), punch);
    }

    fn roll_back(&mut self) {
        let (object, epoch) = (OBJECTS.get(self.rng.random_range(0..3)).copied(), self.draw_readable_epoch());
        self.commit_mutation(Vec::new(), Mutation::Rollback { object, epoch });
    }

    fn change_retention(&mut self) {
        let Retention { horizon, mut pins, .. } = self.plain.retention.clone();
        pins.retain(|_| self.rng.random_bool(0.85));
        let horizon = horizon.max(Epoch(self.plain.last_epoch.0.saturating_sub(self.rng.random_range(0..2))));
        self.plain.set_retention(horizon, &pins);
    }

    /// Returns whether either index had a step.
    fn run_retention_step(&mut self) -> bool {
        let (retention, redundancy, mut has_step) = (self.plain.retention.clone(), self.redundancy, false);
        self.apply_to_both(|index| {
            let step = index.plan_retention(CONTAINER, &retention, redundancy);
            has_step |= step.is_some();
            step.map_or_else(Vec::new, |step| index.apply_retention(&step))
        });
        has_step
    }

    /// A step can be stale, or a duplicate.
    fn archive_values(&mut self) {
        for _ in 0..self.rng.random_range(1..10) {
            self.steps.extend(self.archiving.plan_archiving(CONTAINER, &mut self.cursor));
            let step = if self.rng.random_bool(0.8) { self.steps.last() } else { self.steps.choose(&mut self.rng) };
            step.inspect(|step| self.archiving.apply_archiving(&decode(&encode(step)).unwrap()));
        }
    }

    fn plan_swap(&mut self) {
        let Some(stripe) = self.draw_common_stripe() else { return };
        let data_count = *[1, 16].choose(&mut self.rng).unwrap();
        let plan = self.call_both(|index| index.plan_stripe_rewrite(CONTAINER, stripe.id, data_count));
        self.swaps.push(self.plain.make_swap(plan.unwrap().unwrap()));
    }

    fn apply_random_swap(&mut self) {
        if let Some(swap) = self.swaps.iter().rev().take(8).choose(&mut self.rng).cloned() {
            self.apply_to_both(|index| index.apply_swap(&swap));
        }
    }

    fn relocate_fragment(&mut self) {
        let Some(stripe) = self.draw_common_stripe() else { return };
        let (fragment, new_holder) =
            (FragmentId { stripe: stripe.id, index: 1 }, ServerId(self.rng.random_range(16..22)));
        let old_holder = stripe.holders[self.rng.random_range(1..3)];
        let change = HolderChange { container: CONTAINER, fragment, old_holder, new_holder };
        let is_moved = self.call_both(|index| index.apply_relocation(&change));
        assert_eq!(self.archiving.is_copy_referenced(CONTAINER, fragment, new_holder), is_moved);
        let stripes = vec![NewStripe { id: stripe.id, ..make_stripe(0, 1) }];
        let repeat = make_update(CommitPart { group: GroupId(0), stripes, writes: vec![Vec::new()] });
        self.call_both(|index| index.check_update(&repeat, None)).unwrap_err();
    }

    fn continue_scan(&mut self) {
        for _ in 0..10 {
            let page = self.archiving.list_stripes(CONTAINER, self.scan.0, 10, |_| true);
            page.stripes.iter().for_each(|stripe| _ = self.scan.1.remove(&stripe.id));
            self.scan.0 = page.cursor.unwrap_or_default();
            if page.cursor.is_none() {
                assert_eq!(self.scan.1.iter().find_map(|&id| self.archiving.get_stripe(CONTAINER, id)), None);
                self.scan.1 = list_all_stripes(&self.archiving).iter().map(|stripe| stripe.id).collect();
            }
        }
    }

    fn restore_image(&mut self) {
        let (image, chunk_bytes, mut chunks) =
            (self.archiving.encode(), 1 << self.rng.random_range(6..20), Rope::default());
        while chunks.get_length() < image.get_length() {
            chunks.push_part(image.read_chunk(chunks.get_length(), chunk_bytes));
        }
        let restored = GroupIndex::decode(chunks).unwrap();
        let describe_index =
            |index: &GroupIndex| (index.get_memory_bytes(), index.get_usage(CONTAINER, None), index.encode());
        assert!(describe_index(&restored) == describe_index(&self.archiving));
        self.archiving = restored;
    }

    /// The indexes free unreadable stripes in different steps, so this finishes their retention first.
    fn compare_stripes(&mut self) {
        while self.run_retention_step() {}
        let [expected, actual] = std::mem::take(&mut self.freed);
        assert_eq!(actual, expected);
        let stripes = self.call_both(|index| list_all_stripes(index));
        assert_eq!(
            self.archiving.iter_holder_lists().map(|(_, list)| list.stripe_count).sum::<u64>(),
            stripes.len() as u64
        );
        self.call_both(|index| {
            let usage = index.get_usage(CONTAINER, None);
            (usage.stripe_count, usage.live_bytes, usage.stored_bytes)
        });
    }

    fn compare_reads(&mut self) {
        let mut epochs = [self.draw_readable_epoch(), self.draw_readable_epoch()];
        epochs.sort();
        let ([base, epoch], keys) = (epochs, list_keys());
        let ValueKey { object, dkey, akey } = keys.choose(&mut self.rng).unwrap().clone();
        let (dkey_prefix, after) = (Bytes::from(*DKEYS.choose(&mut self.rng).unwrap()), Some((dkey, akey)));
        let listing = Query::ListKeys { object, dkey_prefix, after: after.filter(|_| self.rng.random()) };
        let mut queries =
            vec![Query::Values([&keys[..], &keys[..9]].concat()), listing, Query::Changes { base, cursor: None }];
        while let Some(query) = queries.pop() {
            let [expected, actual] =
                [&self.plain.index, &self.archiving].map(|index| index.run_query(CONTAINER, &query, epoch).unwrap());
            match (expected, actual) {
                // A cursor names the next key that is examined, whether or not it has changed.
                (QueryResult::Changes { changes: expected, .. }, QueryResult::Changes { changes, cursor }) => {
                    assert_eq!(changes, expected);
                    queries.extend(cursor.is_some().then_some(Query::Changes { base, cursor }));
                }
                (expected, actual) => assert_eq!(actual, expected),
            }
        }
    }

    fn draw_new_stripe(&mut self) -> NewStripe {
        self.plain.last_sequence += 1;
        let mut stripe =
            make_stripe(self.plain.last_sequence, *[MIB, MIB, 100 * KIB + 1].choose(&mut self.rng).unwrap());
        stripe.shape = self.redundancy.limit_width(stripe.receipts.len()).create_shape(stripe.shape.payload_bytes);
        stripe.id.generation.0 += stripe.id.sequence / 20;
        stripe.id.client = *[0, 5, u64::MAX].choose(&mut self.rng).unwrap();
        stripe
    }

    fn draw_common_stripe(&mut self) -> Option<StripeLocation> {
        let stripe = list_all_stripes(&self.plain.index).choose(&mut self.rng)?.clone();
        self.archiving.get_stripe(CONTAINER, stripe.id).inspect(|actual| assert_eq!(*actual, stripe))
    }

    fn draw_readable_epoch(&mut self) -> Epoch {
        let Retention { horizon, pins, .. } = &self.plain.retention;
        *pins.iter().chain([horizon, &self.plain.last_epoch]).choose(&mut self.rng).unwrap()
    }
}

#[test]
fn archiving_changes_no_result_and_leaks_nothing() {
    let (seed_count, mut archived_step_count) = (crate::properties::get_seed_count() / 3, 0);
    for seed in 0..seed_count {
        let mut simulation = Simulation::run(seed, 300);
        for object in OBJECTS {
            simulation.commit_mutation(Vec::new(), Mutation::PunchObject(object));
        }
        simulation.plain.set_retention(simulation.plain.last_epoch, &[]);
        simulation.compare_stripes();
        let expected = ContainerUsage { container: CONTAINER, ..Default::default() };
        assert_eq!(simulation.archiving.get_usage(CONTAINER, None), expected);
        simulation.call_both(|index| index.get_memory_bytes());
        archived_step_count += simulation.archived_step_count as u64;
    }
    assert!(archived_step_count > seed_count * 150, "only {archived_step_count} steps had an archive");
}

#[test]
fn a_damaged_archive_never_causes_a_panic() {
    let mut accepted_count = 0;
    for seed in 0..crate::properties::get_seed_count() / 10 {
        let Simulation { mut rng, plain, archiving, steps, .. } = Simulation::run(seed, 60);
        let image = archiving.encode().into_bytes();
        // The archive is at the end.
        let (intact, archive) = image.split_at(image.len().saturating_sub(archiving.sum_archive_bytes() / 2 + 8));
        for _ in 0..60 {
            let damaged = Bytes::from([intact, &damage_bytes(archive.to_vec(), &mut rng)].concat());
            let Ok(index) = GroupIndex::decode(damaged.into()) else { continue };
            accepted_count += 1;
            let mut driver = Driver { index, ..plain.clone() };
            let base = driver.retention.pins.choose(&mut rng).copied().unwrap_or(driver.last_epoch);
            let _ = driver.index.run_query(CONTAINER, &Query::Values(list_keys()), base);
            let _ = driver.index.run_query(CONTAINER, &Query::Changes { base, cursor: None }, driver.last_epoch);
            for stripe in list_all_stripes(&driver.index).choose_multiple(&mut rng, 10) {
                if let Ok(Some(plan)) = driver.index.plan_stripe_rewrite(CONTAINER, stripe.id, 1) {
                    let swap = driver.make_swap(plan);
                    driver.index.apply_swap(&swap);
                }
            }
            steps.iter().for_each(|step| driver.index.apply_archiving(step));
            driver.commit(&make_metadata_update(vec![Mutation::Rollback { object: None, epoch: base }]));
            driver.set_retention(driver.last_epoch, &[]);
            (0..100).for_each(|_| _ = driver.run_aggregation_step(&mut AggregationTotals::default()));
        }
    }
    assert!(accepted_count > 0);
}

/// The swaps add stripes with two parities, which can have the same holders.
#[test]
fn archived_stripes_keep_three_parities() {
    let simulations = (0..10).map(|seed| Simulation::run_with_redundancy(seed, 300, Redundancy::new(15, 3)));
    let archived_step_count: usize = simulations.map(|simulation| simulation.archived_step_count).sum();
    assert!(archived_step_count > 300, "only {archived_step_count} steps had an archive");
}

#[test]
fn a_scan_ends_although_values_leave_the_archive_before_every_page() {
    let mut simulation = Simulation::run(0, 0);
    (0..10).for_each(|_| simulation.write_checkpoint());
    let Simulation { mut plain, mut cursor, .. } = simulation;
    plain.aggregate(&plain.retention.pins.clone());
    while let Some(step) = plain.index.plan_archiving(CONTAINER, &mut cursor) {
        plain.index.apply_archiving(&step);
    }
    let (mut stripes, mut position, mut page_count) =
        (list_all_stripes(&plain.index), Some(StripeCursor::default()), 0);
    while let Some(start) = position {
        let entry_count = plain.index.count_entries();
        while plain.index.count_entries() == entry_count {
            let plan = plain.index.plan_stripe_rewrite(CONTAINER, stripes.pop().unwrap().id, 16);
            let swap = plain.make_swap(plan.unwrap().unwrap());
            plain.index.apply_swap(&swap);
        }
        (position, page_count) = (plain.index.list_stripes(CONTAINER, start, 40, |_| true).cursor, page_count + 1);
    }
    assert!((3..20).contains(&page_count), "page_count={page_count}");
}

#[test]
fn narrow_values_are_widened_and_archived_after_the_width_grows() {
    for is_archived_early in [true, false] {
        let (mut driver, mut cursor) = (Driver { last_sequence: 100, ..Driver::default() }, ArchiveCursor::default());
        for sequence in 0..100 {
            let mut stripe = make_stripe(sequence, 256 * KIB);
            stripe.shape.data_count = 1;
            stripe.receipts.truncate(3);
            let key = ValueKey { object: OBJECT, dkey: "a".into(), akey: sequence.to_string().into() };
            let data =
                ValueData::Striped(vec![StripeSlice { stripe: stripe.id, range: Span::from_bounds(0, 256 * KIB) }]);
            let writes = vec![vec![Mutation::PutValue { key, value: Value { data, checksum: 0 } }]];
            driver.commit(&make_update(CommitPart { group: GroupId(0), stripes: vec![stripe], writes }));
        }
        let pin = driver.last_epoch;
        let horizon = driver.commit(&make_metadata_update(vec![Mutation::PunchObject(OBJECT)]));
        driver.set_retention(horizon, &[pin]);
        while let Some(step) = driver.index.plan_retention(CONTAINER, &driver.retention, Redundancy::new(1, 2)) {
            driver.index.apply_retention(&step);
        }
        let mut archive_values = |index: &mut GroupIndex| {
            while let Some(step) = index.plan_archiving(CONTAINER, &mut cursor) {
                index.apply_archiving(&step);
            }
        };
        if is_archived_early {
            archive_values(&mut driver.index);
            assert_eq!(driver.index.count_entries(), 0);
        }
        while driver.run_aggregation_step(&mut AggregationTotals::default()) {
            archive_values(&mut driver.index);
        }
        let usage = driver.get_usage();
        assert_eq!((usage.live_bytes, usage.pending_aggregation_epoch), (25 << 20, None));
        assert!(usage.stored_bytes < usage.live_bytes * 122 / 100, "{usage:?}");
        assert_eq!(driver.index.count_entries(), 0);
    }
}
