//! The records of a checkpoint in a run, and its protection from retention between the parts of a transfer.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochstore_archive::{Archive, ArchiveHeader, ArchiveId, Loads, Plan, PlanItem};
use epochstore_client::{Array, Error, KeyRange, Object, ReadPosition, Result};
use epochstore_protocol::{LeaseKey, LeasePurpose, encode};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};

use super::arrays::plan_array;
use super::contents::{ARCHIVE_KIND, ArrayName, AttemptValues, Description, RecordKey};
use super::manifest::plan_streams;
use super::repetition::{compute_container_digest, format_container_label};
use super::{TransferOptions, TransferOutcome};
use crate::attempt_record::{INTACT_AKEY, load_begin_time};
use crate::format::{MANIFEST_AKEY, ManifestHead, compute_digest, open_attempt_object};
use crate::incremental::history::list_owned_arrays;
use crate::names::INCREMENTAL_PREFIX;
use crate::record::open_run_object;
use crate::run::index_checkpoints;
use crate::strings::BLOB_AKEY_PREFIX;
use crate::{CheckpointInfo, CheckpointReader};

/// Retention keeps the source of an unfinished transfer for this long after its last part has run.
const RETENTION_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3600);
/// The texts of a put usually have up to 1 MiB, and at most 33 MiB.
const TEXT_MEMORY_BYTES: u64 = 16 << 20;
/// The count of arrays whose written boxes are listed at once.
const CONCURRENT_ARRAY_COUNT: usize = 16;

impl CheckpointReader {
    /// Returns a value that tells this checkpoint from all others, in any pool.
    #[doc(hidden)]
    pub fn compute_source_digest(&self) -> Vec<u8> {
        compute_digest(&self.encode_identity()).to_vec()
    }

    /// Returns the result of [`compute_container_digest`] for the checkpoint's container.
    #[doc(hidden)]
    pub fn compute_container_digest(&self) -> u64 {
        compute_container_digest(&self.container)
    }

    /// Keeps the checkpoint from retention for 7 days, under one lease for all callers with `transfer_id`.
    #[doc(hidden)]
    pub async fn retain_for_transfer(&self, transfer_id: &[u8]) -> Result<()> {
        let (key, epoch) = (derive_lease_key(transfer_id), self.get_epoch());
        self.container.hold_checkpoint_lease(key, epoch, RETENTION_LIFETIME, LeasePurpose::Transfer).await.map(drop)
    }

    /// Ends the lease of [`Self::retain_for_transfer`], if it exists.
    #[doc(hidden)]
    pub async fn release_transfer(&self, transfer_id: &[u8]) -> Result<()> {
        self.container.release_lease(derive_lease_key(transfer_id)).await
    }

    fn encode_identity(&self) -> Vec<u8> {
        encode(&(self.container.get_pool().get_id(), self.container.get_id(), self.attempt, self.get_epoch()))
    }
}

fn derive_lease_key(transfer_id: &[u8]) -> LeaseKey {
    let digest = compute_digest(transfer_id);
    let [id, secret] = [0, 1].map(|index| u64::from_le_bytes(digest.as_chunks().0[index]));
    LeaseKey { id, secret }
}

pub(super) struct Source {
    checkpoint: CheckpointReader,
    pub(super) description: Description,
    pub(super) plan: Plan,
    pub(super) id: ArchiveId,
}

