//! Copies and damages the data directory of a stopped server.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use epochstore_local_cluster::create_private_directory;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

const DAMAGE_COUNT_MAX: usize = 6;
const FLIPPED_BIT_COUNT_MAX: usize = 32;
const BLOCK_BYTES: u64 = 4096;

/// Returns the files under `directory`, at any depth, in a fixed order.
fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        files.extend(if path.is_dir() { list_files(&path)? } else { vec![path] });
    }
    files.sort();
    Ok(files)
}

pub(super) fn copy_directory(source: &Path, destination: &Path) -> anyhow::Result<()> {
    for path in list_files(source)? {
        let copy_path = destination.join(path.strip_prefix(source)?);
        create_private_directory(copy_path.parent().unwrap_or(destination))?;
        fs::copy(&path, copy_path)?;
    }
    Ok(())
}

/// Damages several files of any kind: segments, superblocks and the pool service's state.
pub(super) fn corrupt_files(directory: &Path, rng: &mut SmallRng) -> io::Result<()> {
    for _ in 0..rng.random_range(1..=DAMAGE_COUNT_MAX) {
        let paths = list_files(directory)?;
        let (Some(path), Some(other_path)) = (paths.choose(rng), paths.choose(rng)) else { break };
        let file = File::options().read(true).write(true).open(path)?;
        let length = file.metadata()?.len();
        match rng.random_range(0..8) {
            _ if length == 0 => {}
            0 => file.set_len(rng.random_range(0..length))?,
            1 => swap_contents(path, other_path)?,
            2 => fs::remove_file(path)?,
            3 | 4 => {
                let offset = rng.random_range(0..length) / BLOCK_BYTES * BLOCK_BYTES;
                file.write_all_at(&vec![0; BLOCK_BYTES.min(length - offset) as usize], offset)?;
            }
            _ => {
                for _ in 0..rng.random_range(1..=FLIPPED_BIT_COUNT_MAX) {
                    let (offset, mut byte) = (rng.random_range(0..length), [0]);
                    file.read_exact_at(&mut byte, offset)?;
                    file.write_all_at(&[byte[0] ^ 1 << rng.random_range(0..8)], offset)?;
                }
            }
        }
    }
    Ok(())
}

fn swap_contents(first_path: &Path, second_path: &Path) -> io::Result<()> {
    let (first_contents, second_contents) = (fs::read(first_path)?, fs::read(second_path)?);
    fs::write(first_path, second_contents)?;
    fs::write(second_path, first_contents)
}
