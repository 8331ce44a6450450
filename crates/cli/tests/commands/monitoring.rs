//! The Prometheus endpoint, the shipped alert rules, and waiting for restarted servers.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Stdio};

use crate::support::{Shell, start_cluster};

const ALERT_RULES: &str = include_str!("../../../../deploy/alerts.yml");
const OPERATIONS_PAGE: &str = include_str!("../../../../docs/operations.md");
const METRIC_PREFIX: &str = "epochstore_";

fn scrape_metrics(shell: &Shell) -> String {
    let mut stream = TcpStream::connect(shell.get_status()["servers"][0]["metrics_address"].as_str().unwrap()).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response.split_once("\r\n\r\n").unwrap().1.to_owned()
}

/// Checks `input` with `promtool check SUBJECT`, if promtool is installed.
fn check_with_promtool(subject: &str, input: &str) {
    let mut command = Command::new("promtool");
    command.args(["check", subject]).args((subject == "rules").then_some(Path::new("/dev/stdin")));
    let mut child = match command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn() {
        Err(error) if error.kind() == ErrorKind::NotFound => return eprintln!("promtool is not installed"),
        result => result.unwrap(),
    };
    child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success(), "promtool check {subject}: {output:?}");
}

#[test]
fn metrics_are_valid_documented_and_cover_the_alert_rules() {
    let cluster = start_cluster(5);
    let metrics = scrape_metrics(&Shell(cluster.get_directory()));
    let names: Vec<_> =
        metrics.lines().filter_map(|line| line.strip_prefix(METRIC_PREFIX)?.split([' ', '{']).next()).collect();
    let words = ALERT_RULES.split(|character: char| !character.is_alphanumeric() && character != '_');
    let used_names: Vec<_> = words.filter_map(|word| word.strip_prefix(METRIC_PREFIX)).collect();
    assert!(!used_names.is_empty());
    for name in used_names {
        assert!(names.contains(&name), "the alert rules use {name}, which is not in {names:?}");
    }
    for name in names {
        assert!(OPERATIONS_PAGE.contains(&format!("`{name}`")), "docs/operations.md does not list {name}");
    }
    check_with_promtool("metrics", &metrics);
    check_with_promtool("rules", ALERT_RULES);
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
