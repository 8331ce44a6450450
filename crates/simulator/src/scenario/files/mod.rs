//! The workload on files: clients write, append to, truncate, read, rename and remove the same few files.
//!
//! A file is created under a unique name, and can be renamed only to [`TARGET_NAME`]. So a file that a rename or a removal
//! has found under that name is destroyed when the call returns, by that call or by another.

mod model;

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use epochstore_client::{Error, Pool};
use epochstore_files::{Creator, File, FileError, FileSystem, NewNode, Node, Result};

use self::model::{Change, FileHistory, Observation, Outcome, Update, get_fill_byte};
use super::exhaustion::is_refusal_explained;
use super::process::Process;
use super::world::World;

pub(super) const CONTAINER_NAME: &str = "files";
const TARGET_NAME: &[u8] = b"current";
const CELL_BYTES: usize = 1024;
const CHUNK_BYTES: u64 = 4096;
/// Upper bound of the cell at which a write or a truncation starts.
const OFFSET_MAX: usize = 14;
/// Clients choose among this many files, the newest ones.
const ACTIVE_FILE_COUNT: usize = 2;
/// A file with this many updates is only read and removed, which bounds the states of its model.
const UPDATE_COUNT_MAX: usize = 10;

/// A file whose creation was acknowledged.
pub(super) struct FileEntry {
    node: Node,
    first_name: String,
    is_renamed: bool,
    history: FileHistory,
}

struct FileClient {
    world: Rc<World>,
    tree: FileSystem,
}

struct Handle {
    file: File,
    /// The index in [`World::files`].
    index: usize,
    read_offset: usize,
}

/// Runs random operations while [`World::has_load`] is set.
pub(super) async fn run_workload(world: &Rc<World>, process: &Rc<Process>, pool: &Pool) {
    while world.has_load.get() && process.is_alive() {
        let start_time = world.get_time();
        let operations = async { FileClient::open(world, pool).await?.use_random_file().await };
        match process.run_operation(async { Ok(operations.await) }).await {
            Err(_) | Ok(Ok(()) | Err(FileError::Removed(_) | FileError::NotFound(_))) => {}
            Ok(Err(FileError::Store(Error::NoSpace(message)))) if is_refusal_explained(world, &message, start_time) => {
            }
            Ok(Err(FileError::Store(
                Error::ConditionFailed(_) | Error::OutcomeUnknown(_) | Error::Unavailable(_) | Error::DataUnreadable(_),
            ))) => world.count_event("file: failed call"),
            Ok(Err(error)) => world.report_violation(format!("a file operation failed with {error:?}")),
        }
        world.sleep_for(world.draw_duration(0..50)).await;
    }
}

/// Reads every file, checks all histories, and removes the files.
pub(super) async fn run_final_operations(world: &Rc<World>, pool: &Pool) -> Result<()> {
    let client = FileClient::open(world, pool).await?;
    let (entries, file_count) = (client.tree.list_entries(Node::ROOT).await?, world.files.borrow().len());
    for index in 0..file_count {
        let read_all = async { client.read_cells(&client.open_handle(index).await?, 0..256).await };
        let exists = match client.record_removal(index, read_all).await {
            Err(FileError::Removed(_)) => false,
            result => result.and(Ok(true))?,
        };
        let FileEntry { node, first_name, is_renamed, history } = &world.files.borrow()[index];
        let names = Vec::from_iter(entries.iter().filter(|entry| entry.node == *node).map(|entry| &entry.name[..]));
        let is_valid = |name: &&[u8]| *name == TARGET_NAME || *name == first_name.as_bytes() && !is_renamed;
        if names.len() != usize::from(exists) || !names.iter().all(is_valid) {
            world.report_violation(format!("file {first_name} with exists={exists} has the names {names:?}"));
        }
        if let Err(message) = history.verify_observations() {
            world.report_violation(format!("I5, I9: file {first_name}: {message}"));
        }
    }
    for entry in entries {
        client.tree.remove_path(&entry.name, false).await?;
    }
    Ok(())
}

impl FileClient {
    async fn open(world: &Rc<World>, pool: &Pool) -> Result<Self> {
        let tree = FileSystem::open(pool.open_container(CONTAINER_NAME).await?, None, Default::default()).await?;
        Ok(Self { world: world.clone(), tree })
    }

