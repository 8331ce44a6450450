//! Known-good and known-bad histories.

use epochstore_client::{Epoch, Error, ReadPosition};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::verify_history;
use crate::dataset::{Dataset, Region};
use crate::fault_kind::FaultKind;
use crate::history::Content::{Empty, Invalid};
use crate::history::Promise::*;
use crate::history::{
    Action, Content, Fault, History, INSPECTOR_CLIENT, NANOSECONDS_PER_SECOND, Operation, OperationId, Outcome, Promise,
};
use crate::payload::collect_runs;

/// Builds a history in which each operation takes one second, and starts after the previous one.
struct Builder {
    history: History,
    client: u32,
    seconds: u64,
}

fn select_cells(start: u32, count: u32) -> Region {
    Region { dataset: Dataset::Hot, start: [0, 0, start], count: [1, 1, count] }
}

fn commit_at(epoch: u64) -> Outcome {
    Outcome::Committed(Epoch(epoch))
}

fn read_at(epoch: u64) -> ReadPosition {
    ReadPosition::Epoch(Epoch(epoch))
}

impl Builder {
    fn new() -> Self {
        Self { history: History::new(0, String::new(), false), client: 1, seconds: 0 }
    }

    fn add_operation(&mut self, action: Action, outcome: Outcome) -> &mut Operation {
        let id = OperationId::new(self.client, self.history.operations.len() as u32).unwrap();
        self.seconds += 2;
        let [start_time, end_time] = [self.seconds, self.seconds + 1].map(|time| time * NANOSECONDS_PER_SECOND);
        self.history.operations.push_mut(Operation { id, action, outcome, start_time, end_time })
    }

    fn add_write(&mut self, start: u32, count: u32, outcome: Outcome) -> Content {
        Content::Write(self.add_operation(Action::Write(vec![select_cells(start, count)]), outcome).id)
    }

    fn add_punch(&mut self, start: u32, count: u32, outcome: Outcome) {
        self.add_operation(Action::Punch(vec![select_cells(start, count)]), outcome);
    }

    /// Adds a read of the first cells.
    fn add_read(&mut self, position: ReadPosition, epoch: u64, contents: &[Content]) -> &mut Operation {
        let outcome = Outcome::Read(Epoch(epoch), collect_runs(contents.iter().copied()));
        self.add_operation(Action::Read(select_cells(0, contents.len() as u32), position), outcome)
    }

    fn add_epoch_read(&mut self, epoch: u64, contents: &[Content]) -> &mut Operation {
        self.add_read(read_at(epoch), epoch, contents)
    }

    fn add_failed_read(&mut self, position: ReadPosition, error: Error) -> &mut Operation {
        self.add_operation(Action::Read(select_cells(0, 1), position), Outcome::Failed(error))
    }

    fn add_fault(&mut self, kind: FaultKind, start_seconds: u64, end_seconds: u64) {
        let [start_time, end_time] = [start_seconds, end_seconds].map(|time| time * NANOSECONDS_PER_SECOND);
        self.history.faults.push(Fault { kind, victims: vec![2], start_time, end_time });
    }

    #[track_caller]
    fn assert_violations(&self, expected: &[Promise]) {
        let violations = verify_history(&self.history);
        let mut promises: Vec<_> = violations.iter().map(|violation| violation.promise).collect();
        promises.dedup();
        assert_eq!(promises, expected, "{violations:#?}");
    }
}

/// Returns a history with two overlapping writes at epochs 10 and 20, a snapshot "s" at epoch 15, and the two contents.
fn build_base_history() -> (Builder, Content, Content) {
    let mut builder = Builder::new();
    let old = builder.add_write(0, 3, commit_at(10));
    builder.add_operation(Action::CreateSnapshot("s".into()), commit_at(15));
    let new = builder.add_write(1, 2, commit_at(20));
    (builder, old, new)
}

/// Checks the violations of the base history after `extend`, which gets the older and the newer content.
#[track_caller]
fn assert_extension(expected: &[Promise], extend: impl FnOnce(&mut Builder, Content, Content)) {
    let (mut builder, old, new) = build_base_history();
    extend(&mut builder, old, new);
    builder.assert_violations(expected);
}

#[test]
fn correct_reads_are_accepted() {
    assert_extension(&[], |builder, old, new| {
        builder.add_punch(2, 1, commit_at(30));
        builder.add_read(ReadPosition::Latest, 30, &[old, new, Empty, Empty]);
        builder.add_read(ReadPosition::Snapshot("s".into()), 15, &[old, old, old]);
        builder.add_epoch_read(9, &[Empty]);
        builder.add_epoch_read(20, &[old, new, new]);
        // A latest read needs only the epochs of the cells that it covers.
        builder.add_read(ReadPosition::Latest, 10, &[old]);
        builder.add_failed_read(read_at(14), Error::EpochReclaimed { epoch: Epoch(14), horizon: Epoch(30) });
    });
}

