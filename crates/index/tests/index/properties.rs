//! Random histories, compared with the model.
//!
//! Every call goes to two indexes, one of which is often replaced by its own decoded checkpoint. They must agree on
//! every result. Payloads are stored by stripe id and deleted when the index frees them, so a stripe that is freed too
//! early fails a read, and one that is never freed fails the end of the run.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

use bytes::Bytes;
use epochstore_fuzzing::damage_bytes;
use epochstore_index::{GroupIndex, IndexUpdate, RewritePlan, Swap};
use epochstore_protocol::*;
use rand::prelude::*;

use crate::fixtures::*;
use crate::model::*;

const OBJECTS: [ObjectId; 3] = [ObjectId(0), ObjectId(1), ObjectId(2)];
const CHUNKS: [u64; 2] = [0, 1 << 50];
const DKEYS: [&str; 3] = ["a", "ab", "b"];
const AKEYS: [&str; 2] = ["", "x"];

struct PendingIntent {
    id: CommitId,
    proposal: Epoch,
    operations: Vec<Operation>,
}

struct Simulation {
    rng: StdRng,
    indexes: [GroupIndex; 2],
    model: Model,
    payloads: BTreeMap<StripeId, Vec<u8>>,
    last_epoch: Epoch,
    /// Epochs between the applied ones, at which an intent can commit late.
    unused_epochs: BTreeSet<Epoch>,
    last_sequence: u32,
    retention: Retention,
    intents: Vec<PendingIntent>,
    /// Swaps that were planned and may have been applied, with their payloads.
    swaps: Vec<(Swap, Vec<u8>)>,
    rewritten_bytes: usize,
}

/// Actions.
impl Simulation {
    fn run(seed: u64, step_count: usize) -> Self {
        let mut simulation = Self {
            rng: StdRng::seed_from_u64(seed),
            indexes: Default::default(),
            model: Model::default(),
            payloads: BTreeMap::new(),
            last_epoch: Epoch::ZERO,
            unused_epochs: BTreeSet::new(),
            last_sequence: 0,
            retention: Retention::default(),
            intents: Vec::new(),
            swaps: Vec::new(),
            rewritten_bytes: 0,
        };
        (0..step_count).for_each(|_| simulation.run_step());
        simulation
    }

    fn run_step(&mut self) {
        match self.rng.random_range(0..100) {
            0..40 => self.commit_update(),
            40..47 => self.hold_intent(),
            47..55 => self.resolve_intent(),
            55..63 => self.change_retention(),
            63..71 => drop(self.run_retention_step()),
            71..79 => drop(self.plan_swap(false)),
            79..82 => drop(self.plan_swap(true)),
            82..90 => self.apply_random_swap(),
            90..94 => self.restore_checkpoint(),
            _ => self.verify_random_epochs(),
        }
    }

    fn call_both<T: PartialEq + Debug>(&mut self, call: impl FnMut(&mut GroupIndex) -> T) -> T {
        let [replayed, restored] = self.indexes.each_mut().map(call);
        assert_eq!(replayed, restored);
        replayed
    }

    fn apply(&mut self, call: impl FnMut(&mut GroupIndex) -> Vec<StripeLocation>) {
        for freed in self.call_both(call) {
            assert!(self.payloads.remove(&freed.id).is_some(), "stripe {} is freed twice", freed.id);
        }
    }

    fn allocate_epoch(&mut self) -> Epoch {
        self.unused_epochs.insert(self.last_epoch.add_ticks(1));
        self.last_epoch = self.last_epoch.add_ticks(2);
        self.last_epoch
    }

    fn commit_update(&mut self) {
        let (update, operations) = self.draw_update();
        let epoch = self.allocate_epoch();
        self.call_both(|index| index.check_update(&update, None)).unwrap();
        self.apply(|index| index.apply_update(&update, epoch));
        self.model.add_operations(epoch, operations);
    }

    fn hold_intent(&mut self) {
        let (update, operations) = self.draw_update();
        let (id, proposal) = (make_commit_id(self.last_sequence), self.allocate_epoch());
        self.call_both(|index| index.hold_intent(id, proposal, update.clone()));
        self.intents.push(PendingIntent { id, proposal, operations });
    }

