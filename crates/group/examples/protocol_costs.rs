//! Measures the CPU time, messages and disk bytes of the group protocol, summed over all hosts, without any I/O.
//!
//! Run it with `cargo run --release -p epochstore-group --example protocol_costs`. An optional argument divides
//! the commit counts, for a shorter run.

use std::sync::Arc;
use std::time::Duration;

use epochstore_group::{Action, Event, GroupHost, HostOptions, Now};
use epochstore_placement::{Placement, choose_group_count};
use epochstore_pool::{MembershipChange, PoolState};
use epochstore_protocol::{
    ChunkBox, ChunkRegion, Commit, CommitId, CommitPart, ContainerId, Epoch, Extent, Generation, GroupId, GroupRequest,
    Incarnation, Mutation, NewServer, NewStripe, ObjectId, PoolId, PoolRequest, ServerId, ServerInstance, StripeId,
    StripeShape,
};
use rustix::time::{ClockId, clock_gettime};

const UNIX_TIME: Duration = Duration::from_secs(1_800_000_000);
/// The virtual time of one round, so that timers such as the one that drops finished decisions run.
const ROUND_DURATION: Duration = Duration::from_millis(4);
const GENERATION: Generation = Generation(UNIX_TIME.as_secs() as u32);
const SHAPE: StripeShape = StripeShape { payload_bytes: 1 << 20, data_count: 16, parity_count: 2 };

#[derive(Default)]
struct Costs {
    host_time: Duration,
    /// The sum over all rounds of the slowest host's time.
    critical_path_time: Duration,
    round_count: usize,
    message_count: usize,
    written_bytes: usize,
    pool_request_count: usize,
}

/// Hosts that exchange their outputs in lockstep rounds.
struct Pool {
    state: PoolState,
    placement: Arc<Placement>,
    hosts: Vec<Option<GroupHost>>,
    inboxes: Vec<Vec<Event>>,
    costs: Costs,
    commit_count: u32,
    now: Now,
}

/// Unlike wall time, this excludes the time that other processes take on a busy machine.
fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

fn make_instance(server: u32, incarnation: u32) -> ServerInstance {
    ServerInstance { server: ServerId(server), incarnation: Incarnation(incarnation) }
}

impl Pool {
    fn start(server_count: u32) -> Self {
        Self::start_with(server_count, |_| {})
    }

    fn start_with(server_count: u32, configure_host: impl Fn(&mut HostOptions)) -> Self {
        let mut state = PoolState::new(PoolId(1));
        let make_server = |index| NewServer { address: format!("server-{index}:1"), fault_domain: String::new() };
        let (servers, group_count) =
            ((0..server_count).map(make_server).collect(), choose_group_count(server_count as usize));
        state.execute_request(UNIX_TIME, &PoolRequest::Format { servers, group_count }).expect("the format is valid");
        let make_host = |server| {
            let mut options = HostOptions::new(make_instance(server, 1), 0, 1);
            configure_host(&mut options);
            Some(GroupHost::new(options, Vec::new()))
        };
        let mut pool = Self {
            placement: Arc::new(Placement::new(state.get_map().expect("the pool is formatted").clone())),
            state,
            hosts: (0..server_count).map(make_host).collect(),
            inboxes: vec![Vec::new(); server_count as usize],
            costs: Costs::default(),
            commit_count: 0,
            now: Now { monotonic: Duration::ZERO, unix: UNIX_TIME },
        };
        let register = |server| MembershipChange::Register { previous: make_instance(server, 0), process_token: 1 };
        pool.change_membership(&(0..server_count).map(register).collect::<Vec<_>>());
        pool
    }

    fn change_membership(&mut self, changes: &[MembershipChange]) {
        self.state.change_membership(changes);
        self.placement = Arc::new(Placement::new(self.state.get_map().expect("the pool is formatted").clone()));
        self.inboxes.iter_mut().for_each(|inbox| inbox.push(Event::Map(self.placement.clone())));
        self.run_until_idle();
    }

    fn run_until_idle(&mut self) {
        while self.inboxes.iter().any(|inbox| !inbox.is_empty()) {
            self.costs.round_count += 1;
            self.now.monotonic += ROUND_DURATION;
            let inboxes = std::mem::replace(&mut self.inboxes, vec![Vec::new(); self.hosts.len()]);
            let mut slowest_time = Duration::ZERO;
            for (index, events) in inboxes.into_iter().enumerate().filter(|(_, events)| !events.is_empty()) {
                let Some(host) = &mut self.hosts[index] else { continue };
                let start = get_cpu_time();
                events.into_iter().for_each(|event| host.handle_event(self.now, event));
                host.flush(self.now);
                let elapsed = get_cpu_time() - start;
                self.costs.host_time += elapsed;
                slowest_time = slowest_time.max(elapsed);
                let actions: Vec<_> = std::iter::from_fn(|| host.poll_action()).collect();
                actions.into_iter().for_each(|action| self.execute_action(index, action));
            }
            self.costs.critical_path_time += slowest_time;
        }
    }

    fn execute_action(&mut self, index: usize, action: Action) {
        match action {
            Action::Reply { result, .. } => _ = result.expect("no commit is refused"),
            Action::Send { server, group, message } => {
                self.costs.message_count += 1;
                self.inboxes[server.0 as usize].push(Event::Peer {
                    sender: make_instance(index as u32, 1),
                    group,
                    message,
                });
            }
            Action::Persist { sequence, writes } => {
                self.costs.written_bytes += writes.iter().map(|(_, write)| write.get_length()).sum::<usize>();
                self.inboxes[index].push(Event::Persisted { sequence });
            }
            Action::Pool { token, request } => {
                self.costs.pool_request_count += 1;
                self.inboxes[index]
                    .push(Event::PoolReply { token, result: self.state.execute_request(UNIX_TIME, &request) });
            }
            _ => {}
        }
    }

