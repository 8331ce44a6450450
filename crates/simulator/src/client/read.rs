//! Reads at one epoch: lookups, fetches, and repeated lookups after data has moved.

use epochstore_protocol::{
    Epoch, Error, GroupReply, GroupRequest, Query, QueryResult, ReadEpoch, Result, Span, StripeId, StripeLocation,
    ValueData,
};
use futures::future::try_join_all;

use super::Client;
use crate::CONTAINER;
use crate::data::{CELL_COUNT, Content, ItemKind, OBJECT, Region};

/// Upper bound of the lookups of one region.
const LOOKUP_COUNT_MAX: usize = 5;

pub(super) struct RegionContents {
    epoch: Epoch,
    pub contents: Vec<Content>,
    /// The epoch of a single value's write.
    pub version: Option<Epoch>,
}

impl Client {
    /// Reads `regions` at `epoch`, or else at the latest state, and records the results in the history.
    pub(super) async fn read_regions(&self, regions: &[Region], epoch: Option<Epoch>) -> Result<Vec<RegionContents>> {
        let mut groups: Vec<_> = regions.iter().map(|region| region.item.group).collect();
        groups.dedup();
        let acknowledged_epoch = self.world.history.borrow().get_acknowledged_epoch(&groups);
        let read_epoch = match (epoch, regions) {
            (Some(epoch), _) => ReadEpoch::Issued(epoch),
            (None, [_]) => ReadEpoch::Latest { minimum: Epoch::ZERO },
            (None, _) => ReadEpoch::Issued(self.find_highest_epoch(&groups, GroupRequest::GetLastEpoch).await?),
        };
        let read = async |region: &Region| {
            let result = self.read_region(region, read_epoch).await?;
            self.verify_inclusion("a read", result.epoch, epoch.unwrap_or(acknowledged_epoch));
            self.world.history.borrow_mut().record_read(result.epoch, region.clone(), result.contents.clone());
            self.world.count_event("read");
            Ok(result)
        };
        match try_join_all(regions.iter().map(read)).await {
            Err(Error::EpochReclaimed { horizon, .. }) if epoch.is_none() => {
                self.world.count_event("latest read restarted above the horizon");
                self.find_highest_epoch(&groups, GroupRequest::Close(horizon)).await?;
                Box::pin(self.read_regions(regions, None)).await
            }
            result => result,
        }
    }

    async fn read_region(&self, region: &Region, mut read_epoch: ReadEpoch) -> Result<RegionContents> {
        let query = match region.item.kind {
            ItemKind::Value => Query::Values(vec![region.item.get_key()]),
            ItemKind::Grid | ItemKind::Row => {
                Query::Extents { object: OBJECT, regions: vec![region.to_chunk_region()] }
            }
        };
        let (mut schedule, mut lookup_count) = (self.session.create_retry_schedule(), 0);
        loop {
            let request = GroupRequest::Read { container: CONTAINER, epoch: read_epoch, query: query.clone() };
            let reply = self.session.call_group(region.item.group, request).await?;
            let GroupReply::Read { epoch, result } = reply else { panic!("a read was answered with {reply:?}") };
            (read_epoch, lookup_count) = (ReadEpoch::Issued(epoch), lookup_count + 1);
            // A slow reader gives rewrites and deletes time to overtake its lookup.
            if self.world.draw_bool(0.03) {
                self.session.sleep_for(self.world.draw_duration(0..1500)).await;
            }
            match self.fetch_contents(region, epoch, result).await {
                Err(error) if lookup_count < LOOKUP_COUNT_MAX => {
                    self.session.back_off(&mut schedule, &Error::Unavailable(error.to_string())).await?;
                }
                result => {
                    if result.is_ok() && lookup_count > 1 {
                        self.world.count_event("read completed by a repeated lookup");
                    }
                    return result;
                }
            }
        }
    }

    async fn fetch_contents(&self, region: &Region, epoch: Epoch, result: QueryResult) -> Result<RegionContents> {
        let read_ranges = async |stripes: &[StripeLocation], id: StripeId, ranges: Vec<Span>| {
            let stripe = stripes.iter().find(|stripe| stripe.id == id).expect("a result lists each referenced stripe");
            self.session.read_stripe(region.item.group, stripe, &ranges).await
        };
        let (mut cells, mut version) = ([0; CELL_COUNT], None);
        match result {
            QueryResult::Extents { extents, stripes, .. } => {
                let reads = extents.iter().map(|part| {
                    let mut ranges = Vec::new();
                    part.visible.visit_runs(&part.extent.region.bounds, |run| {
                        ranges.push(Span { start: part.extent.offset + run.start, ..run });
                    });
                    read_ranges(&stripes, part.extent.stripe, ranges)
                });
                for (part, contents) in extents.iter().zip(try_join_all(reads).await?) {
                    let indexes = Region { item: region.item, bounds: part.visible.clone() }.list_cells();
                    indexes.into_iter().zip(contents).for_each(|(cell, content)| cells[cell] = content);
                }
            }
            QueryResult::Values { values, stripes } => {
                if let Some(value) = &values[0] {
                    let ValueData::Striped(slices) = &value.value.data else { panic!("{value:?} is not striped") };
                    let reads = slices.iter().map(|slice| read_ranges(&stripes, slice.stripe, vec![slice.range]));
                    cells.copy_from_slice(&try_join_all(reads).await?.concat());
                    version = Some(value.epoch);
                }
            }
            result => panic!("a lookup of {region:?} was answered with {result:?}"),
        }
        let contents = region.list_cells().into_iter().map(|cell| cells[cell]).collect();
        Ok(RegionContents { epoch, contents, version })
    }
}
