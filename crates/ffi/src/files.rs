//! Directories and files. `include/epochstore_files.h` is generated from this module.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::time::UNIX_EPOCH;

use epochstore_client::{Blocking, Bytes, Epoch};
use epochstore_files::{
    BufferLimits, Creation, FILE_BYTES_MAX, File, FileError, FileHandle, FileSystem, MountSource, Node, NodeKind,
    OpenOptions,
};

use crate::arguments::{
    borrow_output, has_flag, read_optional_text, read_slice, read_text, require_pointer, reset_output, store_export,
};
use crate::exit::{run_callback, sync_file};
use crate::handles::{Entry, Handle, get_entry, insert_entry, list_unsynced_files, reject_kind};
use crate::run::{EPOCHSTORE_CREATE, connect_pool};
use crate::status::{
    EPOCHSTORE_ERROR_ALREADY_EXISTS, EPOCHSTORE_ERROR_INVALID_ARGUMENT, EPOCHSTORE_ERROR_NOT_FOUND,
    EPOCHSTORE_ERROR_PERMISSION_DENIED, Failure, Result, reject_argument, run_call,
};

/// A flag of epochstore_open_file(): the handle may write. Every handle may read.
pub const EPOCHSTORE_FILE_WRITE: c_int = 1;
/// Creates the file if it does not exist. Any number of processes may do so at once.
pub const EPOCHSTORE_FILE_CREATE: c_int = 2;
/// Creates the file, and fails with EPOCHSTORE_ERROR_ALREADY_EXISTS if it exists.
pub const EPOCHSTORE_FILE_EXCLUSIVE: c_int = 4;
/// Truncates the file to 0 bytes. It needs EPOCHSTORE_FILE_WRITE.
pub const EPOCHSTORE_FILE_TRUNCATE: c_int = 8;

/// The kind of a regular file.
pub const EPOCHSTORE_KIND_FILE: c_int = 0;
/// The kind of a directory.
pub const EPOCHSTORE_KIND_DIRECTORY: c_int = 1;
/// The kind of a symbolic link, which only a mount creates and follows.
pub const EPOCHSTORE_KIND_SYMBOLIC_LINK: c_int = 2;

/// Upper bound of the runs that are expanded at once.
const RUN_COUNT_MAX: usize = 1 << 16;

/// `count` runs of `length` bytes in a file. Run `i` starts at `offset + i * stride`.
#[repr(C)]
#[derive(Debug)]
pub struct FileSpan {
    /// The offset of the first run.
    pub offset: u64,
    /// The length of each run.
    pub length: u64,
    /// The distance between the starts of two runs.
    pub stride: u64,
    /// The count of runs; 1 for a contiguous range.
    pub count: u64,
}

/// The properties of a path.
#[repr(C)]
#[derive(Default)]
pub struct PathStatus {
    /// One of the EPOCHSTORE_KIND values.
    pub kind: c_int,
    /// The permission bits.
    pub mode: c_int,
    /// The size in bytes.
    pub size: u64,
    /// Microseconds since 1970.
    pub modification_time: u64,
}

impl From<FileError> for Failure {
    fn from(error: FileError) -> Self {
        let code = match error {
            FileError::Store(cause) => return cause.into(),
            FileError::NotFound(_) | FileError::Removed(_) => EPOCHSTORE_ERROR_NOT_FOUND,
            FileError::AlreadyExists(_) => EPOCHSTORE_ERROR_ALREADY_EXISTS,
            FileError::ReadOnly(_) => EPOCHSTORE_ERROR_PERMISSION_DENIED,
            _ => EPOCHSTORE_ERROR_INVALID_ARGUMENT,
        };
        Self { code, message: error.to_string() }
    }
}

