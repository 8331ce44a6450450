//! The in-memory map from fragment ids to locations.
//!
//! Each scope has a sorted list of packed pages. Stripe ids ascend with time, so new fragments change only the last few
//! pages, and the deletion of a checkpoint empties whole pages. `journal/index-size.md` has the measurements.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use epochstore_protocol::{CopyId, FragmentId, Generation, StripeScope, Threshold, define_threshold};
use itertools::Itertools;

use crate::fragment_page::{FragmentPage, StoredCopy};
use crate::segments::Location;

/// Larger pages share their dictionaries among more copies, but hold the inventory's lock longer when they are packed.
const PAGE_COPY_COUNT_MAX: Threshold<usize> = define_threshold!(4096, 4..=12);
/// A page is packed again once it has one unpacked copy for this many that a page can have.
const PAGE_UNPACKED_DIVISOR: usize = 4;
/// A scope may have a full page of unpacked copies, and one for this many that its pages can have.
const SCOPE_UNPACKED_DIVISOR: usize = 128;

/// The pages of one scope, ascending. None is empty.
#[derive(Default)]
struct PageList {
    pages: Vec<FragmentPage>,
    unpacked_count: usize,
    /// Where the search for a page to pack continues, when scattered insertions have left too many copies unpacked.
    next_packed_index: usize,
}

impl PageList {
    fn find_page_index(&self, fragment: FragmentId) -> usize {
        self.pages.partition_point(|page| page.first_fragment <= fragment).saturating_sub(1)
    }

    /// `copies` are sorted by fragment, and otherwise from old to new.
    fn insert_copies(&mut self, mut copies: &[StoredCopy], replaced: &mut Vec<Location>) {
        let page_copy_count = PAGE_COPY_COUNT_MAX.get_value();
        if self.pages.is_empty() {
            return self.pack_pages(0..0, copies, replaced);
        }
        while let Some(first) = copies.first() {
            let index = self.find_page_index(first.id.fragment);
            let end = self.pages.get(index + 1).map(|next| next.first_fragment);
            let run;
            (run, copies) =
                copies.split_at(copies.partition_point(|copy| end.is_none_or(|end| copy.id.fragment < end)));
            if self.pages[index].get_unpacked_count() + run.len() > page_copy_count / PAGE_UNPACKED_DIVISOR {
                self.pack_pages(index..index + 1, run, replaced);
            } else {
                self.modify_page(index, |page| replaced.extend(run.iter().filter_map(|copy| page.insert_copy(copy))));
            }
        }
        while self.unpacked_count > page_copy_count + self.pages.len() * page_copy_count / SCOPE_UNPACKED_DIVISOR {
            let index = self.next_packed_index % self.pages.len();
            self.next_packed_index = index + 1;
            if self.pages[index].get_unpacked_count() > 0 {
                self.pack_pages(index..index + 1, &[], replaced);
            }
        }
    }

    fn remove_copy(&mut self, id: CopyId) -> Option<Location> {
        let index = self.find_page_index(id.fragment);
        let copy = self.modify_page(index, |page| page.remove_copy(id))?;
        if self.pages[index].is_mostly_removed() {
            // Small neighbours join it, so that scattered deletions leave no page per copy.
            let is_small = |page: &FragmentPage| page.get_copy_count() < PAGE_COPY_COUNT_MAX.get_value() / 8;
            let start = index - usize::from(self.pages[..index].last().is_some_and(is_small));
            let end = index + 1 + usize::from(self.pages.get(index + 1).is_some_and(is_small));
            self.pack_pages(start..end, &[], &mut Vec::new());
        }
        Some(copy.location)
    }

    fn modify_page<T>(&mut self, index: usize, modify: impl FnOnce(&mut FragmentPage) -> T) -> T {
        let page = &mut self.pages[index];
        self.unpacked_count -= page.get_unpacked_count();
        let result = modify(page);
        self.unpacked_count += page.get_unpacked_count();
        result
    }

    /// Replaces the pages at `indexes` with equally full ones that also have `new_copies`.
    fn pack_pages(&mut self, indexes: Range<usize>, new_copies: &[StoredCopy], replaced: &mut Vec<Location>) {
        let pages = &self.pages[indexes.clone()];
        self.unpacked_count -= pages.iter().map(FragmentPage::get_unpacked_count).sum::<usize>();
        let old_copies = pages.iter().flat_map(|page| page.iter_copies(|_| true));
        // Among equal fragments the merge keeps the order from old to new.
        let mut copies = Vec::from_iter(
            old_copies.merge_by(new_copies.iter().copied(), |old, new| old.id.fragment <= new.id.fragment),
        );
        copies.dedup_by(|newer, kept| {
            let is_same = newer.id.fragment == kept.id.fragment;
            replaced.extend(is_same.then(|| kept.replace_with(newer)));
            is_same
        });
        let page_count = copies.len().div_ceil(PAGE_COPY_COUNT_MAX.get_value_for(copies.len())).max(1);
        self.pages.splice(indexes, copies.chunks(copies.len().div_ceil(page_count).max(1)).map(FragmentPage::new));
    }
}

