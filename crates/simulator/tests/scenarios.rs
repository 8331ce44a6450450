//! A fixed set of seeds, and the evidence that passing them means something.

use std::collections::BTreeSet;
use std::rc::Rc;

use epochstore_group::{HostOptions, InjectedFault};
use epochstore_protocol::list_uncovered_sides;
use epochstore_simulator::{
    Counters, DeliberateBugs, FILE_SEED_MIN, LIMITED_LINK_SEEDS, LIVE_DEVICE_FAULT_SEEDS, MAINTENANCE_SEEDS,
    TABLE_SEEDS, THREE_PARITY_SEEDS, TINY_THRESHOLD_SEEDS, UNEVEN_LOAD_SEEDS, run_scenario,
};

const SEED_COUNT: u64 = 90;
const FILE_SEED_COUNT: u64 = 40;
const LIMITED_LINK_SEED_COUNT: usize = 20;
const LIVE_DEVICE_FAULT_SEED_COUNT: usize = 12;
const TABLE_SEED_COUNT: usize = 12;
const UNEVEN_LOAD_SEED_COUNT: usize = 16;
const THREE_PARITY_SEED_COUNT: usize = 16;
const MAINTENANCE_SEED_COUNT: usize = 12;
const FURTHER_SEED_COUNT_MAX: usize = 200;
const REPEATED_SEED_COUNT: u64 = 9;
/// The search for a deliberate bug stops at the first seed that detects it, which is normally below 50.
const DETECTION_SEED_COUNT_MAX: u64 = 500;

/// The rare branches of the protocol, of clients and of background work that the fixed seeds must reach.
const EXPECTED_EVENTS: &[&str] = &[
    "abort logged for an inquiry",
    "aggregation swap",
    "attempt deleted",
    "attempt superseded while it waited for votes",
    "checkpoint",
    "checkpoint deleted",
    "checkpoint read",
    "close logged for an inquiry",
    "commit after the failure of a rank",
    "commit blocked by an intent",
    "commit repeated with a new id",
    "commit repeated with new stripes",
    "copy deleted by a push",
    "copy deleted by a sweep",
    "cross-group write",
    "decision resumed by a new coordinator",
    "degraded read",
    "error: condition failed",
    "error: data unreadable",
    "error: epoch reclaimed",
    "error: fenced",
    "error: no space",
    "error: outcome unknown",
    "expiry fence moved early",
    "failover started from a replaced configuration",
    "fault: client death",
    "fault: clock step",
    "fault: drain",
    "fault: exhausted resource",
    "fault: old disk",
    "fault: power loss with servers that never return",
    "fault: rank death",
    "fault: returning device",
    "fault: slow server",
    "fault: wall clock step of decades",
    "flush refused after a takeover",
    "fragment decoded by another server than the leader",
    "fragment repaired in place",
    "late flush acknowledged",
    "late flush refused",
    "shared commit",
    "latest read restarted above the horizon",
    "log extended from another survivor",
    "log fetched from another server",
    "log of a restarted replica adopted",
    "lookup overtaken by a delete",
    "lost record sent again",
    "overdue fragment committed on a second server",
    "overdue fragment sent to a second server",
    "overlapping checkpoints",
    "packed write",
    "pool time raised to stored state",
    "read blocked by an intent",
    "read completed by a repeated lookup",
    "refusal: catalog",
    "refusal: disk space",
    "refusal: index memory",
    "refusal: log space",
    "relocation",
    "repair blocked",
    "repair order deferred",
    "restarted replicas linked",
    "rollback",
    "run rolled back",
    "slow server recovered",
    "snapshot",
    "stale receipt refused",
    "stripe encoded again for a narrower group",
    "stripe rewritten narrower",
    "survivors linked",
    "too few survivors to link",
    "two survivors linked",
    "witness backfilled",
];

#[test]
fn the_fixed_seeds_pass_and_reach_the_rare_branches() {
    let mut missed = EXPECTED_EVENTS.to_vec();
    // Any change of the protocol changes which seeds reach a rare branch. Every further seed must pass too.
    let seeds = (0..).filter(|seed| !TINY_THRESHOLD_SEEDS.contains(&(seed % TINY_THRESHOLD_SEEDS.end)));
    for seed in seeds.take(SEED_COUNT as usize + FURTHER_SEED_COUNT_MAX) {
        if seed >= SEED_COUNT && missed.is_empty() {
            break;
        }
        let report = run_scenario(seed, &DeliberateBugs::default()).unwrap_or_else(|violation| panic!("{violation}"));
        missed.retain(|name| !report.counters.contains_key(*name));
    }
    assert!(missed.is_empty(), "no seed reached {missed:?}");
}

