//! The parts of `bench/run full-pool` that need the servers' own libraries.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Parser;
use epochstore_client::Pool;
use epochstore_group::DecodedReplica;
use epochstore_index::{ArchiveCursor, GroupIndex, IndexUpdate};
use epochstore_local_cluster::LocalCluster;
use epochstore_placement::Placement;
use epochstore_protocol::*;
use epochstore_storage::{DiscardedCheckpoints, Target, TargetOptions};

const UNIT_BYTES: u32 = 4 << 20;
/// The count of a checkpoint's streams whose flush record is in one group, and the largest length of such a record.
const FLUSH_RECORD_COUNT: u32 = 78;
const FLUSH_RECORD_BYTES: usize = 1280;
/// A day in 2025.
const FIRST_GENERATION: Generation = Generation(1_750_000_000);
const PROBE_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Parser)]
enum Command {
    /// Stops a new local cluster, and gives it the indexes of full-size checkpoints under the snapshots `retained-N`
    Fill {
        directory: PathBuf,
        container: String,
        checkpoint_count: u32,
        /// Keeps the built indexes for further pools with the same server count
        cache_directory: PathBuf,
    },
    /// Logs an entry in every group again and again. For each line on stdin, prints the longest wait in seconds
    Probe { pool_file: PathBuf },
}

/// Returns the epoch `seconds` after the beginning of `checkpoint`.
fn compute_epoch(model: DiscardedCheckpoints, checkpoint: u32, seconds: f64) -> Epoch {
    let start = Generation(model.first_generation.0 + checkpoint * DiscardedCheckpoints::INTERVAL_SECONDS);
    Epoch::from_unix_time(start.to_unix_time() + Duration::from_secs_f64(seconds))
}

fn compute_snapshot_epoch(model: DiscardedCheckpoints, checkpoint: u32) -> Epoch {
    compute_epoch(model, checkpoint, f64::from(DiscardedCheckpoints::DURATION_SECONDS + 1))
}

/// Applies the commits, retention steps and archiving steps that a group logs for the checkpoints of `model`.
fn build_index(model: DiscardedCheckpoints, scope: StripeScope, members: &[ServerId]) -> Result<GroupIndex> {
    let (mut index, mut cursor, mut retention) =
        (GroupIndex::default(), ArchiveCursor::default(), Retention::default());
    let shape = Redundancy::DEFAULT.limit_width(model.width.into()).create_shape(UNIT_BYTES);
    let unit_seconds = f64::from(DiscardedCheckpoints::DURATION_SECONDS) / f64::from(DiscardedCheckpoints::UNIT_COUNT);
    for checkpoint in 0..model.checkpoint_count {
        let (object, pin) = (ObjectId(checkpoint.into()), compute_snapshot_epoch(model, checkpoint));
        let mut commit_mutation = |stripes, mutation, epoch| {
            let part = CommitPart { group: scope.group, stripes, writes: vec![vec![mutation]] };
            IndexUpdate::new(scope.container, part).map(|update| index.apply_update(&update, epoch))
        };
        let mut put_value = |stripes, dkey, akey: (u64, u32), data, number: u32| {
            let key = ValueKey { object, dkey: Bytes::from_static(dkey), akey: encode(&akey).into() };
            let value = Value { data, checksum: compute_crc32c(&key.akey) };
            commit_mutation(
                stripes,
                Mutation::PutValue { key, value },
                compute_epoch(model, checkpoint, f64::from(number) * unit_seconds),
            )
        };
        for (number, id) in (0..).zip(model.iter_stripes(checkpoint)) {
            let mut receipts =
                Vec::from_iter(members.iter().map(|&server| ServerInstance { server, incarnation: Incarnation(1) }));
            receipts.rotate_right(model.get_fragment_index(id, 0).into());
            let data = ValueData::Striped(vec![StripeSlice { stripe: id, range: Span::from_bounds(0, UNIT_BYTES) }]);
            let akey = (mix_bits(id.client ^ u64::from(checkpoint)), id.sequence % 800);
            put_value(vec![NewStripe { id, shape, receipts }], b"units", akey, data, number)?;
        }
        for number in (DiscardedCheckpoints::UNIT_COUNT..).take(FLUSH_RECORD_COUNT as usize) {
            let data = ValueData::Inline(vec![1; FLUSH_RECORD_BYTES].into());
            put_value(Vec::new(), b"state", (mix_bits(number.into()), 0), data, number)?;
        }
        retention.pins.push(pin);
        retention.horizon = pin.add_ticks(1);
        commit_mutation(Vec::new(), Mutation::PunchObject(object), retention.horizon)?;
        while let Some(step) = index.plan_retention(scope.container, &retention, shape.get_redundancy()) {
            index.apply_retention(&step);
        }
        while let Some(step) = index.plan_archiving(scope.container, &mut cursor) {
            index.apply_archiving(&step);
        }
    }
    Ok(index)
}

