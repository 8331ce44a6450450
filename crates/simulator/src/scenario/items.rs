//! Reads and writes the items through the production client, and records the results in the history.

use std::rc::Rc;

use epochstore_client::{
    Array, ArrayDefinition, ArrayHandle, Batch, Container, ContainerHandle, Error, Object, Pool, ReadPosition, Result,
    Selection,
};
use epochstore_placement::{locate_chunk, locate_dkey};
use epochstore_protocol::{Epoch, GroupId, Mutation, ObjectId, ValueKey};
use epochstore_session::{Write, WriteOperation};

use super::data::{
    Content, ELEMENT_BYTES, ITEM_KINDS, Item, ItemKind, Region, TAG_OBJECT, VALUE_OBJECT, WriteId, build_empty_put,
    decode_cells, encode_cells,
};
use super::history::{Outcome, Update};
use super::world::World;
use crate::CONTAINER;

/// Lets a client use the items without a request.
#[derive(Clone)]
pub(super) struct ItemHandles(ContainerHandle, Vec<ArrayHandle>);

/// One client's handles. The chunks of two arrays and the values of one object are the items.
pub(super) struct Items {
    pub container: Container,
    world: Rc<World>,
    /// Indexed by [`ItemKind`].
    arrays: Vec<Array>,
    values: Object,
    /// The process whose reads the observer follows.
    process: Option<u64>,
    group_count: u16,
}

pub(super) struct RegionContents {
    pub contents: Vec<Content>,
    /// The epoch of a single value's write.
    pub version: Option<Epoch>,
}

impl ItemHandles {
    /// Creates arrays with one chunk in each group.
    pub async fn create(container: Container, group_count: u16) -> Result<Self> {
        let mut handles = Vec::new();
        for kind in [ItemKind::Grid, ItemKind::Row] {
            let (_, chunk_shape) = Item { group: GroupId(0), kind }.get_whole_region().get_element_box();
            let mut shape = chunk_shape.clone();
            shape[0] *= u64::from(group_count);
            let definition = ArrayDefinition::new(&shape, ELEMENT_BYTES)?.with_chunk_shape(&chunk_shape)?;
            handles.push(container.create_array(&format!("{kind:?}"), definition).await?.export_handle());
        }
        Ok(Self(container.export_handle(), handles))
    }
}

impl Items {
    pub fn attach(world: &Rc<World>, pool: &Pool, process: Option<u64>) -> Result<Self> {
        let ItemHandles(container, arrays) =
            world.item_handles.get().expect("the first phase creates the items").clone();
        let container = pool.attach_container(container)?;
        let arrays = arrays.into_iter().map(|handle| container.attach_array(handle)).collect::<Result<_>>()?;
        let (values, group_count) =
            (container.open_object(VALUE_OBJECT)?, world.get_cluster().list_groups().len() as u16);
        Ok(Self { container, world: world.clone(), arrays, values, group_count, process })
    }

    /// Returns the first epoch at which all items exist.
    pub fn get_creation_epoch(&self) -> Epoch {
        self.arrays.iter().map(Array::get_creation_epoch).max().unwrap_or_default()
    }

    /// Commits a batch of puts, punches and conditions in `groups`.
    pub async fn write_batch(
        &self,
        updates: Vec<Update>,
        groups: Vec<GroupId>,
        fence_token: Option<u64>,
    ) -> Result<()> {
        let write = self.world.history.borrow_mut().begin_write(updates.clone(), groups.clone(), fence_token);
        let container = fence_token.map_or(self.container.clone(), |token| self.container.with_fence_token(token));
        let (mut batch, tag) = (container.begin_batch(), self.build_tag_key(write, groups[0]));
        batch.put_value(&container.open_object(TAG_OBJECT)?, &tag.dkey, &tag.akey, "")?;
        updates.iter().try_for_each(|update| self.add_update(&mut batch, write, update))?;
        self.finish_write(write, batch.commit().await)?;
        self.world.count_event(if groups.len() == 1 { "single write" } else { "cross-group write" });
        Ok(())
    }

