//! Limits and pages of queries.

use epochstore_protocol::*;
use rand::prelude::*;

use crate::commits::{make_key, make_put};
use crate::fixtures::*;

const LARGE_COUNT: u32 = RESULT_ENTRY_COUNT_MAX as u32 + 100;

fn make_scattered_regions() -> Vec<ChunkRegion> {
    (0..LARGE_COUNT).map(|index| make_region(0, &[(index * 2, 1)])).collect()
}

#[test]
fn invalid_and_oversized_lookups_are_refused() {
    let mut driver = Driver::default();
    let epoch = driver.write(&make_scattered_regions());
    let look_up =
        |spans: &[(u32, u32)]| driver.find_extents(vec![make_region(0, spans)], epoch).map(|extents| extents.len());
    assert_eq!(look_up(&[(0, 2 * RESULT_ENTRY_COUNT_MAX as u32)]), Ok(RESULT_ENTRY_COUNT_MAX));
    assert_eq!(look_up(&[(0, MIB)]), Err(Error::ResultTooLarge));
    for spans in [&[][..], &[(0, 0)], &[(0, 1), (0, 1)]] {
        assert!(matches!(look_up(spans), Err(Error::InvalidArgument(_))), "{spans:?}");
    }
    let epoch = driver.commit(&make_metadata_update(vec![make_put(make_key("k"), INLINE_VALUE_BYTES_MAX)]));
    let query = Query::Values(vec![make_key("k"); 20_000]);
    assert_eq!(driver.index.run_query(CONTAINER, &query, epoch), Err(Error::ResultTooLarge));
}

#[test]
fn later_writes_do_not_fragment_a_snapshot() {
    let mut driver = Driver::default();
    let snapshot = driver.write(&[make_region(0, &[(0, MIB)])]);
    driver.write(&make_scattered_regions());
    assert_eq!(driver.find_extents(vec![make_region(0, &[(0, MIB)])], snapshot).unwrap().len(), 1);
}

#[test]
fn pages_of_keys_and_changes_list_everything_once() {
    let mut driver = Driver::default();
    let keys: Vec<_> = (0..LARGE_COUNT).map(|index| make_key(&format!("{index:06}"))).collect();
    driver.write(&make_scattered_regions());
    let epoch = driver.commit(&make_metadata_update(keys.iter().map(|key| make_put(key.clone(), 1)).collect()));
    let run_query = |query| driver.index.run_query(CONTAINER, &query, epoch);

    let list_keys = |after| run_query(Query::ListKeys { object: OBJECT, dkey_prefix: "0".into(), after }).unwrap();
    let pairs: Vec<_> = keys.iter().map(|key| (key.dkey.clone(), key.akey.clone())).collect();
    let (first, second) = pairs.split_at(RESULT_ENTRY_COUNT_MAX);
    assert!(list_keys(None) == QueryResult::Keys { keys: first.to_vec(), is_truncated: true });
    assert!(list_keys(first.last().cloned()) == QueryResult::Keys { keys: second.to_vec(), is_truncated: false });

    let (mut actual, mut cursor) = (Vec::new(), None);
    for is_last_page in [false, false, true] {
        let result = run_query(Query::Changes { base: Epoch::ZERO, cursor });
        let Ok(QueryResult::Changes { changes, cursor: next }) = result else { panic!("unexpected result {result:?}") };
        assert_eq!(next.is_none(), is_last_page);
        actual.extend(changes);
        cursor = next;
    }
    let regions = make_scattered_regions().into_iter().map(|region| Change::Region(OBJECT, region));
    assert!(actual.into_iter().eq(regions.chain(keys.into_iter().map(Change::Value))));
    assert!(matches!(
        run_query(Query::Changes { base: Epoch::ZERO, cursor: Some("?".into()) }),
        Err(Error::Malformed(_))
    ));
}

#[test]
fn pages_of_values_have_each_akey_of_the_prefix_once_and_fit_in_a_result() {
    let mut driver = Driver::default();
    let build_key =
        |dkey: &str, akey: String| ValueKey { object: OBJECT, dkey: dkey.to_owned().into(), akey: akey.into() };
    let keys = Vec::from_iter((0..2500).map(|index| build_key("d", format!("b{index:04}"))));
    let other_keys = [("c", "b"), ("d", "a"), ("d", "c"), ("dd", "b")].map(|(dkey, akey)| build_key(dkey, akey.into()));
    let puts = keys.iter().chain(&other_keys).map(|key| make_put(key.clone(), INLINE_VALUE_BYTES_MAX));
    let epoch = driver.commit(&make_metadata_update(puts.collect()));
    driver.commit(&make_metadata_update(vec![make_put(build_key("d", "b00000".into()), 1)]));

    let mut actual = Vec::<(_, _)>::new();
    for is_last_page in [false, false, true] {
        let after = actual.last().map(|(akey, _)| Clone::clone(akey));
        let query = Query::ListValues { object: OBJECT, dkey: "d".into(), akey_prefix: "b".into(), after };
        let result = driver.index.run_query(CONTAINER, &query, epoch);
        let Ok(QueryResult::ValuePage { values, is_truncated }) = result else {
            panic!("unexpected result {result:?}")
        };
        assert_eq!(is_truncated, !is_last_page);
        actual.extend(values);
    }
    assert!(actual.iter().map(|(akey, _)| akey).eq(keys.iter().map(|key| &key.akey)));
    let expected = driver.index.run_query(CONTAINER, &Query::Values(keys[..2].to_vec()), epoch).unwrap();
    let values = actual[..2].iter().map(|(_, value)| Some(value.clone())).collect();
    assert!(expected == QueryResult::Values { values, stripes: Vec::new() });
}

