//! Prototype of placement by tile: a reader computes the groups under its target, and reads their stream records once.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochstore_client::{Error, Object, ReadPosition, Result};
use foldhash::HashMap;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::format::{DirectoryEntry, FlushRecord, Manifest, TILE_DKEY_PREFIX, get_stored_item};
use crate::geometry::{Strides, Target, TilePlacement};
use crate::record::read_records;

pub(super) struct TileIndex {
    placement: TilePlacement,
    object: Object,
    position: ReadPosition,
    manifest: Arc<Manifest>,
    groups: Mutex<HashMap<u16, Arc<OnceCell<GroupRecords>>>>,
}

/// Each record with the index of its schema, and the footprint of each of that schema's variables.
type GroupRecords = Arc<[(FlushRecord, usize, Vec<u32>)]>;

impl TileIndex {
    pub(super) fn from_environment(object: &Object, position: &ReadPosition, manifest: &Arc<Manifest>) -> Option<Self> {
        let placement = TilePlacement::from_environment(object)?;
        let (object, position, manifest) = (object.clone(), position.clone(), manifest.clone());
        Some(Self { placement, object, position, manifest, groups: Mutex::default() })
    }

    /// Returns the regions of `variable` that may have elements of `target`.
    pub(super) async fn find_entries(&self, variable: u32, target: &Target) -> Result<Vec<DirectoryEntry>> {
        let shape = &self.manifest.variables[variable as usize].definition.shape;
        let parts = self.placement.split_target(shape, target, (&Strides::new_dense(shape, 1), 1));
        let groups = try_join_all(Vec::from_iter(parts.iter().map(|part| self.load_group(part.0)))).await?;
        let find_variable = |schema: &Vec<u32>| schema.iter().position(|&index| index == variable);
        let variable_indexes = Vec::from_iter(self.manifest.schemas.iter().map(find_variable));
        let mut entries = BTreeMap::new();
        for ((_, slab, _), records) in parts.iter().zip(groups) {
            for (record, schema, footprints) in records.iter() {
                let Some(&footprint) = variable_indexes[*schema].and_then(|index| footprints.get(index)) else {
                    continue;
                };
                let regions = (0..).zip(get_stored_item(&record.footprints, footprint, "footprint")?);
                for (region_index, (region, _)) in regions.filter(|(_, (region, _))| region.hull.may_intersect(slab)) {
                    let (stream, schema, region) = (record.stream, *schema as u32, region.clone());
                    entries.insert((stream.id, region_index), DirectoryEntry { stream, schema, region_index, region });
                }
            }
        }
        Ok(entries.into_values().collect())
    }

    async fn load_group(&self, group: u16) -> Result<GroupRecords> {
        let cell = self.groups.lock().entry(group).or_default().clone();
        cell.get_or_try_init(|| Box::pin(self.read_group(group))).await.cloned()
    }

    async fn read_group(&self, group: u16) -> Result<GroupRecords> {
        let dkey = self.object.allocate_group_stream(group)?.find_colocated_dkey(TILE_DKEY_PREFIX);
        let records = read_records::<FlushRecord>(&self.object, dkey, "", &self.position).await?;
        let expand_record = |record: FlushRecord| {
            let schema = self.manifest.schema_digests.iter().position(|digest| *digest == record.schema_digest);
            let schema = schema.ok_or_else(|| Error::Malformed(format!("{:?} has no schema", record.stream)))?;
            let expand_run = |&(count, footprint): &(u32, u32)| std::iter::repeat_n(footprint, count as usize);
            let footprints = record.footprint_runs.iter().flat_map(expand_run).collect();
            Ok((record, schema, footprints))
        };
        records.into_iter().map(|(_, record)| expand_record(record.value)).collect()
    }
}
