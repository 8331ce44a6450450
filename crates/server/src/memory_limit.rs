//! Divides a server's memory between its index and its read caches.

use std::net::SocketAddr;

use epochstore_protocol::{PoolMap, ServerId};
use epochstore_session::read_shared_memory_bytes;
use rustix::process::{Resource, getrlimit};

/// The index gets one part in this many of a server's memory. The rest is for buffers and the reserve, and for the
/// logs, images and second copies of a restart or failover. `journal/admission-control.md` has the measurements.
pub(crate) const INDEX_MEMORY_DIVISOR: u64 = 6;
/// The read caches may grow to one part in this many. `journal/slow-disks.md` has the measurements.
pub(crate) const READ_CACHE_MEMORY_DIVISOR: u64 = 6;
/// The least memory that a server expects of a host that it shares.
const SHARE_BYTES_MIN: u64 = 192 << 20;

/// Returns the memory of `server`, which shares its host and control group with the servers of the same host name.
pub(crate) fn compute_server_memory(map: &PoolMap, server: ServerId) -> u64 {
    let own_host = map.get_server(server).map(|entry| get_host_name(&entry.address));
    let server_count = map.servers.iter().filter(|entry| Some(get_host_name(&entry.address)) == own_host).count();
    let shared_bytes = read_shared_memory_bytes();
    let share_bytes = (shared_bytes / server_count.max(1) as u64).max(SHARE_BYTES_MIN.min(shared_bytes));
    let process_limits = [Resource::Data, Resource::As].into_iter().filter_map(|resource| getrlimit(resource).current);
    process_limits.fold(share_bytes, u64::min)
}

fn get_host_name(address: &str) -> &str {
    if address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback()) {
        return "localhost";
    }
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loopback_addresses_are_one_host() {
        let names = ["127.0.0.2:1", "[::1]:2", "localhost:3", "store1:4"].map(get_host_name);
        assert_eq!(names, ["localhost", "localhost", "localhost", "store1"]);
    }
}
