//! Chooses the streams that a get reads, and finds their pieces with as few tables as possible.

use std::sync::Arc;

use epochstore_client::{Error, Result, Selection, StreamReader};
use epochstore_protocol::{Threshold, define_threshold};
use foldhash::HashSet;
use futures::{StreamExt, TryStreamExt, stream};

use super::cache::run_indexed_loads;
use super::plan::Planner;
use super::table::{LoadedPiece, TableCache};
use crate::format::{DirectoryEntry, StreamEntry, Tiling};
use crate::geometry::BoxTree;

/// If more streams than this have no sample in a selection, only those that prove to have some of it become sources.
const UNLIKELY_SOURCE_COUNT_MAX: Threshold<usize> = define_threshold!(4, 0..=1);
/// More sources than this are cached only for a selection that is used again, since an analyst's rarely is.
const CACHED_SOURCE_COUNT_MAX: Threshold<usize> = define_threshold!(256, 0..=2);
const CONCURRENT_PROBE_COUNT: usize = 32;

/// A stream that may have selected elements.
pub(super) struct Source {
    stream: StreamEntry,
    /// The bounds of one of its regions, if no other stream has selected elements of its pieces within them. Such
    /// pieces need no tickets, so another stream's table can describe them.
    exclusive_bounds: Option<Selection>,
    /// False if each of its regions has samples, and none of those is selected.
    is_likely: bool,
}

impl Planner {
    /// Returns the sources of `variable`. Those of one layout are adjacent.
    pub(super) async fn find_sources(&self, variable: u32) -> Result<Arc<[Source]>> {
        let key = (self.id, self.index.directories.resolve_directory(variable).await?);
        if let Some(sources) = self.index.plans.sources.get(&key) {
            return Ok(sources);
        }
        let mut sources = self.list_sources(Box::pin(self.find_entries(variable)).await?, variable);
        if UNLIKELY_SOURCE_COUNT_MAX.is_exceeded_by(sources.iter().filter(|source| !source.is_likely).count()) {
            sources = Box::pin(self.probe_sources(sources, variable)).await?;
        }
        sources.sort_unstable_by_key(|source| (source.stream.get_layout(), source.stream.location.id));
        let sources = Arc::<[_]>::from(sources);
        if self.is_reused() || !CACHED_SOURCE_COUNT_MAX.is_exceeded_by(sources.len()) {
            self.index.plans.sources.insert(key, sources.clone(), size_of_val(&*sources));
        }
        Ok(sources)
    }

    /// Returns the pieces of `sources` whose bounds overlap those of a target.
    pub(super) async fn find_pieces(
        &self,
        tables: &TableCache,
        sources: &[Source],
        variable: u32,
    ) -> Result<Vec<LoadedPiece>> {
        let is_match = |bounds: &[_]| self.decomposition.get_tree().iter_overlapping(bounds).next().is_some();
        let groups =
            &Vec::from_iter(sources.chunk_by(|left, right| left.stream.get_layout() == right.stream.get_layout()));
        let look_up_tables = |sources: &[&Source]| {
            let opened = Vec::from_iter(sources.iter().map(|source| tables.open_table(&source.stream)));
            async {
                let ranges = opened.iter().map(|table| (&table.reader, table.locate_table(), 1));
                StreamReader::look_up_ranges(ranges.collect()).await.map(|()| opened)
            }
        };
        look_up_tables(&Vec::from_iter(groups.iter().map(|group| &group[0]))).await?;
        let load_layout = |index: usize| async move {
            let is_shared =
                groups[index].len() > 1 && groups[index].iter().any(|source| source.exclusive_bounds.is_some());
            if is_shared { tables.load_layout(&groups[index][0].stream, variable).await } else { Ok(None) }
        };
        let layouts = run_indexed_loads(groups.len(), load_layout).await?;
        let (mut pieces, mut unshared) = (Vec::with_capacity(sources.len()), Vec::new());
        for (group, layout) in groups.iter().zip(layouts) {
            for source in *group {
                match (&layout, &source.exclusive_bounds) {
                    (Some(layout), Some(bounds)) if layout.has_size_of(bounds) => layout.append_pieces(
                        &tables.open_table(&source.stream),
                        &bounds.start,
                        is_match,
                        &mut pieces,
                    )?,
                    _ => unshared.push(source),
                }
            }
        }
        let opened = look_up_tables(&unshared).await?;
        let found = run_indexed_loads(opened.len(), |index| tables.find_pieces(&opened[index], variable, is_match));
        pieces.extend(found.await?.into_iter().flatten());
        Ok(pieces)
    }

