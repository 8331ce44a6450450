//! Reads of many short runs of a stripe.

use bytes::Bytes;
use epochstore_protocol::{Error, Result, Span, StridedSpan, StripeLocation, StripeScope, clip_spans};
use epochstore_stripe::BLOCK_BYTES;

use crate::Session;

impl Session {
    /// Returns the verified concatenation of ascending, disjoint `spans` of a stripe's payload, in parts. It fails like
    /// [`Session::read_stripe`].
    pub async fn gather_stripe(
        &self,
        scope: StripeScope,
        location: &StripeLocation,
        spans: &[StridedSpan],
    ) -> Result<Vec<Bytes>> {
        if let Some(last) = spans.last().filter(|last| last.get_end() > location.shape.payload_bytes.into()) {
            return Err(Error::Malformed(format!("{last:?} is outside {location:?}")));
        }
        let mut ranges = Vec::<Span>::new();
        for run in spans.iter().flat_map(|span| span.iter_runs()) {
            match ranges.last_mut() {
                Some(last) if run.start < u64::from(last.get_end()) + BLOCK_BYTES as u64 => {
                    *last = Span::from_bounds(last.start, run.end as u32);
                }
                _ => ranges.push(Span::from_bounds(run.start as u32, run.end as u32)),
            }
        }
        let fetched = self.read_stripe(scope, location, &ranges).await?;
        let byte_count: u64 = spans.iter().map(|span| span.get_byte_count()).sum();
        if ranges.iter().map(|range| u64::from(range.length)).sum::<u64>() == byte_count {
            return Ok(fetched.concat());
        }
        let mut output = Vec::with_capacity(byte_count as usize);
        for (range, parts) in ranges.iter().zip(fetched) {
            let mut start = u64::from(range.start);
            for part in parts {
                let end = start + part.len() as u64;
                for run in clip_spans(spans, start..end).into_iter().flat_map(StridedSpan::iter_runs) {
                    output.extend_from_slice(&part[run.start as usize..run.end as usize]);
                }
                start = end;
            }
        }
        Ok(vec![output.into()])
    }
}
