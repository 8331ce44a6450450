//! The Rust side of `bench/run python`: times one case through the dataset crate, and prints the elapsed
//! and the CPU seconds.
//!
//! Arguments: `POOL_FILE CONTAINER OPERATION PIECE_BYTES PIECE_COUNT`. That script describes the operations.

use std::error::Error;

use epochstore_client::{Bytes, Pool, Selection};
use epochstore_dataset::{CheckpointSelector, DataType, Hyperslab, MemoryLayout, Run, VariableDefinition};
use rustix::time::{ClockId, clock_gettime};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// The distance between the extents of `put_many`, in pieces.
const EXTENT_STRIDE: u64 = 16;
const FILL_BYTE: u8 = 7;

/// Elapsed and CPU seconds.
type Sample = [f64; 2];

fn read_clocks([elapsed_start, cpu_start]: Sample) -> Sample {
    let [elapsed, cpu] = [ClockId::Monotonic, ClockId::ProcessCPUTime]
        .map(clock_gettime)
        .map(|time| time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9);
    [elapsed - elapsed_start, cpu - cpu_start]
}

fn select_piece(index: u64, piece_bytes: u64) -> Hyperslab {
    Selection::new(&[index * piece_bytes], &[piece_bytes]).into()
}

async fn time_puts(run: &Run, operation: &str, piece_bytes: u64, piece_count: u64) -> Result<Sample> {
    let checkpoint = run.begin_checkpoint(0, CheckpointSelector::Latest).await?;
    let definition = VariableDefinition::new(DataType::UInt8, &[piece_bytes * piece_count * EXTENT_STRIDE]);
    let variable = checkpoint.define_variable("v", definition).await?;
    let is_many = operation == "put_many";
    let data = Bytes::from(vec![FILL_BYTE; (piece_bytes * if is_many { piece_count } else { 1 }) as usize]);
    let start_clocks = read_clocks([0.0; 2]);
    if is_many {
        let select_extent = |index| Selection::new(&[index * piece_bytes * EXTENT_STRIDE], &[piece_bytes]);
        variable.put_many(&(0..piece_count).map(select_extent).collect::<Vec<_>>(), &data).await?;
    } else {
        for piece in (0..piece_count).map(|index| select_piece(index, piece_bytes)) {
            match operation {
                "put" => variable.put(&piece, &data, &MemoryLayout::Dense).await?,
                "put_zero_copy" => variable.put_zero_copy(&piece, data.clone(), &MemoryLayout::Dense).await?,
                _ => return Err(format!("unknown operation {operation:?}").into()),
            }
        }
    }
    checkpoint.flush().await?;
    let sample = read_clocks(start_clocks);
    checkpoint.commit().await?;
    Ok(sample)
}

async fn time_gets(run: &Run, operation: &str, piece_bytes: u64, piece_count: u64) -> Result<Sample> {
    let checkpoint = run.open_checkpoint(CheckpointSelector::Latest).await?;
    let variable = checkpoint.open_variable("v").await?;
    let mut buffer = vec![1; piece_bytes as usize];
    let start_clocks = read_clocks([0.0; 2]);
    for index in 0..piece_count {
        if operation == "get" {
            buffer = vec![0; piece_bytes as usize];
        }
        variable.get(&select_piece(index, piece_bytes), &mut buffer, &MemoryLayout::Dense).await?;
    }
    let sample = read_clocks(start_clocks);
    checkpoint.close().await;
    assert!(buffer.iter().all(|&byte| byte == FILL_BYTE), "the last piece has the wrong bytes");
    Ok(sample)
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [pool_path, container, operation, piece_bytes, piece_count] = &arguments[..] else {
        return Err("usage: rust_baseline POOL_FILE CONTAINER OPERATION PIECE_BYTES PIECE_COUNT".into());
    };
    let run = Run::new(Pool::connect(pool_path).await?.open_container(container).await?);
    let (piece_bytes, piece_count) = (piece_bytes.parse()?, piece_count.parse()?);
    let [elapsed_seconds, cpu_seconds] = match operation.starts_with("put") {
        true => time_puts(&run, operation, piece_bytes, piece_count).await?,
        false => time_gets(&run, operation, piece_bytes, piece_count).await?,
    };
    println!("{elapsed_seconds} {cpu_seconds}");
    Ok(())
}
