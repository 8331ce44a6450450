//! Reads of arrays.
//!
//! A read looks up all its pieces at one epoch, then fetches stripe by stripe. If a stripe is unreadable, rebuild or
//! aggregation may have moved its data, so the undelivered pieces are looked up again, at the same epoch.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;

use bytes::Bytes;
use epochstore_protocol::{ChunkRegion, Epoch};
use futures::{StreamExt, stream};

use super::fetch::Sink;
use super::lookup::StripeRead;
use super::pieces::ChunkPiece;
use super::read_ahead::{ReadAhead, Windows};
use super::{Array, Selection};
use crate::support::{add_context, reject_reply};
use crate::view::{View, retry_read};
use crate::{Error, ReadPosition, Result, Versioned};

/// Upper bound of the stripes that one read fetches at once. The session also bounds the bytes of all reads together.
const STRIPE_CONCURRENCY_MAX: usize = 256;

/// The outcome of [`Array::read_into`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReadSummary {
    /// The epoch of the read.
    pub epoch: Epoch,
    /// Count of bytes that came from writes. The others got the fill pattern.
    pub written_bytes: u64,
    /// The written parts of the selections, in no particular order. Those of one selection are disjoint.
    pub written: Vec<Selection>,
}

/// The outcome of [`Array::read_cached_into`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CachedRead {
    /// The epoch of the read, and the highest end of the written bytes that its lookup has found, or 0.
    pub data_end: Versioned<u64>,
    /// Whether the lookup was that of a window, which began earlier and covers more than the read.
    pub is_lookup_reused: bool,
}

/// Consecutive written bytes, as they arrived from a server.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Segment {
    /// Their offset in the concatenation of the selections.
    pub offset: u64,
    /// The bytes.
    pub bytes: Bytes,
}

impl Array {
    /// Reads a box as dense row-major bytes. Unwritten bytes are zero.
    pub async fn read(&self, selection: impl Into<Selection>, position: &ReadPosition) -> Result<Versioned<Vec<u8>>> {
        let selections = [selection.into()];
        let (_, byte_count) = self.cut_selections(&selections, None)?;
        let mut buffer = Vec::new();
        if buffer.try_reserve_exact(byte_count as usize).is_err() {
            let array = self.describe();
            return Err(Error::InvalidArgument(format!(
                "{array}: cannot allocate {byte_count} bytes; read less at once"
            )));
        }
        buffer.resize(byte_count as usize, 0);
        let summary = self.read_into(&selections, position, &mut buffer, &[0]).await?;
        Ok(Versioned { epoch: summary.epoch, value: buffer })
    }

    /// Reads boxes at one epoch into `buffer`, as the concatenation of their dense row-major bytes. Unwritten elements
    /// get repetitions of `fill`, whose length must divide the element size. After an error the buffer is undefined.
    pub async fn read_into(
        &self,
        selections: &[Selection],
        position: &ReadPosition,
        buffer: &mut [u8],
        fill: &[u8],
    ) -> Result<ReadSummary> {
        let element_bytes = self.get_definition().get_element_bytes() as usize;
        if !element_bytes.is_multiple_of(fill.len()) {
            return Err(Error::InvalidArgument(format!(
                "{}: the fill pattern's length must divide element_bytes={element_bytes}, got {}",
                self.describe(),
                fill.len()
            )));
        }
        let (pieces, _) = self.cut_selections(selections, Some(buffer.len()))?;
        self.read_pieces(selections, &pieces, position, Some(&mut BufferSink { buffer, fill })).await
    }

    /// Reads boxes at one epoch without copying. Returns the written bytes in ascending order; gaps are unwritten.
    pub async fn read_segments(
        &self,
        selections: &[Selection],
        position: &ReadPosition,
    ) -> Result<Versioned<Vec<Segment>>> {
        let (pieces, _) = self.cut_selections(selections, None)?;
        let mut segments: Vec<Segment> = Vec::new();
        let summary = self.read_pieces(selections, &pieces, position, Some(&mut segments)).await?;
        segments.sort_unstable_by_key(|segment| segment.offset);
        Ok(Versioned { epoch: summary.epoch, value: segments })
    }

    /// Finds the written parts of boxes from metadata alone.
    pub async fn find_written(&self, selections: &[Selection], position: &ReadPosition) -> Result<ReadSummary> {
        let (pieces, _) = self.cut_selections(selections, None)?;
        self.read_pieces(selections, &pieces, position, None::<&mut BufferSink>).await
    }

