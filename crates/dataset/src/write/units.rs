//! Appends bytes to a stream, and queues each logical unit for the [`Packer`] as soon as it is full.
//!
//! Borrowed memory is sent as it is where it is contiguous. The rest of it is *deferred*: a unit's task gathers it just
//! before it is sent, so a zero-copy put neither copies nor waits.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use epochstore_client::{Error, LONG_UNIT_BYTES, Reservation, Result, STREAM_UNIT_BYTES, Stream};
use epochstore_protocol::{Threshold, define_threshold};
use epochstore_stripe::Buffer;
use tokio::sync::oneshot;

use super::encoder::{PieceShape, UnitContents};
use super::packer::{Packer, PipelineLoad};
use super::queue::{WriteQueue, choose_unit_lengths, reserve_write};
use super::reclamation::UnitMap;
use crate::format::StreamStorage;
use crate::geometry::{Strides, Target};

/// A shorter piece is copied by its put, because its description would take as much memory.
const BORROWED_BYTES_MIN: Threshold<usize> = define_threshold!(2 << 10, 1..=24);
/// Shorter contiguous data is deferred too, because erasure coding would copy most of it anyway.
const SHARED_BYTES_MIN: Threshold<usize> = define_threshold!(32 << 10, 1..=200);
/// This many copied bytes do not take a whole unit's buffer: at the start of a stream, and between borrowed bytes.
const SHORT_COPY_BYTES_MAX: Threshold<usize> = define_threshold!(256 << 10, 0..=500);

/// A put's buffer, and the same bytes again if they need no copy.
pub(crate) type PutData<'a> = (&'a [u8], Option<&'a Bytes>);

pub(super) struct UnitWriter {
    pub(super) stream: Stream,
    queue: Arc<WriteQueue>,
    load: Arc<PipelineLoad>,
    pub(super) unit_map: Arc<UnitMap>,
    /// The task of the last queued unit sends it.
    packer: oneshot::Receiver<Box<Packer>>,
    length: u64,
    /// The unfinished unit.
    parts: Vec<UnitPart>,
    contents: UnitContents,
    /// The piece that is being appended.
    piece: Option<PieceShape>,
    copies: Option<CopyBuffer>,
    /// The bytes that have been copied since the last unit with borrowed memory.
    copied_bytes: usize,
}

/// The count of the variables in the schema, and the recipient of the result of [`Packer::finish_stream`].
type StreamEnd = (usize, oneshot::Sender<StreamStorage>);

enum UnitPart {
    Short(Vec<u8>),
    Copied(Range<usize>),
    Shared(Bytes),
    /// A range of the piece's stored bytes.
    Deferred(Arc<BorrowedPiece>, Range<usize>),
}

impl UnitPart {
    fn get_length(&self) -> usize {
        match self {
            Self::Short(bytes) => bytes.len(),
            Self::Shared(bytes) => bytes.len(),
            Self::Copied(range) | Self::Deferred(_, range) => range.len(),
        }
    }
}

struct BorrowedPiece {
    target: Target,
    strides: Strides,
    buffer: Bytes,
}

struct CopyBuffer {
    buffer: Buffer,
    used_bytes: usize,
    reservation: Reservation,
}

impl UnitWriter {
    pub(super) fn new(stream: Stream, queue: Arc<WriteQueue>, load: Arc<PipelineLoad>) -> Self {
        let ((sender, packer), unit_map) = (oneshot::channel(), UnitMap::new(choose_unit_lengths(&queue)));
        let _ = sender.send(Packer::new(stream.clone(), load.clone(), unit_map.clone()));
        let (length, parts, contents, piece, copies, copied_bytes) = Default::default();
        Self { stream, queue, load, unit_map, packer, length, parts, contents, piece, copies, copied_bytes }
    }

    pub(super) fn get_length(&self) -> u64 {
        self.length
    }

    /// Appends bytes that stay raw. No piece may follow them.
    pub(super) async fn append_metadata(&mut self, bytes: &[u8]) -> Result<()> {
        self.piece = None;
        self.append_with(bytes.len(), |start, output| output.copy_from_slice(&bytes[start..][..output.len()])).await
    }

