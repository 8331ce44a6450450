"""A rollback of an array must work above a lowered quota, whatever the size of its definition.

Expected: `roll_back_arrays` succeeds for an array with 4 KiB of application metadata.
Promises: LI7 (rollbacks always work), OB9 (a rollback copies no data).
Fault: none. In the control the metadata has 1 KiB.
"""

from access_support import build_rust_program
from support import IS_CONTROL, assert_true, run_case, run_process

TIMEOUT_SECONDS = 900

SOURCE = r"""
use epochstore_client::{ArrayDefinition, Pool};
use std::time::Duration;

#[tokio::main(worker_threads = 2)]
async fn main() {
    let metadata = vec![b' '; std::env::args().nth(1).unwrap().parse().unwrap()];
    let pool = Pool::connect(std::env::var("EPOCHSTORE_POOL").unwrap()).await.unwrap();
    let container = pool.create_container("run", Default::default()).await.unwrap();
    let definition = ArrayDefinition::new_byte_array().with_metadata(metadata);
    let array = container.create_array("field", definition).await.unwrap();
    container.create_snapshot("start").await.unwrap();
    array.write_bytes(0, vec![1; 16 << 20]).await.unwrap();
    pool.set_quota("run", Some(1 << 20)).await.unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    println!("{:?}", container.roll_back_arrays("start", &["field"]).await);
}
"""


def check_behaviour(pool):
    program = build_rust_program("rollback_above_quota", SOURCE)
    result = run_process(program, 1024 if IS_CONTROL else 4096, check=True).stdout.strip()
    assert_true(result.startswith("Ok"), f"roll_back_arrays returned {result}")
    return "the rollback succeeded"


if __name__ == "__main__":
    run_case(check_behaviour)