/// Opens the tree of `container`, or of its `snapshot` unless that is NULL. It shares its connection, as runs do.
/// A NULL `pool_file` stands for EPOCHSTORE_POOL. `flags` is 0, or EPOCHSTORE_CREATE to create the container.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_open_file_system(
    pool_file: *const c_char,
    container: *const c_char,
    snapshot: *const c_char,
    flags: c_int,
    file_system: Option<&mut MaybeUninit<Handle>>,
) -> c_int {
    run_call(|| {
        let (output, may_create) = (reset_output("file_system", file_system, 0)?, has_flag(flags, EPOCHSTORE_CREATE)?);
        // SAFETY: by the crate's contract, each text is NULL or NUL-terminated.
        let (pool_file, name, snapshot) = unsafe {
            (
                read_optional_text("pool_file", pool_file)?,
                read_text("container", container)?,
                read_optional_text("snapshot", snapshot)?,
            )
        };
        let pool = connect_pool(pool_file, Default::default())?;
        let container = match may_create {
            true => pool.block_on(pool.open_or_create_container(name, Default::default()))?,
            false => pool.block_on(pool.open_container(name))?,
        };
        let opening = FileSystem::open(container, snapshot, BufferLimits::default());
        *output = insert_entry(Entry::FileSystem(open_on_runtime(&pool, opening)?));
        Ok(())
    })
}

/// Like epochstore_open_file_system() for the tree that a mount serves. `mount_source` is the field that follows the type
/// `fuse.epochstore` in /proc/self/mountinfo. Fails if the mount belongs to another pool than `pool_file`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_open_mounted_file_system(
    pool_file: *const c_char,
    mount_source: *const c_char,
    file_system: Option<&mut MaybeUninit<Handle>>,
) -> c_int {
    run_call(|| {
        let output = reset_output("file_system", file_system, 0)?;
        // SAFETY: by the crate's contract, each text is NULL or NUL-terminated.
        let (pool_file, source) =
            unsafe { (read_optional_text("pool_file", pool_file)?, read_text("mount_source", mount_source)?) };
        let (source, pool) = (source.parse::<MountSource>()?, connect_pool(pool_file, Default::default())?);
        let opening = source.open_file_system(&pool, BufferLimits::default());
        *output = insert_entry(Entry::FileSystem(open_on_runtime(&pool, opening)?));
        Ok(())
    })
}

/// Returns the properties of a path.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_get_path_status(
    file_system: Handle,
    path: *const c_char,
    status: Option<&mut MaybeUninit<PathStatus>>,
) -> c_int {
    run_call(|| {
        let (status, tree) = (reset_output("status", status, PathStatus::default())?, get_file_system(file_system)?);
        // SAFETY: the crate's contract.
        let metadata = tree.block_on(tree.get_path_metadata(unsafe { read_path("path", path) }?))?;
        let modification_time =
            metadata.modification_time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64;
        *status = PathStatus {
            kind: get_kind(metadata.node),
            mode: metadata.mode.into(),
            size: metadata.size,
            modification_time,
        };
        Ok(())
    })
}

/// Returns the `st_ino` that a mount reports for a path other than the root.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_get_inode_number(
    file_system: Handle,
    path: *const c_char,
    inode_number: Option<&mut MaybeUninit<u64>>,
) -> c_int {
    run_call(|| {
        let (inode_number, tree) = (reset_output("inode_number", inode_number, 0)?, get_file_system(file_system)?);
        // SAFETY: the crate's contract.
        *inode_number = tree.block_on(tree.resolve_path(unsafe { read_path("path", path) }?))?.get_inode_number();
        Ok(())
    })
}

/// Calls `visit` with `context` for each entry of a directory, in ascending name order. `name` is valid during that call.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_list_directory(
    file_system: Handle,
    path: *const c_char,
    visit: Option<extern "C" fn(context: *mut c_void, name: *const c_char, kind: c_int)>,
    context: *mut c_void,
) -> c_int {
    run_call(|| {
        let (tree, visit) = (get_file_system(file_system)?, require_pointer("visit", visit)?);
        // SAFETY: the crate's contract.
        for entry in tree.block_on(tree.list_path(unsafe { read_path("path", path) }?))? {
            let name = [&entry.name[..], b"\0"].concat();
            run_callback(|| visit(context, name.as_ptr().cast(), get_kind(entry.node)));
        }
        Ok(())
    })
}

