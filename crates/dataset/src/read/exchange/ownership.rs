//! Divides a stream among the ranks that need it, so that each fetches about as many bytes as it needs. No I/O.

use std::cmp::Reverse;
use std::ops::Range;

use epochstore_client::StreamId;
use epochstore_protocol::{Threshold, define_threshold, mix_bits};
use serde::{Deserialize, Serialize};

/// A rank offers to fetch from this many streams: those of which it needs the most.
const OFFERED_STREAM_COUNT_MAX: Threshold<usize> = define_threshold!(4, 1..=2);
/// A stream is divided separately for each set of this many ranks, which bounds the receivers of one piece.
const CLAIM_COUNT_MAX: Threshold<usize> = define_threshold!(512, 2..=3);

/// What a rank needs of one stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Claim {
    pub(super) needed_bytes: u64,
    /// What the rank offers to fetch. Its offers add up to all that it needs.
    pub(super) offered_bytes: u64,
    /// The bounds of the needed logical addresses.
    pub(super) addresses: Range<u64>,
    /// The logical distance after which the stream returns to a group.
    pub(super) cycle_bytes: u64,
}

/// The rank that fetches each address of a stream. It has the same part of every cycle, and so uses few groups.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Ownership {
    start: u64,
    cycle_bytes: u64,
    /// The first offset of each part in a cycle, and its owner. They ascend from 0.
    parts: Vec<(u64, u32)>,
}

/// Returns the rank that divides `stream`.
pub(super) fn find_coordinator(stream: StreamId, rank_count: u32) -> u32 {
    (mix_bits(stream.name) % u64::from(rank_count)) as u32
}

/// Sets the offers of all the `claims` of `rank`.
pub(super) fn choose_offers(rank: u32, claims: &mut [(StreamId, Claim)]) {
    claims.sort_by_key(|(stream, claim)| Reverse(compute_priority(*stream, rank, claim)));
    let sum_needs =
        |claims: &[(StreamId, Claim)]| claims.iter().map(|(_, claim)| claim.needed_bytes as f64).sum::<f64>();
    let offered_count = OFFERED_STREAM_COUNT_MAX.limit_size(claims.len());
    let scale = sum_needs(claims) / sum_needs(&claims[..offered_count]);
    for (_, claim) in &mut claims[..offered_count] {
        claim.offered_bytes = (claim.needed_bytes as f64 * scale) as u64;
    }
}

/// Needs within a factor of two are ordered by a hash. Otherwise all ranks of a transposition would prefer the same streams.
fn compute_priority(stream: StreamId, rank: u32, claim: &Claim) -> (Option<u32>, u64) {
    (claim.needed_bytes.checked_ilog2(), mix_bits(mix_bits(stream.name) ^ u64::from(rank)))
}

/// Returns the ownership for the rank of each claim.
pub(super) fn assign_owners(stream: StreamId, mut claims: Vec<(u32, Claim)>) -> Vec<(u32, Ownership)> {
    claims.sort_unstable_by_key(|(rank, _)| *rank);
    let set_count = claims.len().div_ceil(CLAIM_COUNT_MAX.get_value_for(claims.len()));
    let mut ownerships = Vec::with_capacity(claims.len());
    for claims in claims.chunks(claims.len().div_ceil(set_count)) {
        let ownership = Ownership::divide_stream(stream, claims);
        ownerships.extend(claims.iter().map(|(rank, _)| (*rank, ownership.clone())));
    }
    ownerships
}

impl Ownership {
    /// `claims` is not empty.
    fn divide_stream(stream: StreamId, claims: &[(u32, Claim)]) -> Self {
        let start = claims.iter().fold(u64::MAX, |start, (_, claim)| start.min(claim.addresses.start));
        let length = claims.iter().fold(1, |length, (_, claim)| claim.addresses.end.saturating_sub(start).max(length));
        let cycle_bytes = claims[0].1.cycle_bytes.clamp(1, length);
        // The offsets below `remainder` occur in one more cycle than the others.
        let (cycle_count, remainder) = ((length / cycle_bytes) as f64, (length % cycle_bytes) as f64);
        let find_offset =
            |owned_bytes: f64| (owned_bytes / (cycle_count + 1.0)).max((owned_bytes - remainder) / cycle_count);
        let total_bytes: f64 = claims.iter().map(|(_, claim)| claim.offered_bytes as f64).sum();
        let (mut parts, mut earlier_bytes) = (Vec::new(), 0.0);
        for (rank, claim) in claims.iter().filter(|(_, claim)| claim.offered_bytes > 0) {
            parts.push((find_offset(earlier_bytes / total_bytes * length as f64) as u64, *rank));
            earlier_bytes += claim.offered_bytes as f64;
        }
        if parts.is_empty() {
            let owner = claims.iter().max_by_key(|(rank, claim)| compute_priority(stream, *rank, claim));
            parts.extend(owner.map(|(rank, _)| (0, *rank)));
        }
        Self { start, cycle_bytes, parts }
    }