    /// Returns a hash of where the written parts of `selection` are stored at `epoch`, for an array without a name. Stripes
    /// are immutable, so equal hashes mean equal bytes. Aggregation can change the hash of unchanged bytes.
    pub async fn hash_extents(&self, selection: Selection, epoch: Epoch) -> Result<u64> {
        let (pieces, _) = self.cut_selections(&[selection], None)?;
        let position = ReadPosition::Epoch(epoch);
        let mut view = self.open_view(&position).await?;
        let reads = retry_read!(view, self.look_up_pieces(&mut view, pieces.clone()).await)?.value;
        let parts = reads.iter().flat_map(|read| read.parts.iter().map(|part| (read.location.id, part)));
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        let hashes = parts.map(|(stripe, part)| hasher.hash_one((stripe, part.source.offset, &part.piece.region)));
        Ok(hashes.fold(0, u64::wrapping_add))
    }

    /// Like [`Self::read_into`] with a fill of zeros, for a byte array without a name. `read_ahead` replaces that of this
    /// handle, and must serve no other array. It reads nothing beyond `size`.
    pub async fn read_cached_into(
        &self,
        (read_ahead, size): (&ReadAhead, u64),
        selections: &[Selection],
        position: &ReadPosition,
        buffer: &mut [u8],
    ) -> Result<CachedRead> {
        let (pieces, _) = self.cut_selections(selections, Some(buffer.len()))?;
        let sink = Some(&mut BufferSink { buffer, fill: &[0] });
        let (summary, reused_end) =
            self.read_object_pieces((read_ahead, size, false), selections, &pieces, position, sink).await?;
        let ends = summary.written.iter().map(|written| written.start[0] + written.count[0]).chain(reused_end);
        let data_end = Versioned { epoch: summary.epoch, value: ends.max().unwrap_or(0) };
        Ok(CachedRead { data_end, is_lookup_reused: reused_end.is_some() })
    }

    /// Like [`Self::read_cached_into`] at a recent `epoch`. It continues a sequence of reads of the latest state, and
    /// uses their prefetched bytes with a lookup of its own.
    pub async fn read_recent_into(
        &self,
        (read_ahead, size): (&ReadAhead, u64),
        selections: &[Selection],
        epoch: Epoch,
        buffer: &mut [u8],
    ) -> Result<()> {
        let (pieces, _) = self.cut_selections(selections, Some(buffer.len()))?;
        let (position, mut sink) = (ReadPosition::Epoch(epoch), BufferSink { buffer, fill: &[0] });
        self.read_object_pieces((read_ahead, size, true), selections, &pieces, &position, Some(&mut sink)).await?;
        Ok(())
    }

    /// Returns one more than the highest written index of the first dimension, or 0. For a byte array that is its size.
    pub async fn get_size(&self, position: &ReadPosition) -> Result<Versioned<u64>> {
        let mut array = self.clone();
        loop {
            let result = array.get_object_size(position).await;
            let outcome = result.as_ref().map(|size| (size.epoch, size.value > 0));
            let Some(other) = array.resolve_replacement(position, outcome).await? else { return result };
            array = other;
        }
    }

    /// Returns the epoch of the last write to this handle's object, or zero. It does not check that the array exists.
    #[doc(hidden)]
    pub async fn find_last_write(&self, position: &ReadPosition) -> Result<Epoch> {
        let mut view = self.open_view(position).await?;
        let result: Result<Versioned<Epoch>> = retry_read!(view, self.look_up_last_write(&mut view).await);
        Ok(result?.value)
    }

    async fn get_object_size(&self, position: &ReadPosition) -> Result<Versioned<u64>> {
        let mut view = self.open_view(position).await?;
        retry_read!(view, self.try_get_size(&mut view).await)
    }

    async fn try_get_size(&self, view: &mut View<'_>) -> Result<u64> {
        let preceding_epoch = self.get_validated_epoch();
        let size = self.look_up_size(view).await?;
        if size == 0 {
            self.validate_existence(view, preceding_epoch).await?;
        }
        Ok(size)
    }

