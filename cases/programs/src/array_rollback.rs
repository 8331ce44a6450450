//! The client of the case `rollback_refused_at_index_limit`.

use epochstore_client::{Error, Pool, ReadPosition, Selection};

#[tokio::main(worker_threads = 2)]
pub async fn main() {
    let pool = Pool::connect(std::env::var("EPOCHSTORE_POOL").unwrap()).await.unwrap();
    let container = pool.open_or_create_container("run", Default::default()).await.unwrap();
    let names: Vec<_> = (0..200).map(|index| format!("field-{index}")).collect();
    if let Some(name_count) = std::env::args().nth(1) {
        return println!("{:?}", container.roll_back_arrays("start", &names[..name_count.parse().unwrap()]).await);
    }
    for name in &names {
        container.open_or_create_byte_array(name).await.unwrap();
    }
    container.create_snapshot("start").await.unwrap();
    let array = container.open_array(&names[0], &ReadPosition::Latest).await.unwrap();
    for chunk in 0u64.. {
        let bytes: Vec<_> = (0..1000).map(|index| Selection::new(&[(chunk << 24) + 2 * index], &[1])).collect();
        match array.write_many(&bytes, vec![1; bytes.len()]).await {
            Err(Error::NoSpace(_)) => return,
            result => result.map(drop).unwrap(),
        }
    }
}
