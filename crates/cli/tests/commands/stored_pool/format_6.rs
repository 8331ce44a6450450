//! The stored forms that disk format 6 adds.

use std::num::NonZeroU32;

use epochstore_client::{ContainerOptions, Pool, Selection};
use epochstore_dataset::CheckpointSelector::{Latest, Step};
use epochstore_dataset::MemoryLayout::Dense;
use epochstore_dataset::{CheckpointWriter, Compression, DataType, Part, Run, TransferOptions, VariableDefinition};
use epochstore_protocol::mix_bits;
use futures::future::try_join_all;

use super::format_3::{make_runs, read_variable};
use super::make_pattern;
use crate::support::Shell;

/// The containers that are written before and after the restart which moves the logs into images.
pub const CONTAINER_NAMES: [&str; 2] = ["compressed-in-images", "compressed-in-logs"];
/// The first change is in the pool service's snapshot, and the second in its log.
pub const WEIGHTS: [(usize, f64); 2] = [(0, 0.25), (3, 2.5)];
const RANK_COUNT: u64 = 2;
const COLUMN_COUNT: u64 = 512;
/// A stream has 16 short units, and then long ones. This many bytes fill one of those, and begin a second.
const LONG_STREAM_BYTES: u64 = (72 << 20) + 1000;
const MAINTAINED_SERVER: usize = 2;
/// The arrays of this many bytes are inline, a small stripe and a wide one.
const ARRAY_LENGTHS: [usize; 3] = [100, 9000, 300_000];
const THREE_PARITY_REDUNDANCIES: [&str; 2] = ["15+3", "4x"];

struct Field {
    name: &'static str,
    row_count: u64,
    compression: Option<Compression>,
    is_compressed: bool,
    /// Returns the bits of the element in a row and a column.
    make_element: fn(u64, u64) -> u32,
}

const FIELDS: [Field; 5] = [
    // Each rank's rows exceed a logical unit.
    Field { name: "banded", row_count: 4200, compression: None, is_compressed: true, make_element: make_banded },
    Field { name: "smooth", row_count: 40, compression: None, is_compressed: true, make_element: make_smooth },
    Field {
        name: "auto",
        row_count: 40,
        compression: Some(Compression::Auto),
        is_compressed: true,
        make_element: make_smooth,
    },
    Field {
        name: "none",
        row_count: 4,
        compression: Some(Compression::None),
        is_compressed: false,
        make_element: make_smooth,
    },
    Field { name: "hashed", row_count: 4, compression: None, is_compressed: false, make_element: make_hashed },
];

fn make_banded(row: u64, _column: u64) -> u32 {
    ((row / 700) as f32).to_bits()
}

fn make_smooth(row: u64, column: u64) -> u32 {
    match column {
        100 => f32::NAN.to_bits() + row as u32,
        _ => (280.0 + (row * column) as f32 / 1024.0).to_bits(),
    }
}

fn make_hashed(row: u64, column: u64) -> u32 {
    mix_bits(row * COLUMN_COUNT + column) as u32
}

impl Field {
    fn make_rows(&self, rows: std::ops::Range<u64>) -> Vec<u8> {
        let elements = rows.flat_map(|row| (0..COLUMN_COUNT).map(move |column| (self.make_element)(row, column)));
        elements.flat_map(u32::to_le_bytes).collect()
    }

    async fn put_rank(&self, checkpoint: &CheckpointWriter, rank: u64) {
        let definition = VariableDefinition {
            compression: self.compression,
            ..VariableDefinition::new(DataType::Float32, &[self.row_count, COLUMN_COUNT])
        };
        let row_count = self.row_count / RANK_COUNT;
        let selection = Selection::new(&[rank * row_count, 0], &[row_count, COLUMN_COUNT]).into();
        let variable = checkpoint.define_variable(self.name, definition).await.unwrap();
        variable.put(&selection, &self.make_rows(rank * row_count..(rank + 1) * row_count), &Dense).await.unwrap();
    }
}

