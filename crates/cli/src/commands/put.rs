//! `put`: streams a file into a byte array.
//!
//! The input is cut into blocks. This thread reads the next block while earlier ones are being written, and the blocks'
//! buffers are reused. Contents are replaced by one batch if a few blocks hold the input, and else by a staging array.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, bail};
use bytes::Bytes;
use epochstore_client::{Array, ArrayDefinition, ArrayReplacement, Container, Epoch, Error, ReadPosition};
use epochstore_server::parse_size;
use tokio::sync::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::context::Context;
use crate::output::{print_line, start_transfer_bar};
use crate::signals::TerminationSignals;
use crate::values::{ArrayPath, compute_range_end, require_byte_array};

const BLOCK_BYTES: usize = 64 << 20;
const IN_FLIGHT_BLOCK_COUNT_MAX: usize = 3;
/// Upper bound of the cleanup after an error or a signal. The next `put` completes it.
const ABORT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Arguments {
    /// The array, which is created on first use
    #[arg(value_name = "CONTAINER/ARRAY")]
    path: ArrayPath,
    /// The input; - is stdin
    file: PathBuf,
    /// Write at this offset and keep all other bytes. Each 64 MiB is one atomic write
    /// [default: replace the whole contents atomically]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    offset: Option<u64>,
}

/// A write in progress, and its data.
type PendingWrite = (JoinHandle<epochstore_client::Result<Epoch>>, Bytes);

struct Input {
    path: PathBuf,
    file: File,
    /// The length of a regular file.
    byte_count: Option<u64>,
    /// Blocks that were read ahead.
    blocks: VecDeque<Bytes>,
    has_reached_end: bool,
}

pub async fn run_command(context: &Context, Arguments { path, file, offset }: Arguments) -> Result<()> {
    let mut input = Input::open(file)?;
    compute_range_end(offset.unwrap_or(0), input.byte_count.unwrap_or(0))?;
    let container = context.open_container(&path.container).await?;
    let Some(offset) = offset else { return print_line(replace_contents(&container, &path.array, input).await?) };
    // The first read precedes the array's creation, so an unreadable input changes nothing.
    input.read_blocks(1, Vec::new())?;
    let array = container.open_or_create_byte_array(&path.array).await?;
    require_byte_array(&array)?;
    print_line(write_blocks(&array, offset, input).await?)
}

async fn replace_contents(container: &Container, name: &str, mut input: Input) -> Result<Epoch> {
    input.read_blocks(IN_FLIGHT_BLOCK_COUNT_MAX, Vec::new())?;
    if let Some(array) = ignore_not_found(container.open_array(name, &ReadPosition::Latest).await)? {
        require_byte_array(&array)?;
        if *array.get_definition() != ArrayDefinition::new_byte_array() {
            bail!("array {name:?} has the fixed definition {}; give --offset to write to it", array.get_definition());
        }
        if input.has_reached_end {
            container.delete_abandoned_replacements(name).await?;
            if let Some(epoch) = ignore_not_found(overwrite_array(&array, &input.blocks).await)? {
                return Ok(epoch);
            }
        }
    }
    let replacement = Arc::new(container.begin_replacement(name).await?);
    let outcome_lock = Arc::new(Mutex::new(()));
    tokio::spawn(abort_on_signal(
        TerminationSignals::register_unless_ignored()?,
        replacement.clone(),
        outcome_lock.clone(),
    ));
    let result = match write_blocks(replacement.get_array(), 0, input).await {
        Ok(_) => {
            // From here on only the commit's result tells which contents the array has.
            std::mem::forget(outcome_lock.lock().await);
            replacement.commit().await.map_err(Into::into)
        }
        Err(error) => Err(error),
    };
    if result.is_err() {
        let _ = timeout(ABORT_TIMEOUT, replacement.abort()).await;
    }
    result
}

fn ignore_not_found<T>(result: epochstore_client::Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::NotFound(_)) => Ok(None),
        result => Ok(Some(result?)),
    }
}