    fn resolve_intent(&mut self) {
        if self.intents.is_empty() {
            return;
        }
        let PendingIntent { id, proposal, operations } =
            self.intents.swap_remove(self.rng.random_range(0..self.intents.len()));
        if self.rng.random_bool(0.2) {
            return self.apply(|index| index.abort_intent(id));
        }
        self.allocate_epoch();
        let epoch = *self.unused_epochs.range(proposal..).choose(&mut self.rng).unwrap();
        self.unused_epochs.remove(&epoch);
        self.apply(|index| index.commit_intent(id, epoch));
        self.model.add_operations(epoch, operations);
    }

    fn change_retention(&mut self) {
        self.retention.version.0 += 1;
        let Retention { horizon, pins, .. } = &mut self.retention;
        match self.rng.random_range(0..5) {
            0 if !pins.contains(&self.last_epoch) => pins.push(self.last_epoch),
            1 if !pins.is_empty() => drop(pins.remove(self.rng.random_range(0..pins.len()))),
            2 => *horizon = self.last_epoch,
            _ => *horizon = Epoch(self.rng.random_range(horizon.0..=self.last_epoch.0)),
        }
    }

    fn run_retention_step(&mut self) -> bool {
        let retention = self.retention.clone();
        let Some(step) = self.call_both(|index| index.plan_retention(CONTAINER, &retention, Redundancy::DEFAULT))
        else {
            return false;
        };
        self.apply(|index| index.apply_retention(&step));
        true
    }

    fn plan_swap(&mut self, is_forced: bool) -> bool {
        let stripe = self.payloads.keys().copied().choose(&mut self.rng).filter(|_| is_forced);
        let plan = self.call_both(|index| match stripe {
            Some(stripe) => index.plan_stripe_rewrite(CONTAINER, stripe, 1),
            None => index.plan_rewrite(CONTAINER),
        });
        let Some(plan): Option<RewritePlan> = plan.unwrap() else { return false };
        let payload = plan.build_payload(self.read_slices(&Vec::from_iter(plan.iter_slices()), &plan.sources));
        self.rewritten_bytes += payload.len();
        let stripe = (!payload.is_empty()).then(|| self.make_wide_stripe(payload.len()));
        self.swaps.push((decode(&encode(&plan.into_swap(stripe.as_ref()).unwrap())).unwrap(), payload));
        true
    }

    /// The swap can be stale, or a duplicate.
    fn apply_random_swap(&mut self) {
        if let Some((swap, payload)) = self.swaps.iter().rev().take(4).choose(&mut self.rng).cloned() {
            self.apply_swap(&swap, payload);
        }
    }

    fn apply_swap(&mut self, swap: &Swap, payload: Vec<u8>) {
        self.payloads.extend(swap.get_stripe().map(|stripe| (stripe.id, payload)));
        self.apply(|index| index.apply_swap(swap));
    }

    fn restore_checkpoint(&mut self) {
        self.indexes[1] = GroupIndex::decode(self.call_both(|index| index.encode())).unwrap();
        self.call_both(|index| (index.get_memory_bytes(), index.get_inline_bytes(), index.count_entries()));
        self.call_both(|index| index.get_usage(CONTAINER, None));
    }

    fn aggregate_fully(&mut self, pins: Vec<Epoch>) -> ContainerUsage {
        while !self.intents.is_empty() {
            self.resolve_intent();
        }
        self.retention =
            Retention { version: CatalogVersion(self.retention.version.0 + 1), horizon: self.last_epoch, pins };
        for _ in 0..200 {
            while self.run_retention_step() {}
            if !self.plan_swap(false) {
                let usage = self.call_both(|index| index.get_usage(CONTAINER, None));
                assert_eq!((usage.pending_aggregation_epoch, usage.stripe_count), (None, self.payloads.len() as u64));
                assert_eq!(self.call_both(|index| index.get_inline_bytes()), 0);
                return usage;
            }
            let (swap, payload) = self.swaps.pop().unwrap();
            self.apply_swap(&swap, payload);
        }
        panic!("aggregation reaches no fixed point");
    }
}

