//! Tracks the values that the kernel's size of one file can have.
//!
//! The kernel ignores the size in a reply that another reply, a write or a notification has overtaken, and never reports
//! that. Only a write or a truncation makes the size certain, because it holds the inode's lock, or a reload that reads
//! the kernel's size back.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::time::Instant;

/// Further candidates are merged into one range.
const CANDIDATE_COUNT_MAX: usize = 256;

#[derive(Default)]
pub(crate) struct KernelSize {
    /// With `merged_candidates`, this contains the kernel's size, and the offset of any append on its way to the mount.
    candidates: BTreeSet<u64>,
    merged_candidates: Range<u64>,
    /// The size of the file, as far as this mount knows.
    latest: u64,
    /// Incremented by every change of `latest`.
    version: u64,
    /// Whether a notification has raised the kernel's size to `latest`.
    is_stored: bool,
    /// An upper bound that includes the writes in progress.
    upper_bound: u64,
    /// The time and the value of the last increase that the kernel is certain to apply.
    last_increase: Option<(Instant, u64)>,
    decrease: Option<Decrease>,
    /// The sizes that the pages in this inode's own cache permit. At a larger one `sendfile` would return the padding of
    /// the last page, and at a smaller one the kernel would zero a page that is already in a pipe.
    permitted_sizes: Option<RangeInclusive<u64>>,
}

/// A decrease of the size that the kernel may not have applied.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Decrease {
    /// The kernel applies it before the next write.
    Truncation,
    /// The kernel may ignore it.
    Reply,
}

impl KernelSize {
    pub(crate) fn get_latest(&self) -> u64 {
        self.latest
    }

    pub(crate) fn is_candidate(&self, size: u64) -> bool {
        self.candidates.contains(&size) || self.merged_candidates.contains(&size)
    }

    pub(crate) fn is_permitted(&self, size: u64) -> bool {
        self.permitted_sizes.as_ref().is_none_or(|sizes| sizes.contains(&size))
    }

    /// Precedes a reply with a `size` whose lookup began at `read_time`. Returns whether it is permitted.
    pub(crate) fn record_reply(&mut self, read_time: Instant, size: u64) -> bool {
        // The kernel applies the reply before such an increase, or not at all.
        let size = self.last_increase.filter(|&(time, _)| time >= read_time).map_or(size, |(_, end)| end.max(size));
        if !self.is_permitted(size) {
            return false;
        }
        if size < self.latest {
            self.decrease = Some(Decrease::Reply);
        }
        self.is_stored &= size == self.latest;
        self.version += u64::from(size != self.latest);
        (self.latest, self.upper_bound) = (size, self.upper_bound.max(size));
        self.candidates.insert(size);
        if self.candidates.len() > CANDIDATE_COUNT_MAX
            && let Some(lowest) = self.candidates.pop_first()
        {
            let Range { start, end } = self.merged_candidates;
            self.merged_candidates =
                if start < end { start.min(lowest)..end.max(lowest + 1) } else { lowest..lowest + 1 };
        }
        true
    }

    /// Follows [`Self::record_reply`] for a truncation, whose `size` the kernel always applies.
    pub(crate) fn record_truncation(&mut self, size: u64) {
        let is_decrease = self.decrease.is_some() || size < self.latest;
        self.reset_size(size, is_decrease.then_some(Decrease::Truncation));
    }

    /// Returns whether the kernel's size may be above `latest`.
    pub(crate) fn may_be_above(&self) -> bool {
        self.candidates.last().is_some_and(|&size| size > self.latest)
    }

    /// Returns the version for [`Self::finish_reload`], if a decrease is unconfirmed.
    pub(crate) fn begin_reload(&self) -> Option<u64> {
        (self.may_be_above() || self.decrease.is_some()).then_some(self.version)
    }

    /// Records that the kernel has `size` while no write is in progress, and ignores the replies from before `version`.
    pub(crate) fn finish_reload(&mut self, version: u64, size: u64) {
        if (version, size) == (self.version, self.latest) {
            self.reset_size(size, None);
        }
    }

    /// Returns whether the kernel's size may be below `size`.
    pub(crate) fn may_be_below(&self, size: u64) -> bool {
        let has_lower_candidate =
            !self.merged_candidates.is_empty() || self.candidates.first().is_some_and(|&lowest| lowest < size);
        has_lower_candidate && !(self.is_stored && size <= self.latest)
    }

