//! Concurrent writes and reads under seeded message loss, crashes, partitions, old disks and clock skew.
//!
//! Every write is retried until its result is final, so the history is complete and can be checked by epoch alone.
//! `EPOCHSTORE_SEED_COUNT` sets the number of seeds.

use std::collections::BTreeMap;
use std::time::Duration;

use epochstore_group::{Event, HostOptions};
use epochstore_protocol::{Commit, Epoch, Error, GroupId, ReadEpoch, ServerId, StripeId};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::cluster::{Cluster, Disk, SERVER_COUNT, list_servers};
use crate::requests::{LATEST, Version, build_read, get_epoch, get_version};

const DEFAULT_SEED_COUNT: u64 = 40;
const STEP_COUNT: usize = 1500;
const STEP_DURATION: Duration = Duration::from_millis(10);
const OPERATION_COUNT_MAX: usize = 24;
/// Few groups, so that operations overlap.
const USED_GROUP_COUNT: u16 = 4;

enum Operation {
    Write { commit: Commit, content: u32 },
    Read { group: GroupId },
}

struct PendingOperation {
    operation: Operation,
    token: u64,
    /// The highest epoch that was acknowledged for the operation's groups before it started.
    minimum_epoch: Epoch,
}

#[derive(Default)]
struct Workload {
    pending: Vec<PendingOperation>,
    writes: BTreeMap<(GroupId, Epoch), u32>,
    reads: Vec<(GroupId, Epoch, Option<Version>)>,
    /// The stripe of each committed part.
    stripes: BTreeMap<(GroupId, Epoch), StripeId>,
    last_content: u32,
    highest_epoch: Epoch,
}

impl Workload {
    fn get_version(&self, group: GroupId, epoch: Epoch) -> Option<Version> {
        let mut versions = self.writes.range((group, Epoch::ZERO)..=(group, epoch));
        versions.next_back().map(|((_, epoch), content)| (*epoch, *content))
    }

    fn get_last_epoch(&self, groups: &[GroupId]) -> Epoch {
        let versions = groups.iter().filter_map(|group| self.get_version(*group, Epoch::MAX));
        versions.map(|(epoch, _)| epoch).max().unwrap_or_default()
    }

    fn start_operation(&mut self, cluster: &mut Cluster) {
        let mut groups: Vec<_> = (0..USED_GROUP_COUNT).map(GroupId).collect();
        groups.shuffle(&mut cluster.rng);
        let group = groups[0];
        let (operation, token, minimum_epoch) = match cluster.rng.random_range(0..6) {
            group_count @ 1..=3 => {
                self.last_content += 1;
                let mut commit = cluster.build_commit(&groups[..group_count], self.last_content);
                let sequences = self.pending.iter().filter_map(|pending| match &pending.operation {
                    Operation::Write { commit, .. } => Some(commit.id.sequence),
                    Operation::Read { .. } => None,
                });
                commit.completed_below = sequences.fold(commit.id.sequence, u32::min);
                let token = cluster.submit_commit(&commit);
                let write = Operation::Write { commit, content: self.last_content };
                (write, token, self.get_last_epoch(&groups[..group_count]))
            }
            // Any server is asked, so that deposed leaders get requests too.
            kind => {
                let epoch = if kind == 0 { ReadEpoch::Issued(self.highest_epoch) } else { LATEST };
                let is_serving = |server: &ServerId| {
                    cluster.servers[server.0 as usize]
                        .host
                        .as_ref()
                        .is_some_and(|host| host.get_leader_view(group).is_some())
                };
                let mut servers: Vec<_> = list_servers().into_iter().filter(is_serving).collect();
                servers.shuffle(&mut cluster.rng);
                let server = servers.pop().unwrap_or(cluster.get_leader(group));
                let token = cluster.submit_to(server, group, build_read(epoch));
                (Operation::Read { group }, token, if kind == 0 { Epoch::ZERO } else { self.get_last_epoch(&[group]) })
            }
        };
        self.pending.push(PendingOperation { operation, token, minimum_epoch });
    }