/// Random inputs.
impl Simulation {
    /// The overhead of 18 fragments makes a few tiny stripes exceed the budget of waste.
    fn make_wide_stripe(&mut self, payload_bytes: usize) -> NewStripe {
        self.last_sequence += 1;
        let mut stripe = make_stripe(self.last_sequence, MIB);
        stripe.shape.payload_bytes = payload_bytes as u32;
        stripe
    }

    fn draw_region(&mut self, object: ObjectId) -> ChunkRegion {
        let mut bounds = get_chunk_box(object);
        let length_divisor = *[1, 2, 8].choose(&mut self.rng).unwrap();
        for span in &mut bounds.0 {
            let length = self.rng.random_range(1..=span.length.div_ceil(length_divisor));
            *span = Span { start: self.rng.random_range(0..=span.length - length), length };
        }
        ChunkRegion { chunk: *CHUNKS.choose(&mut self.rng).unwrap(), bounds }
    }

    /// Sometimes cuts `region` into slices across a random dimension, which aggregation can merge again.
    fn draw_slices(&mut self, region: ChunkRegion) -> Vec<ChunkRegion> {
        if self.rng.random_bool(0.8) {
            return vec![region];
        }
        let dimension = self.rng.random_range(0..region.bounds.0.len());
        let span = region.bounds.0[dimension];
        let make_slice = |start| {
            let mut slice = region.clone();
            slice.bounds.0[dimension] = Span { start, length: 1 };
            slice
        };
        (span.start..span.get_end()).map(make_slice).collect()
    }

    fn draw_key(&mut self, object: ObjectId) -> ValueKey {
        let [dkey, akey] = [&DKEYS[..], &AKEYS].map(|names| Bytes::from(*names.choose(&mut self.rng).unwrap()));
        ValueKey { object, dkey, akey }
    }

    fn draw_readable_epoch(&mut self) -> Epoch {
        match self.retention.pins.choose(&mut self.rng) {
            Some(&pin) if self.rng.random() => pin,
            _ => Epoch(self.rng.random_range(self.retention.horizon.0..=self.last_epoch.0)),
        }
    }

    fn draw_update(&mut self) -> (IndexUpdate, Vec<Operation>) {
        let mut stripe = self.make_wide_stripe(1);
        let (mut payload, mut operations) = (vec![0], Vec::new());
        let mutations =
            (0..self.rng.random_range(1..=3)).map(|_| self.draw_mutation(stripe.id, &mut payload, &mut operations));
        let (mut mutations, mut stripes) = (mutations.collect::<Vec<_>>(), Vec::new());
        if self.rng.random_bool(0.3) && !mutations.iter().any(|mutation| matches!(mutation, Mutation::PutValue { .. }))
        {
            mutations.insert(0, Mutation::AddInlineStripe(InlineStripe::new(stripe.id, payload.into())));
        } else {
            stripe.shape.payload_bytes = payload.len() as u32;
            self.payloads.insert(stripe.id, payload);
            stripes.push(stripe);
        }
        let update = make_update(CommitPart { group: GroupId(0), stripes, writes: vec![mutations] });
        (decode(&encode(&update)).unwrap(), operations)
    }

