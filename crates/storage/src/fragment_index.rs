//! The in-memory map from fragment ids to locations.
//!
//! Each scope has a sorted list of pages of 32-byte entries. A hash table would need up to 75 bytes per fragment just
//! after it doubled, and would pause to rehash; pages of varying size would fragment the heap. So pages
//! have one size, and stay dense by sharing entries with their neighbours, as in a B*-tree.

use std::collections::BTreeMap;
use std::mem;

use epochstore_protocol::{CopyId, FragmentId, Generation, Span, StripeId, StripeScope};

use crate::format::STORED_FRAGMENT_BYTES_MAX;
use crate::segments::Location;

/// The capacity of every page but a small scope's only one.
const PAGE_ENTRY_COUNT: usize = 64;
/// Entries move to a neighbouring page only if that leaves both with some room.
const SPARE_ENTRY_COUNT_MIN: usize = 4;

/// What the index knows about a fragment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredCopy {
    pub generation: Generation,
    pub location: Location,
}

#[derive(Clone, Copy)]
struct PackedEntry {
    stripe: StripeId,
    generation: Generation,
    slot: u32,
    offset: u32,
    /// The length in the high 24 bits, and the fragment index in the low 8.
    length_and_index: u32,
}

const _: () = assert!(size_of::<PackedEntry>() == 32 && STORED_FRAGMENT_BYTES_MAX < 1 << 24);

impl PackedEntry {
    fn new(fragment: FragmentId, StoredCopy { generation, location }: StoredCopy) -> Self {
        let length_and_index = location.span.length << 8 | u32::from(fragment.index);
        Self { stripe: fragment.stripe, generation, slot: location.slot, offset: location.span.start, length_and_index }
    }

    fn get_fragment(&self) -> FragmentId {
        FragmentId { stripe: self.stripe, index: self.length_and_index as u8 }
    }

    fn get_copy(&self) -> StoredCopy {
        let span = Span { start: self.offset, length: self.length_and_index >> 8 };
        StoredCopy { generation: self.generation, location: Location { slot: self.slot, span } }
    }
}

/// Ascending, non-empty pages. There is at least one.
type Pages = Vec<Vec<PackedEntry>>;

/// Returns the page to which `fragment` belongs, and the result of a binary search in that page.
fn search_pages(pages: &Pages, fragment: FragmentId) -> (usize, Result<usize, usize>) {
    let page_index = pages.partition_point(|page| page[0].get_fragment() <= fragment).saturating_sub(1);
    (page_index, pages[page_index].binary_search_by_key(&fragment, PackedEntry::get_fragment))
}

/// Returns the lower index of the pair of adjacent pages that includes `page_index` and has the fewest entries, and
/// their count.
fn find_sparsest_pair(pages: &Pages, page_index: usize) -> Option<(usize, usize)> {
    let lower_indexes = (page_index.saturating_sub(1)..=page_index).filter(|index| index + 1 < pages.len());
    lower_indexes.map(|index| (index, pages[index].len() + pages[index + 1].len())).min_by_key(|&(_, count)| count)
}

/// Evens a full page out with a neighbour, or else with a new page.
fn relieve_full_page(pages: &mut Pages, page_index: usize) {
    let pair = find_sparsest_pair(pages, page_index)
        .filter(|&(_, count)| count + SPARE_ENTRY_COUNT_MIN <= 2 * PAGE_ENTRY_COUNT);
    let (lower_index, entry_count) = pair.unwrap_or_else(|| {
        pages.insert(page_index + 1, Vec::with_capacity(PAGE_ENTRY_COUNT));
        (page_index, PAGE_ENTRY_COUNT)
    });
    let [lower, upper] = pages.get_disjoint_mut([lower_index, lower_index + 1]).expect("both pages exist");
    match (entry_count / 2).checked_sub(lower.len()) {
        Some(moved_count) => lower.extend(upper.drain(..moved_count)),
        None => drop(upper.splice(..0, lower.drain(entry_count / 2..))),
    }
}

