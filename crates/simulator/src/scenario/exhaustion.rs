//! Exhausts resources, and checks what `docs/operations/limits.md` promises then.

use std::rc::Rc;
use std::time::Duration;

use epochstore_client::{Container, Error, Pool, ReadPosition, Result};
use epochstore_group::Event;
use epochstore_protocol::{
    self as protocol, ContainerOptions, Epoch, NAME_BYTES_MAX, ObjectId, PoolRequest, Redundancy, ServerId, UsageLevel,
};

use super::client::Client;
use super::world::World;

/// The workload uses a negligible part of it.
pub(super) const INDEX_MEMORY_BYTES: u64 = 1 << 30;
/// A leader can refuse for this long after the end of an exhaustion, if a fault keeps it from hearing of the end.
const NOTICE_DELAY_MAX: Duration = Duration::from_secs(15);
/// A server notices a shortage of index memory within this time.
const DETECTION_DELAY: Duration = Duration::from_millis(500);
/// A client retries `NoSpace` for 5 s.
const REFUSAL_DURATION_MAX: Duration = Duration::from_secs(7);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Resource {
    FragmentSpace,
    LogSpace,
    IndexMemory,
    Catalog,
}

impl Resource {
    pub const OF_SERVERS: [Self; 3] = [Self::FragmentSpace, Self::LogSpace, Self::IndexMemory];
    pub const ALL: [Self; 4] = [Self::FragmentSpace, Self::LogSpace, Self::IndexMemory, Self::Catalog];

    /// Returns the words with which an error message names the resource.
    pub fn get_name(self) -> &'static str {
        self.get_event().trim_start_matches("refusal: ")
    }

    fn get_event(self) -> &'static str {
        match self {
            Self::FragmentSpace => "refusal: disk space",
            Self::LogSpace => "refusal: log space",
            Self::IndexMemory => "refusal: index memory",
            Self::Catalog => "refusal: catalog",
        }
    }
}

/// Sets how much of a server's `resource` is in use, as if by other jobs. The level survives restarts.
pub(super) async fn set_usage_level(world: &World, server: ServerId, resource: Resource, level: UsageLevel) {
    world.wait_for_resumption(server).await;
    world.get_store(server).usage_levels.insert(resource, level);
    world.usage_change_times.borrow_mut().insert(resource, world.get_time());
    report_log_level(world, server);
    world.call_maintenance(server, |maintenance| maintenance.handle_replica_write());
}

pub(super) fn report_log_level(world: &World, server: ServerId) {
    let level = world.get_store(server).get_level(Resource::LogSpace);
    world.get_cluster().deliver_event(server, Event::Usage(protocol::Resource::LogSpace, level));
}

/// Returns a count of fragments whose index entries, of 16 bytes each, give the server its level of index memory.
pub(super) fn count_injected_fragments(world: &World, server: ServerId) -> u64 {
    match world.get_store(server).get_level(Resource::IndexMemory) {
        UsageLevel::Available | UsageLevel::Scarce => 0,
        UsageLevel::Exhausted => INDEX_MEMORY_BYTES / 44 * 3,
        UsageLevel::ReserveExhausted => INDEX_MEMORY_BYTES / 24 * 3,
    }
}

/// Returns whether `message` names a resource that was exhausted during an operation that began at `start_time`.
pub(super) fn is_refusal_explained(world: &World, message: &str, start_time: Duration) -> bool {
    let servers = world.get_cluster().list_servers();
    world.usage_change_times.borrow().iter().any(|(&resource, &change_time)| {
        let is_exhausted = |server: &ServerId| world.get_store(*server).get_level(resource) > UsageLevel::Available;
        message.contains(resource.get_name())
            && (change_time + NOTICE_DELAY_MAX >= start_time || servers.iter().any(is_exhausted))
    })
}

/// Exhausts one resource of a pool that has load but no other fault. An update must be refused quickly, by the
/// resource's name and without an effect. Reads and deletions must work, and so must the update afterwards.
pub(super) async fn verify_exhaustion(world: &Rc<World>, pool: &Pool) -> Result<()> {
    let resource = Resource::ALL[world.draw_number(0..Resource::ALL.len())];
    let level = if world.draw_bool(0.5) { UsageLevel::Exhausted } else { UsageLevel::ReserveExhausted };
    let redundancy = if world.parameters.has_three_parities { Redundancy::new(15, 3) } else { Redundancy::DEFAULT };
    let container = pool.create_container("exhaustion", ContainerOptions { redundancy, ..Default::default() }).await?;
    let (object, value) = (container.open_object(ObjectId(1))?, vec![7; 8 << 10]);
    let get_value = async |dkey: &[u8]| object.get(dkey, b"a", &ReadPosition::Latest).await.map(|read| read.value);
    let epoch = object.put(b"old", b"a", value.clone()).await?;
    let new_name = build_snapshot_name(u64::MAX);
    let apply_update = async || match resource {
        Resource::Catalog => container.create_snapshot(&new_name).await.map(drop),
        _ => object.put(b"new", b"a", value.clone()).await.map(drop),
    };
    let is_update_visible =
        async || Ok::<_, Error>(get_value(b"new").await?.is_some() || container.get_snapshot(&new_name).await.is_ok());

    world.has_load.set(true);
    Client::start_process(world);
    match resource {
        Resource::Catalog => fill_catalog(world, &container, container.create_snapshot("first").await?.epoch),
        _ => set_all_levels(world, resource, level).await,
    }
    world.sleep_for(DETECTION_DELAY).await;
    let start_time = world.get_time();
    let (result, duration) = (apply_update().await, world.get_time() - start_time);
    let is_named = matches!(&result, Err(Error::NoSpace(message)) if message.contains(resource.get_name()));
    assert!(is_named && duration <= REFUSAL_DURATION_MAX, "I10: without {resource:?}: {result:?} after {duration:?}");
    assert!(!is_update_visible().await?, "I4: an update that was refused for {resource:?} is visible");
    world.count_event(resource.get_event());
    let old = get_value(b"old").await?;
    assert!(
        old.is_some_and(|old| old.epoch == epoch && old.value == value),
        "I5: a value changed without {resource:?}"
    );
    object.punch_dkey(b"old").await?;

    match resource {
        Resource::Catalog => container.delete_snapshot(&build_snapshot_name(0)).await?,
        _ => set_all_levels(world, resource, UsageLevel::Available).await,
    }
    apply_update().await?;
    assert!(is_update_visible().await?, "I6: an update after the return of {resource:?} is not visible");
    world.has_load.set(false);
    pool.delete_container(container.get_name()).await
}

async fn set_all_levels(world: &World, resource: Resource, level: UsageLevel) {
    let servers = world.get_cluster().list_servers();
    for server in servers {
        set_usage_level(world, server, resource, level).await;
    }
}

/// Fills the container's share of the catalog with snapshots at the closed `epoch`.
fn fill_catalog(world: &World, container: &Container, epoch: Epoch) {
    let build_request = |number: u64| {
        let (container, name) = (container.get_id(), build_snapshot_name(number));
        PoolRequest::RecordSnapshot { token: !number, container, name, epoch, lifetime: None }
    };
    world.get_cluster().update_pool(|pool, now| {
        (0..).map(build_request).find(|request| pool.execute_request(now, request).is_err());
    });
}

fn build_snapshot_name(number: u64) -> String {
    format!("{number:-<NAME_BYTES_MAX$}")
}