/// Creates the directories of `path` that do not exist. Any number of processes may do so at once.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_create_directories(file_system: Handle, path: *const c_char) -> c_int {
    run_call(|| {
        // SAFETY: the crate's contract.
        let (tree, path) = (get_file_system(file_system)?, unsafe { read_path("path", path) }?);
        Ok(tree.block_on(tree.create_directories(path)).map(drop)?)
    })
}

/// Removes an empty directory.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_remove_directory(file_system: Handle, path: *const c_char) -> c_int {
    run_call(|| {
        // SAFETY: the crate's contract.
        let (tree, path) = (get_file_system(file_system)?, unsafe { read_path("path", path) }?);
        Ok(tree.block_on(tree.remove_path(path, true))?)
    })
}

/// Removes a file and frees its space. Its open handles fail with EPOCHSTORE_ERROR_NOT_FOUND from then on.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_remove_file(file_system: Handle, path: *const c_char) -> c_int {
    run_call(|| {
        // SAFETY: the crate's contract.
        let (tree, path) = (get_file_system(file_system)?, unsafe { read_path("path", path) }?);
        Ok(tree.block_on(tree.remove_path(path, false))?)
    })
}

/// Moves a file or a directory atomically, and replaces a file or an empty directory at `target`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_rename_path(
    file_system: Handle,
    source: *const c_char,
    target: *const c_char,
) -> c_int {
    run_call(|| {
        let tree = get_file_system(file_system)?;
        // SAFETY: the crate's contract.
        let (source, target) = unsafe { (read_path("source", source)?, read_path("target", target)?) };
        sync_before_rename(&tree, source)?;
        Ok(tree.block_on(tree.rename_path(source, target))?)
    })
}

/// Opens a file with a combination of the EPOCHSTORE_FILE flags. A new file keeps `chunk_bytes` consecutive bytes in one
/// group: 4 KiB to 2 GiB, or 0 for the default. epochstore_close() closes the file after epochstore_sync_file().
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_open_file(
    file_system: Handle,
    path: *const c_char,
    flags: c_int,
    chunk_bytes: u64,
    file: Option<&mut MaybeUninit<Handle>>,
) -> c_int {
    run_call(|| {
        let (output, tree) = (reset_output("file", file, 0)?, get_file_system(file_system)?);
        // SAFETY: the crate's contract.
        let opening = tree.open_path(unsafe { read_path("path", path) }?, convert_flags(flags, chunk_bytes)?);
        *output = insert_entry(Entry::File(open_on_runtime(&tree, opening)?));
        Ok(())
    })
}

/// Stores in `buffer` what other processes need for epochstore_attach_file(), and its size in `length`. A `capacity` of
/// 4096 is enough. The bytes contain no secret.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_export_file(
    file: Handle,
    buffer: *mut c_void,
    capacity: usize,
    length: Option<&mut MaybeUninit<usize>>,
) -> c_int {
    run_call(|| {
        let (length, file) = (reset_output("length", length, 0)?, get_file(file)?);
        // SAFETY: the crate's contract.
        unsafe { store_export(&file.block_on(file.export_handle())?.encode(), buffer, capacity, length) }
    })
}

/// Opens a file that another process exported, with the same access, without any request to the pool. `file_system` may
/// be any file system of that pool. Only the exporter's syncs update the modification time.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_attach_file(
    file_system: Handle,
    buffer: *const c_void,
    length: usize,
    file: Option<&mut MaybeUninit<Handle>>,
) -> c_int {
    run_call(|| {
        let (output, tree) = (reset_output("file", file, 0)?, get_file_system(file_system)?);
        // SAFETY: the crate's contract.
        let handle = FileHandle::decode(unsafe { read_slice("buffer", buffer.cast::<u8>(), length) }?)?;
        *output = insert_entry(Entry::File(open_on_runtime(&tree, async { tree.attach_file(handle) })?));
        Ok(())
    })
}

