//! The client of the case `lookup_hangs_after_runtime_exit`.

use epochstore_client::{Pool, ReadPosition};
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};

const CALL_TIMEOUT: Duration = Duration::from_secs(45);

pub fn main() {
    let is_control = std::env::args().nth(1).is_some();
    let main_runtime = Runtime::new().unwrap();
    let pool = main_runtime.block_on(Pool::connect(std::env::var("EPOCHSTORE_POOL").unwrap())).unwrap();
    let container = main_runtime.block_on(pool.create_container("run", Default::default())).unwrap();
    main_runtime.block_on(container.open_or_create_byte_array("field")).unwrap();
    let open_array = async || {
        match tokio::time::timeout(CALL_TIMEOUT, container.open_array("field", &ReadPosition::Latest)).await {
            Ok(Ok(_)) => return true,
            Ok(Err(error)) => println!("failed: {error}"),
            Err(_) => println!("blocked"),
        }
        false
    };
    let run_call = || match is_control {
        true => main_runtime.block_on(open_array()),
        false => Builder::new_current_thread().enable_all().build().unwrap().block_on(open_array()),
    };
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| (0..200).all(|_| run_call()));
        }
    });
    main_runtime.block_on(open_array());
}
