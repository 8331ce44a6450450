//! Validation, state checks and intents.

use bytes::Bytes;
use epochstore_index::IndexUpdate;
use epochstore_protocol::*;

use crate::fixtures::*;
use crate::properties::make_commit_id;

pub fn make_key(dkey: &str) -> ValueKey {
    ValueKey { object: OBJECT, dkey: Bytes::copy_from_slice(dkey.as_bytes()), akey: Bytes::new() }
}

pub fn make_put(key: ValueKey, byte_count: usize) -> Mutation {
    Mutation::PutValue { key, value: Value { data: ValueData::Inline(vec![1; byte_count].into()), checksum: 0 } }
}

fn get_extents(part: &mut CommitPart) -> &mut Vec<Extent> {
    let Mutation::WriteExtents { extents, .. } = &mut part.writes[0][0] else { unreachable!() };
    extents
}

fn replace_extent(part: &mut CommitPart, spans: &[(u32, u32)], offset: u32) {
    get_extents(part)[1] = Extent::new(CONTAINER, OBJECT, make_region(0, spans), part.stripes[0].id, offset);
}

fn make_small_write(sequence: u32) -> CommitPart {
    make_write(sequence, OBJECT, &[make_region(0, &[(0, 10)]), make_region(0, &[(20, 10)])])
}

