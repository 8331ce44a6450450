//! The duration of each step of a commit, which `EPOCHSTORE_LOG_COMMIT_TIMES=1` prints on standard error.

use std::io::Write;
use std::time::Duration;

use tokio::time::Instant;

const LOG_VARIABLE: &str = "EPOCHSTORE_LOG_COMMIT_TIMES";

pub(crate) struct CommitTimer {
    step_start_time: Instant,
    steps: Vec<(&'static str, Duration)>,
}

impl CommitTimer {
    pub(crate) fn start() -> Self {
        Self { step_start_time: Instant::now(), steps: Vec::new() }
    }

    pub(crate) fn finish_step(&mut self, name: &'static str) {
        let now = Instant::now();
        self.steps.push((name, now - std::mem::replace(&mut self.step_start_time, now)));
    }

    /// Prints the finished steps if the environment asks for that.
    pub(crate) fn log_steps(&self, checkpoint_step: i64) {
        if std::env::var_os(LOG_VARIABLE).is_some_and(|text| text == "1") {
            let format_step = |(name, duration): &(_, Duration)| format!(" {name}={:.3}", duration.as_secs_f64());
            let steps = String::from_iter(self.steps.iter().map(format_step));
            let _ = writeln!(std::io::stderr(), "epochstore: seconds of the commit of step {checkpoint_step}:{steps}");
        }
    }
}
