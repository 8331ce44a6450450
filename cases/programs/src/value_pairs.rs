//! The client of the case `unrelated_intent_blocks_value_read`.

use std::time::Duration;

use epochstore_client::{ObjectId, Pool, ReadPosition, Result};
use tokio::time::{sleep, timeout};

async fn read_pairs(is_control: bool) -> Result<()> {
    let pool = Pool::connect(std::env::var("EPOCHSTORE_POOL").unwrap()).await?;
    let container = pool.create_container("run", Default::default()).await?;
    let object = container.open_object(ObjectId(1))?;
    for dkey in 0..=64 {
        object.put(&[dkey], b"idle", "value").await?;
    }
    let mut writers = Vec::new();
    for first_dkey in 0..48 {
        let object = container.open_object(ObjectId(1 + u128::from(is_control)))?;
        writers.push(tokio::spawn(async move {
            loop {
                let mut batch = object.get_container().begin_batch();
                for dkey in first_dkey..first_dkey + 16 {
                    batch.put_value(&object, &[dkey], b"busy", "value").unwrap();
                }
                let _ = batch.commit().await;
            }
        }));
    }
    sleep(Duration::from_secs(2)).await;
    println!("ready");
    sleep(Duration::from_secs(2)).await;
    writers.iter().for_each(|writer| writer.abort());
    sleep(Duration::from_secs(12)).await;
    let reads = Vec::from_iter((0..64).map(|dkey| {
        let object = object.clone();
        tokio::spawn(async move {
            let (keys, mut results) = ([([dkey], *b"idle"), ([dkey + 1], *b"idle")], Vec::new());
            for range in [0..1, 1..2, 0..2] {
                let read = timeout(Duration::from_secs(5), object.get_many(&keys[range], &ReadPosition::Latest));
                results.push(matches!(read.await, Ok(Ok(_))));
            }
            results
        })
    }));
    for read in reads {
        println!("{:?}", read.await.unwrap());
    }
    Ok(())
}

pub fn main() -> Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    runtime.block_on(read_pairs(std::env::args().nth(1).unwrap() == "True"))
}
