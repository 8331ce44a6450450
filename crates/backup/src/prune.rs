//! Removes what the last backups do not need. A name proves nothing, so it removes only archives whose headers show that
//! they belong to the set.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::path::PathBuf;

use epochstore_archive::{Archive, Progress, run_blocking};
use epochstore_client::{Error, Result};
use epochstore_dataset::{Run, TransferOptions, verify_archive};

use crate::BackupSet;
use crate::set::Backup;

/// Backups by their numbers, and checkpoints by their ids.
#[derive(Default)]
struct Archives {
    numbers: BTreeSet<u32>,
    serials: BTreeSet<u64>,
}

impl BackupSet {
    /// Removes what the last `keep_count` complete backups and an unfinished later one do not need. Returns the names of
    /// the removed directories.
    pub async fn prune_backups(&self, keep_count: NonZeroU32) -> Result<Vec<PathBuf>> {
        let _lock = self.lock_set()?;
        let numbers = self.list_numbers()?;
        let (needed, mut shared) = self.find_needed_archives(&numbers, keep_count).await?;
        // Each backup goes before what it needs.
        let (mut archives, mut serial_counts, mut other_paths) = (Vec::new(), BTreeMap::new(), Vec::new());
        for &number in numbers.iter().rev() {
            let backup = omit_unidentified(self.open_backup(number, false).await)?;
            backup
                .iter()
                .flat_map(Backup::iter_serials)
                .for_each(|serial| *serial_counts.entry(serial).or_insert(0) += 1);
            match backup {
                _ if needed.numbers.contains(&number) => {}
                Some(backup) => archives.push(backup.archive),
                None => other_paths.push(self.locate_backup(number)?),
            }
        }
        // If every backup needs an archive, its damage makes the removed ones useless too.
        shared.serials.retain(|serial| serial_counts.get(serial) != Some(&numbers.len()));
        shared.numbers.retain(|number| Some(number) != numbers.first());
        let mut run_names = BTreeSet::new();
        // In this order, the run's name is known from a later checkpoint. One that is later than all listed ones belongs to
        // a backup that has yet to begin, or that runs on a file system without locks.
        for serial in
            self.list_serials()?.into_iter().rev().filter(|serial| Some(serial) <= serial_counts.keys().next_back())
        {
            let path = self.locate_checkpoint(serial)?;
            let identity = omit_unidentified(Run::identify_archive(&path).await)?;
            let Some((archive, _, run_name)) = identity.filter(|(_, source_id, _)| *source_id == serial) else {
                other_paths.extend((!needed.serials.contains(&serial)).then_some(path));
                continue;
            };
            run_names.extend(serial_counts.contains_key(&serial).then(|| run_name.clone()));
            // An abandoned backup leaves checkpoints that no header lists.
            if run_names.contains(&run_name) && !needed.serials.contains(&serial) {
                archives.push(archive);
            }
        }
        if !archives.is_empty() {
            self.sync_archives(&needed.numbers, &needed.serials).await?;
            self.verify_archives(&shared).await?;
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

    /// Returns what any of the kept backups needs, and what all complete ones among those need.
    async fn find_needed_archives(
        &self,
        numbers: &BTreeSet<u32>,
        keep_count: NonZeroU32,
    ) -> Result<(Archives, Archives)> {
        let (mut complete_count, mut needed, mut shared) = (0, Archives::default(), Archives::default());
        for &number in numbers.iter().rev() {
            let has_manifest = Archive::has_manifest(&self.locate_backup(number)?)?;
            let backup = omit_unidentified(self.open_backup(number, false).await)?;
            let serials = BTreeSet::from_iter(backup.iter().flat_map(Backup::iter_serials));
            needed.serials.extend(&serials);
            if complete_count > 0 && !has_manifest {
                continue;
            }
            // One that lacks a file does not count, and stays restorable if that is copied back.
            let chain = self.list_chain_numbers(number).await?;
            needed.numbers.extend(&chain);
            if !has_manifest {
                continue;
            }
            let result = self.open_restorable_chain(Some(number), &Progress::default()).await;
            if complete_count == 0 {
                // Older backups must not be removed in favour of a last one that lacks a file.
                result?;
                (shared, complete_count) = (Archives { numbers: chain, serials }, 1);
            } else if omit_unidentified(result)?.is_some() {
                shared = Archives { numbers: &shared.numbers & &chain, serials: &shared.serials & &serials };
                complete_count += 1;
            }
            if complete_count == keep_count.get() {
                break;
            }
        }
        Ok((needed, shared))
    }

    /// Returns the numbers of a backup and of its bases, as far as their headers are intact.
    pub(crate) async fn list_chain_numbers(&self, mut number: u32) -> Result<BTreeSet<u32>> {
        let mut numbers = BTreeSet::from([number]);
        while let Some(base) =
            omit_unidentified(self.open_backup(number, false).await)?.and_then(|backup| backup.description.base)
        {
            number = base.number;
            numbers.insert(number);
        }
        Ok(numbers)
    }

    /// Reads every byte of archives that all kept backups need, because one damaged record would leave none restorable.
    async fn verify_archives(&self, shared: &Archives) -> Result<()> {
        let options = TransferOptions::default();
        for &number in &shared.numbers {
            self.open_backup(number, true).await?.verify_records(&options).await?;
        }
        for &serial in &shared.serials {
            verify_archive(&self.locate_checkpoint(serial)?, &options).await?;
        }
        Ok(())
    }
}

/// Returns `None` if a header is missing, damaged or of another archive.
pub(crate) fn omit_unidentified<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::NotFound(_) | Error::Corrupt(_) | Error::Malformed(_) | Error::InvalidArgument(_)) => Ok(None),
        result => result.map(Some),
    }
}
