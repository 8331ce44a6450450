//! This server's identity and entry in the pool map: registration, the stored map, and readmission.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::timeouts::HEALTHY_DISK_STALL_MAX;
use epochstore_protocol::{Error, Incarnation, PoolMap, Result, ServerId, ServerInstance, ServerState};
use serde::{Deserialize, Deserializer, Serialize};
use tokio::time::sleep;

use crate::PoolNodeOptions;
use crate::directory::NodeDirectory;
use crate::files::{encode_file, read_records};
use crate::leader_call::call_leader;
use crate::message::{LeaderRequest, PeerRequest, Registration, ReplicaEvidence, call_peer};
use crate::node::Node;
use crate::raft::follows_recovery;
use crate::state::StoredCatalog;
use crate::stored_position::find_leftover_incarnation;
use crate::timekeeping::start_clock;
use crate::view::{MapStamp, Origin, Publication, View, ViewState};

const IDENTITY_FILE_NAME: &str = "identity";
/// The delay between attempts to register at a pool that does not list this server, or to be readmitted.
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// How long a starting process waits for an answer from its advertised address.
const ADDRESS_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// A new map or catalog is stored after a random delay in this range, so that the writes do not compete with a failover.
const STORE_DELAY: std::ops::Range<Duration> = Duration::from_millis(500)..Duration::from_secs(3);

/// The contents of the identity file.
#[derive(Serialize, Deserialize)]
struct Identity {
    server: ServerId,
    map: Arc<PoolMap>,
    stamp: MapStamp,
    directory_id: u64,
    #[serde(deserialize_with = "deserialize_appended_field")]
    catalog: (StoredCatalog, Origin),
}

/// A file of disk format 4 ends before the field.
fn deserialize_appended_field<'de, D: Deserializer<'de>, T: Default + Deserialize<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

/// Returns the identity file for any directory id, or `None` if the map does not list `address`.
fn prepare_identity(publication: Publication, address: &str) -> Option<impl Fn(u64) -> Vec<u8> + use<>> {
    let Publication { map, stamp, catalog, origin } = publication;
    let (map, catalog) = (map?, (StoredCatalog::from(catalog), origin));
    let server = map.find_server(address)?.0;
    Some(move |directory_id| {
        encode_file(&Identity { server, map: map.clone(), stamp, directory_id, catalog: catalog.clone() })
    })
}

/// Returns the stored map and catalog, after checking that the directory belongs to this server. A file that is damaged, or
/// that was misplaced from another server of the pool, counts as absent.
pub(crate) fn load_publication(options: &PoolNodeOptions) -> Result<Publication> {
    let Some(Identity { server, map, stamp, directory_id, catalog: (catalog, origin) }) =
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
    Ok(Publication { map: Some(map), stamp, catalog: catalog.into(), origin })
}

pub(crate) async fn maintain_registration(node: Arc<Node>) -> Result<()> {
    let is_first_start = node.view.get_map().is_none();
    let get_branch = || node.view.get_state().publication.get_history().get_last_branch().id;
    let stored_branch = get_branch();
    let process_token = node.process_token;
    check_advertised_address(&node).await?;
    let instance = register_process(&node, process_token).await?;
    start_clock(&node).await;
    // A directory has its identity before it has data.
    if is_first_start {
        store_identity(&node).await?;
    } else if get_branch() != stored_branch
        && let Err(error) = store_identity(&node).await
    {
        // Without the branch, the next start cannot tell a discarded history from a continuation of the stored one.
        tracing::warn!(%error, "cannot store the pool map");
    }
    node.view.set_instance(instance);
    tracing::info!(server = %instance.server, incarnation = %instance.incarnation, "registered");
    tokio::try_join!(
        store_publications(&node),
        follow_own_entry(&node, instance),
        verify_recovered_history(&node, process_token)
    )
    .map(drop)
}

