//! The client of the case `rollback_refused_above_quota`.

use epochstore_client::{ArrayDefinition, Pool};
use std::time::Duration;

#[tokio::main(worker_threads = 2)]
pub async fn main() {
    let metadata = vec![b' '; std::env::args().nth(1).unwrap().parse().unwrap()];
    let pool = Pool::connect(std::env::var("EPOCHSTORE_POOL").unwrap()).await.unwrap();
    let container = pool.create_container("run", Default::default()).await.unwrap();
    let definition = ArrayDefinition::new_byte_array().with_metadata(metadata);
    let array = container.create_array("field", definition).await.unwrap();
    container.create_snapshot("start").await.unwrap();
    array.write_bytes(0, vec![1; 16 << 20]).await.unwrap();
    pool.set_quota("run", Some(1 << 20)).await.unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    println!("{:?}", container.roll_back_arrays("start", &["field"]).await);
}