/// Removes an empty page, or joins a page with a neighbour if one has room for both.
fn merge_sparse_page(pages: &mut Pages, page_index: usize) {
    if pages[page_index].is_empty() {
        pages.remove(page_index);
    } else if let Some((lower_index, entry_count)) = find_sparsest_pair(pages, page_index)
        && entry_count + SPARE_ENTRY_COUNT_MIN <= PAGE_ENTRY_COUNT
    {
        let upper = pages.remove(lower_index + 1);
        pages[lower_index].extend(upper);
    }
}

/// The fragments of one target.
#[derive(Default)]
pub struct FragmentIndex {
    scopes: BTreeMap<StripeScope, Pages>,
    pub fragment_count: u64,
    pub stored_bytes: u64,
    /// No stored copy has a higher generation.
    pub generation_max: Generation,
}

impl FragmentIndex {
    pub fn get_copy(&self, scope: StripeScope, fragment: FragmentId) -> Option<StoredCopy> {
        let pages = self.scopes.get(&scope)?;
        let (page_index, entry_index) = search_pages(pages, fragment);
        Some(pages[page_index][entry_index.ok()?].get_copy())
    }

    /// Sets the fragment's location, keeps the higher generation, and returns the replaced location.
    pub fn insert_copy(&mut self, scope: StripeScope, copy: CopyId, location: Location) -> Option<Location> {
        let mut entry = PackedEntry::new(copy.fragment, StoredCopy { generation: copy.generation, location });
        self.stored_bytes += u64::from(location.span.length);
        self.generation_max = self.generation_max.max(copy.generation);
        let Some(pages) = self.scopes.get_mut(&scope) else {
            self.scopes.insert(scope, vec![vec![entry]]);
            self.fragment_count += 1;
            return None;
        };
        let (page_index, entry_index) = search_pages(pages, copy.fragment);
        let page = &mut pages[page_index];
        match entry_index {
            Ok(entry_index) => {
                entry.generation = entry.generation.max(page[entry_index].generation);
                let replaced = mem::replace(&mut page[entry_index], entry).get_copy().location;
                self.stored_bytes -= u64::from(replaced.span.length);
                Some(replaced)
            }
            Err(entry_index) => {
                page.insert(entry_index, entry);
                if page.len() == PAGE_ENTRY_COUNT {
                    relieve_full_page(pages, page_index);
                }
                self.fragment_count += 1;
                None
            }
        }
    }

    /// Removes the fragment unless its generation is above that of `copy`, and returns its location.
    pub fn remove_copy(&mut self, scope: StripeScope, copy: CopyId) -> Option<Location> {
        let pages = self.scopes.get_mut(&scope)?;
        let (page_index, entry_index) = search_pages(pages, copy.fragment);
        let page = &mut pages[page_index];
        let entry_index = entry_index.ok().filter(|&index| page[index].generation <= copy.generation)?;
        let location = page.remove(entry_index).get_copy().location;
        merge_sparse_page(pages, page_index);
        if pages.is_empty() {
            self.scopes.remove(&scope);
        }
        self.fragment_count -= 1;
        self.stored_bytes -= u64::from(location.span.length);
        Some(location)
    }

    /// Removes all fragments of `scope`, and passes each location to `on_removed`.
    pub fn remove_scope(&mut self, scope: StripeScope, mut on_removed: impl FnMut(Location)) {
        for entry in self.scopes.remove(&scope).into_iter().flatten().flatten() {
            let location = entry.get_copy().location;
            self.fragment_count -= 1;
            self.stored_bytes -= u64::from(location.span.length);
            on_removed(location);
        }
    }

    /// Returns the scopes with at least one fragment, in ascending order.
    pub fn list_scopes(&self) -> Vec<StripeScope> {
        self.scopes.keys().copied().collect()
    }

    /// Returns the fragments of `scope` in ascending order.
    pub fn iter_copies(&self, scope: StripeScope) -> impl Iterator<Item = (CopyId, Location)> {
        self.scopes.get(&scope).into_iter().flatten().flatten().map(|entry| {
            (CopyId { fragment: entry.get_fragment(), generation: entry.generation }, entry.get_copy().location)
        })
    }
}
