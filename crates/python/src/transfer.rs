//! Exports, imports, copies and verifications of checkpoints.

use std::path::PathBuf;

use epochstore_client::Result;
use epochstore_dataset::{Part, TransferOptions, TransferOutcome};
use pyo3::exceptions::PyRuntimeWarning;
use pyo3::prelude::*;

use crate::container::NativeContainer;
use crate::convert::{SelectorTuple, convert_error, import_selector};
use crate::runtime::block_on;

/// The index and the count of the part, whether it may take over, and whether it prints its progress.
type OptionsTuple = (u32, u32, bool, bool);
/// The fields of a [`TransferOutcome`], and the transferred bytes.
type OutcomeTuple = (i64, u64, u32, u32, u64);

fn run_transfer<F: Future<Output = Result<TransferOutcome>> + Send>(
    py: Python<'_>,
    (index, count, may_take_over, shows_progress): OptionsTuple,
    transfer: impl FnOnce(TransferOptions) -> F + Send,
) -> PyResult<OutcomeTuple> {
    let part = Part::new(index, count).map_err(|error| convert_error(py, error.into()))?;
    let options = TransferOptions { part, may_take_over, ..TransferOptions::default() };
    let progress = options.progress.clone();
    let outcome @ TransferOutcome { step, id, file_count, missing_file_count, .. } = block_on(py, async || {
        let transfer = Box::pin(transfer(options));
        if shows_progress { progress.print_during(transfer).await } else { transfer.await }
    })?;
    if let Some(notice) = outcome.describe_newer_checkpoint() {
        py.import("warnings")?.call_method1("warn", (notice, py.get_type::<PyRuntimeWarning>(), 2))?;
    }
    Ok((step, id, file_count, missing_file_count, progress.get_transferred_bytes()))
}

#[pyfunction]
pub(crate) fn export_checkpoint(
    py: Python<'_>,
    run: &NativeContainer,
    selector: SelectorTuple,
    directory: PathBuf,
    options: OptionsTuple,
) -> PyResult<OutcomeTuple> {
    run_transfer(py, options, async |options| {
        run.get_run().export_checkpoint(import_selector(selector)?, &directory, &options).await
    })
}

#[pyfunction]
pub(crate) fn import_checkpoint(
    py: Python<'_>,
    run: &NativeContainer,
    directory: PathBuf,
    options: OptionsTuple,
) -> PyResult<OutcomeTuple> {
    run_transfer(py, options, async |options| run.get_run().import_checkpoint(&directory, &options).await)
}

#[pyfunction]
pub(crate) fn copy_checkpoint(
    py: Python<'_>,
    run: &NativeContainer,
    selector: SelectorTuple,
    destination: &NativeContainer,
    options: OptionsTuple,
) -> PyResult<OutcomeTuple> {
    run_transfer(py, options, async |options| {
        run.get_run().copy_checkpoint(import_selector(selector)?, destination.get_run(), &options).await
    })
}

#[pyfunction]
pub(crate) fn verify_checkpoint(
    py: Python<'_>,
    run: &NativeContainer,
    selector: SelectorTuple,
    options: OptionsTuple,
) -> PyResult<OutcomeTuple> {
    run_transfer(py, options, async |options| {
        run.get_run().verify_checkpoint(import_selector(selector)?, &options).await
    })
}

#[pyfunction]
pub(crate) fn verify_archive(py: Python<'_>, directory: PathBuf, options: OptionsTuple) -> PyResult<OutcomeTuple> {
    run_transfer(py, options, async |options| epochstore_dataset::verify_archive(&directory, &options).await)
}
