//! This server's identity and entry in the pool map: registration, the stored map, and readmission.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::timeouts::HEALTHY_DISK_STALL_MAX;
use epochstore_protocol::{Error, PoolMap, Result, ServerId, ServerInstance, ServerState};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::PoolNodeOptions;
use crate::files::{encode_file, read_records};
use crate::leader_call::call_leader;
use crate::message::{LeaderRequest, Registration};
use crate::node::Node;
use crate::timekeeping::start_clock;
use crate::view::{MapStamp, Publication};

const IDENTITY_FILE_NAME: &str = "identity";
/// The delay between attempts to register at a pool that does not list this server, or to be readmitted.
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A new map is stored after a random delay in this range, so that the writes do not compete with a failover.
const STORE_DELAY: std::ops::Range<Duration> = Duration::from_millis(500)..Duration::from_secs(3);

/// The contents of the identity file.
#[derive(Serialize, Deserialize)]
struct Identity {
    server: ServerId,
    map: Arc<PoolMap>,
    stamp: MapStamp,
    directory_id: u64,
}

/// Returns the stored map, after checking that the directory belongs to this server. A file that is damaged, or
/// that was misplaced from another server of the pool, counts as absent.
pub(crate) fn load_publication(options: &PoolNodeOptions) -> Result<Publication> {
    let Some(Identity { server, map, stamp, directory_id }) =
        read_records(&options.directory.join(IDENTITY_FILE_NAME))?.pop()
    else {
        return Ok(Publication::default());
    };
    let stored = (map.parameters.pool, map.get_server(server).map_or("", |entry| &entry.address));
    let expected = (options.credential.claims.pool, options.advertised_address.as_str());
    if stored != expected {
        if stored.0 == expected.0 && (directory_id != options.directory_id || !options.is_directory_consistent) {
            tracing::warn!(%server, "ignoring the identity file of another server");
            return Ok(Publication::default());
        }
        return Err(Error::InvalidArgument(format!(
            "{} belongs to server {server} at {} in pool {}, but this server advertises {} in pool {}",
            options.directory.display(),
            stored.1,
            stored.0,
            expected.1,
            expected.0
        )));
    }
    Ok(Publication { map: Some(map), stamp, ..Publication::default() })
}

pub(crate) async fn maintain_registration(node: Arc<Node>) -> Result<()> {
    let is_first_start = node.view.get_map().is_none();
    let instance = register_process(&node).await?;
    start_clock(&node).await;
    // A directory has its identity before it has data.
    if is_first_start {
        store_identity(&node, instance.server).await?;
    }
    node.view.set_instance(instance);
    tracing::info!(server = %instance.server, incarnation = %instance.incarnation, "registered");
    tokio::try_join!(store_maps(&node, instance.server, is_first_start), follow_own_entry(&node, instance)).map(drop)
}

async fn register_process(node: &Arc<Node>) -> Result<ServerInstance> {
    let process_token = rand::random();
    let mut last_error = None;
    loop {
        let Publication { map, stamp, .. } = node.view.get_state().publication.clone();
        let entry = map.as_ref().and_then(|map| map.find_server(node.get_address()));
        let version = map.as_ref().map(|map| map.version);
        // The data directories tie the server to their pool even if it has no stored map.
        let known_map = match node.options.stored_data.lineage {
            Some(lineage) => Some((version.unwrap_or_default(), MapStamp { lineage, ..stamp })),
            None => version.map(|version| (version, stamp)),
        };
        let registration = Registration {
            address: node.get_address().into(),
            previous: entry.map(|(_, entry)| entry.incarnation).unwrap_or_default(),
            process_token,
            known_map,
        };
        match call_leader(node, LeaderRequest::Register(registration)).await {
            Ok(Some(instance)) => return Ok(instance),
            // The response has brought the map with the current incarnation.
            Ok(None) => {}
            Err(error @ (Error::Corrupt(_) | Error::Malformed(_))) => return Err(error),
            Err(error) => {
                if last_error.replace(error.clone()).as_ref() != Some(&error) {
                    tracing::warn!(%error, "waiting to register");
                }
                sleep(RETRY_DELAY).await;
            }
        }
    }
}

pub(crate) async fn store_identity(node: &Node, server: ServerId) -> Result<()> {
    let _exclusive = node.identity_file.lock().await;
    let Publication { map: Some(map), stamp, .. } = node.view.get_state().publication.clone() else { return Ok(()) };
    let encode_identity = |directory_id| encode_file(&Identity { server, map: map.clone(), stamp, directory_id });
    node.directory.replace_file(IDENTITY_FILE_NAME, encode_identity).await
}

/// The identity precedes the voter's log in `path`, so a start never prefers the old directory to a newer log.
pub(crate) async fn move_files(node: &Node, path: &Path, directory_id: u64) -> Result<()> {
    let Publication { map, stamp, .. } = node.view.get_state().publication.clone();
    let identity = map.and_then(|map| {
        let server = map.find_server(node.get_address())?.0;
        Some((IDENTITY_FILE_NAME, encode_file(&Identity { server, map, stamp, directory_id })))
    });
    node.directory.move_files(path, directory_id, identity.into_iter().collect()).await
}

async fn store_maps(node: &Node, server: ServerId, is_current_map_stored: bool) -> Result<()> {
    let mut maps = node.view.watch_map();
    if !is_current_map_stored {
        maps.mark_changed();
    }
    while maps.changed().await.is_ok() {
        sleep(rand::random_range(STORE_DELAY)).await;
        maps.mark_unchanged();
        // The previous file stays valid, and a full disk must not stop a server from serving reads.
        if let Err(error) = store_identity(node, server).await {
            tracing::warn!(%error, "cannot store the pool map");
        }
    }
    Ok(())
}

/// Asks for readmission while this server is `Down`, and fails once another process has registered in its place.
async fn follow_own_entry(node: &Arc<Node>, instance: ServerInstance) -> Result<()> {
    loop {
        let incarnation = node.view.wait_for_state(|state| {
            let entry = state.publication.map.as_ref()?.get_server(instance.server)?;
            (entry.state == ServerState::Down || entry.incarnation != instance.incarnation).then_some(entry.incarnation)
        });
        let incarnation = incarnation.await;
        if incarnation != instance.incarnation {
            return Err(Error::AlreadyExists(format!(
                "another process has registered as {} with incarnation {incarnation}",
                node.get_address()
            )));
        }
        if (node.options.get_disk_stall)() < HEALTHY_DISK_STALL_MAX
            && let Err(error) = call_leader::<()>(node, LeaderRequest::Readmit(instance)).await
        {
            tracing::debug!(%error, "cannot ask for readmission");
        }
        sleep(RETRY_DELAY).await;
    }
}
