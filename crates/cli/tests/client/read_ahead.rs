//! Sequential and strided reads, which the client reads ahead of.

use std::time::{Duration, Instant};

use epochstore_client::{Array, ArrayDefinition, Pool, PoolFile, ReadAhead, ReadPosition, Selection, SessionOptions};
use epochstore_local_cluster::LocalCluster;

use crate::common::generate_bytes;
use crate::start_cluster;

const ROW_COUNT: u64 = 60;
const ROW_BYTES: u64 = 10_000;

async fn open_array(cluster: &LocalCluster, name: &str, definition: &ArrayDefinition) -> Array {
    let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
    let container = pool.open_or_create_container("c", Default::default()).await.unwrap();
    container.create_array(name, definition.clone()).await.unwrap()
}

/// Returns the offsets of a selection's bytes in the byte array or the matrix.
fn list_offsets(Selection { start, count }: &Selection) -> Vec<usize> {
    let rows = if start.len() == 1 { 0..1 } else { start[0]..start[0] + count[0] };
    let (first, length) = (start[start.len() - 1], count[count.len() - 1]);
    rows.flat_map(|row| (first..first + length).map(move |column| (row * ROW_BYTES + column) as usize)).collect()
}

/// Before most `reads`, another connection overwrites or punches their bytes, which the reader has fetched already.
async fn check_reads(cluster: &LocalCluster, name: &str, definition: &ArrayDefinition, reads: Vec<Selection>) {
    let (writer, reader) = (open_array(cluster, name, definition).await, open_array(cluster, name, definition).await);
    let original = generate_bytes(1, (ROW_COUNT * ROW_BYTES) as usize);
    writer.write(definition.select_all(), original.clone()).await.unwrap();
    let snapshot = ReadPosition::Epoch(writer.get_container().create_snapshot(name).await.unwrap().epoch);
    let mut latest = original.clone();
    for (index, selection) in (0..).zip(reads) {
        let offsets = list_offsets(&selection);
        if index % 3 == 0 {
            let bytes = generate_bytes(index + 2, offsets.len());
            offsets.iter().zip(&bytes).for_each(|(&offset, &byte)| latest[offset] = byte);
            writer.write(selection.clone(), bytes).await.unwrap();
        } else if index % 3 == 1 {
            latest[offsets[0]] = 0;
            writer.punch(Selection::new(&selection.start, &vec![1; selection.start.len()])).await.unwrap();
        }
        for (position, contents) in [(&ReadPosition::Latest, &latest), (&snapshot, &original)] {
            let actual = reader.read(selection.clone(), position).await.unwrap().value;
            let expected = Vec::from_iter(offsets.iter().map(|&offset| contents[offset]));
            assert!(actual == expected, "{selection} of {name} at {position:?}");
        }
    }
}

#[tokio::test]
async fn predicted_reads_see_every_acknowledged_write_and_unchanged_snapshots() {
    let cluster = start_cluster(5);
    let bytes = ArrayDefinition::new(&[ROW_COUNT * ROW_BYTES], 1).unwrap().with_chunk_shape(&[70_000]).unwrap();
    let matrix = ArrayDefinition::new(&[ROW_COUNT, ROW_BYTES], 1).unwrap().with_chunk_shape(&[25, 3000]).unwrap();
    let list_reads = |select: fn(u64) -> Selection| (0..ROW_COUNT).map(select).collect();
    tokio::join!(
        check_reads(&cluster, "sequential", &bytes, list_reads(|index| Selection::new(&[index * 9999], &[9999]))),
        check_reads(
            &cluster,
            "growing",
            &bytes,
            list_reads(|index| (index.pow(2) * 150..(index + 1).pow(2) * 150).into())
        ),
        check_reads(&cluster, "backward", &bytes, list_reads(|index| Selection::new(&[(59 - index) * 9000], &[500]))),
        check_reads(&cluster, "rows", &matrix, list_reads(|index| Selection::new(&[index, 5], &[1, 9000]))),
        check_reads(&cluster, "columns", &matrix, list_reads(|index| Selection::new(&[3, index * 160], &[50, 150]))),
    );
}

