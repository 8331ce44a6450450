//! Lets consecutive reads of a stream share one read of a stripe that has lost a data fragment.
//!
//! Decoding a fragment needs the same range of all others. So a scan that divides such a stripe between two reads would
//! fetch it up to twice. `journal/degraded-restart.md` has the measurements.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use epochstore_protocol::{
    GroupId, StridedSpan, StripeId, StripeLocation, StripeShape, append_span_bytes, count_span_bytes,
};
use epochstore_session::{MemoryAccount, MemoryCharge, MemoryUse};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::gather_cached_stripe;
use crate::{Container, Error, Result};

/// A read that selects less of its bounds than this fetches fewer bytes by decoding only its selection.
const DENSITY_MIN: f64 = 0.6;
/// A stream keeps this many stripes: one at each end of its latest read.
const STRIPE_COUNT_MAX: usize = 2;

/// The stripes of one stream of which a part has been read. The latest is last.
#[derive(Default)]
pub(super) struct DegradedStripes(Mutex<Vec<Arc<SharedStripe>>>);

/// The bytes of all shared stripes of a connection. Their bound is `get_buffer_bytes`.
#[derive(Default)]
struct SharedBytes(AtomicU64);

pub(super) struct SharedStripe {
    id: StripeId,
    payload: OnceCell<Vec<Bytes>>,
    /// The bytes that no read's bounds have included.
    unread_bytes: AtomicU64,
    byte_count: u64,
    total: Arc<SharedBytes>,
    _charge: MemoryCharge,
}

impl DegradedStripes {
    /// Returns the stripe from which to take `spans`, unless they are better gathered by themselves. `is_first` says
    /// whether it starts the stream, and so continues no scan.
    pub(super) fn find_stripe(
        &self,
        container: &Container,
        location: &StripeLocation,
        spans: &[StridedSpan],
        is_first: bool,
    ) -> Option<Arc<SharedStripe>> {
        let (start, end) = (spans.first()?.start, spans.last()?.get_end());
        let (fragment_bytes, mut stripes) = (u64::from(location.shape.get_fragment_bytes()), self.0.lock());
        let stripe = match stripes.iter().find(|stripe| stripe.id == location.id) {
            Some(stripe) => stripe.clone(),
            None => {
                let find_down_indexes = || container.get_session().find_down_indexes(location);
                if !is_stripe_shared(location.shape, spans, is_first, find_down_indexes) {
                    return None;
                }
                stripes.push(SharedStripe::allocate(container, location)?);
                stripes[stripes.len() - 1].clone()
            }
        };
        let unread_bytes = stripe.unread_bytes.load(Ordering::Relaxed).saturating_sub(end - start);
        stripe.unread_bytes.store(unread_bytes, Ordering::Relaxed);
        stripes.retain(|stripe| stripe.unread_bytes.load(Ordering::Relaxed) >= fragment_bytes);
        let excess_count = stripes.len().saturating_sub(STRIPE_COUNT_MAX);
        stripes.drain(..excess_count);
        Some(stripe)
    }
}

/// Returns whether a read of `spans`, which are not empty, fetches the whole stripe.
fn is_stripe_shared(
    shape: StripeShape,
    spans: &[StridedSpan],
    is_first: bool,
    find_down_indexes: impl Fn() -> u32,
) -> bool {
    let (start, end) = (spans[0].start, spans[spans.len() - 1].get_end());
    let (fragment_bytes, selected_bytes) = (u64::from(shape.get_fragment_bytes()), count_span_bytes(spans));
    if selected_bytes < fragment_bytes || (selected_bytes as f64) < DENSITY_MIN * (end - start) as f64 {
        return false;
    }
    let down_indexes = find_down_indexes();
    let has_down_fragment = |start: u64, end: u64| (start..end).any(|index| down_indexes & 1 << index != 0);
    let is_scanned = start < fragment_bytes && !is_first && has_down_fragment(0, shape.data_count.into());
    // A read of an undecodable stripe waits for its down holders, although `spans` may need none of them.
    let is_decodable = shape.can_decode_without(down_indexes);
    is_decodable && (is_scanned || has_down_fragment(start / fragment_bytes, end.div_ceil(fragment_bytes)))
}

impl SharedStripe {
    /// Returns `None` if the bound of the connection or of the process has no room.
    fn allocate(container: &Container, location: &StripeLocation) -> Option<Arc<Self>> {
        let (byte_count, total) =
            (u64::from(location.shape.payload_bytes), container.get_pool().get_extension::<SharedBytes>());
        let charge = MemoryAccount::new(MemoryUse::ReadAhead, 0).try_charge_bytes(byte_count as usize)?;
        let bytes_max = container.get_session().get_read_buffer_bytes() as u64;
        let add_bytes =
            |total_bytes: u64| Some(total_bytes + byte_count).filter(|&total_bytes| total_bytes <= bytes_max);
        total.0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_bytes).ok()?;
        let (id, payload, unread_bytes) = (location.id, OnceCell::new(), byte_count.into());
        Some(Arc::new(Self { id, payload, unread_bytes, byte_count, total, _charge: charge }))
    }

    /// Returns the bytes of `spans`, or `None` if the whole stripe is unreadable. They may still be readable then.
    pub(super) async fn gather_spans(
        &self,
        container: &Container,
        group: GroupId,
        location: &StripeLocation,
        spans: &[StridedSpan],
    ) -> Result<Option<Vec<Bytes>>> {
        let whole = [StridedSpan::new_contiguous(0, self.byte_count)];
        let gather = || gather_cached_stripe(container, group, location, &whole);
        let parts = match self.payload.get_or_try_init(gather).await.map_err(Error::from) {
            Ok(parts) => parts,
            Err(error @ Error::Unavailable(_)) => return Err(error),
            Err(_) => return Ok(None),
        };
        let mut selected = Vec::with_capacity(count_span_bytes(spans) as usize);
        append_span_bytes(parts, 0, spans.iter().copied(), &mut selected);
        Ok(Some(vec![selected.into()]))
    }
}

impl Drop for SharedStripe {
    fn drop(&mut self) {
        self.total.0.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_shares_only_a_degraded_stripe_that_is_decodable() {
        let (shape, spans) = (
            StripeShape { payload_bytes: 16_000, data_count: 16, parity_count: 2 },
            [StridedSpan::new_contiguous(0, 2000)],
        );
        let results =
            [0, 0x100, 0x300, 0x700].map(|down_indexes| is_stripe_shared(shape, &spans, false, || down_indexes));
        assert_eq!(results, [false, true, true, false]);
    }
}
