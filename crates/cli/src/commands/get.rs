//! `get`: streams a byte array to stdout.
//!
//! All blocks are read at one epoch, several at a time, and written in order without a copy. A transfer that is longer
//! than the blocks in flight proceeds at the consumer's speed, so an expiring snapshot keeps its epoch readable.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, BufWriter, IsTerminal, Read, Write};
use std::ops::Range;
use std::os::fd::AsFd;
use std::time::Duration;

use anyhow::{Context as _, Result};
use epochstore_client::{Array, Container, Epoch, Error, ReadPosition, Segment};
use epochstore_protocol::LeaseKey;
use epochstore_server::parse_size;
use indicatif::ProgressBar;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::context::Context;
use crate::output::start_transfer_bar;
use crate::values::{ArrayPath, PositionArguments, compute_range_end, require_byte_array};

const BLOCK_BYTES: u64 = 16 << 20;
const IN_FLIGHT_BLOCK_COUNT_MAX: usize = 8;
const OUTPUT_BUFFER_BYTES: usize = 64 << 10;
/// The snapshot of a process that was killed disappears after this long.
const PIN_LIFETIME: Duration = Duration::from_secs(60);
const PIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(15);
const PIN_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Reads do not need the pool service, so they do not wait longer than this for it.
const PIN_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// The array
    #[arg(value_name = "CONTAINER/ARRAY")]
    path: ArrayPath,
    /// The array offset of the first byte
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "0")]
    offset: u64,
    /// The byte count. Unwritten bytes are zero [default: up to the array's size]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    length: Option<u64>,
    #[command(flatten)]
    position: PositionArguments,
}

struct Transfer {
    array: Array,
    output: BufWriter<File>,
    has_output: bool,
}

pub async fn run_command(context: &Context, Arguments { path, offset, length, position }: Arguments) -> Result<()> {
    let end = length.map(|length| compute_range_end(offset, length)).transpose()?;
    let position = position.into();
    let array = context.open_container(&path.container).await?.open_array(&path.array, &position).await?;
    require_byte_array(&array)?;
    // `Stdout` would scan every byte for newlines.
    let output = BufWriter::with_capacity(OUTPUT_BUFFER_BYTES, io::stdout().as_fd().try_clone_to_owned()?.into());
    let mut transfer = Transfer { array, output, has_output: false };
    let mut restart_count = 0;
    loop {
        let Err(error) = transfer.copy_at_one_epoch(offset, end, &position).await else { return Ok(()) };
        let is_restartable = error.downcast_ref().is_some_and(|error| position.allows_restart(error, restart_count));
        if !is_restartable || transfer.has_output {
            return Err(error);
        }
        restart_count += 1;
    }
}

impl Transfer {
    async fn copy_at_one_epoch(&mut self, offset: u64, end: Option<u64>, position: &ReadPosition) -> Result<()> {
        // One block is one read, which needs only the groups that hold it.
        if let Some(end) = end.filter(|end| end - offset <= BLOCK_BYTES) {
            return self.copy_range(offset..end, position).await;
        }
        let size = self.array.get_size(position).await?;
        let range = offset..end.unwrap_or(size.value.max(offset));
        let pin = match range.end - range.start > BLOCK_BYTES * IN_FLIGHT_BLOCK_COUNT_MAX as u64 {
            true => Some(EpochPin::acquire_lease(self.array.get_container(), size.epoch).await?),
            false => None,
        };
        let result = self.copy_range(range, &ReadPosition::Epoch(size.epoch)).await;
        if let Some(pin) = pin {
            pin.release_snapshot().await;
        }
        result
    }

    async fn copy_range(&mut self, range: Range<u64>, position: &ReadPosition) -> Result<()> {
        let is_terminal = self.output.get_ref().is_terminal();
        let bar = if is_terminal { ProgressBar::hidden() } else { start_transfer_bar(Some(range.end - range.start)) };
        let array = self.array.clone();
        let mut new_reads = range.clone().step_by(BLOCK_BYTES as usize).map(|start| {
            let (array, position, length) = (array.clone(), position.clone(), BLOCK_BYTES.min(range.end - start));
            (
                tokio::spawn(async move { array.read_segments(&[(start..start + length).into()], &position).await }),
                length,
            )
        });
        let mut reads: VecDeque<_> = new_reads.by_ref().take(IN_FLIGHT_BLOCK_COUNT_MAX).collect();
        while let Some((read, length)) = reads.pop_front() {
            let segments = read.await??.value;
            self.has_output = true;
            self.write_block(segments, length).context("cannot write to stdout")?;
            reads.extend(new_reads.next());
            bar.inc(length);
        }
        Ok(())
    }

    fn write_block(&mut self, segments: Vec<Segment>, length: u64) -> io::Result<()> {
        let mut written_bytes = 0;
        for Segment { offset, bytes } in segments {
            io::copy(&mut io::repeat(0).take(offset - written_bytes), &mut self.output)?;
            self.output.write_all(&bytes)?;
            written_bytes = offset + bytes.len() as u64;
        }
        io::copy(&mut io::repeat(0).take(length - written_bytes), &mut self.output)?;
        self.output.flush()
    }
}

/// A lease that is requested and renewed in the background. Its failures are ignored: a read at an epoch that was
/// reclaimed fails with an error of its own.
struct EpochPin {
    container: Container,
    key: LeaseKey,
    renewal: JoinHandle<()>,
}

impl EpochPin {
    /// Waits up to [`PIN_TIMEOUT`] for the first request, which then continues in the background.
    async fn acquire_lease(container: &Container, epoch: Epoch) -> Result<Self> {
        let (key, renewed_container) = (LeaseKey::draw_key()?, container.clone());
        let (reply_sender, mut replies) = watch::channel(());
        let renewal = tokio::spawn(async move {
            loop {
                let result = renewed_container.hold_lease(key, epoch, PIN_LIFETIME).await;
                reply_sender.send_replace(());
                let is_unanswered = matches!(result, Err(Error::Unavailable(_) | Error::OutcomeUnknown(_)));
                sleep(if is_unanswered { PIN_RETRY_DELAY } else { PIN_RENEWAL_INTERVAL }).await;
            }
        });
        let _ = timeout(PIN_TIMEOUT, replies.changed()).await;
        Ok(Self { container: container.clone(), key, renewal })
    }

    async fn release_snapshot(self) {
        self.renewal.abort();
        let _ = timeout(PIN_TIMEOUT, self.container.release_lease(self.key)).await;
    }
}
