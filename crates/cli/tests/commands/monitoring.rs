//! The Prometheus endpoint, the shipped alert rules, and waiting for restarted servers.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use crate::support::{Shell, start_cluster, wait_until};

const ALERT_RULES: &str = include_str!("../../../../deploy/alerts.yml");
const OPERATIONS_PAGE: &str = include_str!("../../../../docs/operations/operations.md");
const DATA_BYTES: usize = 1 << 20;
const METRIC_PREFIX: &str = "epochstore_";

fn scrape_metrics(shell: &Shell, server_index: usize) -> String {
    let server = &shell.get_status()["servers"][server_index];
    let mut stream = TcpStream::connect(server["metrics_address"].as_str().unwrap()).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response.split_once("\r\n\r\n").unwrap().1.to_owned()
}

/// Requires that promtool succeeds on `input`, if it is installed.
fn run_promtool(arguments: &[&str], input: &str) {
    let mut command = Command::new("promtool");
    command.args(arguments);
    let mut child = match command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn() {
        Err(error) if error.kind() == ErrorKind::NotFound => return eprintln!("promtool is not installed"),
        result => result.unwrap(),
    };
    child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success(), "promtool {arguments:?}: {output:?}");
}

#[test]
fn metrics_are_valid_documented_and_cover_the_alert_rules() {
    let cluster = start_cluster(5);
    let shell = Shell(cluster.get_directory());
    shell.get_text("container set-quota storm 1TiB");
    shell.put_bytes("storm/a", &[1; DATA_BYTES]);
    let scrapes = Vec::from_iter((0..5).map(|server_index| scrape_metrics(&shell, server_index)));
    let declarations = scrapes.iter().flat_map(|text| text.lines()).filter_map(|line| line.strip_prefix("# TYPE "));
    let names: Vec<_> = declarations.filter_map(|line| line.strip_prefix(METRIC_PREFIX)?.split(' ').next()).collect();
    let words = ALERT_RULES.split(|character: char| !character.is_alphanumeric() && character != '_');
    let used_names: Vec<_> = words.filter_map(|word| word.strip_prefix(METRIC_PREFIX)).collect();
    assert!(!used_names.is_empty());
    for name in used_names {
        assert!(names.contains(&name), "the alert rules use {name}, which is not in {names:?}");
    }
    for name in names {
        assert!(OPERATIONS_PAGE.contains(&format!("`{name}`")), "docs/operations/operations.md does not list {name}");
    }
    scrapes.iter().for_each(|text| run_promtool(&["check", "metrics"], text));
    run_promtool(&["check", "rules", "/dev/stdin"], ALERT_RULES);
}

#[test]
fn a_stop_for_maintenance_raises_no_alert_and_hides_no_further_failure() {
    run_promtool(&["test", "rules", concat!(env!("CARGO_MANIFEST_DIR"), "/tests/commands/alert_tests.yml")], "");
}

#[test]
fn metrics_attribute_traffic_and_space_to_containers_and_devices() {
    let cluster = start_cluster(5);
    let shell = Shell(cluster.get_directory());
    let (name, label) = (r#"é"},x="\"#, r#"container="é\"},x=\"\\""#);
    shell.get_text(&format!("container create {name} --redundancy 3x"));
    shell.put_bytes(&format!("{name}/a"), &[1; DATA_BYTES]);
    shell.get_bytes(&format!("get {name}/a"));
    let scrape_pool = || String::from_iter((0..5).map(|server_index| scrape_metrics(&shell, server_index)));
    let metrics = scrape_pool();
    let sum_series = |prefix: &str| -> f64 {
        let lines = metrics.lines().filter_map(|line| line.strip_prefix(METRIC_PREFIX)?.strip_prefix(prefix));
        lines.map(|line| line.rsplit_once(' ').unwrap().1.parse::<f64>().unwrap()).sum()
    };
    // A retry or a read around a slow server adds to the traffic.
    for (series, expected_copy_counts) in [
        (format!("container_live_bytes{{{label}}}"), 1.0..1.1),
        (format!("container_stored_bytes{{{label}}}"), 3.0..3.1),
        (format!("container_payload_bytes_total{{{label},operation=\"store\"}}"), 3.0..6.1),
        (format!("container_payload_bytes_total{{{label},operation=\"fetch\"}}"), 1.0..3.1),
        ("target_written_bytes_total{directory=".to_owned(), 3.0..f64::MAX),
        ("target_read_bytes_total{directory=".to_owned(), 1.0..f64::MAX),
    ] {
        let copy_count = sum_series(&series) / DATA_BYTES as f64;
        assert!(expected_copy_counts.contains(&copy_count), "{series} has copy_count={copy_count}");
    }
    for operation in ["store", "fetch", "commit", "lookup"] {
        let labels = format!("{{{label},operation=\"{operation}\"}}");
        let total_count = sum_series(&format!("request_duration_seconds_count{{operation=\"{operation}\"}}"));
        assert!((1.0..=total_count).contains(&sum_series(&format!("container_requests_total{labels}"))), "{operation}");
        assert!(sum_series(&format!("container_request_seconds_total{labels}")) > 0.0, "{operation}");
    }
    assert!(sum_series("target_commit_duration_seconds_sum{directory=") > 0.0);
    assert!((1e6..=sum_series("resident_memory_peak_bytes")).contains(&sum_series("resident_memory_bytes")));
    assert!(!metrics.contains("container=\"storm\""));
    shell.get_text(&format!("container delete {name}"));
    wait_until("the deleted container has no series", || !scrape_pool().contains(label));
}

#[test]
fn wait_for_all_servers_fails_until_a_stopped_one_is_back() {
    let cluster = start_cluster(6);
    let shell = Shell(cluster.get_directory());
    cluster.kill_server(2).unwrap();
    shell.get_text("wait --timeout 30");
    shell.assert_failure("wait --all-up --timeout 1", "1 servers are down");
    shell.get_text("cluster start --dir .");
    shell.get_text("wait --all-up --timeout 30");
    assert_eq!(shell.get_status()["tolerated_failure_count"], 2);
}
