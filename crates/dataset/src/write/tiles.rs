//! Prototype of placement by tile: a rank writes one stream to each group under its puts.
//!
//! A stream's record shares the commit of its last unit. Overlapping puts are not ordered, coverage is assumed, and a put
//! blocks forever once the unfinished units of all streams exhaust the queue's memory bound.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use epochstore_client::{Object, Result};
use epochstore_protocol::Ticket;

use super::output::{PutData, append_target};
use super::queue::WriteQueue;
use super::table::{TableBuilder, TableSummary};
use super::units::UnitWriter;
use crate::VariableDefinition;
use crate::format::{FlushRecord, StreamLocation, TILE_DKEY_PREFIX, compress_record};
use crate::geometry::{Pattern, Strides, Target, TilePlacement};
use crate::record::encode_record;

/// A rank has many short streams, for each of which the kernel would otherwise clear a huge page.
const HEAP_BYTES_MAX: u64 = 2 << 20;

pub(super) struct TileStreams {
    placement: TilePlacement,
    object: Object,
    queue: Arc<WriteQueue>,
    /// By group.
    streams: BTreeMap<u16, (UnitWriter, Vec<TilePiece>)>,
}

type TilePiece = (Arc<str>, Arc<VariableDefinition>, Pattern);

impl TileStreams {
    pub(super) fn from_environment(object: &Object, queue: &Arc<WriteQueue>) -> Option<Self> {
        let placement = TilePlacement::from_environment(object)?;
        Some(Self { placement, object: object.clone(), queue: queue.clone(), streams: BTreeMap::new() })
    }

    pub(super) async fn append_piece(
        &mut self,
        (name, definition): (&Arc<str>, &Arc<VariableDefinition>),
        target: &Target,
        strides: &Strides,
        data: PutData<'_>,
    ) -> Result<()> {
        let element_bytes = definition.get_element_bytes();
        for (group, slab, strides) in self.placement.split_target(&definition.shape, target, (strides, element_bytes)) {
            let (units, pieces) = match self.streams.entry(group) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let stream = self.object.allocate_group_stream(group)?;
                    let mut units = UnitWriter::new(stream, self.queue.clone());
                    units.heap_bytes_max = HEAP_BYTES_MAX;
                    entry.insert((units, Vec::new()))
                }
            };
            pieces.push((name.clone(), definition.clone(), Pattern::Slab(slab.clone())));
            append_target(units, &Target::Slab(slab), (&strides, element_bytes), data).await?;
        }
        Ok(())
    }

    /// Queues the end of each stream. `rank_table` has the rank's schema, whose digest is `schema_digest`.
    pub(super) async fn finish_streams(self, rank_table: &TableBuilder, schema_digest: [u8; 32]) -> Result<()> {
        for (mut units, pieces) in self.streams.into_values() {
            let mut table = rank_table.clone_variables();
            pieces.into_iter().for_each(|(name, definition, pattern)| table.add_piece(&name, &definition, pattern));
            let (table, TableSummary { footprints, footprint_runs }) = table.finish(Vec::new());
            let table_offset = units.get_length();
            units.append_copy(&compress_record(&table)).await?;
            let (id, length) = (units.stream.get_id(), units.get_length());
            let record = FlushRecord {
                stream: StreamLocation { id, table_offset, length, last_ticket: Ticket::default() },
                schema_digest,
                is_from_owner: false,
                tickets: Vec::new(),
                footprints,
                footprint_runs,
            };
            units.record = Some((units.stream.find_colocated_dkey(TILE_DKEY_PREFIX), encode_record(&record).into()));
            units.queue_unit().await?;
            // The table ended exactly at the end of a unit.
            if let Some((dkey, record)) = units.record {
                let object = self.object.clone();
                self.queue.start_write(None, async move |_| {
                    object.put(&dkey, &id.name.to_be_bytes(), record).await.map(drop)
                })?;
            }
        }
        Ok(())
    }
}