    fn draw_mutation(&mut self, stripe: StripeId, payload: &mut Vec<u8>, operations: &mut Vec<Operation>) -> Mutation {
        let object = *OBJECTS.choose(&mut self.rng).unwrap();
        let (key, region) = (self.draw_key(object), self.draw_region(object));
        // As in a group, a rollback waits for the intents that can commit at or below its epoch.
        let restored_epoch =
            Some(self.draw_readable_epoch()).filter(|&epoch| self.intents.iter().all(|intent| intent.proposal > epoch));
        match (self.rng.random_range(0..100), restored_epoch) {
            (0..10, _) => {
                operations.extend(list_addresses(object, &region).into_iter().map(Operation::Clear));
                Mutation::PunchExtents { object, regions: vec![region] }
            }
            (10..25, _) => {
                let bytes: Vec<u8> = (0..self.rng.random_range(2..9)).map(|_| self.rng.random()).collect();
                operations.push(Operation::Set(Address::Value(key.clone()), bytes.clone()));
                let (start, end) = (payload.len() as u32, (payload.len() + bytes.len()) as u32);
                let data = if self.rng.random() {
                    payload.extend(bytes);
                    let ranges = [Span::from_bounds(start, start + 1), Span::from_bounds(start + 1, end)];
                    ValueData::Striped(ranges.map(|range| StripeSlice { stripe, range }).into())
                } else {
                    ValueData::Inline(bytes.into())
                };
                Mutation::PutValue { key, value: Value { data, checksum: 0 } }
            }
            (25..29, _) => {
                operations.push(Operation::Clear(Address::Value(key.clone())));
                Mutation::PunchValue(key)
            }
            (29..31, _) => {
                operations.push(Operation::ClearDkey(object, key.dkey.clone()));
                Mutation::PunchDkey { object, dkey: key.dkey }
            }
            (31, _) => {
                operations.push(Operation::ClearObjects(Some(object)));
                Mutation::PunchObject(object)
            }
            (35..37, _) => {
                operations.push(Operation::ClearChunks(object, region.chunk));
                Mutation::PunchChunks { object, first_chunk: region.chunk }
            }
            (32..35, Some(epoch)) => {
                let object = Some(object).filter(|_| self.rng.random_bool(0.7));
                operations.extend(self.model.plan_rollback(object, epoch));
                Mutation::Rollback { object, epoch }
            }
            _ => {
                let regions = [self.draw_slices(region), vec![self.draw_region(object)]].concat();
                let extents = regions.into_iter().map(|region| {
                    let offset = payload.len() as u32;
                    for address in list_addresses(object, &region) {
                        payload.push(self.rng.random());
                        operations.push(Operation::Set(address, payload[payload.len() - 1..].to_vec()));
                    }
                    Extent::new(CONTAINER, object, region, stripe, offset)
                });
                Mutation::WriteExtents { object, validated_epoch: self.last_epoch, extents: extents.collect() }
            }
        }
    }
}

/// Comparisons with the model.
impl Simulation {
    fn run_query(&mut self, query: &Query, epoch: Epoch) -> QueryResult {
        self.call_both(|index| index.run_query(CONTAINER, query, epoch)).unwrap()
    }

    fn read_slices(&self, slices: &[StripeSlice], locations: &[StripeLocation]) -> Vec<u8> {
        let read_slice = |slice: &StripeSlice| {
            assert!(locations.iter().any(|location| location.id == slice.stripe));
            self.payloads[&slice.stripe][slice.range.start as usize..slice.range.get_end() as usize].to_vec()
        };
        slices.iter().flat_map(read_slice).collect()
    }

    fn verify_random_epochs(&mut self) {
        let mut epochs = [self.draw_readable_epoch(), self.draw_readable_epoch()];
        epochs.sort();
        let states = epochs.map(|epoch| self.verify_epoch(epoch));
        self.verify_changes(epochs, &states);
    }

    fn verify_epoch(&mut self, epoch: Epoch) -> State {
        let state = self.model.compute_state(epoch);
        for object in OBJECTS {
            let whole_chunks = CHUNKS.map(|chunk| ChunkRegion { chunk, bounds: get_chunk_box(object) });
            let regions = [whole_chunks.to_vec(), vec![self.draw_region(object)]].concat();
            self.verify_extents(object, regions, epoch, &state);
            self.verify_values(object, epoch, &state);
        }
        state
    }