#[test]
fn a_rollback_leaves_no_difference_to_its_snapshot() {
    let mut driver = Driver::default();
    let base = driver.write(&[make_region(0, &[(0, 9), (0, 9)])]);
    driver.write(&[make_region(0, &[(2, 9), (3, 2)]), make_region(1, &[(0, 1), (0, 1)])]);
    let epoch = driver.commit(&make_metadata_update(vec![Mutation::Rollback { object: Some(OBJECT), epoch: base }]));
    let actual = driver.index.run_query(CONTAINER, &Query::Changes { base, cursor: None }, epoch);
    assert_eq!(actual, Ok(QueryResult::Changes { changes: Vec::new(), cursor: None }));
}

#[test]
fn chunks_are_listed_in_descending_pages() {
    let mut driver = Driver::default();
    let regions = [u64::MAX, 5, 0].map(|chunk| make_region(chunk, &[(3, 4)]));
    let epoch = driver.write(&regions);
    for (before, expected) in [(None, &regions[..2]), (Some(5), &regions[2..]), (Some(0), &[])] {
        let actual = driver.index.run_query(CONTAINER, &Query::ListChunks { object: OBJECT, before, limit: 2 }, epoch);
        assert_eq!(actual, Ok(QueryResult::Chunks(expected.to_vec())));
    }
}

#[test]
fn last_write_is_that_of_the_queried_epoch() {
    let mut driver = Driver::default();
    let epochs = [5, 0, 5].map(|chunk| driver.write(&[make_region(chunk, &[(3, 4)])]));
    for epoch in [Epoch::ZERO].into_iter().chain(epochs) {
        assert_eq!(
            driver.index.run_query(CONTAINER, &Query::LastWrite(OBJECT), epoch),
            Ok(QueryResult::WriteEpoch(epoch))
        );
    }
}

#[test]
fn repeated_lookups_at_a_snapshot_follow_late_writes_and_swaps() {
    let (mut driver, mut rng) = (Driver::default(), StdRng::seed_from_u64(1));
    for _ in 0..2000 {
        driver.write(&[draw_zipf_range(&mut rng, 4)]);
    }
    let (snapshot, region) = (make_epoch(1000), make_region(0, &[(0, MIB)]));
    let look_up = |driver: &Driver| {
        // A clone has no cached views.
        let expected = driver.clone().find_extents(vec![region.clone()], snapshot).unwrap();
        (0..50).for_each(|_| assert_eq!(driver.find_extents(vec![region.clone()], snapshot).unwrap(), expected));
        expected
    };
    let initial = look_up(&driver);
    driver.write(std::slice::from_ref(&region));
    assert_eq!(look_up(&driver), initial);

    let plan = driver.index.plan_stripe_rewrite(CONTAINER, initial[0].extent.stripe, 16).unwrap().unwrap();
    let swap = driver.make_swap(plan);
    driver.index.apply_swap(&swap);
    assert_eq!(look_up(&driver)[0].extent.stripe, swap.get_stripe().unwrap().id);

    driver.index.apply_update(&make_metadata_update(vec![Mutation::PunchObject(OBJECT)]), snapshot);
    assert_eq!(look_up(&driver), []);
}

#[test]
fn a_rollback_copies_no_unchanged_chunk() {
    let mut driver = Driver::default();
    let base = driver.write(&make_scattered_regions()[..2000]);
    driver.write(&[make_region(1, &[(0, 1)])]);
    let previous_bytes = driver.index.get_memory_bytes();
    let epoch = driver.commit(&make_metadata_update(vec![Mutation::Rollback { object: None, epoch: base }]));
    assert!(driver.index.get_memory_bytes() < previous_bytes + 1024);
    let count_extents = |chunk| driver.find_extents(vec![make_region(chunk, &[(0, MIB)])], epoch).unwrap().len();
    assert_eq!([0, 1].map(count_extents), [2000, 0]);
}
