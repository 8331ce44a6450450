//! Finds in `/proc` what FUSE omits from a request: the system call that caused it, and the caller's mappings.
//!
//! The caller is blocked until the reply, so its system call cannot change meanwhile.

use std::io;
use std::path::PathBuf;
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
/// The kernel divides a call after this many pages.
const REQUEST_PAGE_COUNT_MAX: usize = 256;
const PAGE_BYTES_MIN: usize = 4096;
/// These fill the page cache without a mapping.
const PAGE_READING_CALLS: [libc::c_long; 5] =
    [libc::SYS_sendfile, libc::SYS_splice, libc::SYS_copy_file_range, libc::SYS_readahead, libc::SYS_fadvise64];

/// These fault a mapping's pages in without accessing them.
const POPULATING_CALLS: [libc::c_long; 7] = [
    libc::SYS_mmap,
    libc::SYS_mremap,
    libc::SYS_mprotect,
    libc::SYS_mlock,
    libc::SYS_mlock2,
    libc::SYS_mlockall,
    libc::SYS_madvise,
];

#[derive(Clone, Copy, PartialEq, Eq)]
struct SystemCall {
    /// -1 for a page fault outside any system call.
    number: libc::c_long,
    arguments: [usize; 6],
    word_bytes: usize,
}

/// The system call that has caused a write.
#[derive(Clone, Copy)]
pub(crate) struct WriteCall {
    pub(crate) thread_id: libc::pid_t,
    /// `RWF_*` bits.
    pub(crate) flags: libc::c_int,
    pub(crate) source: WriteSource,
    /// Whether the call's descriptor refers to another file, as during a core dump, or has been closed.
    pub(crate) has_other_target: bool,
    system_call: SystemCall,
    /// The descriptor's position, if the call starts there. It changes only when the call returns.
    position: Option<u64>,
    /// How many write calls the thread has completed. `None` if the kernel lacks `CONFIG_TASK_IO_ACCOUNTING`.
    completed_count: Option<u64>,
}

/// The system call that has caused a read. Its `source` is the destination buffer, and `completed_count` counts reads.
pub(crate) type ReadCall = WriteCall;