    pub(super) async fn open_view(&self, position: &ReadPosition) -> Result<View<'_>> {
        // The minimum ensures that the name resolves at the epoch that a latest read returns.
        View::open(self.get_container(), position, self.shared.creation_epoch).await
    }

    /// A deleted array looks unwritten to its groups, but must not read as the fill pattern.
    ///
    /// `preceding_epoch` is at most the handle's validated epoch when the lookup through `view` began.
    async fn validate_existence(&self, view: &View<'_>, preceding_epoch: Epoch) -> Result<()> {
        let epoch = view.get_epoch();
        if view.get_fixed_epoch().is_some() {
            if epoch >= self.shared.creation_epoch {
                self.validate_name_at(Some(epoch)).await?;
            }
            return Ok(());
        }
        let put_epoch = self.validate_name_at(None).await?;
        if put_epoch <= epoch.max(preceding_epoch) || self.find_existence(Some(epoch)).await?.value.is_some() {
            return Ok(());
        }
        // A rollback has restored the array since the lookup. This restarts the read above it.
        Err(Error::EpochReclaimed { epoch, horizon: put_epoch })
    }

    async fn read_pieces(
        &self,
        selections: &[Selection],
        pieces: &[ChunkPiece],
        position: &ReadPosition,
        mut sink: Option<&mut impl Sink>,
    ) -> Result<ReadSummary> {
        let mut array = self.clone();
        loop {
            let read_ahead = (&array.shared.read_ahead, u64::MAX, false);
            let result = array.read_object_pieces(read_ahead, selections, pieces, position, sink.as_deref_mut()).await;
            let result = result.map(|(summary, _)| summary);
            let outcome = result.as_ref().map(|summary| (summary.epoch, summary.written_bytes > 0));
            let Some(other) = array.resolve_replacement(position, outcome).await? else { return result };
            array = other;
        }
    }

    /// If the read has used the lookups of windows, it also returns the end of their written data in the first dimension.
    async fn read_object_pieces(
        &self,
        (read_ahead, size, continues_latest_reads): (&ReadAhead, u64, bool),
        selections: &[Selection],
        pieces: &[ChunkPiece],
        position: &ReadPosition,
        mut sink: Option<&mut impl Sink>,
    ) -> Result<(ReadSummary, Option<u64>)> {
        let mut view = self.open_view(position).await?;
        let windows = match selections {
            [selection] if continues_latest_reads => {
                read_ahead.record_read(self, selection, None, size).disable_lookups()
            }
            [selection] if sink.is_some() => read_ahead.record_read(self, selection, view.get_fixed_epoch(), size),
            _ => Windows::default(),
        };
        let (mut reused_reads, mut reused_end) = (None, None);
        for lookup in windows.find_lookups(self).await.unwrap_or_default() {
            view.adopt_epoch(lookup.epoch);
            lookup.select_reads(pieces, reused_reads.get_or_insert_default());
            let convert =
                |region: &ChunkRegion| self.get_definition().convert_to_selection(region.chunk, &region.bounds);
            let last = lookup.find_last_region().map(convert).transpose()?.flatten();
            reused_end = reused_end.max(Some((lookup.epoch, last.map_or(0, |last| last.start[0] + last.count[0]))));
        }
        // Only the first attempt uses those lookups. A restart has a later epoch.
        let Versioned { epoch, value: (written, written_bytes) } = retry_read!(
            view,
            self.try_read_pieces(&mut view, pieces, reused_reads.take(), &windows, sink.as_deref_mut()).await
        )
        .map_err(|error| add_context(error, &self.describe_read(selections)))?;
        let reused_end = reused_end.filter(|&(lookup_epoch, _)| lookup_epoch == epoch).map(|(_, end)| end);
        Ok((ReadSummary { epoch, written_bytes, written }, reused_end))
    }

    /// Returns the written parts and their size in bytes.
    async fn try_read_pieces(
        &self,
        view: &mut View<'_>,
        pieces: &[ChunkPiece],
        reused_reads: Option<Vec<StripeRead>>,
        windows: &Windows,
        sink: Option<&mut impl Sink>,
    ) -> Result<(Vec<Selection>, u64)> {
        let preceding_epoch = if reused_reads.is_some() { Epoch::ZERO } else { self.get_validated_epoch() };
        let mut reads = match reused_reads {
            Some(reads) => reads,
            None => self.look_up_pieces(view, pieces.to_vec()).await?,
        };
        windows.attach_prefetches(&mut reads).await;
        let written_bytes = count_bytes(iter_pieces(&reads));
        if written_bytes == 0 && !pieces.is_empty() {
            self.validate_existence(view, preceding_epoch).await?;
        }
        let mut written = Vec::new();
        for ChunkPiece { region, .. } in iter_pieces(&reads) {
            written.extend(self.get_definition().convert_to_selection(region.chunk, &region.bounds)?);
        }
        if let Some(sink) = sink {
            sink.begin_attempt(written_bytes < count_bytes(pieces.iter()));
            self.fetch_all(view, reads, sink).await?;
        }
        Ok((written, written_bytes))
    }

    pub(super) async fn fetch_all(
        &self,
        view: &mut View<'_>,
        mut reads: Vec<StripeRead>,
        sink: &mut impl Sink,
    ) -> Result<()> {
        loop {
            let mut is_delivered = vec![false; reads.len()];
            let (failed_index, error) = match self.fetch_until_failure(view, &reads, &mut is_delivered, sink).await {
                Ok(()) => return Ok(()),
                Err(failure @ (_, Error::DataUnreadable(_))) => failure,
                Err((_, error)) => return Err(error),
            };
            let failed_location = reads[failed_index].location.clone();
            let undelivered = reads.into_iter().zip(is_delivered).filter(|(_, is_delivered)| !is_delivered);
            let pieces: Vec<_> = undelivered.flat_map(|(read, _)| read.parts).map(|part| part.piece).collect();
            let expected_bytes = count_bytes(pieces.iter());
            reads = self.look_up_pieces(view, pieces).await?;
            if count_bytes(iter_pieces(&reads)) != expected_bytes {
                return Err(reject_reply(("a repeated lookup lacks bytes that were visible at", view.get_epoch())));
            }
            view.wait_to_fetch_again(reads.iter().all(|read| read.location != failed_location), error).await?;
        }
    }

    /// Stops at the first error, so that the timeouts of many stripes do not add up, and returns its stripe's index.
    async fn fetch_until_failure(
        &self,
        view: &mut View<'_>,
        reads: &[StripeRead],
        is_delivered: &mut [bool],
        sink: &mut impl Sink,
    ) -> Result<(), (usize, Error)> {
        let fetch = |index: usize| async move { (index, reads[index].fetch_parts(self.get_container()).await) };
        let mut fetches = stream::iter(0..reads.len()).map(fetch).buffer_unordered(STRIPE_CONCURRENCY_MAX);
        while let Some((index, result)) = fetches.next().await {
            result.map_err(|error| (index, error))?.deliver_parts(&reads[index].parts, sink);
            is_delivered[index] = true;
            view.record_progress();
        }
        Ok(())
    }

    fn describe_read(&self, selections: &[Selection]) -> String {
        match selections {
            [] => self.describe(),
            [only] => format!("range {only} of {}", self.describe()),
            [first, others @ ..] => format!("range {first} and {} more of {}", others.len(), self.describe()),
        }
    }
}