#[test]
fn seeds_with_tiny_thresholds_pass_and_run_both_sides_of_those_that_need_faults() {
    let run = |seed| run_scenario(seed, &DeliberateBugs::default()).unwrap_or_else(|violation| panic!("{violation}"));
    let list_uncovered = |covered_sides: &_| {
        let mut uncovered = list_uncovered_sides(covered_sides);
        // Tests with real servers require the other crates' thresholds.
        uncovered.retain(|side| ["group::", "index::", "maintenance::"].iter().any(|prefix| side.starts_with(prefix)));
        uncovered
    };
    let mut covered_sides: BTreeSet<_> = TINY_THRESHOLD_SEEDS.flat_map(|seed| run(seed).covered_sides).collect();
    let mut uncovered = list_uncovered(&covered_sides);
    // Any change of the protocol changes which seeds reach a rare side. Every further seed must pass too.
    let further_seeds = (TINY_THRESHOLD_SEEDS.end..)
        .filter(|seed| TINY_THRESHOLD_SEEDS.contains(&(seed % TINY_THRESHOLD_SEEDS.end)))
        .take(FURTHER_SEED_COUNT_MAX);
    for seed in further_seeds {
        if uncovered.is_empty() {
            break;
        }
        covered_sides.extend(run(seed).covered_sides);
        uncovered = list_uncovered(&covered_sides);
    }
    assert!(uncovered.is_empty(), "no seed ran {uncovered:#?}");
}

#[test]
fn files_match_their_model() {
    let run = |seed| run_scenario(seed, &DeliberateBugs::default()).unwrap_or_else(|violation| panic!("{violation}"));
    let counters: Counters = (0..FILE_SEED_COUNT).flat_map(|index| run(FILE_SEED_MIN + index).counters).collect();
    let updates = ["append", "removal", "rename", "sequential blocks", "truncation", "write-through"];
    for event in updates.into_iter().chain(["failed call", "read", "use after removal"]) {
        assert!(counters.contains_key(format!("file: {event}").as_str()), "no seed reached {event:?}");
    }
}

#[test]
fn seeds_with_limited_links_pass_and_store_fragments_across_map_changes() {
    let run = |seed| run_scenario(seed, &DeliberateBugs::default()).unwrap_or_else(|violation| panic!("{violation}"));
    let counters: Counters =
        LIMITED_LINK_SEEDS.take(LIMITED_LINK_SEED_COUNT).flat_map(|seed| run(seed).counters).collect();
    for event in [
        "checkpoint",
        "link: connection ended with a grant",
        "link: fragment stored under a newer map",
        "link: grant expired",
        "link: packet retransmitted",
        "link: sender paused with a grant",
        "link: transfer waited for its grant",
    ] {
        assert!(counters.contains_key(event), "no seed reached {event:?}");
    }
}

#[test]
fn seeds_with_device_faults_on_running_servers_pass() {
    let run = |seed| run_scenario(seed, &DeliberateBugs::default()).unwrap_or_else(|violation| panic!("{violation}"));
    let counters: Counters =
        LIVE_DEVICE_FAULT_SEEDS.take(LIVE_DEVICE_FAULT_SEED_COUNT).flat_map(|seed| run(seed).counters).collect();
    for event in ["fault: device attached again", "fragment repaired in place", "replicas moved to another device"] {
        assert!(counters.contains_key(event), "no seed reached {event:?}");
    }
}

#[test]
fn seeds_with_changes_of_the_placement_table_pass() {
    let run = |seed| run_scenario(seed, &DeliberateBugs::default()).unwrap_or_else(|violation| panic!("{violation}"));
    let seeds = TABLE_SEEDS.take(TABLE_SEED_COUNT).chain(UNEVEN_LOAD_SEEDS.take(UNEVEN_LOAD_SEED_COUNT));
    let counters: Counters = seeds.flat_map(|seed| run(seed).counters).collect();
    for event in [
        "member replaced",
        "index replica replaced",
        "leader replaced",
        "sweep of a vacated substitute",
        "move refused under client load",
        "substitute vacated after a return",
        "substitute vacated after a weight",
    ] {
        assert!(counters.contains_key(format!("table: {event}").as_str()), "no seed reached {event:?}");
    }
}