/// Returns the handles of an attempt whose ranks have put `fields`. The first is the owner's.
async fn write_attempt(run: &Run, step: i64, fields: &[Field]) -> Vec<CheckpointWriter> {
    let mut writers = vec![run.begin_checkpoint(step, Latest).await.unwrap()];
    writers[0].set_writer_count(NonZeroU32::new(1 + RANK_COUNT as u32).unwrap()).unwrap();
    for rank in 0..RANK_COUNT {
        let writer = CheckpointWriter::attach(run.get_container().get_pool(), writers[0].export_handle()).unwrap();
        for field in fields {
            field.put_rank(&writer, rank).await;
        }
        writers.push(writer);
    }
    writers
}

async fn commit_shared(writers: &[CheckpointWriter]) {
    try_join_all(writers.iter().map(|writer| writer.start_shared_commit(None))).await.unwrap();
    try_join_all(writers.iter().map(CheckpointWriter::commit)).await.unwrap();
}

/// Creates the container `name` with a compressed checkpoint from a shared commit, and an unfinished attempt with both
/// kinds of close records. It also creates a valid, a read-only and a revoked credential for it.
pub async fn write_container(shell: &Shell<'_>, pool: &Pool, name: &str) {
    let options = ContainerOptions { compression: Compression::Max, ..Default::default() };
    let run = Run::new(pool.create_container(name, options).await.unwrap());
    commit_shared(&write_attempt(&run, 1, &FIELDS).await).await;
    let writers = write_attempt(&run, 2, &FIELDS[1..2]).await;
    writers[1].close().await.unwrap();
    writers[2].close_permanently().await.unwrap();
    // As in a killed job, nothing aborts the attempt.
    std::mem::forget(writers);

    for (kind, flag) in [("valid", ""), ("read-only", "--read-only"), ("revoked", "")] {
        shell.get_text(&format!("credential create --container {name} {flag} --output {name}.{kind}"));
    }
    shell.get_text(&format!("credential revoke {name}.revoked"));
}

async fn verify_checkpoint(run: &Run, step: i64) {
    let checkpoint = run.open_checkpoint(Step(step)).await.unwrap();
    let stored_sizes = checkpoint.load_stored_sizes().await.unwrap();
    for field in &FIELDS {
        let expected = field.make_rows(0..field.row_count);
        assert!(read_variable(&checkpoint, field.name).await == expected, "{} has other values", field.name);
        let variable = checkpoint.open_variable(field.name).await.unwrap();
        assert_eq!(variable.get_definition().compression, field.compression);
        assert_eq!(stored_sizes[field.name] < expected.len() as u64, field.is_compressed, "{stored_sizes:?}");
    }
    checkpoint.close().await;
}

/// Verifies the result of [`write_container`].
pub async fn verify_container(shell: &Shell<'_>, name: &str) {
    let pool = Pool::connect(shell.0.join(format!("{name}.read-only"))).await.unwrap();
    let run = Run::new(pool.open_container(name).await.unwrap());
    assert_eq!(run.get_container().get_options().compression, Compression::Max);
    let listing = run.list_checkpoints().await.unwrap();
    assert_eq!(
        Vec::from_iter(listing.iter().map(|info| (info.step, info.snapshot.is_some()))),
        [(1, true), (2, false)]
    );
    verify_checkpoint(&run, 1).await;
    let checkpoint = run.open_checkpoint(Latest).await.unwrap();
    assert_eq!(checkpoint.load_timeline().await.unwrap().unwrap().writers.len(), 1, "all ranks were one process");
    checkpoint.close().await;

    shell.put_bytes(&format!("{name}/array --pool {name}.valid"), b"permitted");
    shell.assert_failure(&format!("put {name}/array - --pool {name}.read-only"), "permission denied");
    shell.assert_failure(&format!("get {name}/array --pool {name}.revoked"), "revoked");
}

async fn copy_part(pool: &Pool, part_index: u32) -> u32 {
    let source = Run::new(pool.open_container(CONTAINER_NAMES[0]).await.unwrap());
    let destination = Run::new(pool.open_container("copying").await.unwrap());
    let options = TransferOptions { part: Part::new(part_index, 2).unwrap(), ..Default::default() };
    source.copy_checkpoint(Step(1), &destination, &options).await.unwrap().missing_file_count
}

