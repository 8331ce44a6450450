//! What a stream tells the commit about its pieces.

use std::collections::BTreeSet;
use std::ops::{Add, Range, RangeInclusive};

use bytes::Bytes;
use epochstore_client::{Coordinates, Error, Result};
use epochstore_protocol::{Ticket, encode_into};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::{Tiling, compress_record, decompress_record, get_stored_item};
use crate::Hyperslab;
use crate::geometry::{ElementSamples, Fingerprint, Hull, Intervals};

/// In [`Summary::assignment`], a variable without pieces.
pub(crate) const NO_FOOTPRINT: u32 = 0;
/// In [`Summary::assignment`], a variable that only the [`Spill`] describes.
pub(crate) const SPILLED_FOOTPRINT: u32 = 1;
/// In [`Summary::assignment`], the first footprint. The others follow.
pub(crate) const FIRST_FOOTPRINT: u32 = 2;

/// Leads from a stream's variables to their footprints. A footprint is a sequence of encoded [`StoredRegion`]s.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Summary {
    /// The footprint of each of the schema's variables, as a compressed `Vec<u32>`. Most ranks have the same bytes.
    pub(crate) assignment: Bytes,
    /// The offset after each footprint.
    pub(crate) footprint_ends: Vec<u32>,
    /// Any higher index stands for [`StreamLocation::last_ticket`](super::StreamLocation::last_ticket).
    pub(crate) tickets: Vec<Ticket>,
    /// For consecutive variables: the index after the last, and the indexes of a lower and an upper bound of their tickets.
    pub(crate) ticket_runs: Vec<(u32, [u32; 2])>,
}

/// Locates the complete summary in a stream whose flush record has no room for it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Spill {
    /// A compressed `Vec<(u32, ElementSum)>`, with each spilled variable's index in the schema. The compressed
    /// [`Summary`] of all variables follows.
    pub(crate) sums: Range<u64>,
    /// Where that summary ends and its footprints start.
    pub(crate) footprint_offset: u64,
    /// The sum of the spilled variables' fingerprints, each multiplied by [`Fingerprint::compute_weight`] of its name.
    pub(crate) fingerprint: Fingerprint,
}

/// Sums over a multiset of a variable's elements.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ElementSum {
    pub(crate) fingerprint: Fingerprint,
    pub(crate) element_count: u64,
}

/// Describes some pieces that one stream has of one variable.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Region {
    pub(crate) hull: Hull,
    /// The sums over the distinct patterns.
    pub(crate) fingerprint: Fingerprint,
    pub(crate) element_count: u64,
    /// Whether the patterns tile the hull's box.
    pub(crate) is_box: bool,
    /// Empty unless the patterns are lists of runs.
    pub(crate) samples: ElementSamples,
}

/// A [`Region`], without what follows from a box.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum StoredRegion {
    /// The start and the length in each dimension.
    Box(Intervals),
    Other(Box<Region>),
}

impl Summary {
    /// Returns the bytes of a footprint of [`Self::assignment`] among those of all.
    pub(crate) fn locate_footprint(&self, footprint: u32) -> Result<Range<usize>> {
        let index = footprint.wrapping_sub(FIRST_FOOTPRINT);
        let end = *get_stored_item(&self.footprint_ends, index, "footprint")? as usize;
        Ok(index.checked_sub(1).map_or(0, |previous| end.min(self.footprint_ends[previous as usize] as usize))..end)
    }

    /// Returns a summary of only the schema's ascending `variables`, whose size does not depend on the others.
    pub(crate) fn select_variables(&self, variables: &[u32]) -> Result<Self> {
        let old_assignment = decompress_record::<Vec<u32>>(&self.assignment)?;
        let (mut assignment, mut footprints) = (vec![NO_FOOTPRINT; old_assignment.len()], HashMap::default());
        let (mut footprint_ends, mut ticket_runs) = (Vec::new(), Vec::new());
        for &variable in variables {
            let footprint = *get_stored_item(&old_assignment, variable, "variable")?;
            if footprint == NO_FOOTPRINT {
                continue;
            }
            let Range { start, end } = self.locate_footprint(footprint)?;
            assignment[variable as usize] = *footprints.entry(footprint).or_insert_with(|| {
                // An unassigned footprint precedes it, and supplies its start.
                footprint_ends.extend([start as u32, end as u32]);
                FIRST_FOOTPRINT + footprint_ends.len() as u32 - 1
            });
            ticket_runs.extend(self.find_ticket_run(variable).filter(|run| ticket_runs.last() != Some(run)));
        }
        let tickets = compact_tickets(&mut ticket_runs, |index| self.tickets.get(index).copied());
        Ok(Self { assignment: compress_record(&assignment).into(), footprint_ends, tickets, ticket_runs })
    }