    fn collect_replies(&mut self, cluster: &mut Cluster) -> Result<(), String> {
        for mut pending in std::mem::take(&mut self.pending) {
            let Some(result) = cluster.replies.remove(&pending.token) else {
                self.pending.push(pending);
                continue;
            };
            match (&mut pending.operation, result) {
                (operation, Ok(reply)) => {
                    let epoch = get_epoch(reply.clone());
                    if epoch < pending.minimum_epoch {
                        return Err(format!("epoch {epoch} is below the acknowledged {}", pending.minimum_epoch));
                    }
                    self.highest_epoch = self.highest_epoch.max(epoch);
                    match operation {
                        Operation::Write { commit, content } => {
                            self.writes.extend(commit.parts.iter().map(|part| ((part.group, epoch), *content)));
                            self.stripes
                                .extend(commit.parts.iter().map(|part| ((part.group, epoch), part.stripes[0].id)));
                        }
                        Operation::Read { group } => self.reads.push((*group, epoch, get_version(&reply))),
                    }
                }
                (Operation::Read { .. }, Err(_)) | (_, Err(Error::Aborted)) => {}
                (
                    Operation::Write { commit, .. },
                    Err(
                        Error::StaleMap { .. }
                        | Error::GroupNotReady { .. }
                        | Error::OutcomeUnknown(_)
                        | Error::Unavailable(_),
                    ),
                ) => {
                    cluster.repair_receipts(commit);
                    pending.token = cluster.submit_commit(commit);
                    self.pending.push(pending);
                }
                (_, Err(error)) => return Err(format!("a write failed: {error}")),
            }
        }
        Ok(())
    }

    fn verify_reads(&self) -> Result<(), String> {
        self.reads.iter().try_for_each(|&(group, epoch, actual)| {
            let expected = self.get_version(group, epoch);
            (actual == expected)
                .then_some(())
                .ok_or(format!("group {group} at {epoch}: {actual:?}, expected {expected:?}"))
        })
    }
}

/// Injects faults within the failure model: any crashes and partitions, and one server whose disk is ever replaced.
struct FaultInjector {
    unreliable_server: ServerId,
    old_disk: Disk,
}

impl FaultInjector {
    fn inject_fault(&mut self, cluster: &mut Cluster) {
        let server = ServerId(cluster.rng.random_range(0..SERVER_COUNT));
        match cluster.rng.random_range(0..21) {
            0..=1 => cluster.kill_server(server),
            2 => list_servers().into_iter().for_each(|server| cluster.crash_server(server)),
            3..=4 => {
                cluster.isolate_server(server);
                cluster.mark_down(&[server]);
            }
            5 => cluster.mark_down(&[server]),
            6 => _ = cluster.cut_links.insert((server, ServerId(cluster.rng.random_range(0..SERVER_COUNT)))),
            7 => self.old_disk = cluster.get_server(self.unreliable_server).disk.clone(),
            8 => {
                cluster.crash_server(self.unreliable_server);
                cluster.get_server(self.unreliable_server).disk = self.old_disk.clone();
            }
            9 => cluster.get_server(server).clock_skew = Duration::from_secs(cluster.rng.random_range(0..3600)),
            10..=12 => cluster.heal_network(),
            13 => {
                let is_under_pressure = cluster.rng.random_bool(0.5);
                cluster.deliver(server, Event::Pressure(is_under_pressure));
            }
            _ => {
                let recovering: Vec<_> = list_servers().into_iter().filter(|_| cluster.rng.random_bool(0.7)).collect();
                recover_servers(cluster, &recovering);
            }
        }
    }
}

fn recover_servers(cluster: &mut Cluster, servers: &[ServerId]) {
    let (stopped, running): (Vec<_>, Vec<_>) =
        servers.iter().partition(|server| cluster.get_server(**server).host.is_none());
    cluster.start_servers(&stopped);
    running.into_iter().for_each(|server| cluster.readmit_server(server));
}

