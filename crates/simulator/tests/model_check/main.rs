//! Exhaustive checks of small abstract models of the protocols in `docs/internals/protocol.md` and `docs/use/checkpoints.md`.
//!
//! The models check the design, and the simulator checks the code. Each rule of a model can be removed, and a test
//! shows that the checker then finds a counterexample.

mod candidate;
mod checkpoint;
mod commit;
mod failover;
mod links;
mod takeover;
mod tickets;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

#[derive(Clone, Copy, Debug, PartialEq)]
enum DiskState {
    Intact,
    /// The replica lacks the record of its configuration.
    Old,
    Empty,
}

/// What the checker requires of a model's states and actions.
trait Value: Clone + Debug + PartialEq + Send + Sync + 'static {}

impl<T: Clone + Debug + PartialEq + Send + Sync + 'static> Value for T {}

/// Explores every state. Asserts that each `always` property holds, and that each `sometimes` property is reached.
#[track_caller]
fn assert_properties<M: Model<State: Value + Hash, Action: Value> + Value>(model: M) {
    let checker = model.clone().checker().spawn_bfs().join();
    println!("{model:?} has {} states", checker.unique_state_count());
    checker.assert_properties();
}

/// Asserts that `property` has a counterexample, and prints a shortest one.
#[track_caller]
fn assert_counterexample<M: Model<State: Value + Hash, Action: Value> + Value>(model: M, property: &'static str) {
    let checker = model.clone().checker().finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
    let path = checker.discovery(property).unwrap_or_else(|| panic!("{model:?} satisfies {property:?}"));
    println!("{model:?} violates {property:?}: {:?}", path.into_actions());
}
