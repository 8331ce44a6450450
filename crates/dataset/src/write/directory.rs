//! Builds the directory of one decomposition from the regions of all streams. No I/O.

use std::ops::RangeInclusive;

use epochstore_client::{Result, StreamId};
use epochstore_protocol::Ticket;

use super::pages::PAGE_ENTRY_COUNT_MAX;
use crate::format::{ElementSum, Leaf, PageContents, StoredRegion, Tiling, compress_record};
use crate::geometry::{BoxArray, Fingerprint, Hull};

/// The encoded footprints of one decomposition.
#[derive(Default)]
pub(super) struct RegionList {
    bytes: Vec<u8>,
    /// The index in the stream table and the length of each footprint.
    footprints: Vec<(u32, u32)>,
}

/// See [`Directory`](crate::format::Directory).
pub(super) struct BuiltDirectory {
    pub(super) tiling: Tiling,
    pub(super) fingerprint: Fingerprint,
    pub(super) region_count: usize,
    /// The compressed pages of the regions.
    pub(super) leaves: Vec<(Hull, Vec<u8>)>,
}

impl RegionList {
    pub(super) fn add_footprint(&mut self, stream: u32, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
        self.footprints.push((stream, bytes.len() as u32));
    }

    pub(super) fn get_byte_count(&self) -> u64 {
        self.bytes.len() as u64
    }
}

/// `get_order(stream, variable)` bounds the order of a stream's pieces, for each of the directory's `variables`.
pub(super) fn build_directory(
    list: &RegionList,
    shape: &[u64],
    variables: &[u32],
    get_order: impl Fn(u32, u32) -> RangeInclusive<(Ticket, StreamId)>,
) -> Result<BuiltDirectory> {
    let (mut boxes, mut streams, mut sums, mut offsets) = (BoxArray::default(), Vec::new(), Vec::new(), vec![0]);
    for &(stream, length) in &list.footprints {
        let end = offsets[streams.len()] + length as usize;
        let mut bytes = &list.bytes[end - length as usize..end];
        while !bytes.is_empty() {
            let region = StoredRegion::decode_next(&mut bytes, shape)?;
            boxes.add_box(&region.list_intervals());
            sums.push((region.sum_elements(), streams.len() as u32));
            streams.push(stream);
            offsets.push(end - bytes.len());
        }
    }
    let mut total = sums.iter().fold(ElementSum::default(), |total, &(sum, _)| total + sum);
    let (mut order, mut region_count) = (Vec::from_iter(0..sums.len() as u32), sums.len());
    if total.classify_tiling(shape) != Tiling::Disjoint {
        let mut is_kept = vec![false; sums.len()];
        sums.sort_unstable_by_key(|(sum, _)| sum.fingerprint);
        (total, region_count) = Default::default();
        for equal in sums.chunk_by(|left, right| left.0.fingerprint == right.0.fingerprint) {
            (total, region_count) = (total + equal[0].0, region_count + 1);
            if let [(_, index)] = equal {
                is_kept[*index as usize] = true;
                continue;
            }
            // Many ranks may write the same elements, such as a scalar or a coordinate. A region is dropped only if,
            // for each variable, all its pieces are earlier than all pieces of an equal region.
            for &variable in variables {
                let ranges =
                    equal.iter().map(|&(_, index)| (index as usize, get_order(streams[index as usize], variable)));
                let latest_start = ranges.clone().map(|(_, range)| *range.start()).max();
                ranges.for_each(|(index, range)| is_kept[index] |= Some(*range.end()) >= latest_start);
            }
        }
        order.retain(|&index| is_kept[index as usize]);
    }
    let tiling = match total.classify_tiling(shape) {
        Tiling::Disjoint if region_count < sums.len() => Tiling::Exact,
        tiling => tiling,
    };
    drop(sums);

    let (mut leaves, mut stack) = (Vec::new(), vec![&mut order[..]]);
    while let Some(indexes) = stack.pop().filter(|indexes| !indexes.is_empty()) {
        if PAGE_ENTRY_COUNT_MAX.is_exceeded_by(indexes.len()) {
            boxes.bisect_boxes(indexes);
            stack.extend(<[_; 2]>::from(indexes.split_at_mut(indexes.len() / 2)));
            continue;
        }
        let hull = Hull::from_intervals(&boxes.enclose_boxes(indexes.iter().copied()));
        let (indexes, mut regions) = (indexes.iter().map(|&index| index as usize), Vec::new());
        indexes.clone().for_each(|index| regions.extend_from_slice(&list.bytes[offsets[index]..offsets[index + 1]]));
        let leaf = Leaf::Regions { streams: indexes.map(|index| streams[index]).collect(), regions: regions.into() };
        leaves.push((hull, compress_record(&PageContents::Leaf(leaf.into()))));
    }
    Ok(BuiltDirectory { tiling, fingerprint: total.fingerprint, region_count, leaves })
}