    /// Writes `regions` of arrays, one per group, so that the session can pack the write. It does nothing if the observer
    /// could not tell the write from another one of `process`.
    pub async fn write_packable(&self, process: u64, regions: Vec<Region>) -> Result<()> {
        let build_signature = |Region { item, bounds }: &Region| {
            (process, self.get_array(*item).get_object(), self.find_chunk(*item), bounds.get_byte_count())
        };
        let (signatures, observer) = (Vec::from_iter(regions.iter().map(build_signature)), &self.world.observer);
        if signatures.iter().any(|signature| observer.borrow().untagged_writes.contains_key(signature)) {
            return Ok(());
        }
        let (groups, updates): (_, Vec<_>) =
            regions.into_iter().map(|region| (region.item.group, Update::Put(region))).unzip();
        let write = self.world.history.borrow_mut().begin_write(updates.clone(), groups, None);
        let mut batch = self.container.begin_batch();
        updates.iter().try_for_each(|update| self.add_update(&mut batch, write, update))?;
        observer.borrow_mut().untagged_writes.extend(signatures.into_iter().map(|signature| (signature, write)));
        let result = batch.commit().await;
        observer.borrow_mut().untagged_writes.retain(|_, other| *other != write);
        self.finish_write(write, result)
    }

    /// Commits updates without data through the session, so that `groups[0]` coordinates even a condition of another
    /// group, and so that a rollback leaves the markers.
    pub async fn write_metadata(&self, updates: Vec<Update>, groups: Vec<GroupId>) -> Result<()> {
        let write = self.world.history.borrow_mut().begin_write(updates.clone(), groups.clone(), None);
        let mut mutations = vec![(groups[0], build_empty_put(self.build_tag_key(write, groups[0])))];
        let broadcast = |mutation: Mutation| groups.iter().map(move |&group| (group, mutation.clone()));
        for update in updates {
            match update {
                Update::Put(_) => unreachable!("a put has data"),
                Update::Punch(Region { item, .. }) => {
                    mutations.push((item.group, Mutation::PunchValue(self.build_key(item))))
                }
                Update::Require(item, _, expected_epoch) => {
                    mutations.push((item.group, Mutation::Require { key: self.build_key(item), expected_epoch }));
                }
                Update::Rollback(epoch) => {
                    for object in self.arrays.iter().map(Array::get_object).chain([VALUE_OBJECT]) {
                        mutations.extend(broadcast(Mutation::Rollback { object: Some(object), epoch }));
                    }
                }
                Update::RaiseFence(token) => mutations.extend(broadcast(Mutation::RaiseWriteFence(token))),
            }
        }
        let operations = mutations.into_iter().map(|(group, mutation)| WriteOperation::Metadata { group, mutation });
        let redundancy = self.container.get_options().redundancy;
        let request = Write {
            container: CONTAINER,
            redundancy,
            fence_token: None,
            is_idempotent: false,
            operations: operations.collect(),
        };
        self.finish_write(write, self.container.get_pool().get_session().write(request).await.map_err(Error::from))
    }

    /// Reads `regions` at `epoch`, or else at the latest state, with one call for each kind of item.
    pub async fn read_regions(&self, regions: &[Region], epoch: Option<Epoch>) -> Result<Vec<RegionContents>> {
        let mut results = Vec::new();
        self.world.observer.borrow_mut().requested_epochs.extend(epoch);
        for kind in ITEM_KINDS {
            let regions: Vec<_> = regions.iter().filter(|region| region.item.kind == kind).collect();
            let groups: Vec<_> = regions.iter().map(|region| region.item.group).collect();
            let minimum_epoch = epoch.unwrap_or(self.world.history.borrow().get_acknowledged_epoch(&groups));
            let position = epoch.map_or(ReadPosition::Latest, ReadPosition::Epoch);
            if regions.is_empty() {
                continue;
            }
            if let Some(process) = self.process {
                self.world.observer.borrow_mut().begin_read(process);
            }
            let result = match kind {
                ItemKind::Value => self.read_values(&regions, &position).await,
                ItemKind::Grid | ItemKind::Row => self.read_array(&regions, &position).await,
            };
            if self.process.is_some_and(|process| self.world.observer.borrow_mut().finish_read(process))
                && result.is_ok()
            {
                self.world.count_event("read completed by a repeated lookup");
            }
            let (read_epoch, contents) = result?;
            self.world.verify_inclusion("a read", read_epoch, minimum_epoch);
            for (region, result) in regions.into_iter().zip(contents) {
                self.world.history.borrow_mut().record_read(read_epoch, region.clone(), result.contents.clone());
                self.world.count_event("read");
                results.push(result);
            }
        }
        Ok(results)
    }

