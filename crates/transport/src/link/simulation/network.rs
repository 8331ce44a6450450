//! Many servers' schedules on a model in which the senders' hosts have limited links too.

use super::*;

const NETWORK_STEP: Duration = Duration::from_millis(1);
/// The rate of every link.
const STEP_BYTES: usize = 25_000;
const RANKS_PER_HOST: u64 = 48;

/// A transfer at one server, and some of its bytes.
type Segment = (usize, TransferId, usize);

/// Returns the share of the limit at which every rank stores a fragment on every server, and the longest queue of a server's
/// link in bytes. All servers see the announcements in the same order.
fn run_network(server_count: usize, host_count: u64, fragment_bytes: usize) -> (f64, usize) {
    let rank_count = host_count * RANKS_PER_HOST;
    let mut schedules = Vec::from_iter((0..server_count).map(|_| LinkSchedule::for_ingress()));
    for schedule in &mut schedules {
        for flow_id in 0..rank_count {
            schedule.add_flow(flow_id, TrafficClass::Client, flow_id / RANKS_PER_HOST);
            let id = TransferId { flow_id, request_id: 0 };
            schedule.add_transfer(Duration::ZERO, id, describe_transfer(fragment_bytes, 0), ()).unwrap();
        }
    }
    let mut uplinks = vec![VecDeque::<Segment>::new(); host_count as usize];
    let mut downlinks = vec![VecDeque::new(); server_count];
    let (mut now, mut queue_bytes_max) = (Duration::ZERO, 0);
    while schedules.iter().any(|schedule| schedule.get_counters().delivered_count < rank_count) {
        now += NETWORK_STEP;
        for (server, (schedule, downlink)) in schedules.iter_mut().zip(&mut downlinks).enumerate() {
            queue_bytes_max = queue_bytes_max.max(downlink.len() * STEP_BYTES);
            if let Some((id, is_last)) = downlink.pop_front() {
                schedule.record_progress(now, id);
                deliver_transfers(schedule, now, Some(id).filter(|_| is_last));
            }
            if now.as_millis().is_multiple_of(10) {
                schedule.expire_grants(now);
            }
            for id in take_grants(schedule, now) {
                uplinks[(id.flow_id / RANKS_PER_HOST) as usize].push_back((server, id, fragment_bytes));
            }
        }
        // A host's connections take turns.
        for uplink in &mut uplinks {
            let Some((server, id, unsent_bytes)) = uplink.pop_front() else { continue };
            downlinks[server].push_back((id, unsent_bytes <= STEP_BYTES));
            uplink.extend((unsent_bytes > STEP_BYTES).then(|| (server, id, unsent_bytes - STEP_BYTES)));
        }
    }
    let step_count = rank_count as usize * server_count * fragment_bytes.div_ceil(STEP_BYTES);
    let limit = NETWORK_STEP * (step_count / server_count.min(host_count as usize)) as u32;
    (limit.div_duration_f64(now), queue_bytes_max)
}

#[test]
fn the_links_of_the_hosts_or_else_those_of_the_servers_stay_busy() {
    for (server_count, host_count) in [(20, 12), (36, 22), (36, 36), (36, 44), (12, 60)] {
        for fragment_bytes in [FRAGMENT_BYTES, 1008 << 10] {
            let (share, queue_bytes) = run_network(server_count, host_count, fragment_bytes);
            assert!(
                share >= 0.9 && queue_bytes <= 8 * fragment_bytes,
                "{server_count} servers, {host_count} hosts, {fragment_bytes} bytes: share={share} queue_bytes={queue_bytes}"
            );
        }
    }
}

/// Returns the count of grants in 20 s to a host whose payloads never arrive.
fn count_unanswered_grants(has_loss: bool, has_prompt_sender: bool) -> usize {
    let mut schedule = create_backlog();
    let mut grant_count = 0;
    for now in (0..2000).map(|tick| Duration::from_millis(10) * tick) {
        schedule.expire_grants(now);
        for id in take_grants(&mut schedule, now) {
            grant_count += 1;
            deliver_transfers(&mut schedule, now, Some(id).filter(|_| has_prompt_sender && grant_count % 3 == 0));
        }
        if has_loss {
            schedule.record_host_loss(now, 0);
        }
    }
    grant_count
}

#[test]
fn only_a_host_with_both_loss_and_delay_gets_no_further_grants() {
    assert!(count_unanswered_grants(true, false) <= 16);
    assert!(count_unanswered_grants(false, false) > 200, "paused senders");
    assert!(count_unanswered_grants(true, true) > 200, "a lossy link without a queue");
}

#[test]
fn the_senders_of_a_congested_host_learn_of_progress_and_resume_when_the_losses_end() {
    let (mut schedule, mut now) = (create_backlog(), Duration::ZERO);
    while now < Duration::from_secs(2) {
        now += Duration::from_millis(10);
        schedule.expire_grants(now);
        take_grants(&mut schedule, now);
        schedule.record_host_loss(now, 0);
    }
    assert!(schedule.find_congested_item(now).is_some());
    assert!(schedule.list_advancing_items(now).len() > 4900);
    now += Duration::from_secs(3);
    assert!(schedule.list_advancing_items(now).is_empty());
    assert!(!take_grants(&mut schedule, now).is_empty());
}

#[test]
fn the_late_grants_of_paused_senders_do_not_stop_a_host_whose_losses_continue() {
    let (mut schedule, mut delivered_count) = (create_backlog(), 0);
    for now in (0..1000).map(|tick| Duration::from_millis(10) * tick) {
        schedule.expire_grants(now);
        // Only the senders that get a grant in the first second are paused.
        for id in take_grants(&mut schedule, now).into_iter().filter(|_| now.as_secs() > 0) {
            deliver_transfers(&mut schedule, now, Some(id));
            delivered_count += 1;
        }
        schedule.record_host_loss(now, 0);
    }
    assert!(delivered_count > 100, "delivered_count={delivered_count}");
}
