//! Fetches and gathers, which wait in a target's read queue without a task and without a reservation for their payload.

use bytes::Bytes;
use epochstore_maintenance::Maintenance;
use epochstore_protocol::{ContainerId, FragmentId, GatherRequest, Response, Result, Span, StripeScope};
use epochstore_storage::{ReadBytes, ReadClient, ReadReceiver, Target};
use epochstore_stripe::HolderGather;
use epochstore_transport::Responder;
use smallvec::SmallVec;
use tokio::runtime::Handle;

pub(crate) struct ReadContext {
    target: Target,
    runtime: Handle,
    /// Set for a client's read. Background work must yield while a long queue drains, although no request arrives.
    maintenance: Option<Maintenance>,
    scope: StripeScope,
    responder: Responder,
}

impl ReadContext {
    pub(crate) fn new(
        target: Target,
        maintenance: Option<Maintenance>,
        scope: StripeScope,
        responder: Responder,
    ) -> Self {
        if let Some(maintenance) = &maintenance {
            // The reply accounts for the bytes.
            maintenance.handle_client_io(0);
        }
        Self { target, runtime: Handle::current(), maintenance, scope, responder }
    }

    fn get_client(&self) -> ReadClient {
        identify_client(self.maintenance.is_some(), self.scope.container, &self.responder)
    }

    /// Refuses a cancelled read too, so that a slow device serves the readers that cannot decode around it.
    fn try_start_read(&mut self, byte_count: usize) -> bool {
        !self.responder.is_cancelled() && self.responder.try_reserve_payload(byte_count)
    }

    fn send_reply(self, result: Result<Bytes>) {
        if let Some(maintenance) = &self.maintenance {
            maintenance.handle_client_io(result.as_ref().map_or(0, Bytes::len));
        }
        match result {
            Ok(bytes) => self.responder.send_payload(Response::Done, bytes),
            Err(error) => self.responder.send(Err(error)),
        }
    }
}

/// A read of stored bytes, which always come from the device.
pub(crate) struct Fetch {
    pub(crate) context: ReadContext,
    pub(crate) fragment: FragmentId,
    pub(crate) ranges: SmallVec<[Span; 2]>,
    pub(crate) was_refused: bool,
}

impl Fetch {
    pub(crate) fn submit_read(self) {
        let (target, ranges) = (self.context.target.clone(), self.ranges.clone());
        target.submit_read(self.context.scope, self.fragment, &ranges, self);
    }
}

impl ReadReceiver for Fetch {
    fn get_client(&self) -> ReadClient {
        self.context.get_client()
    }

    fn report_progress(&self) {
        self.context.responder.report_progress();
    }

    fn try_reserve_memory(&mut self, byte_count: usize) -> bool {
        self.context.try_start_read(byte_count)
    }

    fn handle_refusal(self, byte_count: usize) {
        let Self { mut context, fragment, ranges, was_refused } = self;
        if context.responder.is_cancelled() {
            return;
        }
        context.runtime.clone().spawn(async move {
            context.responder.reserve_payload(byte_count).await;
            if !was_refused {
                // Most refusals are for memory, and only this path replies without a copy.
                return Self { context, fragment, ranges, was_refused: true }.submit_read();
            }
            let result = context.target.read_fragment(context.scope, fragment, &ranges).await;
            context.send_reply(result);
        });
    }

    fn handle_result(self, result: Result<ReadBytes>) {
        self.context.send_reply(result.map(ReadBytes::into_bytes));
    }
}

/// A read of selected bytes, which shares the device's bytes with the fragment's other gathers.
pub(crate) struct Gather {
    pub(crate) context: ReadContext,
    pub(crate) gather: HolderGather,
}

impl Gather {
    pub(crate) async fn submit_read(self) {
        let (target, range) = (self.context.target.clone(), self.gather.get_stored_range());
        let GatherRequest { fragment, consumed_bytes, .. } = *self.gather.get_request();
        target.submit_cached_read(self.context.scope, fragment, range, consumed_bytes, self).await;
    }
}

impl ReadReceiver for Gather {
    fn get_client(&self) -> ReadClient {
        self.context.get_client()
    }

    fn report_progress(&self) {
        self.context.responder.report_progress();
    }

    fn try_reserve_memory(&mut self, _: usize) -> bool {
        self.context.try_start_read(self.gather.get_request().get_reply_bytes_max())
    }

    fn handle_refusal(mut self, _: usize) {
        if self.context.responder.is_cancelled() {
            return;
        }
        self.context.runtime.clone().spawn(async move {
            self.context.responder.reserve_payload(self.gather.get_request().get_reply_bytes_max()).await;
            self.submit_read().await;
        });
    }

    fn handle_result(self, result: Result<ReadBytes>) {
        let Self { context, gather } = self;
        context.send_reply(result.map(|stored| build_gather_reply(&gather, stored)));
    }
}

pub(crate) fn identify_client(is_client: bool, container: ContainerId, responder: &Responder) -> ReadClient {
    let (host_id, connection_id) = (responder.get_host_id(), responder.get_connection_id());
    ReadClient { container: is_client.then_some(container), host_id, connection_id }
}

pub(crate) fn build_gather_reply(gather: &HolderGather, stored: ReadBytes) -> Bytes {
    if gather.is_verbatim() { stored.into_bytes() } else { gather.build_reply(stored.as_ref()) }
}