#[test]
fn wrong_contents_are_attributed_to_their_promise() {
    let snapshot = || ReadPosition::Snapshot("s".into());
    assert_extension(&[P2], |builder, old, new| _ = builder.add_read(snapshot(), 15, &[old, old, new]));
    assert_extension(&[P2], |builder, old, _| _ = builder.add_read(snapshot(), 15, &[old, Empty]));
    assert_extension(&[P3], |builder, old, new| _ = builder.add_epoch_read(19, &[old, new]));
    assert_extension(&[I5], |builder, old, new| _ = builder.add_epoch_read(20, &[old, new, old]));
    assert_extension(&[P5], |builder, old, _| _ = builder.add_epoch_read(20, &[old, Invalid]));
    assert_extension(&[P5], |builder, _, new| _ = builder.add_epoch_read(20, &[new]));
    assert_extension(&[P1], |builder, old, _| {
        builder.client = INSPECTOR_CLIENT;
        builder.add_read(ReadPosition::Latest, 20, &[old, old]);
    });
}

#[test]
fn write_that_commits_below_an_earlier_read_is_refused() {
    assert_extension(&[I5], |builder, old, _| {
        builder.add_epoch_read(50, &[old]);
        builder.add_write(0, 1, commit_at(40));
    });
}

#[test]
fn epochs_must_follow_real_time() {
    assert_extension(&[P3], |builder, old, _| _ = builder.add_read(ReadPosition::Latest, 19, &[old, old]));
    assert_extension(&[P3], |builder, old, _| _ = builder.add_read(read_at(11), 12, &[old]));
    assert_extension(&[I6], |builder, _, _| _ = builder.add_write(2, 1, commit_at(19)));
    assert_extension(&[I6], |builder, _, _| _ = builder.add_write(7, 1, commit_at(20)));
    assert_extension(&[I6], |builder, _, _| {
        _ = builder.add_operation(Action::CreateSnapshot("t".into()), commit_at(19))
    });
    assert_extension(&[P3], |builder, _, _| {
        builder.add_failed_read(read_at(20), Error::EpochInFuture { epoch: Epoch(20), last_epoch: Epoch(10) });
    });
    // Disjoint and concurrent writes may have any order.
    assert_extension(&[], |builder, _, _| {
        builder.add_write(7, 1, commit_at(5));
        builder.add_operation(Action::Write(vec![select_cells(0, 3)]), commit_at(6)).start_time = 0;
    });
}

#[test]
fn snapshot_exists_with_one_epoch_until_it_is_deleted() {
    let reclaimed = || Error::EpochReclaimed { epoch: Epoch(15), horizon: Epoch(20) };
    let list = |epochs: &[u64]| Outcome::Listed(epochs.iter().map(|&epoch| ("s".into(), Epoch(epoch))).collect());
    assert_extension(&[P2], |builder, _, _| _ = builder.add_failed_read(read_at(15), reclaimed()));
    assert_extension(&[P2], |builder, _, _| _ = builder.add_operation(Action::ListSnapshots, list(&[16])));
    assert_extension(&[P1], |builder, _, _| _ = builder.add_operation(Action::ListSnapshots, list(&[])));
    assert_extension(&[P1], |builder, _, _| {
        builder.add_failed_read(ReadPosition::Snapshot("s".into()), Error::NotFound(String::new()));
    });
    assert_extension(&[P1], |builder, _, _| {
        builder.add_operation(Action::DeleteSnapshot("s".into()), Outcome::Deleted);
        builder.add_operation(Action::ListSnapshots, list(&[15]));
    });
    assert_extension(&[], |builder, _, _| {
        builder.add_operation(Action::DeleteSnapshot("s".into()), Outcome::Interrupted);
        builder.add_operation(Action::ListSnapshots, list(&[15]));
        builder.add_failed_read(read_at(15), reclaimed());
    });
}

#[test]
fn refused_write_must_stay_invisible() {
    assert_extension(&[I4], |builder, _, _| {
        builder.history.has_external_faults = true;
        let refused = builder.add_write(0, 1, Outcome::Failed(Error::Unavailable(String::new())));
        builder.add_epoch_read(30, &[refused]);
    });
}

#[test]
fn uncertain_write_is_applied_at_one_epoch_or_never() {
    // Each case reads at epochs 30 and 50. `u` is the uncertain write of cells 0 and 1, and `a` overwrites cell 0 at 40.
    for (reads, expected) in [
        (["on", "an"], &[][..]),
        (["uu", "au"], &[]),
        (["on", "uu"], &[]),
        (["on", "au"], &[]),
        (["un", "an"], &[I4]),
        (["uu", "an"], &[I4]),
        (["uu", "uu"], &[I4]),
        (["on", "un"], &[I4]),
    ] {
        assert_extension(expected, |builder, old, new| {
            let uncertain = builder.add_write(0, 2, Outcome::Interrupted);
            let acknowledged = builder.add_write(0, 1, commit_at(40));
            for (epoch, letters) in [30, 50].into_iter().zip(reads) {
                let convert = |letter| [old, new, uncertain, acknowledged]["onua".find(letter).unwrap()];
                builder.add_epoch_read(epoch, &Vec::from_iter(letters.chars().map(convert)));
            }
        });
    }
}

