//! Compressed checkpoints: their sizes, their overwritten units, and restarts on other decompositions under faults.

use std::time::Duration;

use epochstore_client::{Bytes, Error, ObjectId, Pool, PoolFile, ReadPosition, Selection, SessionOptions, UnitLengths};
use epochstore_dataset::{
    CheckpointSelector, CheckpointWriter, DataType, Hyperslab, MemoryLayout, Run, VariableDefinition, VariableWriter,
};
use epochstore_local_cluster::TemporaryCluster;
use epochstore_protocol::mix_bits;
use futures::FutureExt;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::unconstrained;

use crate::common::generate_bytes;
use crate::start_cluster;

const LATEST: CheckpointSelector = CheckpointSelector::Latest;
const DENSE: &MemoryLayout = &MemoryLayout::Dense;
const SHAPE: [u64; 3] = [45, 151, 403];
const VARIABLE_BYTES: u64 = 4 * SHAPE[0] * SHAPE[1] * SHAPE[2];

#[derive(Clone, Copy, Debug)]
enum Field {
    /// A gradient with 10 bits of noise.
    Smooth,
    Noise,
    Constant,
    /// Noise in some columns, beside NaNs with payloads, signed zeros and denormals.
    Mixed,
}

impl Field {
    fn compute_element(self, seed: u64, [z, y, x]: [u64; 3]) -> u32 {
        let noise = mix_bits(seed << 48 | z << 32 | y << 16 | x) as u32;
        match self {
            Self::Smooth => 0x4000_0000 + (900 * z + 70 * y + 50 * x) as u32 + noise % 1024,
            Self::Constant => 0x7fc0_1234,
            Self::Mixed if x % 200 >= 90 => [0x7fc0_0001, 0xffa0_0000, 0, 0x8000_0000, 1][(z / 9) as usize],
            Self::Noise | Self::Mixed => noise,
        }
    }

    fn generate_elements(self, seed: u64, Hyperslab { start, count, step }: &Hyperslab) -> Vec<u8> {
        let iter_indexes =
            |dimension: usize| (0..count[dimension]).map(move |n| start[dimension] + n * step[dimension]);
        let rows = iter_indexes(0).flat_map(|z| iter_indexes(1).map(move |y| (z, y)));
        let indexes = rows.flat_map(|(z, y)| iter_indexes(2).map(move |x| [z, y, x]));
        indexes.flat_map(|index| self.compute_element(seed, index).to_le_bytes()).collect()
    }
}

fn select_all() -> Hyperslab {
    Selection::new(&[0; 3], &SHAPE).into()
}

/// Connects with the smallest buffer, in which a unit that waits for memory would stop the stream.
async fn connect(cluster: &TemporaryCluster) -> Pool {
    let options = SessionOptions { put_buffer_bytes: 8 << 20, ..Default::default() };
    Pool::connect_with(PoolFile::load(&cluster.get_pool_path()).unwrap(), options).await.unwrap()
}

async fn define_field(writer: &CheckpointWriter, name: &str) -> VariableWriter {
    writer.define_variable(name, VariableDefinition::new(DataType::Float32, &SHAPE)).await.unwrap()
}

/// Puts with a copy, without one, or from an array with a halo.
async fn put_elements(variable: &VariableWriter, slab: &Hyperslab, elements: Vec<u8>, method_index: usize) {
    match method_index % 3 {
        0 => variable.put(slab, &elements, DENSE).await.unwrap(),
        1 => variable.put_zero_copy(slab, elements.into(), DENSE).await.unwrap(),
        _ => {
            let rows = Vec::from_iter(elements.chunks(4 * slab.count[2] as usize).map(|row| [&[9; 4], row].concat()));
            let shape = vec![slab.count[0], slab.count[1], slab.count[2] + 1];
            let layout = MemoryLayout::Interior { shape, start: vec![0, 0, 1] };
            variable.put_zero_copy(slab, rows.concat().into(), &layout).await.unwrap();
        }
    }
}

