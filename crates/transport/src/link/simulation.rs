//! The schedule on a seeded model of a link with a limited rate, whose senders are slow, lose packets or pause.

mod network;
mod shares;

use std::collections::VecDeque;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{LinkSchedule, TrafficClass, TransferAttributes, TransferId};

const FRAGMENT_BYTES: usize = 256 << 10;
const STEP: Duration = Duration::from_micros(100);

#[derive(Clone, Copy, Debug)]
struct Model {
    bytes_per_second: f64,
    round_trip: Duration,
    sender_delay_max: Duration,
    /// The probability that a payload starts only after a retransmission timeout.
    loss_probability: f64,
    /// These senders are the first in the queue, and never answer a grant.
    paused_count: u64,
}

const BASE: Model = Model {
    bytes_per_second: 25e6,
    round_trip: STEP,
    sender_delay_max: Duration::ZERO,
    loss_probability: 0.0,
    paused_count: 0,
};

fn describe_transfer(byte_count: usize, disk_id: usize) -> TransferAttributes {
    TransferAttributes { byte_count, container: None, disk_id: Some(disk_id) }
}

/// Returns the share of the link's rate that 1,400 senders reach, and the longest queue in bytes.
fn run_model(model: Model, seed: u64) -> (f64, usize) {
    const SENDER_COUNT: u64 = 1400;
    const FRAGMENT_COUNT: u64 = 3;
    let (mut schedule, mut random) = (LinkSchedule::for_ingress(), StdRng::seed_from_u64(seed));
    for flow_id in 0..model.paused_count + SENDER_COUNT {
        schedule.add_flow(flow_id, TrafficClass::Client, 0);
        for request_id in 0..FRAGMENT_COUNT {
            schedule
                .add_transfer(
                    Duration::ZERO,
                    TransferId { flow_id, request_id },
                    describe_transfer(FRAGMENT_BYTES, 0),
                    (),
                )
                .unwrap();
        }
    }
    let (mut departures, mut queue) = (Vec::new(), VecDeque::new());
    let (mut now, mut queue_bytes_max, mut paused_grant_count) = (Duration::ZERO, 0, 0);
    while schedule.get_counters().delivered_count < SENDER_COUNT * FRAGMENT_COUNT {
        now += STEP;
        if now.as_micros().is_multiple_of(10_000) {
            schedule.expire_grants(now);
        }
        while let Some((id, ())) = schedule.poll_grant(now) {
            let has_loss = random.random_bool(model.loss_probability);
            let delay = model.sender_delay_max.mul_f64(random.random()) + Duration::from_millis(200) * has_loss.into();
            paused_grant_count += u64::from(id.flow_id < model.paused_count);
            departures.extend((id.flow_id >= model.paused_count).then_some((
                now + model.round_trip + delay,
                id,
                has_loss,
            )));
        }
        let departed = departures.extract_if(.., |(time, ..)| *time <= now);
        queue.extend(departed.map(|(_, id, has_loss)| (id, has_loss, FRAGMENT_BYTES)));
        queue_bytes_max = queue_bytes_max.max(queue.len() * FRAGMENT_BYTES);
        let mut step_bytes = (model.bytes_per_second * STEP.as_secs_f64()) as usize;
        while step_bytes > 0
            && let Some((id, has_loss, remaining_bytes)) = queue.front_mut()
        {
            let byte_count = step_bytes.min(*remaining_bytes);
            (step_bytes, *remaining_bytes) = (step_bytes - byte_count, *remaining_bytes - byte_count);
            schedule.record_progress(now, *id);
            if *remaining_bytes == 0 {
                if *has_loss {
                    schedule.record_loss(*id);
                }
                schedule.record_delivery(now, *id);
                schedule.remove_transfer(*id);
                queue.pop_front();
            }
        }
    }
    assert_eq!(paused_grant_count, model.paused_count, "a paused sender gets one grant");
    (schedule.get_counters().delivered_bytes as f64 / now.as_secs_f64() / model.bytes_per_second, queue_bytes_max)
}

