//! Divides a server's memory between its index and its read caches.

use std::net::SocketAddr;
use std::path::Path;

use epochstore_protocol::{PoolMap, ServerId};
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
    let system = rustix::system::sysinfo();
    let host_bytes = (system.totalram as u64).saturating_mul(system.mem_unit.into());
    let memberships = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let cgroup_bytes = read_cgroup_limit(Path::new("/sys/fs/cgroup"), &memberships).unwrap_or(u64::MAX);
    let own_host = map.get_server(server).map(|entry| get_host_name(&entry.address));
    let server_count = map.servers.iter().filter(|entry| Some(get_host_name(&entry.address)) == own_host).count();
    let shared_bytes = host_bytes.min(cgroup_bytes);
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

/// Returns the lowest memory limit of the control groups, of version 1 or 2, in `memberships` and of their ancestors.
fn read_cgroup_limit(mount_directory: &Path, memberships: &str) -> Option<u64> {
    let read_membership_limit = |line: &str| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let (hierarchy, file_name) = match controllers {
            "" => ("", "memory.max"),
            _ if controllers.split(',').any(|name| name == "memory") => ("memory", "memory.limit_in_bytes"),
            _ => return None,
        };
        let files =
            Path::new(path).ancestors().map(|group| mount_directory.join(hierarchy).join(group).join(file_name));
        files.filter_map(|file| std::fs::read_to_string(file).ok()?.trim().parse::<u64>().ok()).min()
    };
    memberships.lines().filter_map(read_membership_limit).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_of_a_control_group_and_its_ancestors_applies() {
        let directory = tempfile::tempdir().unwrap();
        for (path, text) in
            [("a/memory.max", "500\n"), ("a/b/memory.max", "max\n"), ("memory/memory.limit_in_bytes", "300\n")]
        {
            let path = directory.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        for (memberships, expected) in
            [("0::/a/b\n", Some(500)), ("1:cpu:/a\n4:memory:/c\n0::/\n", Some(300)), ("0::/c", None)]
        {
            assert_eq!(read_cgroup_limit(directory.path(), memberships), expected, "{memberships}");
        }
    }

    #[test]
    fn loopback_addresses_are_one_host() {
        let names = ["127.0.0.2:1", "[::1]:2", "localhost:3", "store1:4"].map(get_host_name);
        assert_eq!(names, ["localhost", "localhost", "localhost", "store1"]);
    }
}
