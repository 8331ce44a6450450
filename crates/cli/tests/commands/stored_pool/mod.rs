//! Opens pools that releases have stored. A fixture is never written again: a new format version adds another.

mod backup;
mod format_3;
mod format_4;
mod format_6;
mod format_7;
mod transfer;
mod upgrade;

use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use epochstore_checker::FaultLibrary;
use epochstore_client::{ObjectId, Pool, ReadPosition, Selection};
use epochstore_dataset::CheckpointSelector::Latest;
use epochstore_dataset::MemoryLayout::Dense;
use epochstore_dataset::{Attribute, AttributeValue, DataType, Run, VariableDefinition};
use epochstore_local_cluster::{ClusterOptions, LocalCluster};
use epochstore_placement::locate_dkey;
use epochstore_protocol::{DISK_FORMAT_VERSION, INLINE_VALUE_BYTES_MAX};

use crate::common::create_cluster;
use crate::support::Shell;

/// The pool map stores addresses, so a fixture's ports are fixed. They are below those that other tests choose.
const BASE_PORT: u16 = 9310;
const LOCK_PORT: u16 = BASE_PORT - 1;
const LOCK_TIMEOUT: Duration = Duration::from_secs(600);
const GROUP_COUNT: u16 = 12;
/// Directories per server, since format 3.
const TARGET_COUNT: usize = 2;
/// The second write to `storm/log` crosses this chunk boundary, and so two groups.
const CHUNK_BOUNDARY: usize = 16 << 20;
/// This many inline values make a group's index large enough for a failover to link its replicas.
const LARGE_INDEX_VALUE_COUNT: usize = 600;

fn get_fixture_path(version: u16) -> PathBuf {
    // Unlike gzip's window, that of xz spans the replicas on different servers.
    let compression = if version < 3 { "gz" } else { "xz" };
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/pool-format-{version}.tar.{compression}"))
}

