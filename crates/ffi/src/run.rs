//! Runs: opening, listing and retention.

use std::ffi::{c_char, c_int};
use std::mem::MaybeUninit;
use std::num::NonZeroU32;
use std::path::PathBuf;

use epochstore_client::{Blocking, ContainerOptions, Error, Pool, PoolFile, SessionOptions};
use epochstore_dataset::{CheckpointBase, CheckpointSelector, Run};

use crate::arguments::{borrow_output, has_flag, read_optional_text, read_text, require_pointer, reset_output};
use crate::handles::{Entry, Handle, get_run, insert_entry};
use crate::status::{Result, claim_process, reject_argument, run_call};

/// A flag of epochstore_open_run(): create the run's container, with the default redundancy, if it does not exist.
pub const EPOCHSTORE_CREATE: c_int = 1;
/// Selects the complete checkpoint that began last.
pub const EPOCHSTORE_LATEST: c_int = 0;
/// Selects the latest complete checkpoint whose step is `value`.
pub const EPOCHSTORE_BY_STEP: c_int = 1;
/// Selects the complete checkpoint whose id is `value`.
pub const EPOCHSTORE_BY_ID: c_int = 2;
/// As the base of an attempt, selects no checkpoint, so that the run starts again. `value` must be 0.
pub const EPOCHSTORE_NO_BASE: c_int = 3;

/// The resources of a run. Zero-initialize it: a field that is 0 has its default.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct Options {
    /// Upper bound of the copies that the puts through one checkpoint handle hold. At least 8 MiB; by default 256 MiB.
    pub put_buffer_bytes: i64,
    /// Upper bound of the bytes that one checkpoint handle reads ahead, or has in flight for non-blocking gets. By
    /// default 64 MiB.
    pub get_buffer_bytes: i64,
    /// The count of background threads; by default 1.
    pub thread_count: i64,
}

/// Chooses a complete checkpoint. A NULL selector chooses the latest.
#[repr(C)]
pub struct Selector {
    /// EPOCHSTORE_LATEST, EPOCHSTORE_BY_STEP, EPOCHSTORE_BY_ID or EPOCHSTORE_NO_BASE.
    pub kind: c_int,
    /// The step or the id.
    pub value: i64,
}

/// A complete checkpoint or an incomplete attempt.
#[repr(C)]
pub struct CheckpointEntry {
    /// Unique in the run.
    pub id: i64,
    /// The step, which may repeat after a restart.
    pub step: i64,
    /// 0 for an attempt that is in progress or was abandoned.
    pub is_complete: c_int,
    /// Whether retention keeps it regardless of its age.
    pub is_pinned: c_int,
}

pub(crate) fn convert_selector(selector: Option<&Selector>) -> Result<CheckpointSelector> {
    match selector {
        None | Some(Selector { kind: EPOCHSTORE_LATEST, .. }) => Ok(CheckpointSelector::Latest),
        Some(&Selector { kind: EPOCHSTORE_BY_STEP, value }) => Ok(CheckpointSelector::Step(value)),
        Some(&Selector { kind: EPOCHSTORE_BY_ID, value }) => Ok(CheckpointSelector::Id(value as u64)),
        Some(Selector { kind: EPOCHSTORE_NO_BASE, .. }) => {
            Err(reject_argument("EPOCHSTORE_NO_BASE is valid only as the base of an attempt, without a step or an id"))
        }
        Some(Selector { kind, .. }) => Err(reject_argument(format!("the selector has the unknown kind={kind}"))),
    }
}

pub(crate) fn convert_base(selector: Option<&Selector>) -> Result<CheckpointBase> {
    match selector {
        Some(Selector { kind: EPOCHSTORE_NO_BASE, value: 0 }) => Ok(CheckpointBase::None),
        _ => convert_selector(selector).map(CheckpointBase::from),
    }
}

/// Returns the options of the session and the thread count.
fn convert_options(options: Options) -> Result<(SessionOptions, usize)> {
    let (mut session, mut thread_count) = (SessionOptions::default(), 1);
    for (name, value, setting) in [
        ("put_buffer_bytes", options.put_buffer_bytes, &mut session.put_buffer_bytes),
        ("get_buffer_bytes", options.get_buffer_bytes, &mut session.get_buffer_bytes),
        ("thread_count", options.thread_count, &mut thread_count),
    ] {
        if value != 0 {
            *setting = value.try_into().map_err(|_| reject_argument(format!("{name}={value} is negative")))?;
        }
    }
    if let Some(text) = std::env::var_os("EPOCHSTORE_TIMEOUT").filter(|text| !text.is_empty()) {
        let seconds =
            text.to_str().and_then(|text| text.parse().ok()).filter(|&seconds| seconds > 0.0 && seconds <= 1e9);
        session.timeout = seconds.map(std::time::Duration::from_secs_f64).ok_or_else(|| {
            reject_argument(format!("EPOCHSTORE_TIMEOUT={text:?} is not a count of seconds above 0 and at most 1e9"))
        })?;
    }
    Ok((session, thread_count))
}

/// Returns the process's connection to the pool of the pool file at `path`, by default that of EPOCHSTORE_POOL.
pub(crate) fn connect_pool(path: Option<&str>, options: Options) -> Result<Blocking<Pool>> {
    let path = path.map(PathBuf::from).or_else(|| std::env::var_os("EPOCHSTORE_POOL").map(PathBuf::from));
    let path = path.ok_or_else(|| reject_argument("no pool_file is given, and EPOCHSTORE_POOL is not set"))?;
    let (pool_file, (options, thread_count)) = (PoolFile::load(&path).map_err(Error::from)?, convert_options(options)?);
    claim_process();
    Ok(Blocking::connect_shared(pool_file, options, thread_count)?)
}