fn load_or_build_index(
    cache_directory: &Path,
    model: DiscardedCheckpoints,
    scope: StripeScope,
    members: &[ServerId],
) -> Result<GroupIndex> {
    let path = cache_directory
        .join(format!("index-{:08x}", compute_crc32c(&encode(&(model.checkpoint_count, scope, members)))));
    if !path.exists() {
        std::fs::write(&path, build_index(model, scope, members)?.encode().into_bytes())?;
    }
    GroupIndex::decode(Bytes::from(std::fs::read(&path)?).into()).with_context(|| format!("cannot decode {path:?}"))
}

fn fill_server(directory: PathBuf, placement: &Placement, indexes: &BTreeMap<GroupId, GroupIndex>) -> Result<()> {
    let (target, replicas) = Target::open(TargetOptions {
        directory,
        pool: placement.get_map().parameters.pool,
        server_address: None,
        capacity_bytes: None,
        is_conversion_allowed: true,
    })?;
    for replica in replicas {
        let image = DecodedReplica::new(&replica).replace_index(indexes[&replica.key.group].clone())?;
        let (sender, receiver) = std::sync::mpsc::channel();
        target.write_replicas(vec![(replica.key, ReplicaWrite::Checkpoint(image))], move || _ = sender.send(()));
        receiver.recv().with_context(|| format!("cannot store an image: {:?}", target.get_failure()))?;
    }
    Ok(())
}

async fn fill_pool(
    cluster: LocalCluster,
    container: &str,
    checkpoint_count: u32,
    cache_directory: &Path,
) -> Result<()> {
    ensure!(cluster.get_options().target_count == 1, "each server must have one target");
    ensure!(cluster.get_server_count() >= 10, "a unit needs a stripe of at least 8+2, and so 10 servers");
    let pool = Pool::connect(cluster.get_pool_path()).await?;
    let (session, container) = (pool.get_session(), pool.open_container(container).await?);
    // This closes the earlier snapshots' epochs too.
    container.create_snapshot("filled").await?;
    let (container, placement) = (container.get_id(), session.refresh_map().await?);
    let model = DiscardedCheckpoints {
        first_generation: FIRST_GENERATION,
        checkpoint_count,
        width: placement.get_layout(GroupId(0)).get_stripe_width_max() as u8,
    };
    for checkpoint in 0..checkpoint_count {
        let (name, epoch) = (format!("retained-{checkpoint}"), compute_snapshot_epoch(model, checkpoint));
        session
            .call_pool(PoolRequest::RecordSnapshot { token: draw_random_id()?, container, name, epoch, lifetime: None })
            .await?;
    }
    cluster.stop()?;
    let groups = (0..placement.get_map().parameters.group_count).map(GroupId);
    let scopes = Vec::from_iter(
        groups.map(|group| (StripeScope { container, group }, placement.get_layout(group).get_regular_members())),
    );
    let indexes = thread::scope(|threads| {
        let builders = Vec::from_iter(scopes.iter().map(|&(scope, members)| {
            threads.spawn(move || Ok((scope.group, load_or_build_index(cache_directory, model, scope, members)?)))
        }));
        builders.into_iter().map(|builder| builder.join().expect("a builder panicked")).collect::<Result<_>>()
    })?;
    for index in 0..cluster.get_server_count() {
        let directory = cluster.get_data_directory(index);
        let member_indexes = Vec::from_iter(scopes.iter().filter_map(|&(scope, members)| {
            Some((scope, members.iter().position(|member| member.0 as usize == index)? as u8))
        }));
        fill_server(directory.clone(), &placement, &indexes)?;
        model.store_model(&directory, &member_indexes)?;
    }
    Ok(())
}

async fn probe_groups(pool: Pool) -> Result<()> {
    let longest_microseconds = Arc::new(AtomicU64::new(0));
    for group in (0..pool.get_session().refresh_map().await?.get_map().parameters.group_count).map(GroupId) {
        let (session, longest_microseconds) = (pool.get_session().clone(), longest_microseconds.clone());
        tokio::spawn(async move {
            loop {
                let start_time = Instant::now();
                while let Err(error) = session.call_group(group, GroupRequest::Close(session.get_clock())).await {
                    eprintln!("the probe of group {group} failed: {error}");
                    tokio::time::sleep(PROBE_INTERVAL).await;
                }
                longest_microseconds.fetch_max(start_time.elapsed().as_micros() as u64, Ordering::Relaxed);
                tokio::time::sleep(PROBE_INTERVAL).await;
            }
        });
    }
    for _ in std::io::stdin().lines() {
        println!("{}", Duration::from_micros(longest_microseconds.swap(0, Ordering::Relaxed)).as_secs_f64());
    }
    Ok(())
}

#[tokio::main(worker_threads = 1)]
async fn main() -> Result<()> {
    match Command::parse() {
        Command::Fill { directory, container, checkpoint_count, cache_directory } => {
            fill_pool(LocalCluster::open(&directory)?, &container, checkpoint_count, &cache_directory).await
        }
        Command::Probe { pool_file } => probe_groups(Pool::connect(pool_file).await?).await,
    }
}
