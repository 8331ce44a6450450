//! Drives aggregation: asks for a higher horizon when the index has work for it, logs the index's retention and
//! archiving steps one at a time per container, and drops deleted containers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochstore_index::ArchiveCursor;
use epochstore_protocol::{ContainerId, ContainerRecord, Epoch};

use super::{Leader, Waiter};
use crate::context::Context;
use crate::entry::{ContainerList, Entry};
use crate::timer::take_if_due;
use crate::{Action, MaintenanceCommand};

/// Interval at which a group that is being written, or waits for its horizon, looks for work.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Lower bound of the interval between a host's horizon requests for one container.
const HORIZON_INTERVAL_MIN: Duration = Duration::from_millis(500);
/// The interval grows by this per server, which bounds the pool service's load whatever the pool's size.
const HORIZON_INTERVAL_PER_SERVER: Duration = Duration::from_millis(10);
/// Without pressure, a host asks at most this many times per history window.
const HORIZON_REQUEST_COUNT_PER_WINDOW: u32 = 8;
/// A version counts as being reclaimed only this long after its window, so that continual overwrites do not delay `NoSpace`.
const RECLAMATION_LAG_MIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct RetentionSchedule {
    deadline: Option<Duration>,
    /// The containers that a check examines. Any other had no work when it was last examined, and neither its index,
    /// its record nor the members have changed since.
    pub active_containers: BTreeSet<ContainerId>,
    /// The containers with a step in the log that is not applied yet.
    stepping_containers: BTreeSet<ContainerId>,
    archive_cursors: BTreeMap<ContainerId, ArchiveCursor>,
    is_drop_pending: bool,
    /// Whether stripes have been added since the last check.
    has_new_stripes: bool,
}

impl RetentionSchedule {
    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    /// Includes `containers` in the next check.
    fn activate_containers(&mut self, containers: impl IntoIterator<Item = ContainerId>) {
        self.active_containers.extend(containers);
    }

    pub fn schedule_periodic_check(&mut self, now: Duration) {
        self.deadline.get_or_insert(now + CHECK_INTERVAL);
    }
}

impl Leader {
    /// Makes the next flush look for work in the active containers and in `changed_containers`.
    pub fn schedule_retention_check(&mut self, now: Duration, changed_containers: &[ContainerId]) {
        self.retention.activate_containers(changed_containers.iter().copied());
        self.retention.deadline = Some(now);
    }

    pub(super) fn schedule_full_retention_check(&mut self, now: Duration) {
        self.schedule_retention_check(now, &self.replica.state.index.list_containers());
    }

    /// Makes the next periodic check report the usage of `container`.
    pub(super) fn schedule_usage_check(&mut self, container: ContainerId, context: &Context) {
        self.retention.activate_containers([container]);
        self.retention.schedule_periodic_check(context.now.monotonic);
    }

    /// Call it before `entry` is applied, which removes the intent that it resolves.
    pub(super) fn activate_entry_containers(&mut self, entry: &Entry) {
        let (schedule, intents) = (&mut self.retention, &self.replica.state.intents);
        match entry {
            Entry::Commit { part, .. } | Entry::Prepare { part, .. } => {
                schedule.has_new_stripes |= !part.update.get_stripes().is_empty();
                schedule.activate_containers([part.update.get_container()])
            }
            Entry::Resolve { id, .. } => schedule.activate_containers(intents.get(id).map(|intent| intent.container)),
            Entry::Maintain(
                MaintenanceCommand::Swap { container, .. } | MaintenanceCommand::Relocate { container, .. },
            ) => schedule.activate_containers([*container]),
            _ => {}
        }
    }

    pub(super) fn check_retention(&mut self, context: &mut Context) {
        if !take_if_due(&mut self.retention.deadline, context.now.monotonic) {
            return;
        }
        let mut containers = std::mem::take(&mut self.retention.active_containers);
        for &container in &containers {
            if self.report_usage(container, context) {
                self.schedule_usage_check(container, context);
            }
        }
        containers.retain(|container| self.replica.state.index.has_container(*container));
        if !self.retention.is_drop_pending && containers.iter().any(|id| context.catalog.is_deleted(*id)) {
            self.retention.is_drop_pending = true;
            let catalog = &context.catalog;
            let existing = catalog.containers.keys().copied().collect();
            let list = ContainerList { version: catalog.version, last_container: catalog.last_container, existing };
            self.append_entry(Entry::DropContainers(list), Waiter::DroppedContainers, context);
        }
        // A commit or a swap can take the waste over its budget without any retention step, and a new stripe can be misplaced.
        if std::mem::take(&mut self.retention.has_new_stripes)
            || containers.iter().any(|container| self.replica.state.index.has_rewrite_work(*container))
        {
            context.actions.push_back(Action::GroupChanged(self.group));
        }
        containers.retain(|container| self.advance_retention(*container, context));
        self.retention.activate_containers(containers);
    }

