//! The space and entry targets of retention and rewriting.

use epochstore_index::GroupIndex;
use epochstore_protocol::*;
use rand::prelude::*;

use crate::fixtures::*;

/// Writes 1 GiB in unaligned pieces of 64 KiB to 4 MiB. Pieces that cross a 64 MiB chunk become two stripes.
fn write_checkpoint(driver: &mut Driver, rng: &mut StdRng) -> Epoch {
    for chunk in 0..16 {
        let mut start = 0;
        while start < 64 * MIB {
            let length = ((64.0 * 64f64.powf(rng.random())) as u32 * KIB + 1).min(64 * MIB - start);
            driver.write(&[make_region(chunk, &[(start, length)])]);
            start += length;
        }
    }
    driver.last_epoch
}

#[test]
fn rotating_checkpoints_frees_space_without_copying() {
    let (mut driver, mut rng, mut pins) = (Driver::default(), StdRng::seed_from_u64(1), Vec::new());
    for _ in 0..5 {
        pins.push(write_checkpoint(&mut driver, &mut rng));
        let kept_pins = &pins[pins.len().saturating_sub(2)..];
        assert_eq!(driver.aggregate(kept_pins).plan_count, 0);
        assert_eq!(driver.get_usage().live_bytes, (kept_pins.len() as u64) << 30);
    }
    driver.commit(&make_metadata_update(vec![Mutation::DestroyObject(OBJECT)]));
    assert_eq!(driver.aggregate(&[]).plan_count, 0);
    assert_eq!(driver.get_usage(), ContainerUsage { container: CONTAINER, ..Default::default() });
}

#[test]
fn estimated_retained_bytes_match_the_result_of_aggregation() {
    let (mut driver, mut rng, mut pins) = (Driver::default(), StdRng::seed_from_u64(1), Vec::new());
    for round in 0..200 {
        for _ in 0..20 {
            let key = ValueKey { object: ObjectId(8), dkey: "a".into(), akey: vec![rng.random_range(0..3)].into() };
            match rng.random_range(0..20) {
                0 if pins.last() != Some(&driver.last_epoch) => pins.push(driver.last_epoch),
                1 => _ = driver.commit(&make_metadata_update(vec![Mutation::PunchObject(OBJECT)])),
                2 => _ = driver.commit(&make_metadata_update(vec![Mutation::PunchValue(key)])),
                3 if !pins.is_empty() => {
                    let epoch = *pins.choose(&mut rng).unwrap();
                    driver.commit(&make_metadata_update(vec![Mutation::Rollback { object: None, epoch }]));
                }
                4..8 => {
                    driver.last_sequence += 1;
                    let stripe = make_stripe(driver.last_sequence, 64 * KIB);
                    let slice = StripeSlice { stripe: stripe.id, range: Span::from_bounds(0, 64 * KIB) };
                    let value = Value { data: ValueData::Striped(vec![slice]), checksum: 0 };
                    let writes = vec![vec![Mutation::PutValue { key, value }]];
                    driver.commit(&make_update(CommitPart { group: GroupId(0), stripes: vec![stripe], writes }));
                }
                _ => _ = driver.write(&[make_region(0, &[(rng.random_range(0..MIB), rng.random_range(1..MIB))])]),
            }
        }
        let estimated_bytes = driver.index.estimate_retained_bytes(CONTAINER, &pins);
        driver.set_retention(driver.last_epoch, &pins);
        while let Some(step) = driver.index.plan_retention(CONTAINER, &driver.retention, Redundancy::DEFAULT) {
            driver.index.apply_retention(&step);
        }
        assert_eq!(estimated_bytes, driver.get_usage().live_bytes * 18 / 16, "round={round}");
        pins.retain(|_| rng.random_bool(0.5));
        driver.aggregate(&pins);
    }
}

#[test]
fn estimated_retained_bytes_exclude_all_versions_of_an_overwritten_region() {
    for offset_step in [0, 1] {
        let mut driver = Driver::default();
        for index in 0..=2000 {
            driver.write(&[make_region(0, &[(index * offset_step, 64 * KIB)])]);
        }
        let expected_bytes = u64::from(64 * KIB + 2000 * offset_step) * 18 / 16;
        assert_eq!(driver.index.estimate_retained_bytes(CONTAINER, &[]), expected_bytes, "offset_step={offset_step}");
    }
}