impl Source {
    /// Reads only metadata.
    pub(super) async fn load(checkpoint: &CheckpointReader) -> Result<Self> {
        let (container, attempt, position) = (&checkpoint.container, checkpoint.attempt, checkpoint.get_position());
        let (run_object, dkey) = (open_run_object(container), attempt.format_values_dkey());
        let all_keys = KeyRange { limit: usize::MAX, ..KeyRange::default() };
        let akeys = run_object.list_akeys(dkey.as_bytes(), &all_keys, &position).await?.keys;
        let (text_akeys, akeys) = akeys.into_iter().partition(|akey| akey.starts_with(BLOB_AKEY_PREFIX.as_bytes()));
        let (head, values) = load_values(&run_object, &dkey, akeys, &position).await?;
        let mut items = vec![PlanItem::from_record(RecordKey::AttemptValues.build_record(encode(&values)))];
        if let Some((streamed, head)) = checkpoint.load_manifest().await?.zip(head) {
            items.extend(Box::pin(plan_streams(&streamed.index, head, &position)).await?);
            let (object, range) =
                (open_attempt_object(container, attempt), KeyRange { prefix: BLOB_AKEY_PREFIX.into(), ..all_keys });
            let keys = object.list_dkeys(&range, &position).await?.keys.into_iter().map(|key| (key.clone(), key));
            items.push(plan_texts(object, keys.collect(), position.clone()));
        } else {
            let keys = Vec::into_iter(text_akeys).map(|akey| (dkey.clone().into(), akey));
            items.push(plan_texts(run_object.clone(), keys.collect(), position.clone()));
        }

        let (arrays, epoch, mut plans) = (list_arrays(checkpoint).await?, checkpoint.get_epoch(), Vec::new());
        for (index, (_, array)) in (0..).zip(&arrays) {
            let build_record = move |boxes, bytes| RecordKey::Boxes { array: index, boxes }.build_record(bytes);
            plans.push(plan_array(array, epoch, build_record).boxed());
        }
        items.extend(stream::iter(plans).buffered(CONCURRENT_ARRAY_COUNT).try_concat().await?);

        let snapshot = index_checkpoints(&container.list_snapshots().await?).remove(&attempt);
        let description = Description {
            step: attempt.step,
            source_id: attempt.serial,
            begin_time: load_begin_time(&run_object, attempt, &position).await?.unwrap_or_default(),
            is_pinned: CheckpointInfo::new(attempt, snapshot).is_pinned,
            has_manifest: head.is_some(),
            arrays: arrays.into_iter().map(|(name, array)| (name, array.get_definition().clone())).collect(),
        };
        let plan = Plan::new(items);
        let id = plan.compute_id(&checkpoint.encode_identity());
        Ok(Self { checkpoint: checkpoint.clone(), description, plan, id })
    }

    pub(super) fn build_header(&self) -> ArchiveHeader {
        let (Description { step, source_id, .. }, run) = (&self.description, self.checkpoint.container.get_name());
        let container_label = format_container_label(&self.checkpoint.container);
        ArchiveHeader {
            id: self.id,
            file_count: self.plan.get_file_count(),
            kind: ARCHIVE_KIND.to_owned(),
            title: format!("the checkpoint with step={step} and id={source_id} {container_label} of run {run}"),
            description: self.description.encode(),
        }
    }

    pub(super) fn build_outcome(&self, missing_file_count: u32) -> TransferOutcome {
        let (Description { step, source_id: id, .. }, file_count) = (&self.description, self.plan.get_file_count());
        TransferOutcome { step: *step, id: *id, file_count, missing_file_count, latest_step: None }
    }

    /// Writes the files of one part that `archive` lacks.
    pub(super) async fn write_part(&self, archive: &Archive, options: &TransferOptions) -> Result<TransferOutcome> {
        let write_file = |file, pipeline: &_| archive.write_file(file, self.plan.load_file(file, pipeline));
        let files = archive.prepare_part(options.part).await?;
        options.transfer_files(files, |file| self.plan.count_file_bytes(file), write_file).await?;
        Ok(self.build_outcome(archive.complete().await?))
    }

    /// Runs one part of the transfer `instance_id`. All its parts share a lease, which the one that completes it releases.
    pub(super) async fn retain_until_complete(
        &self,
        instance_id: u64,
        part: impl Future<Output = Result<TransferOutcome>>,
    ) -> Result<TransferOutcome> {
        let transfer_id = encode(&(self.id, instance_id));
        self.checkpoint.retain_for_transfer(&transfer_id).await?;
        let outcome = tokio::select! {
            result = Box::pin(part) => result?,
            never = self.renew_lease(&transfer_id) => match never {},
        };
        self.release_if_complete(instance_id, &outcome).await;
        Ok(outcome)
    }

    pub(super) async fn release_if_complete(&self, instance_id: u64, outcome: &TransferOutcome) {
        let transfer_id = encode(&(self.id, instance_id));
        if outcome.missing_file_count == 0
            && let Err(error) = self.checkpoint.release_transfer(&transfer_id).await
        {
            tracing::warn!(snapshot = derive_lease_key(&transfer_id).format_name(), %error, "cannot delete the snapshot of a complete transfer");
        }
    }