/// Creates the container `name` for a run or a file system, with `redundancy`: "K+2" (K up to 16), "K+3" (K up to 15), "3x"
/// or "4x". Any number of ranks may call it. It fails with EPOCHSTORE_ERROR_ALREADY_EXISTS only if the container exists
/// with another redundancy. A NULL `pool_file` stands for the environment variable EPOCHSTORE_POOL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_create_container(
    pool_file: *const c_char,
    name: *const c_char,
    redundancy: *const c_char,
) -> c_int {
    run_call(|| {
        // SAFETY: the crate's contract.
        let (path, name, redundancy) = unsafe {
            (
                read_optional_text("pool_file", pool_file)?,
                read_text("name", name)?,
                read_text("redundancy", redundancy)?,
            )
        };
        let redundancy = redundancy.parse().map_err(Error::from)?;
        let (pool, options) =
            (connect_pool(path, Options::default())?, ContainerOptions { redundancy, ..Default::default() });
        let actual = pool.block_on(pool.open_or_create_container(name, options))?.get_options().redundancy;
        if actual != redundancy {
            return Err(Error::AlreadyExists(format!("container {name:?} with redundancy={actual}")).into());
        }
        Ok(())
    })
}

/// Opens the run in the container `name`. Open runs and file systems with equal pool files and options share one
/// connection and its background threads. A NULL `pool_file` stands for the environment variable EPOCHSTORE_POOL.
/// `flags` is 0 or EPOCHSTORE_CREATE.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_open_run(
    pool_file: *const c_char,
    name: *const c_char,
    flags: c_int,
    run: Option<&mut MaybeUninit<Handle>>,
) -> c_int {
    // SAFETY: the crate's contract.
    unsafe { epochstore_open_run_with_options(pool_file, name, flags, None, run) }
}

/// Like epochstore_open_run(). NULL `options` stand for the defaults.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_open_run_with_options(
    pool_file: *const c_char,
    name: *const c_char,
    flags: c_int,
    options: Option<&Options>,
    run: Option<&mut MaybeUninit<Handle>>,
) -> c_int {
    run_call(|| {
        let run = reset_output("run", run, 0)?;
        // SAFETY: the crate's contract.
        let (path, name) = unsafe { (read_optional_text("pool_file", pool_file)?, read_text("name", name)?) };
        let may_create = has_flag(flags, EPOCHSTORE_CREATE)?;
        let pool = connect_pool(path, options.copied().unwrap_or_default())?;
        let opened = pool.open(async |pool| match may_create {
            true => pool.open_or_create_container(name, Default::default()).await.map(Run::new),
            false => pool.open_container(name).await.map(Run::new),
        })?;
        *run = insert_entry(Entry::Run(opened));
        Ok(())
    })
}

/// Lists checkpoints and attempts in the order in which they began. Stores their total in `count`, and the first
/// `capacity` of them in `entries`, which may be NULL if `capacity` is 0.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_list_checkpoints(
    run: Handle,
    entries: *mut CheckpointEntry,
    capacity: usize,
    count: Option<&mut MaybeUninit<usize>>,
) -> c_int {
    run_call(|| {
        let (count, run) = (reset_output("count", count, 0)?, get_run(run)?);
        // SAFETY: the crate's contract.
        let entries = unsafe { borrow_output("entries", entries.cast::<MaybeUninit<CheckpointEntry>>(), capacity) }?;
        let checkpoints = run.block_on(run.list_checkpoints())?;
        for (entry, info) in entries.iter_mut().zip(&checkpoints) {
            let (is_complete, is_pinned) = (info.snapshot.is_some().into(), info.is_pinned.into());
            entry.write(CheckpointEntry { id: info.id as i64, step: info.step, is_complete, is_pinned });
        }
        *count = checkpoints.len();
        Ok(())
    })
}

/// Deletes a checkpoint once `keep_count` newer ones have at least its step, unless it is pinned or has open readers.
/// This applies now and after each commit. 0, the default, keeps all.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_set_retention(run: Handle, keep_count: c_int) -> c_int {
    run_call(|| {
        let run = get_run(run)?;
        let keep_count =
            u32::try_from(keep_count).map_err(|_| reject_argument(format!("keep_count={keep_count} is negative")))?;
        Ok(run.block_on(run.set_retention(NonZeroU32::new(keep_count)))?)
    })
}

/// Exempts a checkpoint from retention, or ends the exemption if `is_pinned` is 0.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_set_pinned(run: Handle, selector: Option<&Selector>, is_pinned: c_int) -> c_int {
    run_call(|| {
        let run = get_run(run)?;
        Ok(run.block_on(run.set_pinned(convert_selector(selector)?, is_pinned != 0))?)
    })
}

/// Deletes a checkpoint that is not pinned. Its open readers keep working. `selector` must not be NULL. With
/// EPOCHSTORE_BY_ID, it may also select an incomplete attempt.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_delete_checkpoint(run: Handle, selector: Option<&Selector>) -> c_int {
    run_call(|| {
        let (run, selector) = (get_run(run)?, require_pointer("selector", selector)?);
        Ok(run.block_on(run.delete_checkpoint(convert_selector(Some(selector))?))?)
    })
}
