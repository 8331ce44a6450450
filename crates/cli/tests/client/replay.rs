//! `epochstore bench replay` against a real pool.

use std::fmt::Write;
use std::process::{Command, Output, Stdio};

use epochstore_client::{Blocking, PoolFile, ReadPosition};
use epochstore_local_cluster::LocalCluster;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::Value;

use crate::start_cluster;

fn run_replay(cluster: &LocalCluster, rows: &str, arguments: &[&str]) -> Output {
    let trace = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&trace, format!("phase,rank,op,array,offset,length,snapshot\n{rows}")).unwrap();
    let mut command = Command::new(crate::BINARY);
    command.env("EPOCHSTORE_POOL", cluster.get_pool_path());
    command.args(["bench", "replay", "--json"]).arg(trace.path()).args(arguments).output().unwrap()
}

fn parse_report(output: &Output, is_success_expected: bool) -> Value {
    assert_eq!(output.status.success(), is_success_expected, "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

/// Returns three phases of overlapping writes and reads by 40 ranks, and the bytes that they read.
fn generate_overlapping_rows() -> (String, u64) {
    let (mut random, mut rows, mut read_bytes) = (StdRng::seed_from_u64(1), String::new(), 0);
    for phase in 0..3 {
        for rank in (0..40).cycle().take(600) {
            let array = random.random_range(0..4);
            let (offset, length) = ((1u64 << 42) + random.random_range(0..200_000), 1 << random.random_range(0..17));
            let (operation, snapshot) = match random.random_range(0..4) {
                0 | 1 => ("write", String::new()),
                2 if phase > 0 => ("read", format!("s{}", phase - 1)),
                _ => ("read", String::new()),
            };
            read_bytes += if operation == "read" { length } else { 0 };
            writeln!(rows, "{phase},{rank},{operation},a{array},{offset},{length},{snapshot}").unwrap();
        }
        writeln!(rows, "{phase},0,snapshot,,,,s{phase}\n{phase},0,delete_array,a{phase},,,").unwrap();
    }
    (rows + "2,0,delete_snapshot,,,,s0\n", read_bytes)
}

#[test]
fn overlapping_writes_and_concurrent_reads_are_all_verified() {
    let cluster = start_cluster(6);
    let (rows, read_bytes) = generate_overlapping_rows();
    let report =
        parse_report(&run_replay(&cluster, &rows, &["--processes=3", "--queue-depth=4", "--chunk-size=64k"]), true);
    let keys = ["rank_count", "process_count", "queue_depth", "verified_bytes", "mismatch_count", "error_count"];
    assert_eq!(keys.map(|key| report[key].as_u64().unwrap()), [40, 3, 4, read_bytes, 0, 0]);
    let phase = &report["phases"][2];
    assert!(phase["write_seconds"].as_f64().unwrap() * 1000.0 >= phase["write_latency_ms"]["max"].as_f64().unwrap());

    // The snapshot names are now taken, so the default container changes and an explicit one is refused.
    assert_eq!(parse_report(&run_replay(&cluster, &rows, &[]), true)["container"], "bench-2");
    let refusal = run_replay(&cluster, &rows, &["--container=bench"]);
    assert!(!refusal.status.success());
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("already has a snapshot \"s1\""));
}

#[test]
fn later_replay_verifies_earlier_data_and_detects_a_changed_byte() {
    let cluster = start_cluster(5);
    parse_report(&run_replay(&cluster, "0,0,write,a,10,100000,\n0,0,snapshot,,,,s\n1,0,write,a,0,50,", &[]), true);
    let reads = "0,0,read,a,0,200000,s\n0,1,read,a,0,200000,\n0,1,read,missing,0,7,s";
    assert_eq!(parse_report(&run_replay(&cluster, reads, &[]), true)["verified_bytes"], 400_007);

    let pool = Blocking::connect(PoolFile::load(&cluster.get_pool_path()).unwrap(), Default::default()).unwrap();
    pool.block_on(async {
        let container = pool.open_container("bench").await.unwrap();
        let array = container.open_array("a", &ReadPosition::Latest).await.unwrap();
        let byte = array.read(77_777..77_778, &ReadPosition::Latest).await.unwrap().value[0];
        array.write_bytes(77_777, vec![byte ^ 1]).await.unwrap();
        container.open_or_create_byte_array("foreign").await.unwrap();
    });
    let report = parse_report(&run_replay(&cluster, &format!("{reads}\n0,2,read,foreign,0,1,"), &[]), false);
    assert_eq!(["verified_bytes", "mismatch_count", "error_count"].map(|key| &report[key]), [200_007, 1, 1]);
}

#[test]
fn killed_or_paused_server_causes_no_error() {
    let mut rows = String::from("0,0,snapshot,,,,s\n");
    for piece in 0..400 {
        writeln!(rows, "0,{},write,a,{},100001,", piece % 20, piece * 100_001).unwrap();
        writeln!(rows, "1,{},read,a,{},99999,s", piece % 13, piece * 99_999).unwrap();
    }
    for (flag, expected) in [("--kill-at=0.4", "killed server 3"), ("--pause-at=0.4", "paused server 3")] {
        let cluster = start_cluster(7);
        let report = parse_report(&run_replay(&cluster, &rows, &[flag, "--chunk-size=1MiB"]), true);
        assert_eq!(report["verified_bytes"], 400 * 99_999);
        assert!(report["phases"][0]["fault"].as_str().unwrap().starts_with(expected), "{report}");
    }
}

/// Runs `bench ARGUMENTS` as each of three hosts, and returns their outputs.
fn run_on_three_hosts(cluster: &LocalCluster, arguments: &[&str]) -> Vec<Output> {
    let start_host = |index: usize| {
        let mut command = Command::new(crate::BINARY);
        command.env("EPOCHSTORE_POOL", cluster.get_pool_path()).arg("bench").args(arguments);
        command.args(["--host-count=3", "--job=test", "--host-timeout=20", &format!("--host-index={index}")]);
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    };
    Vec::from_iter((0..3).map(start_host)).into_iter().map(|child| child.wait_with_output().unwrap()).collect()
}

#[test]
fn several_hosts_give_one_verified_result() {
    let cluster = start_cluster(6);
    let (rows, read_bytes) = generate_overlapping_rows();
    let trace = cluster.get_directory().join("trace.csv");
    std::fs::write(&trace, format!("phase,rank,op,array,offset,length,snapshot\n{rows}")).unwrap();
    let arguments = ["replay", trace.to_str().unwrap(), "--json", "--processes=2", "--queue-depth=4"];
    let outputs = run_on_three_hosts(&cluster, &arguments);
    let report = parse_report(&outputs[0], true);
    let keys = ["host_count", "process_count", "verified_bytes", "mismatch_count", "error_count"];
    assert_eq!(keys.map(|key| report[key].as_u64().unwrap()), [3, 6, read_bytes, 0, 0]);
    assert!(outputs[1..].iter().all(|output| output.status.success() && output.stdout.is_empty()), "{outputs:?}");
}

#[test]
fn network_measurement_counts_the_streams_of_all_hosts() {
    let cluster = start_cluster(5);
    let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let mut sink = Command::new(crate::BINARY).args(["bench", "sink", &format!("--listen={address}")]).spawn().unwrap();
    while std::net::TcpStream::connect(address).is_err() && sink.try_wait().unwrap().is_none() {
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    let arguments = ["network", "--streams=2", "--stream-size=1000001", &format!("--port={}", address.port())];
    let outputs = run_on_three_hosts(&cluster, &arguments);
    sink.kill().unwrap();
    sink.wait().unwrap();
    assert_eq!(parse_report(&outputs[0], true)["received_bytes"], 6_000_006);
}
