//! Collective gets, with ranks that are handles in this process. `checkpoint_model` compares their results with its model.

use std::time::Duration;

use epochstore_client::{Error, Pool, Result, Selection};
use epochstore_dataset::{
    CheckpointReader, CheckpointSelector, DataType, ExchangeOutput, GetExchange, MemoryLayout, PendingGet, Run,
    VariableDefinition,
};
use epochstore_local_cluster::TemporaryCluster;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::common::generate_bytes;
use crate::start_cluster;

const RANK_COUNT: u64 = 3;
const SHAPE: [u64; 2] = [600, 300];

/// A sender, a receiver and the bytes.
type Envelope = (u32, u32, Vec<u8>);

/// Runs the exchange of the deferred gets of `ranks`, and delivers the messages of each phase in a random order.
pub async fn run_exchange(random: &mut StdRng, ranks: &[CheckpointReader]) -> Result<()> {
    let mut exchanges = begin_exchanges(ranks).await?;
    while !run_phase(random, &mut exchanges).await? {}
    Ok(())
}

async fn begin_exchanges(ranks: &[CheckpointReader]) -> Result<Vec<GetExchange>> {
    let begins = (0..).zip(ranks).map(|(rank, checkpoint)| checkpoint.begin_exchange(rank, ranks.len() as u32));
    futures::future::try_join_all(begins).await
}

async fn take_messages(exchanges: &mut [GetExchange]) -> Result<Vec<Envelope>> {
    let mut messages = Vec::new();
    for (sender, exchange) in (0..).zip(exchanges) {
        loop {
            match exchange.take_message(Duration::from_secs(1)).await? {
                ExchangeOutput::Message(receiver, bytes) => messages.push((sender, receiver, bytes)),
                ExchangeOutput::Pending => {}
                ExchangeOutput::Finished => break,
            }
        }
    }
    Ok(messages)
}

/// Returns whether the phase was the last.
async fn run_phase(random: &mut StdRng, exchanges: &mut [GetExchange]) -> Result<bool> {
    let mut messages = take_messages(exchanges).await?;
    messages.shuffle(random);
    for (sender, receiver, bytes) in messages {
        exchanges[receiver as usize].receive_message(sender, &bytes)?;
    }
    exchanges.iter_mut().try_fold(true, |is_last, exchange| Ok(exchange.advance_phase()? && is_last))
}

/// Writes a byte field in puts of whole rows, and opens it.
async fn write_field(cluster: &TemporaryCluster, name: &str) -> (CheckpointReader, Vec<u8>) {
    let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
    let run = Run::new(pool.create_container(name, Default::default()).await.unwrap());
    let writer = run.begin_checkpoint(1, CheckpointSelector::Latest).await.unwrap();
    let variable = writer.define_variable("u", VariableDefinition::new(DataType::UInt16, &SHAPE)).await.unwrap();
    let bytes = generate_bytes(1, (2 * SHAPE[0] * SHAPE[1]) as usize).to_vec();
    for (index, rows) in (0..).zip(bytes.chunks(bytes.len() / 6)) {
        let slab = Selection::new(&[index * 100, 0], &[100, SHAPE[1]]).into();
        variable.put(&slab, rows, &MemoryLayout::Dense).await.unwrap();
    }
    writer.commit().await.unwrap();
    (run.open_checkpoint(CheckpointSelector::Latest).await.unwrap(), bytes)
}

/// Attaches ranks to `checkpoint`, each with a deferred get of a third of the columns.
async fn defer_columns(
    pool: &Pool,
    checkpoint: &CheckpointReader,
) -> (Vec<CheckpointReader>, Vec<PendingGet<Vec<u8>>>) {
    let (mut ranks, mut gets) = (Vec::new(), Vec::new());
    for rank in 0..RANK_COUNT {
        let attached = CheckpointReader::attach(pool, checkpoint.export_handle()).unwrap();
        attached.defer_gets();
        let (slab, buffer) =
            (Selection::new(&[0, 100 * rank], &[SHAPE[0], 100]).into(), vec![0; 200 * SHAPE[0] as usize]);
        gets.push(attached.open_variable("u").await.unwrap().start_get(&slab, buffer, &MemoryLayout::Dense).unwrap());
        ranks.push(attached);
    }
    (ranks, gets)
}

