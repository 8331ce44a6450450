//! The server's view of the pool: the placement under its newest map, and the catalog.

use std::cmp::Ordering;
use std::sync::Arc;
use std::time::Duration;

use epochstore_placement::Placement;
use epochstore_pool::PoolNode;
use epochstore_protocol::{
    Epoch, Error, GroupId, MAP_WAIT_TIMEOUT_MAX, MapVersion, PoolMap, Response, Result, ServerInstance,
};
use epochstore_transport::get_known_addresses;
use tokio::sync::watch;

/// Shares one [`Placement`] per map version among the tasks of the data runtime.
#[derive(Clone)]
pub(crate) struct PoolView {
    pub(crate) node: PoolNode,
    instance: ServerInstance,
    placement: watch::Sender<Arc<Placement>>,
}

impl PoolView {
    /// Starts to follow the maps of `node`, beginning with `map`.
    pub(crate) fn start(node: PoolNode, instance: ServerInstance, map: Arc<PoolMap>) -> Self {
        let view = Self { node, instance, placement: watch::Sender::new(Arc::new(Placement::new(map))) };
        tokio::spawn(view.clone().follow_maps());
        view
    }

    async fn follow_maps(self) {
        let mut maps = self.node.watch_map();
        loop {
            let map = maps.borrow_and_update().clone();
            if let Some(map) = map {
                self.install_map(map);
            }
            if maps.changed().await.is_err() {
                return;
            }
        }
    }

    fn install_map(&self, map: Arc<PoolMap>) {
        self.placement.send_if_modified(|placement| {
            let is_newer = map.version > placement.get_map().version;
            if is_newer {
                *placement = Arc::new(Placement::new(map));
            }
            is_newer
        });
    }

    pub(crate) fn get_placement(&self) -> Arc<Placement> {
        self.placement.borrow().clone()
    }

    pub(crate) fn watch_placement(&self) -> watch::Receiver<Arc<Placement>> {
        self.placement.subscribe()
    }

    /// Returns once the server has at least `version`.
    pub(crate) async fn catch_up(&self, version: MapVersion) -> Result<()> {
        if self.placement.borrow().get_map().version < version {
            self.install_map(self.node.wait_for_map(version).await?);
        }
        Ok(())
    }

    pub(crate) fn build_map_response(&self, known_version: MapVersion) -> Response {
        let delta = self.get_placement().get_map().compute_delta(known_version);
        let (pool_time, wall_time) = (self.node.get_clock().get_time(), self.node.get_clock().estimate_wall_time());
        let mut host_addresses =
            Vec::from_iter(delta.servers.iter().map(|(_, entry)| get_known_addresses(&entry.address)));
        if host_addresses.iter().all(Vec::is_empty) {
            host_addresses.clear();
        }
        let (clock, wall_time) = (Epoch::from_unix_time(pool_time), wall_time.unwrap_or(pool_time));
        Response::Map { delta, clock, wall_time, host_addresses }
    }

    /// Answers `Request::WaitForMap`.
    pub(crate) async fn wait_for_newer_map(&self, known_version: MapVersion, timeout: Duration) -> Response {
        let mut placements = self.watch_placement();
        let newer_map = placements.wait_for(|placement| placement.get_map().version > known_version);
        drop(tokio::time::timeout(timeout.min(MAP_WAIT_TIMEOUT_MAX), newer_map).await);
        self.build_map_response(known_version)
    }

    /// Refuses a request for `group` whose map is older than the server's, and catches up if it is newer.
    pub(crate) async fn admit_request(&self, version: MapVersion, group: GroupId) -> Result<()> {
        loop {
            let current = self.check_group(group)?;
            match version.cmp(&current) {
                // The sender's map names a later incarnation, so this process is about to exit.
                Ordering::Equal
                    if self.placement.borrow().get_map().get_instance(self.instance.server) != Some(self.instance) =>
                {
                    return Err(Error::Unavailable(format!("another process has replaced {:?}", self.instance)));
                }
                Ordering::Equal => return Ok(()),
                Ordering::Less => return Err(Error::StaleMap { current }),
                Ordering::Greater => self.catch_up(version).await?,
            }
        }
    }

    /// Like [`Self::admit_request`], but serves a sender whose map is newer at once. Fragments are immutable and their reader
    /// verifies them, and a late or down server may be unable to fetch that map.
    pub(crate) async fn admit_fragment_read(&self, version: MapVersion, group: GroupId) -> Result<()> {
        if version > self.check_group(group)? { Ok(()) } else { self.admit_request(version, group).await }
    }

    /// Checks that `group` exists, and returns the server's map version.
    pub(crate) fn check_group(&self, group: GroupId) -> Result<MapVersion> {
        let placement = self.placement.borrow();
        let map = placement.get_map();
        let group_count = map.parameters.group_count;
        if group.0 >= group_count {
            return Err(Error::InvalidArgument(format!("group {group} is not below group_count={group_count}")));
        }
        Ok(map.version)
    }
}