/// Returns a box, a level, a section, a column or a point, in some cases with steps.
fn draw_slab(rng: &mut StdRng) -> Hyperslab {
    let (mut slab, step_max) = (select_all(), rng.random_range(1..=3));
    for (dimension, length) in SHAPE.into_iter().enumerate() {
        let (start, step) = (rng.random_range(0..length), rng.random_range(1..=step_max));
        let count = if rng.random_bool(0.3) { 1 } else { rng.random_range(1..=(length - start).div_ceil(step)) };
        (slab.start[dimension], slab.count[dimension], slab.step[dimension]) = (start, count, step);
    }
    slab
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fields_restart_on_any_decomposition_after_two_servers_are_killed() {
    const FIELDS: [Field; 6] =
        [Field::Noise, Field::Smooth, Field::Constant, Field::Mixed, Field::Noise, Field::Smooth];
    let cluster = start_cluster(9);
    let pool = connect(&cluster).await;
    let run = Run::new(pool.create_container("fields", Default::default()).await.unwrap());
    let owner = run.begin_checkpoint(1, LATEST).await.unwrap();
    owner.set_writer_count(3.try_into().unwrap()).unwrap();
    for (rank_index, (start, count)) in [(0, 250), (250, 153)].into_iter().enumerate() {
        let rank = CheckpointWriter::attach(&connect(&cluster).await, owner.export_handle()).unwrap();
        let slab = Selection::new(&[0, 0, start], &[SHAPE[0], SHAPE[1], count]).into();
        for (index, field) in FIELDS.into_iter().enumerate() {
            let variable = define_field(&rank, &index.to_string()).await;
            put_elements(&variable, &slab, field.generate_elements(index as u64, &slab), index + rank_index).await;
            if (rank_index, index) == (1, 2) {
                cluster.kill_server(7).unwrap();
            }
        }
        rank.close().await.unwrap();
    }
    let info = owner.commit().await.unwrap();
    cluster.kill_server(8).unwrap();

    let reader = run.open_checkpoint(LATEST).await.unwrap();
    let sizes = Vec::from_iter(reader.load_stored_sizes().await.unwrap().into_values());
    assert_eq!([sizes[0], sizes[4]], [VARIABLE_BYTES; 2]);
    assert!(sizes[2] < VARIABLE_BYTES / 100 && sizes[1] < VARIABLE_BYTES && sizes[3] < VARIABLE_BYTES, "{sizes:?}");
    let metadata_bytes = info.stored_bytes.unwrap() - sizes.iter().sum::<u64>();
    assert!(metadata_bytes < 20_000, "metadata_bytes={metadata_bytes}");
    assert_eq!(run.list_checkpoints_with_sizes().await.unwrap()[0].stored_bytes, info.stored_bytes);
    let (variables, mut rng) = (reader.list_variables().await.unwrap(), StdRng::seed_from_u64(1));
    for slab in [select_all()].into_iter().chain((0..25).map(|_| draw_slab(&mut rng))) {
        for (index, (variable, field)) in variables.iter().zip(FIELDS).enumerate() {
            let expected = field.generate_elements(index as u64, &slab);
            let mut actual = vec![0xaa; expected.len()];
            variable.get(&slab, &mut actual, DENSE).await.unwrap();
            assert!(actual == expected, "variable {index} differs in {slab:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn overwritten_compressed_units_are_freed_by_their_handle_and_by_the_commit() {
    const PUT_COUNT: u64 = 12;
    let cluster = start_cluster(5);
    let (pool, whole) = (connect(&cluster).await, select_all());
    // The stored size omits freed units, so the same puts without an overwrite give the size of the first handle's stream.
    let reference = Run::new(pool.create_container("reference", Default::default()).await.unwrap());
    let writer = reference.begin_checkpoint(1, LATEST).await.unwrap();
    for seed in 0..=PUT_COUNT {
        let elements = Field::Smooth.generate_elements(seed, &whole);
        put_elements(&define_field(&writer, &format!("u{seed}")).await, &whole, elements, seed as usize).await;
    }
    let written_bytes = writer.commit().await.unwrap().stored_bytes.unwrap();
    for (name, handle_count) in [("one-handle", 1), ("two-handles", 2)] {
        let run = Run::new(pool.create_container(name, Default::default()).await.unwrap());
        let owner = run.begin_checkpoint(1, LATEST).await.unwrap();
        owner.set_writer_count((1 + handle_count).try_into().unwrap()).unwrap();
        // The first handle's stream keeps `first`, so that only its later units are freed.
        let mut expected = Vec::new();
        for handle_index in 0..handle_count {
            let rank = CheckpointWriter::attach(&pool, owner.export_handle()).unwrap();
            for seed in 0..=PUT_COUNT {
                let (is_first, is_repeated) = (seed == 0, handle_count == 1);
                let name = if is_first {
                    format!("first{handle_index}")
                } else {
                    format!("u{}", if is_repeated { 0 } else { seed })
                };
                let field = if handle_index == 0 { Field::Smooth } else { Field::Constant };
                let elements = field.generate_elements(seed, &whole);
                put_elements(&define_field(&rank, &name).await, &whole, elements, seed as usize).await;
                expected.retain(|(other, _, _)| *other != name);
                expected.push((name, field, seed));
            }
            rank.close().await.unwrap();
        }
        owner.commit().await.unwrap();
        for (name, field, seed) in expected {
            let variable = run.open_checkpoint(LATEST).await.unwrap().open_variable(&name).await.unwrap();
            let mut actual = vec![0; VARIABLE_BYTES as usize];
            variable.get(&whole, &mut actual, DENSE).await.unwrap();
            assert!(actual == field.generate_elements(seed, &whole), "{name} differs");
        }
        // With its parity, the whole stream would take 5/3 of `written_bytes`.
        let wait_for_reclamation = async {
            loop {
                let status = pool.get_status().await.unwrap();
                let space = status.containers.iter().find(|space| space.name.as_deref() == Some(name)).unwrap();
                if (1..written_bytes * 3 / 4).contains(&space.stored_bytes) {
                    return;
                }
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), wait_for_reclamation).await.expect(name);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn loops_over_levels_and_sections_reuse_decoded_blocks() {
    let cluster = start_cluster(5);
    let run = Run::new(connect(&cluster).await.create_container("loops", Default::default()).await.unwrap());
    let (writer, whole) = (run.begin_checkpoint(1, LATEST).await.unwrap(), select_all());
    put_elements(&define_field(&writer, "u").await, &whole, Field::Smooth.generate_elements(1, &whole), 0).await;
    writer.commit().await.unwrap();
    // The first cache is smaller than the blocks of a section, and the second holds the whole variable.
    for (get_buffer_bytes, should_stop_servers) in [(200_000, false), (64 << 20, true)] {
        let options = SessionOptions { get_buffer_bytes, ..Default::default() };
        let pool = Pool::connect_with(PoolFile::load(&cluster.get_pool_path()).unwrap(), options).await.unwrap();
        let reader = Run::new(pool.open_container("loops").await.unwrap()).open_checkpoint(LATEST).await.unwrap();
        let variable = reader.open_variable("u").await.unwrap();
        let check_slab = async |slab: Hyperslab| {
            let expected = Field::Smooth.generate_elements(1, &slab);
            let mut actual = vec![0xaa; expected.len()];
            variable.get(&slab, &mut actual, DENSE).await.unwrap();
            assert!(actual == expected, "get_buffer_bytes={get_buffer_bytes}: {slab:?} differs");
        };
        for (dimension, index) in (0..3).flat_map(|dimension| (15..30).map(move |index| (dimension, index))) {
            let mut slab = select_all();
            (slab.start[dimension], slab.count[dimension]) = (index, 1);
            check_slab(slab).await;
        }
        if should_stop_servers {
            cluster.kill_servers(0..5).unwrap();
            check_slab(Selection::new(&[3, 20, 0], &[1, 1, SHAPE[2]]).into()).await;
        }
    }
}

#[tokio::test]
async fn a_stream_is_read_with_the_unit_lengths_that_it_was_written_with() {
    let cluster = start_cluster(5);
    let pool = connect(&cluster).await;
    let object = pool.create_container("units", Default::default()).await.unwrap().open_object(ObjectId(1)).unwrap();
    let (stream, data) = (object.open_stream(pool.allocate_stream_id().unwrap()), generate_bytes(1, 900_000));
    let (first_bytes, later_bytes) = (10_000.try_into().unwrap(), 300_000.try_into().unwrap());
    let lengths = UnitLengths { first_count: 18, first_bytes, later_bytes };
    for index in lengths.find_units(0..900_000) {
        let [start, end] = [index, index + 1].map(|index| data.len().min(lengths.get_unit_start(index) as usize));
        stream.write_unit(index, vec![Bytes::copy_from_slice(&data[start..end])]).await.unwrap();
    }
    let open_reader = || stream.clone().open_reader(900_000, ReadPosition::Latest);
    for (start, length) in [(0, 900_000), (179_999, 2), (479_000, 5000), (899_999, 1)] {
        let actual = open_reader().with_unit_lengths(lengths).read_range(start, length).await.unwrap();
        assert!(actual == data[start as usize..][..length as usize], "start={start}");
    }
    assert!(matches!(open_reader().read_range(0, 1).await, Err(Error::Corrupt(_))));
}

#[tokio::test]
async fn a_scan_fetches_a_stripe_with_a_lost_fragment_once() {
    const UNIT_BYTES: u64 = 600_000;
    let cluster = start_cluster(8);
    let pool = connect(&cluster).await;
    let object = pool.create_container("scans", Default::default()).await.unwrap().open_object(ObjectId(1)).unwrap();
    let (data, unit_bytes) = (generate_bytes(1, UNIT_BYTES as usize), (UNIT_BYTES as u32).try_into().unwrap());
    let lengths = UnitLengths { first_count: 0, first_bytes: unit_bytes, later_bytes: unit_bytes };
    let mut readers = Vec::new();
    for name in 0..16 {
        let stream = object.open_stream(pool.place_stream(name));
        stream.write_unit(1, vec![Bytes::copy_from_slice(&data)]).await.unwrap();
        readers.push(stream.open_reader(2 * UNIT_BYTES, ReadPosition::Latest).with_unit_lengths(lengths));
    }
    cluster.kill_server(7).unwrap();
    let session = pool.get_session();
    while session.get_placement().get_map().iter_servers().all(|(_, server)| server.is_reachable()) {
        tokio::time::sleep(Duration::from_millis(50)).await;
        session.refresh_map().await.unwrap();
    }
    for reader in &readers {
        assert!(reader.read_range(UNIT_BYTES, 250_001).await.unwrap() == data[..250_001]);
    }
    // Only the streams whose data the server held continue without a request.
    let rests = Vec::from_iter(
        readers.iter().filter_map(|reader| unconstrained(reader.read_tail(UNIT_BYTES + 250_001)).now_or_never()),
    );
    assert!(rests.len() > 4, "only {} stripes were shared", rests.len());
    assert!(rests.into_iter().all(|rest| rest.unwrap() == data[250_001..]));
}
