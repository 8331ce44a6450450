//! Runs the monitors of a pool against a model of its links and devices.

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::comparator::RATE_CAUSES;
use super::*;

const SERVER_COUNT: usize = 20;
const STEP: Duration = Duration::from_millis(100);
const RATE: f64 = 25e6;
const SEED_COUNT: u64 = 10;

/// What one server experiences during one step. Rates are fractions of `RATE`.
#[derive(Clone, Copy)]
struct Conditions {
    demand: f64,
    capacity: f64,
    loss_probability: f64,
    /// Whether a backlog on the link makes packets queue.
    has_queue: bool,
    /// What a probing load can add to the rate.
    unused_capacity: f64,
    timer_delay: Duration,
    commit_duration: Duration,
    is_device_shared: bool,
}

const BUSY: Conditions = Conditions {
    demand: 2.0,
    capacity: 1.0,
    loss_probability: 0.0,
    has_queue: true,
    unused_capacity: 0.001,
    timer_delay: Duration::from_millis(1),
    commit_duration: Duration::from_millis(2),
    is_device_shared: false,
};

fn advance_counters(counters: &mut ServerCounters, resource: SlowCause, conditions: Conditions) {
    let device = &mut counters.devices[0];
    device.commit_count += 1;
    device.commit_duration += conditions.commit_duration;
    let transfers = match resource {
        SlowCause::SendRate => &mut counters.sent,
        SlowCause::WriteRate => &mut device.writes,
        SlowCause::ReadRate => &mut device.reads,
        _ => &mut counters.received,
    };
    transfers.byte_count += (conditions.demand.min(conditions.capacity) * RATE * STEP.as_secs_f64()) as u64;
    transfers.backlog_duration += STEP * u32::from(conditions.demand > conditions.capacity);
}

/// Loads `resource` for `step_count` steps, and requires that exactly `expected` servers find it slow, for every seed.
#[track_caller]
fn assert_slow_servers(
    resource: SlowCause,
    step_count: u32,
    expected: &[usize],
    get_conditions: impl Fn(usize, u32, &mut StdRng) -> Conditions,
) {
    for seed in 0..SEED_COUNT {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut monitors = Vec::from_iter((0..SERVER_COUNT).map(|_| SpeedState::default()));
        for step in 0..=step_count {
            let now = STEP * step;
            let conditions = Vec::from_iter((0..SERVER_COUNT).map(|server| get_conditions(server, step, rng)));
            for (server, own) in conditions.iter().enumerate() {
                let mut counters = monitors[server].counters.clone();
                counters.devices.resize(1, DeviceCounters::default());
                counters.file_system = if own.is_device_shared { 0 } else { server as u64 };
                advance_counters(&mut counters, resource, *own);
                let (plan, _) = monitors[server].add_sample(now, counters, Some(own.timer_delay));
                monitors[server].begin_link_test(now);
                let SpeedState { link_test_time, link_test_interval, .. } = monitors[server];
                if !link_test_interval.is_zero() && now < link_test_time - link_test_interval + LINK_TEST_INTERVAL_MIN {
                    let byte_count = (own.unused_capacity * RATE * STEP.as_secs_f64()) as u64;
                    *monitors[server].comparator.get_probing_bytes(resource != SlowCause::SendRate) += byte_count;
                }
                for peer in (0..SERVER_COUNT).filter(|&peer| peer != server).choose_multiple(rng, plan.peer_count) {
                    let (summary, comparator) = (monitors[peer].comparator.summary, &mut monitors[server].comparator);
                    let batch_id = comparator.batches.begin_batch(now, ServerId(peer as u32), plan.batch_length);
                    let has_queue = step > 0 && own.has_queue && own.demand > own.capacity;
                    let answer_time = now + Duration::from_micros(if has_queue { 5000 } else { 50 });
                    let success_probability =
                        ((1.0 - own.loss_probability) * (1.0 - conditions[peer].loss_probability)).powi(2);
                    for index in (0..plan.batch_length).filter(|_| rng.random_bool(success_probability)) {
                        let peer =
                            comparator.batches.record_answer(answer_time, batch_id, index, Duration::ZERO).unwrap();
                        comparator.record_summary(answer_time, peer, summary);
                    }
                }
            }
        }
        let findings = monitors
            .iter()
            .enumerate()
            .filter_map(|(server, monitor)| Some((server, monitor.get_server_evidence()?.cause)));
        let expected = expected.iter().map(|&server| (server, resource));
        assert_eq!(Vec::from_iter(findings), Vec::from_iter(expected), "seed={seed} resource={resource:?}");
    }
}

#[test]
fn link_or_device_at_a_quarter_or_half_of_the_rate_is_found_within_a_second() {
    for (resource, capacity) in RATE_CAUSES.into_iter().flat_map(|cause| [(cause, 0.25), (cause, 0.5)]) {
        assert_slow_servers(resource, 10, &[3], |server, _, rng| Conditions {
            capacity: rng.random_range(0.95..1.05) * if server == 3 { capacity } else { 1.0 },
            ..BUSY
        });
    }
}

