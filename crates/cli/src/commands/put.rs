//! `put`: streams a file into a byte array.
//!
//! The input is cut into blocks, each of which is one atomic write. This thread reads the next block while earlier ones
//! are being written, and the blocks' buffers are reused.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use bytes::Bytes;
use epochstore_client::{Array, Epoch};
use epochstore_server::parse_size;
use tokio::task::JoinHandle;

use crate::context::Context;
use crate::output::{print_line, start_transfer_bar};
use crate::values::{ArrayPath, compute_range_end, require_byte_array};

/// An input up to this size becomes visible atomically.
const BLOCK_BYTES: usize = 64 << 20;
const IN_FLIGHT_BLOCK_COUNT_MAX: usize = 3;

#[derive(clap::Args)]
pub struct Arguments {
    /// The array, which is created on first use
    #[arg(value_name = "CONTAINER/ARRAY")]
    path: ArrayPath,
    /// The input; - is stdin. Each 64 MiB is one atomic write
    file: PathBuf,
    /// The array offset of the first byte
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "0")]
    offset: u64,
}

/// A write in progress, and its data.
type PendingWrite = (JoinHandle<epochstore_client::Result<Epoch>>, Bytes);

pub async fn run_command(context: &Context, Arguments { path, file, mut offset }: Arguments) -> Result<()> {
    let describe_input = || format!("cannot read {}", file.display());
    let input = open_input(&file).with_context(describe_input)?;
    let file_bytes = input.metadata().ok().filter(|metadata| metadata.is_file()).map(|metadata| metadata.len());
    compute_range_end(offset, file_bytes.unwrap_or(0))?;
    let container = context.open_container(&path.container).await?;
    // The first read precedes the array's creation, so an unreadable input changes nothing.
    let mut block = read_block(&input, Vec::new()).with_context(describe_input)?;
    let array = container.open_or_create_byte_array(&path.array).await?;
    require_byte_array(&array)?;

    let bar = start_transfer_bar(file_bytes);
    let (mut writes, mut highest_epoch) = (VecDeque::new(), Epoch::ZERO);
    let mut finish_write = async |(task, data): PendingWrite| {
        highest_epoch = highest_epoch.max(task.await??);
        bar.inc(data.len() as u64);
        anyhow::Ok(data.try_into_mut().map(Vec::from).unwrap_or_default())
    };
    loop {
        let (end, is_last) = (compute_range_end(offset, block.len() as u64)?, block.len() < BLOCK_BYTES);
        writes.push_back(start_write(&array, offset, block));
        if is_last {
            break;
        }
        let is_window_full = writes.len() == IN_FLIGHT_BLOCK_COUNT_MAX;
        let buffer = match writes.pop_front_if(|_| is_window_full) {
            Some(write) => finish_write(write).await?,
            None => Vec::new(),
        };
        (offset, block) = (end, read_block(&input, buffer).with_context(describe_input)?);
    }
    for write in writes {
        finish_write(write).await?;
    }
    drop(bar);
    print_line(highest_epoch)
}

fn open_input(path: &Path) -> io::Result<File> {
    if path == Path::new("-") { Ok(io::stdin().as_fd().try_clone_to_owned()?.into()) } else { File::open(path) }
}

/// Returns a full block, or a shorter one at the end of the input.
fn read_block(input: &File, mut buffer: Vec<u8>) -> io::Result<Bytes> {
    buffer.clear();
    buffer.reserve_exact(BLOCK_BYTES);
    input.take(BLOCK_BYTES as u64).read_to_end(&mut buffer)?;
    Ok(buffer.into())
}

fn start_write(array: &Array, offset: u64, block: Bytes) -> PendingWrite {
    let (array, data) = (array.clone(), block.clone());
    (tokio::spawn(async move { array.write_bytes(offset, data).await }), block)
}
