//! The directory of a backup set. It contains no paths: every name follows from a number.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochstore_archive::{Archive, ArchiveHeader, ArchiveId, Progress, convert_io_error};
use epochstore_client::{Container, Error, Result};
use epochstore_dataset::{TransferOptions, check_archive, verify_archive};
use epochstore_protocol::CheckpointId;

use crate::contents::{BACKUP_KIND, Description, RecordKey, SET_KIND, decode_versioned};
use crate::prune::omit_unidentified;
use crate::snapshots::SetSnapshots;

const BACKUP_PREFIX: &str = "backup-";
const CHECKPOINT_PREFIX: &str = "checkpoint-";

/// A directory with the backups of one container.
pub struct BackupSet {
    directory: PathBuf,
    /// The instance id of `root`, which each backup repeats.
    id: u64,
    /// Has no data files. Only a change of the set needs it.
    root: Result<Archive>,
}

/// One entry of a set's listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BackupInfo {
    /// Ascends from 1.
    pub number: u32,
    /// When its snapshot was taken, since 1970. It is 0 if its header is damaged.
    pub time: Duration,
    /// The backup whose state it changes. `None` for a full backup.
    pub base_number: Option<u32>,
    /// Whether it can be restored.
    pub state: BackupState,
    /// The size of its data files, without those of its checkpoints. `None` while it is incomplete.
    pub byte_count: Option<u64>,
    /// The steps of its checkpoints, in the order in which they began.
    pub checkpoint_steps: Vec<i64>,
}

/// What the names and the ends of a set's files show of a backup. Only [`BackupSet::verify_backup`] finds all damage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackupState {
    /// It has no manifest.
    Incomplete,
    /// It can be restored.
    Complete,
    /// A later backup may need it as a base, but one of its checkpoints is gone.
    Pruned,
    /// A file that it needs is missing, truncated or foreign.
    Damaged,
}

impl BackupState {
    /// Returns the name in lower case.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Incomplete => "incomplete",
            Self::Complete => "complete",
            Self::Pruned => "pruned",
            Self::Damaged => "damaged",
        }
    }
}

pub(crate) struct Backup {
    pub(crate) archive: Archive,
    pub(crate) description: Description,
    /// Whether `archive` is open for reading.
    pub(crate) is_complete: bool,
}

impl Backup {
    pub(crate) fn get_id(&self) -> ArchiveId {
        self.archive.get_header().id
    }

    pub(crate) fn list_files(&self) -> Vec<u32> {
        (0..self.archive.get_header().file_count).collect()
    }

    /// Returns the ids of its checkpoints.
    pub(crate) fn iter_serials(&self) -> impl Iterator<Item = u64> {
        self.description.checkpoints.iter().map(|checkpoint| checkpoint.id.serial)
    }

    /// Reads and checks every byte of its own files.
    pub(crate) async fn verify_records(&self, options: &TransferOptions) -> Result<()> {
        let verify_file = |file, pipeline: &_| {
            let records = self.archive.read_file(file, pipeline);
            records.consume_records(|record| async move { Ok(decode_versioned::<RecordKey>(&record.key).map(drop)?) })
        };
        options.transfer_files(self.list_files(), |file| self.archive.get_file_bytes(file), verify_file).await
    }

    pub(crate) fn build_info(&self) -> BackupInfo {
        let Description { number, time, base, ref checkpoints, .. } = self.description;
        BackupInfo {
            number,
            time,
            base_number: base.map(|base| base.number),
            state: if self.is_complete { BackupState::Complete } else { BackupState::Incomplete },
            byte_count: self.is_complete.then(|| self.archive.count_data_bytes()),
            checkpoint_steps: checkpoints.iter().map(|checkpoint| checkpoint.id.step).collect(),
        }
    }
}

impl BackupSet {
    /// Opens an existing set. It needs no pool.
    pub async fn open(directory: &Path) -> Result<Self> {
        let (id, root) = match Archive::open_header(directory, SET_KIND).await.map_err(Error::from) {
            Ok(root) => (root.get_instance_id(), Ok(root)),
            Err(error @ (Error::NotFound(_) | Error::Corrupt(_))) if directory.is_dir() => {
                let id = recover_set_id(directory).await?.ok_or(error)?;
                let remedy = "`backup create` of its container writes it again";
                (
                    id,
                    Err(Error::Corrupt(format!(
                        "the file \"header\" in {directory:?} is damaged or missing; {remedy}"
                    ))),
                )
            }
            Err(error) => return Err(error),
        };
        Ok(Self { directory: directory.to_owned(), id, root })
    }

