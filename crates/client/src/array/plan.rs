//! The plan of a window of array reads: their lookup, and a prefetch of each stripe that it names.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{ChunkRegion, Epoch, GroupId, StripeId};
use foldhash::HashMap;
use futures::future::join_all;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::fetch::Prefetch;
use super::lookup::{StoredPiece, StripeRead};
use super::pieces::ChunkPiece;
use super::{Array, Selection};
use crate::{ReadPosition, Result, WindowPlan};

pub(super) struct ArrayPlan {
    selections: Vec<Selection>,
    /// Ordered, so that the simulator's seed determines the order of the fetches.
    prefetches: BTreeMap<(GroupId, StripeId), Arc<Prefetch>>,
    memory_bytes: u64,
    /// `None` after a renewal that failed or was cancelled.
    lookup: Mutex<Option<Arc<Lookup>>>,
}

/// The stored parts of some selections at one epoch.
pub(super) struct Lookup {
    pub(super) epoch: Epoch,
    start_time: Instant,
    reads: Vec<StripeRead>,
    /// The index of each part's read and its index in that read, in ascending order of [`get_key_range`].
    part_indexes: Vec<(usize, usize)>,
}

impl ArrayPlan {
    pub(super) async fn create(array: Array, selections: Vec<Selection>, position: ReadPosition) -> Result<Self> {
        let lookup = Lookup::load(&array, &selections, &position).await?;
        let (mut prefetches, mut memory_bytes) = (BTreeMap::new(), 0);
        for read in &lookup.reads {
            memory_bytes += size_of_val(&read.parts[..]) as u64;
            if read.prefetches.is_empty() {
                let (prefetch, fetch_bytes) = Prefetch::plan_fetch(array.get_container(), read)?;
                prefetches.insert((read.group, read.location.id), prefetch);
                memory_bytes += fetch_bytes;
            } else {
                memory_bytes += u64::from(read.location.shape.payload_bytes);
            }
        }
        Ok(Self { selections, prefetches, memory_bytes, lookup: Mutex::new(Some(lookup)) })
    }

    /// Returns the lookup. One of the latest state is repeated first if it began `lifetime` ago or earlier. The
    /// prefetches stay, so a window that expires in a saturated pool is not fetched twice.
    pub(super) async fn renew_lookup(&self, array: &Array, lifetime: Duration) -> Option<Arc<Lookup>> {
        let read_time = Instant::now();
        let mut lookup = self.lookup.lock().await;
        if lookup.take_if(|lookup| read_time.saturating_duration_since(lookup.start_time) >= lifetime).is_some() {
            *lookup = Box::pin(Lookup::load(array, &self.selections, &ReadPosition::Latest)).await.ok();
        }
        lookup.clone()
    }

    /// Gives each of `reads` the bytes that this plan has of its stripe. Stripes are immutable, so any read may use them.
    pub(super) fn attach_prefetches(&self, reads: &mut [StripeRead]) {
        for read in reads {
            read.prefetches.extend(self.prefetches.get(&(read.group, read.location.id)).cloned());
        }
    }
}

impl WindowPlan for ArrayPlan {
    fn count_memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    /// A stripe that fails concerns only the reads that need it, which then fetch it themselves.
    async fn fetch_bytes(&self) -> Result<()> {
        join_all(Vec::from_iter(self.prefetches.values().map(|prefetch| prefetch.run_fetch()))).await;
        Ok(())
    }
}

impl Lookup {
    async fn load(array: &Array, selections: &[Selection], position: &ReadPosition) -> Result<Arc<Self>> {
        let (start_time, mut view) = (Instant::now(), array.open_view(position).await?);
        let reads = array.look_up_pieces(&mut view, array.cut_selections(selections, None)?.0).await?;
        let list_indexes = |index: usize| (0..reads[index].parts.len()).map(move |part_index| (index, part_index));
        let mut part_indexes = Vec::from_iter((0..reads.len()).flat_map(list_indexes));
        part_indexes.sort_by_key(|&(index, part_index)| get_key_range(&reads[index].parts[part_index].piece.region));
        Ok(Arc::new(Self { epoch: view.get_epoch(), start_time, reads, part_indexes }))
    }

    /// Returns the stored region with the highest key.
    pub(super) fn find_last_region(&self) -> Option<&ChunkRegion> {
        self.part_indexes.last().map(|indexes| &self.get_part(indexes).piece.region)
    }

    /// Appends the reads of the stored parts of `pieces` to `reads`.
    pub(super) fn select_reads(&self, pieces: &[ChunkPiece], reads: &mut Vec<StripeRead>) {
        let mut selected_indexes = HashMap::default();
        let get_keys = |indexes: &(usize, usize)| get_key_range(&self.get_part(indexes).piece.region);
        for piece in pieces {
            let [start, end] = get_key_range(&piece.region);
            let first = self.part_indexes.partition_point(|indexes| get_keys(indexes)[1] <= start);
            for indexes in self.part_indexes[first..].iter().take_while(|indexes| get_keys(indexes)[0] < end) {
                let StoredPiece { piece: stored, source } = self.get_part(indexes);
                let Some(common) = stored.region.bounds.intersect(&piece.region.bounds) else { continue };
                let index = *selected_indexes.entry(indexes.0).or_insert_with(|| {
                    let StripeRead { group, location, prefetches, .. } = &self.reads[indexes.0];
                    let (location, prefetches) = (location.clone(), prefetches.clone());
                    reads.push(StripeRead { group: *group, location, parts: Vec::new(), prefetches });
                    reads.len() - 1
                });
                let source = source.narrow(&stored.region.bounds, &common);
                reads[index].parts.push(StoredPiece { source, piece: piece.narrow(common) });
            }
        }
    }

    fn get_part(&self, &(index, part_index): &(usize, usize)) -> &StoredPiece {
        &self.reads[index].parts[part_index]
    }
}

/// Returns the start and the end of a range that overlaps the ranges of all overlapping regions. For disjoint regions,
/// starts and ends have the same order.
fn get_key_range(region: &ChunkRegion) -> [(u64, u32); 2] {
    let offsets = if let [span] = region.bounds.0[..] { [span.start, span.get_end()] } else { [0, 1] };
    offsets.map(|offset| (region.chunk, offset))
}
