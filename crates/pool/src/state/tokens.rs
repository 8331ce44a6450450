//! The results of recent updates by retry token, so that a repeated request returns its first result.

use std::collections::{BTreeMap, VecDeque};

use epochstore_protocol::{ContainerId, PoolReply, PoolRequest, RequestToken, Result};
use serde::{Deserialize, Serialize};

/// Upper bound of the remembered results. The oldest is dropped first.
pub(super) const TOKEN_COUNT_MAX: usize = 8192;

/// A token with its scope, so that a credential for one container cannot read the results of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum TokenKey {
    CreateContainer(RequestToken),
    RecordSnapshot(ContainerId, RequestToken),
    DeleteSnapshot(ContainerId, RequestToken),
}

impl TokenKey {
    /// Returns `None` for the requests that are idempotent by themselves.
    pub fn from_request(request: &PoolRequest) -> Option<Self> {
        match *request {
            PoolRequest::CreateContainer { token, .. } => Some(Self::CreateContainer(token)),
            PoolRequest::RecordSnapshot { container, token, .. } => Some(Self::RecordSnapshot(container, token)),
            PoolRequest::DeleteSnapshot { container, token, .. } => Some(Self::DeleteSnapshot(container, token)),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct TokenTable {
    results: BTreeMap<TokenKey, Result<PoolReply>>,
    insertion_order: VecDeque<TokenKey>,
}

impl TokenTable {
    pub fn get_result(&self, key: TokenKey) -> Option<&Result<PoolReply>> {
        self.results.get(&key)
    }

    pub fn insert_result(&mut self, key: TokenKey, result: Result<PoolReply>) {
        if self.insertion_order.len() >= TOKEN_COUNT_MAX
            && let Some(oldest) = self.insertion_order.pop_front()
        {
            self.results.remove(&oldest);
        }
        self.results.insert(key, result);
        self.insertion_order.push_back(key);
    }
}
