//! Seeded runs of failure detection, readmission and the pool time under flapping links, late servers, packet loss and overload.

mod clock;
mod late;
mod pool;
mod writer;

use std::ops::Range;
use std::time::Duration;

use epochstore_protocol::ServerId;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::clock::Clock;
use crate::pool::{Faults, Pool, RACK_SIZE, SERVER_COUNT, STEP};
use crate::writer::{Sample, compute_checkpoint_duration, compute_stalls};

const SECOND: Duration = Duration::from_secs(1);
const PERIOD_MILLISECONDS: [u64; 7] = [100, 200, 400, 900, 2000, 5000, 10_000];
const FAULT_TIMES: Range<Duration> = SECOND..Duration::from_secs(61);
const SERVER: Range<u32> = 10..11;
const RACK: Range<u32> = 3 * RACK_SIZE..4 * RACK_SIZE;

/// The uplink of `servers` alternates between an outage and service. They still reach each other.
#[derive(Clone, Debug)]
struct Flapping {
    servers: Range<u32>,
    outage: Duration,
    service: Duration,
}

impl Flapping {
    fn is_link_up(&self, now: Duration) -> bool {
        !FAULT_TIMES.contains(&now)
            || (now - FAULT_TIMES.start).as_millis() % (self.outage + self.service).as_millis()
                >= self.outage.as_millis()
    }
}

impl Faults for Flapping {
    fn is_lost(&self, now: Duration, sender: ServerId, receiver: ServerId, _: &mut StdRng) -> bool {
        self.servers.contains(&sender.0) != self.servers.contains(&receiver.0) && !self.is_link_up(now)
    }
}

fn iter_sweep() -> impl Iterator<Item = Flapping> {
    let periods = PERIOD_MILLISECONDS.map(Duration::from_millis);
    let pairs = periods.into_iter().flat_map(move |outage| periods.map(|service| (outage, service)));
    pairs.flat_map(|(outage, service)| [SERVER, RACK].map(|servers| Flapping { servers, outage, service }))
}

/// Runs until `end_time`, and requires that only `faulty_servers` are ever down.
fn run_until(pool: &mut Pool, end_time: Duration, faults: &impl Faults, faulty_servers: Range<u32>, label: &str) {
    while pool.now < end_time {
        pool.run_step(faults);
        let excluded = (0..SERVER_COUNT).find(|id| !faulty_servers.contains(id) && pool.is_avoided(ServerId(*id)));
        assert_eq!(excluded, None, "a healthy server is down at now={:?}; {label}", pool.now);
    }
}

/// Returns the job's stall at each step of the fault.
fn run_flapping(pool: &mut Pool, fault: &Flapping) -> Vec<Duration> {
    let (mut samples, label) = (Vec::new(), format!("{fault:?}"));
    run_until(pool, FAULT_TIMES.start, fault, 0..0, &label);
    while pool.now < FAULT_TIMES.end {
        run_until(pool, pool.now + STEP, fault, fault.servers.clone(), &label);
        let is_any_member = fault.servers.clone().any(|id| !pool.is_down(ServerId(id)));
        samples.push(Sample { is_link_up: fault.is_link_up(pool.now), is_any_member });
    }
    compute_stalls(&samples)
}

fn sum_stalls(stalls: &[Duration]) -> Duration {
    STEP * stalls.iter().filter(|stall| !stall.is_zero()).count() as u32
}

#[test]
fn flapping_server_or_rack_stalls_a_job_briefly_and_returns_afterwards() {
    for (seed, fault) in (0..).zip(iter_sweep()) {
        let (mut pool, label) = (Pool::from_seed(seed), format!("seed={seed} {fault:?}"));
        let stalls = run_flapping(&mut pool, &fault);
        let (total, longest) = (sum_stalls(&stalls), *stalls.iter().max().unwrap());
        assert!(total <= 6 * SECOND && longest <= 5 * SECOND, "total={total:?} longest={longest:?} {label}");
        // A shorter service within long outages goes unnoticed, and the server is simply down.
        if fault.outage.min(fault.service) >= Duration::from_millis(400) {
            let expected = Vec::from_iter(fault.servers.clone().map(ServerId));
            assert_eq!(pool.suspects.list_flapping_servers(pool.now), expected, "{label}");
        }
        run_until(&mut pool, FAULT_TIMES.end + 17 * SECOND, &fault, fault.servers.clone(), &label);
        assert!(fault.servers.clone().all(|id| !pool.is_avoided(ServerId(id))), "not readmitted; {label}");
    }
}

