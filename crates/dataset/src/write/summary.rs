//! Reduces a stream's pieces to regions, and chooses those that its flush record has room for. No I/O.

use bytes::Bytes;
use epochstore_protocol::{Threshold, Ticket, define_threshold};
use indexmap::{IndexMap, IndexSet};

use crate::Hyperslab;
use crate::format::{
    ElementSum, FIRST_FOOTPRINT, NO_FOOTPRINT, Region, SPILLED_FOOTPRINT, Schema, Spill, StoredRegion, Summary,
    compact_tickets, compress_record,
};
use crate::geometry::{ElementSamples, Fingerprint, Hull, Pattern, coalesce_boxes};

/// A footprint has a region for each coalesced pattern, unless that exceeds both the minimum count and one per this many bytes.
const REGION_BYTES_MIN: Threshold<u64> = define_threshold!(32 << 10, 16..=512);
const REGION_COUNT_MIN: Threshold<usize> = define_threshold!(8, 1..=2);
/// Upper bound of a stream's regions beyond the minimum of each footprint.
const REGION_COUNT_MAX: Threshold<usize> = define_threshold!(4096, 1..=4);
/// Upper bounds of the parts of a flush record. A usual record then fits in a group's index.
const RECORD_FOOTPRINT_BYTES_MAX: Threshold<usize> = define_threshold!(1280, 0..=60);
const RECORD_ASSIGNMENT_BYTES_MAX: Threshold<usize> = define_threshold!(512, 10..=24);
const RECORD_TICKET_RUN_COUNT_MAX: Threshold<usize> = define_threshold!(64, 0..=2);
/// A reader that needs a fraction f of a scattered region selects none of its samples with probability (1 - f)^64.
const REGION_SAMPLE_COUNT_MAX: usize = 64;
/// Samples do not enlarge a stream's footprints beyond this, so that they defer no directory of 40,000 streams.
const SAMPLED_FOOTPRINT_BYTES_MAX: usize = 700;
/// A record that spills keeps the footprints with this many variables per region.
const VARIABLES_PER_REGION_MIN: usize = 8;
/// It also keeps the single regions with at least this fraction of their variable, which many ranks may have put.
const SHARED_FRACTION_DENOMINATOR: u64 = 1024;
/// It marks a variable without pieces as spilled too if it has this size, so that more ranks have equal assignments.
const SPILLED_VARIABLE_BYTES_MIN: Threshold<u64> = define_threshold!(64 << 10, 8..=2048);

type Hasher = foldhash::fast::RandomState;

/// The parts of a flush record that describe the pieces.
pub(super) struct StreamSummary {
    pub(super) summary: Summary,
    pub(super) footprints: Bytes,
    pub(super) spill: Option<Spill>,
    /// What `spill` locates.
    pub(super) spilled_bytes: Vec<u8>,
}

struct Footprint {
    region_count: usize,
    sum: ElementSum,
    variable_count: usize,
    /// That of the smallest variable.
    variable_element_count: u64,
}

struct Summarizer<'a> {
    schema: &'a Schema,
    tickets: &'a [(u32, Ticket)],
    /// By their encoded regions.
    footprints: IndexMap<Vec<u8>, Footprint, Hasher>,
    /// For each variable with pieces, the index of its footprint, and those of its first and last ticket.
    variables: Vec<Option<(usize, [u32; 2])>>,
}

/// `pieces` has the variable and the pattern of each piece, in the order of the puts. A spill would start at `offset`.
pub(super) fn summarize_stream(
    schema: &Schema,
    patterns: &[Pattern],
    pieces: impl Iterator<Item = (u32, u32)>,
    tickets: &[(u32, Ticket)],
    offset: u64,
) -> StreamSummary {
    let summarizer = Summarizer::new(schema, patterns, pieces, tickets);
    let mut selected = summarizer.select_footprints();
    let (mut summary, mut footprints) = summarizer.build_summary(&selected, true);
    if RECORD_ASSIGNMENT_BYTES_MAX.is_exceeded_by(summary.assignment.len()) {
        selected.clear();
        (summary, footprints) = summarizer.build_summary(&selected, true);
        let footprint = if summarizer.footprints.is_empty() { NO_FOOTPRINT } else { SPILLED_FOOTPRINT };
        summary.assignment = compress_record(&vec![footprint; schema.variables.len()]).into();
    }
    let (spill, spilled_bytes) =
        (selected.len() < summarizer.footprints.len()).then(|| summarizer.build_spill(&selected, offset)).unzip();
    StreamSummary { summary, footprints: footprints.into(), spill, spilled_bytes: spilled_bytes.unwrap_or_default() }
}

