//! The client of the case `missing_key_deletions_abort_servers`.

use epochstore_client::{ObjectId, Pool};
use futures::{StreamExt, stream};

#[tokio::main(worker_threads = 2)]
pub async fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let is_control = arguments.len() > 2;
    let container = &Pool::connect(&arguments[1]).await.unwrap().open_container("keys").await.unwrap();
    let object = &container.open_object(ObjectId(1)).unwrap();
    let commits = stream::iter(0..12u32).map(async |batch_index| {
        let mut batch = container.begin_batch();
        for index in 0..200_000 {
            let akey = (batch_index * 200_000 + index).to_be_bytes();
            match is_control {
                true => batch.put_value(object, b"particles", &akey, "").unwrap(),
                false => batch.punch_akey(object, b"particles", &akey).unwrap(),
            };
        }
        println!("{}", batch.commit().await.is_ok());
    });
    commits.buffer_unordered(4).count().await;
}
