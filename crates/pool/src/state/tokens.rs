//! The results of recent updates by retry token, so that a repeated request returns its first result.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use epochstore_protocol::{ContainerId, CredentialId, PoolReply, PoolRequest, RequestToken, Result};
use serde::{Deserialize, Serialize};

use super::Caller;

/// Upper bound of the remembered results.
pub(super) const TOKEN_COUNT_MAX: usize = 8192;

/// A token with its scope, so that a credential for one container cannot read the results of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum TokenKey {
    CreateContainer(RequestToken),
    RecordSnapshot(ContainerId, RequestToken),
    DeleteSnapshot(ContainerId, RequestToken),
    /// Replaces the two above since disk format 3.
    ChangeSnapshot {
        credential: CredentialId,
        container: ContainerId,
        token: RequestToken,
        is_deletion: bool,
    },
}

impl TokenKey {
    /// Returns `None` for the requests that are idempotent by themselves.
    pub fn from_request(caller: Option<Caller>, request: &PoolRequest) -> Option<Self> {
        let (container, token, is_deletion) = match *request {
            PoolRequest::CreateContainer { token, .. } => return Some(Self::CreateContainer(token)),
            PoolRequest::RecordSnapshot { container, token, .. }
            | PoolRequest::CreateCandidate { container, token, .. }
            | PoolRequest::RecordCandidate { container, token, .. }
            | PoolRequest::PromotePinnedCandidate { container, token, .. }
            | PoolRequest::PromoteCandidate { container, token, .. } => (container, token, false),
            PoolRequest::DeleteSnapshot { container, token, .. }
            | PoolRequest::ChangeCheckpoint { container, token, .. } => (container, token, true),
            _ => return None,
        };
        Some(match caller {
            Some(Caller { credential, .. }) => Self::ChangeSnapshot { credential, container, token, is_deletion },
            None if is_deletion => Self::DeleteSnapshot(container, token),
            None => Self::RecordSnapshot(container, token),
        })
    }

    fn get_credential(self) -> Option<CredentialId> {
        match self {
            Self::ChangeSnapshot { credential, .. } => Some(credential),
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
            && let Some(oldest) = self.insertion_order.remove(self.choose_eviction())
        {
            self.results.remove(&oldest);
        }
        assert!(self.results.insert(key, result).is_none(), "the request of {key:?} was executed twice");
        self.insertion_order.push_back(key);
    }

    /// Returns the index of the oldest result of the credential that has most, so that none can evict another's few.
    fn choose_eviction(&self) -> usize {
        let (mut shares, mut index) = (BTreeMap::new(), 0);
        let slices = <[_; 2]>::from(self.insertion_order.as_slices());
        for run in
            slices.iter().flat_map(|keys| keys.chunk_by(|left, right| left.get_credential() == right.get_credential()))
        {
            shares.entry(run[0].get_credential()).or_insert((0, Reverse(index))).0 += run.len();
            index += run.len();
        }
        shares.into_values().max().map_or(0, |(_, Reverse(oldest_index))| oldest_index)
    }
}
