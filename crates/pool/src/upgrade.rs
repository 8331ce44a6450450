//! Decides when a server may convert directories of an earlier disk format, which the earlier release then refuses.
//!
//! Until then the server writes nothing, and answers only pings. A voter counts the servers of each release, because it
//! alone knows the quorum. Every other server follows once it has found a registered or three converted ones, so
//! a pool of N servers makes O(N) probes per round. See `journal/upgrades.md`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{
    Claims, CredentialId, Error, MapVersion, PARITY_COUNT_MIN, PoolMap, Request, Response, Result, ServerState, decode,
    get_version_text,
};
use epochstore_transport::{Connector, Credential, Responder, Service, bind_listener, serve};
use futures::{StreamExt, stream};
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use crate::PoolNodeOptions;
use crate::message::{PeerRequest, call_peer, encode_reply};
use crate::raft::{Membership, Survey, is_quorum, read_membership};
use crate::registration::load_publication;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const ROUND_INTERVAL: Duration = Duration::from_millis(250);
/// The interval while servers of another release answer, which log every refused handshake.
const MISMATCH_ROUND_INTERVAL: Duration = Duration::from_secs(2);
const CONCURRENT_PROBE_COUNT_MAX: usize = 128;
/// How many random servers a non-voter probes in one round.
const SAMPLE_SERVER_COUNT: usize = 16;

/// Returns once the pool moves to this release. `directories` has one entry for each data directory of an earlier format.
/// `has_data` tells whether any of them has a record in its log.
pub async fn wait_for_pool_upgrade(directories: &[PoolNodeOptions], has_data: bool) -> Result<()> {
    let mut stored_maps = Vec::new();
    for options in directories {
        match load_publication(options) {
            Err(error @ Error::InvalidArgument(_)) => return Err(error),
            // Recovery deals with a failed device.
            result => stored_maps.push((options, result.ok().and_then(|publication| publication.map))),
        }
    }
    let newest = stored_maps.into_iter().max_by_key(|(_, map)| map.as_ref().map(|map| map.version));
    let (options, members) = match newest {
        Some((options, Some(map))) => {
            (options, StoredMembers { map: Some(map), membership: read_membership(&options.directory).ok().flatten() })
        }
        Some((options, None)) if has_data => (options, StoredMembers::default()),
        // The server has never joined a pool, and `Format` may be waiting for it.
        _ => return Ok(()),
    };
    let service = Arc::new(WaitingService { address: options.advertised_address.clone(), members: members.clone() });
    let listener = bind_listener(options.bind_address)?;
    tracing::warn!("{}", service.describe_state());
    tokio::select! {
        () = serve(listener, options.credential.clone(), service) => unreachable!("a listener serves until it is dropped"),
        () = poll_servers(options, members) => Ok(()),
    }
}

/// The servers and the voters of the pool. A server that was down has stored old ones.
#[derive(Clone, Default, Serialize, Deserialize)]
struct StoredMembers {
    map: Option<Arc<PoolMap>>,
    membership: Option<Membership>,
}

impl StoredMembers {
    fn get_map_version(&self) -> MapVersion {
        self.map.as_ref().map(|map| map.version).unwrap_or_default()
    }

    fn list_addresses(&self) -> Option<Vec<String>> {
        let entries = self.map.as_ref()?.servers.iter();
        let entries = entries.filter(|entry| entry.has_started() && entry.state != ServerState::Excluded);
        Some(entries.map(|entry| entry.address.clone()).collect())
    }

    fn adopt_newer_parts(&mut self, other: Self) {
        if other.get_map_version() > self.get_map_version() {
            self.map = other.map;
        }
        if other.membership.as_ref().map(Membership::log_id) > self.membership.as_ref().map(Membership::log_id) {
            self.membership = other.membership;
        }
    }
}

async fn poll_servers(options: &PoolNodeOptions, mut members: StoredMembers) {
    let (credential, is_voter) = (&options.credential, members.membership.is_some());
    let (mut is_mismatch_logged, mut converted_addresses) = (false, BTreeSet::new());
    loop {
        let addresses = members.list_addresses().unwrap_or_else(|| options.seeds.clone());
        let probe_count = if is_voter { addresses.len() } else { SAMPLE_SERVER_COUNT };
        let version = members.get_map_version();
        let sample = Vec::from_iter(addresses.choose_multiple(&mut rand::rng(), probe_count));
        let probes =
            stream::iter(sample).map(async |address| (address, probe_server(credential, address, version).await));
        let mut probes = probes.buffer_unordered(CONCURRENT_PROBE_COUNT_MAX);
        let mut counts = ReleaseCounts::default();
        while let Some((address, result)) = probes.next().await {
            match result {
                Ok(UpgradeState::Registered) => return,
                Ok(UpgradeState::Converted) => {
                    counts.waiting_addresses.insert(address);
                    converted_addresses.insert(address.clone());
                    // A server with a damaged superblock converts without waiting, so two prove nothing.
                    if converted_addresses.len() > PARITY_COUNT_MIN {
                        return;
                    }
                }
                Ok(UpgradeState::Waiting(other)) => {
                    counts.waiting_addresses.insert(address);
                    members.adopt_newer_parts(other);
                }
                Ok(UpgradeState::Empty) => counts.empty_count += 1,
                Err(error @ Error::VersionMismatch(_)) => {
                    counts.mismatch_count += 1;
                    if !std::mem::replace(&mut is_mismatch_logged, true) {
                        tracing::warn!(address, %error, "a server of the pool runs another release");
                    }
                }
                Err(_) => {}
            }
        }
        let permits_conversion = |membership| counts.permits_conversion(addresses.len(), membership);
        if is_voter
            && members.get_map_version() == version
            && members.membership.as_ref().is_some_and(permits_conversion)
        {
            return;
        }
        tokio::time::sleep(if counts.mismatch_count == 0 { ROUND_INTERVAL } else { MISMATCH_ROUND_INTERVAL }).await;
    }
}