/// The fragments of one target.
#[derive(Default)]
pub struct FragmentIndex {
    /// None is empty.
    scopes: BTreeMap<StripeScope, PageList>,
    pub fragment_count: u64,
    pub stored_bytes: u64,
    /// No stored copy has a higher generation.
    pub generation_max: Generation,
}

impl FragmentIndex {
    pub fn get_copy(&self, scope: StripeScope, fragment: FragmentId) -> Option<StoredCopy> {
        let list = self.scopes.get(&scope)?;
        list.pages[list.find_page_index(fragment)].find_copy(fragment)
    }

    /// Sets each fragment's location to that of its last copy, and keeps its highest generation. Returns the replaced
    /// locations. `copies` are not empty, and many at once cost far less per copy.
    pub fn insert_copies(&mut self, scope: StripeScope, copies: &mut [StoredCopy]) -> Vec<Location> {
        assert!(!copies.is_empty(), "a scope has at least one page");
        copies.sort_by_key(StoredCopy::get_sort_key);
        for copy in &*copies {
            self.fragment_count += 1;
            self.stored_bytes += u64::from(copy.location.span.length);
            self.generation_max = self.generation_max.max(copy.id.generation);
        }
        let mut replaced = Vec::new();
        self.scopes.entry(scope).or_default().insert_copies(copies, &mut replaced);
        replaced.iter().for_each(|&location| self.count_removal(location));
        replaced
    }

    /// Removes the fragment unless its generation is above that of `copy`, and returns its location.
    pub fn remove_copy(&mut self, scope: StripeScope, copy: CopyId) -> Option<Location> {
        let list = self.scopes.get_mut(&scope)?;
        let location = list.remove_copy(copy)?;
        if list.pages.is_empty() {
            self.scopes.remove(&scope);
        }
        self.count_removal(location);
        Some(location)
    }

    /// Removes one page of the fragments of `scope`, and returns their locations. There are none after the last page.
    pub fn remove_page(&mut self, scope: StripeScope) -> Vec<Location> {
        let Some(list) = self.scopes.get_mut(&scope) else { return Vec::new() };
        let page = list.pages.pop().expect("a scope has at least one page");
        list.unpacked_count -= page.get_unpacked_count();
        if list.pages.is_empty() {
            self.scopes.remove(&scope);
        }
        page.iter_copies(|_| true).map(|copy| copy.location).inspect(|&location| self.count_removal(location)).collect()
    }

    /// Returns the scopes with at least one fragment, in ascending order.
    pub fn list_scopes(&self) -> Vec<StripeScope> {
        self.scopes.keys().copied().collect()
    }

    /// Returns the copies of `scope` from `first_generation` on whose fragment is above `after`, in ascending order.
    pub fn iter_copies(
        &self,
        scope: StripeScope,
        first_generation: Generation,
        after: Option<FragmentId>,
    ) -> impl Iterator<Item = CopyId> {
        let pages = self
            .scopes
            .get(&scope)
            .map_or(&[][..], |list| &list.pages[after.map_or(0, |after| list.find_page_index(after))..]);
        let pages = pages.iter().filter(move |page| page.generation_max >= first_generation);
        let copies = pages.flat_map(|page| page.iter_copies(|_| true)).map(|copy| copy.id);
        copies.filter(move |copy| copy.generation >= first_generation && Some(copy.fragment) > after)
    }

    /// Returns the copies of `scope` in the segments that `is_selected` accepts. Those segments have only stripes of
    /// `generations`, which are ascending and disjoint, so that other pages are not examined.
    pub fn iter_segment_copies(
        &self,
        scope: StripeScope,
        generations: &[RangeInclusive<Generation>],
        is_selected: impl Fn(u32) -> bool + Copy,
    ) -> impl Iterator<Item = StoredCopy> {
        let pages = self.scopes.get(&scope).map_or(&[][..], |list| &list.pages);
        let find_indexes = move |range: &RangeInclusive<Generation>| {
            let start = pages.partition_point(|page| page.first_fragment.stripe.generation < *range.start());
            let end = pages.partition_point(|page| page.first_fragment.stripe.generation <= *range.end());
            // The first page also has the fragments below its `first_fragment`.
            start.saturating_sub(1)..end.max(1).min(pages.len())
        };
        generations.iter().flat_map(find_indexes).dedup().flat_map(move |index| pages[index].iter_copies(is_selected))
    }