/// A cached read returns the state at its epoch, also if its window was fetched earlier and its lookup has been renewed.
#[tokio::test]
async fn reordered_cached_reads_return_one_recent_epoch() {
    const READ_BYTES: u64 = 5000;
    const READ_COUNT: u64 = 120;
    const LOOKUP_LIFETIME: Duration = Duration::from_millis(30);
    let cluster = start_cluster(5);
    let definition = ArrayDefinition::new(&[READ_COUNT * READ_BYTES], 1).unwrap().with_chunk_shape(&[70_000]).unwrap();
    let (writer, reader) = (open_array(&cluster, "a", &definition).await, open_array(&cluster, "a", &definition).await);
    let mut contents = generate_bytes(1, (READ_COUNT * READ_BYTES) as usize);
    let epoch = writer.write(definition.select_all(), contents.clone()).await.unwrap();
    let mut versions = vec![(epoch, Instant::now(), contents.clone())];
    let (read_ahead, mut reused_count) = (ReadAhead::new_eager(LOOKUP_LIFETIME), 0);
    for index in (0..READ_COUNT).map(|index| if index < 4 { index } else { index ^ 3 }) {
        let range = index * READ_BYTES..(index + 1) * READ_BYTES;
        if index % 5 == 4 {
            contents[range.start as usize - 50..][..100].fill(index as u8);
            let epoch = writer.write(range.start - 50..range.start + 50, vec![index as u8; 100]).await.unwrap();
            versions.push((epoch, Instant::now(), contents.clone()));
            tokio::time::sleep(LOOKUP_LIFETIME * (index % 2) as u32).await;
        }
        let epoch_min =
            versions.iter().rfind(|version| version.1.elapsed() >= LOOKUP_LIFETIME).map(|version| version.0);
        let (selections, mut buffer) = ([range.clone().into()], vec![0xff; READ_BYTES as usize]);
        let read = reader.read_cached_into((&read_ahead, u64::MAX), &selections, &ReadPosition::Latest, &mut buffer);
        let read = read.await.unwrap();
        let expected = &versions.iter().rfind(|version| version.0 <= read.data_end.epoch).unwrap().2;
        assert!(Some(read.data_end.epoch) >= epoch_min, "index={index} is stale");
        assert!(buffer == expected[range.start as usize..range.end as usize], "index={index} {read:?}");
        reused_count += u64::from(read.is_lookup_reused);
    }
    assert!(reused_count > 0);
}

/// Bulk reads fill the fetch budget, a sequential read waits for its window, and random reads evict that window.
#[tokio::test]
async fn evicting_a_window_whose_fetches_are_queued_blocks_no_read() {
    const PIECE_BYTES: u64 = 16 << 10;
    const PIECE_COUNT: u64 = 256;
    const BULK_BYTES: u64 = 48 << 20;
    let cluster = start_cluster(6);
    let options = SessionOptions { memory_bytes_max: 8 << 20, ..Default::default() };
    let pool = Pool::connect_with(PoolFile::load(&cluster.get_pool_path()).unwrap(), options).await.unwrap();
    let container = pool.create_container("c", Default::default()).await.unwrap();
    let open_byte_array = async |name| container.open_or_create_byte_array(name).await.unwrap();
    let (array, bulk_array) = (open_byte_array("pieces").await, open_byte_array("bulk").await);
    bulk_array.write_bytes(0, vec![1; BULK_BYTES as usize]).await.unwrap();
    for index in (0..PIECE_COUNT).rev() {
        array.write_bytes(index * PIECE_BYTES, vec![1; PIECE_BYTES as usize]).await.unwrap();
    }
    let position = ReadPosition::Epoch(container.create_snapshot("input").await.unwrap().epoch);
    let spawn_read = |array: &Array, start, length| {
        let (array, position) = (array.clone(), position.clone());
        tokio::spawn(
            async move { assert!(!array.read(start..start + length, &position).await.unwrap().value.contains(&0)) },
        )
    };
    for _ in 0..3 {
        let (array, mut tasks) = (open_byte_array("pieces").await, Vec::new());
        for index in 0..PIECE_COUNT {
            if index == 64 {
                tasks.extend((0..3).map(|_| spawn_read(&bulk_array, 0, BULK_BYTES)));
            }
            let mut task = spawn_read(&array, index * PIECE_BYTES, PIECE_BYTES);
            let delay_max = Duration::from_millis(if index < 64 { 10_000 } else { 25 });
            if tokio::time::timeout(delay_max, &mut task).await.is_err() {
                tasks.push(task);
                break;
            }
        }
        tasks.extend((0..24).map(|index| spawn_read(&array, index * index * 37 % 64 * PIECE_BYTES, PIECE_BYTES)));
        let reads = tokio::time::timeout(Duration::from_secs(60), futures::future::try_join_all(tasks));
        reads.await.expect("the reads are deadlocked").unwrap();
    }
}