    /// Appends the `piece` of `target`, whose elements have the layout `strides` in `buffer`. `shared` is
    /// released once its units have been written, or this writer is dropped.
    pub(super) async fn append_elements(
        &mut self,
        target: &Target,
        strides: &Strides,
        piece: PieceShape,
        (buffer, shared): PutData<'_>,
    ) -> Result<()> {
        let byte_count = self.piece.insert(piece).get_byte_count();
        let Some(shared) = shared.filter(|_| BORROWED_BYTES_MIN.is_reached_by(byte_count)) else {
            let gather = |start, output: &mut [u8]| target.gather_range(strides, buffer, start, output);
            return self.append_with(byte_count, gather).await;
        };
        if let Target::Slab(slab) = target
            && let Some(range) = strides.find_contiguous_range(&slab.count)
            && SHARED_BYTES_MIN.is_reached_by(byte_count)
        {
            let data = shared.slice(range);
            return self.append_borrowed(byte_count, |range| UnitPart::Shared(data.slice(range))).await;
        }
        let piece =
            Arc::new(BorrowedPiece { target: target.clone(), strides: strides.clone(), buffer: shared.clone() });
        self.append_borrowed(byte_count, |range| UnitPart::Deferred(piece.clone(), range)).await
    }

    /// Queues the end of a stream whose schema has `variable_count` variables. The result is ready once the queued writes
    /// have succeeded.
    pub(super) async fn finish_stream(mut self, variable_count: usize) -> Result<oneshot::Receiver<StreamStorage>> {
        let (sender, storage) = oneshot::channel();
        self.queue_unit(Some((variable_count, sender))).await.map(|()| storage)
    }

    /// Queues the unfinished unit, which is full unless the stream ends.
    async fn queue_unit(&mut self, end: Option<StreamEnd>) -> Result<()> {
        let part_bytes: usize = self.parts.iter().map(UnitPart::get_length).sum();
        let unit_bytes = Stream::UNIT_BYTES.get_value() as u64;
        assert!((self.length - part_bytes as u64).is_multiple_of(unit_bytes), "a unit must start at its boundary");
        let (mut short_bytes, mut deferred_bytes) = (0, 0);
        for part in &self.parts {
            match part {
                UnitPart::Short(bytes) => short_bytes += bytes.len(),
                UnitPart::Copied(_) => {}
                UnitPart::Shared(_) => self.copied_bytes = 0,
                UnitPart::Deferred(_, range) => (deferred_bytes, self.copied_bytes) = (deferred_bytes + range.len(), 0),
            }
        }
        let contents = std::mem::take(&mut self.contents);
        // A buffer of copies has reserved enough for the encoded bytes too.
        let needs_output = contents.is_compressible() && end.is_none() && self.copies.is_none();
        let (copies, reservation) = match self.copies.take() {
            Some(CopyBuffer { buffer, reservation, .. }) => (buffer.freeze(), reservation),
            None => (Bytes::new(), reserve_write(&self.queue, short_bytes).await),
        };
        let (budget, parts, (sender, receiver)) =
            (self.queue.get_budget().clone(), std::mem::take(&mut self.parts), oneshot::channel());
        let predecessor = std::mem::replace(&mut self.packer, receiver);
        self.load.unencoded_count.fetch_add(usize::from(!parts.is_empty()), Ordering::Relaxed);
        let pack_unit = async move |mut packer: Box<Packer>, tracker| {
            let (mut deferred_reservation, mut gathered) = (None, Bytes::new());
            // The task that completes a long unit reserves for its first half too.
            let stored_bytes = if packer.is_unit_long() { LONG_UNIT_BYTES } else { STREAM_UNIT_BYTES };
            if deferred_bytes > 0 {
                // Buffers of one length replace each other in the pool.
                let is_long = SHORT_COPY_BYTES_MAX.is_exceeded_by(deferred_bytes) || needs_output;
                let (length, reserved_bytes) =
                    if is_long { (STREAM_UNIT_BYTES, stored_bytes) } else { (deferred_bytes, deferred_bytes) };
                deferred_reservation = Some(budget.reserve_deferred_bytes(reserved_bytes).await);
                gathered = gather_deferred_parts(&parts, budget.allocate_buffer(length).await);
            } else if needs_output {
                deferred_reservation = Some(budget.reserve_deferred_bytes(stored_bytes).await);
            }
            if !parts.is_empty() {
                let input = resolve_parts(parts, copies, gathered);
                let is_encoded = packer.add_unit(input, contents, &budget, end.is_some()).await;
                deferred_reservation.take_if(|_| deferred_bytes == 0 && !is_encoded);
            }
            if let Some((variable_count, on_end)) = end {
                let _ = on_end.send(packer.finish_stream(variable_count));
            }
            let writes = packer.take_writes(tracker, reservation);
            let _ = sender.send(packer);
            writes.await
        };
        self.queue.start_write(None, async move |tracker| {
            // The queue keeps only its first failure, which is that of the earlier unit.
            let packer = predecessor.await.map_err(|_| Error::Io("an earlier unit of the stream has failed".into()))?;
            // Boxed, so that the tasks of the many units that wait for their turn are small.
            Box::pin(pack_unit(packer, tracker)).await
        })
    }

