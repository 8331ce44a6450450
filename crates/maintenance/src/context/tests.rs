//! Scans and repair orders that a change of the group's servers interrupts.

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};

use epochstore_group::MemoryBudget;
use epochstore_index::{GroupIndex, IndexUpdate};
use epochstore_protocol::{
    ChunkBox, ChunkRegion, CommitPart, Epoch, Extent, FragmentMove, Incarnation, Mutation, NewStripe, ObjectId,
    PoolMap, RepairOrder, RepairReply, ReplicaKey, RetentionPressure, ServerState, Span,
};
use epochstore_transport::Credential;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::time::timeout;

use super::*;
use crate::plan::tests::{create_placement, create_stripe};

const GROUP: GroupId = GroupId(0);
const SERVER_COUNT: u32 = 6;
const CONTAINERS: [ContainerId; 2] = [ContainerId(1), ContainerId(2)];

#[derive(Default)]
struct MockHosts {
    index: GroupIndex,
    is_reconfiguring: AtomicBool,
}

impl GroupHosts for MockHosts {
    fn inspect_group(&self, _: GroupId, visit: &mut dyn FnMut(LeaderView<'_>)) {
        if !self.is_reconfiguring.load(Ordering::SeqCst) {
            visit(LeaderView {
                index: &self.index,
                active_containers: &BTreeSet::new(),
                members: &[],
                are_members_current: true,
                has_witness: false,
                witness_count: 0,
                expiry_fence: Default::default(),
                last_epoch: Epoch(1),
                last_lost_container: None,
            });
        }
    }

    fn list_served_groups(&self) -> Vec<GroupId> {
        unimplemented!()
    }

    fn propose_command(&self, _: GroupId, _: MaintenanceCommand) -> BoxFuture<'static, Result<Vec<Result<()>>>> {
        unimplemented!()
    }

    fn rewrite_replica(&self, _: ReplicaKey) {
        unimplemented!()
    }

    fn get_memory_budget(&self) -> Arc<MemoryBudget> {
        unimplemented!()
    }

    fn set_pressure(&self, _: RetentionPressure) {
        unimplemented!()
    }
}

/// The leader of a group with `stripe` in each of [`CONTAINERS`]. No server answers its requests.
struct TestLeader {
    context: Context,
    hosts: Arc<MockHosts>,
    placements: watch::Sender<Arc<Placement>>,
    stripe: StripeLocation,
    _listener: TcpListener,
}

impl TestLeader {
    fn new() -> Self {
        let (mut hosts, stripe) = (MockHosts::default(), create_stripe(SERVER_COUNT, 4));
        for container in CONTAINERS {
            hosts.index.apply_update(&build_update(container, &stripe), Epoch(1));
        }
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut map = PoolMap::clone(create_placement(SERVER_COUNT, &[]).get_map());
        map.servers.iter_mut().for_each(|entry| entry.address = listener.local_addr().unwrap().to_string());
        let (hosts, placement) = (Arc::new(hosts), Arc::new(Placement::new(Arc::new(map))));
        let maps = watch::channel(Some(placement.get_map().clone())).1;
        let placements = watch::Sender::new(placement.clone());
        let context = Context::new(MaintenanceOptions {
            instance: build_instance(placement.get_layout(GROUP).get_leader().unwrap()),
            hosts: hosts.clone(),
            session: Session::for_server(Credential::generate_pool(), Default::default(), maps, Default::default()),
            stores: Vec::new(),
            targets: Vec::new(),
            placements: placements.subscribe(),
            catalogs: watch::channel(Arc::default()).1,
            scrub_interval: None,
            rewrite_pool_files: Box::new(|| unimplemented!()),
        });
        Self { context, hosts, placements, stripe, _listener: listener }
    }

    fn mark_down(&self, server: ServerId) {
        self.placements.send_replace(Arc::new(create_placement(SERVER_COUNT, &[(server, ServerState::Down)])));
        self.context.new_placement.notify_waiters();
    }
}

fn build_instance(server: ServerId) -> ServerInstance {
    ServerInstance { server, incarnation: Incarnation(1) }
}

fn build_update(container: ContainerId, stripe: &StripeLocation) -> IndexUpdate {
    let (object, bounds) = (ObjectId(1), ChunkBox([Span { start: 0, length: 1 }].into_iter().collect()));
    let extents = vec![Extent::new(container, object, ChunkRegion { chunk: 0, bounds }, stripe.id, 0)];
    let writes = vec![vec![Mutation::WriteExtents { object, validated_epoch: Epoch::ZERO, extents }]];
    let receipts = stripe.holders.iter().copied().map(build_instance).collect();
    let stripes = vec![NewStripe { id: stripe.id, shape: stripe.shape, receipts }];
    IndexUpdate::new(container, CommitPart { group: GROUP, stripes, writes }).unwrap()
}

#[tokio::test(start_paused = true)]
async fn scan_resumes_after_a_reconfiguration_only_on_the_leader() {
    for remains_leader in [true, false] {
        let leader = TestLeader::new();
        let build_page = |container| (StripeScope { container, group: GROUP }, vec![leader.stripe.clone()]);
        let mut pages = pin!(leader.context.scan_stripes(GROUP, |_| true));
        assert_eq!(pages.try_next().await, Ok(Some(build_page(CONTAINERS[1]))));
        leader.hosts.is_reconfiguring.store(true, Ordering::SeqCst);
        timeout(RECONFIGURATION_TIMEOUT / 30, pages.try_next()).await.unwrap_err();
        match remains_leader {
            true => leader.hosts.is_reconfiguring.store(false, Ordering::SeqCst),
            false => leader.mark_down(leader.context.instance.server),
        }
        let remaining_pages = timeout(RECONFIGURATION_TIMEOUT / 2, pages.try_collect()).await.unwrap();
        assert_eq!(remaining_pages.ok(), remains_leader.then(|| vec![build_page(CONTAINERS[0])]));
    }
}

#[tokio::test(start_paused = true)]
async fn scan_fails_if_a_reconfiguration_does_not_end() {
    let leader = TestLeader::new();
    let mut pages = pin!(leader.context.scan_stripes(GROUP, |_| true));
    pages.try_next().await.unwrap();
    leader.hosts.is_reconfiguring.store(true, Ordering::SeqCst);
    let result = timeout(2 * RECONFIGURATION_TIMEOUT, pages.try_next()).await;
    assert!(matches!(result, Ok(Err(Error::GroupNotReady { .. }))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn repair_order_aborts_when_a_source_or_its_destination_is_marked_down() {
    for failed_index in [0, 5] {
        let leader = TestLeader::new();
        let (context, holders) = (&leader.context, &leader.stripe.holders);
        let order = RepairOrder {
            requires_idle_server: false,
            stripe: leader.stripe.clone(),
            source_indexes: (0..5).collect(),
            moves: vec![FragmentMove { index: 5, destination: holders[5] }],
            expiry_fence: Default::default(),
        };
        let has_fetches = || holders.iter().any(|&holder| context.source_fetches.get_count(holder) > 0);
        let scope = StripeScope { container: CONTAINERS[0], group: GROUP };
        let mut execution = pin!(repair::execute_order(context, scope, &order));
        timeout(Duration::from_millis(100), &mut execution).await.unwrap_err();
        assert!(has_fetches());
        leader.mark_down(holders[failed_index]);
        let reply = execution.now_or_never().expect("the order still waits for its servers").unwrap();
        assert!(matches!(reply, RepairReply::Executed { receipts: Err(Error::Unavailable(_)), .. }), "{reply:?}");
        assert!(!has_fetches());
    }
}
