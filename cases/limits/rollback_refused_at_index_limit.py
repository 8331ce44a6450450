"""A rollback of arrays must work while the index memory is at its limit and the reserve is unused.

A container has 200 arrays in a snapshot. Later writes to one of them reach `index_memory`.
Expected: `roll_back_arrays` of all 200 succeeds.
Promises: LI4; docs/operations/limits.md ("punching a region; rollback": yes at the limit).
Fault: none. The control rolls back only the array that was written.
"""

from access_support import build_rust_program, create_cluster_with_index_memory, get_index_memory_bytes
from support import IS_CONTROL, MIB, assert_true, run_case, run_process

TIMEOUT_SECONDS = 900
LIMIT_BYTES = 8 * MIB

SOURCE = r"""
use epochstore_client::{Error, Pool, ReadPosition, Selection};

#[tokio::main(worker_threads = 2)]
async fn main() {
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
"""


def check_behaviour(pool):
    program = build_rust_program("array_rollback", SOURCE)
    create_cluster_with_index_memory(pool, LIMIT_BYTES)
    run_process(program, check=True)
    ratio = get_index_memory_bytes(pool) / LIMIT_BYTES
    assert_true(1 <= ratio < 1.2, f"unexpected usage of {ratio:.2f} times index_memory")
    result = run_process(program, 1 if IS_CONTROL else 200, check=True).stdout.strip()
    assert_true(result.startswith("Ok"), f"at {ratio:.2f} times index_memory, roll_back_arrays returned {result}")
    return f"the rollback succeeded at {ratio:.2f} times index_memory"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
