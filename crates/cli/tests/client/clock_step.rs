//! A step of a client's monotonic clock must not move the groups' epochs.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use epochstore_client::{ContainerOptions, Epoch, Pool};
use epochstore_protocol::{SimulatedSystem, get_monotonic_time, get_unix_time, set_simulated_system};

/// Less than the age at which a session replaces its sample of the pool time.
const CLOCK_STEP: Duration = Duration::from_secs(1500);

/// Advances the monotonic clock of this thread by [`CLOCK_STEP`].
fn step_monotonic_clock() {
    static ORIGIN: LazyLock<(Duration, Instant)> = LazyLock::new(|| (get_monotonic_time(), Instant::now()));
    LazyLock::force(&ORIGIN);
    set_simulated_system(Some(SimulatedSystem {
        get_monotonic_time: || ORIGIN.0 + ORIGIN.1.elapsed() + CLOCK_STEP,
        fill_random_bytes: |bytes| {
            std::io::Read::read_exact(&mut std::fs::File::open("/dev/urandom").unwrap(), bytes).unwrap()
        },
    }));
}

fn assert_current_epoch(epoch: Epoch) {
    let offset = epoch.to_unix_time().saturating_sub(get_unix_time());
    assert!(offset < CLOCK_STEP / 2, "epoch={epoch} is {offset:?} ahead of the wall clock");
}

#[tokio::test]
async fn validation_of_a_stale_handle_ignores_a_clock_step() {
    let cluster = crate::start_cluster(6);
    let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
    let container = pool.open_or_create_container("c", ContainerOptions::default()).await.unwrap();
    let array = container.open_or_create_byte_array("a").await.unwrap();
    container.create_snapshot("s").await.unwrap();
    container.roll_back("s").await.unwrap();
    step_monotonic_clock();
    assert_current_epoch(array.write_bytes(0, "data").await.unwrap());
}

#[tokio::test]
async fn snapshot_ignores_a_clock_step() {
    let cluster = crate::start_cluster(6);
    let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
    let container = pool.open_or_create_container("c", ContainerOptions::default()).await.unwrap();
    step_monotonic_clock();
    assert_current_epoch(container.create_snapshot("s").await.unwrap().epoch);
}
