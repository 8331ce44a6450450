//! The shares of the hierarchy's levels, and the schedule's bookkeeping under random events.

use epochstore_protocol::ContainerId;

use super::*;

const GRANT_COUNT: usize = 4000;

/// Returns the percentage of a saturated link that each group of flows gets. A group has a class, a container, a host and a
/// count of flows.
fn measure_percentages<const N: usize>(groups: [(TrafficClass, u32, u64, u64); N]) -> [usize; N] {
    let mut schedule = LinkSchedule::for_ingress();
    let queue_transfer = |schedule: &mut LinkSchedule<()>, id: TransferId| {
        let container = Some(ContainerId(groups[id.flow_id as usize % N].1));
        let attributes = TransferAttributes { container, ..describe_transfer(FRAGMENT_BYTES, 0) };
        schedule.add_transfer(Duration::ZERO, id, attributes, ()).unwrap();
    };
    for (group_index, (class, _, host_id, flow_count)) in groups.into_iter().enumerate() {
        for flow_id in (0..flow_count).map(|index| index * N as u64 + group_index as u64) {
            schedule.add_flow(flow_id, class, host_id);
            (0..2).for_each(|request_id| queue_transfer(&mut schedule, TransferId { flow_id, request_id }));
        }
    }
    let mut counts = [0; N];
    for _ in 0..GRANT_COUNT {
        let (id, ()) = schedule.poll_grant(Duration::ZERO).unwrap();
        counts[id.flow_id as usize % N] += 1;
        deliver_transfers(&mut schedule, Duration::ZERO, [id]);
        queue_transfer(&mut schedule, TransferId { request_id: id.request_id + 2, ..id });
    }
    counts.map(|count| (100 * count + GRANT_COUNT / 2) / GRANT_COUNT)
}

#[test]
fn shares_follow_classes_containers_and_hosts_but_not_the_count_of_connections() {
    use TrafficClass::{Client, Maintenance};
    assert_eq!(measure_percentages([(Client, 1, 1, 1), (Maintenance, 1, 2, 500)]), [90, 10]);
    assert_eq!(measure_percentages([(Client, 1, 1, 500), (Maintenance, 1, 2, 1)]), [90, 10]);
    assert_eq!(measure_percentages([(Client, 1, 1, 500), (Client, 1, 2, 3), (Client, 2, 1, 1)]), [25, 25, 50]);
    assert_eq!(measure_percentages([(Client, 1, 1, 30), (Client, 1, 1, 10)]), [75, 25]);
}

#[test]
fn small_transfers_of_ever_new_hosts_do_not_starve_a_large_one() {
    let mut schedule = create_backlog();
    let mut large_count = 0;
    for flow_id in 5000..6000 {
        schedule.add_flow(flow_id, TrafficClass::Client, flow_id);
        let id = TransferId { flow_id, request_id: 0 };
        schedule.add_transfer(Duration::ZERO, id, describe_transfer(FRAGMENT_BYTES / 8, 0), ()).unwrap();
        let (id, ()) = schedule.poll_grant(Duration::ZERO).unwrap();
        large_count += usize::from(id.flow_id < 5000);
        deliver_transfers(&mut schedule, Duration::ZERO, [id]);
    }
    assert!(large_count >= 5, "large_count={large_count}");
}

#[test]
fn any_order_of_events_grants_every_transfer_and_leaves_no_state() {
    const FLOW_COUNT: u64 = 12;
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut schedule = if seed % 2 == 0 { LinkSchedule::for_ingress() } else { LinkSchedule::for_egress() };
        let add_flow = |schedule: &mut LinkSchedule<()>, flow_id| {
            let class = if flow_id < 2 { TrafficClass::Maintenance } else { TrafficClass::Client };
            schedule.add_flow(flow_id, class, flow_id % 4);
        };
        (0..FLOW_COUNT).for_each(|flow_id| add_flow(&mut schedule, flow_id));
        let mut now = Duration::ZERO;
        for _ in 0..3000 {
            now += Duration::from_millis(random.random_range(0..10));
            let id = TransferId { flow_id: random.random_range(0..FLOW_COUNT), request_id: random.random_range(0..4) };
            match random.random_range(0..14) {
                0..=3 => {
                    let attributes = TransferAttributes {
                        byte_count: random.random_range(1..2 * FRAGMENT_BYTES) >> random.random_range(0..4) | 1,
                        container: random.random_bool(0.8).then(|| ContainerId(random.random_range(0..3))),
                        disk_id: random.random_bool(0.8).then(|| random.random_range(0..3)),
                    };
                    let _ = schedule.add_transfer(now, id, attributes, ());
                }
                4 => schedule.record_progress(now, id),
                5 => schedule.record_delivery(now, id),
                6 | 7 => _ = schedule.remove_transfer(id),
                8 => schedule.renew_grant(now, id, ()),
                9 => schedule.set_suspended(id.flow_id, random.random_bool(0.3)),
                10 => schedule.set_waiting_for_network(id.flow_id, random.random()),
                11 => schedule.record_host_loss(now, id.flow_id),
                12 if id.request_id == 0 => {
                    schedule.remove_flow(id.flow_id);
                    add_flow(&mut schedule, id.flow_id);
                }
                _ => schedule.expire_grants(now),
            }
            take_grants(&mut schedule, now);
        }
        for flow_id in 0..FLOW_COUNT {
            schedule.set_suspended(flow_id, false);
        }
        for _ in 0..4 * FLOW_COUNT {
            for id in (0..4 * FLOW_COUNT).map(|index| TransferId { flow_id: index / 4, request_id: index % 4 }) {
                if schedule.has_granted(id) {
                    deliver_transfers(&mut schedule, now, [id]);
                }
            }
            take_grants(&mut schedule, now);
        }
        assert!(!schedule.has_waiting_transfers(), "seed={seed}");
        (0..FLOW_COUNT).for_each(|flow_id| schedule.remove_flow(flow_id));
        assert!(schedule.is_empty(), "seed={seed}");
    }
}
