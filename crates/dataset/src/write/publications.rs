//! The definitions of the process that began an attempt, for programs that define on one rank and put on others.
//!
//! That process does not wait for each definition to be durable. A define returns once its request has left the process,
//! and a durable marker tells the others that some may still be on their way. So a rank that needs one waits only for
//! servers. In a large pool the definitions are then copied to several groups, which the others try first.

use std::sync::Arc;
use std::time::Duration;

use epochstore_client::{Epoch, Error, Object, ReadPosition, Result};
use epochstore_protocol::{Backoff, Threshold, define_threshold, draw_random_id};
use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Output;
use crate::format::{Schema, compress_record, decompress_record};
use crate::record::{INLINE_PARTS_BYTES_MAX, encode_record, put_parts, read_parts, read_records};

/// Holds a value for each publication, and one without a schema for each marker.
const PUBLICATIONS_DKEY: &[u8] = b"definitions";
/// A marker is removed once nothing has been published for this long.
const MARKER_IDLE_DURATION: Duration = Duration::from_millis(20);
/// The delay between two lookups doubles from the minimum to the maximum.
const LOOKUP_DELAY_MIN: Duration = Duration::from_millis(1);
const LOOKUP_DELAY_MAX: Duration = Duration::from_millis(500);
/// A pool of at least this many groups has this many copies.
const COPIED_GROUP_COUNT_MIN: Threshold<u16> = define_threshold!(128, 1..=20);
const COPY_COUNT: u64 = 16;
/// A rank looks at its copy after each of these delays, in milliseconds, before it asks for the publications themselves.
const COPY_LOOKUP_DELAYS: [u64; 4] = [0, 40, 80, 160];

pub(super) struct Publisher {
    output: Arc<Output>,
    state: Mutex<PublisherState>,
}

#[derive(Default)]
struct PublisherState {
    /// Publication `i` has the akey `2 * i`. Its marker, if it has one, has the next.
    schemas: Vec<Schema>,
    marker: Option<usize>,
}

impl Publisher {
    pub(super) fn new(output: Arc<Output>) -> Arc<Self> {
        Arc::new(Self { output, state: Mutex::default() })
    }

    /// The caller holds the output's lock, so publications do not overlap.
    pub(super) async fn publish_schema(self: &Arc<Self>, schema: Schema) -> Result<()> {
        let (object, record) = (&self.output.object, encode_record(&Some(&schema)));
        let (sender, started) = oneshot::channel::<BoxFuture<'static, Result<Epoch>>>();
        let (akey, has_marker) = {
            let mut state = self.state.lock();
            if state.marker.is_some() {
                // Queued under the lock, so that the marker's removal waits for this publication.
                self.output.queue.start_write(None, async move |_| match started.await {
                    Ok(put) => put.await.map(drop),
                    // The define was cancelled, which has failed the attempt.
                    Err(_) => Ok(()),
                })?;
            }
            state.schemas.push(schema);
            (2 * (state.schemas.len() - 1), state.marker.is_some())
        };
        if has_marker {
            let _ = sender.send(object.send_put(PUBLICATIONS_DKEY, &akey.to_be_bytes(), record).await);
            return Ok(());
        }
        let mut batch = object.get_container().begin_batch();
        batch.put_value(object, PUBLICATIONS_DKEY, &akey.to_be_bytes(), record)?;
        batch.put_value(object, PUBLICATIONS_DKEY, &(akey + 1).to_be_bytes(), encode_record(&None::<Schema>))?;
        batch.commit().await?;
        self.state.lock().marker = Some(akey + 1);
        tokio::spawn(self.clone().finish_publications());
        Ok(())
    }

    /// Writes the copies and removes the marker. A failure only delays other ranks.
    async fn finish_publications(self: Arc<Self>) -> Result<()> {
        let object = &self.output.object;
        let (marker, copy) = loop {
            let earlier_count = self.state.lock().schemas.len();
            tokio::time::sleep(MARKER_IDLE_DURATION).await;
            let PublisherState { schemas, marker } = &mut *self.state.lock();
            if let Some(marker) = marker.take_if(|_| schemas.len() == earlier_count) {
                break (marker, has_copies(object).then(|| compress_record(schemas)));
            }
        };
        let publications = self.output.queue.wait_for_writes();
        self.output.check_open()?;
        if let Some(copy) = copy.filter(|copy| !INLINE_PARTS_BYTES_MAX.is_exceeded_by(copy.len())) {
            // The marker must be removed in any case.
            let _ = try_join_all(Vec::from_iter((0..COPY_COUNT).map(|index| store_copy(object, index, &copy)))).await;
        }
        publications.await?;
        object.punch_akey(PUBLICATIONS_DKEY, &marker.to_be_bytes()).await.map(drop)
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
    let timeout = object.get_container().get_pool().get_session().get_options().timeout;
    let (deadline, mut backoff) = (Instant::now() + timeout, Backoff::new(LOOKUP_DELAY_MIN, LOOKUP_DELAY_MAX));
    while Instant::now() < deadline {
        let records = read_records::<Option<Schema>>(object, PUBLICATIONS_DKEY, "", &ReadPosition::Latest).await?;
        let has_marker = records.iter().any(|(_, record)| record.value.is_none());
        let is_found = learn_schemas(records.into_iter().filter_map(|(_, record)| record.value).collect());
        if is_found || !has_marker {
            return Ok(is_found);
        }
        tokio::time::sleep(backoff.take_mean_delay()).await;
    }
    let step = output.step;
    Err(Error::Unavailable(format!(
        "the process that began step {step} has not finished its defines within timeout={timeout:?}"
    )))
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
