//! Keeps the model in the container between replays, so that a later replay can verify what an earlier one wrote.
//!
//! A replay that changes the container first puts a marker, and removes it when it stores its model. While a marker is
//! present, the stored model's snapshots are still right, but its latest state is not.

use std::collections::BTreeMap;

use anyhow::Result;
use epochstore_client::{Container, Epoch, Error, Object, ObjectId, ReadPosition};
use epochstore_protocol::{decode, encode};
use serde::{Deserialize, Serialize};

use crate::model::{Model, make_unknown_array};

const HISTORY_OBJECT: ObjectId = ObjectId(u128::from_be_bytes(*b"\0epochstorebench"));
/// A change to the layout of [`History`] or to the payload sequence needs a new dkey.
const DKEY: &[u8] = b"history-1";
const MARKER_AKEY: &[u8] = b"running";
const MODEL_AKEY: &[u8] = b"model";

/// What all replays into a container have written.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct History {
    pub(crate) model: Model,
    /// The number of the next replay's first row.
    pub(crate) next_row_number: u64,
    /// The length of the longest write.
    pub(crate) write_bytes_max: u32,
    /// The objects of the arrays in the latest state, by which an array that was created again is recognized.
    objects: BTreeMap<String, ObjectId>,
}

impl History {
    /// Loads the stored history and reconciles it with the arrays and snapshots that the container has now.
    pub(crate) async fn load(container: &Container) -> Result<Self> {
        let keys = [(DKEY, MARKER_AKEY), (DKEY, MODEL_AKEY)];
        let values = open_history_object(container)?.get_many(&keys, &ReadPosition::Latest).await?.value;
        let mut history: Self = values[1].as_ref().map(|stored| decode(&stored.value)).transpose()?.unwrap_or_default();
        if let Some(marker) = &values[0] {
            history.objects.clear();
            history.next_row_number = decode(&marker.value)?;
        }

        let mut recorded_arrays = std::mem::take(&mut history.model.latest);
        for (name, object) in list_objects(container).await? {
            let recorded = recorded_arrays.remove(&name).filter(|_| history.objects.get(&name) == Some(&object));
            history.model.latest.insert(name, recorded.unwrap_or_else(make_unknown_array));
        }
        let epochs: BTreeMap<_, _> =
            container.list_snapshots().await?.into_iter().map(|snapshot| (snapshot.name, snapshot.epoch)).collect();
        history.model.snapshots.retain(|name, (epoch, _)| epochs.get(name) == Some(epoch));
        Ok(history)
    }

    /// Marks the container as being changed, and returns the marker's epoch. The marker keeps `next_row_number`, so that
    /// payloads stay distinct after an interrupted replay.
    pub(crate) async fn put_marker(&self, container: &Container) -> Result<Epoch> {
        Ok(open_history_object(container)?.put(DKEY, MARKER_AKEY, encode(&self.next_row_number)).await?)
    }

    /// Stores the history and removes the marker, unless a concurrent replay has replaced the marker.
    pub(crate) async fn store(mut self, container: &Container, marker_epoch: Epoch) -> Result<()> {
        self.objects = list_objects(container).await?;
        let object = open_history_object(container)?;
        let mut batch = container.begin_batch();
        batch.require_value(&object, DKEY, MARKER_AKEY, Some(marker_epoch))?.punch_dkey(&object, DKEY)?;
        if !self.objects.is_empty() || !self.model.snapshots.is_empty() {
            batch.put_value(&object, DKEY, MODEL_AKEY, encode(&self))?;
        }
        match batch.commit().await {
            Ok(_) | Err(Error::ConditionFailed(_)) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}

fn open_history_object(container: &Container) -> Result<Object> {
    Ok(container.open_object(HISTORY_OBJECT)?)
}

async fn list_objects(container: &Container) -> Result<BTreeMap<String, ObjectId>> {
    let arrays = container.list_arrays("", &ReadPosition::Latest).await?.value;
    Ok(arrays.iter().map(|array| (array.get_name().to_owned(), array.get_object())).collect())
}
