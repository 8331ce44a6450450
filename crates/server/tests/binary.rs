//! The `epochstore-server` binary. The tests in `crates/cli` run the same server through `epochstore server`.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use epochstore_transport::{Credential, PoolFile};
use rustix::process::{Pid, Signal, kill_process};

const BINARY_PATH: &str = env!("CARGO_BIN_EXE_epochstore-server");

#[test]
fn server_listens_until_sigterm() {
    let directory = tempfile::tempdir().unwrap();
    let key = PoolFile { servers: Vec::new(), credential: Credential::generate_pool() };
    key.save(&directory.path().join("key.toml")).unwrap();
    // The process id selects a loopback address that no concurrent test uses.
    let [_, second, third, fourth] = std::process::id().to_be_bytes();
    let address = format!("127.{}.{third}.{fourth}:7399", 128 + second);
    let mut command = Command::new(BINARY_PATH);
    command.args(["--key-file", "key.toml", "--directory", "data", "--capacity", "256MiB", "--listen", &address]);
    command.args(["--log-level", "info"]).current_dir(directory.path());
    let mut server = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut log = BufReader::new(server.stderr.take().unwrap()).lines().map(Result::unwrap);
    let is_listening = log.by_ref().inspect(|line| println!("{line}")).any(|line| line.contains(&address));
    kill_process(Pid::from_child(&server), Signal::TERM).unwrap();
    assert!(server.wait().unwrap().success() && is_listening);
}

#[test]
fn missing_configuration_is_an_error() {
    let output = Command::new(BINARY_PATH).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("--config FILE"), "{output:?}");
}
