//! The directory of a backup set. It contains no paths: every name follows from a number.

use std::collections::BTreeSet;
use std::fs;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochstore_archive::{Archive, ArchiveHeader, ArchiveId, Progress, convert_io_error, run_blocking};
use epochstore_client::{Container, Error, Result};
use epochstore_dataset::{TransferOptions, check_archive, verify_archive};
use epochstore_protocol::CheckpointId;

use crate::contents::{BACKUP_KIND, Description, RecordKey, SET_KIND, decode_versioned};

const BACKUP_PREFIX: &str = "backup-";
const CHECKPOINT_PREFIX: &str = "checkpoint-";

/// A directory with the backups of one container.
pub struct BackupSet {
    directory: PathBuf,
    /// Has no data files.
    root: Archive,
}

/// One entry of a set's listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BackupInfo {
    /// Ascends from 1.
    pub number: u32,
    /// When its snapshot was taken, since 1970.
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

/// What the names in a set show of a backup. Only [`BackupSet::verify_backup`] finds damage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackupState {
    /// It has no manifest.
    Incomplete,
    /// It can be restored.
    Complete,
    /// A later backup may need it as a base, but one of its checkpoints is gone.
    Pruned,
}

impl BackupState {
    /// Returns the name in lower case.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Incomplete => "incomplete",
            Self::Complete => "complete",
            Self::Pruned => "pruned",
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
        Ok(Self { directory: directory.to_owned(), root: Archive::open_header(directory, SET_KIND).await? })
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
        Ok(Self { directory: directory.to_owned(), root: Archive::create(directory, header).await? })
    }

    /// Lists the backups in ascending order, from their headers and manifests.
    pub async fn list_backups(&self) -> Result<Vec<BackupInfo>> {
        let mut infos = Vec::new();
        for number in self.list_numbers()? {
            let Some(backup) = self.find_backup(number).await? else { continue };
            let mut info = backup.build_info();
            if self.is_pruned(&backup) {
                info.state = BackupState::Pruned;
            }
            infos.push(info);
        }
        Ok(infos)
    }

    /// Reads and checks every byte that the restore of a backup needs, by default of the last.
    pub async fn verify_backup(&self, number: Option<u32>, progress: Arc<Progress>) -> Result<BackupInfo> {
        let (chain, options) = (self.open_restorable_chain(number).await?, build_transfer_options(progress));
        for backup @ Backup { archive, .. } in &chain {
            let verify_file = |file, pipeline: &_| {
                archive
                    .read_file(file, pipeline)
                    .consume_records(|record| async move { Ok(decode_versioned::<RecordKey>(&record.key).map(drop)?) })
            };
            options.transfer_files(backup.list_files(), |file| archive.get_file_bytes(file), verify_file).await?;
        }
        let backup = &chain[chain.len() - 1];
        for checkpoint in &backup.description.checkpoints {
            verify_archive(&self.locate_checkpoint(checkpoint.id.serial)?, &options).await?;
        }
        Ok(backup.build_info())
    }

    /// Removes what the last `keep_count` complete backups and an unfinished later one do not need. Returns the names of
    /// the removed directories.
    pub async fn prune_backups(&self, keep_count: NonZeroU32) -> Result<Vec<PathBuf>> {
        let _lock = self.lock_set()?;
        let (mut complete_count, mut kept_numbers, mut kept_serials) = (0, BTreeSet::new(), BTreeSet::new());
        let numbers = self.list_numbers()?;
        for &number in numbers.iter().rev() {
            let Some(backup) = self.find_backup(number).await? else { continue };
            if complete_count > 0 && self.is_pruned(&backup) {
                // It does not count, and stays restorable if its checkpoint is copied back.
                kept_numbers.extend(self.open_chain(number).await?.iter().map(|backup| backup.description.number));
            } else if backup.is_complete {
                // Older backups must not be removed in favour of one that lacks a file.
                let chain = self.open_restorable_chain(Some(number)).await?;
                kept_numbers.extend(chain.iter().map(|backup| backup.description.number));
                complete_count += 1;
            } else if complete_count == 0 {
                kept_numbers.insert(number);
            }
            kept_serials.extend(backup.description.checkpoints.iter().map(|checkpoint| checkpoint.id.serial));
            if complete_count == keep_count.get() {
                break;
            }
        }
        // Each backup goes before what it needs.
        let unused_numbers = numbers.into_iter().rev().filter(|number| !kept_numbers.contains(number));
        let mut paths = unused_numbers.map(|number| self.locate_backup(number)).collect::<Result<Vec<_>>>()?;
        for &serial in self.list_entries(CHECKPOINT_PREFIX, format_checkpoint_name)?.difference(&kept_serials) {
            paths.push(self.locate_checkpoint(serial)?);
        }
        let remove_archives = move || paths.iter().try_for_each(|path| Archive::remove(path)).and(Ok(paths));
        Ok(run_blocking(remove_archives).await?)
    }

    pub(crate) fn get_id(&self) -> u64 {
        self.root.get_instance_id()
    }

    pub(crate) fn lock_set(&self) -> Result<fs::File> {
        Ok(self.root.lock_header()?)
    }

    pub(crate) fn list_numbers(&self) -> Result<BTreeSet<u32>> {
        self.list_entries(BACKUP_PREFIX, format_backup_name)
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
    pub(crate) async fn open_restorable_chain(&self, number: Option<u32>) -> Result<Vec<Backup>> {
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
        for checkpoint in &chain[chain.len() - 1].description.checkpoints {
            check_archive(&self.locate_checkpoint(checkpoint.id.serial)?, checkpoint.id).await?;
        }
        Ok(chain)
    }

    fn is_pruned(&self, backup: &Backup) -> bool {
        let mut serials = backup.description.checkpoints.iter().map(|checkpoint| checkpoint.id.serial);
        backup.is_complete && !serials.all(|serial| is_complete(self.locate_checkpoint(serial)))
    }

    fn list_entries<T: FromStr + Ord + Copy>(&self, prefix: &str, format_name: fn(T) -> String) -> Result<BTreeSet<T>> {
        let parse_entry = |entry: fs::DirEntry| {
            let name = entry.file_name().into_string().ok()?;
            name.strip_prefix(prefix)?.parse().ok().filter(|&number| format_name(number) == name)
        };
        let entries = fs::read_dir(&self.directory).and_then(|entries| entries.collect::<Result<Vec<_>, _>>());
        let entries = entries.map_err(|error| convert_io_error("list", &self.directory, error))?;
        Ok(entries.into_iter().filter_map(parse_entry).collect())
    }

    fn locate_entry(&self, name: &str) -> Result<PathBuf> {
        let path = self.directory.join(name);
        if path.is_symlink() {
            return Err(Error::Corrupt(format!("{path:?} is a symbolic link; replace it with its directory")));
        }
        Ok(path)
    }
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
