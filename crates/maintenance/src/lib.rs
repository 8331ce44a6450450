//! A server's background work: rebuild, aggregation rewrites, garbage collection and scrub.
//!
//! Nothing here is persistent. Each task derives its work from the version index, the pool map and the targets'
//! inventories, so it resumes after any restart or failover, and it sleeps without a timer when there is no work.
//!
//! | module | runs on | job |
//! |---|---|---|
//! | `plan` | | the pure decision of what to rebuild, and where to |
//! | `damage`, `verify` | leader | which holders lack fragments that the index assigns to them |
//! | `damage_reports` | both | passes knowledge of a bad fragment to its holder and to later leaders |
//! | `unreadable` | leader | which objects have stripes with too few fragments |
//! | `rebuild`, `dispatch` | leader | the loops over a group's stripes, and the orders to other servers |
//! | `downtime` | leader | how long rebuild waits for a server that is down |
//! | `balance_deferral` | leader | how long the moves that only balance the pool wait for its clients |
//! | `repair` | holder | executes an order: copies or decodes fragments of one stripe |
//! | `rewrite` | leader | executes the index's rewrite plans |
//! | `delete` | leader | pushes deletes of freed stripes to their holders |
//! | `sweep` | holder | finds the garbage that no delete reached |
//! | `ownership` | holder | determines whose fragments a target without an owner has |
//! | `inventory_change` | holder | reports a lost or regained device to the leaders |
//! | `dead_clients` | holder | deletes the uncommitted fragments of dead clients when another one needs the space |
//! | `replacements` | leader | deletes the staging arrays of dead clients |
//! | `scrub`, `scrub_pacer` | both | verifies stored fragments, index replicas and parity |
//! | `pressure` | both | reports a shortage of space or index memory |
//! | `throttle` | both | bounds memory, and yields to clients |

mod backoff;
mod balance_deferral;
mod context;
mod damage;
mod damage_reports;
mod dead_clients;
mod delete;
mod dispatch;
mod downtime;
mod fragment_store;
mod inventory_change;
mod led_group;
mod outstanding;
mod ownership;
mod plan;
mod pressure;
mod quota_refusals;
mod rebuild;
mod rebuild_share;
mod repair;
mod replacements;
mod request_window;
mod rewrite;
mod scrub;
mod scrub_pacer;
mod status;
mod sweep;
mod throttle;
mod unreadable;
mod verify;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochstore_group::{LeaderView, MaintenanceCommand, MemoryBudget};
use epochstore_placement::Placement;
use epochstore_protocol::{
    Catalog, ContainerId, CopyId, FragmentId, GroupId, GroupStatus, MaintenanceStatus, RepairOrder, RepairReply,
    ReplicaKey, Result, RetentionPressure, ServerId, ServerInstance, StripeLocation, StripeScope,
};
use epochstore_session::Session;
use epochstore_storage::Target;
use futures::future::BoxFuture;
use tokio::sync::watch;

use crate::context::Context;
pub use crate::fragment_store::FragmentStore;
pub use crate::inventory_change::LostCopies;
pub use crate::plan::{RepairPlan, count_unreadable_fragments, plan_repair};
pub use crate::throttle::ResourceLister;

/// The default time between the starts of two background scrubs.
pub const DEFAULT_SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);

