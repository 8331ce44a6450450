//! The client of the case `many_snapshots_stall_pool_service`.

use epochstore_client::Pool;
use futures::{StreamExt, stream};
use std::time::Duration;

const LIFETIME: Duration = Duration::from_secs(3600);

#[tokio::main(worker_threads = 2)]
pub async fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let is_control = arguments.len() > 2;
    let container = &Pool::connect(&arguments[1]).await.unwrap().open_container("many").await.unwrap();
    let source = &container.create_expiring_snapshot("source", LIFETIME).await.unwrap();
    let calls = stream::iter(0..14_000).map(async |index| match is_control {
        true => container.renew_snapshot("source", LIFETIME).await.is_ok(),
        false => container.copy_snapshot(source, &format!("s{index}"), None).await.is_ok(),
    });
    let results: Vec<_> = calls.buffer_unordered(if is_control { 8 } else { 4000 }).collect().await;
    println!("{}", results.iter().filter(|&&is_ok| is_ok).count());
}
