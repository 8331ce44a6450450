//! Backups of whole containers.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;

use epochstore_backup::{BackupInfo, BackupSet, Progress, RestoreOptions};
use epochstore_client::Result;
use pyo3::prelude::*;

use crate::container::NativeContainer;
use crate::pool::NativePool;
use crate::runtime::block_on;

/// The fields of a [`BackupInfo`], with its time in seconds, and the transferred bytes.
type BackupTuple = (u32, f64, Option<u32>, &'static str, Option<u64>, Vec<i64>, u64);

fn export_info(info: BackupInfo, transferred_bytes: u64) -> BackupTuple {
    let BackupInfo { number, time, base_number, state, byte_count, checkpoint_steps } = info;
    (number, time.as_secs_f64(), base_number, state.get_name(), byte_count, checkpoint_steps, transferred_bytes)
}

fn run_transfer<F: Future<Output = Result<BackupInfo>> + Send>(
    py: Python<'_>,
    shows_progress: bool,
    transfer: impl FnOnce(Arc<Progress>) -> F + Send,
) -> PyResult<BackupTuple> {
    let progress = Arc::<Progress>::default();
    let info = block_on(py, async || {
        let transfer = Box::pin(transfer(progress.clone()));
        if shows_progress { progress.print_during(transfer).await } else { transfer.await }
    })?;
    Ok(export_info(info, progress.get_transferred_bytes()))
}

#[pyfunction]
pub(crate) fn create_backup(
    py: Python<'_>,
    container: &NativeContainer,
    directory: PathBuf,
    is_full: bool,
    shows_progress: bool,
) -> PyResult<BackupTuple> {
    run_transfer(py, shows_progress, async |progress| {
        epochstore_backup::create_backup(container.get_container(), &directory, is_full, progress).await
    })
}

#[pyfunction]
pub(crate) fn restore_backup(
    py: Python<'_>,
    pool: &NativePool,
    directory: PathBuf,
    number: Option<u32>,
    name: &str,
    redundancy: Option<&str>,
    shows_progress: bool,
) -> PyResult<BackupTuple> {
    run_transfer(py, shows_progress, async |progress| {
        let options = RestoreOptions { number, redundancy: redundancy.map(str::parse).transpose()?, progress };
        epochstore_backup::restore_backup(&BackupSet::open(&directory).await?, pool.get_pool(), name, options).await
    })
}

#[pyfunction]
pub(crate) fn verify_backup(
    py: Python<'_>,
    directory: PathBuf,
    number: Option<u32>,
    shows_progress: bool,
) -> PyResult<BackupTuple> {
    run_transfer(py, shows_progress, async |progress| {
        BackupSet::open(&directory).await?.verify_backup(number, progress).await
    })
}

#[pyfunction]
pub(crate) fn list_backups(py: Python<'_>, directory: PathBuf) -> PyResult<Vec<BackupTuple>> {
    let infos = block_on(py, async || BackupSet::open(&directory).await?.list_backups().await)?;
    Ok(infos.into_iter().map(|info| export_info(info, 0)).collect())
}

#[pyfunction]
pub(crate) fn prune_backups(py: Python<'_>, directory: PathBuf, keep_count: NonZeroU32) -> PyResult<Vec<PathBuf>> {
    block_on(py, async || BackupSet::open(&directory).await?.prune_backups(keep_count).await)
}