/// Queues a copy of `data`, which is the concatenation of the runs of `spans`. Of overlapping runs the later wins. It
/// waits while the buffers are full, and for the commit of a run above 16 MiB, which is not copied. After a write has
/// failed, every later transfer and sync fails too.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_write_file(
    file: Handle,
    spans: *const FileSpan,
    span_count: usize,
    data: *const c_void,
) -> c_int {
    run_call(|| {
        // SAFETY: the crate's contract.
        let (file, spans) = (get_file(file)?, unsafe { read_slice("spans", spans, span_count) }?);
        // SAFETY: the spans state the length of `data`, and the write keeps no reference to it.
        let data = unsafe { read_slice("data", data.cast::<u8>(), count_bytes(spans)?) }?;
        visit_runs(spans, |ranges, part| {
            Ok(file.block_on(file.write_ranges_zero_copy(ranges, Bytes::from_static(&data[part])))?)
        })
    })
}

/// Fills `buffer` with the concatenation of the runs of `spans`. Holes, and bytes beyond the end of the file, are zero.
/// Unless `read_bytes` is NULL, it gets the count of bytes before that end. Sequential and evenly strided calls with
/// one run each are read ahead.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_read_file(
    file: Handle,
    spans: *const FileSpan,
    span_count: usize,
    buffer: *mut c_void,
    read_bytes: Option<&mut MaybeUninit<usize>>,
) -> c_int {
    // SAFETY: the crate's contract.
    run_call(|| unsafe { read_spans(file, spans, span_count, buffer, read_bytes, false) })
}

/// Like epochstore_read_file() for a handle without queued writes, but short reads that follow each other closely are
/// served from memory. It may miss the writes since the last epochstore_expire_file_cache() or sync, or see parts of them.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_read_file_cached(
    file: Handle,
    spans: *const FileSpan,
    span_count: usize,
    buffer: *mut c_void,
    read_bytes: Option<&mut MaybeUninit<usize>>,
) -> c_int {
    // SAFETY: the crate's contract.
    run_call(|| unsafe { read_spans(file, spans, span_count, buffer, read_bytes, true) })
}

/// Makes later calls of epochstore_read_file_cached() see everything that has been synced by now. It sends no request.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_expire_file_cache(file: Handle) -> c_int {
    run_call(|| get_file(file).map(|file| file.expire_cached_bytes()))
}

/// Makes this process's later commits follow `minimum`, which is 0 or a result of this function in any process of the same
/// pool. Stores in `epoch` one that is at least `minimum` and that of each completed commit. It sends no request.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_advance_file_epoch(
    file: Handle,
    minimum: u64,
    epoch: Option<&mut MaybeUninit<u64>>,
) -> c_int {
    run_call(|| {
        let (epoch, file) = (reset_output("epoch", epoch, 0)?, get_file(file)?);
        *epoch = file.block_on(async { Result::Ok(file.advance_epoch(Epoch(minimum))) })?.0;
        Ok(())
    })
}

/// Opens the state of `file` at a result of epochstore_advance_file_epoch(), read-only and without any request. Reads
/// fail once that epoch has left the container's history window.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_open_file_at_epoch(
    file: Handle,
    epoch: u64,
    earlier_file: Option<&mut MaybeUninit<Handle>>,
) -> c_int {
    run_call(|| {
        let (output, file) = (reset_output("earlier_file", earlier_file, 0)?, get_file(file)?);
        *output = insert_entry(Entry::File(open_on_runtime(&file, async { file.open_at_epoch(Epoch(epoch)) })?));
        Ok(())
    })
}