/// Returns the count of committed parts, or the first violation.
fn run_seed(seed: u64, configure_host: impl Fn(&mut HostOptions) + 'static) -> Result<usize, String> {
    let mut cluster = Cluster::start_with(seed, move |options| {
        options.checkpoint_log_bytes_min = 512;
        options.transfer_chunk_bytes = 4096;
        options.intent_timeout = Duration::from_millis(if seed.is_multiple_of(2) { 100 } else { 8000 });
        configure_host(options);
    });
    cluster.loss_probability = [0.0, 0.005, 0.05][seed as usize % 3];
    cluster.delay_microseconds = 50..5000;
    // An acknowledgment can overtake a disk write only if disks are slower than the network.
    let disk_delay = Duration::from_millis([0, 0, 0, 30, 30][seed as usize % 5]);
    cluster.servers.iter_mut().for_each(|server| server.disk_delay = disk_delay);
    let mut injector = FaultInjector { unreliable_server: ServerId(seed as u32 % SERVER_COUNT), old_disk: Disk::new() };
    let mut workload = Workload::default();
    for _ in 0..STEP_COUNT {
        if cluster.rng.random_bool(0.06) {
            injector.inject_fault(&mut cluster);
        }
        for _ in workload.pending.len()..OPERATION_COUNT_MAX.min(workload.pending.len() + 2) {
            workload.start_operation(&mut cluster);
        }
        cluster.run_for(STEP_DURATION);
        workload.collect_replies(&mut cluster)?;
    }
    cluster.loss_probability = 0.0;
    cluster.heal_network();
    recover_servers(&mut cluster, &list_servers());
    for _ in 0..STEP_COUNT {
        cluster.run_for(STEP_DURATION);
        workload.collect_replies(&mut cluster)?;
    }
    if !workload.pending.is_empty() {
        return Err(format!("{} operations did not finish after the faults stopped", workload.pending.len()));
    }
    for group in (0..USED_GROUP_COUNT).map(GroupId) {
        let live_stripe = workload.stripes.get(&(group, workload.get_last_epoch(&[group])));
        if live_stripe.is_some_and(|stripe| cluster.freed_stripes.contains(stripe)) {
            return Err(format!("the live stripe of group {group} was freed"));
        }
        workload.reads.push((group, Epoch::MAX, cluster.read(group, LATEST).map_err(|error| error.to_string())?));
    }
    workload.verify_reads()?;
    cluster.assert_no_obsolete_replicas();
    Ok(workload.writes.len())
}

#[test]
fn histories_are_consistent_and_the_pool_recovers() {
    let seed_count = std::env::var("EPOCHSTORE_SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |count| count.parse().unwrap());
    let run = |seed| run_seed(seed, |_| {}).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    let write_count: usize = (0..seed_count).map(run).sum();
    println!("{seed_count} seeds committed {write_count} parts");
    assert!(write_count as u64 > 100 * seed_count, "only {write_count} parts were committed");
}

#[cfg(feature = "fault-injection")]
#[test]
fn deliberate_bugs_are_detected() {
    use epochstore_group::InjectedFault;

    for fault in
        [InjectedFault::SkipClose, InjectedFault::SkipDeduplication, InjectedFault::AcknowledgeBeforePersistence]
    {
        let run = |seed| Some((seed, run_seed(seed, move |options| options.injected_fault = Some(fault)).err()?));
        let violation = (0..DEFAULT_SEED_COUNT).find_map(run);
        println!("{fault:?}: {violation:?}");
        assert!(violation.is_some(), "{fault:?} was not detected");
    }
    let mut cluster = Cluster::start_with(1, |options| options.injected_fault = Some(InjectedFault::SkipReceiptCheck));
    let mut commit = cluster.build_commit(&[GroupId(0)], 1);
    crate::requests::invalidate_receipt(&mut commit, 0);
    assert!(cluster.commit(&commit).is_ok());
}
