//! What the backup of a whole container needs of its run. The backup has each checkpoint as an archive.

use std::collections::BTreeMap;
use std::path::Path;

use epochstore_archive::{Archive, Part};
use epochstore_client::run_settings::{KEEP_COUNT_AKEY, RUN_OBJECT, SETTINGS_DKEY};
use epochstore_client::{DeltaExclusions, Epoch, Error, KeyRange, ReadPosition, Result, Snapshot};
use epochstore_protocol::CheckpointId;

use super::contents::{ARCHIVE_KIND, Description};
use super::source::Source;
use super::{Import, TransferOptions, open_archive};
use crate::format::is_data_object;
use crate::names::{ATTEMPT_PREFIX, AttemptId, INCREMENTAL_PREFIX, is_run_array};
use crate::record::open_run_object;
use crate::{CheckpointReader, RestoreGuard, Run};

/// For each checkpoint that has been restored, its id in the source and its new one.
#[derive(Clone, Default)]
pub struct RestoredIds(BTreeMap<u64, u64>);

impl RestoredIds {
    /// Any other attempt gets a number that no checkpoint has, and keeps its order relative to the restored ones.
    pub(super) fn convert_serial(&self, serial: u64) -> u64 {
        self.0.range(..=serial).next_back().map_or(0, |(&old, &new)| new + u64::from(old != serial))
    }
}

impl Run {
    /// The values and arrays that belong to a run's attempts and checkpoints.
    pub const OWN_DATA: DeltaExclusions = DeltaExclusions {
        is_excluded_object: |object| object == RUN_OBJECT || is_data_object(object),
        is_excluded_array: is_run_array,
        array_prefixes: &[INCREMENTAL_PREFIX, ATTEMPT_PREFIX],
    };

    /// The values of a container without records: at most its retention setting.
    pub const OWN_SETTINGS: DeltaExclusions =
        DeltaExclusions { is_excluded_object: |object| object == RUN_OBJECT, ..DeltaExclusions::NONE };

    /// Returns whether the container had been used as a run at `epoch`. A retention setting alone reserves no array names,
    /// so it does not count.
    pub async fn has_records(&self, epoch: Epoch) -> Result<bool> {
        let (object, position) = (open_run_object(self.get_container()), ReadPosition::Epoch(epoch));
        let first_keys = KeyRange { limit: 2, ..KeyRange::default() };
        if object.list_dkeys(&first_keys, &position).await?.keys.iter().any(|dkey| dkey[..] != *SETTINGS_DKEY) {
            return Ok(true);
        }
        let akeys = object.list_akeys(SETTINGS_DKEY, &first_keys, &position).await?.keys;
        Ok(akeys.iter().any(|akey| akey[..] != *KEEP_COUNT_AKEY))
    }

    /// Like [`Self::export_checkpoint`], for a checkpoint that may have been deleted, but whose epoch `snapshot` pins.
    pub async fn export_snapshot(
        &self,
        (CheckpointId { serial, step }, snapshot): (CheckpointId, Snapshot),
        directory: &Path,
        options: &TransferOptions,
    ) -> Result<()> {
        let checkpoint = CheckpointReader::new(self.get_container(), AttemptId { serial, step }, snapshot);
        let source = Box::pin(Source::load(&checkpoint)).await?;
        let archive = Archive::create(directory, source.build_header()).await?;
        match source.write_part(&archive, options).await?.missing_file_count {
            0 => Ok(()),
            count => Err(Error::NotFound(format!("{count} files of archive {directory:?}, which were just written"))),
        }
    }

    /// Opens the header of a checkpoint's archive, and returns it with the checkpoint's id and the name of its run.
    pub async fn identify_archive(directory: &Path) -> Result<(Archive, u64, String)> {
        let archive = Archive::open_header(directory, ARCHIVE_KIND).await?;
        let header = archive.get_header();
        let run_name = header.title.split_once(" of run ").map_or("", |(_, name)| name).to_owned();
        let source_id = Description::decode(&header.description)?.source_id;
        Ok((archive, source_id, run_name))
    }

    /// Like [`Self::import_checkpoint`], for one of a run's checkpoints in the order of their ids. It continues the
    /// incremental variables that it omits from those in `ids`, to which it is added.
    pub async fn restore_checkpoint(
        &self,
        directory: &Path,
        is_pinned: bool,
        ids: &mut RestoredIds,
        guard: RestoreGuard,
        options: &TransferOptions,
    ) -> Result<()> {
        assert_eq!(options.part, Part::WHOLE, "the next checkpoint needs this one's id");
        let (archive, description) = open_archive(directory).await?;
        let (header, description) = (archive.get_header(), Description { is_pinned, ..description });
        let import = Import::begin(
            self.get_container(),
            (header.id, header.file_count),
            &description,
            options,
            Some(guard),
            None,
        )
        .await?;
        let outcome = Import { restored_ids: Some(ids.clone()), ..import }.read_archive(&archive).await?;
        ids.0.insert(description.source_id, outcome.id);
        Ok(())
    }
}

/// Checks that `directory` is the complete archive of checkpoint `id`, without reading its records. Returns its size.
pub async fn check_archive(directory: &Path, id: CheckpointId) -> Result<u64> {
    let (archive, Description { step, source_id, .. }) = open_archive(directory).await?;
    if (source_id, step) != (id.serial, id.step) {
        return Err(Error::Corrupt(format!(
            "archive {directory:?} has the checkpoint with step={step} and id={source_id}; expected step={} and id={}",
            id.step, id.serial
        )));
    }
    Ok(archive.check_all_files().await?)
}