#[test]
fn the_link_stays_busy_and_its_queue_short() {
    for (model, share_min, queue_bytes_limit) in [
        (BASE, 0.99, 1 << 20),
        (Model { bytes_per_second: 125e6, ..BASE }, 0.99, 3 << 19),
        (Model { bytes_per_second: 1e9, round_trip: Duration::from_millis(3), ..BASE }, 0.95, 16 << 20),
        (Model { round_trip: Duration::from_millis(80), ..BASE }, 0.5, 2 << 20),
        (Model { sender_delay_max: Duration::from_millis(30), ..BASE }, 0.8, 2 << 20),
        (Model { loss_probability: 0.05, ..BASE }, 0.9, 2 << 20),
        (Model { paused_count: 128, ..BASE }, 0.95, 2 << 20),
    ] {
        let (share, queue_bytes) = run_model(model, 1);
        assert!(
            share >= share_min && queue_bytes <= queue_bytes_limit,
            "{model:?}: share={share} queue_bytes={queue_bytes}"
        );
    }
}

#[test]
fn a_small_transfer_overtakes_large_ones_and_a_full_destination_delays_no_other() {
    let mut schedule = LinkSchedule::for_ingress();
    let sizes = [(FRAGMENT_BYTES, 0); 100].into_iter().chain([(2 * FRAGMENT_BYTES, 1), (1000, 0)]);
    for (flow_id, (byte_count, disk_id)) in (0..).zip(sizes) {
        schedule.add_flow(flow_id, TrafficClass::Client, 0);
        schedule
            .add_transfer(
                Duration::ZERO,
                TransferId { flow_id, request_id: 0 },
                describe_transfer(byte_count, disk_id),
                (),
            )
            .unwrap();
    }
    let flow_ids = Vec::from_iter(std::iter::from_fn(|| {
        let (id, ()) = schedule.poll_grant(Duration::ZERO)?;
        schedule.record_delivery(Duration::ZERO, id);
        Some(id.flow_id)
    }));
    assert_eq!(flow_ids, [101, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 100]);
    (0..102).for_each(|flow_id| schedule.remove_flow(flow_id));
    assert!(!schedule.has_waiting_transfers());
}

fn create_backlog() -> LinkSchedule<()> {
    let mut schedule = LinkSchedule::for_ingress();
    for flow_id in 0..5000 {
        schedule.add_flow(flow_id, TrafficClass::Client, 0);
        schedule
            .add_transfer(
                Duration::ZERO,
                TransferId { flow_id, request_id: 0 },
                describe_transfer(FRAGMENT_BYTES, 0),
                (),
            )
            .unwrap();
    }
    schedule
}

fn take_grants(schedule: &mut LinkSchedule<()>, now: Duration) -> Vec<TransferId> {
    std::iter::from_fn(|| schedule.poll_grant(now)).map(|(id, ())| id).collect()
}

#[test]
fn a_slow_destination_that_takes_batches_keeps_the_window_small() {
    let mut schedule = create_backlog();
    for _ in 0..100 {
        let mut batch = Vec::new();
        while let ids @ [_, ..] = &take_grants(&mut schedule, Duration::ZERO)[..] {
            ids.iter().for_each(|&id| schedule.record_delivery(Duration::ZERO, id));
            batch.extend_from_slice(ids);
        }
        assert!(batch.len() * FRAGMENT_BYTES <= 8 << 20, "batch_count={}", batch.len());
        batch.into_iter().for_each(|id| assert!(schedule.remove_transfer(id).is_none()));
    }
}

#[test]
fn a_stalled_transfer_is_delivered_after_the_window_was_reset() {
    let mut schedule = LinkSchedule::for_ingress();
    let [stalled_id, new_id] = [0, 1].map(|flow_id| TransferId { flow_id, request_id: 0 });
    let resume_time = Duration::from_secs(60);
    for (id, now) in [(stalled_id, Duration::ZERO), (new_id, resume_time)] {
        schedule.add_flow(id.flow_id, TrafficClass::Client, 0);
        schedule.add_transfer(now, id, describe_transfer(FRAGMENT_BYTES, 0), ()).unwrap();
        assert_eq!(take_grants(&mut schedule, now), [id]);
        schedule.record_progress(now, stalled_id);
    }
    schedule.record_delivery(resume_time, stalled_id);
    assert_eq!(schedule.get_counters().delivered_count, 1);
}