#[test]
fn server_that_throttles_its_peers_is_compared_with_their_earlier_rate() {
    for resource in RATE_CAUSES {
        assert_slow_servers(resource, 40, &[3], |server, step, _| match (server, step) {
            (_, ..10) => Conditions { demand: 0.9, ..BUSY },
            (3, _) => Conditions { capacity: 0.25, ..BUSY },
            _ => Conditions { demand: 0.25, ..BUSY },
        });
    }
}

#[test]
fn reads_at_their_limit_are_not_slow_beside_the_bursts_of_idle_peers() {
    for resource in [SlowCause::ReadRate, SlowCause::SendRate] {
        assert_slow_servers(resource, 40, &[], |server, step, _| match (server, step) {
            (_, ..10) => Conditions { demand: 2.8, capacity: 3.0, ..BUSY },
            (3, _) => BUSY,
            _ => Conditions { demand: 0.9, ..BUSY },
        });
    }
}

#[test]
fn one_or_two_lossy_servers_are_found_and_their_peers_are_not() {
    for (lossy_servers, loss_probability) in [(&[3][..], 0.15), (&[3, 4], 0.15), (&[3, 4], 0.3)] {
        for step_count in [15, 100] {
            assert_slow_servers(SlowCause::PacketLoss, step_count, lossy_servers, |server, _, _| Conditions {
                loss_probability: if lossy_servers.contains(&server) { loss_probability } else { 0.0 },
                ..BUSY
            });
        }
    }
}

#[test]
fn lasting_delay_or_commit_latency_is_slow_unless_all_servers_have_it() {
    let (light, delay) = (Conditions { demand: 0.01, ..BUSY }, Duration::from_millis(200));
    for (cause, late) in [
        (SlowCause::ResponseDelay, Conditions { timer_delay: delay, ..light }),
        (SlowCause::CommitLatency, Conditions { commit_duration: delay, ..light }),
    ] {
        assert_slow_servers(cause, 60, &[3], |server, _, _| if server == 3 { late } else { light });
        assert_slow_servers(cause, 60, &[], |server, step, _| if server == 3 && step % 20 < 8 { late } else { light });
        assert_slow_servers(cause, 60, &[], |_, step, _| if step > 5 { late } else { light });
    }
}

#[test]
fn busiest_server_of_a_healthy_pool_is_not_slow() {
    for (resource, demand) in RATE_CAUSES.into_iter().flat_map(|cause| [(cause, 0.0), (cause, 0.99)]) {
        assert_slow_servers(resource, 60, &[], |server, _, _| match server {
            3 => Conditions { capacity: 0.8, ..BUSY },
            _ => Conditions { demand, ..BUSY },
        });
    }
}

#[test]
fn backlog_of_slow_or_paused_clients_does_not_make_a_link_slow() {
    let stalled = Conditions { capacity: 0.01, ..BUSY };
    for conditions in [Conditions { has_queue: false, ..stalled }, Conditions { unused_capacity: 0.9, ..stalled }] {
        assert_slow_servers(
            SlowCause::ReceiveRate,
            60,
            &[],
            |server, _, _| if server == 3 { conditions } else { BUSY },
        );
    }
    assert_slow_servers(
        SlowCause::ReceiveRate,
        60,
        &[],
        |server, step, _| if server == 3 && step % 30 >= 18 { stalled } else { BUSY },
    );
}

#[test]
fn congestion_of_every_link_makes_none_slow() {
    assert_slow_servers(SlowCause::ReceiveRate, 100, &[], |_, step, rng| match step {
        ..20 => BUSY,
        _ => Conditions { capacity: rng.random_range(0.0..0.3), loss_probability: rng.random_range(0.0..0.08), ..BUSY },
    });
}

#[test]
fn unequal_links_of_a_congested_pool_are_slow_only_if_they_last() {
    for (period, expected) in [(100, &[][..]), (1000, &[0])] {
        assert_slow_servers(SlowCause::ReceiveRate, 300, expected, |server, step, _| {
            let rank = (server + SERVER_COUNT - (step / period) as usize) % SERVER_COUNT;
            match (step, rank) {
                (..30, _) => Conditions { loss_probability: 0.04, ..BUSY },
                (_, 0) => Conditions { capacity: 0.1, ..BUSY },
                _ => Conditions { capacity: 0.5 * 1.1_f64.powi(rank as i32), ..BUSY },
            }
        });
    }
}

#[test]
fn no_server_is_slow_if_many_are_held_back_by_their_hosts() {
    for resource in RATE_CAUSES {
        assert_slow_servers(resource, 260, &[], |server, step, _| {
            let capacity = [0.35, 0.7, 1.0, 1.3, 1.8][server % 5];
            Conditions { capacity: if step < 25 { f64::max(capacity, 0.7) } else { capacity }, demand: 1.5, ..BUSY }
        });
    }
}

