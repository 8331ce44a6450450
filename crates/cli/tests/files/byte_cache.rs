//! Cached reads beside queued writes and another file system's commits.

use epochstore_files::{File, FileSystem, OpenOptions};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::SMALL_CHUNKS;
use crate::common::generate_bytes;

async fn assert_cached_read(reader: &File, writer: &File, model: &[u8], offset: usize, length: usize) {
    let mut buffer = vec![0xff; length];
    let byte_count = reader.read_cached_at(writer, offset as u64, &mut buffer).await.unwrap();
    let expected = &model[offset.min(model.len())..(offset + length).min(model.len())];
    assert!(buffer[..byte_count] == *expected, "offset={offset} length={length} byte_count={byte_count}");
    assert!(buffer[byte_count..].iter().all(|&byte| byte == 0), "offset={offset} length={length}");
}

fn apply_write(model: &mut Vec<u8>, offset: usize, data: &[u8]) {
    model.resize(model.len().max(offset + data.len()), 0);
    model[offset..offset + data.len()].copy_from_slice(data);
}

pub async fn check_cached_model(tree: &FileSystem, seed: u64) {
    let other_tree = FileSystem::open(tree.get_container().clone(), None, Default::default()).await.unwrap();
    let writer = tree.open_path(b"file", SMALL_CHUNKS).await.unwrap();
    let remote_writer = other_tree.open_path(b"file", SMALL_CHUNKS).await.unwrap();
    let mut readers = Vec::new();
    for _ in 0..2 {
        readers.push(tree.open_path(b"file", OpenOptions::READ).await.unwrap());
    }
    let (mut random, mut model, mut offset) = (StdRng::seed_from_u64(seed), Vec::new(), 0usize);
    for _ in 0..3000 {
        let length_max = 1 << random.random_range(1..20);
        let length = random.random_range(1..=length_max);
        let reader = &readers[usize::from(random.random_ratio(1, 30))];
        offset = match random.random_range(0..20) {
            0 => random.random_range(0..model.len() + 100_000) % (3 << 20),
            _ => (offset + random.random_range(0..5000)).saturating_sub(3000),
        };
        match random.random_range(0..200) {
            0 => {
                writer.set_size(offset as u64 / 2).await.unwrap();
                model.resize(offset / 2, 0);
            }
            1 | 2 => {
                let data = generate_bytes(random.random(), length);
                writer.wait_for_writes().await.unwrap();
                remote_writer.write_through(offset as u64, &data).await.unwrap();
                apply_write(&mut model, offset, &data);
                writer.expire_cached_bytes();
            }
            3..50 => {
                let data = generate_bytes(random.random(), length.min(20_000));
                reader.write_cached_at(&writer, offset as u64, &data).await.unwrap();
                apply_write(&mut model, offset, &data);
            }
            _ => {
                assert_cached_read(reader, &writer, &model, offset, length).await;
                offset = (offset + random.random_range(0..3) * length.min(30_000)).saturating_sub(length.min(30_000));
            }
        }
    }
    writer.sync_writes().await.unwrap();

    // The second read starts a window, which hides the other file system's write until it expires.
    remote_writer.write_through(0, b"abc").await.unwrap();
    writer.expire_cached_bytes();
    for offset in 0..2 {
        assert_cached_read(&readers[0], &writer, b"abc", offset, 1).await;
    }
    remote_writer.write_through(0, b"xyz").await.unwrap();
    assert_cached_read(&readers[0], &writer, b"abc", 2, 1).await;
    writer.expire_cached_bytes();
    assert_cached_read(&readers[0], &writer, b"xyz", 2, 1).await;
}