    async fn use_random_file(&self) -> Result<()> {
        let world = &self.world;
        let index = world.files.borrow().len().checked_sub(world.draw_number(1..=ACTIVE_FILE_COUNT));
        let index = match index.filter(|&index| self.accepts_updates(index) || world.draw_bool(0.5)) {
            Some(index) => index,
            None => self.create_file().await?,
        };
        self.record_removal(index, async {
            let (mut handle, is_reader) = (self.open_handle(index).await?, world.draw_bool(0.3));
            while world.has_load.get() && world.draw_bool(0.93) {
                match is_reader || !self.accepts_updates(index) || world.draw_bool(0.3) {
                    true => self.run_random_read(&mut handle).await?,
                    false => self.run_random_update(&handle).await?,
                }
                // Some pauses outlast the caches.
                world.sleep_for(world.draw_duration(0..if world.draw_bool(0.02) { 2000 } else { 20 })).await;
            }
            if world.draw_bool(0.3) { self.rename_or_remove(index).await } else { Ok(()) }
        })
        .await
    }

    fn accepts_updates(&self, index: usize) -> bool {
        let updates = &self.world.files.borrow()[index].history.updates;
        let is_removal =
            |update: &Update| matches!(update.change, Change::Remove) && update.acknowledgment_time.is_some();
        updates.len() < UPDATE_COUNT_MAX && !updates.iter().any(is_removal)
    }

    async fn create_file(&self) -> Result<usize> {
        let first_name = self.world.get_cluster().create_token().to_string();
        let (new_node, creator) =
            (NewNode::File { chunk_bytes: Some(CHUNK_BYTES) }, Creator { mode: 0o644, user_id: 1, group_id: 1 });
        let node = self.tree.create_entry(Node::ROOT, first_name.as_bytes(), new_node, creator).await?;
        let mut files = self.world.files.borrow_mut();
        files.push(FileEntry { node, first_name, is_renamed: false, history: FileHistory::default() });
        Ok(files.len() - 1)
    }

    async fn open_handle(&self, index: usize) -> Result<Handle> {
        let node = self.world.files.borrow()[index].node;
        let mut file = self.tree.open_node(node, true).await?;
        if self.world.draw_bool(0.1) {
            file = self.tree.attach_file(file.export_handle().await?)?;
        }
        Ok(Handle { file, index, read_offset: 0 })
    }

    async fn run_random_read(&self, handle: &mut Handle) -> Result<()> {
        let (world, start_time) = (&self.world, self.world.get_time());
        let (start, length) = match world.draw_number(0..8) {
            0 => {
                let size = handle.file.get_size().await? as usize;
                self.record_outcome(handle.index, Outcome::Size(size / CELL_BYTES), start_time);
                return Ok(());
            }
            1..3 => (0, 2 * OFFSET_MAX),
            3 => (world.draw_number(0..OFFSET_MAX), world.draw_number(1..8)),
            _ => (handle.read_offset % (2 * OFFSET_MAX), world.draw_number(1..3)),
        };
        handle.read_offset = start + length;
        self.read_cells(handle, start..start + length).await
    }

    async fn read_cells(&self, handle: &Handle, range: Range<usize>) -> Result<()> {
        let start_time = self.world.get_time();
        let mut buffer = vec![0xff; range.len() * CELL_BYTES];
        let byte_count = handle.file.read_at((range.start * CELL_BYTES) as u64, &mut buffer).await?;
        let cells = buffer[..byte_count].chunks(CELL_BYTES).map(|cell| {
            assert!(*cell == [cell[0]; CELL_BYTES], "I4: a read of the cells {range:?} has a torn cell");
            cell[0]
        });
        self.record_outcome(handle.index, Outcome::Cells { cells: cells.collect(), range }, start_time);
        self.world.count_event("file: read");
        Ok(())
    }

