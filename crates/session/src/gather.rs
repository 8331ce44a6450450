//! Reads of many short runs of a stripe.
//!
//! Holders select the runs, so only those cross the network, also when a fragment has to be decoded. Whatever such requests
//! do not deliver is read in whole blocks, which bypasses the holders' caches and finds the corrupt fragments.

use bytes::Bytes;
use epochstore_protocol::{
    FragmentRequest, GatherRequest, PARITY_FRAGMENT_COUNT, Result, StridedSpan, StripeId, StripeLocation, StripeScope,
};
use epochstore_stripe::{BLOCK_BYTES, FragmentGather, GatherDecoding};

use crate::Session;
use crate::budget::QueueHead;
use crate::fetches::{Fetches, HolderRequest};
use crate::hedge::{HolderMonitor, ReadCost, can_decode_without};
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
        let mut read = StripeRead::new(self, scope, location)?;
        let gathers = FragmentGather::split_spans(location.id, location.shape, spans)?;
        let mut parts = Vec::from_iter(gathers.into_iter().map(GatherPart::new));
        let _activity = self.begin_activity();
        if !parts.is_empty() {
            read.run_gathers(&mut parts).await?;
        }
        let missing_parts = parts.iter().filter(|part| part.result.is_none());
        let ranges = Vec::from_iter(missing_parts.flat_map(|part| part.gather.iter_block_ranges()));
        let blocks = if ranges.is_empty() { Vec::new() } else { Box::pin(read.read_ranges(&ranges)).await? };
        // Each range lies in one block, so it arrives in one piece.
        let mut blocks = blocks.into_iter().flatten();
        let select_bytes = |GatherPart { gather, result, .. }| match result {
            Some(sent_blocks) => gather.select_from_reply(sent_blocks),
            None => gather.select_from_blocks(&mut blocks),
        };
        Ok(parts.into_iter().flat_map(select_bytes).collect())
    }
}

/// The selected bytes of one data fragment.
struct GatherPart {
    gather: FragmentGather,
    decoding: Option<GatherDecoding>,
    result: Option<Vec<Bytes>>,
    /// Whether it has failed verification. The read of whole blocks then finds out which fragment is corrupt, if any.
    has_mismatch: bool,
}

impl GatherPart {
    fn new(gather: FragmentGather) -> Self {
        Self { gather, decoding: None, result: None, has_mismatch: false }
    }

    fn set_result(&mut self, result: Result<Vec<Bytes>>) {
        (self.decoding, self.has_mismatch, self.result) = (None, result.is_err(), result.ok());
    }
}

fn find_part(parts: &[GatherPart], index: u8) -> Option<&GatherPart> {
    parts.iter().find(|part| part.gather.get_index() == index)
}

fn get_completed_indexes(parts: &[GatherPart]) -> u32 {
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

impl StripeRead<'_> {
    /// Sets the results of `parts`, except after a checksum mismatch, or if more holders are bypassed than there are parities.
    async fn run_gathers(&mut self, parts: &mut [GatherPart]) -> Result<()> {
        let (session, budgets) = (self.session, &self.session.shared.budgets);
        let cost = self.estimate_cost(parts);
        // A read waits for the decode budget only once, so its permit must cover any later failure too.
        let decode_bytes = cost.hedge_bytes * parts.len().min(PARITY_FRAGMENT_COUNT) as u32;
        let queue_head = QueueHead::wait_in_queue(session, &budgets.read_queue).await;
        let _permit = queue_head.acquire_bytes(&budgets.fetch, cost.required_bytes.max(BLOCK_BYTES as u32)).await?;
        drop(queue_head);

        let mut monitor = HolderMonitor::new(session, self.location, cost, 0);
        let direct_parts =
            parts.iter().enumerate().filter(|(_, part)| monitor.bypassed_indexes & 1 << part.gather.get_index() == 0);
        let requests = direct_parts.map(|(part_index, part)| PartRequest {
            part_index,
            is_for_decoding: false,
            request: part.gather.create_request(),
        });
        let mut fetches = Fetches::start(session, self.scope, self.location, requests.collect());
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

    fn estimate_cost(&self, parts: &[GatherPart]) -> ReadCost {
        let reply_sizes = parts.iter().map(|part| part.gather.count_reply_bytes() as u32);
        let (required_bytes, part_bytes_max) = (reply_sizes.clone().sum(), reply_sizes.max().unwrap_or(0));
        let shape = self.location.shape;
        // Decoding fetches one parity, and at most the bytes that the read omits.
        let omitted_bytes = shape.payload_bytes.saturating_sub(required_bytes);
        let hedge_bytes = (part_bytes_max * u32::from(shape.data_count)).min(part_bytes_max + omitted_bytes);
        let block_bytes_max = parts.iter().map(|part| part.gather.count_block_bytes()).max().unwrap_or(0);
        ReadCost { required_bytes, hedge_bytes, delay_factor: (block_bytes_max / HEDGE_DELAY_UNIT_BYTES) as u32 }
    }
}

/// Returns the requests that decode the parts of the bypassed holders, and cancels those that they replace.
fn plan_decodings(
    parts: &mut [GatherPart],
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
        parts[part_index].decoding = can_decode_without(bypassed_indexes).then(|| {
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

fn handle_reply(parts: &mut [GatherPart], sent: &PartRequest, payload: Bytes, fetches: &mut Fetches<'_, PartRequest>) {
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