    fn verify_extents(&mut self, object: ObjectId, regions: Vec<ChunkRegion>, epoch: Epoch, state: &State) {
        let result = self.run_query(&Query::Extents { object, regions: regions.clone() }, epoch);
        let QueryResult::Extents { extents, stripes, inline_stripes } = result else {
            panic!("unexpected result {result:?}")
        };
        let (mut actual, mut bounding_boxes) = (vec![BTreeMap::new(); regions.len()], BTreeMap::<u64, ChunkBox>::new());
        for VisibleExtent { region_index, extent, visible } in extents {
            assert_eq!(extent.checksum, extent.compute_checksum(CONTAINER, object));
            let addresses =
                list_addresses(object, &ChunkRegion { chunk: extent.region.chunk, bounds: visible.clone() });
            for (address, offset) in addresses.into_iter().zip(list_offsets(&visible, &extent.region.bounds)) {
                let slice =
                    StripeSlice { stripe: extent.stripe, range: Span { start: extent.offset + offset, length: 1 } };
                let bytes = match inline_stripes.iter().find(|stripe| stripe.id == slice.stripe) {
                    Some(stripe) => vec![stripe.payload[slice.range.start as usize]],
                    None => self.read_slices(&[slice], &stripes),
                };
                assert_eq!(actual[region_index as usize].insert(address, bytes), None);
            }
            let bounding_box = bounding_boxes.entry(extent.region.chunk).or_insert(visible.clone());
            for (outer, inner) in bounding_box.0.iter_mut().zip(visible.0) {
                *outer = Span::from_bounds(outer.start.min(inner.start), outer.get_end().max(inner.get_end()));
            }
        }
        for (region, actual) in regions.iter().zip(actual) {
            let addresses = list_addresses(object, region).into_iter();
            let expected = addresses.filter_map(|address| Some((address.clone(), state.get(&address)?.1.clone())));
            assert_eq!(actual, expected.collect(), "{region:?} of object {object} at epoch {epoch}");
        }
        let expected = bounding_boxes.into_iter().rev().map(|(chunk, bounds)| ChunkRegion { chunk, bounds }).collect();
        assert_eq!(
            self.run_query(&Query::ListChunks { object, before: None, limit: 9 }, epoch),
            QueryResult::Chunks(expected)
        );
    }

    fn verify_values(&mut self, object: ObjectId, epoch: Epoch, state: &State) {
        let make_keys =
            |dkey: &'static str| AKEYS.map(|akey| ValueKey { object, dkey: dkey.into(), akey: akey.into() });
        let keys = DKEYS.map(make_keys).concat();
        let result = self.run_query(&Query::Values(keys.clone()), epoch);
        let QueryResult::Values { values, stripes } = result else { panic!("unexpected result {result:?}") };
        let read_value = |VersionedValue { epoch, value }| match value.data {
            ValueData::Inline(bytes) => (epoch, bytes.to_vec()),
            ValueData::Striped(slices) => (epoch, self.read_slices(&slices, &stripes)),
        };
        let actual: Vec<_> = values.into_iter().map(|value| value.map(read_value)).collect();
        assert_eq!(actual, keys.iter().map(|key| state.get(&Address::Value(key.clone())).cloned()).collect::<Vec<_>>());

        let (dkey_prefix, after) =
            (self.draw_key(object).dkey, Some(self.draw_key(object)).filter(|_| self.rng.random()));
        let expected = (keys.into_iter())
            .filter(|key| key.dkey.starts_with(&dkey_prefix) && Some(key) > after.as_ref())
            .filter(|key| state.contains_key(&Address::Value(key.clone())))
            .map(|key| (key.dkey, key.akey));
        let expected = QueryResult::Keys { keys: expected.collect(), is_truncated: false };
        let query = Query::ListKeys { object, dkey_prefix, after: after.map(|key| (key.dkey, key.akey)) };
        assert_eq!(self.run_query(&query, epoch), expected);
    }

    /// The changes include every address whose contents differ, and none that was not written or punched.
    fn verify_changes(&mut self, [base, epoch]: [Epoch; 2], [old, new]: &[State; 2]) {
        let result = self.run_query(&Query::Changes { base, cursor: None }, epoch);
        let QueryResult::Changes { changes, cursor: None } = result else { panic!("unexpected result {result:?}") };
        let mut changed = BTreeSet::new();
        for address in changes.into_iter().flat_map(|change| match change {
            Change::Region(object, region) | Change::HiddenRegion(object, region) => list_addresses(object, &region),
            Change::Value(key) => vec![Address::Value(key)],
        }) {
            assert_ne!(old.get(&address), new.get(&address), "{address:?} did not change");
            assert!(changed.insert(address));
        }
        for address in old.keys().chain(new.keys()).filter(|address| !changed.contains(address)) {
            assert_eq!(
                old.get(address).map(|(_, bytes)| bytes),
                new.get(address).map(|(_, bytes)| bytes),
                "{address:?}"
            );
        }
    }
}

pub fn make_commit_id(sequence: u32) -> CommitId {
    CommitId { generation: Generation(1), client: 1, sequence }
}

/// Set `EPOCHSTORE_SEED_COUNT` for a longer run.
pub fn get_seed_count() -> u64 {
    std::env::var("EPOCHSTORE_SEED_COUNT").map_or(60, |count| count.parse().unwrap())
}

