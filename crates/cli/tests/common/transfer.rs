//! Transfers a checkpoint in concurrent parts, so that a test can repeat its checks on the result.

use epochstore_client::{ContainerOptions, Redundancy, Result};
use epochstore_dataset::{CheckpointSelector, Part, Run, TransferOptions};
use futures::future::try_join_all;

use super::SCRATCH_DIRECTORY;

const PART_COUNT: u32 = 3;

/// Returns a new run with another redundancy. It has copies of the checkpoints `ids`, made through archives, that have then been
/// copied again directly.
pub async fn transfer_checkpoints(source: &Run, ids: &[u64]) -> Result<Run> {
    let (pool, name) = (source.get_container().get_pool(), source.get_container().get_name());
    let options =
        ContainerOptions { redundancy: Redundancy { data_count: 2, parity_count: 2 }, ..ContainerOptions::default() };
    let imported = Run::new(pool.create_container(&format!("{name}-imported"), options).await?);
    let copied = Run::new(pool.create_container(&format!("{name}-copied"), options).await?);
    let build_options = |index| TransferOptions { part: Part::new(index, PART_COUNT).unwrap(), ..Default::default() };
    let parts = Vec::from_iter((0..PART_COUNT).map(build_options));
    for &id in ids {
        let directory = tempfile::tempdir_in(SCRATCH_DIRECTORY).unwrap();
        let (path, selector) = (directory.path(), CheckpointSelector::Id(id));
        try_join_all(parts.iter().map(|part| Box::pin(source.export_checkpoint(selector, path, part)))).await?;
        let outcomes = try_join_all(parts.iter().map(|part| Box::pin(imported.import_checkpoint(path, part)))).await?;
        let selector = CheckpointSelector::Id(outcomes[0].id);
        try_join_all(parts.iter().map(|part| Box::pin(imported.copy_checkpoint(selector, &copied, part)))).await?;
    }
    pool.delete_container(imported.get_container().get_name()).await?;
    Ok(copied)
}
