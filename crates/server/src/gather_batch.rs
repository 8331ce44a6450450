//! Gathers that arrive in one request. Each waits in its target's read queue, and the last to finish sends the reply.

use std::sync::Arc;

use bytes::Bytes;
use epochstore_maintenance::Maintenance;
use epochstore_protocol::{
    ContainerId, Error, GatherRequest, GroupId, PAYLOAD_BYTES_MAX, Response, Result, Span, StripeScope,
    sum_reply_bytes_max,
};
use epochstore_storage::{ReadBytes, ReadClient, ReadReceiver, Target};
use epochstore_stripe::HolderGather;
use epochstore_transport::{Payload, Responder};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::data_plane::DataPlane;
use crate::holder_reads::{build_gather_reply, identify_client};

struct GatherBatch {
    runtime: Handle,
    /// Set for a client's reads.
    maintenance: Option<Maintenance>,
    client: ReadClient,
    reply_bytes_max: usize,
    state: Mutex<BatchState>,
}

struct BatchState {
    /// `None` while a task reserves the reply's memory, and after the reply.
    responder: Option<Responder>,
    /// The reads that this task then submits again.
    refused_reads: Vec<BatchedRead>,
    unfinished_count: usize,
    results: Vec<Result<Span>>,
    payload: Payload,
    payload_bytes: u32,
}

struct BatchedRead {
    batch: Arc<GatherBatch>,
    position: usize,
    target: Target,
    scope: StripeScope,
    gather: HolderGather,
}

impl DataPlane {
    pub(crate) async fn submit_gather_batch(
        &self,
        is_client: bool,
        container: ContainerId,
        requests: Vec<(GroupId, GatherRequest)>,
        responder: Responder,
    ) {
        let reply_bytes_max = sum_reply_bytes_max(&requests);
        if !(1..=PAYLOAD_BYTES_MAX).contains(&reply_bytes_max) {
            return responder.send(Err(Error::InvalidArgument(format!(
                "a batch of {} gathers has reply_bytes_max={reply_bytes_max}, which must be from 1 to {PAYLOAD_BYTES_MAX}",
                requests.len()
            ))));
        }
        let state = BatchState {
            refused_reads: Vec::new(),
            unfinished_count: requests.len(),
            results: vec![Err(Error::FragmentNotFound); requests.len()],
            payload: Payload::with_capacity(requests.len()),
            payload_bytes: 0,
            responder: None,
        };
        let batch = Arc::new(GatherBatch {
            runtime: Handle::current(),
            maintenance: is_client.then(|| self.maintenance.clone()),
            client: identify_client(is_client, container, &responder),
            reply_bytes_max,
            state: Mutex::new(BatchState { responder: Some(responder), ..state }),
        });
        // The reply accounts for the bytes.
        batch.maintenance.iter().for_each(|maintenance| maintenance.handle_client_io(0));
        for (position, (group, request)) in requests.into_iter().enumerate() {
            let scope = StripeScope { container, group };
            let target = self.selector.find_target(scope, request.fragment).clone();
            match HolderGather::new(request) {
                Ok(gather) => BatchedRead { batch: batch.clone(), position, target, scope, gather }.submit_read().await,
                Err(error) => batch.record_result(position, Err(error)),
            }
        }
    }
}

impl GatherBatch {
    fn record_result(&self, position: usize, result: Result<Bytes>) {
        let state = &mut *self.state.lock();
        state.results[position] = result.map(|bytes| {
            let span = Span { start: state.payload_bytes, length: bytes.len() as u32 };
            state.payload_bytes = span.get_end();
            state.payload.push(bytes);
            span
        });
        state.unfinished_count -= 1;
        if state.unfinished_count == 0 {
            self.maintenance.iter().for_each(|maintenance| maintenance.handle_client_io(state.payload_bytes as usize));
            let responder = state.responder.take().expect("a task takes the responder only while a read is unfinished");
            responder
                .send_parts(Response::Gathered(std::mem::take(&mut state.results)), std::mem::take(&mut state.payload));
        }
    }
}

impl BatchedRead {
    async fn submit_read(self) {
        let (target, range) = (self.target.clone(), self.gather.get_stored_range());
        let GatherRequest { fragment, consumed_bytes, .. } = *self.gather.get_request();
        target.submit_cached_read(self.scope, fragment, range, consumed_bytes, self).await;
    }
}

impl ReadReceiver for BatchedRead {
    fn get_client(&self) -> ReadClient {
        self.batch.client
    }

    fn report_progress(&self) {
        self.batch.state.lock().responder.iter().for_each(Responder::report_progress);
    }

    /// The first read to start reserves the whole reply.
    fn try_reserve_memory(&mut self, _: usize) -> bool {
        let responder = &mut self.batch.state.lock().responder;
        responder.as_mut().is_some_and(|responder| responder.try_reserve_payload(self.batch.reply_bytes_max))
    }

    fn handle_refusal(self, _: usize) {
        let batch = self.batch.clone();
        let mut state = batch.state.lock();
        state.refused_reads.push(self);
        let Some(mut responder) = state.responder.take() else { return };
        drop(state);
        batch.runtime.clone().spawn(async move {
            responder.reserve_payload(batch.reply_bytes_max).await;
            let reads = {
                let mut state = batch.state.lock();
                state.responder = Some(responder);
                std::mem::take(&mut state.refused_reads)
            };
            for read in reads {
                read.submit_read().await;
            }
        });
    }

    fn handle_result(self, result: Result<ReadBytes>) {
        self.batch.record_result(self.position, result.map(|stored| build_gather_reply(&self.gather, stored)));
    }
}
