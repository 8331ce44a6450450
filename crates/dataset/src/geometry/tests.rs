//! Compares the geometry with an element-by-element model, on seeded random patterns.

use epochstore_client::Selection;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::flat_index::compute_flat_index;
use super::*;

fn list_flat_indexes(slab: &Hyperslab, shape: &[u64]) -> Vec<u64> {
    slab.iter_slabs(|_| false).map(|element| compute_flat_index(element.part.start.into_iter(), shape)).collect()
}

fn draw_slab(rng: &mut StdRng, shape: &[u64], step_max: u64) -> Hyperslab {
    let mut slab = Hyperslab::select_all(shape);
    for (dimension, &length) in shape.iter().enumerate() {
        let (start, step) = (rng.random_range(0..length), rng.random_range(1..=step_max));
        let count = rng.random_range(1..=(length - start).div_ceil(step));
        (slab.start[dimension], slab.count[dimension], slab.step[dimension]) = (start, count, step);
    }
    slab
}

/// Returns a decomposition of one target, and the flat index of each element of its buffer.
fn draw_decomposition(rng: &mut StdRng, shape: &[u64]) -> (Decomposition, Vec<u64>) {
    if shape.is_empty() || rng.random() {
        let step_max = rng.random_range(1..5);
        let slab = draw_slab(rng, shape, step_max);
        return (Decomposition::from_hyperslab(shape, &slab), list_flat_indexes(&slab, shape));
    }
    let mut slabs = Vec::from_iter((0..rng.random_range(2..6)).map(|_| draw_slab(rng, shape, 1)));
    // Boxes that agree in their leading dimensions become repeated runs.
    let (first, leading) = (slabs[0].clone(), ..rng.random_range(0..shape.len()));
    for slab in &mut slabs {
        slab.start[leading].copy_from_slice(&first.start[leading]);
        slab.count[leading].copy_from_slice(&first.count[leading]);
    }
    let boxes =
        OwnedBoxList::from_selections("v", shape, &Vec::from_iter(slabs.iter().map(Hyperslab::get_box))).unwrap();
    let indexes = slabs.iter().flat_map(|slab| list_flat_indexes(slab, shape)).collect();
    (Decomposition::new(shape, boxes.get_list()).unwrap(), indexes)
}

fn run_seeds(check: impl Fn(&mut StdRng, &[u64])) {
    for seed in 0..3000 {
        let mut rng = StdRng::seed_from_u64(seed);
        let dimension_count = rng.random_range(0..4);
        let shape = Vec::from_iter((0..dimension_count).map(|_| rng.random_range(1..=24 / dimension_count)));
        check(&mut rng, &shape);
    }
}

fn sort_distinct(mut indexes: Vec<u64>) -> Vec<u64> {
    indexes.sort_unstable();
    indexes.dedup();
    indexes
}

#[test]
fn transfers_deliver_exactly_the_common_elements() {
    run_seeds(|rng, shape| {
        let ((written, written_indexes), (read, read_indexes)) =
            (draw_decomposition(rng, shape), draw_decomposition(rng, shape));
        let (pattern, target) = (written.get_targets()[0].get_pattern(), &read.get_targets()[0]);
        assert!(pattern.is_valid(shape));
        assert_eq!(epochstore_protocol::decode::<Pattern>(&epochstore_protocol::encode(&pattern)).unwrap(), pattern);
        let piece = Vec::from_iter(sort_distinct(written_indexes.clone()).into_iter().flat_map(u64::to_le_bytes));
        let (buffer_shape, strides) = read.list_layouts(8).remove(0);
        let (mut actual, mut delivered_count) = (vec![0xff; 8 * read_indexes.len()], 0);
        for transfer in plan_transfers(&pattern, target, shape, 8) {
            let mut spans = Vec::new();
            transfer.append_spans(0, &mut spans);
            assert!(spans.array_windows().all(|[left, right]| left.get_end() <= right.start), "{spans:?}");
            let offsets = spans.iter().flat_map(|span| span.iter_runs().flatten());
            let fetched = Vec::from_iter(offsets.map(|offset| piece[offset as usize]));
            let parts = Vec::from_iter(fetched.chunks(13).map(bytes::Bytes::copy_from_slice));
            transfer.deliver(&mut ByteCursor::from_parts(&parts), &buffer_shape, &strides, &mut actual);
            delivered_count += transfer.get_delivered_count();
        }
        let expected = Vec::from_iter(
            read_indexes.iter().map(|index| if written_indexes.contains(index) { *index } else { u64::MAX }),
        );
        assert_eq!(
            Vec::from_iter(actual.as_chunks().0.iter().copied().map(u64::from_le_bytes)),
            expected,
            "{pattern:?} {target:?}"
        );
        assert_eq!(delivered_count as usize, expected.iter().filter(|&&index| index != u64::MAX).count());
    });
}

