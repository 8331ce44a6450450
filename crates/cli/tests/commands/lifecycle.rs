//! Starting, killing, stopping, extending and deploying pools.

use std::path::Path;
use std::time::Instant;

use epochstore_local_cluster::{ClusterOptions, LocalCluster};
use rustix::process::{Pid, Signal, kill_process};

use crate::common::{create_cluster, generate_bytes};
use crate::support::{Shell, start_cluster, wait_until};

#[test]
fn acknowledged_data_survives_sigkill_of_every_server() {
    let cluster = start_cluster(7);
    let shell = Shell(cluster.get_directory());
    let (old_data, new_data) = (generate_bytes(1, 3_000_001), generate_bytes(2, 3_000_001));
    shell.put_bytes("storm/a", &old_data);
    shell.get_text("snapshot create storm step-1");
    shell.put_bytes("storm/a", &new_data);
    let assert_readable = || {
        assert!(shell.get_bytes("get storm/a") == new_data);
        assert!(shell.get_bytes("get storm/a --snapshot step-1") == old_data);
    };

    cluster.kill_servers(0..7).unwrap();
    shell.get_text("cluster start --dir .");
    assert_readable();

    cluster.pause_server(3).unwrap();
    shell.get_text("cluster stop --dir .");
    assert!((0..7).all(|index| cluster.find_pid(index).unwrap().is_none()));
    shell.get_text("cluster start --dir . --skip 0,4");
    assert_readable();
    assert_eq!(shell.get_status()["down_servers"], serde_json::json!([0, 4]));
    assert!(shell.get_text("status").contains(&format!("4 ({})", cluster.get_address(4).unwrap())));
}

#[test]
fn server_with_a_deleted_data_directory_is_rebuilt() {
    let cluster = start_cluster(7);
    let shell = Shell(cluster.get_directory());
    let data = generate_bytes(3, 5 << 20);
    shell.put_bytes("storm/a", &data);
    let untouched_pid = cluster.find_pid(1).unwrap();
    cluster.kill_server(2).unwrap();
    std::fs::remove_dir_all(cluster.get_data_directory(2)).unwrap();
    shell.get_text("cluster start --dir .");
    assert_eq!(cluster.find_pid(1).unwrap(), untouched_pid);
    shell.get_text("wait --timeout 60");
    assert_eq!(shell.get_status()["degraded_stripe_count"], 0);
    assert!(shell.get_text("status").contains("scrub         not completed on "));
    assert!(shell.get_text("pool scrub").contains("found 0 corrupt fragments"));
    let status = shell.get_text("status");
    assert!(status.contains("scrub         completed at most ") && !status.contains("not completed"), "{status}");

    cluster.kill_servers([5, 6]).unwrap();
    assert!(shell.get_bytes("get storm/a") == data);
}

#[test]
fn pool_is_extended_drained_and_reintegrated() {
    let cluster = start_cluster(6);
    let shell = Shell(cluster.get_directory());
    let data = generate_bytes(4, 2 << 20);
    shell.put_bytes("storm/a", &data);
    shell.assert_failure("pool exclude 0,1,2", "error");
    shell.get_text("cluster extend --dir . --add 1");
    shell.get_text(&format!("pool drain {}", cluster.get_address(1).unwrap()));
    shell.get_text("wait --timeout 60");
    shell.get_text("pool exclude 1");
    shell.get_text("cluster start --dir .");
    assert_eq!(shell.get_status()["servers_up"], 6);
    assert!(shell.get_bytes("get storm/a") == data);
    shell.get_text("pool reintegrate 1");
    shell.get_text("cluster start --dir .");
    assert_eq!(shell.get_status()["servers_up"], 7);
}

#[test]
fn server_that_exits_at_start_is_reported_with_its_error() {
    let cluster = start_cluster(5);
    cluster.kill_server(4).unwrap();
    std::fs::write(cluster.get_directory().join("server-4/server.toml"), "lisen = 1").unwrap();
    Shell(cluster.get_directory()).assert_failure("cluster start --dir .", "unknown field `lisen`");
    assert!(cluster.find_pid(0).unwrap().is_some());
}

