//! Refuses an update that a paused or slow server delivers after its client has repeated it through another server.
//!
//! The client may have made later updates by then, which the late copy would undo.

use std::collections::VecDeque;

use epochstore_protocol::{Error, Result, UpdateAttempt};
use serde::{Deserialize, Serialize};

/// Upper bound of the remembered calls.
const CALL_COUNT_MAX: usize = 65_536;

/// The part of an [`UpdateAttempt`] that logs and snapshots store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LoggedAttempt {
    pub call: u64,
    pub index: u32,
}

impl From<UpdateAttempt> for LoggedAttempt {
    fn from(UpdateAttempt { call, index, .. }: UpdateAttempt) -> Self {
        Self { call, index }
    }
}

/// The last attempt of each call that had several, oldest first. Other calls take no entry, so they evict none.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct AttemptTable(VecDeque<LoggedAttempt>);

impl AttemptTable {
    /// Fails if a later attempt of the same call has begun.
    pub fn begin_attempt(&mut self, attempt: LoggedAttempt) -> Result<()> {
        match self.0.iter_mut().rfind(|last| last.call == attempt.call) {
            Some(last) if last.index > attempt.index => {
                let message = format!("attempt {} of an update arrived after attempt {}", attempt.index, last.index);
                return Err(Error::ConditionFailed(message));
            }
            Some(last) => *last = attempt,
            None if attempt.index == 0 => {}
            None => {
                self.0.push_back(attempt);
                self.0.drain(..self.0.len().saturating_sub(CALL_COUNT_MAX));
            }
        }
        Ok(())
    }
}
