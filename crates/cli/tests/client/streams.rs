//! Checkpoints that several connections write, compared with a model.

use std::collections::BTreeSet;
use std::time::Duration;

use epochstore_client::{Bytes, Error, Pool, PoolFile, Selection, SessionOptions};
use epochstore_dataset::{
    Attribute, AttributeValue, CheckpointSelector, CheckpointWriter, DataType, Hyperslab, MemoryLayout, Run,
    VariableDefinition,
};
use epochstore_local_cluster::{ClusterOptions, TemporaryCluster};
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::{common, start_cluster};

const LATEST: CheckpointSelector = CheckpointSelector::Latest;
const DENSE: &MemoryLayout = &MemoryLayout::Dense;

async fn connect(cluster: &TemporaryCluster) -> Pool {
    Pool::connect(cluster.get_pool_path()).await.unwrap()
}

async fn create_run(pool: &Pool, name: &str) -> Run {
    Run::new(pool.create_container(name, Default::default()).await.unwrap())
}

fn attach_rank(pool: &Pool, owner: &CheckpointWriter) -> CheckpointWriter {
    CheckpointWriter::attach(pool, owner.export_handle()).unwrap()
}

fn define_words(shape: &[u64]) -> VariableDefinition {
    VariableDefinition::new(DataType::UInt32, shape)
}

fn encode_words(words: impl IntoIterator<Item = u32>) -> Vec<u8> {
    words.into_iter().flat_map(u32::to_le_bytes).collect()
}

fn list_flat_indexes(slab: &Hyperslab, shape: &[u64]) -> Vec<usize> {
    (0..shape.len()).fold(vec![0], |outer, dimension| {
        let indexes = (0..slab.count[dimension]).map(|ordinal| slab.start[dimension] + ordinal * slab.step[dimension]);
        let expand = |row: usize| indexes.clone().map(move |index| row * shape[dimension] as usize + index as usize);
        outer.into_iter().flat_map(expand).collect()
    })
}

/// Returns one stepped hyperslab, or several boxes.
fn draw_slabs(rng: &mut StdRng, shape: &[u64]) -> Vec<Hyperslab> {
    let (slab_count, step_max, count_max) =
        [(1, 1, u64::MAX), (1, 3, u64::MAX), (3, 1, u64::MAX), (40, 1, 3)][rng.random_range(0..4)];
    let draw_slab = |_| {
        let mut slab = Hyperslab::from(Selection::new(shape, shape));
        for (dimension, &length) in shape.iter().enumerate() {
            let (start, step) = (rng.random_range(0..length) / 2, rng.random_range(1..=step_max));
            let count = rng.random_range(1..=(length - start).div_ceil(step).min(count_max));
            (slab.start[dimension], slab.count[dimension], slab.step[dimension]) = (start, count, step);
        }
        slab
    };
    (0..slab_count).map(draw_slab).collect()
}

