//! The client of the case `put_destroys_array_created_meanwhile`.

use epochstore_client::{ArrayDefinition, Pool, ReadPosition, Result, Selection};

#[tokio::main]
pub async fn main() -> Result<()> {
    let pool = Pool::connect(&std::env::var("EPOCHSTORE_POOL").unwrap()).await?;
    let container = pool.open_container("run").await?;
    if std::env::args().nth(1).as_deref() == Some("create") {
        let array = container.create_array("field", ArrayDefinition::new(&[64, 64], 4)?).await?;
        array.write(Selection::new(&[0, 0], &[64, 64]), vec![7u8; 64 * 64 * 4]).await?;
    }
    println!("{}", container.open_array("field", &ReadPosition::Latest).await?.get_definition());
    Ok(())
}