#[test]
fn the_last_of_overlapping_boxes_is_stored() {
    run_seeds(|rng, shape| {
        let (decomposition, indexes) = draw_decomposition(rng, shape);
        let Target::Runs(runs) = &decomposition.get_targets()[0] else { return };
        let buffer = Vec::from_iter((0..indexes.len()).flat_map(usize::to_le_bytes));
        let find_last = |index| indexes.iter().rposition(|&other| other == index).unwrap();
        let expected =
            Vec::from_iter(sort_distinct(indexes.clone()).into_iter().map(find_last).flat_map(usize::to_le_bytes));
        let mut actual = vec![0; expected.len()];
        for (index, part) in actual.chunks_mut(21).enumerate() {
            runs.gather_range(&buffer, 8, index * 21, part);
        }
        assert_eq!(actual, expected);
    });
}

#[test]
fn hulls_unions_and_fingerprints_agree_with_the_elements() {
    run_seeds(|rng, shape| {
        let (decompositions, indexes): (Vec<_>, Vec<_>) =
            (0..rng.random_range(1..6)).map(|_| draw_decomposition(rng, shape)).unzip();
        let patterns =
            Vec::from_iter(decompositions.iter().map(|decomposition| decomposition.get_targets()[0].get_pattern()));
        let (covered, whole) = (sort_distinct(indexes.concat()), Hyperslab::select_all(shape));
        let is_touched = |slab: &Hyperslab| list_flat_indexes(slab, shape).iter().any(|index| covered.contains(index));

        let probe = draw_slab(rng, shape, 4);
        assert!(Hull::enclose_patterns(patterns.iter(), shape).may_intersect(&probe) || !is_touched(&probe));

        let union = measure_union(&patterns, shape, whole.get_box());
        assert_eq!(union.element_count as usize, covered.len());
        assert_eq!(union.gap.is_some(), union.element_count < whole.get_element_count());
        assert!(union.gap.is_none_or(|gap| gap.get_element_count() > 0 && !is_touched(&gap.into())));

        let elements = sort_distinct(indexes[0].clone());
        let start = rng.random_range(0..elements.len());
        let end = rng.random_range(start + 1..=elements.len());
        let expected = elements[start..end].iter().all(|index| indexes[1..].iter().any(|other| other.contains(index)));
        assert_eq!(is_covered(&patterns[0], start as u64..end as u64, shape, |_| patterns[1..].to_vec()), expected);

        let others = whole.iter_slabs(|_| false).zip(0..).filter(|(_, index)| !indexes[0].contains(index));
        let others: Fingerprint =
            others.map(|(element, _)| Fingerprint::compute(&Pattern::Slab(element.part), shape)).sum();
        assert_eq!(Fingerprint::compute(&patterns[0], shape) + others, Fingerprint::compute_whole(shape));
    });
}

#[test]
fn an_overlap_does_not_hide_a_gap_of_the_same_size() {
    let compute = |start: &[u64]| Fingerprint::compute(&Pattern::Slab(Selection::new(start, &[1, 1]).into()), &[2, 2]);
    let diagonal = compute(&[0, 0]) + compute(&[1, 1]);
    assert_ne!(diagonal + compute(&[0, 1]) + compute(&[0, 1]), Fingerprint::compute_whole(&[2, 2]));
    assert_ne!(diagonal + diagonal, Fingerprint::compute_whole(&[2, 2]));
}

