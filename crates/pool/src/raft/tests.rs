//! Tests the Raft log store, with openraft's conformance suite, and the rule for restarted voters.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochstore_protocol::PoolId;
use openraft::entry::RaftEntry;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{RaftLogReader, StorageError};
use tempfile::TempDir;

use super::log_store::LogStore;
use super::recovery::{Answers, Coverage, VoterStatus, assess_coverage};
use super::*;
use crate::directory::NodeDirectory;
use crate::view::{Publication, View};

struct TemporaryStoreBuilder;

impl StoreBuilder<Types, LogStore, StateMachine, TempDir> for TemporaryStoreBuilder {
    async fn build(&self) -> Result<(TempDir, LogStore, StateMachine), StorageError<Types>> {
        let directory = tempfile::tempdir().unwrap();
        let store = LogStore::create(&NodeDirectory::open(directory.path(), 0).unwrap(), 1).unwrap();
        store.rewrite_file(None).await.unwrap();
        let machine = StateMachine::new(PoolId(1), store.clone(), Arc::new(View::new(Publication::default())));
        Ok((directory, store, machine.unwrap()))
    }
}

fn make_log_id(term: u64, index: u64) -> LogId {
    LogId::new(Vote::new(term, 1).leader_id, index)
}

// The paused clock skips the suite's sleeps.
#[tokio::test(start_paused = true)]
async fn store_passes_the_openraft_conformance_suite() {
    Suite::test_all(TemporaryStoreBuilder).await.unwrap();
}

#[tokio::test]
async fn store_recovers_its_changes_in_order() {
    let (directory, mut store, _) = TemporaryStoreBuilder.build().await.unwrap();
    store.blocking_append((0..30_000).map(|index| Entry::new_blank(make_log_id(1, index)))).await.unwrap();
    store.purge(make_log_id(1, 29_995)).await.unwrap();
    store.truncate_after(Some(make_log_id(1, 29_997))).await.unwrap();
    store.save_vote(&Vote::new(2, 1)).await.unwrap();
    store.blocking_append([Entry::new_blank(make_log_id(2, 29_998))]).await.unwrap();

    let mut store = LogStore::load(&NodeDirectory::open(directory.path(), 0).unwrap()).unwrap().unwrap();
    let log_ids: Vec<_> = store.try_get_log_entries(..).await.unwrap().iter().map(|entry| entry.log_id).collect();
    assert_eq!(log_ids, [make_log_id(1, 29_996), make_log_id(1, 29_997), make_log_id(2, 29_998)]);
    assert_eq!((store.get_id(), store.get_vote()), (1, Some(Vote::new(2, 1))));
}

#[test]
fn restarted_voter_needs_all_voters_or_a_current_majority() {
    let hosts: BTreeMap<_, _> = (0..5).map(|id| (id, VoterHost::default())).collect();
    let membership = openraft::Membership::new(vec![BTreeSet::from_iter(0..5)], hosts).unwrap();
    let membership = Membership::new(None, membership);
    // One letter per voter, from this one: restarted, current, behind its required log, empty disk, or no answer.
    let cases = [
        ("rrrrr", Coverage::Complete),
        ("rrree", Coverage::Complete),
        ("rccc-", Coverage::RunningQuorum),
        ("rccb-", Coverage::Majority),
        ("rcc--", Coverage::Majority),
        ("rrrr-", Coverage::Majority),
        ("rree-", Coverage::Insufficient),
        ("rceee", Coverage::Insufficient),
    ];
    for (letters, expected) in cases {
        let make_answer = |(id, letter)| {
            let (is_running, has_required_log) = (matches!(letter, 'c' | 'b'), letter != 'b');
            (id, (letter != 'e').then(|| VoterStatus { is_running, has_required_log, ..VoterStatus::default() }))
        };
        let answers: Answers =
            (0..).zip(letters.chars()).filter(|(_, letter)| *letter != '-').map(make_answer).collect();
        assert_eq!(assess_coverage(0, &membership, &answers), expected, "{letters}");
    }
}
