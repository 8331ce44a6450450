//! The client of the case `restore_splits_crossing_boxes`. It punches a square array of bytes and writes lines of it,
//! or verifies those.
//!
//! Arguments: the pool file, the container, `write` or `verify`, the length, `rows` or `columns`, and the line stride.

use epochstore_client::{ArrayDefinition, Pool, ReadPosition, Selection};

#[tokio::main(worker_threads = 2)]
pub async fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let (length, stride): (u64, usize) = (arguments[4].parse().unwrap(), arguments[6].parse().unwrap());
    let container = Pool::connect(&arguments[1]).await.unwrap().open_container(&arguments[2]).await.unwrap();
    let definition = ArrayDefinition::new(&[length; 2], 1).unwrap();
    let array = container.create_array("grid", definition.clone()).await.unwrap();
    let has_rows = arguments[5] == "rows";
    let select_line = |index| match has_rows {
        true => Selection::new(&[index, 0], &[1, length]),
        false => Selection::new(&[0, index], &[length, 1]),
    };
    let (lines, value) = (Vec::from_iter((0..length).step_by(stride).map(select_line)), 1 + u8::from(has_rows));
    if arguments[3] == "write" {
        array.punch(definition.select_all()).await.unwrap();
        array.write_many(&lines, vec![value; lines.len() * length as usize]).await.unwrap();
        return;
    }
    let mut buffer = vec![0; (length * length) as usize];
    array.read_into(&[definition.select_all()], &ReadPosition::Latest, &mut buffer, &[0]).await.unwrap();
    for (index, actual) in buffer.into_iter().enumerate() {
        let line = if has_rows { index / length as usize } else { index % length as usize };
        assert_eq!(actual, if line % stride == 0 { value } else { 0 }, "element {index}");
    }
}