    async fn run_random_update(&self, handle: &Handle) -> Result<()> {
        let (world, file, index) = (&self.world, &handle.file, handle.index);
        let (start, length) = (world.draw_number(0..OFFSET_MAX), world.draw_number(1..6));
        let offset = (start * CELL_BYTES) as u64;
        let build_data = |update_index| vec![get_fill_byte(update_index); length * CELL_BYTES];
        let (update_indexes, event) = match world.draw_number(0..4) {
            0 => {
                let update_index = self.begin_update(index, Change::Write(start..start + length), None);
                file.write_through(offset, &build_data(update_index)).await?;
                (vec![update_index], "file: write-through")
            }
            1 => {
                let mut update_indexes = Vec::new();
                for start in [start, start + length] {
                    let predecessor = update_indexes.last().copied();
                    let update_index = self.begin_update(index, Change::Write(start..start + length), predecessor);
                    file.write_at((start * CELL_BYTES) as u64, &build_data(update_index)).await?;
                    file.submit_writes().await;
                    update_indexes.push(update_index);
                }
                file.sync_writes().await?;
                (update_indexes, "file: sequential blocks")
            }
            2 => {
                let update_index = self.begin_update(index, Change::Append { length, end: None }, None);
                let end = Some(file.append(&build_data(update_index)).await? as usize / CELL_BYTES);
                world.files.borrow_mut()[index].history.updates[update_index].change = Change::Append { length, end };
                (vec![update_index], "file: append")
            }
            _ => {
                let size = start.saturating_sub(2);
                let update_index = self.begin_update(index, Change::Truncate(size), None);
                file.set_size((size * CELL_BYTES) as u64).await?;
                (vec![update_index], "file: truncation")
            }
        };
        update_indexes.into_iter().for_each(|update_index| self.acknowledge_update(index, update_index));
        world.count_event(event);
        Ok(())
    }

    async fn rename_or_remove(&self, index: usize) -> Result<()> {
        let (world, removals) = (&self.world, RefCell::new(Vec::new()));
        // Each attempt asks whether the file that it destroys is open.
        let begin_removal = |node| {
            let found = world.files.borrow().iter().position(|entry| entry.node == node);
            let mut removals = removals.borrow_mut();
            if let Some(index) = found.filter(|&index| removals.iter().all(|&(other, _)| other != index)) {
                removals.push((index, self.begin_update(index, Change::Remove, None)));
            }
            false
        };
        let first_name = world.files.borrow()[index].first_name.clone();
        if world.draw_bool(0.7) {
            let (source, target) = ((Node::ROOT, first_name.as_bytes()), (Node::ROOT, TARGET_NAME));
            self.tree.rename_entry(source, target, true, begin_removal).await?;
            world.files.borrow_mut()[index].is_renamed = true;
            world.count_event("file: rename");
        } else {
            let name = if world.files.borrow()[index].is_renamed { TARGET_NAME } else { first_name.as_bytes() };
            self.tree.remove_entry(Node::ROOT, name, false, begin_removal).await?;
            world.count_event("file: removal");
        }
        removals.take().into_iter().for_each(|(index, update_index)| self.acknowledge_update(index, update_index));
        Ok(())
    }

    /// Records an observation if `operations` on the file `index` report that it is removed.
    async fn record_removal(&self, index: usize, operations: impl Future<Output = Result<()>>) -> Result<()> {
        let (start_time, result) = (self.world.get_time(), operations.await);
        if let Err(FileError::Removed(_)) = result {
            self.record_outcome(index, Outcome::Removed, start_time);
            self.world.count_event("file: use after removal");
        }
        result
    }

    fn record_outcome(&self, index: usize, outcome: Outcome, start_time: Duration) {
        let observation = Observation { outcome, interval: start_time..self.world.get_time() };
        self.world.files.borrow_mut()[index].history.observations.push(observation);
    }

    fn begin_update(&self, index: usize, change: Change, predecessor: Option<usize>) -> usize {
        let updates = &mut self.world.files.borrow_mut()[index].history.updates;
        updates.push(Update { change, start_time: self.world.get_time(), acknowledgment_time: None, predecessor });
        updates.len() - 1
    }

    fn acknowledge_update(&self, index: usize, update_index: usize) {
        self.world.files.borrow_mut()[index].history.updates[update_index].acknowledgment_time =
            Some(self.world.get_time());
    }
}