#[test]
fn invalid_parts_are_refused_with_their_cause() {
    type Damage = fn(&mut CommitPart);
    let cases: [(&str, Damage); 13] = [
        ("1 to 65536 writes", |part| part.writes.clear()),
        ("invalid stripe shape", |part| part.stripes[0].shape.data_count = 0),
        ("3 fragments but 2 holders", |part| part.stripes[0].receipts.truncate(2)),
        ("holds two fragments", |part| part.stripes[0].receipts[2] = part.stripes[0].receipts[0]),
        ("introduced twice", |part| part.stripes.push(part.stripes[0].clone())),
        ("not introduced", |part| part.stripes.clear()),
        ("checksum mismatch", |part| get_extents(part)[0].offset = 1),
        ("non-empty spans", |part| replace_extent(part, &[(0, 0)], 0)),
        ("does not fit", |part| replace_extent(part, &[(0, 10)], u32::MAX)),
        ("referenced_bytes=25", |part| replace_extent(part, &[(0, 15)], 0)),
        ("a box has 2", |part| replace_extent(part, &[(0, 2), (0, 5)], 10)),
        ("dkey has 4097 bytes", |part| part.writes[0].push(Mutation::PunchValue(make_key(&"k".repeat(4097))))),
        ("inline value has 2049 bytes", |part| part.writes[0].push(make_put(make_key("k"), 2049))),
    ];
    for (expected, damage) in cases {
        let mut part = make_small_write(1);
        damage(&mut part);
        let message = IndexUpdate::new(CONTAINER, part).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn a_used_stripe_id_and_another_dimension_count_are_refused() {
    let mut driver = Driver::default();
    driver.commit(&make_update(make_small_write(1)));
    for part in [make_small_write(1), make_write(2, OBJECT, &[make_region(0, &[(0, 2), (0, 2)])])] {
        assert!(matches!(driver.index.check_update(&make_update(part), None), Err(Error::InvalidArgument(_))));
    }
}

#[test]
fn each_write_of_a_part_gets_its_own_epoch() {
    let mut driver = Driver::default();
    let mut part = make_small_write(1);
    part.writes.push(vec![Mutation::PunchObject(OBJECT)]);
    let epoch = driver.commit(&make_update(part));
    let count_extents = |epoch| driver.find_extents(vec![make_region(0, &[(0, 99)])], epoch).unwrap().len();
    assert_eq!([epoch, epoch.add_ticks(1)].map(count_extents), [2, 0]);
}

#[test]
fn conditions_and_the_write_fence_are_checked() {
    let mut driver = Driver::default();
    let epoch = driver.commit(&make_metadata_update(vec![make_put(make_key("k"), 1), Mutation::RaiseWriteFence(5)]));
    driver.commit(&make_metadata_update(vec![Mutation::RaiseWriteFence(2)]));
    let check = |dkey, expected_epoch, token| {
        let update = make_metadata_update(vec![Mutation::Require { key: make_key(dkey), expected_epoch }]);
        driver.index.check_update(&update, token)
    };
    assert_eq!(check("k", Some(epoch), Some(5)), Ok(()));
    assert_eq!(check("other", None, None), Ok(()));
    assert_eq!(check("other", None, Some(4)), Err(Error::Fenced { token: 4, fence: 5 }));
    for (dkey, expected_epoch) in [("k", None), ("k", Some(Epoch(1))), ("other", Some(epoch))] {
        assert!(matches!(check(dkey, expected_epoch, None), Err(Error::ConditionFailed(_))));
    }
}

#[test]
fn a_destroyed_object_refuses_extents_until_a_rollback_restores_it() {
    let mut driver = Driver::default();
    let (pin, write) = (driver.commit(&make_update(make_small_write(1))), make_update(make_small_write(2)));
    let destroy_epoch = driver.commit(&make_metadata_update(vec![Mutation::DestroyObject(OBJECT)]));
    assert!(matches!(driver.index.check_update(&write, None), Err(Error::NotFound(_))));

    let check_restored = |rollback| {
        let mut restored = driver.clone();
        let epoch = restored.commit(&make_metadata_update(vec![rollback]));
        restored.aggregate(&[]);
        assert_eq!(restored.get_usage().live_bytes, 20);
        (epoch, restored.index.check_update(&write, None))
    };
    assert_eq!(check_restored(Mutation::Rollback { object: Some(OBJECT), epoch: pin }).1, Ok(()));
    assert_eq!(check_restored(Mutation::LegacyRollback { object: None, epoch: pin }).1, Ok(()));
    let (minimum_epoch, result) = check_restored(Mutation::Rollback { object: None, epoch: pin });
    assert_eq!(result, Err(Error::StaleHandle { minimum_epoch }));

    driver.aggregate(&[]);
    assert_eq!(driver.index.check_update(&write, None), Err(Error::StaleHandle { minimum_epoch: destroy_epoch }));
    assert_eq!(driver.get_usage().index_entry_count, 0);
}

#[test]
fn a_write_that_races_with_a_destruction_leaves_no_bytes() {
    let updates = [make_metadata_update(vec![Mutation::DestroyObject(OBJECT)]), make_update(make_small_write(1))];
    for order in [[0, 1], [1, 0]] {
        let mut driver = Driver { last_epoch: make_epoch(9), ..Driver::default() };
        order
            .into_iter()
            .for_each(|index| drop(driver.index.apply_update(&updates[index], make_epoch(1 + index as u32))));
        driver.aggregate(&[]);
        assert_eq!(driver.get_usage().stripe_count, 0, "order={order:?}");
    }
}

#[test]
fn a_pending_write_retains_the_tombstone_of_its_object() {
    let (mut driver, id) = (Driver { last_epoch: make_epoch(9), ..Driver::default() }, make_commit_id(1));
    driver.index.hold_intent(id, make_epoch(5), make_update(make_small_write(1)));
    driver.index.apply_update(&make_metadata_update(vec![Mutation::DestroyObject(OBJECT)]), make_epoch(2));
    driver.set_retention(driver.last_epoch, &[]);
    while let Some(step) = driver.index.plan_retention(CONTAINER, &driver.retention, Redundancy::DEFAULT) {
        driver.index.apply_retention(&step);
    }
    driver.index.commit_intent(id, make_epoch(5));
    driver.aggregate(&[]);
    assert_eq!(driver.get_usage().stripe_count, 0);
}

#[test]
fn an_intent_retains_the_epochs_that_it_needs() {
    let mut driver = Driver::default();
    let region = make_region(0, &[(0, MIB)]);
    let [first, _] = [(); 2].map(|()| driver.write(std::slice::from_ref(&region)));
    let (id, proposal) = (make_commit_id(1), driver.commit(&make_metadata_update(Vec::new())));
    let rollback = make_metadata_update(vec![Mutation::Rollback { object: None, epoch: first }]);
    driver.index.hold_intent(id, proposal, rollback.clone());
    driver.last_epoch = make_epoch(9);
    driver.set_retention(driver.last_epoch, &[]);
    let step = driver.index.plan_retention(CONTAINER, &driver.retention, Redundancy::DEFAULT).unwrap();
    assert_eq!(driver.index.apply_retention(&step), []);
    assert_eq!(driver.index.plan_retention(CONTAINER, &driver.retention, Redundancy::DEFAULT), None);
    assert_eq!(driver.index.check_update(&rollback, None), Ok(()));
    assert!(driver.find_extents(vec![region.clone()], Epoch(proposal.0 - 1)).is_ok());

    driver.index.commit_intent(id, make_epoch(5));
    assert_eq!(driver.aggregate(&[]).freed_stripe_count, 1);
    assert_eq!(driver.find_extents(vec![region.clone()], driver.last_epoch).unwrap()[0].extent.stripe.sequence, 1);
    assert_eq!(
        driver.find_extents(vec![region], first),
        Err(Error::EpochReclaimed { epoch: first, horizon: make_epoch(9) })
    );
}

#[test]
fn only_intents_that_can_change_a_result_overlap() {
    let mut driver = Driver::default();
    let (id, proposal, mut part) = (make_commit_id(1), make_epoch(5), make_small_write(1));
    part.writes[0].push(make_put(make_key("key"), 1));
    driver.index.hold_intent(id, proposal, make_update(part));
    let query_extents =
        |object, chunk, start| Query::Extents { object, regions: vec![make_region(chunk, &[(start, 10)])] };
    let query_keys = |prefix: &'static str| Query::ListKeys { object: OBJECT, dkey_prefix: prefix.into(), after: None };
    for (query, is_overlapping) in [
        (query_extents(OBJECT, 0, 11), true),
        (query_extents(OBJECT, 0, 10), false),
        (query_extents(OBJECT, 1, 0), false),
        (query_extents(ObjectId(8), 0, 0), false),
        (Query::Values(vec![make_key("key")]), true),
        (Query::Values(vec![make_key("k")]), false),
        (query_keys("k"), true),
        (query_keys("x"), false),
        (Query::ListChunks { object: OBJECT, before: None, limit: 1 }, true),
        (Query::Changes { base: Epoch::ZERO, cursor: None }, true),
    ] {
        assert_eq!(
            driver.index.find_overlapping_intents(CONTAINER, &query, proposal) == [id],
            is_overlapping,
            "{query:?}"
        );
        assert_eq!(driver.index.find_overlapping_intents(CONTAINER, &query, make_epoch(4)), []);
    }
    for (mutation, is_blocked) in [
        (Mutation::Require { key: make_key("key"), expected_epoch: None }, true),
        (Mutation::Require { key: make_key("k"), expected_epoch: None }, false),
        (Mutation::Rollback { object: None, epoch: proposal }, true),
        (Mutation::Rollback { object: None, epoch: make_epoch(4) }, false),
    ] {
        assert_eq!(driver.index.find_blocking_intents(&make_metadata_update(vec![mutation])) == [id], is_blocked);
    }
}

#[test]
fn conditions_rollbacks_and_destructions_block_the_updates_that_depend_on_their_order() {
    let roll_back = |object| Mutation::Rollback { object, epoch: make_epoch(1) };
    let require = Mutation::Require { key: make_key("k"), expected_epoch: None };
    let (destroy, write) = (Mutation::DestroyObject(OBJECT), make_small_write(1).writes[0][0].clone());
    let legacy_rollback = Mutation::LegacyRollback { object: None, epoch: make_epoch(1) };
    for (held, mutation, is_blocked) in [
        (require.clone(), make_put(make_key("k"), 1), true),
        (require, make_put(make_key("other"), 1), false),
        (roll_back(None), write.clone(), true),
        (roll_back(Some(OBJECT)), write.clone(), false),
        (roll_back(Some(OBJECT)), destroy.clone(), true),
        (roll_back(Some(ObjectId(8))), destroy.clone(), false),
        (destroy.clone(), roll_back(None), true),
        (destroy.clone(), roll_back(Some(ObjectId(8))), false),
        (legacy_rollback.clone(), write, false),
        (destroy, legacy_rollback, false),
    ] {
        let (mut index, id) = (Driver::default().index, make_commit_id(1));
        index.hold_intent(id, make_epoch(5), make_metadata_update(vec![held.clone()]));
        let update = make_update(CommitPart { writes: vec![vec![mutation]], ..make_small_write(1) });
        let mut index = epochstore_index::GroupIndex::decode(index.encode()).unwrap();
        assert_eq!(index.find_blocking_intents(&update) == [id], is_blocked, "{held:?} and {update:?}");
        index.abort_intent(id);
        assert_eq!(index.find_blocking_intents(&update), []);
    }
}

#[test]
fn a_late_destruction_leaves_its_tombstone_after_the_rollback_of_another_object() {
    let mut driver = Driver { last_epoch: make_epoch(9), ..Driver::default() };
    driver.commit(&make_metadata_update(vec![Mutation::Rollback { object: Some(ObjectId(8)), epoch: make_epoch(1) }]));
    driver.index.apply_update(&make_metadata_update(vec![Mutation::DestroyObject(OBJECT)]), make_epoch(5));
    assert!(matches!(driver.index.check_update(&make_update(make_small_write(1)), None), Err(Error::NotFound(_))));
}

#[test]
fn an_inline_stripe_must_be_small_intact_and_introduced_before_its_extents() {
    let create_update = |payload_bytes: usize, modify: fn(&mut Vec<Mutation>)| {
        let mut part = make_write(1, OBJECT, &[make_region(0, &[(0, 10)])]);
        let stripe = InlineStripe::new(part.stripes.remove(0).id, vec![1; payload_bytes].into());
        part.writes[0].insert(0, Mutation::AddInlineStripe(stripe));
        modify(&mut part.writes[0]);
        IndexUpdate::new(CONTAINER, part)
    };
    for result in [
        create_update(9, |_| {}),
        create_update(INLINE_STRIPE_BYTES_MAX + 1, |_| {}),
        create_update(10, |write| write.reverse()),
    ] {
        assert!(matches!(result, Err(Error::InvalidArgument(_))), "{result:?}");
    }
    let result = create_update(10, |write| {
        let Mutation::AddInlineStripe(stripe) = &mut write[0] else { unreachable!() };
        stripe.payload = vec![2; 10].into();
    });
    assert!(matches!(result, Err(Error::Corrupt(_))), "{result:?}");

    let (mut driver, update) = (Driver::default(), create_update(10, |_| {}).unwrap());
    driver.commit(&update);
    assert!(matches!(driver.index.check_update(&update, None), Err(Error::InvalidArgument(_))));
}

#[test]
fn repeated_punches_of_one_write_keep_only_the_puts_after_the_last() {
    let make_numbered_key = |number: u32| ValueKey { akey: number.to_string().into(), ..make_key("a") };
    for punch in [Mutation::PunchDkey { object: OBJECT, dkey: "a".into() }, Mutation::PunchObject(OBJECT)] {
        // One scan per punch would take 20 billion steps.
        let mutations = (0..200_000).flat_map(|number| [punch.clone(), make_put(make_numbered_key(number), 1)]);
        let mut driver = Driver::default();
        driver.commit(&make_metadata_update(mutations.collect()));
        let visible = (0..200_000).filter(|&number| driver.index.has_value(CONTAINER, &make_numbered_key(number)));
        assert_eq!(Vec::from_iter(visible), [199_999]);
    }
}

#[test]
fn truncations_of_one_write_hide_only_the_earlier_extents() {
    // One scan per truncation would take 11 billion steps.
    const CHUNK_COUNT: u64 = 150_000;
    let regions = Vec::from_iter((0..CHUNK_COUNT).map(|chunk| make_region(chunk, &[(0, 1)])));
    let mut driver = Driver::default();
    let old_epoch = driver.write(&regions);
    let mut part = make_write(2, OBJECT, &regions);
    let extents = std::mem::take(get_extents(&mut part));
    let write_chunk = |chunk: u64| {
        let extents = vec![extents[chunk as usize].clone()];
        Mutation::WriteExtents { object: OBJECT, validated_epoch: Epoch::ZERO, extents }
    };
    let punch_chunks = |first_chunk| Mutation::PunchChunks { object: OBJECT, first_chunk };
    let mutations = (4..CHUNK_COUNT).flat_map(|chunk| [write_chunk(chunk), punch_chunks(chunk)]);
    let last_mutations = [punch_chunks(2), write_chunk(3), write_chunk(5), punch_chunks(5), write_chunk(6)];
    part.writes[0] = mutations.chain(last_mutations).collect();
    let new_epoch = driver.commit(&make_update(part));
    let list_visible_chunks = |epoch| {
        let is_visible =
            |region: &&ChunkRegion| !driver.find_extents(vec![(*region).clone()], epoch).unwrap().is_empty();
        Vec::from_iter(regions.iter().filter(is_visible).map(|region| region.chunk))
    };
    assert_eq!(list_visible_chunks(new_epoch), [0, 1, 3, 6]);
    assert_eq!(list_visible_chunks(old_epoch).len(), regions.len());
}