/// Keeps concurrent test runs on one host from using the ports at once. The lock is a port too, because runs may differ
/// in their user and temporary directory.
fn lock_ports() -> TcpListener {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match TcpListener::bind((Ipv4Addr::LOCALHOST, LOCK_PORT)) {
            Ok(listener) => return listener,
            Err(error) => {
                assert!(Instant::now() < deadline, "cannot bind port {LOCK_PORT} within {LOCK_TIMEOUT:?}: {error}")
            }
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Returns bytes that depend on their position, but compress well.
fn make_pattern(seed: usize, length: usize) -> Vec<u8> {
    (0..length).map(|index| (seed + index % 251 + index / 4099) as u8).collect()
}

fn make_definition() -> VariableDefinition {
    let dimension_names = vec!["y".into(), "x".into()];
    VariableDefinition {
        dimension_names,
        fill_value: Some(vec![7, 7]),
        ..VariableDefinition::new(DataType::Int16, &[3, 50])
    }
}

fn make_attribute() -> Attribute {
    Attribute { variable: Some("t".into()), name: "units".into(), value: AttributeValue::Text("K".into()) }
}

fn run_tar(directory: &Path, flags: &str, archive: &Path, members: &[&str]) {
    assert!(
        Command::new("tar").current_dir(directory).arg(flags).arg(archive).args(members).status().unwrap().success()
    );
}

#[tokio::test]
#[ignore = "writes the fixture of a new format version"]
async fn write_fixture() {
    let (_lock, archive) = (lock_ports(), get_fixture_path(DISK_FORMAT_VERSION));
    assert!(!archive.exists(), "{} is released and must not change", archive.display());
    let options = ClusterOptions {
        server_count: 6,
        target_count: TARGET_COUNT,
        base_port: Some(BASE_PORT),
        group_count: Some(GROUP_COUNT),
        ..Default::default()
    };
    let cluster = create_cluster(&options);
    let shell = Shell(cluster.get_directory());
    shell.get_text("cluster start --dir .");
    // Since format 6, the images have the gap in the epochs that this restart leaves.
    shell.get_text("cluster stop --dir .");
    shell.get_text("cluster start --dir .");
    format_6::set_weight(&shell, format_6::WEIGHTS[0]);
    shell.get_text("container create storm");
    shell.put_bytes("storm/log", &make_pattern(1, 200_000));
    shell.put_bytes("storm/deleted", b"only in the snapshot");
    shell.get_text("snapshot create storm first");
    let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
    format_3::write_container(&pool, "in-images").await;
    format_4::write_truncated_file(&pool, "in-images").await;
    format_4::write_checkpoints(&pool.create_container("patched", Default::default()).await.unwrap()).await;
    format_3::write_checkpoints(&pool.create_container("streamed", Default::default()).await.unwrap()).await;
    format_6::write_container(&shell, &pool, format_6::CONTAINER_NAMES[0]).await;
    format_6::write_long_stream(&pool).await;
    format_7::write_container(&pool, format_7::CONTAINER_NAMES[0]).await;
    format_6::write_in_maintenance(&shell, format_6::CONTAINER_NAMES[0]);
    format_3::force_service_snapshot(&pool.open_container("storm").await.unwrap()).await;
    format_6::end_maintenance(&shell);
    // A restart moves the writes so far into index checkpoints. The later ones stay in the logs.
    shell.get_text("cluster stop --dir .");
    let _library = FaultLibrary::install(&cluster).unwrap();
    cluster.start(&Default::default()).unwrap();
    format_6::set_weight(&shell, format_6::WEIGHTS[1]);
    format_6::write_in_maintenance(&shell, format_6::CONTAINER_NAMES[1]);
    format_6::end_maintenance(&shell);
    shell.put_bytes("storm/log --offset 100", b"overwritten");
    shell.put_bytes(&format!("storm/log --offset {}", CHUNK_BOUNDARY - 5000), &make_pattern(2, 10_000));
    shell.get_text("array delete storm/deleted");

    format_3::write_container(&pool, "in-logs").await;
    format_4::write_truncated_file(&pool, "in-logs").await;
    format_6::write_container(&shell, &pool, format_6::CONTAINER_NAMES[1]).await;
    format_6::write_unfinished_copy(&pool).await;
    format_7::write_container(&pool, format_7::CONTAINER_NAMES[1]).await;
    let container = pool.open_container("storm").await.unwrap();
    let object = container.open_object(ObjectId(1)).unwrap();
    object.put(b"dkey", b"inline", "small").await.unwrap();
    object.put(b"dkey", b"striped", make_pattern(3, 30_000)).await.unwrap();
    let checkpoint = Run::new(container).begin_checkpoint(100, Latest).await.unwrap();
    let variable = checkpoint.define_variable("t", make_definition()).await.unwrap();
    variable.put(&Selection::new(&[0, 0], &[2, 50]).into(), &make_pattern(4, 200), &Dense).await.unwrap();
    let labels = checkpoint.define_variable("label", VariableDefinition::new(DataType::String, &[])).await.unwrap();
    labels.put_strings(&Selection::new(&[], &[]).into(), &["größer"]).await.unwrap();
    checkpoint.set_attributes(&[make_attribute()]).await.unwrap();
    checkpoint.commit().await.unwrap();

    write_rollback(&shell);
    format_4::write_with_slow_server(&cluster, &pool).await;
    write_linked_replicas(&cluster).await;
    let members = ["--hole-detection=raw", "--exclude=log", "--exclude=pid", "--owner=0", "--group=0", "."];
    run_tar(cluster.get_directory(), "-cSaf", &archive, &members);
}

fn write_rollback(shell: &Shell) {
    shell.get_text("container create restored");
    shell.put_bytes("restored/kept", b"before");
    shell.get_text("snapshot create restored first");
    shell.put_bytes("restored/kept", b"after the snapshot");
    shell.put_bytes("restored/removed", b"after the snapshot");
    shell.get_text("snapshot rollback restored first");
}

/// Leaves link markers and a witness in the logs, with a record after them, and all servers dead.
async fn write_linked_replicas(cluster: &LocalCluster) {
    let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
    let container = pool.create_container("linked", Default::default()).await.unwrap();
    let object = container.open_object(ObjectId(1)).unwrap();
    for index in 0..LARGE_INDEX_VALUE_COUNT {
        object.put(b"dkey", index.to_string().as_bytes(), vec![index as u8; INLINE_VALUE_BYTES_MAX]).await.unwrap();
    }
    let group = locate_dkey(GROUP_COUNT, container.get_id(), object.get_id(), b"dkey");
    let leader = pool.get_session().get_placement().get_layout(group).get_leader().unwrap();
    cluster.kill_server(leader.0 as usize).unwrap();
    object.put(b"dkey", b"last", "after the failover").await.unwrap();
    cluster.kill_servers(0..cluster.get_server_count()).unwrap();
}

struct StopOnDrop<'a>(Shell<'a>);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.run_with_input("cluster stop --dir .", &[]);
    }
}

