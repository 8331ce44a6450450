//! Relocation, scans and the lifetime of stripes.

use epochstore_index::{HolderChange, StripeCursor};
use epochstore_protocol::*;

use crate::fixtures::*;
use crate::properties::make_commit_id;

#[test]
fn a_held_stripe_is_relocated_by_compare_and_swap_and_freed_by_an_abort() {
    let mut index = Driver::default().index;
    let part = make_write(0, OBJECT, &[make_region(0, &[(0, 10)])]);
    let fragment = FragmentId { stripe: part.stripes[0].id, index: 1 };
    index.hold_intent(make_commit_id(1), make_epoch(1), make_update(part));
    assert_eq!(index.plan_stripe_rewrite(CONTAINER, fragment.stripe, 1), Ok(None));
    for (old, new, expected) in [(1, 2, false), (5, 6, false), (1, 9, true), (1, 9, true), (1, 8, false)] {
        let relocation =
            HolderChange { container: CONTAINER, fragment, old_holder: ServerId(old), new_holder: ServerId(new) };
        assert_eq!(index.apply_relocation(&relocation), expected, "{relocation:?}");
    }
    assert_eq!([1, 9].map(|server| index.is_copy_referenced(CONTAINER, fragment, ServerId(server))), [false, true]);
    assert_eq!(index.abort_intent(make_commit_id(1))[0].holders, [0, 9, 2].map(ServerId));
    assert_eq!(index.get_stripe(CONTAINER, fragment.stripe), None);
}

#[test]
fn stripes_are_counted_and_listed_by_holder() {
    let mut driver = Driver::default();
    for index in 0..180 {
        driver.write(&[make_region(0, &[(index, 1)])]);
    }
    let is_degraded = |list: &epochstore_index::HolderList| list.holders.contains(&ServerId(4));
    let lists = driver.index.iter_holder_lists().filter(|(_, list)| is_degraded(list));
    assert_eq!(lists.map(|(_, list)| list.stripe_count).collect::<Vec<_>>(), [10; 3]);
    let (mut sequences, mut cursor) = (Vec::new(), Some(StripeCursor::default()));
    while let Some(position) = cursor {
        let page = driver.index.list_stripes(CONTAINER, position, 7, is_degraded);
        sequences.extend(page.stripes.iter().map(|stripe| stripe.id.sequence));
        cursor = page.cursor;
    }
    assert_eq!(sequences, (1..=180).filter(|sequence| (2..=4).contains(&(sequence % 18))).collect::<Vec<_>>());
    driver.index.delete_container(CONTAINER);
    assert_eq!(driver.index.list_containers(), []);
}

/// Rewrites stripe 1 with at most 3 data fragments. Returns the source offset of each byte of each new stripe.
fn rewrite_narrower(driver: &mut Driver) -> Vec<Vec<u32>> {
    let (stripe, mut payloads) = (make_stripe(1, 1).id, Vec::new());
    while let Some(plan) = driver.index.plan_stripe_rewrite(CONTAINER, stripe, 3).unwrap() {
        assert!(plan.get_payload_bytes() <= 3 * FRAGMENT_BYTES_MAX);
        payloads.push(plan.iter_slices().flat_map(|slice| slice.range.start..slice.range.get_end()).collect());
        let swap = driver.make_swap(plan);
        driver.index.apply_swap(&swap);
    }
    assert_eq!((driver.index.get_stripe(CONTAINER, stripe), driver.get_usage().live_bytes), (None, 4 * u64::from(MIB)));
    payloads
}

#[test]
fn a_forced_rewrite_cuts_a_box_that_is_too_large() {
    let mut driver = Driver::default();
    let region = make_region(0, &[(5, 2), (1, 2 * KIB), (0, KIB)]);
    let epoch = driver.write(std::slice::from_ref(&region));
    let payloads = rewrite_narrower(&mut driver);
    let mut offsets = Vec::<u32>::new();
    for VisibleExtent { extent, visible, .. } in driver.find_extents(vec![region], epoch).unwrap() {
        let payload = &payloads[extent.stripe.sequence as usize - 2][extent.offset as usize..];
        visible.visit_runs(&extent.region.bounds, |run| {
            offsets.extend(&payload[run.start as usize..run.get_end() as usize])
        });
    }
    assert!(offsets.into_iter().eq(0..4 * MIB));
}

#[test]
fn a_forced_rewrite_cuts_a_value_that_is_too_large() {
    let mut driver = Driver { last_sequence: 1, ..Driver::default() };
    let (stripe, key) = (make_stripe(1, 4 * MIB), crate::commits::make_key("k"));
    let data = ValueData::Striped(vec![StripeSlice { stripe: stripe.id, range: Span { start: 0, length: 4 * MIB } }]);
    let writes = vec![vec![Mutation::PutValue { key: key.clone(), value: Value { data, checksum: 0 } }]];
    let epoch = driver.commit(&make_update(CommitPart { group: GroupId(0), stripes: vec![stripe], writes }));
    let payloads = rewrite_narrower(&mut driver);
    let result = driver.index.run_query(CONTAINER, &Query::Values(vec![key]), epoch);
    let Ok(QueryResult::Values { values, .. }) = result else { panic!("unexpected result {result:?}") };
    let ValueData::Striped(slices) = &values[0].as_ref().unwrap().value.data else { panic!("the value is inline") };
    let offsets = slices.iter().flat_map(|StripeSlice { stripe, range }| {
        &payloads[stripe.sequence as usize - 2][range.start as usize..range.get_end() as usize]
    });
    assert!(offsets.copied().eq(0..4 * MIB));
}

#[test]
fn a_damaged_descriptor_is_not_given_a_new_checksum() {
    let mut driver = Driver::default();
    let region = make_region(0, &[(0, 10)]);
    let epoch = driver.write(std::slice::from_ref(&region));
    let extent = driver.find_extents(vec![region], epoch).unwrap().remove(0).extent;
    let mut checkpoint = driver.index.encode().into_bytes().to_vec();
    let offset = checkpoint.windows(4).position(|bytes| bytes == extent.checksum.to_le_bytes()).unwrap();
    checkpoint[offset] ^= 1;
    let damaged = epochstore_index::GroupIndex::decode(bytes::Bytes::from(checkpoint).into()).unwrap();
    assert!(matches!(damaged.plan_stripe_rewrite(CONTAINER, extent.stripe, 16), Err(Error::Corrupt(_))));
}

#[test]
fn a_rewrite_lists_the_bytes_of_a_long_column_in_order() {
    let mut driver = Driver::default();
    driver.write(&[make_region(0, &[(0, 100_001), (0, 2)])]);
    let epoch = driver.write(&[make_region(0, &[(0, 100_001), (0, 1)])]);
    driver.set_retention(epoch, &[]);
    while let Some(step) = driver.index.plan_retention(CONTAINER, &driver.retention, Redundancy::new(3, 2)) {
        driver.index.apply_retention(&step);
    }
    let plan = driver.index.plan_stripe_rewrite(CONTAINER, make_stripe(1, 1).id, 3).unwrap().unwrap();
    let expected = (0..100_001).map(|row| Span { start: 2 * row + 1, length: 1 });
    assert!(plan.iter_slices().map(|slice| slice.range).eq(expected));
}
