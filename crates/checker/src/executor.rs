//! Performs actions through the public client API.

use epochstore_client::{
    Array, ArrayDefinition, ArrayHandle, Batch, Container, ContainerHandle, Epoch, Object, ObjectId, Pool,
    ReadPosition, Result, Selection,
};
use serde::{Deserialize, Serialize};

use crate::dataset::{Dataset, Region, Triple};
use crate::history::{Action, Content, OperationId, Outcome};
use crate::payload::{ELEMENT_BYTES, collect_runs, decode_region, decode_value, encode_region, encode_value};

/// The object of [`Dataset::Values`].
pub(crate) const VALUES_OBJECT: ObjectId = ObjectId(1);
/// The one-dimensional datasets start at this element, so that a truncated 64-bit offset is detected.
const LINEAR_ORIGIN: u64 = 1 << 42;

/// Lets a client start while the pool is unavailable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DatasetHandles {
    container: ContainerHandle,
    arrays: Vec<ArrayHandle>,
}

pub(crate) struct Executor {
    container: Container,
    /// In the order of [`Dataset::ARRAYS`].
    arrays: Vec<Array>,
    object: Object,
}

impl Executor {
    pub(crate) async fn create_datasets(container: Container) -> Result<Self> {
        let mut arrays = Vec::new();
        for dataset in Dataset::ARRAYS {
            arrays.push(container.create_array(&get_array_name(dataset), define_array(dataset)?).await?);
        }
        Self::new(container, arrays)
    }

    pub(crate) async fn open_datasets(container: Container) -> Result<Self> {
        let mut arrays = Vec::new();
        for dataset in Dataset::ARRAYS {
            arrays.push(container.open_array(&get_array_name(dataset), &ReadPosition::Latest).await?);
        }
        Self::new(container, arrays)
    }

    pub(crate) fn attach_datasets(pool: &Pool, handles: DatasetHandles) -> Result<Self> {
        let container = pool.attach_container(handles.container)?;
        let arrays = handles.arrays.into_iter().map(|handle| container.attach_array(handle)).collect::<Result<_>>()?;
        Self::new(container, arrays)
    }

    fn new(container: Container, arrays: Vec<Array>) -> Result<Self> {
        Ok(Self { object: container.open_object(VALUES_OBJECT)?, container, arrays })
    }

    pub(crate) fn export_handles(&self) -> DatasetHandles {
        let arrays = self.arrays.iter().map(Array::export_handle).collect();
        DatasetHandles { container: self.container.export_handle(), arrays }
    }

    pub(crate) fn get_container(&self) -> &Container {
        &self.container
    }

    /// Returns the client's estimate of the servers' clocks.
    pub(crate) fn get_clock(&self) -> Epoch {
        self.container.get_pool().get_session().get_clock()
    }

    pub(crate) async fn execute_action(&self, id: OperationId, action: &Action) -> Outcome {
        self.try_execute_action(id, action).await.unwrap_or_else(Outcome::Failed)
    }

    async fn try_execute_action(&self, id: OperationId, action: &Action) -> Result<Outcome> {
        let mut batch = self.container.begin_batch();
        match action {
            Action::Write(regions) => {
                regions.iter().try_for_each(|region| self.add_write(&mut batch, id, region))?;
                batch.commit().await.map(Outcome::Committed)
            }
            Action::Punch(regions) => {
                regions.iter().try_for_each(|region| self.add_punch(&mut batch, region))?;
                batch.commit().await.map(Outcome::Committed)
            }
            Action::Read(region, position) => self.read_region(region, position).await,
            Action::CreateSnapshot(name) => Ok(Outcome::Committed(self.container.create_snapshot(name).await?.epoch)),
            Action::DeleteSnapshot(name) => self.container.delete_snapshot(name).await.map(|()| Outcome::Deleted),
            Action::ListSnapshots => {
                let snapshots = self.container.list_snapshots().await?.into_iter();
                Ok(Outcome::Listed(snapshots.map(|snapshot| (snapshot.name, snapshot.epoch)).collect()))
            }
        }
    }

    fn add_write(&self, batch: &mut Batch<'_>, id: OperationId, region: &Region) -> Result<()> {
        if let Some(array) = self.find_array(region) {
            return batch.write_array(array, &[convert_to_selection(region)], encode_region(id, region)).map(drop);
        }
        region.iter_rows().flatten().try_for_each(|cell| {
            let (dkey, akey) = get_value_key(cell);
            batch.put_value(&self.object, &dkey, &akey, encode_value(id, cell)).map(drop)
        })
    }

    fn add_punch(&self, batch: &mut Batch<'_>, region: &Region) -> Result<()> {
        let whole = region.dataset.select_all();
        if let Some(array) = self.find_array(region) {
            batch.punch_array(array, &[convert_to_selection(region)]).map(drop)
        } else if *region == whole {
            batch.punch_object(&self.object).map(drop)
        } else if region.count[2] == whole.count[2] {
            region.iter_rows().try_for_each(|row| batch.punch_dkey(&self.object, &get_value_key(row.start).0).map(drop))
        } else {
            let mut keys = region.iter_rows().flatten().map(get_value_key);
            keys.try_for_each(|(dkey, akey)| batch.punch_akey(&self.object, &dkey, &akey).map(drop))
        }
    }

    async fn read_region(&self, region: &Region, position: &ReadPosition) -> Result<Outcome> {
        if let Some(array) = self.find_array(region) {
            let bytes = array.read(convert_to_selection(region), position).await?;
            return Ok(Outcome::Read(bytes.epoch, decode_region(region, &bytes.value)));
        }
        let keys: Vec<_> = region.iter_rows().flatten().map(get_value_key).collect();
        let values = self.object.get_many(&keys, position).await?;
        let contents = region.iter_rows().flatten().zip(values.value);
        let contents =
            contents.map(|(cell, value)| value.map_or(Content::Empty, |value| decode_value(cell, &value.value)));
        Ok(Outcome::Read(values.epoch, collect_runs(contents)))
    }

    fn find_array(&self, region: &Region) -> Option<&Array> {
        self.arrays.get(region.dataset as usize)
    }
}

fn get_array_name(dataset: Dataset) -> String {
    format!("{dataset:?}").to_lowercase()
}

fn define_array(dataset: Dataset) -> Result<ArrayDefinition> {
    let shape = convert_coordinates(dataset, dataset.get_shape(), LINEAR_ORIGIN);
    let chunk_shape = convert_coordinates(dataset, dataset.get_chunk_shape(), 0);
    ArrayDefinition::new(&shape, ELEMENT_BYTES as u32)?.with_chunk_shape(&chunk_shape)
}

fn convert_to_selection(&Region { dataset, start, count }: &Region) -> Selection {
    Selection::new(&convert_coordinates(dataset, start, LINEAR_ORIGIN), &convert_coordinates(dataset, count, 0))
}

fn convert_coordinates(dataset: Dataset, coordinates: Triple, linear_origin: u64) -> Vec<u64> {
    match dataset {
        Dataset::Volume => coordinates.map(u64::from).into(),
        _ => vec![linear_origin + u64::from(coordinates[2])],
    }
}

fn get_value_key(cell: usize) -> ([u8; 1], [u8; 1]) {
    let akey_count = Dataset::Values.get_shape()[2] as usize;
    ([(cell / akey_count) as u8], [(cell % akey_count) as u8])
}