/// Makes this handle's writes durable, or returns the first failure among them. Its later reads see everything that
/// other handles have synced by now.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_sync_file(file: Handle) -> c_int {
    run_call(|| get_file(file).and_then(|file| Ok(sync_file(&file)?)))
}

/// Returns the size, including this handle's queued writes. It may ask every group, so one rank should broadcast it.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_get_file_size(file: Handle, size: Option<&mut MaybeUninit<u64>>) -> c_int {
    run_call(|| {
        let (size, file) = (reset_output("size", size, 0)?, get_file(file)?);
        *size = file.block_on(file.get_size())?;
        Ok(())
    })
}

/// Truncates the file, or extends it with zeros, after this handle's queued writes.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_set_file_size(file: Handle, size: u64) -> c_int {
    run_call(|| get_file(file).and_then(|file| Ok(file.block_on(file.set_size(size))?)))
}

/// Like epochstore_set_file_size(), but leaves a longer file unchanged, and erases no concurrent write.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_extend_file(file: Handle, size: u64) -> c_int {
    run_call(|| get_file(file).and_then(|file| Ok(file.block_on(file.extend_size(size))?)))
}

/// Sets `is_same` to 1 if two handles refer to the same file, and otherwise to 0, without any request to the pool.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_is_same_file(
    file: Handle,
    other_file: Handle,
    is_same: Option<&mut MaybeUninit<c_int>>,
) -> c_int {
    run_call(|| {
        let is_same = reset_output("is_same", is_same, 0)?;
        // The ID of a file's node is 128 random bits, so it is unique across containers.
        *is_same = (get_file(file)?.get_node() == get_file(other_file)?.get_node()).into();
        Ok(())
    })
}

unsafe fn read_spans(
    file: Handle,
    spans: *const FileSpan,
    span_count: usize,
    buffer: *mut c_void,
    read_bytes: Option<&mut MaybeUninit<usize>>,
    uses_cache: bool,
) -> Result<()> {
    let mut unused = MaybeUninit::uninit();
    let read_bytes = read_bytes.unwrap_or(&mut unused).write(0);
    // SAFETY: the crate's contract.
    let (file, spans) = (get_file(file)?, unsafe { read_slice("spans", spans, span_count) }?);
    // SAFETY: the spans state the length of `buffer`.
    let buffer = unsafe { borrow_output("buffer", buffer.cast::<u8>(), count_bytes(spans)?) }?;
    let mut file_end = None;
    visit_runs(spans, |ranges, part| {
        *read_bytes += match uses_cache {
            true => file.block_on(file.continue_cached_read(ranges, &mut buffer[part], &mut file_end))?,
            false => file.block_on(file.continue_read(ranges, &mut buffer[part], &mut file_end))?,
        };
        Ok(())
    })
}

/// A rename itself commits only the writes of its own file system. A failure stays with its file for the close or exit.
fn sync_before_rename(tree: &Blocking<FileSystem>, source: &[u8]) -> Result<()> {
    let files = list_unsynced_files();
    if files.is_empty() {
        return Ok(());
    }
    files.iter().for_each(|file| file.block_on(file.submit_writes()));
    for file in &files {
        match file.block_on(file.wait_for_writes()) {
            Err(FileError::Removed(_)) => {}
            result => result?,
        }
    }
    // This stores the modification times. Any open file may be below a directory.
    let node = tree.block_on(tree.resolve_path(source))?;
    for file in files.iter().filter(|file| node.get_kind() == NodeKind::Directory || file.get_node() == node) {
        match sync_file(file) {
            Err(FileError::Removed(_)) => {}
            result => result?,
        }
    }
    Ok(())
}

fn get_file_system(handle: Handle) -> Result<Blocking<FileSystem>> {
    match get_entry(handle)? {
        Entry::FileSystem(file_system) => Ok(file_system),
        _ => Err(reject_kind(handle, "a file system")),
    }
}

