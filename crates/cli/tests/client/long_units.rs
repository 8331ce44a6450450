//! Streams of over 64 MiB, whose later stored units each hold two logical ones.

use std::collections::BTreeMap;
use std::time::Duration;

use epochstore_client::{Pool, PoolFile, Selection, SessionOptions};
use epochstore_dataset::{
    CheckpointReader, CheckpointSelector, CheckpointWriter, DataType, MemoryLayout, Run, VariableDefinition,
};
use epochstore_local_cluster::TemporaryCluster;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::common::generate_bytes;
use crate::common::transfer::transfer_checkpoints;
use crate::exchange::run_exchange;
use crate::start_cluster;

const LATEST: CheckpointSelector = CheckpointSelector::Latest;
const MIB: usize = 1 << 20;

/// The bytes of the last put of each variable.
type Contents = BTreeMap<String, Vec<u8>>;

/// Connects with the smallest buffer that has long units.
async fn connect(cluster: &TemporaryCluster) -> Pool {
    let options = SessionOptions { put_buffer_bytes: 32 * MIB, ..Default::default() };
    Pool::connect_with(PoolFile::load(&cluster.get_pool_path()).unwrap(), options).await.unwrap()
}

async fn put_bytes(
    writer: &CheckpointWriter,
    name: &str,
    bytes: Vec<u8>,
    is_incremental: bool,
    contents: &mut Contents,
) {
    let definition =
        VariableDefinition { is_incremental, ..VariableDefinition::new(DataType::UInt8, &[bytes.len() as u64]) };
    let slab = definition.select_all().into();
    let variable = writer.define_variable(name, definition).await.unwrap();
    variable.put(&slab, &bytes, &MemoryLayout::Dense).await.unwrap();
    contents.insert(name.to_owned(), bytes);
}

async fn verify_contents(run: &Run, contents: &Contents) {
    let reader = run.open_checkpoint(LATEST).await.unwrap();
    for (name, expected) in contents {
        let (slab, mut actual) = (Selection::new(&[0], &[expected.len() as u64]).into(), vec![0xaa; expected.len()]);
        reader.open_variable(name).await.unwrap().get(&slab, &mut actual, &MemoryLayout::Dense).await.unwrap();
        assert!(actual == *expected, "variable {name:?} differs");
    }
}

/// Logical units 17 to 21 and 24 to 26 are freed. Of the long units, they enclose 17, 18 and 20, and cover half of 16 and 21.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_long_units_within_overwritten_bytes_are_removed() {
    const PUTS: [(&str, usize); 5] = [("first", 67), ("own", 22), ("middle", 6), ("foreign", 14), ("last", 20)];
    let cluster = start_cluster(5);
    let pool = connect(&cluster).await;
    let run = Run::new(pool.create_container("overwrites", Default::default()).await.unwrap());
    let (owner, mut contents) = (run.begin_checkpoint(1, LATEST).await.unwrap(), Contents::new());
    owner.set_writer_count(6.try_into().unwrap()).unwrap();
    let rank = CheckpointWriter::attach(&pool, owner.export_handle()).unwrap();
    for (seed, (name, size_mib)) in (0..).zip(PUTS.into_iter().chain([PUTS[1]])) {
        put_bytes(&rank, name, generate_bytes(seed, size_mib * MIB), false, &mut contents).await;
    }
    rank.close().await.unwrap();
    // The commit searches for the overwrites of other handles only if a quarter of the streams' bytes is excess.
    for seed in 10..14 {
        let other = CheckpointWriter::attach(&pool, owner.export_handle()).unwrap();
        put_bytes(&other, "foreign", generate_bytes(seed, 14 * MIB), false, &mut contents).await;
        other.close().await.unwrap();
    }
    let info = owner.commit().await.unwrap();
    verify_contents(&run, &contents).await;

    // The first stream has 151 MiB, of which three long units are removed. The last overwrite has 14 MiB.
    let wait_for_reclamation = async {
        while pool.get_status().await.unwrap().containers[0].live_bytes / MIB as u64 != 151 - 3 * 8 + 14 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_for_reclamation).await.expect("other units were removed");
    verify_contents(&transfer_checkpoints(&run, &[info.id]).await.unwrap(), &contents).await;
}