#[test]
fn silent_rack_is_excluded_about_as_soon_as_a_silent_server() {
    for (seed, servers) in (0..10).zip([SERVER, RACK].into_iter().cycle()) {
        let fault = Flapping { servers, outage: FAULT_TIMES.end, service: SECOND };
        let total = sum_stalls(&run_flapping(&mut Pool::from_seed(seed), &fault));
        assert!(total < SECOND * 3 / 2, "total={total:?} seed={seed} {fault:?}");
    }
}

#[test]
fn one_short_outage_excludes_nobody_and_the_probes_end() {
    let fault = Flapping { servers: RACK, outage: SECOND * 2 / 5, service: FAULT_TIMES.end };
    let mut pool = Pool::from_seed(1);
    run_until(&mut pool, 50 * SECOND, &fault, 0..0, "");
    let message_count = pool.outage_message_count;
    run_until(&mut pool, 60 * SECOND, &fault, 0..0, "");
    assert!(message_count > 0 && pool.outage_message_count == message_count);
}

#[test]
fn flapping_of_the_whole_network_excludes_nobody() {
    struct CoreSwitch(Flapping);
    impl Faults for CoreSwitch {
        fn is_lost(&self, now: Duration, _: ServerId, _: ServerId, _: &mut StdRng) -> bool {
            !self.0.is_link_up(now)
        }
    }
    for (seed, fault) in (0..).zip(iter_sweep().step_by(6)) {
        let label = format!("seed={seed} {fault:?}");
        run_until(&mut Pool::from_seed(seed), 30 * SECOND, &CoreSwitch(fault), 0..0, &label);
    }
}

#[test]
fn random_loss_is_no_outage_and_causes_bounded_traffic() {
    struct LossyLink(f64);
    impl Faults for LossyLink {
        fn is_lost(&self, _: Duration, sender: ServerId, receiver: ServerId, rng: &mut StdRng) -> bool {
            (SERVER.contains(&sender.0) || SERVER.contains(&receiver.0)) && rng.random_bool(self.0)
        }
    }
    for (seed, probability) in (0..12).zip([0.05, 0.15, 0.3].into_iter().cycle()) {
        let (mut pool, label) = (Pool::from_seed(seed), format!("seed={seed} probability={probability}"));
        run_until(&mut pool, 60 * SECOND, &LossyLink(probability), 0..0, &label);
        assert!(pool.outage_message_count < 60 * 250, "message_count={} {label}", pool.outage_message_count);
    }
}

/// Random pauses of every server, as on an overloaded host.
struct Pauses(Vec<Vec<bool>>);

impl Pauses {
    fn from_seed(seed: u64, get_pause_max: impl Fn(u32) -> Duration) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed);
        let generate_steps = |server| {
            let mut steps = Vec::new();
            while STEP * (steps.len() as u32) <= FAULT_TIMES.end {
                steps.extend(std::iter::repeat_n(false, rng.random_range(1..40)));
                let step_count_max = get_pause_max(server).div_duration_f64(STEP) as usize;
                steps.extend(std::iter::repeat_n(true, rng.random_range(0..=step_count_max)));
            }
            steps
        };
        Self((0..SERVER_COUNT).map(generate_steps).collect())
    }
}

impl Faults for Pauses {
    fn is_lost(&self, _: Duration, _: ServerId, _: ServerId, _: &mut StdRng) -> bool {
        false
    }

    fn is_paused(&self, now: Duration, server: ServerId) -> bool {
        self.0[server.0 as usize][now.div_duration_f64(STEP) as usize]
    }
}

#[test]
fn overloaded_host_excludes_nobody_and_a_paused_observer_blames_nobody() {
    for seed in 0..6 {
        let label = format!("seed={seed}");
        let pauses = Pauses::from_seed(seed, |_| SECOND / 2);
        run_until(&mut Pool::from_seed(seed), 60 * SECOND, &pauses, 0..0, &label);
        let observer = [pool::FIRST_LEADER.0, SERVER.start][seed as usize % 2];
        let pauses = Pauses::from_seed(seed, |server| if server == observer { 5 * SECOND } else { Duration::ZERO });
        let mut pool = Pool::from_seed(seed);
        run_until(&mut pool, 60 * SECOND, &pauses, observer..observer + 1, &label);
        assert_eq!(pool.suspects.list_flapping_servers(pool.now), [], "{label}");
    }
}