impl<'a> Summarizer<'a> {
    fn new(
        schema: &'a Schema,
        patterns: &[Pattern],
        pieces: impl Iterator<Item = (u32, u32)>,
        tickets: &'a [(u32, Ticket)],
    ) -> Self {
        let mut variable_pieces = vec![None; schema.variables.len()];
        for (piece_index, (variable, pattern)) in (0..).zip(pieces) {
            let ticket_index = tickets.partition_point(|&(piece_count, _)| piece_count <= piece_index) as u32;
            let (pattern_set, byte_count, ticket_range) =
                variable_pieces[variable as usize].get_or_insert((Vec::new(), 0u64, [ticket_index; 2]));
            let element_bytes = schema.variables[variable as usize].1.get_element_bytes() as u64;
            pattern_set.push(pattern);
            *byte_count += patterns[pattern as usize].get_element_count() * element_bytes;
            ticket_range[1] = ticket_index;
        }
        // The regions of the variables with one shape and the same patterns are computed once.
        let (mut pattern_sets, mut variables) = (IndexMap::<_, (u64, Vec<usize>), Hasher>::default(), Vec::new());
        for (variable, pieces) in variable_pieces.into_iter().enumerate() {
            variables.push(pieces.map(|(mut pattern_set, byte_count, ticket_range)| {
                pattern_set.sort_unstable();
                pattern_set.dedup();
                let (set_bytes, members) =
                    pattern_sets.entry((&schema.variables[variable].1.shape, pattern_set)).or_default();
                *set_bytes += byte_count;
                members.push(variable);
                (0, ticket_range)
            }));
        }
        let stream_bytes = pattern_sets.values().map(|(byte_count, _)| byte_count).sum::<u64>();
        let region_bytes_min = REGION_BYTES_MIN.get_value_for(stream_bytes);
        let region_count_max = REGION_COUNT_MAX.get_value_for((stream_bytes / region_bytes_min) as usize);
        let region_bytes = region_bytes_min.max(stream_bytes / region_count_max as u64);
        let mut region_lists = Vec::from_iter(pattern_sets.iter().map(|((shape, pattern_set), (byte_count, _))| {
            let patterns = pattern_set.iter().map(|&pattern| patterns[pattern as usize].clone()).collect();
            list_regions(patterns, shape, (byte_count / region_bytes) as usize)
        }));
        limit_samples(&mut region_lists);
        let mut footprints = IndexMap::default();
        for (regions, (_, members)) in region_lists.into_iter().zip(pattern_sets.into_values()) {
            let sum = regions.iter().fold(ElementSum::default(), |sum, region| sum + region.sum_elements());
            let entry = footprints.entry(StoredRegion::encode_all(&regions));
            let index = entry.index();
            let footprint = entry.or_insert(Footprint {
                region_count: regions.len(),
                sum,
                variable_count: 0,
                variable_element_count: u64::MAX,
            });
            for variable in members {
                footprint.variable_count += 1;
                let element_count = Hyperslab::select_all(&schema.variables[variable].1.shape).get_element_count();
                footprint.variable_element_count = footprint.variable_element_count.min(element_count);
                variables[variable] = variables[variable].map(|(_, ticket_range)| (index, ticket_range));
            }
        }
        Self { schema, tickets, footprints, variables }
    }

    /// Returns the indexes of the flush record's footprints.
    fn select_footprints(&self) -> IndexSet<usize> {
        let mut indexes = IndexSet::from_iter(0..self.footprints.len());
        if !RECORD_FOOTPRINT_BYTES_MAX.is_exceeded_by(self.footprints.keys().map(Vec::len).sum()) {
            return indexes;
        }
        indexes.retain(|&index| {
            let Footprint { region_count, sum, variable_count, variable_element_count } = self.footprints[index];
            variable_count / region_count >= VARIABLES_PER_REGION_MIN
                || region_count == 1 && sum.element_count >= variable_element_count / SHARED_FRACTION_DENOMINATOR
        });
        indexes.sort_by_cached_key(|&index| {
            let footprint = &self.footprints[index];
            (std::cmp::Reverse(footprint.variable_count / footprint.region_count), footprint.variable_element_count)
        });
        let mut byte_count = 0;
        indexes.retain(|&index| {
            byte_count += self.footprints.keys()[index].len();
            byte_count <= RECORD_FOOTPRINT_BYTES_MAX.get_value() / 2
        });
        indexes
    }

