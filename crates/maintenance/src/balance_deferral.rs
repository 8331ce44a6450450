//! Decides for how long the moves that only balance the pool wait for its clients. No I/O.
//! See `journal/rebuild-share.md`.

use std::time::Duration;

use tokio::time::Instant;

use crate::downtime::compute_rebuild_delay;

/// The least bound of a deferral. It grows with a server's data, as the duration of a checkpoint does.
const DEFERRAL_BOUND_MIN: Duration = Duration::from_secs(60);

/// One server has one for all its groups, so that the steps of an extension do not each wait for a load that never ends.
#[derive(Default)]
pub(crate) struct BalanceDeferral {
    /// When moves stop waiting, and when the last pass began.
    period: Option<(Instant, Instant)>,
}

impl BalanceDeferral {
    /// Notes the start of a pass. Returns until when it may be deferred, or `None` if that time has passed.
    pub fn begin_pass(&mut self, stored_bytes: u64, now: Instant) -> Option<Instant> {
        self.period.take_if(|(_, pass_time)| now > *pass_time + DEFERRAL_BOUND_MIN);
        let bound = compute_rebuild_delay(stored_bytes).max(DEFERRAL_BOUND_MIN);
        let (deadline, pass_time) = self.period.get_or_insert((now + bound, now));
        *pass_time = now;
        Some(*deadline).filter(|&deadline| now < deadline)
    }

    /// Notes the end of a pass that was not deferred.
    pub fn finish_pass(&mut self, now: Instant) {
        self.period.iter_mut().for_each(|(_, pass_time)| *pass_time = now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deferral_is_bounded_and_starts_again_only_after_a_minute_without_moves() {
        let (mut deferral, origin) = (BalanceDeferral::default(), Instant::now());
        let get_time = |seconds| origin + Duration::from_secs(seconds);
        for (seconds, stored_bytes, expected) in
            [(0, 0, Some(60)), (59, 0, Some(60)), (60, 0, None), (110, 0, None), (171, 1 << 40, Some(771))]
        {
            assert_eq!(deferral.begin_pass(stored_bytes, get_time(seconds)), expected.map(get_time), "at {seconds} s");
        }
        deferral.finish_pass(get_time(760));
        assert_eq!(deferral.begin_pass(0, get_time(780)), None);
    }
}
