//! Reads another copy of a stream whose bytes are unreadable.

use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use epochstore_protocol::StridedSpan;
use futures::future::{BoxFuture, try_join_all};

use super::{Stream, StreamReader};
use crate::{Error, Result};

pub(super) struct StreamCopies {
    /// The first reads the stream itself. None has copies.
    readers: Vec<StreamReader>,
    /// The reader of the last success, so that only one read waits for the errors of the others.
    first_index: AtomicUsize,
}

type Read<'a> = (&'a StreamReader, &'a [StridedSpan]);

impl StreamReader {
    /// Lets a read of damaged bytes continue with `copies`, which are streams of the same object with the same contents.
    pub fn with_copies(self, copies: impl IntoIterator<Item = Stream>) -> Self {
        let open_copy =
            |copy: Stream| copy.open_reader(self.length, self.position.clone()).with_unit_lengths(self.unit_lengths);
        let readers = Vec::from_iter(std::iter::once(self.stream.clone()).chain(copies).map(open_copy));
        let copies = (readers.len() > 1).then(|| StreamCopies { readers, first_index: 0.into() }.into());
        Self { copies, ..self }
    }
}

/// Reads of one reader with copies share their requests, and so do all reads without copies.
pub(super) fn gather_with_copies<'a>(reads: &'a [Read<'a>]) -> BoxFuture<'a, Result<Vec<Vec<Bytes>>>> {
    Box::pin(gather_by_reader(reads))
}

async fn gather_by_reader(reads: &[Read<'_>]) -> Result<Vec<Vec<Bytes>>> {
    let get_key = |&index: &usize| reads[index].0.copies.as_deref().map(|copies| std::ptr::from_ref(copies).addr());
    let mut indexes = Vec::from_iter(0..reads.len());
    indexes.sort_by_key(get_key);
    let lists = indexes.chunk_by(|left, right| get_key(left) == get_key(right));
    let gathers =
        Vec::from_iter(lists.map(|indexes| gather_any_copy(indexes.iter().map(|&index| reads[index]).collect())));
    let mut results = vec![Vec::new(); reads.len()];
    for (&index, parts) in indexes.iter().zip(try_join_all(gathers).await?.into_iter().flatten()) {
        results[index] = parts;
    }
    Ok(results)
}

async fn gather_any_copy(mut reads: Vec<Read<'_>>) -> Result<Vec<Vec<Bytes>>> {
    let original = reads[0].0;
    let Some(copies) = &original.copies else { return StreamReader::gather_spans(&reads).await };
    let (reader_count, first_index) = (copies.readers.len(), copies.first_index.load(Ordering::Relaxed));
    let mut failure_count = 0;
    loop {
        let index = (first_index + failure_count) % reader_count;
        reads.iter_mut().for_each(|read| read.0 = &copies.readers[index]);
        failure_count += 1;
        match StreamReader::gather_spans(&reads).await {
            Err(Error::DataUnreadable(_) | Error::Corrupt(_)) if failure_count < reader_count => {}
            result => return result.inspect(|_| copies.first_index.store(index, Ordering::Relaxed)),
        }
    }
}
