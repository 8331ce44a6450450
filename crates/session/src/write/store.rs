//! Encodes stripes and stores their fragments until each has a valid receipt.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use epochstore_placement::{GroupLayout, Placement};
use epochstore_protocol::{
    Error, MapVersion, NewStripe, Redundancy, Result, Role, StripeScope, StripeShape, sum_stored_bytes,
};
use epochstore_stripe::{BLOCK_BYTES, choose_shape, encode_stripe};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::Instant;

use super::fragment_calls::FragmentCalls;
use super::grants::WindowPermit;
use super::receipts::ReceiptTable;
use super::window::compute_cost;
use crate::Session;
use crate::budget::{BytePermit, QueueHead};
use crate::call::find_layout;
use crate::options::FRAGMENT_BYTES_TARGET;
use crate::retry::Retrier;

/// An estimate of the memory of a fragment's header, request and table entries.
const FRAGMENT_MEMORY_BYTES: u32 = 1 << 10;

pub(super) enum StoreError {
    /// The group has lost so many members that the payload must be cut into smaller stripes.
    PayloadTooLarge,
    Failed(Error),
}

impl From<Error> for StoreError {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

/// How stripes get their share of the budgets.
pub(super) enum Admission<'a> {
    /// Through the write queue, whose head the caller may already have reached.
    Queued(Option<QueueHead<'a>>),
    /// The stripes have been through the queue before and lack only a few receipts, so they do not queue again.
    Repair,
}

pub(super) struct Permits<'a> {
    _parity: BytePermit<'a>,
    pub in_flight: Option<BytePermit<'a>>,
    pub window: Option<WindowPermit<'a>>,
    pub enqueue_time: Duration,
}

/// A payload for one group, and the state of its latest encoding. It keeps no fragments: encoding is deterministic, so
/// those that have to be sent again are recomputed.
pub(super) struct PendingStripe {
    scope: StripeScope,
    redundancy: Redundancy,
    payload: Vec<Bytes>,
    payload_bytes: u32,
    /// The stripe's generation is later than the current one by this much.
    pub lead_time: Duration,
    receipts: Option<ReceiptTable>,
}

impl PendingStripe {
    pub fn new(scope: StripeScope, redundancy: Redundancy) -> Self {
        Self { scope, redundancy, payload: Vec::new(), payload_bytes: 0, lead_time: Duration::ZERO, receipts: None }
    }

    pub fn get_payload_bytes(&self) -> u32 {
        self.payload_bytes
    }

    pub fn append_bytes(&mut self, bytes: Bytes) {
        self.payload_bytes += bytes.len() as u32;
        self.payload.push(bytes);
    }

    /// # Panics
    /// Unless every fragment has a receipt.
    pub fn get_stored(&self) -> NewStripe {
        self.receipts.as_ref().expect("the stripe is stored").to_new_stripe()
    }

    /// Discards the receipts that `placement` makes invalid, and returns whether every fragment still has one.
    pub fn apply_placement(&mut self, placement: &Placement) -> bool {
        self.receipts
            .take_if(|receipts| !receipts.apply_map(placement.get_map(), placement.get_layout(self.scope.group)));
        self.receipts.as_ref().is_some_and(ReceiptTable::is_complete)
    }

    fn choose_shape(&self, session: &Session, layout: &GroupLayout) -> StripeShape {
        let fragment_bytes_min = FRAGMENT_BYTES_TARGET.limit_size(session.shared.options.fragment_bytes_min);
        choose_shape(self.payload_bytes, layout.limit_redundancy(self.redundancy), fragment_bytes_min)
    }
}

