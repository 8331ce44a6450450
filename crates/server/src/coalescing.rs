//! Wakeup coalescing for the data threads, the software counterpart of a network card's interrupt moderation.
//!
//! A thread that blocks in `epoll_wait` is woken for every message, and in a virtual machine that interrupt costs more
//! than copying a 64 KiB fragment. But while the disk commits one batch, an arriving fragment or log entry has to wait for
//! the next batch anyway. So a data thread that runs out of work during a commit first sleeps for a small fraction of
//! that commit, and then handles everything that has arrived in one pass. A server with few concurrent writes never
//! sleeps here. `journal/wakeup-coalescing.md` has the measurements.

use std::time::Duration;

use epochstore_storage::Target;

/// A commit lasts this many times as long as one sleep.
const COMMIT_DURATION_DIVISOR: u32 = 4;
/// A shorter sleep costs as much as the wakeups that it saves.
const SLEEP_DURATION_MIN: Duration = Duration::from_micros(100);
/// Upper bound of the delay that one sleep adds to a request which needs no write.
const SLEEP_DURATION_MAX: Duration = Duration::from_millis(8);

/// Sleeps if every target is committing for many callers. The runtime calls this before a data thread blocks.
pub(crate) fn coalesce_wakeups(targets: &[Target]) {
    if let Some(duration) = choose_sleep_duration(targets.iter().map(Target::get_expected_commit_duration)) {
        std::thread::sleep(duration);
    }
}

fn choose_sleep_duration(commit_durations: impl Iterator<Item = Duration>) -> Option<Duration> {
    let duration = commit_durations.min()? / COMMIT_DURATION_DIVISOR;
    (duration >= SLEEP_DURATION_MIN).then(|| duration.min(SLEEP_DURATION_MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fastest_target_bounds_the_sleep() {
        let choose =
            |microseconds: &[u64]| choose_sleep_duration(microseconds.iter().copied().map(Duration::from_micros));
        assert_eq!(choose(&[80_000, 4_000]), Some(Duration::from_millis(1)));
        assert_eq!(choose(&[10_000_000]), Some(SLEEP_DURATION_MAX));
        assert_eq!(choose(&[80_000, 0]), None, "an idle target must get its fragments at once");
        assert_eq!(choose(&[300]), None);
    }
}
