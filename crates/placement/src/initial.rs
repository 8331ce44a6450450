//! The members of each group among the servers that the pool was created with: a cyclic block design.
//!
//! The servers form a ring on which each fault domain is contiguous. With `n` servers, `n` consecutive groups are a
//! round, and group `j` of a round takes 18 evenly spaced ring positions that start at `j`. So within a round each slot
//! (leader, first backup and so on) visits every server exactly once, a run of groups covers the ring evenly, and a
//! fault domain gets its proportional count of members, rounded up.
//!
//! Even spacing alone would give a server the same 17 peers in all its groups. The ring is therefore cut into cells too
//! short to contain two members of a group, and each slot rotates each cell by a pseudo-random distance. A rotation is
//! a bijection, so it preserves the balance.

use std::ops::Range;

use epochstore_protocol::{MEMBER_COUNT_MAX, ServerId};

use crate::domains::FaultDomains;
use crate::hash::{choose_index, hash_words};

/// The initial servers, ordered by fault domain.
#[derive(Debug)]
pub(crate) struct Ring {
    servers: Vec<ServerId>,
    /// The cell of each ring position: whole fault domains, or a part of one.
    cells: Vec<Range<usize>>,
    /// Count of members per group.
    width: usize,
    /// The most members that a group has in one fault domain.
    domain_member_count_max: usize,
    /// Coprime to the ring length, so that repeated steps visit every position.
    spare_step: usize,
}

impl Ring {
    pub(crate) fn new(domains: &FaultDomains, server_count: usize) -> Self {
        let mut servers: Vec<_> = (0..server_count as u32).map(ServerId).collect();
        servers.sort_by_key(|&server| domains.get_domain(server));
        let domain_sizes: Vec<_> =
            servers.chunk_by(|&a, &b| domains.get_domain(a) == domains.get_domain(b)).map(<[_]>::len).collect();
        let width = server_count.min(MEMBER_COUNT_MAX);
        let domain_size_max = domain_sizes.iter().copied().max().unwrap_or(0);
        Self {
            servers,
            cells: cut_cells(&domain_sizes, server_count / width.max(1)),
            width,
            domain_member_count_max: (domain_size_max * width).div_ceil(server_count.max(1)).max(1),
            spare_step: choose_coprime_step(server_count),
        }
    }

    pub(crate) fn get_domain_member_count_max(&self) -> usize {
        self.domain_member_count_max
    }

    /// Returns the members of each group, by slot.
    pub(crate) fn compute_members(&self, group_count: usize) -> Vec<Vec<ServerId>> {
        let length = self.servers.len().max(1);
        let mut rows = Vec::with_capacity(group_count);
        for round in 0..group_count.div_ceil(length) as u64 {
            let offsets = self.compute_slot_offsets(round);
            for start in 0..length.min(group_count - rows.len()) {
                let members = offsets.iter().map(|&offset| {
                    let position = wrap_index(start + offset, length);
                    let cell = &self.cells[position];
                    let rotation = choose_index([round << 32 | (offset as u64) << 16 | cell.start as u64], cell.len());
                    self.servers[cell.start + wrap_index(position - cell.start + rotation, cell.len())]
                });
                rows.push(members.collect());
            }
        }
        rows
    }

    /// Iterates over all initial servers in the order in which they replace failed members of `group`.
    pub(crate) fn iter_spares(&self, group: usize) -> impl Iterator<Item = ServerId> {
        let length = self.servers.len();
        let start = group + choose_index([(group / length.max(1)) as u64], length);
        (0..length).map(move |step_count| self.servers[(start + step_count * self.spare_step) % length])
    }

    /// Returns the ring offset of each slot. Adjacent slots are in different fault domains, which spreads the index
    /// replicas and narrow stripes. The order differs per round, so that a leader's groups fail over to many servers.
    fn compute_slot_offsets(&self, round: u64) -> Vec<usize> {
        let mut strata: Vec<_> = (0..self.width).collect();
        strata.sort_by_key(|&stratum| (stratum % self.domain_member_count_max, hash_words([round, stratum as u64])));
        strata.into_iter().map(|stratum| stratum * self.servers.len() / self.width).collect()
    }
}

/// Packs whole fault domains into cells of up to `cell_length_max` positions, and splits larger domains.
fn cut_cells(domain_sizes: &[usize], cell_length_max: usize) -> Vec<Range<usize>> {
    let mut cells: Vec<Range<usize>> = Vec::new();
    let mut is_last_cell_open = false;
    for &domain_size in domain_sizes {
        let start = cells.last().map_or(0, |cell| cell.end);
        match cells.last_mut() {
            Some(cell) if is_last_cell_open && cell.len() + domain_size <= cell_length_max => cell.end += domain_size,
            _ => {
                let part_count = domain_size.div_ceil(cell_length_max);
                let get_boundary = |part: usize| start + part * domain_size / part_count;
                cells.extend((0..part_count).map(|part| get_boundary(part)..get_boundary(part + 1)));
                is_last_cell_open = part_count == 1;
            }
        }
    }
    cells.into_iter().flat_map(|cell| std::iter::repeat_n(cell.clone(), cell.len())).collect()
}

/// Returns `index % length` for an `index` below `2 * length`.
fn wrap_index(index: usize, length: usize) -> usize {
    if index < length { index } else { index - length }
}

/// Returns a step near 0.618 of `length`, which spreads the first few positions over the whole ring, and reaches all.
pub(crate) fn choose_coprime_step(length: usize) -> usize {
    (length * 618 / 1000..).find(|&step| compute_gcd(step, length) == 1).unwrap_or(1)
}

fn compute_gcd(a: usize, b: usize) -> usize {
    if b == 0 { a } else { compute_gcd(b, a % b) }
}
