//! Finds in `/proc` what FUSE omits from a request: the system call that caused it, and the caller's mappings.
//!
//! The caller is blocked until the reply, so its system call cannot change meanwhile.

use std::sync::LazyLock;
use std::time::Duration;

use fuser::asynchronous::{RequestContext, Result};
use fuser::{Errno, INodeNo, OpenAccMode, OpenFlags};
use tokio::time::{sleep, timeout};

use crate::state::print_error;

/// A caller that was preempted after sending its request shows no system call until it blocks.
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Reading the mappings can need a lock that the caller holds until the reply.
const MAPPINGS_TIMEOUT: Duration = Duration::from_secs(1);
/// These fill the page cache without a mapping.
const PAGE_READING_CALLS: [libc::c_long; 5] =
    [libc::SYS_sendfile, libc::SYS_splice, libc::SYS_copy_file_range, libc::SYS_readahead, libc::SYS_fadvise64];
/// These write without any `RWF_*` flag.
const FLAGLESS_WRITING_CALLS: [libc::c_long; 7] = [
    libc::SYS_write,
    libc::SYS_pwrite64,
    libc::SYS_writev,
    libc::SYS_pwritev,
    libc::SYS_sendfile,
    libc::SYS_splice,
    libc::SYS_copy_file_range,
];

struct SystemCall {
    /// -1 for a page fault outside any system call.
    number: libc::c_long,
    sixth_argument: u64,
}

/// Returns the `RWF_*` flags of a write. They are unknown for io_uring, AIO and a caller that this process may not trace.
pub(crate) async fn read_write_flags(context: &RequestContext) -> Option<libc::c_int> {
    match read_system_call(context).await? {
        SystemCall { number: libc::SYS_pwritev2, sixth_argument } => Some(sixth_argument as libc::c_int),
        SystemCall { number, .. } => FLAGLESS_WRITING_CALLS.contains(&number).then_some(0),
    }
}

/// Admits a read into the page cache only for a mapping that cannot change the file.
///
/// Pages that `sendfile` or `splice` read would restrict the file's size. `EINVAL` makes programs use `read` instead.
pub(crate) async fn check_page_read(context: &RequestContext, number: INodeNo, open_flags: OpenFlags) -> Result<()> {
    let (call, is_writable) = (read_system_call(context).await, open_flags.acc_mode() != OpenAccMode::O_RDONLY);
    match &call {
        Some(call) if PAGE_READING_CALLS.contains(&call.number) => return Err(Errno::EINVAL),
        Some(_) if !is_writable => return Ok(()),
        _ => {}
    }
    let Ok(Some(mappings)) = timeout(MAPPINGS_TIMEOUT, read_process_file(context, "maps")).await else { return Ok(()) };
    let permissions = find_mapping_permissions(&mappings, number);
    if permissions.is_empty() && call.is_none() {
        return Err(Errno::EINVAL);
    }
    if is_writable && permissions.iter().any(|permissions| permissions.contains('w') && permissions.contains('s')) {
        return Err(reject_writable_mapping(number));
    }
    Ok(())
}

/// The kernel writes a mapping back in whole pages, which would overwrite the bytes of other hosts.
pub(crate) fn reject_writable_mapping(number: INodeNo) -> Errno {
    print_error(format_args!("inode {} is mapped with MAP_SHARED and PROT_WRITE, which is unsupported", number.0));
    Errno::ENODEV
}

/// Returns `None` if the caller is in another PID namespace, or this process may not read the file.
pub(crate) async fn read_process_file(context: &RequestContext, name: &str) -> Option<String> {
    /// A `/proc` of another PID namespace has unrelated processes under the callers' ids.
    static HAS_OWN_NAMESPACE: LazyLock<bool> = LazyLock::new(|| {
        std::fs::read_link("/proc/self").is_ok_and(|name| name.as_os_str() == std::process::id().to_string().as_str())
    });
    let path = HAS_OWN_NAMESPACE.then(|| format!("/proc/{}/{name}", context.pid()))?;
    let bytes = tokio::task::spawn_blocking(|| std::fs::read(path)).await.ok()?.ok()?;
    Some(String::from_utf8_lossy(&bytes).into_owned())
}

async fn read_system_call(context: &RequestContext) -> Option<SystemCall> {
    loop {
        let text = read_process_file(context, "syscall").await?;
        if text.trim_end().ends_with(" 0x0") {
            // A worker of io_uring has no program counter, and shows the call during which it was created.
            return None;
        }
        if !text.starts_with("running") {
            let mut fields = text.split_whitespace();
            let number = fields.next()?.parse().ok()?;
            let argument = fields.nth(5).and_then(|field| u64::from_str_radix(field.strip_prefix("0x")?, 16).ok());
            return Some(SystemCall { number, sixth_argument: argument.unwrap_or(0) });
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Parses the text of `/proc/THREAD/maps`. Inode numbers have 63 random bits, so the device is not compared.
fn find_mapping_permissions(mappings: &str, number: INodeNo) -> Vec<&str> {
    let permissions = mappings.lines().filter_map(|line| {
        let mut fields = line.split_whitespace();
        let permissions = fields.nth(1)?;
        (fields.nth(2)?.parse() == Ok(number.0)).then_some(permissions)
    });
    permissions.collect()
}