#[test]
fn one_near_peer_does_not_hold_the_window_of_distant_ones() {
    let (mut schedule, mut now) = (create_backlog(), Duration::ZERO);
    for round_index in 0..50 {
        let ids = take_grants(&mut schedule, now);
        now += if round_index == 0 { STEP } else { Duration::from_millis(10) };
        for id in ids {
            schedule.record_delivery(now, id);
            schedule.remove_transfer(id);
        }
    }
    assert!(schedule.get_counters().window_bytes > 4 << 20);
}

#[test]
fn a_partitioned_server_grants_ever_less() {
    let mut schedule = create_backlog();
    for now in (0..4000).map(|tick| Duration::from_millis(10) * tick) {
        schedule.expire_grants(now);
        take_grants(&mut schedule, now);
    }
    assert!(schedule.get_counters().late_count < 500, "{:?}", schedule.get_counters());
}

#[test]
fn cancelled_transfers_do_not_delay_the_next_one_of_their_flow() {
    let mut schedule = create_backlog();
    let get_id = |request_id| TransferId { flow_id: 7, request_id };
    (1..16).for_each(|index| {
        schedule.add_transfer(Duration::ZERO, get_id(index), describe_transfer(FRAGMENT_BYTES, 0), ()).unwrap()
    });
    (0..16).for_each(|index| schedule.remove_waiting_transfer(get_id(index)).unwrap());
    schedule.add_transfer(Duration::ZERO, get_id(16), describe_transfer(1000, 0), ()).unwrap();
    assert_eq!(take_grants(&mut schedule, Duration::ZERO)[0], get_id(16));
}

fn deliver_transfers(schedule: &mut LinkSchedule<()>, now: Duration, ids: impl IntoIterator<Item = TransferId>) {
    for id in ids {
        schedule.record_delivery(now, id);
        schedule.remove_transfer(id);
    }
}

#[test]
fn a_small_transfer_overtakes_a_backlog_whose_service_has_begun() {
    let mut schedule = create_backlog();
    let (granted_ids, id) = (take_grants(&mut schedule, Duration::ZERO), TransferId { flow_id: 5000, request_id: 0 });
    schedule.add_flow(id.flow_id, TrafficClass::Client, 0);
    schedule.add_transfer(Duration::ZERO, id, describe_transfer(FRAGMENT_BYTES / 2, 0), ()).unwrap();
    deliver_transfers(&mut schedule, Duration::ZERO, granted_ids);
    assert_eq!(take_grants(&mut schedule, Duration::ZERO)[0], id);
}

#[test]
fn small_transfers_of_a_flow_are_granted_together_and_flows_still_take_turns() {
    let mut schedule = LinkSchedule::for_ingress();
    for flow_id in 0..3 {
        schedule.add_flow(flow_id, TrafficClass::Client, 0);
        for id in (0..20).map(|request_id| TransferId { flow_id, request_id }) {
            schedule.add_transfer(Duration::ZERO, id, describe_transfer(FRAGMENT_BYTES / 3, 0), ()).unwrap();
        }
    }
    for expected in [[0, 0, 0, 1, 1, 1], [2, 2, 2, 0, 0, 0]] {
        let ids = take_grants(&mut schedule, Duration::ZERO);
        assert_eq!(Vec::from_iter(ids.iter().map(|id| id.flow_id)), expected);
        deliver_transfers(&mut schedule, Duration::ZERO, ids);
    }
}

#[test]
fn prompt_first_bytes_grow_the_window_only_if_the_transfers_are_short_too() {
    for (bytes_per_second, expected_window_bytes) in [(25e6, 0..1 << 20), (25e9, 32 << 20..u64::MAX)] {
        let (mut schedule, mut now) = (create_backlog(), Duration::ZERO);
        while schedule.get_counters().delivered_count < 2000 {
            let ids = take_grants(&mut schedule, now);
            ids.iter().for_each(|&id| schedule.record_progress(now + STEP, id));
            now += STEP + Duration::from_secs_f64((ids.len() * FRAGMENT_BYTES) as f64 / bytes_per_second);
            deliver_transfers(&mut schedule, now, ids);
        }
        let window_bytes = schedule.get_counters().window_bytes;
        assert!(expected_window_bytes.contains(&window_bytes), "window_bytes={window_bytes} at {bytes_per_second} B/s");
    }
}