fn convert_to_boxes(slabs: &[Hyperslab]) -> Vec<Selection> {
    slabs.iter().map(|slab| Selection::new(&slab.start, &slab.count)).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn overlapping_puts_of_any_form_apply_in_the_order_of_their_flushes() {
    const VARIABLE_COUNT: usize = 6;
    let cluster = start_cluster(6);
    let pools = [connect(&cluster).await, connect(&cluster).await, connect(&cluster).await];
    let run = create_run(&pools[0], "model").await;
    for (seed, shape) in (0..).zip([&[][..], &[900], &[37, 41], &[9, 10, 11, 3], &[120, 130, 140]]) {
        let mut rng = StdRng::seed_from_u64(seed);
        let owner = run.begin_checkpoint(seed as i64, LATEST).await.unwrap();
        owner.set_writer_count((1 + pools.len() as u32).try_into().unwrap()).unwrap();
        let ranks = pools.each_ref().map(|pool| attach_rank(pool, &owner));
        let definition = VariableDefinition { fill_value: Some(encode_words([7])), ..define_words(shape) };
        let mut model = vec![vec![7u32; shape.iter().product::<u64>() as usize]; VARIABLE_COUNT];
        for variable in 0..VARIABLE_COUNT {
            owner.define_variable(&variable.to_string(), definition.clone()).await.unwrap();
        }
        for _ in 0..8 {
            let rank = &ranks[rng.random_range(0..ranks.len())];
            for _ in 0..rng.random_range(1..16) {
                let (index, slabs) =
                    (rng.random_range(0..VARIABLE_COUNT).saturating_sub(1), draw_slabs(&mut rng, shape));
                let indexes = Vec::from_iter(slabs.iter().flat_map(|slab| list_flat_indexes(slab, shape)));
                let words = Vec::from_iter(indexes.iter().map(|_| rng.random::<u32>()));
                indexes.iter().zip(&words).for_each(|(&element, &word)| model[index][element] = word);
                let (variable, bytes) = (rank.open_variable(&index.to_string()).await.unwrap(), encode_words(words));
                match (&slabs[..], rng.random()) {
                    ([slab], true) => variable.put(slab, &bytes, DENSE).await.unwrap(),
                    ([slab], false) => variable.put_zero_copy(slab, bytes.into(), DENSE).await.unwrap(),
                    (_, true) => variable.put_many(&convert_to_boxes(&slabs), &bytes).await.unwrap(),
                    (_, false) => variable.put_shared(&convert_to_boxes(&slabs), bytes.into()).await.unwrap(),
                }
            }
            rank.flush().await.unwrap();
        }
        for rank in &ranks {
            rank.close().await.unwrap();
        }
        owner.commit().await.unwrap();

        let variables = run.open_checkpoint(LATEST).await.unwrap().list_variables().await.unwrap();
        for round in 0..12 {
            let slabs = draw_slabs(&mut rng, shape);
            let indexes = Vec::from_iter(slabs.iter().flat_map(|slab| list_flat_indexes(slab, shape)));
            // Both directions make the reader read ahead.
            for index in
                (0..VARIABLE_COUNT).map(|index| if round % 2 == 0 { index } else { VARIABLE_COUNT - 1 - index })
            {
                let mut actual = vec![0xaa; 4 * indexes.len()];
                match &slabs[..] {
                    [slab] => variables[index].get(slab, &mut actual, DENSE).await.unwrap(),
                    _ => variables[index].get_many(&convert_to_boxes(&slabs), &mut actual).await.unwrap(),
                }
                let expected = encode_words(indexes.iter().map(|&element| model[index][element]));
                assert!(actual == expected, "shape={shape:?} variable={index} slabs={slabs:?}");
            }
        }
        for (variable, words) in variables.iter().zip(&model) {
            let expected = words.iter().filter(|&&word| word == 7).count() as u64;
            assert_eq!(variable.check_coverage().await.unwrap().unwritten_count, expected, "shape={shape:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_directory_of_several_pages_finds_every_block_and_every_gap() {
    const EDGE: u64 = 20;
    let cluster = start_cluster(6);
    let pool = connect(&cluster).await;
    let (run, shape) = (create_run(&pool, "pages").await, [2 * EDGE, 3 * EDGE]);
    let write_blocks = async |step, choose_block: fn(u64) -> u64| {
        let owner = run.begin_checkpoint(step, LATEST).await?;
        owner.set_writer_count((1 + (EDGE * EDGE) as u32).try_into().unwrap())?;
        let write_block = async |block: u64| {
            let (rank, slab) =
                (attach_rank(&pool, &owner), Selection::new(&[block / EDGE * 2, block % EDGE * 3], &[2, 3]).into());
            let words = encode_words(list_flat_indexes(&slab, &shape).into_iter().map(|index| index as u32));
            rank.define_variable("field", define_words(&shape)).await?.put(&slab, &words, DENSE).await?;
            let scalar = Selection::new(&[], &[]).into();
            rank.define_variable("time", define_words(&[])).await?.put(&scalar, &encode_words([5]), DENSE).await?;
            rank.close().await
        };
        try_join_all((0..EDGE * EDGE).map(choose_block).map(write_block)).await?;
        owner.commit().await
    };
    write_blocks(1, |rank| rank).await.unwrap();
    let variables = run.open_checkpoint(LATEST).await.unwrap().list_variables().await.unwrap();
    for (start, count) in [([0, 0], shape), ([17, 29], [5, 4]), ([39, 0], [1, 60])] {
        let slab = Selection::new(&start, &count).into();
        let expected = encode_words(list_flat_indexes(&slab, &shape).into_iter().map(|index| index as u32));
        let mut actual = vec![0; expected.len()];
        variables[0].get(&slab, &mut actual, DENSE).await.unwrap();
        assert_eq!(actual, expected);
    }
    let mut time = [0; 4];
    variables[1].get(&Selection::new(&[], &[]).into(), &mut time, DENSE).await.unwrap();
    assert_eq!(u32::from_le_bytes(time), 5);

    // Two ranks write the same block, so the count of elements is that of a complete variable.
    let error = write_blocks(2, |rank| if rank == 21 { 22 } else { rank }).await.unwrap_err();
    assert!(matches!(&error, Error::ConditionFailed(text) if text.contains("start=[2, 3] count=[2, 3]")), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn declarations_of_different_ranks_merge_at_the_commit() {
    // With this many groups, the owner's definitions are also copied.
    let cluster = common::start_cluster(&ClusterOptions { group_count: Some(130), ..common::build_cluster_options(5) });
    let pool = connect(&cluster).await;
    let run = create_run(&pool, "declarations").await;
    let build_units =
        |text: &str| [Attribute { variable: None, name: "units".into(), value: AttributeValue::Text(text.into()) }];

    let owner = run.begin_checkpoint(1, LATEST).await.unwrap();
    owner.set_writer_count(2.try_into().unwrap()).unwrap();
    let [first, second] = [attach_rank(&pool, &owner), attach_rank(&pool, &owner)];
    for name in ["z", "y", "x"] {
        owner.define_variable(name, define_words(&[1])).await.unwrap();
        first.open_variable(name).await.unwrap();
    }
    first.define_variable("w", define_words(&[2])).await.unwrap();
    first.set_attributes(&build_units("K")).await.unwrap();
    assert!(matches!(second.open_variable("w").await, Err(Error::NotFound(_))));
    first.flush().await.unwrap();
    assert_eq!(second.open_variable("w").await.unwrap().get_definition().shape, [2]);
    first.close().await.unwrap();
    // A refused declaration leaves nothing to flush.
    assert!(matches!(first.set_attributes(&build_units("m")).await, Err(Error::AlreadyExists(_))));
    owner.commit().await.unwrap();
    let reader = run.open_checkpoint(LATEST).await.unwrap();
    let variables = reader.list_variables().await.unwrap();
    assert_eq!(Vec::from_iter(variables.iter().map(|variable| variable.get_name())), ["z", "y", "x", "w"]);
    assert_eq!(reader.list_attributes().await.unwrap(), build_units("K"));

    for (lengths, texts, expected_name) in [([1, 2], ["K", "K"], "\"v\""), ([1, 1], ["K", "m"], "\"units\"")] {
        let owner = run.begin_checkpoint(2, LATEST).await.unwrap();
        for (length, text) in lengths.into_iter().zip(texts) {
            let rank = attach_rank(&pool, &owner);
            rank.define_variable("v", define_words(&[length])).await.unwrap();
            rank.set_attributes(&build_units(text)).await.unwrap();
            rank.flush().await.unwrap();
        }
        let error = owner.commit().await.unwrap_err();
        assert!(matches!(&error, Error::AlreadyExists(text) if text.contains(expected_name)), "{error}");
    }

    let owner = run.begin_checkpoint(3, LATEST).await.unwrap();
    attach_rank(&pool, &owner).set_attributes(&build_units("K")).await.unwrap();
    let error = owner.commit().await.expect_err("an unflushed attribute was dropped");
    assert!(matches!(&error, Error::ConditionFailed(text) if text.contains("not flushed")), "{error}");
}

/// The runtime has one thread, so nothing is sent during the puts.
#[tokio::test]
async fn zero_copy_puts_with_halos_exceed_the_buffer_limit_without_waiting() {
    let cluster = start_cluster(5);
    let options = SessionOptions { put_buffer_bytes: 8 << 20, ..Default::default() };
    let pool = Pool::connect_with(PoolFile::load(&cluster.get_pool_path()).unwrap(), options).await.unwrap();
    let (run, shape, memory_shape) = (create_run(&pool, "halos").await, [20, 500, 500], vec![20, 506, 506]);
    let memory = Bytes::from(common::generate_bytes(1, 4 * 20 * 506 * 506));
    let interior = list_flat_indexes(&Selection::new(&[0, 3, 3], &shape).into(), &memory_shape);
    let expected = Vec::from_iter(interior.into_iter().flat_map(|index| &memory[4 * index..][..4]).copied());
    let layout = MemoryLayout::Interior { shape: memory_shape, start: vec![0, 3, 3] };
    let (writer, slab) = (run.begin_checkpoint(1, LATEST).await.unwrap(), Selection::new(&[0; 3], &shape).into());
    for (name, is_incremental) in [("streamed", false), ("incremental", true)] {
        let definition = VariableDefinition { is_incremental, ..define_words(&shape) };
        let variable = writer.define_variable(name, definition).await.unwrap();
        let put = tokio::task::unconstrained(variable.put_zero_copy(&slab, memory.clone(), &layout));
        assert_eq!(put.now_or_never(), Some(Ok(())), "the put of {name:?} waited");
    }
    writer.commit().await.unwrap();
    assert!(memory.is_unique(), "the commit returned before the buffer was released");
    for variable in run.open_checkpoint(LATEST).await.unwrap().list_variables().await.unwrap() {
        let mut actual = vec![0; expected.len()];
        variable.get(&slab, &mut actual, DENSE).await.unwrap();
        assert!(actual == expected, "{:?} differs", variable.get_name());
    }
}

#[tokio::test]
async fn the_streams_of_concurrent_connections_start_in_distinct_groups() {
    const GROUP_COUNT: u16 = 40;
    let options = ClusterOptions { group_count: Some(GROUP_COUNT), ..common::build_cluster_options(5) };
    let cluster = common::start_cluster(&options);
    let object =
        connect(&cluster).await.create_container("groups", Default::default()).await.unwrap().open_file_tree_object();
    let pools = join_all((0..GROUP_COUNT).map(|_| connect(&cluster))).await;
    let find_first_dkey =
        |pool: &Pool| object.open_stream(pool.allocate_stream_id().unwrap()).find_colocated_dkey(b"").to_vec();
    let wait_for_indexes = async {
        while BTreeSet::from_iter(pools.iter().map(find_first_dkey)).len() < pools.len() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), wait_for_indexes).await.expect("two connections share a first group");
}