#[test]
fn link_slightly_below_the_threshold_is_slow_only_if_that_lasts() {
    for (end_step, expected) in [(30, &[][..]), (60, &[3])] {
        assert_slow_servers(SlowCause::ReceiveRate, 60, expected, |server, step, _| Conditions {
            capacity: if server == 3 && step < end_step { 0.6 } else { 1.0 },
            ..BUSY
        });
    }
}

#[test]
fn unequal_shares_of_one_device_are_slow_only_if_they_last() {
    for (period, expected) in [(30, &[][..]), (1000, &[0])] {
        assert_slow_servers(SlowCause::WriteRate, 100, expected, |server, step, _| Conditions {
            capacity: if (step / period) as usize == server { 0.1 } else { 1.0 },
            is_device_shared: true,
            ..BUSY
        });
    }
}

#[test]
fn first_test_is_delayed_twice_as_long_after_each_recurrence() {
    let (mut history, mut now) = (FailureHistory::default(), Duration::ZERO);
    for (stable_seconds, expected_seconds) in [(0, 4), (1, 8), (1, 16), (1, 32), (600, 16), (86_400, 4)] {
        now += Duration::from_secs(stable_seconds);
        assert_eq!(history.record_failure(now).as_secs(), expected_seconds);
        history.record_recovery(now);
    }
}

#[test]
fn server_whose_answers_take_up_to_the_threshold_of_lateness_finds_itself_slow() {
    let mut peer = SpeedState::default();
    (0..5).for_each(|step| _ = peer.add_sample(STEP * step, ServerCounters::default(), Some(BUSY.timer_delay)));
    for round_trip in [300, 900, 1200].map(Duration::from_millis) {
        let (mut state, mut answers, mut now) = (SpeedState::default(), Vec::new(), Duration::ZERO);
        let mut peers = (0..SERVER_COUNT as u32).map(ServerId).cycle();
        while state.get_server_evidence().is_none() {
            assert!(now < Duration::from_secs(8), "round_trip={round_trip:?}");
            state.extend_activity(now);
            let (plan, _) = state.add_sample(now, ServerCounters::default(), Some(BUSY.timer_delay));
            for peer in peers.by_ref().take(plan.peer_count) {
                answers.push((now + round_trip, state.begin_batch(now, peer, plan.batch_length), plan.batch_length));
            }
            now += plan.get_interval();
            for (time, batch_id, length) in answers.extract_if(.., |(time, ..)| *time <= now) {
                (0..length)
                    .for_each(|index| state.record_answer(time, batch_id, index, Duration::ZERO, peer.get_summary()));
            }
        }
    }
}

#[test]
fn lasting_suspicion_backs_off_and_a_verdict_ends_it() {
    let mut peer = SpeedState::default();
    (0..5).for_each(|step| _ = peer.add_sample(STEP * step, ServerCounters::default(), Some(BUSY.timer_delay)));
    let (mut state, mut now, mut plans) = (SpeedState::default(), Duration::ZERO, Vec::new());
    let mut peers = (0..SERVER_COUNT as u32).map(ServerId).cycle();
    while now < Duration::from_secs(8) {
        state.extend_activity(now);
        let (plan, _) = state.add_sample(now, ServerCounters::default(), Some(2 * STEP));
        for server in peers.by_ref().take(plan.peer_count) {
            let batch_id = state.begin_batch(now, server, plan.batch_length);
            (0..plan.batch_length)
                .for_each(|index| state.record_answer(now, batch_id, index, Duration::ZERO, peer.get_summary()));
        }
        plans.push(plan);
        now += plan.get_interval();
    }
    let count_plans = |expected| plans.iter().filter(|&&plan| plan == expected).count() as u32;
    assert!(ProbePlan::SUSPICION.get_interval() * count_plans(ProbePlan::SUSPICION) < Duration::from_millis(2200));
    assert!(count_plans(ProbePlan::LASTING_SUSPICION) > 0 && state.get_server_evidence().is_some());
    assert_eq!(plans.last(), Some(&ProbePlan::LOADED));
}

#[test]
fn server_finds_itself_slow_although_half_of_its_peers_do_not_answer() {
    let mut peer = SpeedState::default();
    (0..5).for_each(|step| _ = peer.add_sample(STEP * step, ServerCounters::default(), Some(BUSY.timer_delay)));
    for seed in 0..SEED_COUNT {
        let (mut state, mut now, rng) = (SpeedState::default(), Duration::ZERO, &mut StdRng::seed_from_u64(seed));
        while state.get_server_evidence().is_none() {
            assert!(now < Duration::from_secs(8), "seed={seed}");
            state.extend_activity(now);
            let (plan, _) = state.add_sample(now, ServerCounters::default(), Some(BUSY.timer_delay));
            for server in (0..SERVER_COUNT as u32).choose_multiple(rng, plan.peer_count) {
                let batch_id = state.begin_batch(now, ServerId(server), plan.batch_length);
                for index in (0..plan.batch_length).filter(|_| server.is_multiple_of(2)) {
                    state.record_answer(now + STEP, batch_id, index, Duration::ZERO, peer.get_summary());
                }
            }
            now += plan.get_interval();
        }
    }
}