    async fn read_values(&self, regions: &[&Region], position: &ReadPosition) -> Result<(Epoch, Vec<RegionContents>)> {
        let keys: Vec<_> =
            regions.iter().map(|region| self.build_key(region.item)).map(|key| (key.dkey, key.akey)).collect();
        let values = self.values.get_many(&keys, position).await?;
        let contents = regions.iter().zip(values.value).map(|(region, value)| match value {
            Some(value) => RegionContents { contents: decode_cells(&value.value), version: Some(value.epoch) },
            None => RegionContents { contents: vec![0; region.list_cells().len()], version: None },
        });
        Ok((values.epoch, contents.collect()))
    }

    async fn read_array(&self, regions: &[&Region], position: &ReadPosition) -> Result<(Epoch, Vec<RegionContents>)> {
        let selections: Vec<_> = regions.iter().map(|region| self.build_selection(region)).collect();
        let mut bytes = vec![u8::MAX; regions.iter().map(|region| region.bounds.get_byte_count() as usize).sum()];
        let (array, fill) = (self.get_array(regions[0].item), [0; ELEMENT_BYTES as usize]);
        let epoch = array.read_into(&selections, position, &mut bytes, &fill).await?.epoch;
        let mut cells = decode_cells(&bytes).into_iter();
        let contents = regions.iter().map(|region| cells.by_ref().take(region.list_cells().len()).collect());
        Ok((epoch, contents.map(|contents| RegionContents { contents, version: None }).collect()))
    }

    fn add_update(&self, batch: &mut Batch<'_>, write: WriteId, update: &Update) -> Result<()> {
        let (Update::Put(Region { item, .. }) | Update::Punch(Region { item, .. }) | Update::Require(item, ..)) =
            *update
        else {
            unreachable!("a batch cannot hold {update:?}");
        };
        let (ValueKey { dkey, akey, .. }, is_value) = (self.build_key(item), item.kind == ItemKind::Value);
        let encode = |region: &Region| encode_cells(region.compute_contents(write));
        let result = match update {
            Update::Put(region) if is_value => batch.put_value(&self.values, &dkey, &akey, encode(region)),
            Update::Put(region) => {
                batch.write_array(self.get_array(item), &[self.build_selection(region)], encode(region))
            }
            Update::Punch(region) if !is_value => {
                batch.punch_array(self.get_array(item), &[self.build_selection(region)])
            }
            Update::Require(_, _, expected_epoch) => batch.require_value(&self.values, &dkey, &akey, *expected_epoch),
            _ => batch.punch_akey(&self.values, &dkey, &akey),
        };
        result.map(drop)
    }

    fn finish_write(&self, write: WriteId, result: Result<Epoch>) -> Result<()> {
        let outcome = match result {
            Ok(epoch) => Outcome::Acknowledged(epoch),
            Err(Error::OutcomeUnknown(_)) => Outcome::Unknown,
            Err(_) => Outcome::Refused,
        };
        self.world.history.borrow_mut().finish_write(write, outcome);
        result.map(drop)
    }

    fn get_array(&self, item: Item) -> &Array {
        &self.arrays[item.kind as usize]
    }

    fn find_chunk(&self, item: Item) -> u64 {
        let object = self.get_array(item).get_object();
        let is_in_group = |chunk: &u64| locate_chunk(self.group_count, CONTAINER, object, *chunk) == item.group;
        (0..self.group_count.into()).find(is_in_group).expect("consecutive chunks are in consecutive groups")
    }

    fn build_selection(&self, region: &Region) -> Selection {
        let ((mut start, count), (_, chunk_shape)) =
            (region.get_element_box(), region.item.get_whole_region().get_element_box());
        start[0] += self.find_chunk(region.item) * chunk_shape[0];
        Selection::new(&start, &count)
    }

    fn build_key(&self, item: Item) -> ValueKey {
        self.find_key(VALUE_OBJECT, item.group, b"a")
    }

    fn build_tag_key(&self, write: WriteId, group: GroupId) -> ValueKey {
        self.find_key(TAG_OBJECT, group, &write.to_be_bytes())
    }

    fn find_key(&self, object: ObjectId, group: GroupId, akey: &[u8]) -> ValueKey {
        let is_in_group = |dkey: &u8| locate_dkey(self.group_count, CONTAINER, object, &[*dkey]) == group;
        let dkey = (0..=u8::MAX).find(is_in_group).expect("each of the few groups has a dkey of one byte");
        ValueKey { object, dkey: vec![dkey].into(), akey: akey.to_vec().into() }
    }
}
