//! The client of the case `reader_closes_future_epochs`.

use epochstore_client::{Epoch, KeyRange, ObjectId, Pool, ReadPosition};
use std::time::{Duration, UNIX_EPOCH};

#[tokio::main(worker_threads = 2)]
pub async fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let pool = Pool::connect(&arguments[1]).await.unwrap();
    let object = pool.open_container("own").await.unwrap().open_object(ObjectId(1)).unwrap();
    let lead = Duration::from_secs(arguments[2].parse().unwrap());
    let epoch = Epoch::from_unix_time(UNIX_EPOCH.elapsed().unwrap() + lead);
    pool.get_session().observe_epoch(epoch);
    println!("{:?}", object.list_dkeys(&KeyRange::default(), &ReadPosition::Epoch(epoch)).await);
}