/// The group hosts of a server's targets.
pub trait GroupHosts: Send + Sync + 'static {
    /// Calls `visit` if this server serves `group`. Commits wait meanwhile, so `visit` is short.
    fn inspect_group(&self, group: GroupId, visit: &mut dyn FnMut(LeaderView<'_>));

    /// Returns the groups that this server serves as their leader.
    fn list_served_groups(&self) -> Vec<GroupId>;

    /// Logs `command`, and returns one result per item. After an outer error the command may still take effect.
    fn propose_command(
        &self,
        group: GroupId,
        command: MaintenanceCommand,
    ) -> BoxFuture<'static, Result<Vec<Result<()>>>>;

    /// Writes a replica whose stored bytes are damaged again, from memory.
    fn rewrite_replica(&self, replica: ReplicaKey);

    /// Returns the index memory that the hosts share.
    fn get_memory_budget(&self) -> Arc<MemoryBudget>;

    /// Sets whether horizons advance without regard to history windows.
    fn set_pressure(&self, retention_pressure: RetentionPressure);
}

/// The parts of a server that its background work uses.
pub struct MaintenanceOptions {
    /// This process.
    pub instance: ServerInstance,
    /// Its group hosts.
    pub hosts: Arc<dyn GroupHosts>,
    /// A session with the server credential.
    pub session: Session,
    /// The fragments of each of its targets.
    pub stores: Vec<Box<dyn FragmentStore>>,
    /// Its targets, whose files the scrub verifies.
    pub targets: Vec<Target>,
    /// The placement under its newest map.
    pub placements: watch::Receiver<Arc<Placement>>,
    /// Its newest catalog.
    pub catalogs: watch::Receiver<Arc<Catalog>>,
    /// The time between the starts of two background scrubs. Each ends within this time. `None` disables them.
    pub scrub_interval: Option<Duration>,
    /// Writes the pool service's files again from memory. Every scrub calls it.
    pub rewrite_pool_files: FileRewriter,
}

/// Replaces files that are read only at a start, so that damage to them does not accumulate.
pub type FileRewriter = Box<dyn Fn() -> BoxFuture<'static, Result<()>> + Send + Sync>;

/// The handle of a server's background tasks. The `handle_*` methods do not block and do not call [`GroupHosts`], so
/// they can be called from any thread, also under a host's lock.
#[derive(Clone)]
pub struct Maintenance {
    context: Arc<Context>,
}

impl Maintenance {
    /// Spawns the tasks on the current tokio runtime. They end with it.
    pub fn start(options: MaintenanceOptions) -> Self {
        let context = Arc::new(Context::new(options));
        tokio::spawn(delete::push_deletes(context.clone()));
        tokio::spawn(sweep::follow_placements(context.clone()));
        tokio::spawn(sweep::follow_catalogs(context.clone()));
        tokio::spawn(sweep::run_sweeps(context.clone()));
        tokio::spawn(sweep::sweep_after_refusals(context.clone()));
        tokio::spawn(dead_clients::run_observations(context.clone()));
        tokio::spawn(quota_refusals::report_refusals(context.clone()));
        tokio::spawn(replacements::expire_replacements(context.clone()));
        tokio::spawn(pressure::monitor_pressure(context.clone()));
        tokio::spawn(pressure::report_holder_pressure(context.clone()));
        tokio::spawn(downtime::follow_downtimes(context.clone()));
        tokio::spawn(repair::release_idle_buffers(context.clone()));
        tokio::spawn(scrub::run_background_scrubs(context.clone()));
        let maintenance = Self { context };
        let spawned = maintenance.clone();
        tokio::spawn(async move {
            spawned
                .context
                .hosts
                .list_served_groups()
                .into_iter()
                .for_each(|group| spawned.handle_group_changed(group));
        });
        maintenance
    }

    /// Handles `Action::GroupChanged`.
    pub fn handle_group_changed(&self, group: GroupId) {
        self.context.get_or_start_group(group).notify_change();
        self.context.pressure.request_check();
    }

    /// Handles `Action::StripesFreed`.
    pub fn handle_stripes_freed(&self, scope: StripeScope, stripes: Vec<StripeLocation>) {
        self.context.deletes.insert_stripes(scope, stripes);
    }

    /// Handles `Request::ReportBadFragment`. The report is checked before anything is rebuilt.
    pub fn handle_bad_fragment(&self, scope: StripeScope, fragment: FragmentId) {
        if let Some(group) = self.context.get_group(scope.group) {
            group.insert_report(scope.container, fragment);
        }
    }

    /// Reports a copy that this holder cannot read to its leader, and returns true. Returns false if it is garbage.
    pub async fn request_repair(&self, scope: StripeScope, copy: CopyId) -> Result<bool> {
        let context = &self.context;
        if context.get_catalog().is_deleted(scope.container)
            || sweep::classify_copies(context, scope, &[copy]).await?.0 == [copy]
        {
            return Ok(false);
        }
        damage_reports::inform_leader(context, scope, copy.fragment).await.map(|()| true)
    }

    /// Handles `Request::ReportInventoryChange`. A server that has never led `group` compares all holders anyway.
    pub fn handle_inventory_change(&self, group: GroupId, holder: ServerId) {
        if let Some(group) = self.context.get_group(group) {
            group.damage.lock().invalidate_verification(holder);
            group.inventory_changed.notify_one();
        }
    }

    /// Has the leaders of `groups` compare this holder with their indexes again, and then calls `on_reported`. It goes on
    /// to inform later leaders, so poll it until the next change. `lost_devices` are those that are missing now.
    pub async fn report_inventory_change(
        &self,
        groups: &BTreeSet<GroupId>,
        lost_devices: &[Box<dyn LostCopies>],
        on_reported: impl FnOnce(),
    ) {
        inventory_change::report_inventory_change(&self.context, groups, lost_devices, on_reported).await;
    }

    /// Returns the servers that need the fragments of `target`, or `None` if those are this server's or garbage. It waits
    /// until the groups' indexes decide that.
    pub async fn find_foreign_holders(&self, target: &Target) -> Option<BTreeSet<ServerId>> {
        ownership::find_foreign_holders(&self.context, target).await
    }

    /// Notes that a target has got its owner. Sweeps have skipped it until now.
    pub fn handle_owner_assigned(&self) {
        sweep::schedule_groups(&self.context, |_| true);
    }

    /// Handles `FragmentRequest::Repair` in a new task.
    pub fn handle_repair_order(
        &self,
        scope: StripeScope,
        order: Box<RepairOrder>,
        send_reply: impl FnOnce(Result<RepairReply>) + Send + 'static,
    ) {
        let context = self.context.clone();
        self.context.runtime.spawn(async move { send_reply(repair::execute_order(&context, scope, &order).await) });
    }

    /// Notes a request to store `copy`, whatever its outcome.
    pub fn handle_store(&self, scope: StripeScope, copy: CopyId) {
        self.context.sweeps.insert_new_copy(scope, copy.generation);
        self.context.client_activity.record_store(copy.fragment.stripe.client);
        self.context.pressure.record_store();
    }

    /// Handles `FragmentRequest::ScheduleSweep`.
    pub fn handle_sweep_request(&self, scope: StripeScope) {
        sweep::schedule_relocated_scope(&self.context, scope);
    }

    /// Notes that the store of `copy` got `NoSpace`.
    pub fn handle_refused_store(&self, copy: CopyId) {
        self.context.sweeps.record_refusal();
        self.context.client_activity.record_refusal(copy.fragment.stripe.client);
    }

    /// Notes that the quota of `container` has refused a write of `write_bytes`.
    pub fn handle_quota_refusal(&self, container: ContainerId, write_bytes: u64) {
        self.context.quota_refusals.record_refusal(container, write_bytes);
    }

    /// Handles `Request::ReportSpacePressure`.
    pub fn handle_space_pressure(&self, group: GroupId) {
        if let Some(group) = self.context.get_group(group) {
            *group.pressure_report_time.lock() = Some(tokio::time::Instant::now());
        }
    }

    /// Notes that a leader has deleted the fragments of freed stripes.
    pub fn handle_deleted_copies(&self) {
        self.context.client_activity.record_reclamation();
    }

    /// Returns whether fragments are being deleted or are about to be, so that a refused client should keep waiting.
    pub fn is_reclaiming_space(&self) -> bool {
        self.context.client_activity.is_reclaiming_space()
    }

    /// Handles `Action::Persist`.
    pub fn handle_replica_write(&self) {
        self.context.replica_written.notify_one();
        self.context.pressure.request_check();
    }

    /// Notes a client's store or read of `byte_count` bytes, so that background work yields.
    pub fn handle_client_io(&self, byte_count: usize) {
        self.context.throttle.record_client_request(byte_count);
    }

    /// Lets rebuild see whether clients wait for the link or a device. Only the first call has an effect.
    pub fn watch_resources(&self, list_resources: ResourceLister) {
        self.context.throttle.list_resources.get_or_init(|| list_resources);
    }

    /// Returns the counters since the process started.
    pub fn get_status(&self) -> MaintenanceStatus {
        self.context.counters.get_status()
    }

    /// Returns the state of each group that this server leads and serves.
    pub fn list_group_statuses(&self) -> Vec<GroupStatus> {
        let groups = self.context.hosts.list_served_groups().into_iter();
        groups.filter_map(|group| status::compute_group_status(&self.context, group)).collect()
    }

    /// Verifies everything that this server holds or leads, at full speed. Rebuild repairs the damage afterwards.
    pub async fn run_scrub(&self) -> Result<()> {
        scrub::run_requested_scrub(&self.context).await
    }

    /// Deletes this server's unreferenced fragments without waiting for the expiry window.
    pub async fn run_sweep(&self) -> Result<()> {
        sweep::run_requested_sweep(&self.context).await
    }
}