#[test]
fn uncertain_writes_have_one_order_and_start_before_they_are_read() {
    assert_extension(&[I4], |builder, _, _| {
        let [first, second] = [(); 2].map(|()| builder.add_write(0, 2, Outcome::Interrupted));
        builder.add_epoch_read(30, &[first, second]);
    });
    assert_extension(&[I4], |builder, _, _| {
        let uncertain = builder.add_write(0, 1, Outcome::Interrupted);
        let read = builder.add_epoch_read(30, &[uncertain]);
        (read.start_time, read.end_time) = (0, 1);
    });
}

#[test]
fn uncertain_punch_is_atomic_and_final() {
    let assert_reads = |expected, get_reads: fn(Content, Content) -> [[Content; 2]; 2]| {
        assert_extension(expected, |builder, old, new| {
            builder.add_punch(0, 2, Outcome::Interrupted);
            for (epoch, contents) in [30, 50].into_iter().zip(get_reads(old, new)) {
                builder.add_epoch_read(epoch, &contents);
            }
        });
    };
    assert_reads(&[], |old, new| [[old, new], [Empty, Empty]]);
    assert_reads(&[I4], |old, new| [[old, new], [Empty, new]]);
    assert_reads(&[I4], |old, new| [[Empty, Empty], [old, new]]);
}

#[test]
fn errors_are_allowed_only_for_outages_beyond_the_schedule() {
    let unreadable = Error::DataUnreadable(String::new());
    for (has_external_faults, client, error, expected) in [
        (false, 1, unreadable.clone(), &[Availability][..]),
        (true, 1, unreadable.clone(), &[]),
        (true, INSPECTOR_CLIENT, unreadable, &[P1]),
        (true, 1, epochstore_protocol::Error::StaleMap { current: Default::default() }.into(), &[P4]),
        (true, 1, Error::Corrupt(String::new()), &[Availability]),
    ] {
        assert_extension(expected, |builder, _, _| {
            (builder.history.has_external_faults, builder.client) = (has_external_faults, client);
            builder.add_failed_read(ReadPosition::Latest, error);
        });
    }
}

#[test]
fn call_that_waits_for_a_paused_client_is_refused() {
    for (client, has_server_fault, expected) in [(1, false, &[P6][..]), (1, true, &[]), (2, false, &[])] {
        assert_extension(expected, |builder, old, _| {
            builder.client = client;
            builder.add_epoch_read(20, &[old]).end_time = 21 * NANOSECONDS_PER_SECOND;
            builder.add_fault(FaultKind::PauseClient, 7, 20);
            if has_server_fault {
                builder.add_fault(FaultKind::Pause, 5, 6);
            }
        });
    }
}

/// Returns a correct history of a three-dimensional dataset, in which a third of the updates have unknown outcomes.
fn generate_history(rng: &mut SmallRng) -> Builder {
    let (mut builder, mut cells) = (Builder::new(), vec![Empty; Dataset::Volume.get_cell_count()]);
    for epoch in 1..200 {
        let [start, count] = [0..3, 1..4].map(|range| std::array::from_fn(|_| rng.random_range(range.clone())));
        let region = Region { dataset: Dataset::Volume, start, count };
        let action = match rng.random_range(0..6) {
            0 => Action::Punch(vec![region]),
            1 | 2 => Action::Write(vec![region]),
            _ => {
                let runs = collect_runs(region.iter_rows().flatten().map(|cell| cells[cell]));
                builder.add_operation(Action::Read(region, ReadPosition::Latest), Outcome::Read(Epoch(epoch), runs));
                continue;
            }
        };
        let is_uncertain = rng.random_ratio(1, 3);
        let update = builder.add_operation(action, if is_uncertain { Outcome::Interrupted } else { commit_at(epoch) });
        if is_uncertain {
            update.start_time = rng.random_range(0..=update.start_time);
        }
        if !is_uncertain || rng.random() {
            region.iter_rows().for_each(|row| cells[row].fill(super::updates::get_content(update)));
        }
    }
    builder
}

#[test]
fn random_correct_histories_are_accepted() {
    (0..100).for_each(|seed| generate_history(&mut SmallRng::seed_from_u64(seed)).assert_violations(&[]));
}

#[test]
fn saved_history_is_validated_when_it_is_loaded() {
    let (mut builder, old, _) = build_base_history();
    builder.add_epoch_read(20, &[old, old]);
    let file = tempfile::NamedTempFile::new().unwrap();
    builder.history.save(file.path()).unwrap();
    assert_eq!(verify_history(&History::load(file.path()).unwrap()), verify_history(&builder.history));
    builder.add_write(u32::MAX, 2, commit_at(30));
    builder.history.save(file.path()).unwrap();
    assert!(format!("{:#}", History::load(file.path()).unwrap_err()).contains("invalid region"));
}
