//! Servers and racks whose packets wait in a long queue. With `--no-capture`, the tests print the figures of
//! `journal/late-servers.md`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use epochstore_membership::FailureKind;
use epochstore_protocol::ServerId;
use rand::Rng;
use rand::rngs::StdRng;

use crate::pool::{Faults, Pool, RACK_SIZE, SERVER_COUNT, STEP};
use crate::{FAULT_TIMES, RACK, SECOND, SERVER};

const DELAY_MILLISECONDS: [u64; 6] = [500, 900, 1300, 2000, 4000, 10_000];
const LEADER_RACK: Range<u32> = 0..RACK_SIZE;
/// A gradual delay grows by one second in this many.
const GROWTH_DIVISOR: u32 = 5;

/// What each of `groups` sends to other servers passes a queue.
#[derive(Clone, Debug)]
struct Queues {
    groups: Vec<Range<u32>>,
    delay: Duration,
    is_gradual: bool,
    loss_probability: f64,
    /// Every packet of the pool takes up to this long, by a period of its sender.
    background_delay_max: Duration,
}

impl Queues {
    fn new(groups: &[Range<u32>], delay: Duration, is_gradual: bool) -> Self {
        Self { groups: groups.into(), delay, is_gradual, loss_probability: 0.0, background_delay_max: Duration::ZERO }
    }

    fn is_queued(&self, now: Duration, sender: ServerId, receiver: ServerId) -> bool {
        FAULT_TIMES.contains(&now) && self.groups.iter().any(|it| it.contains(&sender.0) && !it.contains(&receiver.0))
    }

    fn iter_late_servers(&self) -> impl Iterator<Item = ServerId> {
        self.groups.iter().cloned().flatten().map(ServerId)
    }

    fn grow_delay(&self, now: Duration, delay: Duration) -> Duration {
        if self.is_gradual { delay.min(now.saturating_sub(FAULT_TIMES.start) / GROWTH_DIVISOR) } else { delay }
    }
}

impl Faults for Queues {
    fn is_lost(&self, now: Duration, sender: ServerId, receiver: ServerId, rng: &mut StdRng) -> bool {
        self.is_queued(now, sender, receiver) && rng.random_bool(self.loss_probability)
    }

    fn get_delay(&self, now: Duration, sender: ServerId, receiver: ServerId) -> Duration {
        // A queue does not shrink faster than the time passes.
        let phase = (now.as_secs_f64() / f64::from(3 + sender.0 % 5) + f64::from(sender.0)).sin().abs();
        let background_delay = self.background_delay_max.mul_f64(phase) * u32::from(sender != receiver);
        let queue_delay = self.delay * u32::from(self.is_queued(now, sender, receiver));
        self.grow_delay(now, background_delay) + self.grow_delay(now, queue_delay)
    }
}

/// Runs until `end_time`, and requires that no other server is ever avoided. Returns for how long a late server was in use.
fn run_late_servers(pool: &mut Pool, end_time: Duration, queues: &Queues, label: &str) -> Duration {
    let mut member_duration = Duration::ZERO;
    while pool.now < end_time {
        pool.run_step(queues);
        let is_member = queues.iter_late_servers().any(|server| !pool.is_avoided(server));
        member_duration += STEP * u32::from(is_member && FAULT_TIMES.contains(&pool.now));
    }
    for &(server, failure_kind) in &pool.exclusions {
        assert!(queues.iter_late_servers().any(|late| late == server), "server={server} {failure_kind:?} {label}");
    }
    member_duration
}

fn check_sweep(groups: &[Range<u32>]) {
    let delays = DELAY_MILLISECONDS.map(Duration::from_millis).into_iter();
    for (seed, (delay, is_gradual)) in (0..).zip(delays.flat_map(|delay| [(delay, false), (delay, true)])) {
        let loss_probability = [0.0, 0.0, 0.1][seed as usize % 3];
        let queues = Queues { loss_probability, ..Queues::new(groups, delay, is_gradual) };
        let (mut pool, label) = (Pool::from_seed(seed), format!("seed={seed} {queues:?}"));
        let member_duration = run_late_servers(&mut pool, FAULT_TIMES.end, &queues, &label);
        println!("{member_duration:?} {:?} {label}", pool.exclusions.iter().map(|it| it.1).collect::<Vec<_>>());
        if delay > SECOND {
            let growth_duration = SECOND * GROWTH_DIVISOR * u32::from(is_gradual);
            let duration_max = growth_duration + 5 * SECOND * groups.len() as u32;
            assert!(member_duration <= duration_max, "member_duration={member_duration:?} {label}");
            assert!(queues.iter_late_servers().all(|server| server != pool.leader), "{label}");
        }
        run_late_servers(&mut pool, FAULT_TIMES.end + 17 * SECOND, &queues, &label);
        assert!(queues.iter_late_servers().all(|server| !pool.is_avoided(server)), "not readmitted; {label}");
        assert_eq!(pool.count_measuring_voters(), 0, "{label}");
    }
}

#[test]
fn late_server_is_excluded_and_returns_afterwards() {
    [SERVER, 0..1].into_iter().for_each(|server| check_sweep(&[server]));
}

#[test]
fn late_rack_is_excluded_and_returns_afterwards() {
    [RACK, LEADER_RACK].into_iter().for_each(|rack| check_sweep(&[rack]));
}

#[test]
fn two_late_racks_are_excluded_and_return_afterwards() {
    check_sweep(&[RACK, LEADER_RACK]);
}