impl WriteCall {
    /// Returns whether `later`, which has caused a request at `offset`, is this call rather than a repetition of it.
    pub(crate) fn is_same_call(&self, later: &Self, offset: u64) -> bool {
        let has_returned = match self.completed_count.zip(later.completed_count) {
            Some((count, later_count)) => count != later_count,
            // A return after the requests below `offset` leaves that position. Any other position is the initial one, or
            // that of a descriptor which has replaced the call's, as with `dup2`.
            None => !later.has_other_target && later.position == Some(offset) && self.position != Some(offset),
        };
        self.system_call == later.system_call && !has_returned
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteSource {
    Buffer { address: usize, length: usize },
    Vectors { address: usize, count: usize, word_bytes: usize },
    Descriptor,
}

/// Returns `None` for io_uring, AIO and a caller that this process may not trace.
pub(crate) async fn find_write_call(context: &RequestContext, target: INodeNo) -> Option<WriteCall> {
    let system_call = read_system_call(context).await?;
    let SystemCall { number, arguments: [_, address, count, ..], word_bytes } = system_call;
    let source = match number {
        libc::SYS_write | libc::SYS_pwrite64 => WriteSource::Buffer { address, length: count },
        libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2 => {
            WriteSource::Vectors { address, count, word_bytes }
        }
        libc::SYS_sendfile | libc::SYS_splice | libc::SYS_copy_file_range => WriteSource::Descriptor,
        _ => return None,
    };
    describe_transfer(context, target, system_call, source, "syscw:").await
}

/// Like [`find_write_call`] for a read. It also returns `None` for a single buffer of at most `request_bytes`.
pub(crate) async fn find_read_call(
    context: &RequestContext,
    target: INodeNo,
    request_bytes: usize,
) -> Option<ReadCall> {
    let system_call = read_system_call(context).await?;
    let SystemCall { number, arguments: [_, address, count, ..], word_bytes } = system_call;
    let buffer = match number {
        libc::SYS_read | libc::SYS_pread64 if count > request_bytes => WriteSource::Buffer { address, length: count },
        libc::SYS_readv | libc::SYS_preadv | libc::SYS_preadv2 => WriteSource::Vectors { address, count, word_bytes },
        _ => return None,
    };
    describe_transfer(context, target, system_call, buffer, "syscr:").await
}

/// `counter_name` is the field of `/proc/THREAD/io` that counts calls such as `system_call`.
async fn describe_transfer(
    context: &RequestContext,
    target: INodeNo,
    system_call: SystemCall,
    source: WriteSource,
    counter_name: &str,
) -> Option<WriteCall> {
    let SystemCall { number, arguments: [first, _, count, offset, _, flags], word_bytes } = system_call;
    let flags = if number == libc::SYS_pwritev2 { flags as libc::c_int } else { 0 };
    let descriptor = if matches!(number, libc::SYS_splice | libc::SYS_copy_file_range) { count } else { first };
    let information = poll_process_file(context, &format!("fdinfo/{}", descriptor as u32)).await.unwrap_or_default();
    let has_other_target = match parse_field(&information, "ino:") {
        Some(inode_number) => inode_number != target.0,
        // Linux reports the inode since 5.14.
        None => {
            information.is_empty()
                || parse_field(&poll_process_file(context, "status").await?, "CoreDumping:") == Some(1)
        }
    };
    let uses_position = matches!(number, libc::SYS_write | libc::SYS_writev | libc::SYS_read | libc::SYS_readv)
        || (matches!(number, libc::SYS_pwritev2 | libc::SYS_preadv2) && offset.count_ones() as usize == 8 * word_bytes);
    let position = parse_field(&information, "pos:").filter(|_| uses_position);
    let thread_id = context.pid() as libc::pid_t;
    let counters = poll_process_file(context, &format!("task/{thread_id}/io")).await.unwrap_or_default();
    let completed_count = parse_field(&counters, counter_name);
    Some(WriteCall { thread_id, flags, source, has_other_target, system_call, position, completed_count })
}

/// Returns whether the caller is in a write whose length may exceed `request_bytes`. This reads at most one file of `/proc`.
pub(crate) async fn has_further_bytes(context: &RequestContext, request_bytes: usize) -> bool {
    // Each page of a request has at least one byte.
    if request_bytes < REQUEST_PAGE_COUNT_MAX {
        return false;
    }
    read_system_call(context).await.is_some_and(
        |SystemCall { number, arguments: [_, _, count, ..], .. }| match number {
            libc::SYS_write | libc::SYS_pwrite64 => count > request_bytes,
            // Each buffer can start and end with a partial page.
            libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2 => {
                count.saturating_mul(2).saturating_add(request_bytes / PAGE_BYTES_MIN) >= REQUEST_PAGE_COUNT_MAX
            }
            _ => false,
        },
    )
}

/// Returns whether the caller is known to have a descriptor of the inode `number`.
pub(crate) async fn has_open_file(context: &RequestContext, number: INodeNo) -> bool {
    let directory = format!("/proc/{}/fdinfo", context.pid());
    let list_names = move || {
        Vec::from_iter(std::fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.file_name()))
    };
    for name in tokio::task::spawn_blocking(list_names).await.unwrap_or_default() {
        let information = read_process_file(context, &format!("fdinfo/{}", name.display())).await;
        if information.is_some_and(|text| parse_field(&text, "ino:") == Some(number.0)) {
            return true;
        }
    }
    false
}

fn parse_field(text: &str, name: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
}

/// Returns whether the caller is known to request pages of `target` by a call, and not by a page fault.
pub(crate) async fn is_page_reading_call(context: &RequestContext, target: INodeNo) -> bool {
    read_system_call(context).await.is_some_and(|call| PAGE_READING_CALLS.contains(&call.number))
        || find_read_call(context, target, 0).await.is_some_and(|call| !call.has_other_target)
}

/// Returns whether the caller is known to be in `ftruncate`.
pub(crate) async fn is_truncation_call(context: &RequestContext) -> bool {
    read_system_call(context).await.is_some_and(|call| call.number == libc::SYS_ftruncate)
}

/// Returns whether the caller is known to be in an open with `O_PATH`, for which the kernel sends no `open` request.
pub(crate) async fn is_path_open_call(context: &RequestContext) -> bool {
    let flags = match read_system_call(context).await {
        Some(SystemCall { number: libc::SYS_openat, arguments, .. }) => arguments[2],
        #[cfg(target_arch = "x86_64")]
        Some(SystemCall { number: libc::SYS_open, arguments, .. }) => arguments[1],
        _ => 0,
    };
    flags as libc::c_int & libc::O_PATH != 0
}

/// Returns whether the caller is known to be in a rename.
pub(crate) async fn is_rename_call(context: &RequestContext) -> bool {
    read_system_call(context).await.is_some_and(|call| match call.number {
        #[cfg(target_arch = "x86_64")]
        libc::SYS_rename => true,
        number => matches!(number, libc::SYS_renameat | libc::SYS_renameat2),
    })
}

/// Returns a link to the file for which the caller is in `lseek` or a sync.
pub(crate) async fn find_descriptor_path(context: &RequestContext) -> Option<PathBuf> {
    let SystemCall { number, arguments, .. } = read_system_call(context).await?;
    matches!(number, libc::SYS_lseek | libc::SYS_fsync | libc::SYS_fdatasync)
        .then(|| format!("/proc/{}/fd/{}", context.pid(), arguments[0] as u32).into())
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
        if call.is_some_and(|call| POPULATING_CALLS.contains(&call.number)) {
            // The kernel would repeat a refused read without a limit. The signal arrives before the caller can store a byte.
            // SAFETY: this passes no pointer. The thread is blocked in this request, so its id is not reused.
            unsafe { libc::syscall(libc::SYS_tkill, context.pid(), libc::SIGBUS) };
            reject_writable_mapping(number);
            return Ok(());
        }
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
    try_read_process_file(context, name).await.ok()
}

/// Like [`read_process_file`], but waits out a lack of descriptors or memory, so that all requests of a call agree.
async fn poll_process_file(context: &RequestContext, name: &str) -> Option<String> {
    loop {
        match try_read_process_file(context, name).await {
            Err(error) if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM)) => {
                sleep(POLL_INTERVAL).await;
            }
            result => return result.ok(),
        }
    }
}