async fn overwrite_array(array: &Array, blocks: &VecDeque<Bytes>) -> epochstore_client::Result<Epoch> {
    let mut batch = array.get_container().begin_batch();
    batch.punch_array(array, &[array.get_definition().select_all()])?;
    for (offset, block) in (0..).step_by(BLOCK_BYTES).zip(blocks) {
        batch.write_array(array, &[(offset..offset + block.len() as u64).into()], block.clone())?;
    }
    batch.commit().await
}

/// This is a task of its own, because the main thread may be blocked in a read.
async fn abort_on_signal(
    mut signals: TerminationSignals,
    replacement: Arc<ArrayReplacement>,
    outcome_lock: Arc<Mutex<()>>,
) {
    signals.wait_for_signal().await;
    let guard = outcome_lock.try_lock();
    let suffix = if guard.is_ok() {
        let _ = timeout(ABORT_TIMEOUT, replacement.abort()).await;
        ""
    } else {
        // A commit that ends meanwhile ends the process with its own result.
        sleep(ABORT_TIMEOUT).await;
        " during the commit; the outcome is unknown"
    };
    let _ = writeln!(io::stderr(), "error: interrupted by a signal{suffix}");
    std::process::exit(1);
}

/// Writes each block atomically, and returns the highest epoch.
async fn write_blocks(array: &Array, mut offset: u64, mut input: Input) -> Result<Epoch> {
    let bar = start_transfer_bar(input.byte_count);
    let (mut writes, mut highest_epoch) = (VecDeque::new(), Epoch::ZERO);
    let mut finish_write = async |(task, data): PendingWrite| {
        highest_epoch = highest_epoch.max(task.await??);
        bar.inc(data.len() as u64);
        anyhow::Ok(data.try_into_mut().map(Vec::from).unwrap_or_default())
    };
    while let Some(block) = input.blocks.pop_front() {
        let end = compute_range_end(offset, block.len() as u64)?;
        writes.push_back(start_write(array, offset, block));
        offset = end;
        let is_window_full = writes.len() == IN_FLIGHT_BLOCK_COUNT_MAX;
        let buffer = match writes.pop_front_if(|_| is_window_full) {
            Some(write) => finish_write(write).await?,
            None => Vec::new(),
        };
        input.read_blocks(1, buffer)?;
    }
    for write in writes {
        finish_write(write).await?;
    }
    Ok(highest_epoch)
}

impl Input {
    fn open(path: PathBuf) -> Result<Self> {
        let is_stdin = path == Path::new("-");
        let file = if is_stdin { io::stdin().as_fd().try_clone_to_owned().map(File::from) } else { File::open(&path) };
        let file = file.with_context(|| format!("cannot read {}", path.display()))?;
        let byte_count = file.metadata().ok().filter(|metadata| metadata.is_file()).map(|metadata| metadata.len());
        Ok(Self { path, file, byte_count, blocks: VecDeque::new(), has_reached_end: false })
    }

    /// Reads until `block_count` blocks are queued or the input ends. The first new block reuses `buffer`.
    fn read_blocks(&mut self, block_count: usize, mut buffer: Vec<u8>) -> Result<()> {
        while self.blocks.len() < block_count && !self.has_reached_end {
            buffer.clear();
            buffer.reserve_exact(BLOCK_BYTES);
            let result = (&self.file).take(BLOCK_BYTES as u64).read_to_end(&mut buffer);
            self.has_reached_end =
                result.with_context(|| format!("cannot read {}", self.path.display()))? < BLOCK_BYTES;
            self.blocks.push_back(std::mem::take(&mut buffer).into());
        }
        Ok(())
    }
}

fn start_write(array: &Array, offset: u64, block: Bytes) -> PendingWrite {
    let (array, data) = (array.clone(), block.clone());
    (tokio::spawn(async move { array.write_bytes(offset, data).await }), block)
}
