//! Refusals that protect a pool's memory and redundancy, and what `status` says about them.

use std::time::Duration;

use epochstore_client::{Error, Pool, Selection};
use epochstore_dataset::{CheckpointSelector, DataType, Hyperslab, MemoryLayout, Run, VariableDefinition};
use epochstore_local_cluster::ClusterOptions;
use epochstore_protocol::{PoolReply, PoolRequest};

use crate::common::{build_cluster_options, create_cluster, generate_bytes};
use crate::support::{Shell, start_cluster, wait_until};

#[tokio::test(flavor = "multi_thread")]
async fn exhausted_index_memory_is_reported_survives_a_restart_and_is_freed_by_a_deletion() {
    let cluster = create_cluster(&build_cluster_options(5));
    let shell = Shell(cluster.get_directory());
    let start_servers = || {
        let output =
            shell.build_command("cluster start --dir .").env("EPOCHSTORE_INDEX_MEMORY", "2MiB").output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    start_servers();
    let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
    let container = pool.create_container("storm", Default::default()).await.unwrap();
    shell.put_bytes("storm/kept", b"kept");
    let array = container.open_or_create_byte_array("scattered").await.unwrap();
    let write_extents = async {
        for write_index in 0..100 {
            let indexes = write_index * 1000..(write_index + 1) * 1000;
            let selections: Vec<Selection> = indexes.map(|index| (2 * index..2 * index + 1).into()).collect();
            array.write_many(&selections, generate_bytes(write_index, selections.len())).await?;
        }
        Ok(())
    };
    let result = write_extents.await;
    assert!(matches!(&result, Err(Error::NoSpace(message)) if message.contains("index memory")), "{result:?}");

    cluster.kill_servers(0..5).unwrap();
    start_servers();
    let status = shell.get_text("status");
    assert!(!status.contains("healthy") && status.contains("index memory is short"), "{status}");
    assert_eq!(shell.get_bytes("get storm/kept"), b"kept");

    shell.get_text("array delete storm/scattered");
    wait_until("the index memory is freed", || shell.get_status()["problems"] == serde_json::json!([]));
    shell.put_bytes("storm/later", b"later");
}

#[test]
fn concurrent_exclusions_keep_the_data_readable() {
    let cluster = start_cluster(8);
    let (shell, data) = (Shell(cluster.get_directory()), generate_bytes(1, 4 << 20));
    shell.put_bytes("storm/data", &data);
    let commands =
        [5, 6, 7].map(|server| (server, shell.build_command(&format!("pool exclude {server}")).spawn().unwrap()));
    for (server, command) in commands {
        let output = command.wait_with_output().unwrap();
        if output.status.success() {
            cluster.kill_server(server).unwrap();
        } else {
            assert!(String::from_utf8_lossy(&output.stderr).contains("only 2 losses"), "{output:?}");
        }
    }
    assert!(shell.get_bytes("get storm/data") == data);
    for server in [5, 6, 7] {
        shell.get_text("wait --timeout 120");
        shell.get_text(&format!("pool exclude {server}"));
    }
    assert_eq!(shell.get_status()["servers_excluded"], 3);
    assert!(shell.get_bytes("get storm/data") == data);
}

#[test]
fn status_names_the_servers_that_a_blocked_rebuild_needs() {
    let cluster = start_cluster(8);
    let shell = Shell(cluster.get_directory());
    shell.put_bytes("storm/data", &generate_bytes(1, 4 << 20));
    let voters = shell.get_status()["service_voters"].as_array().unwrap().clone();
    let servers: Vec<usize> = (0..8).filter(|&server| !voters.contains(&server.into())).collect();
    cluster.kill_servers(servers.clone()).unwrap();
    wait_until("status explains the rebuild", || {
        let status = shell.get_text("status");
        status.contains("unavailable") && status.contains(&format!("absent holders are servers {servers:?}"))
    });
    shell.get_text(&format!("pool exclude {},{}", servers[0], servers[1]));
    shell.assert_failure(&format!("pool exclude {}", servers[2]), "only 2 losses");
}

#[test]
fn three_drained_servers_are_excluded_at_once() {
    let cluster = start_cluster(8);
    let (shell, data) = (Shell(cluster.get_directory()), generate_bytes(1, 4 << 20));
    shell.put_bytes("storm/data", &data);
    shell.get_text("pool drain 5,6,7");
    shell.get_text("wait --timeout 120");
    shell.get_text("pool exclude 5,6,7");
    assert_eq!(shell.get_status()["servers_excluded"], 3);
    assert!(shell.get_bytes("get storm/data") == data);
}

#[tokio::test(flavor = "multi_thread")]
async fn new_job_waits_for_a_slow_reclamation_of_flushed_data() {
    // The pool has space for one attempt, but not for two.
    let options = ClusterOptions { capacity_bytes: Some(64 << 20), ..build_cluster_options(6) };
    let (cluster, data) = (crate::common::start_cluster(&options), generate_bytes(1, 128 << 20));
    let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
    let run_container = pool.create_container("storm", Default::default()).await.unwrap();
    let flush_as_new_job = async || {
        let checkpoint = Run::new(run_container.clone()).begin_checkpoint(1, CheckpointSelector::Latest).await?;
        let length = data.len() as u64;
        let variable = checkpoint.define_variable("field", VariableDefinition::new(DataType::UInt8, &[length])).await?;
        variable.put(&Selection::from(0..length).into(), &data, &MemoryLayout::Dense).await?;
        checkpoint.flush().await.and(Ok(checkpoint))
    };
    // An unfinished snapshot stops retention.
    let (session, token, container) = (pool.get_session(), 1, run_container.get_id());
    let reply = session.call_pool(PoolRequest::BeginSnapshot { token, container }).await.unwrap();
    let PoolReply::Horizon(epoch) = reply else { panic!("expected a horizon, got {reply:?}") };
    let _fenced_attempt = flush_as_new_job().await.unwrap();
    let shell = Shell(cluster.get_directory());
    wait_until("the first attempt fills half of the pool", || {
        shell.get_status()["stored_bytes"].as_u64().unwrap() >= 192 << 20
    });
    let finish_snapshot = async {
        tokio::time::sleep(Duration::from_secs(10)).await;
        let request = PoolRequest::RecordSnapshot { token, container, name: "empty".into(), epoch, lifetime: None };
        let result = session.call_pool(request).await;
        let result = result.map_err(Error::from);
        assert!(matches!(result, Ok(_) | Err(Error::EpochReclaimed { .. })), "{result:?}");
    };
    tokio::join!(flush_as_new_job(), finish_snapshot).0.unwrap().commit().await.unwrap();
}

/// The put becomes 200 writes that run one at a time, and each would retry for seconds.
#[tokio::test(flavor = "multi_thread")]
async fn a_flush_reports_exhausted_index_memory_without_waiting_for_its_other_writes() {
    let cluster = create_cluster(&build_cluster_options(5));
    let mut start = Shell(cluster.get_directory()).build_command("cluster start --dir .");
    assert!(start.env("EPOCHSTORE_INDEX_MEMORY", "2MiB").output().unwrap().status.success());
    let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
    let run = Run::new(pool.create_container("storm", Default::default()).await.unwrap());
    let writer = run.begin_checkpoint(1, CheckpointSelector::Latest).await.unwrap();
    let definition =
        VariableDefinition { is_incremental: true, ..VariableDefinition::new(DataType::UInt8, &[400_000]) };
    let variable = writer.define_variable("scattered", definition).await.unwrap();
    let slab = Hyperslab { step: [2][..].into(), ..Selection::new(&[0], &[200_000]).into() };
    let put_result = variable.put(&slab, &vec![1; 200_000], &MemoryLayout::Dense).await;
    let result = put_result.and(tokio::time::timeout(Duration::from_secs(90), writer.flush()).await.unwrap());
    assert!(matches!(result, Err(Error::NoSpace(_))), "{result:?}");
}
