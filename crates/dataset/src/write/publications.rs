//! The definitions of the process that began an attempt, for programs that define on one rank and put on others.
//!
//! Those before the first export are published once, at the export. Later defines are durable when they return, so a rank
//! that needs one waits only for servers. In a large pool the definitions are then copied to several groups, which the
//! others try first.

use std::sync::Arc;
use std::time::Duration;

use epochstore_client::{Epoch, Object, ReadPosition, Result};
use epochstore_protocol::{Threshold, define_threshold, draw_random_id};
use futures::future::try_join_all;
use parking_lot::Mutex;

use super::Output;
use crate::format::{Schema, compress_record, decompress_record};
use crate::record::{INLINE_PARTS_BYTES_MAX, encode_record, put_parts, read_parts, read_records};

/// Holds a value for each publication.
const PUBLICATIONS_DKEY: &[u8] = b"definitions";
/// The copies are written once nothing has been published for this long.
const COPY_IDLE_DURATION: Duration = Duration::from_millis(20);
/// A pool of at least this many groups has this many copies.
const COPIED_GROUP_COUNT_MIN: Threshold<u16> = define_threshold!(128, 1..=20);
const COPY_COUNT: u64 = 16;
/// A rank looks at its copy after each of these delays, in milliseconds, before it asks for the publications themselves.
const COPY_LOOKUP_DELAYS: [u64; 4] = [0, 40, 80, 160];

pub(super) struct Publisher {
    output: Arc<Output>,
    state: Mutex<PublisherState>,
    /// The akey of the next publication. It is locked until that has ended.
    next_index: tokio::sync::Mutex<usize>,
}

#[derive(Default)]
struct PublisherState {
    schemas: Vec<Schema>,
    /// The count of the first `schemas`, which are durable.
    published_count: usize,
    is_exported: bool,
    has_copy_task: bool,
}

impl PublisherState {
    fn merge_unpublished(&self) -> Schema {
        let schemas = self.schemas[self.published_count..].iter();
        Schema {
            variables: schemas.clone().flat_map(|schema| schema.variables.clone()).collect(),
            attributes: schemas.flat_map(|schema| schema.attributes.clone()).collect(),
        }
    }
}

impl Publisher {
    pub(super) fn new(output: Arc<Output>) -> Arc<Self> {
        Arc::new(Self { output, state: Mutex::default(), next_index: Default::default() })
    }

    /// Adds `schema`, and returns whether the caller must [`Self::publish_schemas`].
    pub(super) fn add_schema(&self, schema: Schema) -> bool {
        let mut state = self.state.lock();
        state.schemas.push(schema);
        state.is_exported
    }

    /// Makes every later define publish, and returns the definitions that are not published.
    pub(super) fn mark_exported(&self) -> Schema {
        let mut state = self.state.lock();
        state.is_exported = true;
        state.merge_unpublished()
    }

    /// Makes all added schemas durable.
    pub(super) async fn publish_schemas(self: &Arc<Self>) -> Result<()> {
        let (object, mut next_index) = (&self.output.object, self.next_index.lock().await);
        let (schema, schema_count) = {
            let state = self.state.lock();
            (state.merge_unpublished(), state.schemas.len())
        };
        if schema.is_empty() {
            return Ok(());
        }
        // A failed put may still be applied, so its akey is not used again.
        *next_index += 1;
        object.put(PUBLICATIONS_DKEY, &next_index.to_be_bytes(), encode_record(&schema)).await?;
        let mut state = self.state.lock();
        state.published_count = schema_count;
        if has_copies(object) && !std::mem::replace(&mut state.has_copy_task, true) {
            tokio::spawn(self.clone().store_copies());
        }
        Ok(())
    }

    /// A failure only delays other ranks.
    async fn store_copies(self: Arc<Self>) -> Result<()> {
        let copy = loop {
            let earlier_count = self.state.lock().published_count;
            tokio::time::sleep(COPY_IDLE_DURATION).await;
            let mut state = self.state.lock();
            if state.published_count == earlier_count {
                state.has_copy_task = false;
                break compress_record(&&state.schemas[..earlier_count]);
            }
        };
        self.output.check_open()?;
        if !INLINE_PARTS_BYTES_MAX.is_exceeded_by(copy.len()) {
            let object = &self.output.object;
            try_join_all(Vec::from_iter((0..COPY_COUNT).map(|index| store_copy(object, index, &copy)))).await?;
        }
        Ok(())
    }
}

/// Passes published schemas to `learn_schemas` until it returns true, or has seen all whose defines returned before this
/// call. Returns its last result.
pub(super) async fn load_publications(output: &Output, learn_schemas: impl Fn(Vec<Schema>) -> bool) -> Result<bool> {
    let object = &output.object;
    if has_copies(object) {
        let index = draw_random_id()? % COPY_COUNT;
        for delay in COPY_LOOKUP_DELAYS {
            tokio::time::sleep(Duration::from_millis(delay)).await;
            if learn_schemas(load_copy(object, index).await?) {
                return Ok(true);
            }
        }
    }
    let records = read_records(object, PUBLICATIONS_DKEY, "", &ReadPosition::Latest).await?;
    Ok(learn_schemas(records.into_iter().map(|(_, record)| record.value).collect()))
}

fn has_copies(object: &Object) -> bool {
    let placement = object.get_container().get_pool().get_session().get_placement();
    COPIED_GROUP_COUNT_MIN.is_reached_by(placement.get_map().parameters.group_count)
}

fn format_copy_dkey(index: u64) -> String {
    format!("copy/{index:02}")
}

async fn store_copy(object: &Object, index: u64, copy: &[u8]) -> Result<Epoch> {
    let (mut batch, dkey) = (object.get_container().begin_batch(), format_copy_dkey(index));
    batch.punch_dkey(object, dkey.as_bytes())?;
    put_parts(&mut batch, object, dkey.as_bytes(), &[], copy)?;
    batch.commit().await
}

async fn load_copy(object: &Object, index: u64) -> Result<Vec<Schema>> {
    let copy = read_parts(object, format_copy_dkey(index).as_bytes(), &[]).await?;
    if copy.is_empty() { Ok(Vec::new()) } else { decompress_record(&copy) }
}