    fn find_ticket_run(&self, variable: u32) -> Option<(u32, [u32; 2])> {
        self.ticket_runs.get(self.ticket_runs.partition_point(|&(end, _)| end <= variable)).copied()
    }

    /// Returns bounds of the tickets of the pieces of the schema's `variable`.
    pub(crate) fn get_ticket_range(&self, variable: u32, last_ticket: Ticket) -> RangeInclusive<Ticket> {
        let run = self.find_ticket_run(variable);
        let get_ticket = |index: u32| *self.tickets.get(index as usize).unwrap_or(&last_ticket);
        let [first, last] = run.map_or([Ticket::default(), last_ticket], |(_, indexes)| indexes.map(get_ticket));
        first..=last
    }
}

/// Returns [`Summary::tickets`] for `ticket_runs`, and replaces their indexes for `get_ticket` by those in the result.
pub(crate) fn compact_tickets(
    ticket_runs: &mut [(u32, [u32; 2])],
    get_ticket: impl Fn(usize) -> Option<Ticket>,
) -> Vec<Ticket> {
    let used = Vec::from_iter(BTreeSet::from_iter(ticket_runs.iter().flat_map(|(_, range)| *range)));
    for index in ticket_runs.iter_mut().flat_map(|(_, range)| range) {
        *index = used.partition_point(|other| other < index) as u32;
    }
    used.iter().filter_map(|&index| get_ticket(index as usize)).collect()
}

impl ElementSum {
    /// Returns how the elements cover `shape`, if none of the summed regions are equal.
    pub(crate) fn classify_tiling(self, shape: &[u64]) -> Tiling {
        if self.element_count < Hyperslab::select_all(shape).get_element_count() {
            Tiling::Incomplete
        } else if self.fingerprint == Fingerprint::compute_whole(shape) {
            Tiling::Disjoint
        } else {
            Tiling::Overlapping
        }
    }
}

impl Add for ElementSum {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let element_count = self.element_count.saturating_add(other.element_count);
        Self { fingerprint: self.fingerprint + other.fingerprint, element_count }
    }
}

impl StoredRegion {
    pub(crate) fn encode_all(regions: &[Self]) -> Vec<u8> {
        regions.iter().fold(Vec::new(), |bytes, region| encode_into(region, bytes))
    }

    /// Removes the first region from `bytes`, and checks that it is not empty and lies within `shape`.
    pub(crate) fn decode_next(bytes: &mut &[u8], shape: &[u64]) -> Result<Self> {
        let region;
        (region, *bytes) =
            postcard::take_from_bytes(bytes).map_err(|error| Error::Malformed(format!("a region: {error}")))?;
        let is_inside =
            |(&(start, length), &end): (&(u64, u64), &u64)| length > 0 && end.checked_sub(length) >= Some(start);
        let is_valid = match &region {
            Self::Box(extents) => extents.len() == shape.len() && extents.iter().zip(shape).all(is_inside),
            Self::Other(other) => other.hull.is_valid(shape),
        };
        if is_valid { Ok(region) } else { Err(Error::Malformed(format!("{region:?} is outside shape {shape:?}"))) }
    }

    /// Returns the lowest index in each dimension of the first region of `bytes`.
    pub(crate) fn find_first_start(bytes: &[u8]) -> Option<Coordinates> {
        match postcard::take_from_bytes(bytes).ok()?.0 {
            Self::Box(extents) => Some(extents.iter().map(|&(start, _)| start).collect()),
            Self::Other(region) => Some(region.hull.get_box().start),
        }
    }

    pub(crate) fn list_intervals(&self) -> Intervals {
        match self {
            Self::Box(extents) => {
                let mut intervals = Intervals::from_slice(extents);
                intervals.iter_mut().for_each(|(start, end)| *end += *start);
                intervals
            }
            Self::Other(region) => region.hull.list_intervals(),
        }
    }

    pub(crate) fn sum_elements(&self) -> ElementSum {
        match self {
            Self::Box(extents) => ElementSum {
                fingerprint: Fingerprint::compute_box(extents),
                element_count: extents.iter().fold(1, |product, &(_, length)| product.saturating_mul(length)),
            },
            Self::Other(region) => ElementSum { fingerprint: region.fingerprint, element_count: region.element_count },
        }
    }

    /// Returns the region if `is_match` accepts its hull.
    pub(crate) fn expand_if(self, is_match: impl Fn(&Hull) -> bool) -> Option<Region> {
        if let Self::Other(region) = self {
            return is_match(&region.hull).then_some(*region);
        }
        let hull = Some(Hull::from_intervals(&self.list_intervals())).filter(is_match)?;
        let ElementSum { fingerprint, element_count } = self.sum_elements();
        Some(Region { hull, fingerprint, element_count, is_box: true, samples: ElementSamples::default() })
    }
}
