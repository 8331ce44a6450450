//! A snapshot has one epoch, and it exists and pins that epoch from its creation until its deletion.

use std::collections::BTreeMap;

use epochstore_client::{Epoch, Error, ReadPosition};

use super::violations::Violations;
use crate::history::{Action, Operation, Outcome, Promise, Timestamp};

/// What the history says about one snapshot name. Names are never reused. A time is `MAX` if the event did not occur.
struct Lifetime {
    /// The first epoch that was reported for it.
    epoch: Option<Epoch>,
    /// When its creation was acknowledged, or an operation that saw it ended.
    known_time: Timestamp,
    deletion_start_time: Timestamp,
    deletion_end_time: Timestamp,
}

impl Lifetime {
    const UNKNOWN: Self = Self {
        epoch: None,
        known_time: Timestamp::MAX,
        deletion_start_time: Timestamp::MAX,
        deletion_end_time: Timestamp::MAX,
    };

    fn exists_throughout(&self, operation: &Operation) -> bool {
        self.known_time < operation.start_time && operation.end_time < self.deletion_start_time
    }
}

pub(super) fn verify_snapshots(operations: &[Operation], violations: &mut Violations) {
    let mut lifetimes = BTreeMap::<&str, Lifetime>::new();
    for operation in operations {
        for (name, epoch) in list_seen_snapshots(operation) {
            let lifetime = lifetimes.entry(name).or_insert(Lifetime::UNKNOWN);
            lifetime.known_time = lifetime.known_time.min(operation.end_time);
            let first_epoch = *lifetime.epoch.get_or_insert(epoch);
            if first_epoch != epoch {
                violations.add_violation(Promise::P2, format!("{operation}: {name:?} also has epoch {first_epoch}"));
            }
        }
        if let Action::DeleteSnapshot(name) = &operation.action {
            let lifetime = lifetimes.entry(name).or_insert(Lifetime::UNKNOWN);
            lifetime.deletion_start_time = lifetime.deletion_start_time.min(operation.start_time);
            if operation.outcome == Outcome::Deleted {
                lifetime.deletion_end_time = lifetime.deletion_end_time.min(operation.end_time);
            }
        }
    }
    for operation in operations {
        let mut seen_names = list_seen_snapshots(operation).into_iter().map(|(name, _)| name);
        if let Some(name) = seen_names.find(|name| lifetimes[name].deletion_end_time < operation.start_time) {
            violations.add_violation(Promise::P1, format!("{operation} saw {name:?} after its deletion"));
        }
        if let Some((promise, name)) = find_missing_snapshot(operation, &lifetimes) {
            violations.add_violation(promise, format!("{operation} missed {name:?}, which nobody had deleted"));
        }
    }
}

fn list_seen_snapshots(operation: &Operation) -> Vec<(&str, Epoch)> {
    match (&operation.action, &operation.outcome) {
        (Action::CreateSnapshot(name), Outcome::Committed(epoch))
        | (Action::Read(_, ReadPosition::Snapshot(name)), Outcome::Read(epoch, _)) => vec![(name, *epoch)],
        (_, Outcome::Listed(snapshots)) => snapshots.iter().map(|(name, epoch)| (name.as_str(), *epoch)).collect(),
        _ => Vec::new(),
    }
}

fn find_missing_snapshot<'a>(
    operation: &Operation,
    lifetimes: &BTreeMap<&'a str, Lifetime>,
) -> Option<(Promise, &'a str)> {
    let find_existing = |promise, is_missed: &dyn Fn(&str, &Lifetime) -> bool| {
        let mut existing = lifetimes.iter().filter(|(_, lifetime)| lifetime.exists_throughout(operation));
        existing.find(|(name, lifetime)| is_missed(name, lifetime)).map(|(name, _)| (promise, *name))
    };
    match (&operation.action, &operation.outcome) {
        (_, Outcome::Listed(listed)) => find_existing(Promise::P1, &|name, _| listed.iter().all(|item| item.0 != name)),
        (Action::Read(_, ReadPosition::Snapshot(requested)), Outcome::Failed(Error::NotFound(_))) => {
            find_existing(Promise::P1, &|name, _| name == requested)
        }
        (_, Outcome::Failed(Error::EpochReclaimed { epoch, .. })) => {
            find_existing(Promise::P2, &|_, lifetime| lifetime.epoch == Some(*epoch))
        }
        _ => None,
    }
}