#[tokio::test]
async fn pool_of_format_1_opens_whole() {
    verify_fixture(1).await;
}

#[tokio::test]
async fn pool_of_format_2_opens_whole() {
    verify_fixture(2).await;
}

#[tokio::test]
async fn pool_of_format_3_opens_whole() {
    verify_fixture(3).await;
}

#[tokio::test]
async fn pool_of_format_4_opens_whole() {
    verify_fixture(4).await;
}

#[tokio::test]
async fn pool_of_format_5_opens_whole() {
    verify_fixture(5).await;
}

#[tokio::test]
async fn pool_of_format_6_opens_whole() {
    verify_fixture(6).await;
}

#[tokio::test]
async fn pool_of_format_7_opens_whole() {
    verify_fixture(7).await;
}

/// Release 3 wrote arrays 0 to 5 on five servers, and the others after an extension to 24, for which it had other layouts.
#[test]
fn extended_pool_of_format_3_opens_whole_and_moves_to_the_current_layouts() {
    let (_lock, directory) = (lock_ports(), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    run_tar(directory.path(), "-xf", &get_fixture_path(3).with_file_name("extended-pool-format-3.tar.xz"), &[]);
    let StopOnDrop(shell) = &StopOnDrop(Shell(directory.path()));
    for command in ["cluster start --dir . --skip 1,14", "cluster start --dir .", "wait --all-up --timeout 120"] {
        shell.get_text(command);
        for index in 0..12 {
            assert!(shell.get_bytes(&format!("get storm/{index}")) == make_pattern(index, 200_000), "after {command}");
        }
    }
    assert_eq!(shell.get_status()["tolerated_failure_count"], 2);
}

async fn verify_fixture(version: u16) {
    let (_lock, directory) = (lock_ports(), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    run_tar(directory.path(), "-xf", &get_fixture_path(version), &[]);
    let StopOnDrop(shell) = &StopOnDrop(Shell(directory.path()));
    // Without two servers, the reads also decode the stored parities.
    for start in ["cluster start --dir . --skip 1,4", "cluster start --dir ."] {
        shell.get_text(start);
        let mut expected = make_pattern(1, 200_000);
        assert!(shell.get_bytes("get storm/log --snapshot first") == expected);
        assert_eq!(shell.get_text("get storm/deleted --snapshot first"), "only in the snapshot");
        shell.assert_failure("get storm/deleted", "not found");
        expected[100..111].copy_from_slice(b"overwritten");
        expected.resize(CHUNK_BOUNDARY - 5000, 0);
        expected.extend(make_pattern(2, 10_000));
        assert!(shell.get_bytes("get storm/log") == expected);
        verify_values_and_checkpoint(&directory.path().join("pool.toml")).await;
        if version >= 2 {
            assert_eq!(shell.get_text("get restored/kept"), "before");
            shell.assert_failure("get restored/removed", "not found");
            verify_linked_replicas(&directory.path().join("pool.toml")).await;
        }
        if version >= 3 {
            let pool = Pool::connect(directory.path().join("pool.toml")).await.unwrap();
            format_3::verify_container(&pool, "in-images").await;
            format_3::verify_container(&pool, "in-logs").await;
            format_3::verify_checkpoints(&pool.open_container("streamed").await.unwrap()).await;
        }
        if version >= 4 {
            let pool = Pool::connect(directory.path().join("pool.toml")).await.unwrap();
            format_4::verify_truncated_file(&pool, "in-images").await;
            format_4::verify_truncated_file(&pool, "in-logs").await;
            format_4::verify_checkpoints(&pool.open_container("patched").await.unwrap()).await;
            format_4::verify_substituted_array(&pool).await;
        }
        if version >= 6 {
            format_6::verify_weights(shell);
            for name in format_6::CONTAINER_NAMES {
                format_6::verify_container(shell, name).await;
                format_6::verify_three_parities(shell, name);
            }
            format_6::verify_long_stream(&Pool::connect(directory.path().join("pool.toml")).await.unwrap()).await;
        }
        if version >= 7 {
            let pool = Pool::connect(directory.path().join("pool.toml")).await.unwrap();
            for name in format_7::CONTAINER_NAMES {
                format_7::verify_container(&pool, name).await;
            }
        }
    }
    let pool = Pool::connect(directory.path().join("pool.toml")).await.unwrap();
    if version >= 6 {
        format_6::continue_jobs(&pool).await;
    }
    for (name, first_version) in [("storm", 1), ("streamed", 3), ("patched", 4), ("copying", 6)] {
        if version >= first_version {
            transfer::verify_transfers(pool.open_container(name).await.unwrap()).await;
        }
    }
    let narrow_name = format_7::CONTAINER_NAMES[0];
    for (name, first_version) in [("storm", 1), ("in-images", 3), ("streamed", 3), ("patched", 4), (narrow_name, 7)] {
        if version >= first_version {
            backup::verify_backup(pool.open_container(name).await.unwrap()).await;
        }
    }
    shell.put_bytes("storm/new", b"still writable");
    assert_eq!(shell.get_text("get storm/new"), "still writable");
}

async fn verify_linked_replicas(pool_path: &Path) {
    let container = Pool::connect(pool_path).await.unwrap().open_container("linked").await.unwrap();
    let mut expected: Vec<_> = (0..LARGE_INDEX_VALUE_COUNT)
        .map(|index| (index.to_string(), vec![index as u8; INLINE_VALUE_BYTES_MAX]))
        .collect();
    expected.push(("last".into(), b"after the failover".to_vec()));
    let keys: Vec<_> = expected.iter().map(|(akey, _)| ("dkey", akey)).collect();
    let values =
        container.open_object(ObjectId(1)).unwrap().get_many(&keys, &ReadPosition::Latest).await.unwrap().value;
    assert!(values.into_iter().map(|value| value.unwrap().value).eq(expected.iter().map(|(_, value)| &value[..])));
}

async fn verify_values_and_checkpoint(pool_path: &Path) {
    let container = Pool::connect(pool_path).await.unwrap().open_container("storm").await.unwrap();
    let keys = [("dkey", "inline"), ("dkey", "striped")];
    let values =
        container.open_object(ObjectId(1)).unwrap().get_many(&keys, &ReadPosition::Latest).await.unwrap().value;
    let values: Vec<_> = values.into_iter().map(|value| value.unwrap().value.to_vec()).collect();
    assert!(values == [b"small".to_vec(), make_pattern(3, 30_000)]);

    let run = Run::new(container);
    let expected_bytes = make_definition().compute_size_bytes() + u64::from(DataType::String.get_element_bytes());
    assert_eq!(run.list_checkpoints_with_sizes().await.unwrap()[0].size_bytes, Some(expected_bytes));
    let checkpoint = run.open_checkpoint(Latest).await.unwrap();
    let variables = checkpoint.list_variables().await.unwrap();
    assert_eq!((checkpoint.get_step(), variables[0].get_definition()), (100, &make_definition()));
    let mut elements = vec![0; 300];
    variables[0].get(&make_definition().select_all().into(), &mut elements, &Dense).await.unwrap();
    assert_eq!(elements, [make_pattern(4, 200), vec![7; 100]].concat());
    assert_eq!(variables[1].get_strings(&Selection::new(&[], &[]).into()).await.unwrap(), ["größer"]);
    assert_eq!(checkpoint.list_attributes().await.unwrap(), [make_attribute()]);
    checkpoint.close().await;
}
