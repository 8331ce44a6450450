//! A pool and a way to run commands against it.

use std::io::Write;
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use epochstore_local_cluster::{ClusterOptions, TemporaryCluster};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

const BINARY: &str = env!("CARGO_BIN_EXE_epochstore");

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

/// Creates a cluster without starting it.
pub fn create_cluster(options: &ClusterOptions) -> TemporaryCluster {
    TemporaryCluster::create_in(Path::new(env!("CARGO_TARGET_TMPDIR")), Path::new(BINARY), options).unwrap()
}

/// Starts a pool that has a container named `storm`.
pub fn start_cluster(server_count: usize) -> TemporaryCluster {
    let options = ClusterOptions { server_count, group_count: Some(2 * server_count as u16), ..Default::default() };
    let cluster = create_cluster(&options);
    let shell = Shell(cluster.get_directory());
    shell.get_text("cluster start --dir .");
    shell.get_text("container create storm");
    cluster
}

pub fn generate_bytes(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