    fn count_removal(&mut self, location: Location) {
        self.fragment_count -= 1;
        self.stored_bytes -= u64::from(location.span.length);
    }
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{ContainerId, GroupId, Span, StripeId, TinyThresholds, mix_bits, set_thread_thresholds};
    use rand::prelude::*;

    use super::*;

    const SCOPE: StripeScope = StripeScope { container: ContainerId(1), group: GroupId(0) };

    fn draw_copy(rng: &mut StdRng) -> StoredCopy {
        let [generation, client, sequence, index, copy_generation, slot] =
            [8, 3, 3, 2, 9, 4].map(|end| rng.random_range(0..end));
        let stripe = StripeId { generation: Generation(generation), client: mix_bits(client.into()), sequence };
        let id =
            CopyId { fragment: FragmentId { stripe, index: index as u8 }, generation: Generation(copy_generation) };
        StoredCopy { id, location: Location { slot, span: Span { start: rng.random(), length: rng.random() } } }
    }

    #[test]
    fn random_changes_match_a_map() {
        for seed in 0..24 {
            set_thread_thresholds(Some(TinyThresholds::new(seed)));
            let (mut rng, mut index) = (StdRng::seed_from_u64(seed), FragmentIndex::default());
            let mut model = BTreeMap::<FragmentId, StoredCopy>::new();
            for step in 0..200 {
                let mut copies = Vec::from_iter((0..1 << rng.random_range(0..6)).map(|_| draw_copy(&mut rng)));
                let CopyId { fragment, generation } = draw_copy(&mut rng).id;
                if rng.random_bool(if step < 60 { 0.8 } else { 0.05 }) {
                    let mut expected = Vec::new();
                    for copy in &copies {
                        model
                            .entry(copy.id.fragment)
                            .and_modify(|old| expected.push(old.replace_with(copy)))
                            .or_insert(*copy);
                    }
                    assert!(index.insert_copies(SCOPE, &mut copies).iter().sorted().eq(expected.iter().sorted()));
                } else {
                    for StoredCopy { id, .. } in copies {
                        let mut removed =
                            model.extract_if(id.fragment..=id.fragment, |_, old| old.id.generation <= id.generation);
                        assert_eq!(index.remove_copy(SCOPE, id), removed.next().map(|(_, old)| old.location));
                    }
                }
                assert_eq!(index.get_copy(SCOPE, fragment).as_ref(), model.get(&fragment));
                let expected = model
                    .values()
                    .map(|copy| copy.id)
                    .filter(|id| id.fragment > fragment && id.generation >= generation);
                assert!(index.iter_copies(SCOPE, generation, Some(fragment)).eq(expected));
                let generations =
                    [Generation(0)..=Generation(0), Generation(generation.0 + 1)..=Generation(generation.0 + 2)];
                let is_in_range = |copy: &StoredCopy| {
                    generations.iter().any(|range| range.contains(&copy.id.fragment.stripe.generation))
                };
                let expected = model.values().copied().filter(|copy| copy.location.slot == 1).filter(is_in_range);
                assert!(
                    index.iter_segment_copies(SCOPE, &generations, |slot| slot == 1).filter(is_in_range).eq(expected)
                );
            }
            let page_lengths = std::iter::repeat_with(|| index.remove_page(SCOPE).len());
            assert_eq!(page_lengths.take_while(|&length| length > 0).sum::<usize>(), model.len());
            assert_eq!((index.fragment_count, index.stored_bytes, index.list_scopes()), (0, 0, Vec::new()));
        }
    }

    /// One of eight targets gets 7,000 of a group's fragments per checkpoint, from 550 ranks within 15 s.
    #[test]
    fn a_fragment_of_a_checkpoint_takes_less_than_16_bytes() {
        let (mut rng, mut index) = (StdRng::seed_from_u64(0), FragmentIndex::default());
        for number in 0..140_000 {
            let (checkpoint, second) = (number / 7000, number % 7000 * 15 / 7000);
            let (client, sequence) =
                (mix_bits(rng.random_range(0..550)), checkpoint * 1500 + second * 100 + rng.random_range(0..200));
            let stripe = StripeId { generation: Generation(checkpoint * 900 + second), client, sequence };
            let id = CopyId {
                fragment: FragmentId { stripe, index: rng.random_range(0..18) },
                generation: stripe.generation,
            };
            let span = Span {
                start: rng.random_range(0..32 << 20),
                length: 262_214 + 1024 * u32::from(id.fragment.index / 16),
            };
            index.insert_copies(
                SCOPE,
                &mut [StoredCopy { id, location: Location { slot: mix_bits((number / 7).into()) as u32 >> 12, span } }],
            );
        }
        let memory_bytes: usize = index.scopes[&SCOPE].pages.iter().map(FragmentPage::measure_memory_bytes).sum();
        assert!((memory_bytes as u64) < 16 * index.fragment_count, "memory_bytes={memory_bytes}");
    }
}