fn iter_pieces(reads: &[StripeRead]) -> impl Iterator<Item = &ChunkPiece> {
    reads.iter().flat_map(|read| &read.parts).map(|part| &part.piece)
}

fn count_bytes<'a>(pieces: impl Iterator<Item = &'a ChunkPiece>) -> u64 {
    pieces.map(|piece| piece.region.bounds.get_byte_count()).sum()
}

pub(super) struct BufferSink<'a> {
    pub(super) buffer: &'a mut [u8],
    pub(super) fill: &'a [u8],
}

impl Sink for BufferSink<'_> {
    fn begin_attempt(&mut self, has_holes: bool) {
        if !has_holes {
            return;
        }
        // Doubling the filled prefix runs at the speed of memcpy for any pattern length.
        self.buffer[..self.fill.len()].copy_from_slice(self.fill);
        let mut filled_bytes = self.fill.len();
        while filled_bytes < self.buffer.len() {
            let byte_count = filled_bytes.min(self.buffer.len() - filled_bytes);
            self.buffer.copy_within(..byte_count, filled_bytes);
            filled_bytes += byte_count;
        }
    }

    fn put_bytes(&mut self, offset: u64, source: &Bytes, range: Range<usize>) {
        self.buffer[offset as usize..][..range.len()].copy_from_slice(&source[range]);
    }
}

impl Sink for Vec<Segment> {
    fn begin_attempt(&mut self, _has_holes: bool) {
        self.clear();
    }

    fn put_bytes(&mut self, offset: u64, source: &Bytes, range: Range<usize>) {
        self.push(Segment { offset, bytes: source.slice(range) });
    }
}
