//! The client of the case `crossing_boxes_abort_replicas`.

use epochstore_client::{ArrayDefinition, Pool, Selection};

const LENGTH: u64 = 4096;

#[tokio::main(worker_threads = 2)]
pub async fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let pool = Pool::connect(&arguments[1]).await.unwrap();
    let container = pool.open_container("grid").await.unwrap();
    let array = container.create_array("mask", ArrayDefinition::new(&[LENGTH; 2], 1).unwrap()).await.unwrap();
    let rows = (0..LENGTH).step_by(2).map(|row| Selection::new(&[row, 0], &[1, LENGTH]));
    let columns = (0..LENGTH).step_by(2).map(|column| Selection::new(&[0, column], &[LENGTH, 1]));
    let lines: Vec<_> = rows.chain(columns).collect();
    let write_count = if arguments.len() > 2 { 2 } else { 1 };
    for lines in lines.chunks(lines.len() / write_count) {
        println!("{:?}", array.write_many(lines, vec![1; lines.len() * LENGTH as usize]).await);
    }
}
