//! Reads of many short runs of a stripe.
//!
//! Holders select the runs, so only those cross the network, also when a fragment has to be decoded. Whatever such requests
//! do not deliver is read in whole blocks, which bypasses the holders' caches and finds the corrupt fragments.

mod batch;

use std::pin::Pin;

use bytes::Bytes;
use epochstore_protocol::{
    Error, FragmentRequest, GatherRequest, Result, StridedSpan, StripeId, StripeLocation, StripeScope,
};
use epochstore_stripe::{BLOCK_BYTES, FragmentGather, GatherDecoding};
use epochstore_transport::Reply;

pub use self::batch::StripeGather;
use crate::Session;
use crate::budget::{BytePermit, QueueHead};
use crate::fetches::{Fetches, HolderRequest};
use crate::hedge::{HolderMonitor, ReadCost};
use crate::read::StripeRead;

/// Hedging reads up to 16 times the bytes from the devices, so a gather waits one hedge delay per this much of a fragment.
const HEDGE_DELAY_UNIT_BYTES: u64 = 32 << 10;

impl Session {
    /// Returns the verified concatenation of ascending, disjoint `spans` of a stripe's payload, in parts. It fails like
    /// [`Session::read_stripe`].
    pub async fn gather_stripe(
        &self,
        scope: StripeScope,
        location: &StripeLocation,
        spans: &[StridedSpan],
    ) -> Result<Vec<Bytes>> {
        let _activity = self.begin_activity();
        StripeGathering::new(self, scope, location, spans)?.gather_parts().await
    }

    async fn acquire_fetch_permit(&self, byte_count: u32) -> Result<BytePermit<'_>> {
        let budgets = &self.shared.budgets;
        let queue_head = QueueHead::wait_in_queue(self, &budgets.read_queue).await;
        queue_head.acquire_bytes(&budgets.fetch, byte_count.max(BLOCK_BYTES as u32)).await
    }
}

/// A gather from one stripe in progress. Its owner keeps the watchdog ticking.
struct StripeGathering<'a> {
    read: StripeRead<'a>,
    parts: Vec<GatherPart<'a>>,
    /// See [`StripeGather::is_location_cached`].
    is_location_cached: bool,
}

impl<'a> StripeGathering<'a> {
    fn new(
        session: &'a Session,
        scope: StripeScope,
        location: &'a StripeLocation,
        spans: &[StridedSpan],
    ) -> Result<Self> {
        let read = StripeRead::new(session, scope, location)?;
        let gathers = FragmentGather::split_spans(location.id, location.shape, spans)?;
        Ok(Self { read, parts: gathers.into_iter().map(GatherPart::new).collect(), is_location_cached: false })
    }

    async fn gather_parts(mut self) -> Result<Vec<Bytes>> {
        if !self.parts.is_empty() {
            let _permit = self.read.session.acquire_fetch_permit(self.count_reply_bytes()).await?;
            self.read.run_gathers(&mut self.parts).await?;
        }
        self.read_missing_parts().await
    }

    fn count_reply_bytes(&self) -> u32 {
        self.parts.iter().map(|part| part.gather.count_reply_bytes() as u32).sum()
    }

    /// Reads the parts without a result in whole blocks, and returns the bytes of all.
    async fn read_missing_parts(mut self) -> Result<Vec<Bytes>> {
        let missing_parts = self.parts.iter().filter(|part| part.result.is_none());
        let ranges = Vec::from_iter(missing_parts.flat_map(|part| part.gather.iter_block_ranges()));
        let StripeRead { session, location, .. } = self.read;
        if self.is_location_cached
            && !ranges.is_empty()
            && (self.read.has_missing_fragment() || session.find_down_indexes(location) != 0)
        {
            return Err(Error::FragmentNotFound);
        }
        let blocks = if ranges.is_empty() { Vec::new() } else { Box::pin(self.read.read_ranges(&ranges)).await? };
        Ok(self.select_bytes(blocks))
    }

    /// `blocks` are those of the parts without a result.
    fn select_bytes(self, blocks: Vec<Vec<Bytes>>) -> Vec<Bytes> {
        // Each range lies in one block, so it arrives in one piece.
        let mut blocks = blocks.into_iter().flatten();
        let select_bytes = |GatherPart { gather, result, .. }| match result {
            Some(sent_blocks) => gather.select_from_reply(sent_blocks),
            None => gather.select_from_blocks(&mut blocks),
        };
        self.parts.into_iter().flat_map(select_bytes).collect()
    }
}