struct KillOnDrop(std::process::Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn an_extension_to_nine_fault_domains_survives_the_loss_of_the_first() {
    // This cluster is never started. It provides a directory and reserved ports.
    let reservation = create_cluster(&ClusterOptions { server_count: 27, ..Default::default() });
    let get_address = |index| reservation.get_address(index).unwrap();
    let addresses: Vec<_> = (0..27).map(|index| format!("{}@rack-{}", get_address(index), index / 3)).collect();
    Shell(reservation.get_directory())
        .get_text(&format!("pool create --output deployment {}", addresses[..6].join(",")));
    let directory = reservation.get_directory().join("deployment");
    let shell = Shell(&directory);
    let start_server = |index| {
        let arguments = format!("--directory data-{index} --listen {} --log-level off", get_address(index));
        KillOnDrop(shell.build_command(&format!("server --key-file server-key.toml {arguments}")).spawn().unwrap())
    };
    let mut servers: Vec<_> = (0..6).map(start_server).collect();
    shell.get_text("pool format --groups 27");
    shell.get_text("container create storm");
    let expected: Vec<_> = (0..1 << 20).map(|index| (index % 251) as u8).collect();
    shell.put_bytes("storm/a", &expected);
    assert_eq!(shell.get_status()["tolerated_domain_failure_count"], 0);

    shell.get_text(&format!("pool extend {}", addresses[6..].join(",")));
    servers.extend((6..27).map(start_server));
    shell.get_text("wait --all-up --timeout 120");
    wait_until("the voters have spread", || shell.get_status()["tolerated_domain_failure_count"] == 1);
    servers.drain(..3).for_each(drop);
    assert!(shell.get_bytes("get storm/a") == expected);
}

#[test]
fn files_of_pool_create_give_a_working_pool() {
    // This cluster is never started. It provides a directory and reserved ports.
    let options = ClusterOptions { server_count: 5, ..Default::default() };
    let reservation = create_cluster(&options);
    let domains = ["rack-a", "rack-a", "rack-b", "rack-b", ""];
    let addresses: Vec<_> =
        (0..5).map(|index| format!("{}@{}", reservation.get_address(index).unwrap(), domains[index])).collect();
    let create = format!("pool create --output deployment --data-dir disk-a --data-dir disk-b {}", addresses.join(","));
    Shell(reservation.get_directory()).get_text(&create);
    Shell(reservation.get_directory()).assert_failure(&create, "already exists");

    let directory = reservation.get_directory().join("deployment");
    let shell = Shell(&directory);
    let start_server = |index| {
        let mut command = shell.build_command(&format!("server --config server-{index}.toml --log-format json"));
        KillOnDrop(
            command.stderr(std::fs::File::create(directory.join(format!("log-{index}"))).unwrap()).spawn().unwrap(),
        )
    };
    let mut servers: Vec<_> = (0..5).map(start_server).collect();
    assert!(shell.get_text("pool format --groups 10").contains("5 servers and 10 groups"));
    shell.get_text("container create storm");
    shell.put_bytes("storm/a", b"data");
    assert_eq!(shell.get_bytes("get storm/a"), b"data");
    assert!(shell.get_text("status --servers").contains("healthy; tolerates 2 more server failures"));
    let log = std::fs::read_to_string(directory.join("log-0")).unwrap();
    assert!(serde_json::from_str::<serde_json::Value>(log.lines().next().unwrap()).unwrap()["message"].is_string());

    assert!(shell.get_text("status").contains("fault domains 3 up; tolerates 1 more domain failure\n"));
    servers.drain(..2).for_each(drop);
    wait_until("rack-a is down and all groups are served", || {
        let status = shell.get_status();
        status["servers_down"] == 2 && status["unserved_group_count"] == 0
    });
    assert!(shell.get_text("status").contains("fault domains 2 up; tolerates no further domain failure"));
    assert_eq!(shell.get_bytes("get storm/a"), b"data");
}

#[test]
fn demo_verifies_its_data_and_cleans_up() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let summary = Shell(directory.path()).get_text("demo --servers 7 --ranks 16 --bytes 16MiB --dir .");
    assert!(summary.contains(&format!("[161, 161, 161]: {} bytes verified", 4 * 161 * 161 * 161)), "{summary}");
    assert!(summary.contains("restart: 11 ranks") && summary.contains("killed server 3"), "{summary}");
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn interrupted_demo_cleans_up() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let demo = Shell(directory.path()).build_command("demo --servers 5 --bytes 64MiB --dir .").spawn().unwrap();
    let mut pid = None;
    wait_until("the demo's last server runs", || {
        let entry = directory.path().read_dir().unwrap().next();
        pid = entry.and_then(|entry| LocalCluster::open(&entry.ok()?.path()).ok()?.find_pid(4).ok()?);
        pid.is_some()
    });
    kill_process(Pid::from_child(&demo), Signal::INT).unwrap();
    assert!(String::from_utf8_lossy(&demo.wait_with_output().unwrap().stderr).contains("interrupted"));
    assert!(!Path::new(&format!("/proc/{}", pid.unwrap())).exists());
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
#[ignore = "starts 1,000 processes; run it with --release --nocapture to see the start times"]
fn pool_of_1000_servers_starts_and_restarts() {
    let options = ClusterOptions { server_count: 1000, ..Default::default() };
    let cluster = create_cluster(&options);
    let shell = Shell(cluster.get_directory());
    for phase in ["first start", "restart"] {
        let start_time = Instant::now();
        shell.get_text("cluster start --dir .");
        println!("{phase}: {:.1?}", start_time.elapsed());
        assert_eq!(shell.get_status()["servers_up"], 1000);
        shell.get_text("cluster stop --dir .");
    }
}
