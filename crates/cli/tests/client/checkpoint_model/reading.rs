//! Compares a checkpoint with the model, through the readers of a restart on another rank count.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use epochstore_client::Pool;
use epochstore_dataset::{CheckpointReader, Coverage, PendingGet, VariableReader};
use futures::future::try_join_all;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};

use super::selections::{Access, BufferLayout, generate_access, generate_partition, prepare_decomposition, select_all};
use super::variables::{ElementKey, UNWRITTEN, Variable};
use crate::exchange::run_exchange;

/// Upper bound of the ranks of a restart that are run.
const READER_COUNT_MAX: usize = 6;

/// A variable, its expected contents, and the elements to get.
type PlannedGet<'a> = (&'a Variable, &'a [ElementKey], Access);

pub async fn verify_checkpoint(
    random: &mut StdRng,
    pools: &[Pool],
    checkpoint: &CheckpointReader,
    variables: &[Variable],
    contents: &[Vec<ElementKey>],
    rank_count: usize,
) -> Result<()> {
    let listed_count = checkpoint.list_variables().await?.len();
    ensure!(listed_count == variables.len(), "{listed_count} variables are listed, expected {}", variables.len());
    let ranks = sample(random, rank_count, rank_count.min(READER_COUNT_MAX));
    let (mut rank_gets, mut analyst_gets) = (vec![Vec::<PlannedGet<'_>>::new(); ranks.len()], Vec::new());
    let mut partitions = BTreeMap::new();
    for (variable, keys) in variables.iter().zip(contents) {
        verify_metadata(checkpoint, variable, keys).await.with_context(|| format!("{variable:?}"))?;
        let (shape, allows_boxes) = (&variable.definition.shape, !variable.is_string());
        let partition = partitions
            .entry((shape, allows_boxes))
            .or_insert_with(|| generate_partition(random, shape, rank_count, allows_boxes));
        for (gets, rank) in rank_gets.iter_mut().zip(ranks.iter()) {
            gets.extend(partition[rank].iter().map(|access| (variable, &keys[..], access.clone())));
        }
        analyst_gets.push((variable, &keys[..], Access::Slab(select_all(shape))));
        analyst_gets.extend((0..4).map(|_| (variable, &keys[..], generate_access(random, shape, allows_boxes))));
    }
    let all_gets = Vec::from_iter(rank_gets.iter().chain([&analyst_gets]));
    verify_collective_gets(&mut random.clone(), pools, checkpoint, &all_gets).await.context("collective gets")?;
    let mut readers = Vec::new();
    for (gets, pool) in rank_gets.into_iter().zip(pools.iter().cycle()) {
        let attached = CheckpointReader::attach(pool, checkpoint.export_handle())?;
        readers.push(run_reader(StdRng::from_rng(random), attached, gets));
    }
    readers.push(run_reader(StdRng::from_rng(random), checkpoint.clone(), analyst_gets));
    try_join_all(readers).await.map(drop)
}

/// Runs the gets of all ranks in one exchange. A further rank has no get.
async fn verify_collective_gets(
    random: &mut StdRng,
    pools: &[Pool],
    checkpoint: &CheckpointReader,
    rank_gets: &[&Vec<PlannedGet<'_>>],
) -> Result<()> {
    let (mut ranks, mut started_gets) = (Vec::new(), Vec::new());
    for (gets, pool) in rank_gets.iter().zip(pools.iter().cycle()) {
        let attached = CheckpointReader::attach(pool, checkpoint.export_handle())?;
        attached.defer_gets();
        for (variable, contents, access) in gets.iter().filter(|(variable, ..)| !variable.is_string()) {
            let describe_get = move || format!("{variable:?}, {:.300}", format!("{access:?}"));
            let flat_indexes = access.list_flat_indexes(&variable.definition.shape);
            let keys = Vec::from_iter(flat_indexes.into_iter().map(|index| contents[index]));
            let reader = attached.open_variable(&variable.name).await?;
            let started = run_get(random, &reader, variable, access, &keys, false).await.with_context(describe_get)?;
            started_gets.extend(started.map(|started| (started, describe_get)));
        }
        ranks.push(attached);
    }
    ranks.push(CheckpointReader::attach(&pools[0], checkpoint.export_handle())?);
    run_exchange(random, &ranks).await?;
    for ((pending, expected), describe_get) in started_gets {
        compare_items(&pending.wait_for_buffer().await?, &expected).with_context(describe_get)?;
    }
    Ok(())
}

async fn verify_metadata(checkpoint: &CheckpointReader, variable: &Variable, keys: &[ElementKey]) -> Result<()> {
    let reader = checkpoint.open_variable(&variable.name).await?;
    let mut definition = reader.get_definition().clone();
    // The library may report the chunk shape that it chose.
    definition.chunk_shape.take_if(|_| variable.definition.chunk_shape.is_none());
    ensure!(definition == variable.definition, "the reader has {definition:?}");
    let unwritten_count = keys.iter().filter(|&&key| key == UNWRITTEN).count() as u64;
    let expected = Coverage { element_count: keys.len() as u64, unwritten_count };
    let actual = reader.check_coverage().await?;
    ensure!(actual == expected, "got {actual:?}, expected {expected:?}");
    Ok(())
}

async fn run_reader(mut random: StdRng, checkpoint: CheckpointReader, mut gets: Vec<PlannedGet<'_>>) -> Result<()> {
    match random.random_range(0..4) {
        0 => gets.shuffle(&mut random),
        1 => gets.reverse(),
        _ => {}
    }
    let blocking_probability = [0.0, 0.5, 1.0, 1.0][random.random_range(0..4)];
    let mut started_gets = Vec::new();
    for (variable, contents, access) in &gets {
        let describe_get = move || format!("{variable:?}, {:.300}", format!("{access:?}"));
        let flat_indexes = access.list_flat_indexes(&variable.definition.shape);
        let keys = Vec::from_iter(flat_indexes.into_iter().map(|index| contents[index]));
        let reader = checkpoint.open_variable(&variable.name).await?;
        let is_blocking = random.random_bool(blocking_probability);
        let started = run_get(&mut random, &reader, variable, access, &keys, is_blocking).await;
        started_gets.extend(started.with_context(describe_get)?.map(|started| (started, describe_get)));
    }
    for ((pending, expected), describe_get) in started_gets {
        compare_items(&pending.wait_for_buffer().await?, &expected).with_context(describe_get)?;
    }
    Ok(())
}

/// Verifies a blocking get, or returns a started one with its expected buffer.
async fn run_get(
    random: &mut StdRng,
    reader: &VariableReader,
    variable: &Variable,
    access: &Access,
    keys: &[ElementKey],
    is_blocking: bool,
) -> Result<Option<(PendingGet<Vec<u8>>, Vec<u8>)>> {
    let layout = match access {
        Access::Slab(slab) if variable.is_string() => {
            return compare_items(&reader.get_strings(slab).await?, &variable.encode_strings(keys)).map(|()| None);
        }
        Access::Slab(slab) => BufferLayout::generate(random, &slab.count, variable.get_element_bytes()),
        Access::Boxes(_) => BufferLayout::new_dense(keys.len()),
    };
    let (mut buffer, expected) = (layout.build_buffer(variable, &[]), layout.build_buffer(variable, keys));
    match access {
        Access::Slab(slab) if is_blocking => reader.get(slab, &mut buffer, &layout.layout).await?,
        Access::Slab(slab) => return Ok(Some((reader.start_get(slab, buffer, &layout.layout)?, expected))),
        Access::Boxes(boxes) if is_blocking && random.random() => reader.get_many(boxes, &mut buffer).await?,
        Access::Boxes(boxes) => {
            let decomposition = prepare_decomposition(&variable.definition.shape, boxes);
            if !is_blocking {
                return Ok(Some((reader.start_get_decomposed(&decomposition, buffer)?, expected)));
            }
            reader.get_decomposed(&decomposition, &mut buffer).await?;
        }
    }
    compare_items(&buffer, &expected).map(|()| None)
}

fn compare_items<T: PartialEq + std::fmt::Debug>(actual: &[T], expected: &[T]) -> Result<()> {
    let index = actual.iter().zip(expected).take_while(|(actual, expected)| actual == expected).count();
    ensure!(actual == expected, "buffer[{index}] is {:?}, expected {:?}", actual.get(index), expected.get(index));
    Ok(())
}
