//! `put`, `get`, arrays, snapshots and containers.

use std::io::Read;

use crate::common::generate_bytes;
use crate::support::{Shell, start_cluster};

#[test]
fn reads_see_the_latest_state_an_epoch_or_a_snapshot() {
    let cluster = start_cluster(6);
    let shell = Shell(cluster.get_directory());
    shell.get_text("container create model --redundancy 3x --history-window 3600");
    let first_epoch = shell.put_bytes("model/run/é", b"aaaaaa");
    let snapshot_epoch: u64 = shell.get_text("snapshot create model step-1").trim().parse().unwrap();
    let second_epoch = shell.put_bytes("model/run/é --offset 4", b"bbbb");
    assert!(first_epoch <= snapshot_epoch && snapshot_epoch < second_epoch);

    assert_eq!(shell.get_bytes("get model/run/é"), b"aaaabbbb");
    assert_eq!(shell.get_bytes("get model/run/é --offset 6 --length 4"), b"bb\0\0");
    assert_eq!(shell.get_bytes("get model/run/é --offset 1k"), b"");
    assert_eq!(shell.get_bytes("get model/run/é --length 0"), b"");
    assert_eq!(shell.get_bytes(&format!("get model/run/é --epoch {first_epoch}")), b"aaaaaa");
    shell.put_bytes("model/sparse --offset 2TiB", b"x");
    assert_eq!(shell.get_bytes(&format!("get model/sparse --offset {}", (2_u64 << 40) - 2)), b"\0\0x");
    let empty_epoch = shell.put_bytes("model/empty", b"");
    assert_eq!(shell.get_bytes(&format!("get model/empty --epoch {empty_epoch}")), b"");
    let listing = shell.get_text("array list model --prefix run");
    assert_eq!(listing.lines().nth(1).unwrap().split_whitespace().collect::<Vec<_>>(), ["run/é", "8", "1"]);

    shell.get_text("array delete model/run/é");
    shell.assert_failure("get model/run/é", "not found");
    assert_eq!(shell.get_bytes("get model/run/é --snapshot step-1"), b"aaaaaa");
    assert!(shell.get_text("snapshot list model").contains(&format!("step-1  {snapshot_epoch}")));
    shell.get_text("snapshot delete model step-1");
    assert_eq!(shell.get_text("snapshot list model"), "");
    shell.get_text("container delete model");
    assert!(!shell.get_text("container list").contains("model"));
}

#[test]
fn long_get_keeps_its_epoch_while_the_array_is_overwritten() {
    let cluster = start_cluster(6);
    let shell = Shell(cluster.get_directory());
    shell.get_text("container create model --history-window 0");
    let (offset, data) = ((70 << 20) + 3, generate_bytes(1, (65 << 20) + 5));
    shell.put_bytes(&format!("model/large --offset {offset}"), &data);

    let mut reader = shell.build_command("get model/large").spawn().unwrap();
    let mut actual = vec![0; 1];
    reader.stdout.as_mut().unwrap().read_exact(&mut actual).unwrap();
    shell.put_bytes("model/large --offset 134MiB", &generate_bytes(2, 2 << 20));
    shell.get_text("wait --timeout 60");
    reader.stdout.as_mut().unwrap().read_to_end(&mut actual).unwrap();
    assert!(reader.wait().unwrap().success());
    assert!(actual[..offset].iter().all(|&byte| byte == 0) && actual[offset..] == data);

    let mut reader = shell.build_command("get model/large").spawn().unwrap();
    drop(reader.stdout.take());
    let output = reader.wait_with_output().unwrap();
    assert_eq!((output.status.code(), &output.stderr[..]), (Some(141), &b""[..]));
    assert_eq!(shell.get_text("snapshot list model"), "");
}

#[test]
fn bad_input_is_named_and_changes_nothing() {
    let cluster = start_cluster(5);
    let shell = Shell(cluster.get_directory());
    shell.put_bytes("storm/a", b"data");
    shell.get_text("snapshot create storm step-1");
    for (line, expected) in [
        ("container create storm", "already exists"),
        ("container create a/b", "slash"),
        ("container delete absent", "absent"),
        ("snapshot create storm step-1", "already exists"),
        ("snapshot delete storm absent", "absent"),
        ("array delete storm/absent", "absent"),
        ("put absent/a -", "absent"),
        ("put storm/b absent-file", "absent-file"),
        ("put storm/b server-0", "Is a directory"),
        ("put storm/a - --offset 18446744073709551614", "exceeds"),
        ("get storm/b", "not found"),
        ("get storm/a --snapshot absent", "absent"),
        ("get storm/a --epoch 18446744073709551615", "future"),
        ("get storm/a --offset 18446744073709551615 --length 2", "exceeds"),
        ("pool drain 99", "no server \"99\""),
        ("cluster start --dir . --servers 6", "--servers differs"),
        ("cluster start --dir . --skip 5", "server index 5"),
    ] {
        shell.assert_failure(line, expected);
    }
    assert_eq!(shell.get_bytes("get storm/a"), b"data");
    assert_eq!(shell.get_status()["servers_up"], 5);
}
