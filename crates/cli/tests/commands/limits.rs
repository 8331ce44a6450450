//! Refusals that protect a pool's memory and redundancy, and what `status` says about them.

use epochstore_client::{Error, Pool, Selection};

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
