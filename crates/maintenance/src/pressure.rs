//! Tells the group hosts when space or index memory is short, so that overwritten versions are dropped at once.
//! Also tells the leaders of this holder's groups, so that they postpone no work that frees space.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use epochstore_protocol::{GroupId, Request, RetentionPressure};
use futures::future::join_all;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};

use crate::context::Context;
use crate::led_group::LedGroup;

/// Above this many index entries per target in the groups that a server leads, memory counts as short. The server also
/// holds about three times as many as a backup.
const TARGET_ENTRY_COUNT_MAX: u64 = 2_000_000;
/// The minimum time between two checks.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The time between two reports of a holder that receives fragments under pressure. A failed one is not repeated sooner.
const REPORT_INTERVAL: Duration = Duration::from_secs(3);
/// For how long a leader applies a report.
const REPORT_LIFETIME: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(crate) struct PressureMonitor {
    check_request: Notify,
    report_request: Notify,
    is_under_pressure: AtomicBool,
}

impl PressureMonitor {
    /// Notes that usage may have grown. `Notify` keeps the request, so a check starts at least one interval later.
    pub fn request_check(&self) {
        self.check_request.notify_one();
    }

    pub fn record_store(&self) {
        self.request_check();
        if self.is_under_pressure() {
            self.report_request.notify_one();
        }
    }

    pub fn is_under_pressure(&self) -> bool {
        self.is_under_pressure.load(Ordering::Relaxed)
    }

    /// Returns whether this server, or by a recent report a holder or a quota, is short of space.
    pub fn is_group_under_pressure(&self, group: &LedGroup) -> bool {
        self.is_under_pressure()
            || group.pressure_report_time.lock().is_some_and(|time| time.elapsed() < REPORT_LIFETIME)
    }
}

pub(crate) async fn report_holder_pressure(context: Arc<Context>) {
    loop {
        context.pressure.report_request.notified().await;
        let next_time = Instant::now() + REPORT_INTERVAL;
        let scopes = context.stores.iter().flat_map(|store| store.list_scopes());
        let groups = BTreeSet::from_iter(scopes.map(|scope| scope.group));
        report_pressure(&context, groups).await;
        sleep_until(next_time).await;
    }
}

/// Sends `Request::ReportSpacePressure` once to the leader of each of `groups`.
pub(crate) async fn report_pressure(context: &Context, groups: impl IntoIterator<Item = GroupId>) {
    let placement = context.get_placement();
    let calls = groups.into_iter().filter_map(|group| {
        let leader = placement.find_layout(group)?.get_leader()?;
        Some(context.session.call_server(leader, Request::ReportSpacePressure(group)))
    });
    _ = timeout(REPORT_INTERVAL, join_all(calls)).await;
}

/// Checks while usage changes and while the pressure lasts.
pub(crate) async fn monitor_pressure(context: Arc<Context>) {
    let (monitor, mut last_retention_pressure) = (&context.pressure, RetentionPressure::None);
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let memory = context.hosts.get_memory_budget();
        let statuses: Vec<_> = context.stores.iter().map(|store| store.get_status()).collect();
        memory.set_fragment_count(statuses.iter().map(|status| status.fragment_count).sum());
        memory.set_available_space(statuses.iter().map(|status| status.available_bytes).min().unwrap_or(0));
        let is_memory_short = count_index_entries(&context) > TARGET_ENTRY_COUNT_MAX * context.stores.len() as u64;
        let memory_pressure = if is_memory_short { RetentionPressure::Severe } else { memory.get_retention_pressure() };
        let retention_pressure = context
            .stores
            .iter()
            .map(|store| store.get_retention_pressure())
            .fold(memory_pressure, RetentionPressure::max);
        let is_under_pressure = retention_pressure > RetentionPressure::None;
        monitor.is_under_pressure.store(is_under_pressure, Ordering::Relaxed);
        if std::mem::replace(&mut last_retention_pressure, retention_pressure) != retention_pressure {
            tracing::info!(?retention_pressure, "space or index memory pressure changed");
            context.hosts.set_pressure(retention_pressure);
        }
        if !is_under_pressure {
            monitor.check_request.notified().await;
        }
    }
}

fn count_index_entries(context: &Context) -> u64 {
    let count_group_entries = |group| context.read_group(group, |view| view.index.count_entries());
    context.hosts.list_served_groups().into_iter().flat_map(count_group_entries).sum()
}
