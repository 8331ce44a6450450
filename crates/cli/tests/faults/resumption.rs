//! Measures the longest call of any client when a server crashes or pauses under load.

use epochstore_local_cluster::ClusterOptions;

use crate::harness::{TestPool, Victim, choose_victim, wait_for_down_servers};

const RUN_COUNT: usize = 5;

#[tokio::test]
#[ignore = "a measurement; run it alone on an idle machine, with --nocapture"]
async fn measure_resumption_after_a_crash() {
    print_longest_calls(false).await;
}

#[tokio::test]
#[ignore = "a measurement; run it alone on an idle machine, with --nocapture"]
async fn measure_resumption_after_a_pause() {
    print_longest_calls(true).await;
}

async fn print_longest_calls(is_pause: bool) {
    for victim in [Victim::ServiceLeader, Victim::NonVoter] {
        let mut seconds = Vec::new();
        for _ in 0..RUN_COUNT {
            seconds.push(measure_longest_call(victim, is_pause).await);
        }
        seconds.sort_by(f64::total_cmp);
        println!("{} of {victim:?}: {seconds:.2?} s", if is_pause { "SIGSTOP" } else { "SIGKILL" });
    }
}

async fn measure_longest_call(victim: Victim, is_pause: bool) -> f64 {
    let test = TestPool::start_with(ClusterOptions::default()).await;
    let mut recording = test.start_recording(4).await;
    let index = choose_victim(&test.pool, victim).await;
    if is_pause { test.cluster.pause_server(index) } else { test.cluster.kill_server(index) }.unwrap();
    wait_for_down_servers(&test.pool, &[index]).await;
    recording.wait_for_progress().await.unwrap();
    test.verify_recording(recording).await.latency_seconds_max
}