    async fn find_entries(&self, variable: u32) -> Result<Vec<DirectoryEntry>> {
        let (directories, decomposition) = (&self.index.directories, &self.decomposition);
        let mut entries =
            directories.find_entries(variable, |hull| decomposition.has_target_in(hull, |_| true)).await?;
        // In a tiling, the regions with exactly a target's elements are the only ones that have any. So a restart on
        // the same irregular decomposition reads one stream, although all hulls overlap.
        if self.index.get_tiling(variable).is_exact() && entries.len() > 1 {
            let stored = HashSet::from_iter(entries.iter().map(|entry| entry.region.fingerprint));
            let fingerprints = decomposition.list_fingerprints();
            let selected = HashSet::from_iter(fingerprints);
            entries.retain(|entry| {
                selected.contains(&entry.region.fingerprint)
                    || decomposition.has_target_in(&entry.region.hull, |target| !stored.contains(&fingerprints[target]))
            });
        }
        Ok(entries)
    }

    fn list_sources(&self, entries: Vec<DirectoryEntry>, variable: u32) -> Vec<Source> {
        let tree = (self.index.get_tiling(variable) != Tiling::Disjoint)
            .then(|| BoxTree::new(entries.iter().map(|entry| entry.region.hull.list_intervals()).collect()));
        let build_source = |(index, DirectoryEntry { stream, region })| {
            let has_overlap = |tree: &BoxTree| tree.iter_overlapping(tree.get_box(index)).nth(1).is_some();
            let is_exclusive = !tree.as_ref().is_some_and(has_overlap);
            let is_likely = region.samples.is_empty()
                || region.samples.iter_flat_indexes().any(|sample| self.decomposition.may_select(sample));
            Source { stream, exclusive_bounds: is_exclusive.then(|| region.hull.get_box()), is_likely }
        };
        let mut sources = Vec::from_iter(entries.into_iter().enumerate().map(build_source));
        sources.sort_unstable_by_key(|source| (source.stream.location.id, !source.is_likely));
        sources.dedup_by_key(|source| source.stream.location.id);
        sources
    }

    /// Returns the likely `sources`, and the others that have selected elements. If each element is in one stream, the
    /// search ends when all are found, which is usually before the first probe.
    async fn probe_sources(&self, sources: Vec<Source>, variable: u32) -> Result<Vec<Source>> {
        let tables = &self.index.tables;
        // The writers of a reader's cells also have its edges and vertices.
        let (mut likely, others): (Vec<_>, Vec<_>) =
            sources.into_iter().partition(|source| source.is_likely || tables.is_open(source.stream.location.id));
        let mut missing_count = u64::MAX;
        if self.index.get_tiling(variable) == Tiling::Disjoint && !others.is_empty() {
            let found_count = self.count_elements(tables, &likely, variable).await?;
            missing_count = self.decomposition.get_element_count().saturating_sub(found_count);
        }
        let mut has_elements = vec![false; others.len()];
        let probe_source = |index: usize| {
            let source = &others[index..=index];
            async move { Ok::<_, Error>((index, self.count_elements(&tables.create_temporary(), source, variable).await?)) }
        };
        let mut probes = stream::iter(0..others.len()).map(probe_source).buffer_unordered(CONCURRENT_PROBE_COUNT);
        while missing_count > 0
            && let Some((index, found_count)) = probes.try_next().await?
        {
            has_elements[index] = found_count > 0;
            missing_count = missing_count.saturating_sub(found_count);
        }
        drop(probes);
        likely.extend(others.into_iter().zip(has_elements).filter_map(|(source, is_kept)| is_kept.then_some(source)));
        Ok(likely)
    }
}