async fn try_read_process_file(context: &RequestContext, name: &str) -> io::Result<String> {
    /// A `/proc` of another PID namespace has unrelated processes under the callers' ids.
    static HAS_OWN_NAMESPACE: LazyLock<bool> = LazyLock::new(|| {
        std::fs::read_link("/proc/self").is_ok_and(|name| name.as_os_str() == std::process::id().to_string().as_str())
    });
    let path = HAS_OWN_NAMESPACE.then(|| format!("/proc/{}/{name}", context.pid())).ok_or(io::ErrorKind::NotFound)?;
    let bytes = tokio::task::spawn_blocking(|| std::fs::read(path)).await??;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

async fn read_system_call(context: &RequestContext) -> Option<SystemCall> {
    loop {
        let text = poll_process_file(context, "syscall").await?;
        if text.trim_end().ends_with(" 0x0") {
            // A worker of io_uring has no program counter, and shows the call during which it was created.
            return None;
        }
        if !text.starts_with("running") {
            let mut fields = text.split_whitespace();
            let number = fields.next()?.parse().ok()?;
            let parse_argument = |field: &str| usize::from_str_radix(field.strip_prefix("0x")?, 16).ok();
            let arguments = std::array::from_fn(|_| fields.next().and_then(parse_argument).unwrap_or(0));
            #[cfg(target_arch = "x86_64")]
            if fields.next().and_then(parse_argument).is_some_and(|stack_pointer| stack_pointer >> 32 == 0)
                && is_i386_process(context).await
            {
                return Some(SystemCall { number: convert_i386_number(number), arguments, word_bytes: 4 });
            }
            return Some(SystemCall { number, arguments, word_bytes: size_of::<usize>() });
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// In the auxiliary vector, bytes 4 to 8 are the high half of the first type, or with 32-bit words its nonzero value.
#[cfg(target_arch = "x86_64")]
async fn is_i386_process(context: &RequestContext) -> bool {
    let vector = poll_process_file(context, "auxv").await.unwrap_or_default();
    vector.as_bytes().get(4..8).is_some_and(|bytes| bytes != [0; 4])
}

/// Returns the native number of an i386 system call, or -1 if the mount does not distinguish that call.
#[cfg(target_arch = "x86_64")]
fn convert_i386_number(number: libc::c_long) -> libc::c_long {
    match number {
        3 => libc::SYS_read,
        4 => libc::SYS_write,
        19 | 140 => libc::SYS_lseek,
        93 | 194 => libc::SYS_ftruncate,
        118 | 148 => libc::SYS_fsync,
        145 => libc::SYS_readv,
        146 => libc::SYS_writev,
        180 => libc::SYS_pread64,
        181 => libc::SYS_pwrite64,
        187 | 239 => libc::SYS_sendfile,
        225 => libc::SYS_readahead,
        250 | 272 => libc::SYS_fadvise64,
        313 => libc::SYS_splice,
        333 => libc::SYS_preadv,
        334 => libc::SYS_pwritev,
        377 => libc::SYS_copy_file_range,
        378 => libc::SYS_preadv2,
        379 => libc::SYS_pwritev2,
        _ => -1,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replaced_descriptor_continues_the_call() {
        let build_call = |position| WriteCall {
            thread_id: 1,
            flags: 0,
            source: WriteSource::Descriptor,
            has_other_target: false,
            system_call: SystemCall { number: libc::SYS_write, arguments: [0; 6], word_bytes: 8 },
            position: Some(position),
            completed_count: None,
        };
        let results = [6, 0, 4096].map(|position| build_call(6).is_same_call(&build_call(position), 4096));
        assert_eq!(results, [true, true, false]);
    }
}