/// Fails if another process answers at the advertised address, because a registration would end that one. Silence proves
/// nothing: a host behind address translation may not reach itself.
async fn check_advertised_address(node: &Node) -> Result<()> {
    let (connector, address) = (node.create_connector(), node.get_address());
    match call_peer::<u64>(&connector, address, &PeerRequest::GetProcessToken, ADDRESS_CHECK_TIMEOUT).await {
        Ok(process_token) if process_token != node.process_token => Err(Error::InvalidArgument(format!(
            "another server of this pool is running at advertise={address:?}; set `advertise` to this host's address, or \
             stop that server"
        ))),
        _ => Ok(()),
    }
}

async fn register_process(node: &Arc<Node>, process_token: u64) -> Result<ServerInstance> {
    let mut last_error = None;
    loop {
        let publication = node.view.get_state().publication.clone();
        let (known_versions, Publication { map, stamp, .. }) = (publication.get_branched_versions(), publication);
        let entry = map.as_ref().and_then(|map| map.find_server(node.get_address()));
        let version = map.as_ref().map(|map| map.version);
        // The data directories tie the server to their pool even if it has no stored map.
        let known_map = match node.options.stored_data.lineage {
            Some(lineage) => Some((version.unwrap_or_default(), MapStamp { lineage, ..stamp })),
            None => version.map(|version| (version, stamp)),
        };
        let registration = Registration {
            address: node.get_address().into(),
            known_versions,
            previous: entry.map(|(_, entry)| entry.incarnation).unwrap_or_default(),
            process_token,
            known_map,
            evidence: collect_evidence(node),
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

fn collect_evidence(node: &Node) -> ReplicaEvidence {
    let replicas = node.stored_replicas.get().into_iter().flatten().filter(|replica| replica.has_served);
    ReplicaEvidence {
        leftover_incarnation: find_leftover_incarnation(node),
        recorded_configurations: replicas.map(|replica| (replica.group, replica.configuration.clone())).collect(),
        directory_histories: node.options.stored_data.histories.clone(),
    }
}

/// Fails if `pool recover` has lost a map that this process has. Updates reveal that only if their versions are higher.
async fn verify_recovered_history(node: &Arc<Node>, process_token: u64) -> Result<()> {
    let mut verified_term = 0;
    loop {
        let recovery = node.view.wait_for_state(|ViewState { publication, leader, .. }| {
            let leader = leader.as_ref().filter(|leader| leader.lineage == publication.stamp.lineage)?;
            // The catalog proves nothing, because a recovered one replaces that of any server.
            let known_term = publication.origin.map_entry?.leader_id.term.max(verified_term);
            follows_recovery(leader, known_term).then(|| (leader.leadership.0, publication.clone()))
        });
        let (term, publication) = recovery.await;
        let registration = Registration {
            address: node.get_address().into(),
            // It matches no entry, so the request changes nothing.
            previous: Incarnation(u32::MAX),
            process_token,
            known_map: Some((publication.get_versions().map, publication.stamp)),
            known_versions: publication.get_branched_versions(),
            evidence: ReplicaEvidence::default(),
        };
        match call_leader::<Option<ServerInstance>>(node, LeaderRequest::Register(registration)).await {
            Ok(_) => verified_term = term,
            Err(error @ Error::Corrupt(_)) => return Err(error),
            Err(_) => sleep(RETRY_DELAY).await,
        }
    }
}

pub(crate) async fn store_identity(node: &Node) -> Result<()> {
    node.stored_origin.lock().await.take();
    store_changes(node).await
}

/// Returns once the identity file has the view's map and the lasting changes of its catalog.
pub(crate) async fn store_changes(node: &Node) -> Result<()> {
    let mut stored_origin = node.stored_origin.lock().await;
    let publication = node.view.get_state().publication.clone();
    let origin = Some(publication.origin);
    if origin != *stored_origin
        && let Some(encode_identity) = prepare_identity(publication, node.get_address())
    {
        node.directory.replace_file(IDENTITY_FILE_NAME, encode_identity).await?;
        *stored_origin = origin;
    }
    Ok(())
}

/// A start prefers the directory with the newest map. So the voter's log follows only once `path` has every map that the
/// old directory may have received meanwhile.
async fn switch_directory(
    directory: &NodeDirectory,
    view: &View,
    address: &str,
    path: &Path,
    directory_id: u64,
) -> Result<()> {
    loop {
        let publication = view.get_state().publication.clone();
        let version = publication.get_versions().map;
        let identity = prepare_identity(publication, address);
        let files = Vec::from_iter(identity.map(|encode_identity| (IDENTITY_FILE_NAME, encode_identity(directory_id))));
        if directory.move_files(path, directory_id, files, || view.get_versions().map == version).await? {
            return Ok(());
        }
    }
}

pub(crate) async fn move_files(node: &Node, path: &Path, directory_id: u64) -> Result<()> {
    let origin = node.view.get_state().publication.origin;
    switch_directory(&node.directory, &node.view, node.get_address(), path, directory_id).await?;
    // The old directory may have received a newer catalog meanwhile. The files have moved even if this store fails.
    let is_outdated = node.view.get_state().publication.origin != origin;
    if is_outdated && let Err(error) = store_identity(node).await {
        tracing::warn!(%error, "cannot store the pool map");
    }
    Ok(())
}

async fn store_publications(node: &Node) -> Result<()> {
    let mut has_failed = false;
    loop {
        sleep(rand::random_range(STORE_DELAY)).await;
        let origin = node.view.get_state().publication.origin;
        match store_changes(node).await {
            Ok(()) => {
                has_failed = false;
                node.view.wait_for_state(|state| (state.publication.origin != origin).then_some(())).await;
            }
            // The previous file stays valid, and a full disk must not stop a server from serving reads.
            Err(error) if !std::mem::replace(&mut has_failed, true) => {
                tracing::warn!(%error, "cannot store the pool map");
            }
            Err(_) => {}
        }
    }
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
            && node.detector.is_link_stable()
            && let Err(error) = call_leader::<()>(node, LeaderRequest::Readmit(instance)).await
        {
            tracing::debug!(%error, "cannot ask for readmission");
        }
        sleep(RETRY_DELAY).await;
    }
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{MapVersion, PoolId, PoolParameters, ServerEntry};

    use super::*;
    use crate::view::compute_map_digest;

    fn make_publication(version: MapVersion) -> Publication {
        let (address, fault_domain) = ("host:1".into(), String::new());
        let entry = ServerEntry {
            address,
            fault_domain,
            state: ServerState::Up,
            incarnation: Incarnation(1),
            changed_version: version,
        };
        let parameters = PoolParameters { pool: PoolId(1), group_count: 1, initial_server_count: 1 };
        let map = PoolMap { parameters, version, servers: vec![entry], table: None };
        let stamp = MapStamp { digest: compute_map_digest(&map), ..MapStamp::default() };
        Publication { map: Some(Arc::new(map)), stamp, ..Publication::default() }
    }

    #[test]
    fn a_move_includes_the_map_that_arrives_meanwhile() {
        let root = tempfile::tempdir().unwrap();
        let (directory, path) = (NodeDirectory::open(&root.path().join("old"), 1).unwrap(), root.path().join("new"));
        let view = View::new(make_publication(MapVersion(1)));
        let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build().unwrap();
        // The first write of the move waits for the only blocking thread, which the update releases.
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        runtime.spawn_blocking(move || receiver.recv());
        let update_map = async {
            view.apply_update(make_publication(MapVersion(2)).compute_update(view.get_versions())).unwrap();
            drop(sender);
        };
        let switch = switch_directory(&directory, &view, "host:1", &path, 2);
        runtime.block_on(futures::future::join(switch, update_map)).0.unwrap();
        let identity: Identity = read_records(&directory.get_path().join(IDENTITY_FILE_NAME)).unwrap().remove(0);
        assert_eq!((identity.directory_id, identity.map.version), (2, MapVersion(2)));
    }
}