#[test]
fn random_histories_match_the_model_and_leak_nothing() {
    let mut rewritten_bytes = 0;
    for seed in 0..get_seed_count() {
        println!("seed={seed}");
        let mut simulation = Simulation::run(seed, 400);
        let pins = simulation.retention.pins.clone();
        simulation.aggregate_fully(pins.clone());
        pins.into_iter().for_each(|pin| drop(simulation.verify_epoch(pin)));
        let usage = simulation.aggregate_fully(Vec::new());
        let state = simulation.verify_epoch(Epoch::MAX);
        let array_bytes = state.keys().filter(|address| matches!(address, Address::Byte { .. })).count() as u64;
        let all_bytes = state.values().map(|(_, bytes)| bytes.len() as u64).sum();
        assert!((array_bytes..=all_bytes).contains(&usage.live_bytes), "{usage:?}");

        let (punches, epoch) =
            (make_metadata_update(OBJECTS.map(Mutation::PunchObject).into()), simulation.allocate_epoch());
        simulation.apply(|index| index.apply_update(&punches, epoch));
        assert_eq!(
            simulation.aggregate_fully(Vec::new()),
            ContainerUsage { container: CONTAINER, ..Default::default() }
        );
        assert_eq!(simulation.indexes[0].iter_holder_lists().count(), 0);
        rewritten_bytes += simulation.rewritten_bytes;
    }
    assert!(rewritten_bytes > 0);
}

/// Calls every kind of method, and ignores the results.
fn exercise_index(index: GroupIndex, simulation: &mut Simulation) {
    let mut driver = Driver { index, last_epoch: simulation.last_epoch, last_sequence: 1 << 20, ..Driver::default() };
    for object in OBJECTS {
        let regions = vec![ChunkRegion { chunk: 0, bounds: get_chunk_box(object) }];
        let changes = Query::Changes { base: simulation.draw_readable_epoch(), cursor: None };
        for query in [Query::Extents { object, regions }, Query::Values(vec![simulation.draw_key(object)]), changes] {
            let _ = driver.index.run_query(CONTAINER, &query, simulation.draw_readable_epoch());
        }
        driver.commit(&simulation.draw_update().0);
    }
    simulation.swaps.iter().for_each(|(swap, _)| drop(driver.index.apply_swap(swap)));
    simulation.intents.iter().for_each(|intent| drop(driver.index.commit_intent(intent.id, intent.proposal)));
    driver.retention = Retention { version: CatalogVersion(u64::MAX), horizon: driver.last_epoch, pins: Vec::new() };
    for _ in 0..4 {
        if let Some(step) = driver.index.plan_retention(CONTAINER, &driver.retention, Redundancy::DEFAULT) {
            driver.index.apply_retention(&step);
        }
        if let Ok(Some(plan)) = driver.index.plan_rewrite(CONTAINER) {
            let swap = driver.make_swap(plan);
            driver.index.apply_swap(&swap);
        }
    }
    driver.index.encode();
}

#[test]
fn damaged_checkpoints_and_records_never_cause_a_panic() {
    let (mut accepted_count, mut refused_count) = (0, 0);
    for seed in 0..get_seed_count() / 4 {
        println!("seed={seed}");
        let mut simulation = Simulation::run(seed, 60);
        let checkpoint = simulation.indexes[0].encode().into_bytes().to_vec();
        for _ in 0..200 {
            let mut index =
                match GroupIndex::decode(Bytes::from(damage_bytes(checkpoint.clone(), &mut simulation.rng)).into()) {
                    Ok(index) => index,
                    Err(error) => {
                        assert!(matches!(error, Error::Malformed(_)), "{error}");
                        refused_count += 1;
                        continue;
                    }
                };
            accepted_count += 1;
            if let Ok(update) = decode(&damage_bytes(encode(&simulation.draw_update().0), &mut simulation.rng)) {
                index.apply_update(&update, simulation.draw_readable_epoch());
            }
            for (swap, _) in &simulation.swaps {
                let _ = decode(&damage_bytes(encode(swap), &mut simulation.rng)).map(|swap| index.apply_swap(&swap));
            }
            exercise_index(index, &mut simulation);
        }
    }
    assert!(accepted_count > 0 && refused_count > 0);
}
