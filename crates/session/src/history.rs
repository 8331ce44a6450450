//! What handshakes have reported about the pool's history.

use crate::Session;

impl Session {
    /// Returns a value that has changed by the first reply after a start of the whole pool, and so after any restore.
    pub fn get_cold_start_branch(&self) -> Option<u64> {
        self.shared.control_connector.get_history_stamp()?.cold_start_branch
    }
}
