//! The limits that the host, the control group, the launcher and the user put on this process's memory.

use std::path::Path;

use epochstore_protocol::{Error, Result};
use rustix::process::{Resource, getrlimit};

const BOUND_VARIABLE: &str = "EPOCHSTORE_MEMORY_LIMIT";
/// About what one writer needs to advance at all.
const BOUND_BYTES_MIN: u64 = 32 << 20;
/// The default options of a session never need more.
const DEFAULT_BOUND_BYTES_MAX: u64 = 4 << 30;
/// By default, the buffers take up to one part in this many of a rank's memory.
const RANK_MEMORY_DIVISOR: u64 = 8;
/// Where launchers put the count of ranks on this host: Open MPI, MPICH and Intel MPI, MVAPICH, Cray PALS, and Slurm.
const RANK_COUNT_VARIABLES: [&str; 5] = [
    "OMPI_COMM_WORLD_LOCAL_SIZE",
    "MPI_LOCALNRANKS",
    "MV2_COMM_WORLD_LOCAL_SIZE",
    "PALS_LOCAL_SIZE",
    "SLURM_STEP_TASKS_PER_NODE",
];

/// Returns the value of [`BOUND_VARIABLE`], if it is set.
pub(crate) fn read_requested_bound() -> Result<Option<u64>> {
    let Some(text) = std::env::var_os(BOUND_VARIABLE).filter(|text| !text.is_empty()) else { return Ok(None) };
    let byte_count = parse_size::Config::new().with_binary().parse_size(text.as_encoded_bytes()).ok();
    byte_count.filter(|&byte_count| byte_count >= BOUND_BYTES_MIN).map(Some).ok_or_else(|| {
        Error::InvalidArgument(format!("{BOUND_VARIABLE}={text:?} must be a size such as 512MiB, of at least 32MiB"))
    })
}

pub(crate) fn compute_default_bound() -> u64 {
    let rank_count = RANK_COUNT_VARIABLES.iter().find_map(|name| parse_rank_count(&std::env::var(name).ok()?));
    (read_shared_memory_bytes() / rank_count.unwrap_or(1) / RANK_MEMORY_DIVISOR)
        .clamp(BOUND_BYTES_MIN, DEFAULT_BOUND_BYTES_MAX)
}

/// Returns the highest count in a list such as Slurm's `64(x624),32`.
fn parse_rank_count(text: &str) -> Option<u64> {
    text.split(',').filter_map(|item| item.split('(').next()?.parse().ok()).filter(|&count| count > 0).max()
}

/// Returns the memory of this process's host or control group, whichever is less.
pub fn read_shared_memory_bytes() -> u64 {
    let system = rustix::system::sysinfo();
    let host_bytes = (system.totalram as u64).saturating_mul(system.mem_unit.into());
    let memberships = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    read_cgroup_limit(Path::new("/sys/fs/cgroup"), &memberships).unwrap_or(u64::MAX).min(host_bytes)
}

/// Returns how many more bytes the process may map, and the name of the limit that decides it. `None` if there is no limit.
pub(crate) fn measure_headroom() -> Option<(u64, &'static str)> {
    // With the index of each limit's usage in /proc/self/statm.
    let limits = [(Resource::As, "RLIMIT_AS", 0), (Resource::Data, "RLIMIT_DATA", 5)];
    let mut usage = None;
    let headrooms = limits.into_iter().filter_map(|(resource, name, index)| {
        let limit_bytes = getrlimit(resource).current?;
        let usage = usage.get_or_insert_with(|| std::fs::read_to_string("/proc/self/statm").unwrap_or_default());
        let page_count: u64 = usage.split(' ').nth(index).and_then(|text| text.parse().ok()).unwrap_or(0);
        Some((limit_bytes.saturating_sub(page_count * rustix::param::page_size() as u64), name))
    });
    headrooms.min()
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
    fn the_rank_count_is_that_of_the_fullest_host() {
        assert_eq!(["64", "32,64(x624)", "0", ""].map(parse_rank_count), [Some(64), Some(64), None, None]);
    }
}