/// With 8 servers a long unit has three stripes, which are too long for the 4 data fragments that 6 servers hold.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn long_units_are_cut_again_when_servers_are_killed() {
    let cluster = start_cluster(8);
    let run = Run::new(connect(&cluster).await.create_container("kills", Default::default()).await.unwrap());
    let (writer, mut contents) = (run.begin_checkpoint(1, LATEST).await.unwrap(), Contents::new());
    put_bytes(&writer, "first", generate_bytes(0, 64 * MIB), false, &mut contents).await;
    cluster.kill_servers([6, 7]).unwrap();
    put_bytes(&writer, "raw", generate_bytes(1, 21 * MIB), false, &mut contents).await;
    // The stream now holds a full and an unfinished logical unit, and this put needs all the rest of the buffer.
    put_bytes(&writer, "incremental", generate_bytes(2, 33 * MIB), true, &mut contents).await;
    let mut compressible = generate_bytes(3, 26 * MIB);
    compressible.chunks_mut(MIB).for_each(|chunk| chunk[MIB / 2..].fill(0));
    put_bytes(&writer, "compressible", compressible, false, &mut contents).await;
    writer.commit().await.unwrap();
    verify_contents(&run, &contents).await;
}

/// Each rank needs a part of every unit. The second put frees logical units 17 to 20, which enclose only long unit 17.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_collective_get_reads_columns_of_short_and_long_units() {
    const RANK_COUNT: usize = 3;
    const COLUMN_COUNT_PER_RANK: usize = 1000;
    const ROW_BYTES: usize = RANK_COUNT * COLUMN_COUNT_PER_RANK;
    const ROW_COUNT: usize = 90 * MIB / ROW_BYTES;
    let cluster = start_cluster(7);
    let pool = connect(&cluster).await;
    let run = Run::new(pool.create_container("columns", Default::default()).await.unwrap());
    let writer = run.begin_checkpoint(1, LATEST).await.unwrap();
    let definition = VariableDefinition::new(DataType::UInt8, &[ROW_COUNT as u64, ROW_BYTES as u64]);
    let (variable, mut field) =
        (writer.define_variable("u", definition).await.unwrap(), vec![0; ROW_COUNT * ROW_BYTES]);
    for (seed, rows) in [(0, 0..ROW_COUNT), (1, 67 * MIB / ROW_BYTES..85 * MIB / ROW_BYTES)] {
        let bytes = generate_bytes(seed, rows.len() * ROW_BYTES);
        let slab = Selection::new(&[rows.start as u64, 0], &[rows.len() as u64, ROW_BYTES as u64]).into();
        variable.put(&slab, &bytes, &MemoryLayout::Dense).await.unwrap();
        field[rows.start * ROW_BYTES..rows.end * ROW_BYTES].copy_from_slice(&bytes);
    }
    writer.commit().await.unwrap();

    let (checkpoint, mut ranks, mut gets) = (run.open_checkpoint(LATEST).await.unwrap(), Vec::new(), Vec::new());
    for first_column in (0..ROW_BYTES as u64).step_by(COLUMN_COUNT_PER_RANK) {
        let reader = CheckpointReader::attach(&pool, checkpoint.export_handle()).unwrap();
        reader.defer_gets();
        let slab = Selection::new(&[0, first_column], &[ROW_COUNT as u64, COLUMN_COUNT_PER_RANK as u64]).into();
        let buffer = vec![0xaa; ROW_COUNT * COLUMN_COUNT_PER_RANK];
        gets.push(reader.open_variable("u").await.unwrap().start_get(&slab, buffer, &MemoryLayout::Dense).unwrap());
        ranks.push(reader);
    }
    run_exchange(&mut StdRng::seed_from_u64(1), &ranks).await.unwrap();
    for (rank, get) in gets.into_iter().enumerate() {
        let expected = Vec::from_iter(field.chunks(COLUMN_COUNT_PER_RANK).skip(rank).step_by(RANK_COUNT)).concat();
        assert!(get.wait_for_buffer().await.unwrap() == expected, "the columns of rank {rank} differ");
    }
}