async fn check_columns(gets: Vec<PendingGet<Vec<u8>>>, field: &[u8]) {
    for (rank, get) in gets.into_iter().enumerate() {
        let expected = Vec::from_iter(field.chunks(200).skip(rank).step_by(RANK_COUNT as usize)).concat();
        assert!(get.wait_for_buffer().await.unwrap() == expected, "the columns of rank {rank} differ");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ranks_share_the_fetches_and_refuse_lost_repeated_and_damaged_messages() {
    let (cluster, mut random) = (start_cluster(5), StdRng::seed_from_u64(1));
    let (pool, (checkpoint, field)) =
        (Pool::connect(cluster.get_pool_path()).await.unwrap(), write_field(&cluster, "a").await);

    // Without an exchange, a wait runs the deferred gets.
    check_columns(defer_columns(&pool, &checkpoint).await.1, &field).await;

    for is_message_lost in [false, true] {
        let (ranks, gets) = defer_columns(&pool, &checkpoint).await;
        let mut exchanges = begin_exchanges(&ranks).await.unwrap();
        for _ in 0..3 {
            assert!(!run_phase(&mut random, &mut exchanges).await.unwrap());
        }
        // Each rank has fetched two of the six pieces, and sends a third of them to each other rank.
        let messages = take_messages(&mut exchanges).await.unwrap();
        let sizes = Vec::from_iter(messages.iter().map(|(.., bytes)| bytes.len() / 1000));
        assert_eq!(sizes, [field.len() / 9 / 1000; 6]);
        for (sender, receiver, bytes) in &messages[usize::from(is_message_lost)..] {
            let exchange = &mut exchanges[*receiver as usize];
            assert!(exchange.receive_message(*sender, &bytes[..20]).is_err());
            exchange.receive_message(*sender, bytes).unwrap();
            assert!(matches!(exchange.receive_message(*sender, bytes), Err(Error::Malformed(_))));
        }
        let results = Vec::from_iter(exchanges.into_iter().map(|mut exchange| exchange.advance_phase().ok()));
        if is_message_lost {
            assert_eq!(results, [Some(true), None, Some(true)]);
            assert!(ranks[1].wait_for_gets().await.unwrap_err().to_string().contains("have not completed"));
            assert!(gets.into_iter().nth(1).unwrap().wait_for_buffer().await.is_err());
        } else {
            assert_eq!(results, [Some(true); 3]);
            check_columns(gets, &field).await;
        }
    }

    // No damaged byte of a message before the parts causes a panic.
    for phase_index in 0..3 {
        let (ranks, _gets) = defer_columns(&pool, &checkpoint).await;
        let mut exchanges = begin_exchanges(&ranks).await.unwrap();
        for _ in 0..phase_index {
            run_phase(&mut random, &mut exchanges).await.unwrap();
        }
        let (sender, receiver, bytes) = take_messages(&mut exchanges).await.unwrap().remove(0);
        let mut refused_count = 0;
        for (index, mask) in (0..bytes.len()).flat_map(|index| [(index, 1), (index, 0xf0)]) {
            let mut damaged = bytes.clone();
            damaged[index] ^= mask;
            refused_count += usize::from(exchanges[receiver as usize].receive_message(sender, &damaged).is_err());
        }
        assert!(refused_count >= 16, "refused_count={refused_count}");
        let _ = run_phase(&mut random, &mut exchanges).await;
        let _ = run_phase(&mut random, &mut exchanges).await;
    }

    let mut first = begin_exchanges(&defer_columns(&pool, &checkpoint).await.0).await.unwrap();
    let mut second = begin_exchanges(&defer_columns(&pool, &write_field(&cluster, "b").await.0).await.0).await.unwrap();
    let (sender, receiver, bytes) = take_messages(&mut first).await.unwrap().remove(0);
    let error = second[receiver as usize].receive_message(sender, &bytes).unwrap_err();
    assert!(error.to_string().contains("have opened different checkpoints"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gets_of_deeply_overlapping_puts_are_independent() {
    let (cluster, mut random) = (start_cluster(5), StdRng::seed_from_u64(1));
    let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
    let run = Run::new(pool.create_container("overlaps", Default::default()).await.unwrap());
    for (put_count, is_exchanged) in [(3, true), (30, false)] {
        let writer = run.begin_checkpoint(put_count as i64, CheckpointSelector::Latest).await.unwrap();
        let variable = writer.define_variable("u", VariableDefinition::new(DataType::UInt16, &SHAPE)).await.unwrap();
        let (mut field, row_bytes) = (vec![0; (2 * SHAPE[0] * SHAPE[1]) as usize], 2 * SHAPE[1] as usize);
        for first_row in 0..put_count {
            let rows = generate_bytes(first_row, 500 * row_bytes);
            let slab = Selection::new(&[first_row, 0], &[500, SHAPE[1]]).into();
            variable.put(&slab, &rows[..], &MemoryLayout::Dense).await.unwrap();
            field[first_row as usize * row_bytes..][..rows.len()].copy_from_slice(&rows);
        }
        writer.commit().await.unwrap();
        let checkpoint = run.open_checkpoint(CheckpointSelector::Latest).await.unwrap();
        let (ranks, gets) = defer_columns(&pool, &checkpoint).await;
        let mut exchanges = begin_exchanges(&ranks).await.unwrap();
        let claims = take_messages(&mut exchanges).await.unwrap();
        assert_eq!(!claims.is_empty(), is_exchanged, "put_count={put_count}");
        for (sender, receiver, bytes) in claims {
            exchanges[receiver as usize].receive_message(sender, &bytes).unwrap();
        }
        while !run_phase(&mut random, &mut exchanges).await.unwrap() {}
        check_columns(gets, &field).await;
    }
}