    /// Returns the summary of the `selected` footprints, and their bytes.
    fn build_summary(&self, selected: &IndexSet<usize>, is_bounded: bool) -> (Summary, Vec<u8>) {
        let (mut footprints, mut footprint_ends) = (Vec::new(), Vec::new());
        for &index in selected {
            footprints.extend_from_slice(&self.footprints.keys()[index]);
            footprint_ends.push(footprints.len() as u32);
        }
        let has_spill = selected.len() < self.footprints.len();
        let variables = self.variables.iter().zip(&self.schema.variables);
        let assignment = Vec::from_iter(variables.map(|(variable, (_, definition))| match variable {
            Some((index, _)) => {
                selected.get_index_of(index).map_or(SPILLED_FOOTPRINT, |index| FIRST_FOOTPRINT + index as u32)
            }
            None if has_spill
                && !definition.is_incremental
                && SPILLED_VARIABLE_BYTES_MIN.is_reached_by(definition.get_byte_count()) =>
            {
                SPILLED_FOOTPRINT
            }
            None => NO_FOOTPRINT,
        }));
        let ranges = (1..).zip(&self.variables).filter_map(|(end, variable)| {
            variable.filter(|(index, _)| selected.contains(index)).map(|(_, ticket_range)| (end, ticket_range))
        });
        let mut ticket_runs = self.merge_ticket_ranges(ranges.collect(), is_bounded);
        let tickets = compact_tickets(&mut ticket_runs, |index| Some(self.tickets.get(index)?.1));
        (Summary { assignment: compress_record(&assignment).into(), footprint_ends, tickets, ticket_runs }, footprints)
    }

    /// Turns one range per variable into runs. To meet the bound, the largest variables get the range of the whole stream.
    fn merge_ticket_ranges(&self, mut ranges: Vec<(u32, [u32; 2])>, is_bounded: bool) -> Vec<(u32, [u32; 2])> {
        let mut exact = Vec::from_iter(0..ranges.len());
        loop {
            let runs = Vec::from_iter(ranges.chunk_by(|left, right| left.1 == right.1).map(|run| run[run.len() - 1]));
            if !is_bounded || exact.is_empty() || !RECORD_TICKET_RUN_COUNT_MAX.is_exceeded_by(runs.len()) {
                return runs;
            }
            exact.sort_by_cached_key(|&index| self.schema.variables[ranges[index].0 as usize - 1].1.get_byte_count());
            exact.drain(exact.len() / 2..).for_each(|index| ranges[index].1 = [0, self.tickets.len() as u32]);
        }
    }

    fn build_spill(&self, selected: &IndexSet<usize>, offset: u64) -> (Spill, Vec<u8>) {
        let (mut sums, mut fingerprint) = (Vec::new(), Fingerprint::default());
        for ((variable_index, variable), (name, _)) in (0u32..).zip(&self.variables).zip(&self.schema.variables) {
            if let Some((index, _)) = variable.filter(|(index, _)| !selected.contains(index)) {
                sums.push((variable_index, self.footprints[index].sum));
                fingerprint = fingerprint + self.footprints[index].sum.fingerprint * Fingerprint::compute_weight(name);
            }
        }
        let (summary, footprints) = self.build_summary(&(0..self.footprints.len()).collect(), false);
        let (sums, summary) = (compress_record(&sums), compress_record(&summary));
        let sums_end = offset + sums.len() as u64;
        let spill = Spill { sums: offset..sums_end, footprint_offset: sums_end + summary.len() as u64, fingerprint };
        (spill, [sums, summary, footprints].concat())
    }
}

/// Returns the regions of a variable's distinct `patterns`. Its bytes justify `region_count` regions.
fn list_regions(patterns: Vec<Pattern>, shape: &[u64], region_count: usize) -> Vec<StoredRegion> {
    let mut patterns = coalesce_boxes(patterns);
    patterns.sort_by_cached_key(|pattern| pattern.get_index(0, shape));
    let split_patterns = |region_count: usize| {
        Vec::from_iter(
            patterns.chunks(patterns.len().div_ceil(region_count)).map(|members| build_region(members, shape)),
        )
    };
    let region_count_min = REGION_COUNT_MIN.get_value_for(patterns.len());
    if region_count.min(patterns.len()) > region_count_min {
        // A few regions suffice if the patterns fill half of each hull, as block-cyclic or neighbouring ones do.
        let is_tight = |region: &StoredRegion| match region {
            StoredRegion::Box(_) => true,
            StoredRegion::Other(region) => region.hull.count_elements() / 2 < region.element_count,
        };
        if let Some(regions) =
            [1, region_count_min].into_iter().map(split_patterns).find(|regions| regions.iter().all(is_tight))
        {
            return regions;
        }
    }
    split_patterns(region_count.max(region_count_min))
}