    /// Queues a commit of one 16+2 stripe to each of `part_count` consecutive groups among the first `group_count`.
    /// 8,000 clients take turns.
    fn submit_commit(&mut self, part_count: u32, group_count: u32) {
        self.commit_count += 1;
        let (client, sequence) = (u64::from(self.commit_count % 8000), self.commit_count);
        let (container, object) = (ContainerId(1), ObjectId(1));
        let build_part = |part_index| {
            let group = GroupId(((sequence + part_index) % group_count) as u16);
            let id = StripeId { generation: GENERATION, client, sequence: sequence * part_count + part_index };
            let holders = self.placement.get_layout(group).choose_holders(id, SHAPE.get_width());
            let stripe =
                NewStripe { id, shape: SHAPE, receipts: holders.map(|holder| make_instance(holder.0, 1)).collect() };
            let bounds = ChunkBox::from_byte_range(((sequence >> 8) % 64) << 20, SHAPE.payload_bytes);
            let region = ChunkRegion { chunk: u64::from(sequence >> 14 << 8 | (sequence & 255)), bounds };
            let extents = vec![Extent::new(container, object, region, id, 0)];
            let write = vec![Mutation::WriteExtents { object, validated_epoch: Epoch::ZERO, extents }];
            CommitPart { group, stripes: vec![stripe], writes: vec![write] }
        };
        let parts: Vec<_> = (0..part_count).map(build_part).collect();
        let (group, id) = (parts[0].group, CommitId { generation: GENERATION, client, sequence });
        let commit =
            Commit { id, completed_below: sequence, container, minimum_epoch: Epoch::ZERO, fence_token: None, parts };
        let leader = self.placement.get_layout(group).replicas[0];
        self.inboxes[leader.0 as usize].push(Event::Request { token: 0, group, request: GroupRequest::Commit(commit) });
    }

    fn kill_server(&mut self, server: ServerId) {
        self.hosts[server.0 as usize] = None;
        self.change_membership(&[MembershipChange::MarkDown(make_instance(server.0, 1))]);
    }

    /// Runs the timers that are due after `duration`.
    fn advance_clock(&mut self, duration: Duration) {
        self.now.monotonic += duration;
        self.inboxes.iter_mut().for_each(|inbox| inbox.push(Event::Map(self.placement.clone())));
        self.run_until_idle();
    }

    fn print_costs(&mut self, name: &str, operation_count: usize) {
        let costs = std::mem::take(&mut self.costs);
        let divide = |total: f64| total / operation_count as f64;
        println!(
            "{name:<44}{:>12.1}{:>14.1}{:>10.2}{:>12.0}{:>8}{:>8}",
            divide(costs.host_time.as_secs_f64() * 1e6),
            divide(costs.critical_path_time.as_secs_f64() * 1e6),
            divide(costs.message_count as f64),
            divide(costs.written_bytes as f64),
            costs.round_count,
            costs.pool_request_count,
        );
    }
}

fn main() {
    let divisor: usize = std::env::args().nth(1).map_or(1, |text| text.parse().expect("the divisor is an integer"));
    println!(
        "{:<44}{:>12}{:>14}{:>10}{:>12}{:>8}{:>8}",
        "operation", "CPU us", "critical us", "messages", "disk bytes", "rounds", "pool"
    );
    Pool::start(1000).print_costs("first activation of 1,000 servers", 1);
    for (part_count, concurrency, commit_count) in
        [(1, 100, 200_000), (1, 8000, 1_600_000), (2, 100, 100_000), (2, 8000, 200_000)]
    {
        let commit_count = (commit_count / divisor.max(1)).next_multiple_of(concurrency);
        let mut pool = Pool::start(36);
        pool.costs = Costs::default();
        for _ in 0..commit_count / concurrency {
            (0..concurrency).for_each(|_| pool.submit_commit(part_count, choose_group_count(36).into()));
            pool.run_until_idle();
        }
        pool.print_costs(&format!("commit to {part_count} groups, {concurrency} at a time"), commit_count);
        pool.kill_server(ServerId(0));
        pool.print_costs(&format!("  failover after {commit_count} of them"), 1);
    }
    for stripe_count in [25_000, 250_000, 1_000_000].map(|count| count / divisor.max(1)) {
        [false, true].into_iter().for_each(|is_linked| measure_large_failover(stripe_count, is_linked));
    }
}

/// Kills the leader of one group with `stripe_count` stripes.
fn measure_large_failover(stripe_count: usize, is_linked: bool) {
    let mut pool = Pool::start_with(36, |options| options.link_bytes_min = if is_linked { 0 } else { usize::MAX });
    for _ in 0..stripe_count.div_ceil(1000) {
        (0..1000).for_each(|_| pool.submit_commit(1, 1));
        pool.run_until_idle();
    }
    pool.costs = Costs::default();
    pool.kill_server(pool.placement.get_layout(GroupId(0)).replicas[0]);
    let method = if is_linked { "links" } else { "images" };
    pool.print_costs(&format!("failover of {stripe_count} stripes with {method}"), 1);
    if is_linked {
        (0..2).for_each(|_| pool.advance_clock(Duration::from_secs(1)));
        pool.print_costs("  backfill of the witness", 1);
    }
}
