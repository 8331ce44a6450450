//! The bound of a container's space.

use std::num::NonZeroU32;

use epochstore_client::{Error, Pool, Result, Selection};
use epochstore_dataset::{CheckpointSelector, DataType, MemoryLayout, Run, VariableDefinition};

use crate::common::generate_bytes;
use crate::support::{Shell, start_cluster};

#[test]
fn a_full_quota_refuses_only_new_data_of_its_container_and_survives_a_restart() {
    let cluster = start_cluster(5);
    let (shell, data) = (Shell(cluster.get_directory()), generate_bytes(1, 3 << 20));
    shell.get_text("container create ocean --quota 1GiB");
    shell.put_bytes("storm/first", &data);
    shell.put_bytes("storm/second", &data);
    shell.assert_failure("container set-quota storm plenty", "expected a size");
    shell.assert_failure("container set-quota missing 1MiB", "not found");
    shell.get_text("container set-quota storm 0");
    cluster.kill_servers(0..5).unwrap();
    shell.get_text("cluster start --dir .");

    shell.assert_failure("put storm/third -", "bytes of its quota of 0,");
    shell.put_bytes("ocean/first", &data);
    assert!(shell.get_bytes("get storm/first") == data);
    shell.get_text("snapshot create storm kept");
    shell.get_text("snapshot delete storm kept");
    shell.get_text("array delete storm/first");
    assert_eq!(shell.get_status()["containers"][1]["quota_bytes"], 1 << 30);
    assert!(shell.get_text("container list").contains("GiB"));

    shell.get_text("container set-quota storm none");
    shell.put_bytes("storm/third", &data);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_continues_within_its_quota_once_it_deletes_old_checkpoints() {
    async fn write_checkpoint(run: &Run, step: i64, data: &[u8]) -> Result<()> {
        let (checkpoint, length) = (run.begin_checkpoint(step, CheckpointSelector::Latest).await?, data.len() as u64);
        let variable = checkpoint.define_variable("field", VariableDefinition::new(DataType::UInt8, &[length])).await?;
        variable.put(&Selection::from(0..length).into(), data, &MemoryLayout::Dense).await?;
        checkpoint.flush().await?;
        checkpoint.commit().await.map(drop)
    }
    let (cluster, data) = (start_cluster(5), generate_bytes(1, 3 << 20));
    let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
    // A checkpoint takes 5 MiB with its parity.
    pool.set_quota("storm", Some(12 << 20)).await.unwrap();
    let (run, mut step) = (Run::new(pool.open_container("storm").await.unwrap()), 0);
    let error = loop {
        let Err(error) = write_checkpoint(&run, step, &data).await else {
            step += 1;
            assert!(step <= 3, "{step} checkpoints exceed the quota by more than one of them");
            continue;
        };
        break error;
    };
    assert!(step >= 2 && matches!(&error, Error::NoSpace(message) if message.contains("quota")), "{step} {error:?}");

    let run = Run::new(pool.open_container("storm").await.unwrap());
    run.set_retention(NonZeroU32::new(1)).await.unwrap();
    for step in 10..13 {
        write_checkpoint(&run, step, &data).await.unwrap();
    }
}