    /// Creates the set of `container` unless it exists, and refuses that of another container.
    pub(crate) async fn create(directory: &Path, container: &Container) -> Result<Self> {
        let (pool, id) = (container.get_pool().get_id(), container.get_id());
        let header = ArchiveHeader {
            id: ArchiveId((pool.0 ^ u128::from(id.0)).to_be_bytes()),
            file_count: 0,
            kind: SET_KIND.to_owned(),
            title: format!("the backups of container {} with id {id} in pool {pool}", container.get_name()),
            description: Bytes::new(),
        };
        let root = match Self::open(directory).await {
            Ok(Self { id, root: Err(_), .. }) => {
                // The backups do not name their container, but that keeps a snapshot of the last one.
                if SetSnapshots::new(container, id).list_snapshots().await?.is_empty() {
                    return Err(Error::Corrupt(format!(
                        "the file \"header\" in {directory:?} is damaged or missing, and container {:?} has no snapshot of \
                         these backups; they can be restored, but choose another directory for new ones",
                        container.get_name()
                    )));
                }
                Archive::replace_header(directory, header, id).await?
            }
            _ => Archive::create(directory, header).await?,
        };
        Ok(Self { directory: directory.to_owned(), id: root.get_instance_id(), root: Ok(root) })
    }

    /// Lists the backups in ascending order, from their headers and manifests, and the ends of their files.
    pub async fn list_backups(&self) -> Result<Vec<BackupInfo>> {
        let (mut infos, mut intact_ids, mut checkpoint_results) = (Vec::new(), BTreeSet::new(), BTreeMap::new());
        for number in self.list_numbers()? {
            let Some(backup) = omit_unidentified(self.find_backup(number).await)? else {
                let info = omit_unidentified(self.open_backup(number, false).await)?.map(|backup| backup.build_info());
                let (time, base_number, checkpoint_steps) =
                    info.map(|info| (info.time, info.base_number, info.checkpoint_steps)).unwrap_or_default();
                infos.push(BackupInfo {
                    number,
                    time,
                    base_number,
                    state: BackupState::Damaged,
                    byte_count: None,
                    checkpoint_steps,
                });
                continue;
            };
            let Some(backup) = backup else { continue };
            let mut info = backup.build_info();
            if backup.is_complete {
                let mut is_intact = backup.description.base.is_none_or(|base| intact_ids.contains(&base.id.0))
                    && omit_unidentified(backup.archive.check_all_files().await.map_err(Error::from))?.is_some();
                intact_ids.extend(is_intact.then(|| backup.get_id().0));
                if is_intact && self.is_pruned(&backup) {
                    info.state = BackupState::Pruned;
                } else {
                    for id in backup.description.checkpoints.iter().map(|checkpoint| checkpoint.id) {
                        if let Entry::Vacant(entry) = checkpoint_results.entry(id) {
                            entry.insert(omit_unidentified(
                                check_archive(&self.locate_checkpoint(id.serial)?, id).await,
                            )?);
                        }
                        is_intact &= checkpoint_results[&id].is_some();
                    }
                    info.state = if is_intact { BackupState::Complete } else { BackupState::Damaged };
                }
            }
            infos.push(info);
        }
        // Pruning always keeps the last one.
        if let Some(info) = infos.iter_mut().rfind(|info| info.state != BackupState::Incomplete)
            && info.state == BackupState::Pruned
        {
            info.state = BackupState::Damaged;
        }
        Ok(infos)
    }

    /// Reads and checks every byte that the restore of a backup needs, by default of the last.
    pub async fn verify_backup(&self, number: Option<u32>, progress: Arc<Progress>) -> Result<BackupInfo> {
        let (chain, options) = (self.open_restorable_chain(number, &progress).await?, build_transfer_options(progress));
        for backup in &chain {
            backup.verify_records(&options).await?;
        }
        let backup = &chain[chain.len() - 1];
        for serial in backup.iter_serials() {
            verify_archive(&self.locate_checkpoint(serial)?, &options).await?;
        }
        Ok(backup.build_info())
    }

