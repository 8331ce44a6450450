//! Regularly spaced byte ranges, such as the rows that a box selects in a stored block.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// `count` runs of `length` bytes, whose starts are `stride` apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StridedSpan {
    /// The offset of the first run.
    pub start: u64,
    /// The length of each run, at least 1.
    pub length: u64,
    /// The distance between the starts of two runs, at least `length`.
    pub stride: u64,
    /// The count of runs, at least 1.
    pub count: u64,
}

impl StridedSpan {
    /// Returns the span of one run.
    pub fn new_contiguous(start: u64, length: u64) -> Self {
        Self { start, length, stride: length, count: 1 }
    }

    /// Returns the offset after the last run.
    pub fn get_end(self) -> u64 {
        self.start + (self.count - 1) * self.stride + self.length
    }

    /// Returns the total length of the runs.
    pub fn get_byte_count(self) -> u64 {
        self.length * self.count
    }

    /// Iterates over the runs.
    pub fn iter_runs(self) -> impl Iterator<Item = Range<u64>> {
        (0..self.count).map(move |index| self.get_run(index))
    }

    /// Adds this span after `spans`, as a part of the last one if both are contiguous and adjacent.
    pub fn append_to(self, spans: &mut Vec<Self>) {
        match spans.last_mut() {
            Some(last) if (last.count, self.count) == (1, 1) && last.get_end() == self.start => {
                *last = Self::new_contiguous(last.start, last.length + self.length);
            }
            _ => spans.push(self),
        }
    }

    fn get_run(self, index: u64) -> Range<u64> {
        let start = self.start + index * self.stride;
        start..start + self.length
    }

    /// Appends the parts inside `range`, which overlaps the span's bounds, with offsets relative to `range.start`.
    fn append_clipped(self, range: &Range<u64>, output: &mut Vec<Self>) {
        let mut first = range.start.checked_sub(self.start + self.length).map_or(0, |gap| gap / self.stride + 1);
        let mut end = (range.end - self.start).div_ceil(self.stride).min(self.count);
        let cut_run = |index| {
            let run = self.get_run(index);
            let (start, end) = (run.start.max(range.start), run.end.min(range.end));
            (end - start < self.length).then(|| Self::new_contiguous(start - range.start, end - start))
        };
        if let Some(head) = (first < end).then(|| cut_run(first)).flatten() {
            output.push(head);
            first += 1;
        }
        let tail = (first < end).then(|| cut_run(end - 1)).flatten();
        end -= u64::from(tail.is_some());
        if first < end {
            output.push(Self { start: self.get_run(first).start - range.start, count: end - first, ..self });
        }
        output.extend(tail);
    }
}

/// Checks that `spans` are well-formed, ascending, disjoint, and end at or before `limit`.
pub fn validate_spans(spans: &[StridedSpan], limit: u64) -> Result<()> {
    let mut previous_end = 0;
    for span in spans {
        let compute_end =
            || span.count.checked_sub(1)?.checked_mul(span.stride)?.checked_add(span.start)?.checked_add(span.length);
        match compute_end() {
            Some(end) if end <= limit && span.start >= previous_end && (1..=span.stride).contains(&span.length) => {
                previous_end = end;
            }
            _ => {
                return Err(Error::InvalidArgument(format!(
                    "{span:?} must have non-empty, disjoint runs between the offsets {previous_end} and {limit}"
                )));
            }
        }
    }
    Ok(())
}

/// Returns the total length of the runs of `spans`.
pub fn count_span_bytes(spans: &[StridedSpan]) -> u64 {
    spans.iter().map(|span| span.get_byte_count()).sum()
}

/// Appends to `output` the bytes of the ascending, disjoint `spans` in the concatenation of `parts`, whose first byte has the
/// offset `start`. It panics if a span is outside them.
pub fn append_span_bytes(
    mut parts: &[Bytes],
    mut start: u64,
    spans: impl Iterator<Item = StridedSpan>,
    output: &mut Vec<u8>,
) {
    for mut run in spans.flat_map(StridedSpan::iter_runs) {
        while !run.is_empty() {
            let end = start + parts[0].len() as u64;
            if run.start < end {
                output.extend_from_slice(&parts[0][(run.start - start) as usize..(run.end.min(end) - start) as usize]);
                run.start = run.end.min(end);
            } else {
                (parts, start) = (&parts[1..], end);
            }
        }
    }
}

/// Returns the parts of the ascending, disjoint `spans` that lie in `range`, with offsets relative to `range.start`.
pub fn clip_spans(spans: &[StridedSpan], range: Range<u64>) -> Vec<StridedSpan> {
    let mut clipped = Vec::new();
    let first = spans.partition_point(|span| span.get_end() <= range.start);
    for span in spans[first..].iter().take_while(|span| span.start < range.end) {
        if range.start <= span.start && span.get_end() <= range.end {
            clipped.push(StridedSpan { start: span.start - range.start, ..*span });
        } else if !range.is_empty() {
            span.append_clipped(&range, &mut clipped);
        }
    }
    clipped
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clipping_keeps_exactly_the_bytes_in_the_range() {
        let spans = [StridedSpan { start: 2, length: 3, stride: 7, count: 4 }, StridedSpan::new_contiguous(26, 5)];
        let list_offsets =
            |spans: &[StridedSpan]| Vec::from_iter(spans.iter().flat_map(|span| span.iter_runs().flatten()));
        for (start, end) in (0..34).flat_map(|start| (start..34).map(move |end| (start, end))) {
            let clipped = clip_spans(&spans, start..end);
            assert!(clipped.iter().all(|span| span.get_byte_count() > 0), "range={start}..{end}");
            let inside = list_offsets(&spans).into_iter().filter(|offset| (start..end).contains(offset));
            assert_eq!(list_offsets(&clipped), Vec::from_iter(inside.map(|offset| offset - start)));
        }
    }
}