/// An expected failure: see "Costs and limits" in `journal/standing-substitutes.md`.
#[test]
#[should_panic(expected = "has left a fragment on a substitute")]
fn a_new_leader_vacates_substitutes_beside_a_slow_member() {
    for seed in TABLE_SEEDS.take(FURTHER_SEED_COUNT_MAX) {
        let report = run_scenario(seed, &DeliberateBugs::default()).unwrap_or_else(|violation| panic!("{violation}"));
        let is_left = report.counters.contains_key("table: substitute not vacated beside a slow member");
        assert!(!is_left, "seed {seed} has left a fragment on a substitute");
    }
}

#[test]
fn seeds_with_maintenance_windows_pass() {
    let run = |seed| run_scenario(seed, &DeliberateBugs::default()).unwrap_or_else(|violation| panic!("{violation}"));
    let counters: Counters =
        MAINTENANCE_SEEDS.take(MAINTENANCE_SEED_COUNT).flat_map(|seed| run(seed).counters).collect();
    for event in ["fault: maintenance window", "server stopped for maintenance", "window ended without a server"] {
        assert!(counters.contains_key(event), "no seed reached {event:?}");
    }
}

#[test]
fn seeds_with_three_parities_pass() {
    let run = |seed| run_scenario(seed, &DeliberateBugs::default()).unwrap_or_else(|violation| panic!("{violation}"));
    let counters: Counters =
        THREE_PARITY_SEEDS.take(THREE_PARITY_SEED_COUNT).flat_map(|seed| run(seed).counters).collect();
    for event in ["fault: three replicas destroyed", "fault: three servers destroyed", "degraded read", "checkpoint"] {
        assert!(counters.contains_key(event), "no seed reached {event:?}");
    }
}

/// `journal/independent-check.md` and `journal/grants-review.md` describe their violations.
#[test]
fn seeds_that_once_failed_pass() {
    let link_seeds = [500_900_179, 500_900_985, 500_901_312, 500_903_584];
    let file_seeds = [1_000_000_686, 1_000_903_201, 1_000_903_416, 1_000_904_725, 1_000_904_876];
    for seed in [700_143, 710_053, 923_876, 7_001_053, 7_002_411, 8_203_108, 507_000_253]
        .into_iter()
        .chain(link_seeds)
        .chain(file_seeds)
    {
        run_scenario(seed, &DeliberateBugs::default()).unwrap_or_else(|violation| panic!("{violation}"));
    }
}

#[test]
fn a_seed_determines_the_whole_run() {
    let run = |seed| run_scenario(seed, &DeliberateBugs::default()).unwrap();
    let seeds = (0..REPEATED_SEED_COUNT).chain(TINY_THRESHOLD_SEEDS.take(3)).chain(FILE_SEED_MIN..FILE_SEED_MIN + 2);
    let seeds = seeds.chain(LIMITED_LINK_SEEDS.take(2)).chain(LIVE_DEVICE_FAULT_SEEDS.take(2));
    let reports: Vec<_> = seeds.clone().map(run).collect();
    seeds.zip(&reports).for_each(|(seed, report)| assert_eq!(*report, run(seed), "seed {seed}"));
    assert_ne!(reports[0], reports[1]);
}

/// Asserts that some seed reports a violation of `invariant`.
#[track_caller]
fn assert_detected(bugs: &DeliberateBugs, invariant: &str) {
    let mut violations = (0..DETECTION_SEED_COUNT_MAX).filter_map(|seed| run_scenario(seed, bugs).err());
    let violation = violations.find(|violation| violation.message.contains(invariant));
    println!("{}", violation.unwrap_or_else(|| panic!("no seed violates {invariant}")));
}

fn inject_fault(fault: InjectedFault) -> DeliberateBugs {
    let configure_host = move |options: &mut HostOptions| options.injected_fault = Some(fault);
    DeliberateBugs { configure_host: Some(Rc::new(configure_host)), ..DeliberateBugs::default() }
}

#[test]
fn a_skipped_receipt_check_is_detected() {
    assert_detected(&inject_fault(InjectedFault::SkipReceiptCheck), "I7");
}

#[test]
fn a_skipped_close_is_detected() {
    assert_detected(&inject_fault(InjectedFault::SkipClose), "I5");
}

#[test]
fn skipped_deduplication_is_detected() {
    assert_detected(&inject_fault(InjectedFault::SkipDeduplication), "I4");
}

#[test]
fn a_skipped_sync_of_log_records_is_detected() {
    assert_detected(&inject_fault(InjectedFault::AcknowledgeBeforePersistence), "I2");
}

#[test]
fn a_skipped_sync_of_fragments_is_detected() {
    assert_detected(&DeliberateBugs { is_fragment_sync_skipped: true, ..DeliberateBugs::default() }, "I2");
}