#[test]
fn pending_work_is_reported_until_it_is_done() {
    let mut driver = Driver::default();
    let regions = [make_region(0, &[(0, MIB)])];
    let pin = driver.write(&regions);
    assert_eq!(driver.aggregate(&[pin]), AggregationTotals::default());
    let overwrite_epoch = driver.write(&regions);
    assert_eq!(driver.get_usage().pending_aggregation_epoch, Some(overwrite_epoch));
    assert_eq!(driver.index.plan_retention(CONTAINER, &driver.retention, Redundancy::DEFAULT), None);
    assert_eq!(driver.aggregate(&[pin]), AggregationTotals { step_count: 1, ..Default::default() });
    driver.set_retention(overwrite_epoch, &[]);
    assert_eq!(driver.get_usage().pending_aggregation_epoch, Some(pin));
    assert_eq!(driver.aggregate(&[]), AggregationTotals { step_count: 1, freed_stripe_count: 1, ..Default::default() });
}

#[test]
fn small_overlapping_writes_aggregate_to_the_targets() {
    let (mut driver, mut rng, mut pins) = (Driver::default(), StdRng::seed_from_u64(2), Vec::new());
    for round in 0..6 {
        for _ in 0..10_000 {
            driver.write(&[draw_zipf_range(&mut rng, 4096)]);
        }
        pins.push(driver.last_epoch);
        if round % 2 == 1 {
            pins.remove(rng.random_range(0..pins.len() - 1));
        }
        driver.aggregate(&pins);
    }
    driver.aggregate(&[driver.last_epoch]);
    let visible = driver.find_extents(vec![make_region(0, &[(0, 32 * MIB)])], driver.last_epoch).unwrap();
    let run_count = visible.chunk_by(|left, right| left.visible.0[0].get_end() == right.visible.0[0].start).count();
    let usage = driver.get_usage();
    assert_eq!(usage.live_bytes, visible.iter().map(|part| part.visible.get_byte_count()).sum::<u64>());
    assert!(usage.index_entry_count <= 2 * run_count as u64, "run_count={run_count} {usage:?}");
    assert!(usage.stored_bytes <= usage.live_bytes * 5 / 4, "{usage:?}");
}

#[test]
fn adjacent_extents_merge_only_without_a_pin_between_them() {
    let mut driver = Driver::default();
    let epochs: Vec<_> = (0..100).map(|row| driver.write(&[make_region(0, &[(row, 1), (0, 100)])])).collect();
    driver.aggregate(&[epochs[49]]);
    assert_eq!(driver.get_usage().index_entry_count, 2);
    driver.aggregate(&[]);
    assert_eq!(driver.get_usage().index_entry_count, 1);
}

#[test]
fn a_replica_restored_between_steps_does_the_same_work() {
    let (mut driver, mut rng) = (Driver::default(), StdRng::seed_from_u64(3));
    for _ in 0..12_000 {
        driver.write(&[draw_zipf_range(&mut rng, 4096)]);
    }
    driver.set_retention(make_epoch(11_000), &[make_epoch(4000)]);
    let (mut restored, mut totals) = (driver.clone(), [AggregationTotals::default(), AggregationTotals::default()]);
    while driver.run_aggregation_step(&mut totals[0]) {
        restored.index = GroupIndex::decode(restored.index.encode()).unwrap();
        assert!(restored.run_aggregation_step(&mut totals[1]));
        assert_eq!(totals[0], totals[1]);
    }
    assert!(totals[0].step_count > 5 && totals[0].plan_count > 1, "{totals:?}");
    assert!(driver.index.encode() == restored.index.encode());
}

#[test]
fn narrow_stripes_are_kept_when_the_container_allows_no_wider_ones() {
    let mut driver = Driver::default();
    for chunk in 0..100 {
        let mut part = make_write(chunk, OBJECT, &[make_region(chunk.into(), &[(0, 256 * KIB)])]);
        part.stripes[0].shape.data_count = 1;
        part.stripes[0].receipts.truncate(3);
        driver.commit(&make_update(part));
    }
    driver.set_retention(driver.last_epoch, &[]);
    for (data_count_max, expected) in [(1, false), (4, true)] {
        let step =
            driver.index.plan_retention(CONTAINER, &driver.retention, Redundancy::new(data_count_max, 2)).unwrap();
        driver.index.apply_retention(&step);
        assert_eq!(driver.index.has_rewrite_work(CONTAINER), expected);
        assert_eq!(driver.get_usage().pending_aggregation_epoch.is_some(), expected);
    }
}

/// Returns the count of maximal contiguous ranges among `regions` of a byte array's chunk.
fn count_runs(regions: &[ChunkRegion]) -> u64 {
    let mut spans: Vec<_> = regions.iter().map(|region| region.bounds.0[0]).collect();
    spans.sort_unstable();
    let mut end = None;
    let starts_run =
        |span: &&Span| end.replace(span.get_end().max(end.unwrap_or(0))).is_none_or(|end| end < span.start);
    spans.iter().filter(starts_run).count() as u64
}

