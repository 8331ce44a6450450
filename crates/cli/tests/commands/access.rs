//! Credentials, file modes, confirmations and connection limits.

use std::fs::File;
use std::io::Write;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};

use crate::support::{Shell, start_cluster, wait_until};

#[test]
fn credentials_are_limited_to_their_role_until_they_are_revoked() {
    let cluster = start_cluster(5);
    let shell = Shell(cluster.get_directory());
    shell.get_text("container create other");
    shell.put_bytes("other/a", b"private");
    shell.get_text("credential create --container storm --output writer.toml");
    let reader_id =
        shell.get_text("credential create --container storm --read-only --expires-in 1d --output reader.toml");
    shell.get_text("credential create --container storm --expires-in 0 --output expired.toml");
    for (name, mode) in
        [("reader.toml", 0o600), ("pool.toml", 0o600), ("server-key.toml", 0o600), ("server-0/data", 0o700)]
    {
        assert_eq!(cluster.get_directory().join(name).metadata().unwrap().permissions().mode() & 0o777, mode, "{name}");
    }

    shell.put_bytes("storm/a --pool writer.toml", b"data");
    shell.get_text("snapshot create storm step-1 --pool writer.toml");
    assert_eq!(shell.get_bytes("get storm/a --snapshot step-1 --pool reader.toml"), b"data");
    shell.get_text("snapshot create storm analysis --expires-in 1h --pool reader.toml");
    shell.get_text("snapshot delete storm analysis --pool reader.toml");
    for line in [
        "put storm/a - --pool reader.toml",
        "snapshot create storm step-2 --pool reader.toml",
        "snapshot delete storm step-1 --pool reader.toml",
        "get other/a --pool writer.toml",
        "status --pool writer.toml",
        "container list --pool writer.toml",
        "container delete storm --pool writer.toml",
        "pool exclude 0 --pool writer.toml",
        "credential create --container storm --output copy.toml --pool reader.toml",
        "credential create --administrator --output copy.toml",
    ] {
        shell.assert_failure(line, "permission denied");
    }
    shell.assert_failure("credential create --container storm --output pool.toml", "would be lost");
    shell.assert_failure("credential revoke pool.toml", "in use");

    shell.get_text(&format!("credential revoke {reader_id}"));
    wait_for_refusal(&shell, "reader.toml", "revoked");
    wait_for_refusal(&shell, "expired.toml", "expired");
    assert_eq!(shell.get_bytes("get storm/a --pool writer.toml"), b"data");
    shell.get_text("credential create --administrator --pool server-key.toml --output new.toml");
    shell.get_text("credential revoke pool.toml --pool new.toml");
    wait_for_refusal(&shell, "writer.toml", "revoked");
}

fn wait_for_refusal(shell: &Shell, pool_file_name: &str, reason: &str) {
    wait_until(&format!("{pool_file_name} is refused as {reason}"), || {
        let output = shell.run_with_input(&format!("get storm/a --pool {pool_file_name}"), &[]);
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(reason)
    });
}

#[test]
fn deletion_on_a_terminal_needs_confirmation() {
    let cluster = start_cluster(5);
    let shell = Shell(cluster.get_directory());
    let run_on_terminal = |line: &str, answer: &str| {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let mut controller = File::from(openpt(flags).unwrap());
        unlockpt(&controller).unwrap();
        let terminal = ioctl_tiocgptpeer(&controller, flags).unwrap();
        controller.write_all(answer.as_bytes()).unwrap();
        shell.build_command(line).stdin(terminal.try_clone().unwrap()).stderr(terminal).status().unwrap().success()
    };
    shell.get_text("snapshot create storm step-1");
    assert!(!run_on_terminal("container delete storm", "\n"));
    assert!(run_on_terminal("snapshot delete storm step-1", "y\n"));
    assert!(run_on_terminal("container delete storm --yes", "n\n"));
    assert_eq!(shell.get_text("container list"), "");
}

#[test]
fn server_survives_running_out_of_file_descriptors() {
    const OPEN_FILE_COUNT_MAX: u64 = 128;
    let cluster = start_cluster(5);
    let shell = Shell(cluster.get_directory());
    let (pid, address) = (cluster.find_pid(0).unwrap().unwrap(), cluster.get_address(0).unwrap());
    let limit = Rlimit { current: Some(OPEN_FILE_COUNT_MAX), maximum: Some(OPEN_FILE_COUNT_MAX) };
    prlimit(Pid::from_raw(pid as i32), Resource::Nofile, limit).unwrap();
    let streams: Vec<_> = (0..OPEN_FILE_COUNT_MAX).map(|_| TcpStream::connect(address).unwrap()).collect();
    wait_until("the server reports EMFILE", || {
        std::fs::read_to_string(cluster.get_log_path(0)).unwrap().contains("cannot accept connections")
    });
    drop(streams);
    assert!(shell.get_status()["servers"][0]["storage"].is_object());
    assert_eq!(cluster.find_pid(0).unwrap(), Some(pid));
}