impl Session {
    /// Stores the fragments of `stripes` that lack a valid receipt.
    pub(super) async fn store_stripes<'a>(
        &'a self,
        stripes: &mut [PendingStripe],
        mut admission: Admission<'a>,
    ) -> Result<(), StoreError> {
        let write_bytes = match admission {
            // The commit may be applied, and so count towards the quota already.
            Admission::Repair => 0,
            // A server rewrites stripes that the quota already counts.
            Admission::Queued(_) if self.get_credential().claims.role == Role::Server => 0,
            Admission::Queued(_) => {
                let placement = self.get_placement();
                let choose_shape = |stripe: &PendingStripe| {
                    Some(stripe.choose_shape(self, placement.find_layout(stripe.scope.group)?))
                };
                sum_stored_bytes(stripes.iter().filter_map(choose_shape))
            }
        };
        if let [stripe] = stripes {
            let permits = self.admit_stripe(stripe, &mut admission).await?;
            return self.store_fragments(stripe, write_bytes, permits).await;
        }
        let mut stores = FuturesUnordered::new();
        for stripe in stripes {
            if stripe.apply_placement(&self.get_placement()) {
                continue;
            }
            let permits = {
                let mut permits = pin!(self.admit_stripe(stripe, &mut admission));
                loop {
                    // The admitted stripes must keep running, because they hold the bytes that this one waits for.
                    tokio::select! {
                        biased;
                        Some(result) = stores.next() => result?,
                        permits = &mut permits => break permits?,
                    }
                }
            };
            stores.push(self.store_fragments(stripe, write_bytes, permits));
        }
        drop(admission);
        while let Some(result) = stores.next().await {
            result?;
        }
        Ok(())
    }

    async fn admit_stripe<'a>(&'a self, stripe: &PendingStripe, admission: &mut Admission<'a>) -> Result<Permits<'a>> {
        let budgets = &self.shared.budgets;
        let queue_head = match admission {
            Admission::Repair => None,
            Admission::Queued(queue_head @ Some(_)) => queue_head.take(),
            Admission::Queued(None) => Some(QueueHead::wait_in_queue(self, &budgets.write_queue).await),
        };
        let placement = self.get_placement();
        let layout = find_layout(&placement, stripe.scope.group)?;
        let shape = stripe.choose_shape(self, layout);
        let fragment_count = shape.get_width() as u32;
        let parity_bytes = shape.get_fragment_bytes() * u32::from(shape.parity_count);
        // The encoder copies each block that straddles two parts of the payload.
        let copied_bytes = (stripe.payload.len() * BLOCK_BYTES).min(shape.payload_bytes as usize) as u32;
        let memory_bytes = parity_bytes + copied_bytes + fragment_count * FRAGMENT_MEMORY_BYTES;
        let in_flight_bytes =
            budgets.store_rate.compute_charge(shape, budgets.in_flight.get_capacity(), &self.shared.options);
        Ok(match queue_head {
            Some(queue_head) => Permits {
                _parity: queue_head.acquire_bytes(&budgets.parity, memory_bytes).await?,
                in_flight: Some(queue_head.acquire_bytes(&budgets.in_flight, in_flight_bytes).await?),
                window: {
                    let (members, stripe_bytes) = (layout.get_regular_members(), compute_cost(shape));
                    let list_avoided = || budgets.slow_holders.list_avoided_servers(Instant::now());
                    let permit = budgets.windows.acquire_permit(members, stripe_bytes, list_avoided);
                    Some(queue_head.wait_for_permit(permit).await?)
                },
                enqueue_time: queue_head.enqueue_time,
            },
            None => Permits {
                enqueue_time: self.shared.watchdog.get_active_time(),
                _parity: budgets.parity.acquire_bytes(memory_bytes).await,
                in_flight: None,
                window: None,
            },
        })
    }

    async fn store_fragments(
        &self,
        stripe: &mut PendingStripe,
        write_bytes: u64,
        mut permits: Permits<'_>,
    ) -> Result<(), StoreError> {
        // The queue admits one stripe per task wakeup. Yielding lets it admit the others that fit before any is sent,
        // so that each connection sends their fragments in one system call.
        tokio::task::yield_now().await;
        let mut retrier = Retrier::new(self, "storing a stripe");
        let mut calls = FragmentCalls::new(self, stripe.scope, write_bytes);
        loop {
            let placement = self.get_placement();
            let map_version = placement.get_map().version;
            if stripe.apply_placement(&placement) {
                stripe
                    .receipts
                    .iter()
                    .for_each(|receipts| self.shared.budgets.store_rate.record_stripe(receipts.shape));
                return Ok(());
            }
            if stripe.receipts.is_none() {
                calls = FragmentCalls::new(self, stripe.scope, write_bytes);
                stripe.receipts = self.begin_encoding(stripe, &placement)?;
            }
            let start_time = Instant::now();
            let failure = match &mut stripe.receipts {
                Some(receipts) => {
                    if !calls.has_fragments() {
                        calls.set_fragments(encode_stripe(receipts.id, receipts.shape, &stripe.payload));
                    }
                    calls.send_missing_fragments(&placement, receipts)?;
                    let replies = calls.wait_for_replies(&placement, receipts, &mut permits);
                    retrier.run_attempt(replies).await.map_err(Error::from)?;
                    calls.failure.take()
                }
                None => {
                    self.request_map(MapVersion(0));
                    let (group, parity_count) = (stripe.scope.group, stripe.redundancy.parity_count);
                    Some(Error::Unavailable(format!("group {group} has too few members for {parity_count} parities")))
                }
            };
            if std::mem::take(&mut calls.has_new_receipt) {
                retrier.record_progress();
            }
            if let Some(error) = failure {
                // After a stale map the fragments are sent again at once. Other failures can last for seconds.
                if !matches!(error, Error::StaleMap { .. }) && calls.is_empty() {
                    (permits.in_flight, permits.window) = (None, None);
                }
                retrier.back_off(map_version, error).await?;
            }
            if let Some(server) = calls.awaited_server.take() {
                self.shared.waits.record_wait(server, start_time);
            }
        }
    }

    /// Chooses a shape, a new id and holders. Returns `None` if the group is too small for any stripe.
    fn begin_encoding(
        &self,
        stripe: &PendingStripe,
        placement: &Placement,
    ) -> Result<Option<ReceiptTable>, StoreError> {
        let layout = &*placement.get_layout(stripe.scope.group).adapt_to_parity_count(stripe.redundancy.parity_count);
        let shape = stripe.choose_shape(self, layout);
        if shape.get_width() > layout.get_stripe_width_max() {
            return Ok(None);
        }
        shape.validate().map_err(|_| StoreError::PayloadTooLarge)?;
        let id = self.shared.ids.allocate_stripe_id(self.shared.clock.get_generation(stripe.lead_time));
        Ok(Some(ReceiptTable::new(id, shape, placement.get_map(), layout)))
    }
}
