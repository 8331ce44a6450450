//! Measures the ratio and the speed on one core of each effort, and verifies every block.
//!
//! `cargo run --release --example codec_throughput -- DIRECTORY [EDGE [BLOCK_KIB [EFFORT]]]`
//!
//! DIRECTORY has raw little-endian arrays, and an `index.json` whose `variables` each have a `type` such as `float32`, a
//! `shape` and a `file`. A rank has EDGE x EDGE columns (default 32) of all levels, or a whole array of one dimension. A
//! block is the most whole levels, or else rows, that fit in BLOCK_KIB (default 64). EFFORT, such as `Fast`, selects one effort.

// The crate itself has no clock.
#![allow(clippy::disallowed_types)]

use epochstore_codec::{BlockLayout, Decoder, Effort, ElementType, Encoder};
use std::collections::BTreeMap;
use std::error::Error;
use std::ops::Range;
use std::path::Path;
use std::time::Instant;

struct Block {
    rank: (usize, usize),
    layout: BlockLayout,
    bytes: Vec<u8>,
}

/// The last range also has the remainder.
fn split_axis(length: usize, edge: usize) -> impl Iterator<Item = (usize, Range<usize>)> {
    let count = (length / edge).max(1);
    (0..count).map(move |index| (index, index * edge..if index + 1 == count { length } else { (index + 1) * edge }))
}

fn load_blocks(directory: &Path, edge: usize, block_bytes: usize) -> Result<Vec<Block>, Box<dyn Error>> {
    let index: serde_json::Value = serde_json::from_slice(&std::fs::read(directory.join("index.json"))?)?;
    let mut blocks = Vec::new();
    for variable in index["variables"].as_array().ok_or("index.json has no variables")? {
        let element_type = match variable["type"].as_str().ok_or("a variable has no type")?.trim_start_matches('u') {
            "int8" => ElementType::Integer8,
            "int16" => ElementType::Integer16,
            "int32" => ElementType::Integer32,
            "int64" => ElementType::Integer64,
            "float16" => ElementType::Float16,
            "float32" => ElementType::Float32,
            "float64" => ElementType::Float64,
            name => return Err(format!("unknown type {name}").into()),
        };
        let size = element_type.get_size();
        let array = std::fs::read(directory.join(variable["file"].as_str().ok_or("a variable has no file")?))?;
        let shape: Vec<usize> = serde_json::from_value(variable["shape"].clone())?;
        let (row_count, row_length, edge) = match shape[..] {
            [.., row_count, row_length] => (row_count, row_length, edge),
            _ => (1, array.len() / size, usize::MAX),
        };
        for (rank_y, rows) in split_axis(row_count, edge) {
            for (rank_x, columns) in split_axis(row_length, edge) {
                let mut piece = Vec::new();
                for level in array.chunks(row_count * row_length * size) {
                    for row in rows.clone() {
                        piece.extend_from_slice(
                            &level[(row * row_length + columns.start) * size..][..columns.len() * size],
                        );
                    }
                }
                let layout = BlockLayout { element_type, row_length: columns.len(), row_count: rows.len() };
                let multiples = [rows.len() * columns.len() * size, columns.len() * size];
                let multiple = multiples.into_iter().find(|&length| length <= block_bytes).unwrap_or(size);
                let chunks = piece.chunks(block_bytes / multiple * multiple);
                blocks.extend(chunks.map(|bytes| Block { rank: (rank_y, rank_x), layout, bytes: bytes.to_vec() }));
            }
        }
    }
    Ok(blocks)
}

/// Prints the ratio and the best speeds of five runs, and returns the rank with the lowest ratio.
fn measure_effort(label: &str, blocks: &[&Block], effort: Effort) -> (usize, usize) {
    let (mut encoder, mut decoder) = (Encoder::new(), Decoder::new());
    let mut stored_blocks = vec![Vec::new(); blocks.len()];
    let mut decoded_blocks: Vec<Vec<u8>> = blocks.iter().map(|block| vec![0xa5; block.bytes.len()]).collect();
    let (mut encode_seconds, mut decode_seconds) = (f64::MAX, f64::MAX);
    for _ in 0..5 {
        let start = Instant::now();
        for (block, stored) in blocks.iter().zip(&mut stored_blocks) {
            encoder.encode_block(&block.bytes, block.layout, effort).clone_into(stored);
        }
        encode_seconds = encode_seconds.min(start.elapsed().as_secs_f64());
        let start = Instant::now();
        for (stored, decoded) in stored_blocks.iter().zip(&mut decoded_blocks) {
            decoder.decode_block(stored, decoded).expect("the block is intact");
        }
        decode_seconds = decode_seconds.min(start.elapsed().as_secs_f64());
    }
    let mut ranks = BTreeMap::<_, [f64; 2]>::new();
    for ((block, stored), decoded) in blocks.iter().zip(&stored_blocks).zip(&decoded_blocks) {
        assert!(block.bytes == *decoded, "{effort:?} decoded other bytes");
        let [raw_bytes, stored_bytes] = ranks.entry(block.rank).or_default();
        *raw_bytes += block.bytes.len() as f64;
        *stored_bytes += stored.len() as f64;
    }
    let [raw_bytes, stored_bytes] = [0, 1].map(|index| ranks.values().map(|totals| totals[index]).sum::<f64>());
    let [encode_speed, decode_speed] = [encode_seconds, decode_seconds].map(|seconds| raw_bytes / 1e6 / seconds);
    let (effort, ratio) = (format!("{effort:?}"), raw_bytes / stored_bytes);
    println!(
        "{label:10} {effort:8}  ratio {ratio:6.3}  encode {encode_speed:6.0} MB/s  decode {decode_speed:6.0} MB/s"
    );
    let ratios = ranks.into_iter().map(|(rank, [raw_bytes, stored_bytes])| (rank, raw_bytes / stored_bytes));
    ratios.min_by(|left, right| left.1.total_cmp(&right.1)).expect("there is a block").0
}

fn main() -> Result<(), Box<dyn Error>> {
    let directory = std::env::args().nth(1).ok_or("usage: codec_throughput DIRECTORY [EDGE [BLOCK_KIB [EFFORT]]]")?;
    let parse_argument = |index, default| std::env::args().nth(index).map_or(Ok(default), |text| text.parse());
    let blocks = load_blocks(Path::new(&directory), parse_argument(2, 32)?, parse_argument(3, 64)? * 1024)?;
    let is_selected = |effort: &Effort| std::env::args().nth(4).is_none_or(|name| name == format!("{effort:?}"));
    for effort in Effort::ALL.into_iter().filter(is_selected) {
        let worst_rank = measure_effort("all", &blocks.iter().collect::<Vec<_>>(), effort);
        if effort >= Effort::Fast {
            measure_effort(
                "worst rank",
                &blocks.iter().filter(|block| block.rank == worst_rank).collect::<Vec<_>>(),
                effort,
            );
        }
    }
    Ok(())
}