/// The selected bytes of one data fragment.
struct GatherPart<'a> {
    gather: FragmentGather,
    /// Present if the request has been sent in a batch, and has failed or is pending.
    batched_reply: Option<Pin<Box<dyn Future<Output = Result<Reply>> + Send + Sync + 'a>>>,
    decoding: Option<GatherDecoding>,
    result: Option<Vec<Bytes>>,
    /// Whether it has failed verification. The read of whole blocks then finds out which fragment is corrupt, if any.
    has_mismatch: bool,
}

impl GatherPart<'_> {
    fn new(gather: FragmentGather) -> Self {
        Self { gather, batched_reply: None, decoding: None, result: None, has_mismatch: false }
    }

    fn set_result(&mut self, result: Result<Vec<Bytes>>) {
        (self.decoding, self.has_mismatch, self.result) = (None, result.is_err(), result.ok());
    }
}

fn find_part<'p, 'a>(parts: &'p [GatherPart<'a>], index: u8) -> Option<&'p GatherPart<'a>> {
    parts.iter().find(|part| part.gather.get_index() == index)
}

fn get_completed_indexes(parts: &[GatherPart<'_>]) -> u32 {
    parts.iter().fold(0, |mask, part| mask | u32::from(part.result.is_some()) << part.gather.get_index())
}

struct PartRequest {
    part_index: usize,
    is_for_decoding: bool,
    request: GatherRequest,
}

impl HolderRequest for PartRequest {
    fn get_fragment_index(&self) -> u8 {
        self.request.fragment.index
    }

    fn create_request(&self, _: StripeId) -> FragmentRequest {
        FragmentRequest::Gather(self.request.clone())
    }
}

impl<'a> StripeRead<'a> {
    /// Sets the results of `parts`, except after a checksum mismatch, or if more holders are bypassed than there are parities.
    /// The caller has a permit of the fetch budget.
    async fn run_gathers(&mut self, parts: &mut [GatherPart<'a>]) -> Result<()> {
        let (session, budgets) = (self.session, &self.session.shared.budgets);
        let cost = self.estimate_cost(parts);
        // A read waits for the decode budget only once, so its permit must cover any later failure too.
        let decode_bytes = cost.hedge_bytes * parts.len().min(self.location.shape.parity_count.into()) as u32;
        let mut monitor = HolderMonitor::new(session, self.scope, self.location, cost, 0);
        monitor.record_answers(get_completed_indexes(parts));
        let mut fetches = self.start_fetches(parts, monitor.bypassed_indexes);
        let (mut new_indexes, mut decode_permit) = (monitor.bypassed_indexes, None);
        loop {
            if new_indexes != 0 {
                let requests = plan_decodings(parts, &monitor, &mut fetches);
                if !requests.is_empty() && decode_permit.is_none() {
                    decode_permit = Some(budgets.decode.acquire_bytes(decode_bytes).await);
                }
                let placement = session.get_placement();
                requests.into_iter().for_each(|request| fetches.send_fetch(&placement, request));
            }
            if fetches.get_pending_indexes() & !monitor.bypassed_indexes == 0 {
                break;
            }
            match monitor.wait_for_reply(&mut fetches).await {
                Some((sent, Ok(reply))) => handle_reply(parts, &sent, reply.payload, &mut fetches),
                Some((sent, Err(error))) => self.record_failure(sent.get_fragment_index(), error)?,
                None => {}
            }
            new_indexes = monitor.update_bypasses(fetches.get_pending_indexes(), self.get_failed_indexes());
        }
        self.late_indexes = monitor.late_indexes;
        if parts.iter().all(|part| part.result.is_some()) {
            monitor.record_completion(fetches.get_pending_indexes());
        }
        Ok(())
    }

    fn start_fetches(&self, parts: &mut [GatherPart<'a>], bypassed_indexes: u32) -> Fetches<'a, PartRequest> {
        let (mut requests, mut batched) = (Vec::new(), Vec::new());
        for (part_index, part) in parts.iter_mut().enumerate() {
            let batched_reply = part.batched_reply.take();
            if part.result.is_none() && !part.has_mismatch && bypassed_indexes & 1 << part.gather.get_index() == 0 {
                let request = PartRequest { part_index, is_for_decoding: false, request: part.gather.create_request() };
                match batched_reply {
                    Some(reply) => batched.push((request, reply)),
                    None => requests.push(request),
                }
            }
        }
        let mut fetches = Fetches::start(self.session, self.scope, self.location, requests);
        batched.into_iter().for_each(|(request, reply)| fetches.add_sent_fetch(request, reply));
        fetches
    }

    fn estimate_cost(&self, parts: &[GatherPart<'_>]) -> ReadCost {
        let reply_sizes = parts.iter().map(|part| part.gather.count_reply_bytes() as u32);
        let (required_bytes, part_bytes_max) = (reply_sizes.clone().sum(), reply_sizes.max().unwrap_or(0));
        let shape = self.location.shape;
        // Decoding fetches one parity, and at most the bytes that the read omits.
        let omitted_bytes = shape.payload_bytes.saturating_sub(required_bytes);
        let hedge_bytes = (part_bytes_max * u32::from(shape.data_count)).min(part_bytes_max + omitted_bytes);
        let block_bytes_max = parts.iter().map(|part| part.gather.count_block_bytes()).max().unwrap_or(0);
        ReadCost {
            required_bytes,
            required_indexes: parts
                .iter()
                .fold(0, |mask, part| mask | u32::from(part.result.is_none()) << part.gather.get_index()),
            part_bytes: part_bytes_max,
            hedge_bytes,
            delay_factor: (block_bytes_max / HEDGE_DELAY_UNIT_BYTES) as u32,
        }
    }
}

/// Returns the requests that decode the parts of the bypassed holders, and cancels those that they replace.
fn plan_decodings(
    parts: &mut [GatherPart<'_>],
    monitor: &HolderMonitor<'_>,
    fetches: &mut Fetches<'_, PartRequest>,
) -> Vec<PartRequest> {
    let (bypassed_indexes, completed_indexes) = (monitor.bypassed_indexes, get_completed_indexes(parts));
    // A slow holder's time then goes to requests that are not being decoded.
    fetches.cancel_fetches(|sent| bypassed_indexes & !monitor.late_indexes & 1 << sent.get_fragment_index() != 0);
    let mut requests = Vec::new();
    for part_index in 0..parts.len() {
        let GatherPart { gather, decoding, has_mismatch, .. } = &parts[part_index];
        let is_viable =
            |decoding: &GatherDecoding| decoding.get_awaited_indexes(completed_indexes) & bypassed_indexes == 0;
        let is_missing = bypassed_indexes & !completed_indexes & 1 << gather.get_index() != 0;
        if !is_missing || *has_mismatch || decoding.as_ref().is_some_and(is_viable) {
            continue;
        }
        fetches.cancel_fetches(|sent| sent.part_index == part_index && sent.is_for_decoding);
        parts[part_index].decoding = monitor.can_decode_without(bypassed_indexes).then(|| {
            let find_gather = |index| find_part(parts, index).map(|part| &part.gather);
            let (decoding, sources) =
                GatherDecoding::plan_requests(gather, monitor.choose_avoided_indexes(), find_gather);
            requests.extend(sources.into_iter().map(|request| PartRequest {
                part_index,
                is_for_decoding: true,
                request,
            }));
            decoding
        });
    }
    requests
}

fn handle_reply(
    parts: &mut [GatherPart<'_>],
    sent: &PartRequest,
    payload: Bytes,
    fetches: &mut Fetches<'_, PartRequest>,
) {
    let part = &mut parts[sent.part_index];
    if sent.is_for_decoding {
        let decoding = part.decoding.as_mut().expect("the requests of a discarded decoding are cancelled");
        decoding.add_reply(sent.get_fragment_index(), payload);
    } else if part.result.is_none() {
        if part.decoding.is_some() {
            fetches.cancel_fetches(|other| other.part_index == sent.part_index);
        }
        part.set_result(part.gather.verify_reply(payload));
    }
    // A decoding never awaits a bypassed holder, so none depends on another.
    let completed_indexes = get_completed_indexes(parts);
    for part_index in 0..parts.len() {
        let is_ready = |decoding: &mut GatherDecoding| decoding.get_awaited_indexes(completed_indexes) == 0;
        let Some(decoding) = parts[part_index].decoding.take_if(is_ready) else { continue };
        let result = decoding.decode_blocks(&parts[part_index].gather, |index| {
            let source = find_part(parts, index).and_then(|part| Some((&part.gather, part.result.as_deref()?)));
            source.expect("a reused part that is not awaited has its result")
        });
        parts[part_index].set_result(result);
    }
}