#[test]
fn flapping_rack_with_a_short_service_is_excluded_on_a_loaded_host() {
    struct LoadedHost(Flapping, Pauses);
    impl Faults for LoadedHost {
        fn is_lost(&self, now: Duration, sender: ServerId, receiver: ServerId, rng: &mut StdRng) -> bool {
            self.0.is_lost(now, sender, receiver, rng)
        }

        fn is_paused(&self, now: Duration, server: ServerId) -> bool {
            self.1.is_paused(now, server)
        }
    }
    let durations = Vec::from_iter((0..16).map(|seed| {
        let fault =
            Flapping { servers: RACK, outage: 2 * SECOND, service: [SECOND / 10, SECOND * 2 / 5][seed as usize % 2] };
        let (mut pool, faults) =
            (Pool::from_seed(seed), LoadedHost(fault, Pauses::from_seed(seed, |_| SECOND * 3 / 10)));
        while pool.now < 55 * SECOND && !RACK.clone().all(|id| pool.is_avoided(ServerId(id))) {
            let end_time = pool.now + STEP;
            run_until(&mut pool, end_time, &faults, RACK, &format!("seed={seed}"));
        }
        (pool.now - FAULT_TIMES.start).as_secs()
    }));
    assert!(durations.iter().all(|&seconds| seconds < 20), "durations={durations:?}");
}

#[test]
fn pool_time_starts_and_stays_right_with_two_wrong_clocks_and_a_flapping_rack() {
    let origin = 1_800_000_000 * SECOND;
    for (seed, fault) in (0..).zip(iter_sweep().filter(|fault| fault.servers == RACK).step_by(3)) {
        let (mut pool, label) = (Pool::from_seed(seed), format!("seed={seed} {fault:?}"));
        pool.clocks.resize_with(SERVER_COUNT as usize, Clock::default);
        pool.clocks.iter_mut().for_each(|clock| clock.wall_origin = origin);
        pool.clocks[pool::FIRST_LEADER.0 as usize].wall_origin = [2 * origin, SECOND][seed as usize % 2];
        pool.clocks[SERVER.start as usize].wall_origin = 2 * origin;
        run_until(&mut pool, FAULT_TIMES.start, &fault, 0..0, &label);
        while pool.now < FAULT_TIMES.end {
            for (index, clock) in pool.clocks.iter().enumerate() {
                let error = clock.get_reading(pool.now).pool_time.map(|time| time.abs_diff(origin + pool.now));
                assert!(error.is_some_and(|error| error < SECOND / 10), "index={index} error={error:?} {label}");
            }
            let end_time = pool.now + SECOND / 10;
            run_until(&mut pool, end_time, &fault, RACK, &label);
        }
    }
}

/// Prints the table of `journal/flapping-links.md` with `--no-capture`.
#[test]
fn exclusion_bounds_the_checkpoint_time_and_substitution_by_writers_does_not() {
    let designs =
        [("silence only", false, None), ("substitution", false, Some(SECOND * 3 / 10)), ("outages", true, None)];
    let worst_durations = designs.map(|(name, has_outage_monitors, substitution_delay)| {
        let (mut first_durations, mut later_durations) = (Vec::new(), Vec::new());
        for (seed, fault) in (0..).zip(iter_sweep().filter(|fault| fault.servers == RACK)) {
            let mut pool = Pool::from_seed(seed);
            pool.has_outage_monitors = has_outage_monitors;
            let stalls = run_flapping(&mut pool, &fault);
            first_durations.push(compute_checkpoint_duration(&stalls, 6 * SECOND, substitution_delay));
            let starts = (15..30).map(|seconds| (seconds * SECOND).div_duration_f64(STEP) as usize);
            let durations =
                starts.map(|start| compute_checkpoint_duration(&stalls[start..], SECOND / 10, substitution_delay));
            later_durations.push(durations.max().unwrap());
        }
        let summaries = [first_durations, later_durations].map(|mut durations| {
            durations.sort();
            (durations[durations.len() / 2], durations[durations.len() - 1])
        });
        println!("{name}: median and maximum of the first checkpoint, and of a later small one: {summaries:?}");
        summaries[1].1
    });
    assert!(worst_durations[2] < 2 * SECOND && worst_durations[1] > 5 * SECOND, "{worst_durations:?}");
}