/// Removes samples until the regions fit in [`SAMPLED_FOOTPRINT_BYTES_MAX`], or have none.
fn limit_samples(region_lists: &mut [Vec<StoredRegion>]) {
    let mut byte_count: usize = region_lists.iter().map(|regions| StoredRegion::encode_all(regions).len()).sum();
    for _ in 0..=REGION_SAMPLE_COUNT_MAX.ilog2() {
        for region in region_lists.iter_mut().flatten().rev() {
            if let StoredRegion::Other(region) = region
                && byte_count > SAMPLED_FOOTPRINT_BYTES_MAX
            {
                let samples = &mut region.samples;
                byte_count -= samples.get_byte_count();
                samples.remove_half();
                byte_count += samples.get_byte_count();
            }
        }
    }
}

fn build_region(patterns: &[Pattern], shape: &[u64]) -> StoredRegion {
    match patterns {
        [Pattern::Slab(slab)] if slab.is_dense() => {
            StoredRegion::Box(slab.start.iter().copied().zip(slab.count.iter().copied()).collect())
        }
        _ => StoredRegion::Other(Box::new(Region {
            hull: Hull::enclose_patterns(patterns.iter(), shape),
            fingerprint: patterns.iter().map(|pattern| Fingerprint::compute(pattern, shape)).sum(),
            element_count: patterns.iter().map(Pattern::get_element_count).sum(),
            is_box: false,
            samples: ElementSamples::from_patterns(patterns, REGION_SAMPLE_COUNT_MAX),
        })),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use epochstore_client::Selection;
    use epochstore_protocol::{INLINE_VALUE_BYTES_MAX, encode};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::{DataType, VariableDefinition};

    fn build_schema(variable_count: usize, shape: &[u64]) -> Schema {
        let definition = Arc::new(VariableDefinition::new(DataType::Float32, shape));
        let variables = (0..variable_count).map(|index| (format!("v{index}").into(), definition.clone())).collect();
        Schema { variables, attributes: Vec::new() }
    }

    fn build_box(start: &[u64], count: &[u64]) -> Pattern {
        Pattern::Slab(Selection::new(start, count).into())
    }

    #[test]
    fn slabs_of_one_tile_become_one_box() {
        let patterns =
            Vec::from_iter((0..32).rev().map(|index| build_box(&[index / 8, index % 8 * 2, 30], &[1, 2, 10])));
        let summarized =
            summarize_stream(&build_schema(1, &[4, 16, 100]), &patterns, (0..32).map(|pattern| (0, pattern)), &[], 0);
        let expected = StoredRegion::Box([(0, 4), (0, 16), (30, 10)][..].into());
        assert_eq!(summarized.footprints, StoredRegion::encode_all(&[expected]));
    }

    #[test]
    fn a_record_is_bounded_and_its_ticket_ranges_contain_every_piece() {
        let mut rng = StdRng::seed_from_u64(1);
        for (variable_count, pattern_count) in [(3000, 1), (3000, 6), (400, 5000), (3, 5000)] {
            let patterns =
                Vec::from_iter((0..pattern_count).map(|_| build_box(&[rng.random_range(0..1 << 39)], &[1 << 16])));
            let pieces = Vec::from_iter(
                (0..30_000).map(|_| (rng.random_range(0..variable_count), rng.random_range(0..pattern_count))),
            );
            let get_ticket = |piece_index: u32| Ticket { leadership: (1, 1), sequence: (piece_index / 100).into() };
            let tickets = Vec::from_iter((1..290).map(|index| (index * 100, get_ticket(index * 100 - 1))));
            let schema = build_schema(variable_count as usize, &[1 << 40]);
            let StreamSummary { summary, footprints, spill, .. } =
                summarize_stream(&schema, &patterns, pieces.iter().copied(), &tickets, 0);
            assert!(encode(&(&summary, footprints, &spill)).len() < INLINE_VALUE_BYTES_MAX);
            assert_eq!(spill.is_some(), pattern_count > 1);
            for (piece_index, &(variable, _)) in (0..).zip(&pieces).filter(|_| spill.is_none()) {
                assert!(
                    summary
                        .get_ticket_range(variable, get_ticket(28_900))
                        .contains(&get_ticket(piece_index.min(28_900)))
                );
            }
        }
    }
}