#[test]
fn a_hull_tells_interleaved_writers_apart() {
    let select_record = |record: u64| Hyperslab::from(Selection::from(record * 10..record * 10 + 10));
    let patterns = [1, 5, 9].map(|record| Pattern::Slab(select_record(record)));
    let hull = Hull::enclose_patterns(patterns.iter(), &[200]);
    assert_eq!(Vec::from_iter((0..20).filter(|&record| hull.may_intersect(&select_record(record)))), [1, 5, 9]);
}

#[test]
fn box_trees_and_unions_of_many_boxes_agree_with_the_elements() {
    run_seeds(|rng, shape| {
        let slabs = Vec::from_iter((0..rng.random_range(0..80)).map(|_| draw_slab(rng, shape, 1)));
        let (tree, probe) =
            (BoxTree::new(slabs.iter().map(Hyperslab::list_intervals).collect()), draw_slab(rng, shape, 1));
        let expected = (0..slabs.len()).filter(|&index| do_boxes_overlap(&slabs[index].get_box(), &probe.get_box()));
        let mut actual = Vec::from_iter(tree.iter_overlapping(&probe.list_intervals()));
        actual.sort_unstable();
        assert_eq!(actual, Vec::from_iter(expected));

        let slabs = &slabs[..slabs.len() / 4];
        let covered = sort_distinct(slabs.iter().flat_map(|slab| list_flat_indexes(slab, shape)).collect());
        let union = measure_whole_union(slabs.iter().cloned().map(Pattern::Slab), shape);
        assert_eq!(union.element_count as usize, covered.len());
        let gap = union.gap.map_or(Vec::new(), |gap| list_flat_indexes(&gap.into(), shape));
        assert_eq!(gap.is_empty(), union.element_count == shape.iter().product::<u64>());
        assert!(gap.iter().all(|index| covered.binary_search(index).is_err()));
    });
}

fn measure_whole_union(patterns: impl IntoIterator<Item = Pattern>, shape: &[u64]) -> Union {
    measure_union(&Vec::from_iter(patterns), shape, Hyperslab::select_all(shape).get_box())
}

/// None of these would finish if the work followed the elements, or the intersections of the boxes.
#[test]
fn unions_of_cyclic_repeated_and_crossing_patterns_do_not_enumerate_elements() {
    let select_cyclic = |rank: u64| {
        Pattern::Slab(Hyperslab { start: [rank][..].into(), count: [1 << 50][..].into(), step: [64][..].into() })
    };
    assert_eq!(measure_whole_union((0..63).chain([7]).map(select_cyclic), &[64 << 50]).element_count, 63 << 50);

    let select_cells = |cells: [u64; 3]| {
        let plane = runs::RunList::from_ranges(cells.into_iter().map(|cell| cell..cell + 1));
        Pattern::Runs(runs::RunList { period: 6, repeat_count: 1 << 50, ..plane }.into())
    };
    assert_eq!(measure_whole_union([[0, 2, 4], [1, 2, 5]].map(select_cells), &[1 << 50, 6]).element_count, 5 << 50);

    let length = 200_000;
    let select_cross = |index| [Selection::new(&[index, 0], &[1, length]), Selection::new(&[0, index], &[length, 1])];
    let crosses = (0..length).step_by(2).flat_map(select_cross).map(|selection| Pattern::Slab(selection.into()));
    assert_eq!(measure_whole_union(crosses, &[length; 2]).element_count, length * length / 4 * 3);
}

#[test]
fn the_cells_of_a_mesh_are_stored_once_for_all_levels() {
    let boxes = BoxList { box_count: 3, starts: &[0, 0, 0, 4, 0, 9], counts: Some(&[16, 1, 16, 1, 16, 1]) };
    let Pattern::Runs(list) = Decomposition::new(&[16, 10], boxes).unwrap().get_targets()[0].get_pattern() else {
        panic!("small boxes must become runs")
    };
    assert_eq!((list.runs.len(), list.period, list.repeat_count), (3, 10, 16));
}
