//! The client of the case `rust_exit_cancels_background_close`. It is the owner, and starts itself as the second writer.

use std::process::Command;
use std::time::Duration;

use epochstore_client::{Pool, Result};
use epochstore_dataset::{
    BeginOptions, CheckpointWriter, DataType, MemoryLayout, Run, VariableDefinition, WriterHandle,
};

const HANDLE_PATH: &str = "handle";
const COMMIT_TIMEOUT: Duration = Duration::from_secs(20);

async fn run_owner(pool: Pool, mode: &str) -> Result<()> {
    let run = Run::new(pool.create_container("run", Default::default()).await?);
    let writer = run.begin_checkpoint(1, BeginOptions::default()).await?;
    writer.set_writer_count(2.try_into().unwrap())?;
    std::fs::write(HANDLE_PATH, writer.export_handle().encode()).unwrap();
    writer.start_shared_commit(None).await?;
    let status = Command::new(std::env::args().next().unwrap()).args(["worker", mode]).status().unwrap();
    println!("worker_status={:?} is_done={}", status.code(), writer.test_commit(COMMIT_TIMEOUT).await?);
    writer.abort().await
}

async fn run_worker(pool: Pool, mode: &str) -> Result<()> {
    let writer = CheckpointWriter::attach(&pool, WriterHandle::decode(&std::fs::read(HANDLE_PATH).unwrap())?)?;
    let definition = VariableDefinition::new(DataType::UInt8, &[4]);
    let variable = writer.define_variable("field", definition.clone()).await?;
    variable.put(&definition.select_all().into(), &[1, 2, 3, 4], &MemoryLayout::Dense).await?;
    writer.start_shared_commit(None).await?;
    if mode == "close" { writer.close().await } else { Ok(()) }
}

pub fn main() {
    let arguments = Vec::from_iter(std::env::args());
    // This is the expansion of `#[tokio::main]`.
    let result = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let pool = Pool::connect(std::env::var("EPOCHSTORE_POOL").unwrap()).await?;
        if arguments[1] == "owner" {
            run_owner(pool, &arguments[2]).await
        } else {
            run_worker(pool, &arguments[2]).await
        }
    });
    result.unwrap();
}
