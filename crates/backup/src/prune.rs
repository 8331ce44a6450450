//! Removes what the last backups do not need. A name proves nothing, so it removes only archives whose headers show that
//! they belong to the set.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::path::PathBuf;

use epochstore_archive::{Archive, run_blocking};
use epochstore_client::{Error, Result};
use epochstore_dataset::Run;

use crate::BackupSet;
use crate::set::Backup;

/// Backups by their numbers, and checkpoints by their ids.
#[derive(Default)]
struct NeededArchives {
    numbers: BTreeSet<u32>,
    serials: BTreeSet<u64>,
}

impl BackupSet {
    /// Removes what the last `keep_count` complete backups and an unfinished later one do not need. Returns the names of
    /// the removed directories.
    pub async fn prune_backups(&self, keep_count: NonZeroU32) -> Result<Vec<PathBuf>> {
        let _lock = self.lock_set()?;
        let numbers = self.list_numbers()?;
        let needed = self.find_needed_archives(&numbers, keep_count).await?;
        // Each backup goes before what it needs.
        let (mut archives, mut listed_serials, mut other_paths) = (Vec::new(), BTreeSet::new(), Vec::new());
        for &number in numbers.iter().rev() {
            let backup = omit_unidentified(self.open_backup(number, false).await)?;
            listed_serials.extend(backup.iter().flat_map(Backup::iter_serials));
            match backup {
                _ if needed.numbers.contains(&number) => {}
                Some(backup) => archives.push(backup.archive),
                None => other_paths.push(self.locate_backup(number)?),
            }
        }
        let mut run_names = BTreeSet::new();
        // In this order, the run's name is known from a later checkpoint. One that is later than all listed ones belongs to
        // a backup that has yet to begin, or that runs on a file system without locks.
        for serial in self.list_serials()?.into_iter().rev().filter(|serial| Some(serial) <= listed_serials.last()) {
            let path = self.locate_checkpoint(serial)?;
            let identity = omit_unidentified(Run::identify_archive(&path).await)?;
            let Some((archive, _, run_name)) = identity.filter(|(_, source_id, _)| *source_id == serial) else {
                other_paths.extend((!needed.serials.contains(&serial)).then_some(path));
                continue;
            };
            run_names.extend(listed_serials.contains(&serial).then(|| run_name.clone()));
            // An abandoned backup leaves checkpoints that no header lists.
            if run_names.contains(&run_name) && !needed.serials.contains(&serial) {
                archives.push(archive);
            }
        }
        let remove_archives = move || {
            archives.iter().try_for_each(Archive::remove)?;
            let mut removed_paths = Vec::from_iter(archives.iter().map(|archive| archive.get_directory().to_owned()));
            for path in other_paths {
                removed_paths.extend(Archive::remove_unstarted(&path)?.then_some(path));
            }
            Ok(removed_paths)
        };
        Ok(run_blocking(remove_archives).await?)
    }

    async fn find_needed_archives(&self, numbers: &BTreeSet<u32>, keep_count: NonZeroU32) -> Result<NeededArchives> {
        let (mut complete_count, mut needed) = (0, NeededArchives::default());
        for &number in numbers.iter().rev() {
            if complete_count == 0 {
                needed.numbers.insert(number);
            }
            let Some(backup) = self.find_backup(number).await? else { continue };
            if complete_count > 0 && self.is_pruned(&backup) {
                // It does not count, and stays restorable if its checkpoint is copied back.
                needed.numbers.extend(self.open_chain(number).await?.iter().map(|backup| backup.description.number));
            } else if backup.is_complete {
                // Older backups must not be removed in favour of one that lacks a file.
                let chain = self.open_restorable_chain(Some(number)).await?;
                needed.numbers.extend(chain.iter().map(|backup| backup.description.number));
                complete_count += 1;
            }
            needed.serials.extend(backup.iter_serials());
            if complete_count == keep_count.get() {
                break;
            }
        }
        Ok(needed)
    }
}

/// Returns `None` if a header is missing, damaged or of another archive.
pub(crate) fn omit_unidentified<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::NotFound(_) | Error::Corrupt(_) | Error::Malformed(_) | Error::InvalidArgument(_)) => Ok(None),
        result => result.map(Some),
    }
}
