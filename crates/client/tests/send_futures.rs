//! Applications spawn client calls on multi-threaded runtimes, so this file must compile: every future is `Send`.

use std::time::Duration;

use epochstore_client::{
    ArrayDefinition, Epoch, Error, KeyRange, ObjectId, Pool, PoolFile, ReadPosition, Result, Selection,
};

async fn call_every_operation() -> Result<()> {
    let pool = Pool::connect("missing-directory/pool.toml").await?;
    let (latest, selections) = (ReadPosition::Latest, [Selection::from(0..1)]);
    Pool::format(PoolFile::load("pool.toml".as_ref())?.credential, Vec::new(), None, Duration::ZERO).await?;
    pool.scrub().await?;
    pool.wait_until_serving(5, Duration::ZERO).await?;
    pool.wait_until_settled(Duration::ZERO, |_, _| {}).await?;

    let container = pool.open_or_create_container("c", Default::default()).await?;
    container.raise_write_fence(1).await?;
    container.create_snapshot("s").await?;
    container.roll_back("s").await?;
    container.roll_back_arrays("s", &["a"]).await?;
    container.diff(Epoch::ZERO, &latest).await?;
    container.list_arrays("", &latest).await?;
    container.open_array("a", &latest).await?;
    container.delete_array("a").await?;

    let array = container.create_array("a", ArrayDefinition::new_byte_array()).await?;
    array.write_bytes(0, "x").await?;
    array.punch(0..1).await?;
    array.read(0..1, &latest).await?;
    array.read_segments(&selections, &latest).await?;
    array.find_written(&selections, &latest).await?;
    array.get_size(&latest).await?;

    let object = container.open_object(ObjectId(1))?;
    object.put_if(b"d", b"a", None, "x").await?;
    object.get(b"d", b"a", &latest).await?;
    object.list_dkeys(&KeyRange::default(), &latest).await?;
    object.list_akeys(b"d", &KeyRange::default(), &latest).await?;
    pool.delete_container("c").await
}

#[tokio::test]
async fn operations_can_be_spawned() {
    let error: Error = tokio::spawn(call_every_operation()).await.unwrap().unwrap_err();
    assert!(error.to_string().contains("missing-directory/pool.toml"), "{error}");
}