    /// Forgets the sizes that a notification has raised. No write may be in progress, because it may have read one.
    pub(crate) fn remove_raised_candidates(&mut self) {
        if self.is_stored {
            self.raise_candidates(self.latest);
        }
    }

    fn reset_size(&mut self, size: u64, decrease: Option<Decrease>) {
        *self = Self {
            version: self.version + 1,
            candidates: [size].into(),
            latest: size,
            upper_bound: size,
            decrease,
            permitted_sizes: self.permitted_sizes.take(),
            ..Self::default()
        };
    }

    /// Precedes a write that ends at `end`, or a notification of that size. Returns whether it is permitted.
    pub(crate) fn begin_increase(&mut self, end: u64) -> bool {
        let is_permitted = self.is_permitted(end.max(self.latest));
        if is_permitted {
            self.upper_bound = self.upper_bound.max(end);
        }
        is_permitted
    }

    /// Records that the kernel's size is going to be at least `end` when the current write returns. That write holds the
    /// inode's lock, so no append has read a smaller size.
    pub(crate) fn finish_increase(&mut self, end: u64) {
        self.decrease.take_if(|decrease| *decrease == Decrease::Truncation);
        self.version += u64::from(end > self.latest);
        self.latest = self.latest.max(end);
        if self.raise_candidates(end) {
            self.last_increase = Some((Instant::now(), end));
        }
    }

    /// Replaces the candidates below `end` with `end`, and returns whether there were any.
    fn raise_candidates(&mut self, end: u64) -> bool {
        let remaining = self.candidates.split_off(&end);
        let is_raised =
            !self.candidates.is_empty() || self.merged_candidates.clone().min().is_some_and(|size| size < end);
        self.candidates = remaining;
        self.candidates.extend(is_raised.then_some(end));
        self.merged_candidates.start = self.merged_candidates.start.max(end);
        is_raised
    }

    /// Returns the size to which a notification must raise the kernel's, unless it is already that high.
    pub(crate) fn take_unstored_size(&mut self) -> Option<u64> {
        let size = self.may_be_below(self.latest).then_some(self.latest);
        self.is_stored = true;
        size
    }

    /// Returns whether pages may enter this inode's own cache. `padding_start` is the end of the file, if they contain it.
    pub(crate) fn admit_pages(&mut self, padding_start: Option<u64>) -> bool {
        let previous_max = self.permitted_sizes.as_ref().map_or(u64::MAX, |sizes| *sizes.end());
        let size_max = previous_max.min(padding_start.unwrap_or(u64::MAX));
        let is_admitted = self.decrease.is_none() && self.upper_bound <= size_max;
        if is_admitted {
            self.permitted_sizes = Some(self.latest..=size_max);
        }
        is_admitted
    }

    /// Follows the last close, after which no call references a page. The next open drops them all.
    pub(crate) fn permit_all_sizes(&mut self) {
        self.permitted_sizes = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_reply_stays_a_candidate_until_a_write_or_truncation_replaces_it() {
        let (mut size, read_time) = (KernelSize::default(), Instant::now());
        assert!((0..1000).all(|index| size.record_reply(read_time, index * 10)));
        assert!((0..1000).all(|index| size.is_candidate(index * 10)));
        size.finish_increase(505);
        assert_eq!([500, 505, 510, 9990].map(|offset| size.is_candidate(offset)), [false, true, true, true]);
        size.finish_increase(20_000);
        assert!(size.record_reply(read_time, 9990));
        assert_eq!([510, 9990, 20_000].map(|offset| size.is_candidate(offset)), [false, false, true]);
        size.record_truncation(7);
        assert_eq!([7, 20_000].map(|offset| size.is_candidate(offset)), [true, false]);
    }

    #[test]
    fn reload_confirms_only_an_unchanged_size() {
        let mut size = KernelSize::default();
        assert!(size.record_reply(Instant::now(), 100) && size.begin_reload().is_none());
        assert!(size.record_reply(Instant::now(), 10));
        let version = size.begin_reload().unwrap();
        size.finish_reload(version, 100);
        assert!(size.record_reply(Instant::now(), 50) && size.record_reply(Instant::now(), 10));
        size.finish_reload(version, 10);
        assert!(size.is_candidate(50) && size.is_candidate(100));
        size.finish_reload(size.begin_reload().unwrap(), 10);
        assert!(!size.is_candidate(50) && size.begin_reload().is_none());
    }
}