/// Runs one of two parts of a copy, which begins the import but has no file to store.
pub async fn write_unfinished_copy(pool: &Pool) {
    pool.create_container("copying", Default::default()).await.unwrap();
    assert_ne!(copy_part(pool, 0).await, 0, "one part has completed the copy");
}

/// Completes the copy of [`write_unfinished_copy`], and takes over the unfinished attempts of [`write_container`].
pub async fn continue_jobs(pool: &Pool) {
    assert_eq!(copy_part(pool, 1).await, 0);
    verify_checkpoint(&Run::new(pool.open_container("copying").await.unwrap()), 1).await;
    for name in CONTAINER_NAMES {
        let run = Run::new(pool.open_container(name).await.unwrap());
        commit_shared(&write_attempt(&run, 2, &FIELDS).await).await;
        verify_checkpoint(&run, 2).await;
    }
}

/// Writes a checkpoint whose one stream has units of both lengths.
pub async fn write_long_stream(pool: &Pool) {
    let options = ContainerOptions { compression: Compression::None, ..Default::default() };
    let run = Run::new(pool.create_container("long", options).await.unwrap());
    let checkpoint = run.begin_checkpoint(1, Latest).await.unwrap();
    let definition = VariableDefinition::new(DataType::Int8, &[LONG_STREAM_BYTES]);
    let variable = checkpoint.define_variable("long", definition.clone()).await.unwrap();
    variable.put(&definition.select_all().into(), &make_runs(0..LONG_STREAM_BYTES), &Dense).await.unwrap();
    checkpoint.commit().await.unwrap();
}

/// Verifies the result of [`write_long_stream`].
pub async fn verify_long_stream(pool: &Pool) {
    let checkpoint = Run::new(pool.open_container("long").await.unwrap()).open_checkpoint(Latest).await.unwrap();
    assert!(read_variable(&checkpoint, "long").await == make_runs(0..LONG_STREAM_BYTES));
    checkpoint.close().await;
}

/// Opens a maintenance window, and writes arrays with three parities and with four copies during it.
pub fn write_in_maintenance(shell: &Shell, prefix: &str) {
    shell.get_text("wait --all-up --timeout 120");
    shell.get_text(&format!("pool maintain {MAINTAINED_SERVER} --for 1h"));
    for (index, redundancy) in THREE_PARITY_REDUNDANCIES.iter().enumerate() {
        shell.get_text(&format!("container create {prefix}-{index} --redundancy {redundancy}"));
        for length in ARRAY_LENGTHS {
            shell.put_bytes(&format!("{prefix}-{index}/{length}"), &make_pattern(index, length));
        }
    }
}

/// Ends the window of [`write_in_maintenance`]. One that stayed open would expire before most runs of the test.
pub fn end_maintenance(shell: &Shell) {
    shell.get_text(&format!("pool maintain {MAINTAINED_SERVER} --end"));
    shell.get_text("wait --all-up --timeout 120");
}

/// Verifies the result of [`write_in_maintenance`] and [`end_maintenance`].
pub fn verify_three_parities(shell: &Shell, prefix: &str) {
    let status = shell.get_status();
    assert!(status["maintenance"].is_null(), "the window is open: {}", status["maintenance"]);
    for (index, redundancy) in THREE_PARITY_REDUNDANCIES.iter().enumerate() {
        let name = format!("{prefix}-{index}");
        let container = status["containers"].as_array().unwrap().iter().find(|container| container["name"] == name);
        assert_eq!(container.unwrap()["redundancy"], *redundancy);
        for length in ARRAY_LENGTHS {
            assert!(shell.get_bytes(&format!("get {name}/{length}")) == make_pattern(index, length), "{name}/{length}");
        }
    }
}

/// Changes a weight, and waits until the placement table follows it.
pub fn set_weight(shell: &Shell, (server, weight): (usize, f64)) {
    shell.get_text(&format!("pool set-weight {weight} {server}"));
    shell.get_text("wait --all-up --timeout 120");
}

/// Verifies the result of [`set_weight`] with all [`WEIGHTS`].
pub fn verify_weights(shell: &Shell) {
    let status = shell.get_status();
    for (server, weight) in WEIGHTS {
        assert_eq!(status["servers"][server]["weight"], weight);
    }
}