    /// Makes the header, and those of these backups and checkpoints that exist, durable.
    pub(crate) async fn sync_archives(&self, numbers: &BTreeSet<u32>, serials: &BTreeSet<u64>) -> Result<()> {
        let backups = numbers.iter().map(|&number| self.locate_backup(number));
        let checkpoints = serials.iter().map(|&serial| self.locate_checkpoint(serial));
        let mut directories = backups.chain(checkpoints).collect::<Result<Vec<_>>>()?;
        directories.retain(|directory| directory.exists());
        for directory in &directories {
            Archive::sync_files(directory).await?;
        }
        Ok(Archive::sync_files(&self.directory).await?)
    }

    pub(crate) fn get_id(&self) -> u64 {
        self.id
    }

    pub(crate) fn lock_set(&self) -> Result<fs::File> {
        Ok(self.root.as_ref().map_err(Error::clone)?.lock_header()?)
    }

    pub(crate) fn list_serials(&self) -> Result<BTreeSet<u64>> {
        list_entries(&self.directory, CHECKPOINT_PREFIX, format_checkpoint_name)
    }

    pub(crate) fn list_numbers(&self) -> Result<BTreeSet<u32>> {
        list_entries(&self.directory, BACKUP_PREFIX, format_backup_name)
    }

    pub(crate) fn locate_backup(&self, number: u32) -> Result<PathBuf> {
        self.locate_entry(&format_backup_name(number))
    }

    pub(crate) fn locate_checkpoint(&self, serial: u64) -> Result<PathBuf> {
        self.locate_entry(&format_checkpoint_name(serial))
    }

    /// Returns whether the set has all files of the checkpoint. It fails for one that is truncated or foreign.
    pub(crate) async fn has_checkpoint(&self, id: CheckpointId) -> Result<bool> {
        match check_archive(&self.locate_checkpoint(id.serial)?, id).await {
            Err(Error::NotFound(_)) => Ok(false),
            result => result.and(Ok(true)),
        }
    }

    /// Opens a backup whose directory exists. Returns `None` if its process was killed before it had stored the header.
    pub(crate) async fn find_backup(&self, number: u32) -> Result<Option<Backup>> {
        let is_complete = Archive::has_manifest(&self.locate_backup(number)?)?;
        match self.open_backup(number, is_complete).await {
            Err(Error::NotFound(_)) if !is_complete => Ok(None),
            result => result.map(Some),
        }
    }

    pub(crate) async fn open_backup(&self, number: u32, is_complete: bool) -> Result<Backup> {
        let path = self.locate_backup(number)?;
        let archive = match is_complete {
            true => Archive::open(&path, BACKUP_KIND).await?,
            false => Archive::open_header(&path, BACKUP_KIND).await?,
        };
        let header = archive.get_header();
        let description: Description = decode_versioned(&header.description)?;
        let is_consistent = description.files.len() == header.file_count as usize
            && description.base.is_none_or(|base| base.number < number);
        if (description.set_id, description.number) != (self.get_id(), number) || !is_consistent {
            let title = header.title.escape_debug();
            return Err(Error::Corrupt(format!("{path:?} is {title}, which is not backup {number} of this directory")));
        }
        Ok(Backup { archive, description, is_complete })
    }

    /// Opens a complete backup and its bases, the oldest first. It checks the ends of their files.
    pub(crate) async fn open_chain(&self, number: u32) -> Result<Vec<Backup>> {
        let mut chain = vec![self.open_backup(number, true).await?];
        while let Some(base) = chain[chain.len() - 1].description.base {
            let backup = self.open_backup(base.number, true).await?;
            if backup.get_id() != base.id {
                let path = self.locate_backup(base.number)?;
                return Err(Error::Corrupt(format!(
                    "{path:?} is archive {}, but backup {number} needs archive {}",
                    backup.get_id(),
                    base.id
                )));
            }
            chain.push(backup);
        }
        for backup in &chain {
            backup.archive.check_all_files().await?;
        }
        chain.reverse();
        Ok(chain)
    }