#[test]
fn five_late_racks_of_forty_are_excluded_from_a_congested_pool() {
    let racks = [0, 4, 11, 12, 30].map(|rack| rack * RACK_SIZE..(rack + 1) * RACK_SIZE);
    for (seed, background_milliseconds) in (0..).zip([0, 150, 400]) {
        let background_delay_max = Duration::from_millis(background_milliseconds);
        let queues = Queues { loss_probability: 0.1, background_delay_max, ..Queues::new(&racks, 8 * SECOND, true) };
        let (mut pool, label) = (Pool::new(seed, 40 * RACK_SIZE), format!("seed={seed} {queues:?}"));
        let member_duration = run_late_servers(&mut pool, 35 * SECOND, &queues, &label);
        println!("{member_duration:?} {label}");
        let duration_max = 10 * SECOND + 8 * GROWTH_DIVISOR * background_delay_max;
        assert!(member_duration <= duration_max, "member_duration={member_duration:?} {label}");
    }
}

#[test]
fn lateness_marks_as_many_units_as_may_fail_and_half_of_all_if_it_lasts() {
    for seed in 0..4 {
        let queues = Queues::new(&[1..2, 4..5, 7..8, 10..11, 19..20], 3 * SECOND, true);
        let mut pool = Pool::from_seed(seed);
        for (end_time, expected_count) in [(FAULT_TIMES.start + 15 * SECOND, 2), (FAULT_TIMES.end, 4)] {
            run_late_servers(&mut pool, end_time, &queues, &format!("seed={seed}"));
            let failure_kinds = Vec::from_iter(pool.exclusions.iter().map(|(_, failure_kind)| *failure_kind));
            assert_eq!(failure_kinds, vec![FailureKind::Late; expected_count], "seed={seed}");
            // More down servers than parities could make stripes unreadable.
            assert!(queues.iter_late_servers().all(|server| !pool.is_down(server)), "seed={seed}");
        }
    }
}

#[test]
fn nobody_is_excluded_if_everybody_is_late_and_the_pings_are_bounded() {
    let servers = Vec::from_iter((0..SERVER_COUNT).map(|server| server..server + 1));
    let delays = DELAY_MILLISECONDS.map(Duration::from_millis).into_iter();
    for (seed, (delay, is_gradual)) in (0..).zip(delays.flat_map(|delay| [(delay, false), (delay, true)])) {
        // Each direction has half of the round trip.
        let queues = Queues { background_delay_max: delay / 4, ..Queues::new(&servers, delay / 2, is_gradual) };
        let (mut pool, label) = (Pool::from_seed(seed), format!("seed={seed} delay={delay:?} is_gradual={is_gradual}"));
        run_late_servers(&mut pool, FAULT_TIMES.end, &queues, &label);
        assert_eq!(pool.exclusions, [], "{label}");
        assert!(pool.lateness_ping_count < 60 * 1000, "ping_count={} {label}", pool.lateness_ping_count);
    }
}

/// During each checkpoint, the servers of three racks of 32 become late one after another, until they are avoided. Without
/// load they are prompt.
struct StarvedRacks {
    /// By server of those racks.
    delays: BTreeMap<ServerId, Duration>,
}

impl StarvedRacks {
    const PERIOD: Duration = Duration::from_secs(45);
    const BUSY_DURATION: Duration = Duration::from_secs(25);

    fn get_phase(now: Duration) -> Duration {
        Duration::from_millis((now.as_millis() % Self::PERIOD.as_millis()) as u64)
    }

    fn advance_delays(&mut self, pool: &Pool) {
        let phase = Self::get_phase(pool.now);
        for (&server, delay) in &mut self.delays {
            let is_loaded = (SECOND * (server.0 % 7)..Self::BUSY_DURATION).contains(&phase) && !pool.is_avoided(server);
            *delay = if is_loaded { (*delay + STEP / 3).min(3 * SECOND) } else { delay.saturating_sub(STEP / 2) };
        }
    }
}

impl Faults for StarvedRacks {
    fn is_lost(&self, _: Duration, _: ServerId, _: ServerId, _: &mut StdRng) -> bool {
        false
    }

    fn get_idle_duration(&self, now: Duration) -> Duration {
        Self::get_phase(now).saturating_sub(Self::BUSY_DURATION)
    }

    fn get_delay(&self, _: Duration, sender: ServerId, _: ServerId) -> Duration {
        self.delays.get(&sender).copied().unwrap_or_default()
    }
}

#[test]
fn racks_that_are_late_only_under_load_cost_few_maps_and_are_never_down() {
    for seed in 0..2 {
        let servers = [2, 11, 23].into_iter().flat_map(|rack| rack * RACK_SIZE..(rack + 1) * RACK_SIZE).map(ServerId);
        let mut racks = StarvedRacks { delays: servers.map(|server| (server, Duration::ZERO)).collect() };
        let (mut pool, mut map_counts) = (Pool::new(seed, 32 * RACK_SIZE), Vec::new());
        for checkpoint in 1..=3 {
            let (first_version, mut previous_count) = (pool.map.version, 0);
            while pool.now < StarvedRacks::PERIOD * checkpoint {
                racks.advance_delays(&pool);
                pool.run_step(&racks);
                let count = racks.delays.keys().filter(|&&server| pool.is_avoided(server)).count();
                assert!(count >= previous_count || !racks.get_idle_duration(pool.now).is_zero(), "seed={seed}");
                assert!(racks.delays.keys().all(|&server| !pool.is_down(server)), "seed={seed}");
                previous_count = count;
            }
            map_counts.push(pool.map.version.0 - first_version.0);
        }
        println!("map_counts={map_counts:?} seed={seed}");
        assert!(pool.exclusions.iter().all(|(server, _)| racks.delays.contains_key(server)), "seed={seed}");
        assert!((2..=5).contains(&map_counts[0]) && map_counts.iter().sum::<u64>() <= 11, "{map_counts:?} seed={seed}");
    }
}
