//! Wrong wall clocks.

use std::time::Duration;

use epochstore_checker::{FaultLibrary, set_clock_offsets, verify_pool_time};
use epochstore_client::{ContainerOptions, Pool, PoolFile, ReadPosition};
use epochstore_local_cluster::{StartOptions, TemporaryCluster};
use epochstore_protocol::{
    CopyId, Error, FragmentId, FragmentRequest, Generation, GroupId, Role, ServerId, StripeId, StripeScope,
    get_unix_time,
};
use tokio::time::{sleep, timeout};

use crate::common::{build_cluster_options, create_cluster, generate_bytes};
use crate::harness::{POOL_SLOTS, TIMEOUT, TestPool, Victim, choose_victim, wait_for_down_servers, wait_for_status};

const SERVERS: [usize; 6] = [0, 1, 2, 3, 4, 5];
const YEAR_SECONDS: i64 = 365 * 24 * 3600;
const AHEAD_SECONDS: i64 = 30 * YEAR_SECONDS;
/// Sets a clock to 1970.
const BEHIND_SECONDS: i64 = -200 * YEAR_SECONDS;
const HOUR: Duration = Duration::from_secs(3600);

async fn restart_cluster(cluster: &TemporaryCluster) -> Pool {
    cluster.kill_servers(SERVERS).unwrap();
    cluster.start(&StartOptions::default()).unwrap();
    Pool::connect(cluster.get_pool_path()).await.unwrap()
}

#[tokio::test]
async fn clock_steps_shorten_no_snapshot_lifetime_history_window_or_credential() {
    let _slot = POOL_SLOTS.acquire().await.unwrap();
    let cluster = create_cluster(&build_cluster_options(SERVERS.len()));
    let _library = FaultLibrary::install(&cluster).unwrap();
    set_clock_offsets(&cluster, &[0], AHEAD_SECONDS).unwrap();
    let pool = restart_cluster(&cluster).await;
    let options = ContainerOptions { history_window: HOUR, ..ContainerOptions::default() };
    let role = Role::ReadWrite(pool.create_container("run", options).await.unwrap().get_id());
    let mut pool_file = PoolFile::load(&cluster.get_pool_path()).unwrap();
    pool_file.credential = pool.create_credential(role, Some((get_unix_time() + HOUR).as_secs()), "").await.unwrap();
    let job = Pool::connect_with(pool_file, Default::default()).await.unwrap();
    let container = job.open_container("run").await.unwrap();
    let array = container.open_or_create_byte_array("data").await.unwrap();
    container.create_expiring_snapshot("reader", HOUR).await.unwrap();
    let first_epoch = array.write_bytes(0, "old").await.unwrap();

    for (round, offset_seconds) in (0..).zip([AHEAD_SECONDS, BEHIND_SECONDS, AHEAD_SECONDS]) {
        if round == 2 {
            let leader = choose_victim(&pool, Victim::ServiceLeader).await;
            cluster.kill_server(leader).unwrap();
            wait_for_down_servers(&pool, &[leader]).await;
        }
        set_clock_offsets(&cluster, &SERVERS, 0).unwrap();
        set_clock_offsets(&cluster, &[choose_victim(&pool, Victim::ServiceLeader).await], offset_seconds).unwrap();
        array.write_bytes(0, generate_bytes(round, 1 << 20)).await.unwrap();
        container.create_expiring_snapshot("short", Duration::from_secs(1)).await.unwrap();
        let wait_for_expiry = async {
            while container.get_snapshot("short").await.is_ok() {
                sleep(Duration::from_millis(50)).await;
            }
        };
        timeout(TIMEOUT, wait_for_expiry).await.unwrap();
        container.get_snapshot("reader").await.unwrap();
        let mut actual = [0; 3];
        array.read_into(&[(0..3).into()], &ReadPosition::Epoch(first_epoch), &mut actual, &[0]).await.unwrap();
        assert_eq!(&actual, b"old");
        verify_pool_time(&pool).await.unwrap();
    }
}

#[tokio::test]
async fn a_pool_whose_state_is_decades_ahead_of_all_clocks_writes_and_frees_space() {
    let _slot = POOL_SLOTS.acquire().await.unwrap();
    let cluster = create_cluster(&build_cluster_options(SERVERS.len()));
    let _library = FaultLibrary::install(&cluster).unwrap();
    let (mut last_epoch, mut first_stored_bytes) = (None, None);
    for (round, offset_seconds) in (0..).zip([AHEAD_SECONDS, 0, BEHIND_SECONDS]) {
        set_clock_offsets(&cluster, &SERVERS, offset_seconds).unwrap();
        let pool = restart_cluster(&cluster).await;
        if round == 0 {
            let options = ContainerOptions { history_window: Duration::from_millis(100), ..Default::default() };
            pool.create_container("run", options).await.unwrap();
        }
        let container = pool.open_container("run").await.unwrap();
        let array = container.open_or_create_byte_array("data").await.unwrap();
        assert!(Some(array.write_bytes(0, generate_bytes(round, 1 << 20)).await.unwrap()) > last_epoch);
        container.create_snapshot("temporary").await.unwrap();
        last_epoch = Some(array.write_bytes(0, generate_bytes(round, 1 << 20)).await.unwrap());
        assert!(last_epoch.unwrap().to_unix_time().as_secs() > get_unix_time().as_secs() + AHEAD_SECONDS as u64 / 2);
        container.delete_snapshot("temporary").await.unwrap();
        let status = wait_for_status(&pool, |status| status.containers[0].stored_bytes < 2 << 20).await;
        let stored_bytes = status.containers[0].stored_bytes;
        assert_eq!(stored_bytes, *first_stored_bytes.get_or_insert(stored_bytes));
    }
}

#[tokio::test]
async fn a_holder_refuses_a_copy_that_would_never_become_garbage() {
    let test = TestPool::start(5).await;
    let container = test.pool.create_container("run", ContainerOptions::default()).await.unwrap().get_id();
    let generation = Generation(u32::MAX);
    let fragment = FragmentId { stripe: StripeId { generation, client: 1, sequence: 0 }, index: 0 };
    let (scope, request) =
        (StripeScope { container, group: GroupId(0) }, FragmentRequest::Store(CopyId { fragment, generation }, 0));
    let error = test.pool.get_session().call_holder(ServerId(0), scope, request, Default::default()).await.err();
    assert!(matches!(&error, Some(Error::InvalidArgument(message)) if message.contains("generation=")), "{error:?}");
}
