//! The client of the case `read_only_diff_aborts_servers`.

use epochstore_client::{ArrayDefinition, Pool, Selection};

const LENGTH: u64 = 8192;

#[tokio::main(worker_threads = 2)]
pub async fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let pool = Pool::connect(&arguments[1]).await.unwrap();
    let container = pool.open_container("grid").await.unwrap();
    let definition = ArrayDefinition::new(&[LENGTH; 2], 1).unwrap().with_chunk_shape(&[LENGTH; 2]).unwrap();
    let array = container.create_array("mask", definition.clone()).await.unwrap();
    for name in ["old", "new"] {
        let select_line = |index| match name {
            "old" => Selection::new(&[index, 0], &[1, LENGTH]),
            _ if arguments.len() > 2 => Selection::new(&[index + 1, 0], &[1, LENGTH]),
            _ => Selection::new(&[0, index], &[LENGTH, 1]),
        };
        let lines: Vec<_> = (0..LENGTH).step_by(2).map(select_line).collect();
        array.punch(definition.select_all()).await.unwrap();
        array.write_many(&lines, vec![1; lines.len() * LENGTH as usize]).await.unwrap();
        container.create_snapshot(name).await.unwrap();
    }
}
