//! Records where a voter's log ended when its process was stopped cleanly. See `journal/bugs/recovery/sequential-stop.md`.
//!
//! The record needs no deletion: it counts only while the log still ends there.

use epochstore_protocol::Result;

use super::log_store::LogStore;
use super::{LogId, VoterId};
use crate::directory::NodeDirectory;
use crate::files::{encode_file, read_records};

const FILE_NAME: &str = "clean-stop";

/// A voter, and the last entry of its log.
pub(super) type LogEnd = (VoterId, Option<LogId>);

pub(super) fn get_log_end(store: &LogStore) -> LogEnd {
    (store.get_id(), store.get_last_log_id())
}

/// A record that cannot be read counts as absent.
pub(super) fn load_record(directory: &NodeDirectory) -> Option<LogEnd> {
    read_records(&directory.get_path().join(FILE_NAME)).ok()?.pop()
}

pub(super) async fn store_record(directory: &NodeDirectory, log_end: LogEnd) -> Result<()> {
    directory.replace_file(FILE_NAME, |_| encode_file(&log_end)).await
}