    /// Like [`Self::open_chain`], by default for the last backup, and it also checks the files of its checkpoints.
    /// It announces the size of all those files to `progress`.
    pub(crate) async fn open_restorable_chain(&self, number: Option<u32>, progress: &Progress) -> Result<Vec<Backup>> {
        let (numbers, directory) = (self.list_numbers()?, &self.directory);
        let Some(&number) = numbers.iter().rfind(|&&other| number.is_none_or(|number| number == other)) else {
            let suffix = number.map_or(String::new(), |number| format!(" with number {number}"));
            return Err(Error::NotFound(format!("{directory:?} has no backup{suffix}")));
        };
        if !Archive::has_manifest(&self.locate_backup(number)?)? {
            // A lost manifest must not select an older state unnoticed.
            let previous = numbers.range(..number).rfind(|&&other| is_complete(self.locate_backup(other)));
            return Err(Error::NotFound(format!(
                "backup {:?} is incomplete, because it has no manifest; repeat `backup create`{}",
                self.locate_backup(number)?,
                previous.map_or(String::new(), |other| format!(", or select the one before it with --number {other}"))
            )));
        }
        let chain = self.open_chain(number).await?;
        let mut byte_count = chain.iter().map(|backup| backup.archive.count_data_bytes()).fold(0, u64::saturating_add);
        for checkpoint in &chain[chain.len() - 1].description.checkpoints {
            let directory = self.locate_checkpoint(checkpoint.id.serial)?;
            byte_count = byte_count.saturating_add(check_archive(&directory, checkpoint.id).await?);
        }
        progress.expect_bytes(byte_count);
        Ok(chain)
    }

    fn is_pruned(&self, backup: &Backup) -> bool {
        backup.is_complete && !backup.iter_serials().all(|serial| is_complete(self.locate_checkpoint(serial)))
    }

    fn locate_entry(&self, name: &str) -> Result<PathBuf> {
        let path = self.directory.join(name);
        if path.is_symlink() {
            return Err(Error::Corrupt(format!("{path:?} is a symbolic link; replace it with its directory")));
        }
        Ok(path)
    }
}

/// Lists the numbers in the names that `format_name` gives, without those of a user's files and directories.
fn list_entries<T: FromStr + Ord + Copy>(
    directory: &Path,
    prefix: &str,
    format_name: fn(T) -> String,
) -> Result<BTreeSet<T>> {
    let parse_entry = |entry: &fs::DirEntry| {
        let name = entry.file_name().into_string().ok()?;
        name.strip_prefix(prefix)?.parse().ok().filter(|&number| format_name(number) == name)
    };
    let entries = fs::read_dir(directory).and_then(|entries| entries.collect::<Result<Vec<_>, _>>());
    let mut numbers = BTreeSet::new();
    for entry in entries.map_err(|error| convert_io_error("list", directory, error))? {
        // The use of a symbolic link fails with its name.
        if let Some(number) = parse_entry(&entry)
            && (entry.path().is_symlink() || !Archive::is_foreign(&entry.path())?)
        {
            numbers.insert(number);
        }
    }
    Ok(numbers)
}

/// Returns the set's id from the last backup that has an intact header.
async fn recover_set_id(directory: &Path) -> Result<Option<u64>> {
    for number in list_entries(directory, BACKUP_PREFIX, format_backup_name)?.into_iter().rev() {
        let archive = Archive::open_header(&directory.join(format_backup_name(number)), BACKUP_KIND).await;
        if let Some(archive) = omit_unidentified(archive.map_err(Error::from))? {
            return Ok(Some(decode_versioned::<Description>(&archive.get_header().description)?.set_id));
        }
    }
    Ok(None)
}

pub(crate) fn build_transfer_options(progress: Arc<Progress>) -> TransferOptions {
    TransferOptions { progress, ..TransferOptions::default() }
}

fn is_complete(archive_directory: Result<PathBuf>) -> bool {
    archive_directory.is_ok_and(|path| Archive::has_manifest(&path) == Ok(true))
}

fn format_backup_name(number: u32) -> String {
    format!("{BACKUP_PREFIX}{number:06}")
}

fn format_checkpoint_name(serial: u64) -> String {
    format!("{CHECKPOINT_PREFIX}{serial}")
}
