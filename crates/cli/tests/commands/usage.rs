//! Errors that need no pool.

use epochstore_protocol::{DISK_FORMAT_VERSION, WIRE_FORMAT_VERSION};

use crate::support::Shell;

#[test]
fn invalid_arguments_are_named() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("typo.toml"), "key_fil = 'key.toml'").unwrap();
    for (line, expected) in [
        ("status", "pool file pool.toml"),
        ("status --pool typo.toml", "unknown field `key_fil`"),
        ("server --config typo.toml", "unknown field `key_fil`"),
        ("server", "--config FILE"),
        ("server --key-file key.toml", "directories must list"),
        ("cluster start --dir new --servers 4", "server_count must be from 5"),
        ("cluster start --dir new --base-port 65530", "base_port=65530"),
        ("cluster stop --dir new", "not found"),
        ("pool create --output new localhost:1", "at least 5 servers"),
        ("pool create --output new localhost,localhost,localhost,localhost,localhost", "twice"),
        ("get storm", "CONTAINER/ARRAY"),
        ("get storm/a --length 5parsecs", "expected a size"),
        ("get storm/a --snapshot s --epoch 1", "cannot be used with"),
        ("container create storm --redundancy 16+3", "K+3 with K from 1 to 15"),
        ("container create storm --redundancy 14+4", "two or three parities"),
        ("wait --timeout soon", "expected seconds"),
        ("credential revoke 12", "16 hexadecimal digits"),
    ] {
        Shell(directory.path()).assert_failure(line, expected);
    }
    assert!(!directory.path().join("new").exists());
}

#[test]
fn version_names_both_formats() {
    let directory = tempfile::tempdir().unwrap();
    let actual = Shell(directory.path()).get_text("--version");
    let version = env!("CARGO_PKG_VERSION");
    let release = [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR")].map(|part| part.parse().unwrap());
    assert!(release >= [0, WIRE_FORMAT_VERSION.max(DISK_FORMAT_VERSION)], "a new format needs a new package version");
    let expected =
        format!("epochstore {version} (wire format {WIRE_FORMAT_VERSION}, disk format {DISK_FORMAT_VERSION})");
    assert_eq!(actual.trim_end(), expected);
}