    /// Answers `GroupRequest::CheckReclamation`.
    pub(super) fn is_reclaiming(&self, context: &Context) -> bool {
        let mut records = self.retention.active_containers.iter().filter_map(|id| context.catalog.containers.get(id));
        records.any(|record| {
            let is_urgent = is_retention_urgent(record, context);
            let window = if is_urgent { Duration::ZERO } else { record.options.history_window };
            let due_time = context.now.unix.saturating_sub(window).saturating_sub(RECLAMATION_LAG_MIN);
            let is_due = |epoch: Epoch| epoch.to_unix_time() <= due_time;
            self.replica.state.index.has_pending_expiries(record.id, &record.retention, is_due)
        })
    }

    /// Returns whether `container` stays active.
    fn advance_retention(&mut self, container: ContainerId, context: &mut Context) -> bool {
        // A container that the catalog does not have yet is checked when the next catalog arrives.
        let Some(record) = context.get_container(container).cloned() else { return true };
        let index = &self.replica.state.index;
        let has_rewrite_work = index.has_rewrite_work(container);
        let is_pending = index.get_usage(container, Some(&record.retention)).pending_aggregation_epoch.is_some();
        if is_pending {
            self.request_horizon(&record, context);
        }
        self.log_retention_step(&record, context);
        let is_searching = self.retention.archive_cursors.get(&container).is_some_and(|cursor| !cursor.is_finished);
        if is_searching {
            self.retention.schedule_periodic_check(context.now.monotonic);
        }
        is_pending || has_rewrite_work || is_searching
    }

    pub(super) fn finish_container_drop(&mut self, context: &mut Context) {
        self.retention.is_drop_pending = false;
        self.retention.archive_cursors.retain(|container, _| self.replica.state.index.has_container(*container));
        self.resume_intents(context);
        self.schedule_retention_check(context.now.monotonic, &[]);
        context.actions.push_back(Action::GroupChanged(self.group));
    }

    pub(super) fn finish_retention_step(&mut self, container: ContainerId, context: &mut Context) {
        self.retention.stepping_containers.remove(&container);
        self.retention.activate_containers([container]);
        if let Some(record) = context.get_container(container).cloned() {
            self.log_retention_step(&record, context);
        }
        if !self.retention.stepping_containers.contains(&container) {
            self.retention.schedule_periodic_check(context.now.monotonic);
            context.actions.push_back(Action::GroupChanged(self.group));
        }
    }

    fn log_retention_step(&mut self, record: &ContainerRecord, context: &mut Context) {
        if self.retention.stepping_containers.contains(&record.id) {
            return;
        }
        let redundancy = context.limit_redundancy(self.group, record.options.redundancy);
        let index = &self.replica.state.index;
        let entry = if let Some(step) = index.plan_retention(record.id, &record.retention, redundancy) {
            Entry::Retain(step)
        } else if let Some(step) =
            index.plan_archiving(record.id, self.retention.archive_cursors.entry(record.id).or_default())
        {
            Entry::Archive(step)
        } else {
            return;
        };
        self.retention.stepping_containers.insert(record.id);
        self.append_entry(entry, Waiter::RetentionStep(record.id), context);
    }

    /// Has all groups drop the old versions of `container`, whose quota has refused a write.
    pub(super) fn end_history_window(&mut self, container: ContainerId, context: &mut Context) {
        let (last_epoch, time) = (self.replica.state.last_epoch, context.get_pool_time());
        context.pool.request_horizon(
            context.now.monotonic,
            compute_horizon_interval(context),
            container,
            last_epoch,
            true,
        );
        // Other groups may have deleted at higher epochs. The request after the client's retry then covers those.
        if last_epoch.to_unix_time() + HORIZON_INTERVAL_MIN < time {
            self.append_entry(Entry::Close(Epoch::from_unix_time(time)), Waiter::Nothing, context);
        }
    }

    fn request_horizon(&mut self, record: &ContainerRecord, context: &mut Context) {
        let state = &self.replica.state;
        if record.retention.horizon >= state.last_epoch {
            return;
        }
        let (now, is_urgent) = (context.now.monotonic, is_retention_urgent(record, context));
        let mut interval = compute_horizon_interval(context);
        if !is_urgent {
            interval = interval.max(record.options.history_window / HORIZON_REQUEST_COUNT_PER_WINDOW);
        }
        context.pool.request_horizon(now, interval, record.id, state.last_epoch, is_urgent);
        self.retention.schedule_periodic_check(now);
    }
}

fn compute_horizon_interval(context: &Context) -> Duration {
    HORIZON_INTERVAL_MIN.max(HORIZON_INTERVAL_PER_SERVER * context.get_server_count() as u32)
}

/// Returns whether a shortage on this server or in the container's quota ends the history window of `record` early.
fn is_retention_urgent(record: &ContainerRecord, context: &Context) -> bool {
    let quota_pressure = context.catalog.quotas.get(&record.id).map(|quota| quota.get_retention_pressure());
    context.retention_pressure.max(quota_pressure.unwrap_or_default()).overrides_history_window(record.options)
}
