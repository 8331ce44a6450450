//! A 16-byte form of [`ChunkBox`], and the box algebra that the index adds to the protocol's.

use std::ops::Deref;
use std::sync::Arc;

use epochstore_protocol::{ChunkBox, Span};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A box. An extent and its unsplit piece share the spans of a multidimensional one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Bounds {
    Linear(Span),
    Multidimensional(Arc<[Span]>),
}

impl Bounds {
    pub fn to_box(&self) -> ChunkBox {
        ChunkBox(self[..].into())
    }

    pub fn get_byte_count(&self) -> u64 {
        self.iter().map(|span| u64::from(span.length)).product()
    }

    /// Compares the leading dimensions only, so empty `spans` overlap every box.
    pub fn overlaps(&self, spans: &[Span]) -> bool {
        let is_overlapping =
            |(left, right): (&Span, &Span)| left.start < right.get_end() && right.start < left.get_end();
        match (self, spans) {
            (Self::Linear(left), [right]) => is_overlapping((left, right)),
            _ => self.iter().zip(spans).all(is_overlapping),
        }
    }

    pub fn contains(&self, spans: &[Span]) -> bool {
        let is_inside =
            |(outer, inner): (&Span, &Span)| outer.start <= inner.start && inner.get_end() <= outer.get_end();
        self.len() == spans.len() && self.iter().zip(spans).all(is_inside)
    }

    /// Grows to the bounding box of `self` and `spans`.
    pub fn include(&mut self, spans: &[Span]) {
        let own_spans = match self {
            Self::Linear(span) => std::slice::from_mut(span),
            Self::Multidimensional(spans) => Arc::make_mut(spans),
        };
        for (own, other) in own_spans.iter_mut().zip(spans) {
            *own = own.join(*other);
        }
    }

    /// Returns whether `next` continues `self` along `dimension`, so that their union is a box.
    pub fn is_continued_by(&self, next: &Self, dimension: usize) -> bool {
        let ((cross_section, span), (next_cross_section, next_span)) =
            (self.get_order_along(dimension), next.get_order_along(dimension));
        span.get_end() == next_span.start && cross_section == next_cross_section
    }

    /// Returns a sort key under which a box directly precedes the box that continues it along `dimension`.
    pub fn get_order_along(&self, dimension: usize) -> ([&[Span]; 2], Span) {
        ([&self[..dimension], &self[dimension + 1..]], self[dimension])
    }

    /// Cuts a box of at least two bytes across its slowest dimension that is longer than 1.
    pub fn split_in_half(&self) -> [Self; 2] {
        let dimension = self.iter().position(|span| span.length > 1).unwrap_or(0);
        let span = self[dimension];
        let middle = span.start + span.length / 2;
        [Span::from_bounds(span.start, middle), Span::from_bounds(middle, span.get_end())].map(|half| {
            let mut bounds = self.to_box();
            bounds.0[dimension] = half;
            Self::from(&bounds)
        })
    }
}

impl From<&ChunkBox> for Bounds {
    fn from(bounds: &ChunkBox) -> Self {
        match bounds.0[..] {
            [span] => Self::Linear(span),
            ref spans => Self::Multidimensional(spans.into()),
        }
    }
}

impl Deref for Bounds {
    type Target = [Span];

    fn deref(&self) -> &[Span] {
        match self {
            Self::Linear(span) => std::slice::from_ref(span),
            Self::Multidimensional(spans) => spans,
        }
    }
}

impl Serialize for Bounds {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self[..].serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Bounds {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bounds = ChunkBox::deserialize(deserializer)?;
        bounds.validate().map_err(serde::de::Error::custom)?;
        Ok(Self::from(&bounds))
    }
}

/// Returns the span of all rows from `first_row` on.
pub fn get_rows_from(first_row: u32) -> Span {
    Span::from_bounds(first_row, u32::MAX)
}
