//! Finds in `/proc` what FUSE omits from a request: the system call that caused it, and the caller's mappings.
//!
//! The caller is blocked until the reply, so its system call cannot change meanwhile.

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

struct SystemCall {
    /// -1 for a page fault outside any system call.
    number: libc::c_long,
    sixth_argument: u64,
}

/// Returns whether a write goes to the end of the file. For `RWF_APPEND` the kernel passes only its stale size as the offset.
pub(crate) async fn is_append(context: &RequestContext, open_flags: OpenFlags) -> bool {
    let call = read_system_call(context).await.filter(|call| call.number == libc::SYS_pwritev2);
    let call_flags = call.map_or(0, |call| call.sixth_argument as libc::c_int);
    call_flags & libc::RWF_APPEND != 0 || (open_flags.0 & libc::O_APPEND != 0 && call_flags & libc::RWF_NOAPPEND == 0)
}

/// Admits a read into the page cache only for a mapping that cannot change the file.
///
/// `sendfile` and `splice` would return the padding of the last page if the size changed during the call. `EINVAL` makes
/// programs use `read` instead.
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
    let path = format!("/proc/{}/{name}", context.pid());
    let bytes = tokio::task::spawn_blocking(|| std::fs::read(path)).await.ok()?.ok()?;
    Some(String::from_utf8_lossy(&bytes).into_owned())
}

async fn read_system_call(context: &RequestContext) -> Option<SystemCall> {
    loop {
        let text = read_process_file(context, "syscall").await?;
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
