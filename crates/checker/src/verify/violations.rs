//! Collects the violations that the checks find.

use crate::history::{Promise, Violation};

pub(super) struct Violations(pub(super) Vec<Violation>);

impl Violations {
    pub(super) fn add_violation(&mut self, promise: Promise, description: String) {
        self.0.push(Violation { promise, description });
    }
}
