//! The table of open runs, checkpoints and decompositions.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ffi::c_int;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, OnceLock};

use epochstore_client::Blocking;
use epochstore_dataset::{
    CheckpointReader, CheckpointWriter, Decomposition, GetExchange, Run, VariableReader, set_exit_hook,
};
use epochstore_files::{File, FileSystem};
use parking_lot::{Mutex, RwLock};

use crate::arena::CachedList;
use crate::attributes::AttributeTable;
use crate::exit::{sync_file, sync_files_at_exit};
use crate::metadata::{Attribute, Variable};
use crate::status::{Failure, Result, is_process_claimed, reject_argument, run_call};

/// An open run, a decomposition, or a checkpoint that is open for writing or for reading. A valid handle is above 0.
pub type Handle = i64;

static TABLE: RwLock<BTreeMap<Handle, Entry>> = RwLock::new(BTreeMap::new());
static NEXT_HANDLE: AtomicI64 = AtomicI64::new(1);
/// The attempt ids and the results of the last closes of attached handles that have failed.
static FAILED_CLOSES: Mutex<VecDeque<(u64, Failure)>> = Mutex::new(VecDeque::new());
const FAILED_CLOSE_COUNT_MAX: usize = 64;

#[derive(Clone)]
pub(crate) enum Entry {
    Run(Blocking<Run>),
    Writer(Blocking<CheckpointWriter>),
    Reader(Arc<Reader>),
    Decomposition(Decomposition),
    FileSystem(Blocking<FileSystem>),
    File(Blocking<File>),
}

/// A checkpoint that is open for reading, with the results whose addresses the caller may keep.
pub(crate) struct Reader {
    pub(crate) checkpoint: Blocking<CheckpointReader>,
    pub(crate) variable_list: CachedList<Variable>,
    pub(crate) attribute_list: CachedList<Attribute>,
    /// The index of each name in `variable_list`. The first search builds it.
    pub(crate) variable_indexes: OnceLock<HashMap<String, usize>>,
    pub(crate) attributes_by_variable: OnceLock<HashMap<Option<String>, AttributeTable>>,
    pub(crate) exchange: Mutex<Option<GetExchange>>,
    /// The first failure of the start of a get, other than a refused argument.
    pub(crate) start_failure: OnceLock<Failure>,
    variables: Mutex<HashMap<String, VariableReader>>,
}

impl Reader {
    pub(crate) fn new(checkpoint: Blocking<CheckpointReader>) -> Arc<Self> {
        let (variable_list, attribute_list, exchange, start_failure, variables) = Default::default();
        let (variable_indexes, attributes_by_variable) = Default::default();
        Arc::new(Self {
            checkpoint,
            variable_list,
            attribute_list,
            variable_indexes,
            attributes_by_variable,
            exchange,
            start_failure,
            variables,
        })
    }

    /// Returns when every started get has released its buffer. An unfinished exchange fails.
    pub(crate) fn wait_for_gets(&self) -> Result<()> {
        *self.exchange.lock() = None;
        let result = self.checkpoint.block_on(self.checkpoint.wait_for_gets());
        self.check_start_failure().and(result.map_err(Failure::from))
    }

    pub(crate) fn check_start_failure(&self) -> Result<()> {
        self.start_failure.get().cloned().map_or(Ok(()), Err)
    }

    pub(crate) fn open_variable(&self, name: &str) -> Result<VariableReader> {
        if let Some(variable) = self.variables.lock().get(name) {
            return Ok(variable.clone());
        }
        let variable = self.checkpoint.block_on(self.checkpoint.open_variable(name))?;
        self.variables.lock().insert(name.to_owned(), variable.clone());
        Ok(variable)
    }
}

pub(crate) fn insert_entry(entry: Entry) -> Handle {
    if let Entry::File(_) = entry {
        set_exit_hook(sync_files_at_exit);
    }
    let handle = NEXT_HANDLE.fetch_add(1, Ordering::Relaxed);
    TABLE.write().insert(handle, entry);
    handle
}

pub(crate) fn list_entries() -> Vec<Entry> {
    if is_process_claimed() { TABLE.read().values().cloned().collect() } else { Vec::new() }
}

pub(crate) fn find_handle(is_selected: impl Fn(&Entry) -> bool) -> Option<Handle> {
    is_process_claimed()
        .then(|| TABLE.read().iter().find(|(_, entry)| is_selected(entry)).map(|(handle, _)| *handle))?
}

