//! The client of the case `paused_server_reverts_quota`.

use epochstore_client::Pool;
use std::sync::atomic::{AtomicBool, Ordering};

const FINAL_QUOTA_BYTES: u64 = 1 << 40;
static IS_STOPPED: AtomicBool = AtomicBool::new(false);

async fn wait_for_line() {
    tokio::task::spawn_blocking(|| std::io::stdin().read_line(&mut String::new())).await.unwrap().unwrap();
}

async fn raise_quota(pool: Pool, name: String) {
    let mut quota_bytes = 0;
    while !IS_STOPPED.load(Ordering::SeqCst) {
        quota_bytes += 1;
        pool.set_quota(&name, Some(quota_bytes)).await.unwrap();
    }
    pool.set_quota(&name, Some(FINAL_QUOTA_BYTES)).await.unwrap();
}

async fn list_other_quotas(pool: &Pool) -> Vec<u64> {
    pool.list_quotas().await.unwrap().into_values().filter(|&bytes| bytes != FINAL_QUOTA_BYTES).collect()
}

#[tokio::main(worker_threads = 2)]
pub async fn main() {
    let path = std::env::var("EPOCHSTORE_POOL").unwrap();
    let mut tasks = Vec::new();
    for index in 0..48 {
        let (pool, name) = (Pool::connect(&path).await.unwrap(), format!("team-{index}"));
        pool.open_or_create_container(&name, Default::default()).await.unwrap();
        tasks.push(tokio::spawn(raise_quota(pool, name)));
    }
    println!("running");
    wait_for_line().await;
    IS_STOPPED.store(true, Ordering::SeqCst);
    futures::future::try_join_all(tasks).await.unwrap();
    let pool = Pool::connect(&path).await.unwrap();
    println!("{:?}", list_other_quotas(&pool).await);
    wait_for_line().await;
    println!("{:?}", list_other_quotas(&pool).await);
}