    /// Returns whether [`Self::find_owner`] returns a rank below `rank_count`.
    pub(super) fn is_valid(&self, rank_count: u32) -> bool {
        self.cycle_bytes > 0 && !self.parts.is_empty() && self.parts.iter().all(|&(_, rank)| rank < rank_count)
    }

    pub(super) fn find_owner(&self, address: u64) -> u32 {
        let offset = address.saturating_sub(self.start) % self.cycle_bytes;
        self.parts[self.parts.partition_point(|&(start, _)| start <= offset).saturating_sub(1)].1
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    const BATCH_BYTES: u64 = 64 << 20;
    const CYCLE_BYTES: u64 = 7 * BATCH_BYTES;
    const STREAM_BYTES: u64 = 3_000_000_000;

    /// Divides streams that are a grid of `writer_grid` among readers that are one of `reader_grid`. Returns the most
    /// bytes that a reader fetches over the mean, and the most groups that one reads from.
    fn divide_grid(writer_grid: [u64; 2], reader_grid: [u64; 2]) -> (f64, usize) {
        let measure_overlap = |axis: usize, writer: u64, reader: u64| {
            let (writer_length, reader_length) = (reader_grid[axis], writer_grid[axis]);
            let end = ((writer + 1) * writer_length).min((reader + 1) * reader_length);
            end.saturating_sub((writer * writer_length).max(reader * reader_length)) as f64 / writer_length as f64
        };
        let mut stream_claims = BTreeMap::<StreamId, Vec<_>>::new();
        for rank in 0..reader_grid[0] * reader_grid[1] {
            let mut claims = Vec::new();
            for writer in 0..writer_grid[0] * writer_grid[1] {
                let share = measure_overlap(0, writer / writer_grid[1], rank / reader_grid[1])
                    * measure_overlap(1, writer % writer_grid[1], rank % reader_grid[1]);
                let needed_bytes = (share * STREAM_BYTES as f64) as u64;
                let claim =
                    Claim { needed_bytes, offered_bytes: 0, addresses: 0..STREAM_BYTES, cycle_bytes: CYCLE_BYTES };
                let stream = epochstore_protocol::decode(&epochstore_protocol::encode(&(writer, 0u16, 0u8))).unwrap();
                claims.extend((needed_bytes > 0).then_some((stream, claim)));
            }
            choose_offers(rank as u32, &mut claims);
            claims
                .into_iter()
                .for_each(|(stream, claim)| stream_claims.entry(stream).or_default().push((rank as u32, claim)));
        }
        let mut loads = BTreeMap::<u32, (u64, BTreeSet<_>)>::new();
        for (stream, claims) in stream_claims {
            let ownership = assign_owners(stream, claims).remove(0).1;
            for address in (0..STREAM_BYTES).step_by(2_000_003) {
                let load = loads.entry(ownership.find_owner(address)).or_default();
                load.0 += 1;
                load.1.insert((stream, address % CYCLE_BYTES / BATCH_BYTES));
            }
        }
        let mean = loads.values().map(|load| load.0).sum::<u64>() as f64 / (reader_grid[0] * reader_grid[1]) as f64;
        loads
            .values()
            .fold((0.0, 0), |(ratio, count), load| ((load.0 as f64 / mean).max(ratio), load.1.len().max(count)))
    }

    #[test]
    fn ranks_fetch_similar_amounts_from_few_groups() {
        for (writer_grid, reader_grid, ratio_max, group_count_max) in [
            ([20, 20], [20, 20], 1.001, 7),
            ([50, 50], [41, 41], 1.3, 18),
            ([4, 4], [25, 25], 1.3, 8),
            ([1, 200], [200, 1], 3.0, 28),
        ] {
            let (ratio, group_count) = divide_grid(writer_grid, reader_grid);
            println!("{writer_grid:?} on {reader_grid:?}: ratio={ratio} group_count={group_count}");
            assert!(ratio <= ratio_max && group_count <= group_count_max, "ratio={ratio} group_count={group_count}");
        }
    }
}
