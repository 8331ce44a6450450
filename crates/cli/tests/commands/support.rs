//! A pool and a way to run commands against it.

use std::io::Write;
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use epochstore_local_cluster::TemporaryCluster;

use crate::common::{BINARY, build_cluster_options, create_cluster};

/// Runs commands in a directory, where `pool.toml` names the pool. Command lines are split at spaces.
pub struct Shell<'a>(pub &'a Path);

impl Shell<'_> {
    pub fn build_command(&self, line: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(line.split_whitespace()).current_dir(self.0).env("EPOCHSTORE_POOL", "pool.toml");
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    pub fn run_with_input(&self, line: &str, input: &[u8]) -> Output {
        let mut child = self.build_command(line).spawn().unwrap();
        // A command that fails does not read its input.
        let _ = child.stdin.take().unwrap().write_all(input);
        child.wait_with_output().unwrap()
    }

    #[track_caller]
    pub fn get_bytes(&self, line: &str) -> Vec<u8> {
        require_success(line, self.run_with_input(line, &[]))
    }

    #[track_caller]
    pub fn get_text(&self, line: &str) -> String {
        String::from_utf8(self.get_bytes(line)).unwrap()
    }

    pub fn get_status(&self) -> serde_json::Value {
        serde_json::from_str(&self.get_text("status --json")).unwrap()
    }

    /// Runs `put ARGUMENTS -` and returns the epoch.
    #[track_caller]
    pub fn put_bytes(&self, arguments: &str, bytes: &[u8]) -> u64 {
        let line = format!("put {arguments} -");
        String::from_utf8(require_success(&line, self.run_with_input(&line, bytes))).unwrap().trim().parse().unwrap()
    }

    /// Checks that the command fails without a panic or any result, and that its error contains `expected`.
    #[track_caller]
    pub fn assert_failure(&self, line: &str, expected: &str) {
        let output = self.run_with_input(line, b"input");
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(matches!(output.status.code(), Some(1 | 2)), "`{line}` ended with {}: {error}", output.status);
        assert!(error.contains(expected), "expected {expected:?} from `{line}`, got: {error}");
        assert!(output.stdout.is_empty(), "`{line}` printed a result");
    }
}

#[track_caller]
fn require_success(line: &str, output: Output) -> Vec<u8> {
    assert!(output.status.success(), "`{line}` failed: {}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

/// Starts a pool with the `cluster start` command. It has a container named `storm`.
pub fn start_cluster(server_count: usize) -> TemporaryCluster {
    let cluster = create_cluster(&build_cluster_options(server_count));
    let shell = Shell(cluster.get_directory());
    shell.get_text("cluster start --dir .");
    shell.get_text("container create storm");
    cluster
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
