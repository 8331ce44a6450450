//! The client of the case `chained_batches_deadlock`.

use epochstore_client::{ArrayDefinition, Bytes, Pool, Predecessor, Selection};
use futures::FutureExt;
use std::time::Duration;

const PLANE_COUNT: u64 = 36;

#[tokio::main(worker_threads = 2)]
pub async fn main() {
    let is_control = std::env::args().nth(1).is_some();
    let pool = Pool::connect(std::env::var("EPOCHSTORE_POOL").unwrap()).await.unwrap();
    let container = pool.create_container("run", Default::default()).await.unwrap();
    let array = container.create_array("field", ArrayDefinition::new(&[1024; 3], 4).unwrap()).await.unwrap();
    let select_slab = |index: u64| Selection::new(&[index * PLANE_COUNT, 0, 0], &[PLANE_COUNT, 1024, 1024]);
    let data = Bytes::from(vec![1; (PLANE_COUNT as usize) << 22]);

    let (first_array, first_slab, first_data) = (array.clone(), select_slab(0), data.clone());
    let first_write = async move {
        first_array.write(first_slab, first_data).await.expect("the first write failed");
        Ok(())
    };
    let predecessor: Predecessor = first_write.boxed().shared();
    if is_control {
        predecessor.clone().await.unwrap();
    }
    let mut batch = container.begin_batch();
    batch.write_array(&array, &[select_slab(1)], data).unwrap();
    match tokio::time::timeout(Duration::from_secs(100), batch.commit_after(Some(predecessor))).await {
        Ok(Ok(_)) => println!("committed"),
        Ok(Err(error)) => println!("failed: {error}"),
        Err(_) => println!("no result within 100 s (timeout=30 s)"),
    }
}