fn get_file(handle: Handle) -> Result<Blocking<File>> {
    match get_entry(handle)? {
        Entry::File(file) => Ok(file),
        _ => Err(reject_kind(handle, "a file")),
    }
}

fn open_on_runtime<T, U>(
    parent: &Blocking<T>,
    opening: impl Future<Output = epochstore_files::Result<U>>,
) -> Result<Blocking<U>> {
    let opened = parent.block_on(opening)?;
    Ok(parent.open(async |_| Ok(opened))?)
}

/// Unlike other texts, a path need not be UTF-8.
unsafe fn read_path<'a>(parameter: &str, pointer: *const c_char) -> Result<&'a [u8]> {
    // SAFETY: by the crate's contract, a path that is not NULL is NUL-terminated.
    require_pointer(parameter, (!pointer.is_null()).then(|| unsafe { CStr::from_ptr(pointer) }.to_bytes()))
}

fn get_kind(node: Node) -> c_int {
    match node.get_kind() {
        NodeKind::File => EPOCHSTORE_KIND_FILE,
        NodeKind::Directory => EPOCHSTORE_KIND_DIRECTORY,
        NodeKind::SymbolicLink => EPOCHSTORE_KIND_SYMBOLIC_LINK,
    }
}

fn convert_flags(flags: c_int, chunk_bytes: u64) -> Result<OpenOptions> {
    let (is_writable, is_truncated) = (flags & EPOCHSTORE_FILE_WRITE != 0, flags & EPOCHSTORE_FILE_TRUNCATE != 0);
    if !(0..2 * EPOCHSTORE_FILE_TRUNCATE).contains(&flags) || is_truncated && !is_writable {
        return Err(reject_argument(format!(
            "flags={flags} has an unknown bit, or truncates without EPOCHSTORE_FILE_WRITE"
        )));
    }
    let creation = match (flags & EPOCHSTORE_FILE_EXCLUSIVE != 0, flags & EPOCHSTORE_FILE_CREATE != 0) {
        (true, _) => Creation::Exclusive,
        (false, true) => Creation::IfMissing,
        (false, false) => Creation::Never,
    };
    let chunk_bytes = (chunk_bytes != 0).then_some(chunk_bytes);
    Ok(OpenOptions { is_writable, creation, is_truncated, chunk_bytes, ..OpenOptions::READ })
}

/// Checks that all runs are within the maximum file size, and returns their total length.
fn count_bytes(spans: &[FileSpan]) -> Result<usize> {
    let mut byte_count = 0u64;
    for span in spans.iter().filter(|span| span.count > 0) {
        let last_offset = span.stride.saturating_mul(span.count - 1).saturating_add(span.offset);
        if last_offset.saturating_add(span.length) > FILE_BYTES_MAX {
            return Err(reject_argument(format!("{span:?} ends above {FILE_BYTES_MAX}")));
        }
        byte_count = byte_count.saturating_add(span.length.saturating_mul(span.count));
    }
    Ok(byte_count as usize)
}

/// Calls `visit` with batches of the runs of checked `spans`, and with each batch's part of the caller's buffer.
fn visit_runs(spans: &[FileSpan], mut visit: impl FnMut(&[Range<u64>], Range<usize>) -> Result<()>) -> Result<()> {
    let (mut ranges, mut part) = (Vec::<Range<u64>>::new(), 0..0);
    for span in spans.iter().filter(|span| span.length > 0) {
        for start in (0..span.count).map(|index| span.offset + index * span.stride) {
            if ranges.len() == RUN_COUNT_MAX {
                visit(&std::mem::take(&mut ranges), part.clone())?;
                part.start = part.end;
            }
            match ranges.last_mut() {
                Some(last) if last.end == start => last.end += span.length,
                _ => ranges.push(start..start + span.length),
            }
            part.end += span.length as usize;
        }
    }
    visit(&ranges, part)
}