#[test]
fn a_congested_host_gets_few_grants_and_delays_no_other_but_paused_readers_do_not_stop_their_host() {
    for (are_readers_paused, expected_counts) in [(false, 2..=4), (true, 200..=500)] {
        let mut schedule = LinkSchedule::for_egress();
        for flow_id in 0..1000 {
            schedule.add_flow(flow_id, TrafficClass::Client, flow_id % 2);
            let id = TransferId { flow_id, request_id: 0 };
            schedule.add_transfer(Duration::ZERO, id, describe_transfer(FRAGMENT_BYTES, 0), ()).unwrap();
        }
        let mut stalled_ids = Vec::new();
        for now in (0..1500).map(|tick| Duration::from_millis(10) * tick) {
            schedule.expire_grants(now);
            while let Some((id, ())) = schedule.poll_grant(now) {
                if id.flow_id % 2 == 1 {
                    deliver_transfers(&mut schedule, now, [id]);
                    continue;
                }
                stalled_ids.push(id);
                schedule.set_waiting_for_network(id.flow_id, !are_readers_paused);
            }
            assert!(are_readers_paused || schedule.get_counters().delivered_count == 500);
        }
        assert!(expected_counts.contains(&stalled_ids.len()), "stalled_count={}", stalled_ids.len());
        while !stalled_ids.is_empty() {
            deliver_transfers(&mut schedule, Duration::from_secs(15), stalled_ids);
            stalled_ids = take_grants(&mut schedule, Duration::from_secs(15));
        }
        assert_eq!(schedule.get_counters().delivered_count, 1000);
    }
}

#[test]
fn one_broken_connection_stops_its_host_for_at_most_a_second() {
    let mut schedule = LinkSchedule::for_egress();
    for flow_id in 0..100 {
        schedule.add_flow(flow_id, TrafficClass::Client, 0);
        schedule.set_waiting_for_network(flow_id, true);
        schedule
            .add_transfer(
                Duration::ZERO,
                TransferId { flow_id, request_id: 0 },
                describe_transfer(FRAGMENT_BYTES, 0),
                (),
            )
            .unwrap();
    }
    for now in (0..=100).map(|tick| Duration::from_millis(10) * tick) {
        schedule.expire_grants(now);
        while let Some((id, ())) = schedule.poll_grant(now) {
            deliver_transfers(&mut schedule, now, Some(id).filter(|id| id.flow_id != 0));
        }
    }
    assert_eq!(schedule.get_counters().delivered_count, 99);
}

#[test]
fn prompt_senders_do_not_grow_the_window_while_many_grants_expire() {
    let mut schedule = create_backlog();
    for now in (0..100).map(|tick| Duration::from_millis(30) * tick) {
        schedule.expire_grants(now);
        let ids = take_grants(&mut schedule, now);
        deliver_transfers(&mut schedule, now + STEP, ids.into_iter().filter(|id| id.flow_id % 2 == 0));
        assert!(schedule.get_counters().window_bytes < 2 << 20, "{:?}", schedule.get_counters());
    }
}

#[test]
fn suspended_flows_delay_nobody_and_gain_no_priority() {
    let mut schedule = create_backlog();
    for flow_id in 0..5000 {
        schedule
            .add_transfer(
                Duration::ZERO,
                TransferId { flow_id, request_id: 1 },
                describe_transfer(FRAGMENT_BYTES, 0),
                (),
            )
            .unwrap();
        schedule.set_suspended(flow_id, true);
    }
    schedule.add_flow(5000, TrafficClass::Client, 0);
    for request_id in 0..10 {
        if request_id == 9 {
            (0..5000).for_each(|flow_id| schedule.set_suspended(flow_id, false));
        }
        let id = TransferId { flow_id: 5000, request_id };
        schedule.add_transfer(Duration::ZERO, id, describe_transfer(FRAGMENT_BYTES / 4, 0), ()).unwrap();
        assert_eq!(schedule.poll_grant(Duration::ZERO), Some((id, ())));
        deliver_transfers(&mut schedule, Duration::ZERO, [id]);
    }
    while let Some((id, ())) = schedule.poll_grant(Duration::ZERO) {
        deliver_transfers(&mut schedule, Duration::ZERO, [id]);
    }
    assert_eq!(schedule.get_counters().delivered_count, 10_010);
}
