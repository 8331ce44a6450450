//! Pieces: boxes in space and time.

use epochstore_protocol::{Epoch, Span};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::bounds::Bounds;
use crate::stripe::ExtentRef;

/// The highest epoch of a read or a write. [`Epoch::MAX`] is the `end` of a piece that nothing hides.
pub const LAST_EPOCH: Epoch = Epoch(u64::MAX - 1);

/// Where and when a piece is visible, or the envelope of that over a subtree.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Footprint {
    pub bounds: Bounds,
    /// The first epoch at which it is visible.
    pub start: Epoch,
    /// The first epoch at which it is no longer visible.
    pub end: Epoch,
    /// The epoch of the write, which decides what hides what. It is below `start` in the remainder of a cut piece.
    pub write_epoch: Epoch,
}

impl Footprint {
    pub fn is_latest(&self) -> bool {
        self.end == Epoch::MAX
    }

    /// Grows to the envelope of `self` and `other`.
    pub fn include(&mut self, other: &Self) {
        self.bounds.include(&other.bounds);
        self.start = self.start.min(other.start);
        self.end = self.end.max(other.end);
        self.write_epoch = self.write_epoch.min(other.write_epoch);
    }

    pub fn contains(&self, other: &Self) -> bool {
        self.start <= other.start && other.end <= self.end && self.bounds.contains(&other.bounds)
    }
}

/// A part of an extent, or the tombstone of a punch.
///
/// A tombstone has `start == end`, so no read sees it. It exists to hide older writes that are applied late.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ExtentPiece {
    pub footprint: Footprint,
    pub extent: ExtentRef,
}

const _: () = assert!(size_of::<ExtentPiece>() == 48);

impl ExtentPiece {
    /// Returns the piece of a write, or of a punch if `extent` is [`ExtentRef::NONE`].
    pub fn new(bounds: Bounds, epoch: Epoch, extent: ExtentRef) -> Self {
        let end = if extent == ExtentRef::NONE { epoch } else { Epoch::MAX };
        Self { footprint: Footprint { bounds, start: epoch, end, write_epoch: epoch }, extent }
    }

    pub fn is_tombstone(&self) -> bool {
        self.extent == ExtentRef::NONE
    }

    /// Returns the same version of another box.
    pub fn with_bounds(&self, bounds: Bounds) -> Self {
        Self { footprint: Footprint { bounds, ..self.footprint }, extent: self.extent }
    }
}

/// Stores differences of epochs, which are zero for a piece that was never cut.
impl Serialize for ExtentPiece {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Footprint { bounds, start, end, write_epoch } = &self.footprint;
        let lifetime = (!self.footprint.is_latest()).then(|| end.0 - start.0);
        (bounds, write_epoch, start.0 - write_epoch.0, lifetime, self.extent).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ExtentPiece {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (bounds, write_epoch, delay, lifetime, extent): (_, Epoch, u64, Option<u64>, _) =
            Deserialize::deserialize(deserializer)?;
        let start = Epoch(write_epoch.0.saturating_add(delay));
        let end = lifetime.map_or(Epoch::MAX, |lifetime| Epoch(start.0.saturating_add(lifetime)));
        let piece = Self { footprint: Footprint { bounds, start, end, write_epoch }, extent };
        if start > LAST_EPOCH || piece.is_tombstone() != (start == end) {
            return Err(serde::de::Error::custom(format!("invalid epochs in {piece:?}")));
        }
        Ok(piece)
    }
}

/// Selects pieces. A footprint that fails it contains no piece that passes.
#[derive(Clone, Copy, Debug)]
pub struct Filter<'a> {
    /// The leading dimensions of a box that the piece overlaps.
    pub spans: &'a [Span],
    pub start_max: Epoch,
    pub end_min: Epoch,
    pub write_epoch_max: Epoch,
}

impl<'a> Filter<'a> {
    /// Selects every version in `spans`.
    pub fn new(spans: &'a [Span]) -> Self {
        Self { spans, start_max: Epoch::MAX, end_min: Epoch::ZERO, write_epoch_max: Epoch::MAX }
    }

    /// Selects the pieces in `spans` that end after `epoch`.
    pub fn select_after(spans: &'a [Span], epoch: Epoch) -> Self {
        Self { end_min: Epoch(epoch.0.saturating_add(1)), ..Self::new(spans) }
    }

    /// Selects what a read of `spans` at `epoch` sees.
    pub fn select_visible(spans: &'a [Span], epoch: Epoch) -> Self {
        Self { start_max: epoch, ..Self::select_after(spans, epoch) }
    }

    pub fn matches(&self, footprint: &Footprint) -> bool {
        footprint.bounds.overlaps(self.spans)
            && footprint.start <= self.start_max
            && footprint.end >= self.end_min
            && footprint.write_epoch <= self.write_epoch_max
    }
}

/// Sorts `pieces` by class, and within a class so that a piece directly precedes the one that continues it along
/// `dimension`.
pub fn sort_along_dimension<Class: Ord>(
    pieces: &mut [ExtentPiece],
    dimension: usize,
    get_class: impl Fn(&ExtentPiece) -> Class,
) {
    pieces.sort_unstable_by(|left, right| {
        let left_key = (get_class(left), left.footprint.bounds.get_order_along(dimension), left);
        left_key.cmp(&(get_class(right), right.footprint.bounds.get_order_along(dimension), right))
    });
}