/// The state of a server that runs this release.
enum UpgradeState {
    Waiting(StoredMembers),
    Converted,
    /// It is converted, and the pool service has registered it.
    Registered,
    /// Its disk has no pool, and so no vote.
    Empty,
}

/// Fails unless the server at `address` runs this release.
async fn probe_server(credential: &Credential, address: &str, known_version: MapVersion) -> Result<UpgradeState> {
    let connector = Connector::new(credential.clone());
    call_peer::<()>(&connector, address, &PeerRequest::Ping, PROBE_TIMEOUT).await?;
    let request = PeerRequest::Inspect { address: address.to_owned() };
    match call_peer(&connector, address, &request, PROBE_TIMEOUT).await {
        Ok(true) => {
            let survey: Survey = call_peer(&connector, address, &PeerRequest::Survey, PROBE_TIMEOUT).await?;
            Ok(if survey.is_registered { UpgradeState::Registered } else { UpgradeState::Converted })
        }
        Ok(false) => Ok(UpgradeState::Empty),
        Err(Error::Unavailable(_)) => {
            let request = PeerRequest::GetStoredMembers(known_version);
            call_peer(&connector, address, &request, PROBE_TIMEOUT).await.map(UpgradeState::Waiting)
        }
        Err(error) => Err(error),
    }
}

/// The answers of one round.
#[derive(Default)]
struct ReleaseCounts<'a> {
    waiting_addresses: BTreeSet<&'a str>,
    empty_count: usize,
    mismatch_count: usize,
}

impl ReleaseCounts<'_> {
    /// The converted servers must be able to elect a leader, and to serve without those that keep another release.
    fn permits_conversion(&self, server_count: usize, membership: &Membership) -> bool {
        let is_waiting =
            |id| membership.get_node(&id).is_some_and(|host| self.waiting_addresses.contains(&*host.address));
        2 * (self.waiting_addresses.len() + self.empty_count) > server_count
            && self.mismatch_count <= PARITY_COUNT_MIN
            && is_quorum(membership, is_waiting)
    }
}

struct WaitingService {
    address: String,
    members: StoredMembers,
}

impl WaitingService {
    fn describe_state(&self) -> String {
        format!(
            "server {} leaves its directories in an earlier disk format until most servers and most voters run release \
             {}, and at most {PARITY_COUNT_MIN} servers run another",
            self.address,
            get_version_text()
        )
    }
}

impl Service for WaitingService {
    /// `Inspect` must be refused: the answer false would let `Format` create a second pool.
    async fn handle_request(&self, _: &Claims, request: Request, _: &[u8], responder: Responder) {
        let message = match request {
            Request::PoolPeer(message) => decode(&message).ok(),
            _ => None,
        };
        responder.send(match message {
            Some(PeerRequest::Ping) => Ok(Response::PoolPeer(encode_reply(&()))),
            Some(PeerRequest::GetStoredMembers(known_version)) => {
                let mut members = self.members.clone();
                members.map.take_if(|map| map.version <= known_version);
                Ok(Response::PoolPeer(encode_reply(&members)))
            }
            _ => Err(Error::Unavailable(self.describe_state())),
        });
    }

    fn get_advertised_address(&self) -> Option<&str> {
        Some(&self.address)
    }

    /// No request of a client is served.
    fn is_revoked(&self, _: CredentialId) -> bool {
        false
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::ops::Range;

    use super::*;
    use crate::raft::VoterHost;

    #[test]
    fn conversion_needs_most_servers_and_most_voters_and_at_most_two_mismatches() {
        let addresses = Vec::from_iter((0..12).map(|index| format!("server-{index}:1")));
        let create_voter =
            |id: u64| (id, VoterHost { address: addresses[id as usize].clone(), ..VoterHost::default() });
        let voters = openraft::Membership::new(vec![(0..5).collect()], BTreeMap::from_iter((0..5).map(create_voter)));
        let membership = Membership::new(None, voters.unwrap());
        let permits_conversion = |waiting: Range<usize>, empty_count, mismatch_count| {
            let waiting_addresses = addresses[waiting].iter().map(String::as_str).collect();
            ReleaseCounts { waiting_addresses, empty_count, mismatch_count }
                .permits_conversion(addresses.len(), &membership)
        };
        assert!(permits_conversion(2..8, 1, 2));
        assert!(!permits_conversion(2..8, 0, 0), "half of the servers");
        assert!(!permits_conversion(3..12, 3, 0), "three of five voters have empty disks");
        assert!(!permits_conversion(0..9, 0, 3), "three servers of another release");
    }
}
