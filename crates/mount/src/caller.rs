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

struct SystemCall {
    /// -1 for a page fault outside any system call.
    number: libc::c_long,
    arguments: [usize; 6],
}

/// The system call that has caused a write.
pub(crate) struct WriteCall {
    pub(crate) thread_id: libc::pid_t,
    /// `RWF_*` bits.
    pub(crate) flags: libc::c_int,
    pub(crate) source: WriteSource,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteSource {
    Buffer { address: usize, length: usize },
    Vectors { address: usize, count: usize },
    Descriptor,
}

/// Returns `None` for io_uring, AIO and a caller that this process may not trace.
pub(crate) async fn find_write_call(context: &RequestContext) -> Option<WriteCall> {
    let SystemCall { number, arguments: [_, address, count, _, _, flags] } = read_system_call(context).await?;
    let source = match number {
        libc::SYS_write | libc::SYS_pwrite64 => WriteSource::Buffer { address, length: count },
        libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2 => WriteSource::Vectors { address, count },
        libc::SYS_sendfile | libc::SYS_splice | libc::SYS_copy_file_range => WriteSource::Descriptor,
        _ => return None,
    };
    let flags = if number == libc::SYS_pwritev2 { flags as libc::c_int } else { 0 };
    Some(WriteCall { thread_id: context.pid() as libc::pid_t, flags, source })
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
            let parse_argument = |field: &str| usize::from_str_radix(field.strip_prefix("0x")?, 16).ok();
            let arguments = std::array::from_fn(|_| fields.next().and_then(parse_argument).unwrap_or(0));
            return Some(SystemCall { number, arguments });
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
