//! Prints the probability that concurrent failures make a large checkpoint unreadable, by the count of fault domains.
//!
//! `cargo run --release -p epochstore-placement --example loss_probabilities [SERVER_COUNT]`
//!
//! A large checkpoint has stripes on all members of every group, so it is unreadable once any group lacks more members
//! than the stripes have parities. The failures are drawn at random, and the layouts are those of a new pool.

#[path = "../tests/common/mod.rs"]
mod common;

use std::collections::BTreeSet;

use epochstore_protocol::{MEMBER_COUNT_MAX, SERVER_COUNT_MAX, mix_bits};

const DEFAULT_SERVER_COUNT: usize = 512;
const DOMAIN_COUNTS: [usize; 6] = [6, 9, 16, 18, 32, 64];
const PARITY_COUNTS: [usize; 2] = [2, 3];
/// Pairs of the count of failed domains and the count of further failed servers.
const FAILURES: [(usize, usize); 6] = [(0, 3), (0, 5), (1, 0), (1, 1), (1, 2), (2, 0)];
const SAMPLE_COUNT: usize = 200_000;
const HOURS_PER_YEAR: f64 = 8766.0;
/// Each domain is down once a year for this long.
const DOMAIN_OUTAGE_HOURS: f64 = 1.0;
/// Each server is down this often per year, for this long.
const SERVER_OUTAGES_PER_YEAR: f64 = 2.0;
const SERVER_OUTAGE_HOURS: f64 = 0.5;
/// More server outages within one domain's are taken to make the data unreadable.
const OVERLAP_COUNT_MAX: usize = 5;

struct PoolModel {
    domain_count: usize,
    /// Per server, the groups of which it is a member. Server `i` is in domain `i % domain_count`.
    server_groups: Vec<Vec<usize>>,
    group_count: usize,
}

impl PoolModel {
    fn new(server_count: usize, domain_count: usize) -> Self {
        let layouts = common::compute_layouts(&common::create_map(server_count, server_count, domain_count));
        let mut server_groups = vec![Vec::new(); server_count];
        for (group, layout) in layouts.iter().enumerate() {
            layout.get_regular_members().iter().for_each(|member| server_groups[member.0 as usize].push(group));
        }
        Self { domain_count, server_groups, group_count: layouts.len() }
    }

    /// Returns the fraction of the samples in which a group lacks more than `parity_count` members.
    fn estimate_loss(&self, parity_count: usize, (domain_count, server_count): (usize, usize)) -> f64 {
        let mut numbers = (1..).map(|seed| mix_bits(seed) as usize);
        let is_lost = |_: &usize| {
            let (mut domains, all_count) = (BTreeSet::new(), self.server_groups.len());
            while domains.len() < domain_count {
                domains.extend(numbers.next().map(|number| number % self.domain_count));
            }
            let domain_servers = domains.into_iter().flat_map(|domain| (domain..all_count).step_by(self.domain_count));
            let mut servers = BTreeSet::from_iter(domain_servers);
            let failed_count = servers.len() + server_count;
            while servers.len() < failed_count {
                servers.extend(numbers.next().map(|number| number % all_count));
            }
            let mut loss_counts = vec![0; self.group_count];
            servers.iter().flat_map(|&server| &self.server_groups[server]).for_each(|&group| loss_counts[group] += 1);
            loss_counts.into_iter().any(|count| count > parity_count)
        };
        (0..SAMPLE_COUNT).filter(is_lost).count() as f64 / SAMPLE_COUNT as f64
    }

    /// Returns the yearly count of a domain's outages during which other servers' make the data unreadable. It is an upper
    /// bound, because it takes all that overlap the domain's to overlap each other.
    fn estimate_yearly_outages(&self, parity_count: usize) -> f64 {
        let other_count = (self.server_groups.len() - self.server_groups.len() / self.domain_count) as f64;
        let mean = other_count * SERVER_OUTAGES_PER_YEAR * (DOMAIN_OUTAGE_HOURS + SERVER_OUTAGE_HOURS) / HOURS_PER_YEAR;
        let (mut poisson_term, mut readable_probability) = ((-mean).exp(), 0.0);
        for server_count in 0..=OVERLAP_COUNT_MAX {
            readable_probability += poisson_term * (1.0 - self.estimate_loss(parity_count, (1, server_count)));
            poisson_term *= mean / (server_count + 1) as f64;
        }
        self.domain_count as f64 * (1.0 - readable_probability)
    }
}

fn main() -> Result<(), String> {
    let count_min = DOMAIN_COUNTS[0] * 3;
    let argument = std::env::args().nth(1).map_or(Some(DEFAULT_SERVER_COUNT), |text| text.parse().ok());
    let server_count = argument
        .filter(|count| (count_min..=SERVER_COUNT_MAX).contains(count))
        .ok_or(format!("expected a SERVER_COUNT from {count_min} to {SERVER_COUNT_MAX}"))?;
    let titles =
        FAILURES.map(|(domain_count, server_count)| format!("{domain_count} domains + {server_count} servers"));
    println!("| redundancy | domains | {} | outages per year |", titles.join(" | "));
    for parity_count in PARITY_COUNTS {
        for domain_count in DOMAIN_COUNTS.into_iter().filter(|&count| count <= server_count) {
            let model = PoolModel::new(server_count, domain_count);
            let cells = FAILURES.map(|failure| format!("{:.2}%", 100.0 * model.estimate_loss(parity_count, failure)));
            let (data_count, outage_count) =
                (MEMBER_COUNT_MAX - parity_count, model.estimate_yearly_outages(parity_count));
            println!("| {data_count}+{parity_count} | {domain_count} | {} | {outage_count:.4} |", cells.join(" | "));
        }
    }
    Ok(())
}
