//! S2: a server dies at 40% of a checkpoint, with 8,000 ranks in the middle of their writes.

use std::fmt::Write;
use std::ops::Range;

use epochstore_checker::audit_container;
use epochstore_local_cluster::LocalCluster;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::harness::{
    TIMEOUT, TestPool, Victim, build_command, choose_victim, list_non_voters, run_for_json, wait_for_status,
};

const RANK_COUNT: u64 = 8000;
const ARRAY_COUNT: u64 = 4;
const CHECKPOINT_COUNT: u64 = 2;
const READ_BYTES: u64 = 1_000_003;

#[derive(Clone)]
struct Scale {
    server_count: usize,
    /// Each rank writes one piece per checkpoint.
    piece_bytes: Range<u64>,
    chunk_size: &'static str,
}

const SMALL: Scale = Scale { server_count: 22, piece_bytes: 1000..16_000, chunk_size: "512KiB" };
const LARGE: Scale = Scale { server_count: 36, piece_bytes: 65_536..262_144, chunk_size: "16MiB" };

/// Returns the rows that write the checkpoints, the rows that read every snapshot, and the bytes that those read.
fn generate_rows(scale: &Scale) -> (String, String, u64) {
    let (mut rng, mut writes, mut reads) = (SmallRng::seed_from_u64(1), String::new(), String::new());
    let mut read_bytes = 0;
    for phase in 0..CHECKPOINT_COUNT {
        let mut sizes = [0; ARRAY_COUNT as usize];
        for rank in 0..RANK_COUNT {
            let (array, length) = ((rank % ARRAY_COUNT) as usize, rng.random_range(scale.piece_bytes.clone()));
            writeln!(writes, "{phase},{rank},write,a{array},{},{length},", sizes[array]).unwrap();
            sizes[array] += length;
        }
        writeln!(writes, "{phase},0,snapshot,,,,s{phase}").unwrap();
        for (array, size) in sizes.into_iter().enumerate() {
            for rank in 0..size.div_ceil(READ_BYTES) {
                writeln!(reads, "0,{rank},read,a{array},{},{READ_BYTES},s{phase}", rank * READ_BYTES).unwrap();
                read_bytes += READ_BYTES;
            }
        }
    }
    (writes, reads, read_bytes)
}

/// The replay fails if any client sees an error or a wrong byte.
fn replay_rows(cluster: &LocalCluster, rows: &str, arguments: &str) -> serde_json::Value {
    let trace_path = cluster.get_directory().join("trace.csv");
    std::fs::write(&trace_path, format!("phase,rank,op,array,offset,length,snapshot\n{rows}")).unwrap();
    let mut command = build_command(&format!("bench replay --container storm --processes 4 {arguments}"));
    run_for_json(command.arg(trace_path).arg("--pool").arg(cluster.get_pool_path()), true)
}

async fn run_scenario(scale: Scale, victim: Victim, has_second_death: bool) {
    let test = TestPool::start(scale.server_count).await;
    let (writes, reads, read_bytes) = generate_rows(&scale);
    let victim = choose_victim(&test.pool, victim).await;
    let arguments = format!("--chunk-size {} --kill-at 0.4 --victims {victim}", scale.chunk_size);
    let cluster = LocalCluster::open(test.cluster.get_directory()).unwrap();
    let replay = tokio::task::spawn_blocking(move || replay_rows(&cluster, &writes, &arguments));
    if has_second_death {
        let second_victim = *list_non_voters(&test.pool).await.last().unwrap();
        let status = wait_for_status(&test.pool, |status| status.rebuilt_stripe_count > 0).await;
        test.cluster.kill_server(second_victim).unwrap();
        println!("{} stripes were rebuilt, and {} degraded", status.rebuilt_stripe_count, status.degraded_stripe_count);
    }
    let report = replay.await.unwrap();
    assert_eq!(report["rank_count"], RANK_COUNT);
    assert!(report["phases"][1]["fault"].as_str().unwrap().starts_with(&format!("killed server {victim} ")));

    let status = test.pool.wait_until_settled(TIMEOUT, |_, _| {}).await.unwrap();
    assert_eq!(status.servers_down, 1 + usize::from(has_second_death));
    let container = test.pool.open_container("storm").await.unwrap();
    assert!(audit_container(&container, &[]).await.unwrap().stripe_count > 0);

    let leader = choose_victim(&test.pool, Victim::ServiceLeader).await;
    test.cluster.kill_servers([leader, choose_victim(&test.pool, Victim::NonVoter).await]).unwrap();
    assert_eq!(replay_rows(&test.cluster, &reads, "")["verified_bytes"], read_bytes);
}

#[tokio::test]
async fn checkpoint_survives_a_death_at_40_percent_and_two_more_after_rebuild() {
    run_scenario(SMALL, Victim::NonVoter, false).await;
}

#[tokio::test]
async fn checkpoint_survives_the_death_of_the_pool_service_leader() {
    run_scenario(SMALL, Victim::ServiceLeader, false).await;
}

#[tokio::test]
async fn checkpoint_survives_a_second_death_during_rebuild() {
    run_scenario(SMALL, Victim::NonVoter, true).await;
}

#[tokio::test]
#[ignore = "writes 9 GB"]
async fn large_checkpoints_survive_the_same_deaths() {
    run_scenario(LARGE, Victim::NonVoter, false).await;
    run_scenario(LARGE, Victim::ServiceLeader, false).await;
    run_scenario(LARGE, Victim::NonVoter, true).await;
}
