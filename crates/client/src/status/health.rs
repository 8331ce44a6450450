//! The verdict on a pool, and the conditions that refuse or delay its clients' operations.

use epochstore_placement::{Balance, Placement};
use epochstore_protocol::{CatalogUsage, DeviceState, GroupStatus, ServerStatus, VOTER_COUNT};
use serde::{Deserialize, Serialize};

use super::PoolStatus;

/// A large write is refused before the usage reaches the limit, so index memory is reported from this percentage on.
const INDEX_MEMORY_PERCENTAGE_MAX: u64 = 90;
/// A clock that differs by more from the median of the servers is reported.
const CLOCK_OFFSET_SECONDS_MAX: u64 = 5;
/// Upper bound of the servers that one problem names.
const NAMED_SERVER_COUNT_MAX: usize = 10;

/// The worst condition of a pool.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    /// Nothing needs attention.
    #[default]
    Healthy,
    /// Redundancy is complete, but a server is slow or in maintenance, or [`PoolStatus::problems`] is not empty.
    Impaired,
    /// A server, a voter or a fragment is missing, but all data is readable.
    Degraded,
    /// Some data cannot be read or written.
    Unavailable,
}

pub(super) fn assess_health(status: &PoolStatus) -> Health {
    if status.unserved_group_count > 0 || status.has_unreadable_stripes || !status.containers_with_lost_index.is_empty()
    {
        Health::Unavailable
    } else if status.degraded_stripe_count > 0
        || !status.unresponsive_servers.is_empty()
        || status.servers_down > 0
        || status.service_voters.len() < VOTER_COUNT
    {
        Health::Degraded
    } else if !status.problems.is_empty() || !status.slow_servers.is_empty() || status.maintenance.is_some() {
        Health::Impaired
    } else {
        Health::Healthy
    }
}

pub(super) fn list_problems(reports: &[ServerStatus], catalog_usage: &[CatalogUsage]) -> Vec<String> {
    let describe_problem = |problem: &str, describe_server: fn(&ServerStatus) -> Option<String>| {
        let mut servers: Vec<_> = (reports.iter())
            .filter_map(|report| Some(format!("server {} ({})", report.instance.server, describe_server(report)?)))
            .collect();
        if servers.len() > NAMED_SERVER_COUNT_MAX {
            let omitted_count = servers.split_off(NAMED_SERVER_COUNT_MAX).len();
            servers.push(format!("and {omitted_count} more"));
        }
        (!servers.is_empty()).then(|| format!("{problem}: {}", servers.join(", ")))
    };
    let server_problems = [
        describe_problem("failed device", |report| {
            describe_devices(report, |state| match state {
                DeviceState::Failed { cause } => Some(cause.clone()),
                _ => None,
            })
        }),
        describe_problem("device of unverified owner; return it to its server, or start with --adopt DIR", |report| {
            describe_devices(report, |state| (*state == DeviceState::Unverified).then(|| "read-only".to_owned()))
        }),
        describe_problem("slow server", |report| report.slow_evidence.map(|evidence| evidence.to_string())),
        describe_problem("slow device", |report| {
            describe_devices(report, |state| match state {
                DeviceState::Slow(evidence) => Some(evidence.to_string()),
                _ => None,
            })
        }),
        describe_problem("draining device", |report| {
            describe_devices(report, |state| match state {
                DeviceState::Draining { remaining_fragment_count: count } => Some(format!("{count} fragments remain")),
                _ => None,
            })
        }),
        describe_problem("drained device, which can be removed", |report| {
            describe_devices(report, |state| match state {
                DeviceState::Drained { unreadable_fragment_count: count } => {
                    Some(format!("{count} unreadable fragments"))
                }
                _ => None,
            })
        }),
        describe_problem("no space, so writes are refused", |ServerStatus { storage, .. }| {
            (storage.full_target_count > 0).then(|| format!("{} full targets", storage.full_target_count))
        }),
        describe_problem("index memory is short, and writes are refused at 100%", |report| {
            let percentage = report.index_memory_bytes.saturating_mul(100) / report.index_memory_limit_bytes.max(1);
            (percentage >= INDEX_MEMORY_PERCENTAGE_MAX).then(|| format!("{percentage}%"))
        }),
        describe_problem("wrong clock, which the pool ignores", |report| {
            let offset = report.clock_offset_seconds;
            (offset.unsigned_abs() > CLOCK_OFFSET_SECONDS_MAX).then(|| format!("{offset:+} s"))
        }),
    ];
    let full_usages = catalog_usage.iter().filter(|usage| usage.is_full());
    server_problems
        .into_iter()
        .flatten()
        .chain(full_usages.map(|usage| format!("the catalog is full: {usage}")))
        .collect()
}

pub(super) fn describe_imbalance(balance: &Balance) -> Option<String> {
    let server = balance.busiest_server.filter(|_| balance.is_excessive)?;
    let remedy = match balance.is_caused_by_domains {
        true => {
            "an even placement would not survive the loss of a fault domain; give the domains equal total weights, or \
             add a domain"
        }
        false => "start or exclude the down servers",
    };
    Some(format!("imbalance: server {server} has {:.2} times its share of the groups; {remedy}", balance.imbalance))
}

/// Describes what has to move before the pool survives the loss of as many fault domains as it can.
pub(super) fn describe_missing_tolerance<'a>(
    placement: &Placement,
    parity_count: usize,
    groups: impl Iterator<Item = &'a GroupStatus>,
) -> Option<String> {
    let subject = match groups.map(|group| group.concentrated_stripe_count).sum::<u64>() {
        _ if placement.is_domain_tolerance_missing(parity_count) => "groups have too many members".to_owned(),
        0 => return None,
        stripe_count => format!("{stripe_count} stripes have too many fragments"),
    };
    Some(format!("{subject} in one fault domain; `epochstore wait` returns once they have moved"))
}

/// Lists the devices of a server for which `describe_state` returns a text, if there are any.
fn describe_devices(report: &ServerStatus, describe_state: fn(&DeviceState) -> Option<String>) -> Option<String> {
    let descriptions: Vec<_> = (report.devices.iter())
        .filter_map(|device| Some(format!("{}: {}", device.directory, describe_state(&device.state)?)))
        .collect();
    (!descriptions.is_empty()).then(|| descriptions.join("; "))
}