    /// Cuts the next `byte_count` bytes at the boundaries of units. The first range starts at 0.
    fn split_at_units(&self, byte_count: usize) -> impl Iterator<Item = Range<usize>> + use<> {
        let first = 0..byte_count.min(self.get_free_bytes());
        let get_next =
            move |last: &Range<usize>| Some(last.end..byte_count.min(last.end + Stream::UNIT_BYTES.get_value()));
        std::iter::successors(Some(first), get_next).take_while(|range| !range.is_empty())
    }

    fn get_free_bytes(&self) -> usize {
        let unit_bytes = Stream::UNIT_BYTES.get_value_for(self.length as usize);
        unit_bytes - (self.length % unit_bytes as u64) as usize
    }

    async fn append_borrowed(
        &mut self,
        byte_count: usize,
        create_part: impl Fn(Range<usize>) -> UnitPart,
    ) -> Result<()> {
        for range in self.split_at_units(byte_count) {
            self.parts.push(create_part(range.clone()));
            self.advance(range).await?;
        }
        Ok(())
    }

    /// Appends `byte_count` bytes. `fill` stores those from an offset on.
    async fn append_with(&mut self, byte_count: usize, fill: impl Fn(usize, &mut [u8])) -> Result<()> {
        for range in self.split_at_units(byte_count) {
            fill(range.start, self.extend_copies(range.len()).await);
            self.advance(range).await?;
        }
        Ok(())
    }

    /// Adds `byte_count` bytes, which fit, to the unfinished unit, and returns their memory.
    async fn extend_copies(&mut self, byte_count: usize) -> &mut [u8] {
        self.copied_bytes += byte_count;
        if !SHORT_COPY_BYTES_MAX.is_exceeded_by(self.copied_bytes) {
            if !matches!(self.parts.last(), Some(UnitPart::Short(_))) {
                self.parts.push(UnitPart::Short(Vec::new()));
            }
            let Some(UnitPart::Short(bytes)) = self.parts.last_mut() else { unreachable!("the part was just added") };
            let start = bytes.len();
            bytes.resize(start + byte_count, 0);
            return &mut bytes[start..];
        }
        let copies = match &mut self.copies {
            Some(copies) => copies,
            empty => {
                let reservation = reserve_write(&self.queue, STREAM_UNIT_BYTES).await;
                let buffer = self.queue.get_budget().allocate_buffer(STREAM_UNIT_BYTES).await;
                empty.insert(CopyBuffer { buffer, used_bytes: 0, reservation })
            }
        };
        let range = copies.used_bytes..copies.used_bytes + byte_count;
        copies.used_bytes = range.end;
        match self.parts.last_mut() {
            // The last part ends at `used_bytes`, because the buffer is filled in the order of the parts.
            Some(UnitPart::Copied(last)) => last.end = range.end,
            _ => self.parts.push(UnitPart::Copied(range.clone())),
        }
        &mut copies.buffer.as_mut()[range]
    }

    /// Records that a `range` of the current piece or metadata has been added to the unfinished unit.
    async fn advance(&mut self, range: Range<usize>) -> Result<()> {
        let byte_count = range.len();
        if let Some(piece) = self.piece {
            self.contents.add_range(piece, range);
        }
        debug_assert!((1..=self.get_free_bytes()).contains(&byte_count), "a part must fit into its unit");
        let is_full = byte_count == self.get_free_bytes();
        self.length += byte_count as u64;
        if is_full { self.queue_unit(None).await } else { Ok(()) }
    }
}

/// Returns the concatenation of the deferred `parts`, in `buffer`.
fn gather_deferred_parts(parts: &[UnitPart], mut buffer: Buffer) -> Bytes {
    let mut length = 0;
    for part in parts {
        if let UnitPart::Deferred(piece, range) = part {
            let output = &mut buffer.as_mut()[length..][..range.len()];
            piece.target.gather_range(&piece.strides, &piece.buffer, range.start, output);
            length += range.len();
        }
    }
    buffer.freeze().slice(..length)
}

fn resolve_parts(parts: Vec<UnitPart>, copies: Bytes, mut gathered: Bytes) -> Vec<Bytes> {
    let resolve_part = |part| match part {
        UnitPart::Short(bytes) => Bytes::from(bytes),
        UnitPart::Copied(range) => copies.slice(range),
        UnitPart::Shared(data) => data,
        UnitPart::Deferred(_, range) => gathered.split_to(range.len()),
    };
    parts.into_iter().map(resolve_part).collect()
}
