//! Credentials, file modes, confirmations and connection limits.

use std::fs::File;
use std::io::Write;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;

use epochstore_client::{Pool, PoolFile};
use epochstore_dataset::Run;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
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
        "container set-quota storm none --pool writer.toml",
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

#[tokio::test]
async fn credentials_are_listed_and_each_deletion_is_logged_with_its_credential() {
    let cluster = start_cluster(5);
    let shell = Shell(cluster.get_directory());
    let create_credential = |options: &str| shell.get_text(&format!("credential create {options}")).trim().to_owned();
    let first = PoolFile::load(&cluster.get_pool_path()).unwrap().credential.claims.id;
    let writer = create_credential("--container storm --label ocean --output writer.toml");
    let reader = create_credential("--container storm --read-only --expires-in 0 --output reader.toml");
    let second = create_credential("--administrator --label operations --pool server-key.toml --output second.toml");
    shell.assert_failure("credential list --pool writer.toml", "permission denied");
    let long_label = "x".repeat(101);
    shell.assert_failure(&format!("credential create --container storm --output x --label {long_label}"), "101 bytes");
    wait_for_refusal(&shell, "reader.toml", "expired");
    let assert_listing = |states: [&str; 3]| {
        let listing = shell.get_text("credential list --pool second.toml");
        let expected_rows = [
            format!("{first} {} administrator - - - ", states[0]),
            format!("{writer} {} ocean {first} ", states[1]),
            format!("{reader} {} - {first} ", states[2]),
            format!("{second} valid administrator - operations - "),
        ];
        assert_eq!(listing.lines().count(), 1 + expected_rows.len(), "{listing}");
        for (row, expected) in listing.lines().skip(1).zip(expected_rows) {
            assert!(Vec::from_iter(row.split_whitespace()).join(" ").starts_with(&expected), "{expected}\n{listing}");
        }
    };
    assert_listing(["valid", "valid read-write storm", "expired read-only storm"]);

    let pool = Pool::connect(cluster.get_directory().join("writer.toml")).await.unwrap();
    let run = Run::new(pool.open_container("storm").await.unwrap());
    let checkpoint = run.begin_checkpoint(1, epochstore_dataset::CheckpointBase::Position).await.unwrap();
    let name = checkpoint.commit().await.unwrap().snapshot.unwrap().name;
    shell.get_text("checkpoint describe storm");
    shell.get_text("checkpoint delete storm --step 1 --pool writer.toml");
    shell.get_text("snapshot create storm daily");
    shell.get_text("snapshot delete storm daily");
    shell.assert_failure("snapshot delete storm daily", "daily");
    shell.get_text("container delete storm");
    assert_listing(["valid", "container deleted read-write -", "expired read-only -"]);
    for _ in 0..2 {
        shell.get_text("credential revoke pool.toml --pool second.toml");
    }
    let expected_records = [
        format!("format_pool subject=5 servers, 10 groups credential={first}"),
        format!("create_administrator_credential subject={first} credential={first}"),
        format!("create_container container=storm credential={first}"),
        format!("create_read_write_credential container=storm subject={writer} credential={first}"),
        format!("create_read_only_credential container=storm subject={reader} credential={first}"),
        format!("create_administrator_credential subject={second} credential=server-key"),
        format!("delete_checkpoint container=storm subject={name} credential={writer} label=ocean"),
        format!("create_snapshot container=storm subject=daily credential={first}"),
        format!("delete_snapshot container=storm subject=daily credential={first}"),
        format!("delete_container container=storm credential={first}"),
        format!("revoke_credential subject={first} credential={second} label=operations"),
    ];
    for server_index in 0..5 {
        let read_log = || std::fs::read_to_string(cluster.get_log_path(server_index)).unwrap().replace('"', "");
        wait_until("the voter has logged the revocation", || read_log().contains("revoke_credential"));
        let log = read_log();
        let records = log
            .lines()
            .filter_map(|line| line.split_once("audit action=")?.1.split(" address=127.0.0.1 log_index=").next());
        assert_eq!(Vec::from_iter(records), expected_records);
    }
    shell.get_text("cluster stop --dir .");
    std::fs::copy(cluster.get_directory().join("second.toml"), cluster.get_pool_path()).unwrap();
    shell.get_text("cluster start --dir .");
    assert_listing(["revoked", "revoked read-write -", "revoked read-only -"]);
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

#[tokio::test(flavor = "multi_thread")]
async fn writes_wait_for_a_descriptor_instead_of_failing_the_devices() {
    let cluster = start_cluster(5);
    let pool = epochstore_client::Pool::connect(cluster.get_pool_path()).await.unwrap();
    let array = pool.open_container("storm").await.unwrap().open_or_create_byte_array("field").await.unwrap();
    // This opens every connection, and the second write needs new segments.
    let data = crate::common::generate_bytes(1, 48 << 20);
    array.write_bytes(0, data[..1 << 20].to_vec()).await.unwrap();
    let pids = Vec::from_iter((0..5).map(|server| cluster.find_pid(server).unwrap()));
    let set_limits = |current| {
        let limit = Rlimit { current, ..getrlimit(Resource::Nofile) };
        for pid in pids.iter().flatten() {
            prlimit(Pid::from_raw(*pid as i32), Resource::Nofile, limit).unwrap();
        }
    };
    set_limits(Some(0));
    let restore_limits = async {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        set_limits(getrlimit(Resource::Nofile).maximum);
    };
    tokio::join!(array.write_bytes(0, data.clone()), restore_limits).0.unwrap();
    assert!(Shell(cluster.get_directory()).get_bytes("get storm/field") == data);
    assert_eq!(Vec::from_iter((0..5).map(|server| cluster.find_pid(server).unwrap())), pids);
}