#[test]
fn a_dense_array_needs_two_entries_per_run_with_an_older_snapshot_and_one_without() {
    let (mut driver, mut rng) = (Driver::default(), StdRng::seed_from_u64(4));
    let mut write_regions = |driver: &mut Driver, count: usize| {
        let draw_region = |_| make_region(0, &[(rng.random_range(0..4 * MIB), rng.random_range(1..16 * KIB))]);
        let regions: Vec<_> = (0..count).map(draw_region).collect();
        regions.chunks(1).for_each(|region| _ = driver.write(region));
        regions
    };
    let older = write_regions(&mut driver, 10_000);
    let pin = driver.last_epoch;
    let newer = write_regions(&mut driver, 300);
    driver.aggregate(&[pin]);
    assert!(driver.get_usage().index_entry_count <= 2 * (count_runs(&older) + count_runs(&newer)));
    driver.aggregate(&[]);
    assert_eq!(driver.get_usage().index_entry_count, count_runs(&[older, newer].concat()));
}

#[test]
fn merging_copies_a_bounded_amount_per_small_write_and_no_large_write() {
    let (mut driver, mut rng) = (Driver::default(), StdRng::seed_from_u64(5));
    (0..64).for_each(|index| _ = driver.write(&[make_region(0, &[(index * MIB, MIB)])]));
    (0..1024).for_each(|index| _ = driver.write(&[make_region(0, &[(64 * MIB + index * 4 * KIB, 4 * KIB)])]));
    assert_eq!(driver.aggregate(&[]).copied_bytes, 4 << 20);
    assert_eq!(driver.get_usage().index_entry_count, 65);
    let mut copied_bytes = 0;
    for _ in 0..1000 {
        driver.write(&[make_region(0, &[(64 * MIB + rng.random_range(0..4 * MIB), 1)])]);
        copied_bytes += driver.aggregate(&[]).copied_bytes;
    }
    // Each write earns 16 KiB for final passes, and a regular pass copies up to 32 KiB on either side of it.
    assert!(copied_bytes <= (1024 + 1000) * (16 << 10) + 1000 * (64 << 10), "copied_bytes={copied_bytes}");
}

#[test]
fn extents_that_are_interleaved_in_any_dimensions_merge_into_one() {
    for lengths in [[1, 24, 24], [24, 1, 24], [24, 24, 1], [24, 1, 1], [1, 24, 1], [1, 1, 1]] {
        let mut regions = vec![make_region(0, &[])];
        for length in lengths {
            let append_span = |region: ChunkRegion| {
                (0..24).step_by(length as usize).map(move |start| {
                    let mut region = region.clone();
                    region.bounds.0.push(Span { start, length });
                    region
                })
            };
            regions = regions.into_iter().flat_map(append_span).collect();
        }
        let mut driver = Driver::default();
        for rank in 0..5 {
            driver.write(&Vec::from_iter(regions.iter().skip(rank).step_by(5).cloned()));
        }
        driver.aggregate(&[]);
        assert_eq!(driver.get_usage().index_entry_count, 1, "lengths={lengths:?}");
    }
}

#[test]
fn rows_with_more_extents_than_one_plan_are_merged() {
    // Two ranks write alternate columns, each in extents of its own height.
    for (row_count, column_count, heights) in
        [(32, 4000, [1, 1]), (3, 9000, [1, 1]), (64, 9000, [64, 64]), (16, 5000, [1, 16]), (12, 5000, [3, 4])]
    {
        let mut driver = Driver::default();
        for (rank, height) in (0..).zip(heights) {
            let list_row = |row: u32| {
                (rank..column_count)
                    .step_by(2)
                    .map(move |column: u32| make_region(0, &[(row, height), (column * 8, 8)]))
            };
            driver.write(&Vec::from_iter((0..row_count).step_by(height as usize).flat_map(list_row)));
        }
        let totals = driver.aggregate(&[]);
        let entry_count = driver.get_usage().index_entry_count;
        assert!(entry_count <= 2 * u64::from(row_count), "entry_count={entry_count} heights={heights:?} {totals:?}");
    }
}

#[test]
fn a_format_4_log_keeps_a_write_after_many_punches_of_absent_keys() {
    let mut driver = Driver::default();
    driver.index.set_legacy_replay(true);
    let make_key = |index: u32| ValueKey { object: ObjectId(1), dkey: "dkey".into(), akey: index.to_string().into() };
    driver.commit(&make_metadata_update((0..5000).map(make_key).map(Mutation::PunchValue).collect()));
    let horizon = driver.commit(&make_metadata_update(vec![Mutation::DestroyObject(ObjectId(2))]));
    driver.set_retention(horizon, &[]);
    // Format 4 spent this step on the tombstones of the keys, so array handles from before the destruction stayed valid.
    assert!(driver.run_aggregation_step(&mut AggregationTotals::default()));
    let write = make_update(make_write(1, OBJECT, &[make_region(0, &[(0, MIB)])]));
    assert_eq!(driver.index.check_update(&write, None), Ok(()));
}
