//! Aborts the commits that have ended without a verdict, so that none takes effect afterwards.

use epochstore_protocol::{CommitId, ContainerId, Error, GroupId, GroupRequest, Request, Result};
use futures::future::try_join_all;
use parking_lot::Mutex;

use super::commit::is_final_refusal;
use crate::Session;
use crate::retry::Retrier;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct UnknownCommit {
    pub container: ContainerId,
    pub coordinator: GroupId,
    pub id: CommitId,
}

/// `None` unless [`Session::track_unknown_commits`] has been called.
#[derive(Default)]
pub(crate) struct UnknownCommits(Mutex<Option<Vec<UnknownCommit>>>);

/// Tracks its `commit` when it is dropped, which includes the cancellation of the write.
pub(super) struct SentCommit<'a> {
    pub unknown_commits: &'a UnknownCommits,
    pub commit: Option<UnknownCommit>,
}

impl Drop for SentCommit<'_> {
    fn drop(&mut self) {
        if let Some(commit) = self.commit {
            self.unknown_commits.0.lock().iter_mut().for_each(|commits| commits.push(commit));
        }
    }
}

impl Session {
    /// Keeps the id of each later write that is cancelled or fails with [`Error::OutcomeUnknown`], for
    /// [`Self::fence_unknown_commits`].
    pub fn track_unknown_commits(&self) {
        self.shared.unknown_commits.0.lock().get_or_insert_default();
    }

    /// Returns once each tracked write that has failed so far is either applied, or can never be.
    pub async fn fence_unknown_commits(&self) -> Result<()> {
        let commits = self.shared.unknown_commits.0.lock().clone().unwrap_or_default();
        try_join_all(commits.into_iter().map(|commit| self.abort_commit(commit))).await.map(drop)
    }

    async fn abort_commit(&self, commit: UnknownCommit) -> Result<()> {
        let UnknownCommit { container, coordinator: group, id } = commit;
        let mut retrier = Retrier::new(self, "the abort of a commit");
        loop {
            let placement = self.get_placement();
            let map_version = placement.get_map().version;
            let mut request = Request::Group { map_version, group, request: GroupRequest::Abort { container, id } };
            match self.request_verdict(&mut retrier, &placement, &mut request).await? {
                Ok(_) | Err(Error::Aborted | Error::Expired { .. }) => break,
                Err(error) if is_final_refusal(&error) => break,
                Err(error) => retrier.back_off(map_version, error).await?,
            }
        }
        self.shared.unknown_commits.0.lock().iter_mut().for_each(|commits| commits.retain(|&other| other != commit));
        Ok(())
    }
}