pub(crate) fn list_unsynced_files() -> Vec<Blocking<File>> {
    Vec::from_iter(TABLE.read().values().filter_map(|entry| match entry {
        Entry::File(file) if file.has_unsynced_writes() => Some(file.clone()),
        _ => None,
    }))
}

/// Neither waits for a lock nor allocates, so a signal handler may call it.
pub(crate) fn may_have_unsynced_files() -> bool {
    let is_unsynced = |entry: &Entry| matches!(entry, Entry::File(file) if file.has_unsynced_writes());
    TABLE.try_read().is_none_or(|table| table.values().any(is_unsynced))
}

pub(crate) fn get_entry(handle: Handle) -> Result<Entry> {
    access_table(handle, || TABLE.read().get(&handle).cloned())
}

/// Leaves the lock alone until the process is claimed, so that no fork can copy it in the locked state unnoticed.
fn access_table(handle: Handle, access: impl FnOnce() -> Option<Entry>) -> Result<Entry> {
    let entry = is_process_claimed().then(access).flatten();
    entry.ok_or_else(|| reject_argument(format!("handle {handle} is not open")))
}

pub(crate) fn get_run(handle: Handle) -> Result<Blocking<Run>> {
    match get_entry(handle)? {
        Entry::Run(run) => Ok(run),
        _ => Err(reject_kind(handle, "a run")),
    }
}

pub(crate) fn get_writer(handle: Handle) -> Result<Blocking<CheckpointWriter>> {
    match get_entry(handle)? {
        Entry::Writer(writer) => Ok(writer),
        _ => Err(reject_kind(handle, "a checkpoint that is open for writing")),
    }
}

pub(crate) fn get_reader(handle: Handle) -> Result<Arc<Reader>> {
    match get_entry(handle)? {
        Entry::Reader(reader) => Ok(reader),
        _ => Err(reject_kind(handle, "a checkpoint that is open for reading")),
    }
}

pub(crate) fn get_decomposition(handle: Handle) -> Result<Decomposition> {
    match get_entry(handle)? {
        Entry::Decomposition(decomposition) => Ok(decomposition),
        _ => Err(reject_kind(handle, "a decomposition")),
    }
}

pub(crate) fn reject_kind(handle: Handle, expected_kind: &str) -> Failure {
    reject_argument(format!("handle {handle} is not {expected_kind}"))
}

/// Keeps a failure for the MPI helper, because the pool may have refused its report.
fn close_writer(writer: &Blocking<CheckpointWriter>) -> Result<()> {
    let result = writer.block_on(writer.close_permanently()).map_err(Failure::from);
    if let (Err(failure), true) = (&result, writer.is_attached()) {
        let mut failures = FAILED_CLOSES.lock();
        failures.truncate(FAILED_CLOSE_COUNT_MAX - 1);
        failures.push_front((writer.get_id(), failure.clone()));
    }
    result
}

/// Returns the failure of this process's close of an attached handle of the attempt `id`.
pub(crate) fn check_closes(id: u64) -> Result<()> {
    FAILED_CLOSES.lock().iter().rfind(|failure| failure.0 == id).map_or(Ok(()), |failure| Err(failure.1.clone()))
}

/// Closes any handle, also if it returns an error. Closing 0 or less does nothing, and a run may be closed before
/// its checkpoints. An attached attempt is flushed. An attempt that this process began is aborted, unless its commit has
/// started: then this waits for the commit and returns its result. Closing a run waits for its background commits, and
/// returns a failure that no other call has returned. Closing a reader includes epochstore_wait_for_gets().
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_close(handle: Handle) -> c_int {
    run_call(|| {
        if handle <= 0 {
            return Ok(());
        }
        match access_table(handle, || TABLE.write().remove(&handle))? {
            Entry::Run(run) => run.block_on(run.wait_for_commits())?,
            Entry::Writer(writer) => close_writer(&writer)?,
            Entry::Reader(reader) => {
                let result = reader.wait_for_gets();
                reader.checkpoint.block_on(reader.checkpoint.close());
                result?;
            }
            Entry::File(file) => sync_file(&file)?,
            Entry::Decomposition(_) | Entry::FileSystem(_) => {}
        }
        Ok(())
    })
}
