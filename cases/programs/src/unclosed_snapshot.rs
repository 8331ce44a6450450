//! The client of the case `unclosed_snapshot_blocks_restart`.

use epochstore_client::{Pool, Snapshot};

#[tokio::main(worker_threads = 2)]
pub async fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let container = Pool::connect(&arguments[1]).await.unwrap().open_container("log").await.unwrap();
    let epoch = container.open_or_create_byte_array("lines").await.unwrap().write_bytes(0, "line").await.unwrap();
    let result = match arguments.get(2) {
        Some(_) => container.create_snapshot("last-write").await,
        None => {
            let source = Snapshot::new(String::new(), epoch, None);
            container.copy_snapshot(&source, "last-write", None).await
        }
    };
    println!("{result:?}");
}