    async fn renew_lease(&self, transfer_id: &[u8]) -> Infallible {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            if let Err(error) = self.checkpoint.retain_for_transfer(transfer_id).await {
                let snapshot = derive_lease_key(transfer_id).format_name();
                tracing::warn!(snapshot, %error, "cannot renew the snapshot of a transfer");
            }
        }
    }
}

/// Returns the manifest's head, and those values of the attempt's `dkey` that an import does not write itself.
async fn load_values(
    object: &Object,
    dkey: &str,
    akeys: Vec<Bytes>,
    position: &ReadPosition,
) -> Result<(Option<ManifestHead>, AttemptValues)> {
    let keys = Vec::from_iter(akeys.into_iter().map(|akey| (Bytes::from(dkey.to_owned()), akey)));
    let (values, mut head, mut by_epoch) = (object.get_many(&keys, position).await?.value, None, BTreeMap::new());
    for ((_, akey), stored) in keys.into_iter().zip(values) {
        let stored = stored.ok_or_else(|| report_missing_value(&akey))?;
        if akey == MANIFEST_AKEY {
            head = Some(ManifestHead::decode(&stored.value)?);
        } else if akey != INTACT_AKEY {
            // Without a manifest, the epochs order the attributes.
            by_epoch.entry(stored.epoch).or_insert_with(Vec::new).push((akey, stored.value));
        }
    }
    Ok((head, by_epoch.into_values().collect()))
}

fn report_missing_value(akey: &Bytes) -> Error {
    Error::Corrupt(format!("the checkpoint's value {akey:?} is listed, but does not exist"))
}

/// `keys` has the dkey and the akey of each value.
fn plan_texts(object: Object, keys: Arc<[(Bytes, Bytes)]>, position: ReadPosition) -> PlanItem {
    let record_count = keys.len() as u64;
    let build_loads = move |records: std::ops::Range<u64>| -> Loads {
        let (object, keys, position) = (object.clone(), keys.clone(), position.clone());
        Box::new(records.map(move |index| {
            let (object, (dkey, akey), position) = (object.clone(), keys[index as usize].clone(), position.clone());
            let load = async move {
                let stored = object.get(&dkey, &akey, &position).await?.value;
                let texts = stored.ok_or_else(|| report_missing_value(&akey))?.value;
                Ok(RecordKey::Texts { akey }.build_record(texts))
            };
            load.boxed()
        }))
    };
    PlanItem { record_count, byte_count: None, memory_bytes: TEXT_MEMORY_BYTES, build_loads: Box::new(build_loads) }
}

/// Returns the checkpoint's arrays in the order of their creation.
async fn list_arrays(checkpoint: &CheckpointReader) -> Result<Vec<(ArrayName, Array)>> {
    let (container, position, mut arrays) = (&checkpoint.container, checkpoint.get_position(), Vec::new());
    let mut names = std::collections::BTreeSet::new();
    for (name, definition) in checkpoint.list_definitions().await? {
        names.extend(definition.is_incremental.then(|| format!("{INCREMENTAL_PREFIX}{name}")));
    }
    if checkpoint.load_manifest().await?.is_none() {
        // Such a checkpoint also has the incremental variables that it omits.
        names.extend(list_owned_arrays(checkpoint).await?);
        let prefix = checkpoint.attempt.format_array_prefix();
        for array in container.list_arrays(&prefix, &position).await?.value {
            arrays.push((ArrayName::Variable(array.get_name()[prefix.len()..].to_owned()), array));
        }
    }
    for array in container.list_arrays(INCREMENTAL_PREFIX, &position).await?.value {
        if names.remove(array.get_name()) {
            arrays.push((ArrayName::Incremental(array.get_name()[INCREMENTAL_PREFIX.len()..].to_owned()), array));
        }
    }
    if let Some(name) = names.first() {
        return Err(Error::Corrupt(format!(
            "the checkpoint at step {} lacks its array {name:?}",
            checkpoint.get_step()
        )));
    }
    arrays.sort_by_key(|(_, array)| array.get_creation_epoch());
    Ok(arrays)
}
