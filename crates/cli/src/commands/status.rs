//! `status`: the pool's health and space.

use std::collections::BTreeSet;
use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::Result;
use epochstore_client::{ContainerSpace, Error, Health, Pool, PoolStatus, ServerId, ServerSummary, SessionOptions};
use indicatif::HumanDuration;

use crate::context::Context;
use crate::output::{format_bytes, format_list, format_quota, format_remaining_time, format_table, print_line};

const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";
/// Longer lists of servers are abbreviated. `--servers` and `--json` show all.
const LISTED_SERVER_COUNT_MAX: usize = 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// Print one JSON object; with --watch, one per line
    #[arg(long)]
    json: bool,
    /// Refresh every second
    #[arg(long)]
    watch: bool,
    /// Also list every server
    #[arg(long)]
    servers: bool,
}

pub async fn run_command(context: &Context, arguments: Arguments) -> Result<()> {
    // That no server answers is a result, which monitoring needs at once.
    let options = SessionOptions { is_connect_retried: false, ..Default::default() };
    let pool = Pool::connect_with(context.load_pool_file()?, options).await?;
    let is_redrawn = arguments.watch && !arguments.json && io::stdout().is_terminal();
    let prefix = if is_redrawn { CLEAR_SCREEN } else { "" };
    loop {
        match pool.get_status().await {
            Ok(status) if arguments.json => print_line(serde_json::to_string(&status)?)?,
            Ok(status) => print_line(format!("{prefix}{}", format_status(&status, arguments.servers)))?,
            Err(error @ Error::Unavailable(_)) if arguments.watch => eprintln!("{prefix}{error}"),
            Err(error) => return Err(error.into()),
        }
        if !arguments.watch {
            return Ok(());
        }
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
}

fn format_status(status: &PoolStatus, is_server_table_shown: bool) -> String {
    let service = status.service_leader.map_or("no leader".to_owned(), |leader| {
        format!("leader {leader}, voters {}", format_list(&status.service_voters))
    });
    let servers = format!(
        "{} up, {} down, {} draining, {} excluded",
        status.servers_up, status.servers_down, status.servers_draining, status.servers_excluded
    );
    let space = [status.live_bytes, status.stored_bytes, status.used_bytes, status.available_bytes].map(format_bytes);
    let [live, stored, used, available] = space;
    let fields = [
        ("pool", Some(format!("{}, map version {}", status.pool_id, status.map_version))),
        ("health", Some(describe_health(status))),
        ("problems", (!status.problems.is_empty()).then(|| status.problems.join(&format!("\n{:14}", "")))),
        ("servers", Some(servers)),
        ("fault domains", describe_fault_domains(status)),
        ("maintenance", describe_maintenance(status)),
        ("balance", describe_balance(status)),
        ("down", describe_servers(status, &status.down_servers)),
        ("unresponsive", describe_servers(status, &status.unresponsive_servers)),
        ("slow", describe_servers(status, &status.slow_servers)),
        ("pool service", Some(service)),
        ("rebuild", describe_rebuild(status)),
        (
            "verification",
            (status.unverified_holder_count > 0)
                .then(|| format!("{} fragment inventories are unverified", status.unverified_holder_count)),
        ),
        ("scrub", describe_scrub(status)),
        (
            "corruption",
            (status.corrupt_fragment_count > 0).then(|| format!("{} fragments found", status.corrupt_fragment_count)),
        ),
        ("space", Some(format!("{live} live, {stored} stored, {used} of disk used, {available} available"))),
        ("index", Some(describe_index(status))),
    ];
    let lines: Vec<_> = fields.into_iter().filter_map(|(name, value)| Some(format!("{name:14}{}", value?))).collect();
    let mut sections = vec![lines.join("\n")];
    if !status.containers.is_empty() {
        let header =
            ["CONTAINER", "LIVE", "STORED", "INDEX_ENTRIES", "SNAPSHOTS", "QUOTA", "REDUNDANCY", "TOLERATED_FAILURES"];
        sections.push(format_table(header, status.containers.iter().map(format_container_row).collect()));
    }
    if is_server_table_shown {
        let header = [
            "SERVER",
            "ADDRESS",
            "FAULT_DOMAIN",
            "STATE",
            "WEIGHT",
            "GROUPS",
            "LED_GROUPS",
            "USED",
            "AVAILABLE",
            "COMMIT",
            "METRICS",
        ];
        sections.push(format_table(header, status.servers.iter().map(format_server_row).collect()));
    }
    sections.join("\n\n")
}

fn describe_health(status: &PoolStatus) -> String {
    if status.unserved_group_count > 0 {
        return format!("unavailable: {} of {} groups are not served", status.unserved_group_count, status.group_count);
    }
    let state = match status.health {
        Health::Healthy => "healthy",
        Health::Impaired => "impaired",
        Health::Degraded => "degraded",
        Health::Unavailable if !status.containers_with_lost_index.is_empty() => {
            return "unavailable: some containers have lost a part of their index".to_owned();
        }
        Health::Unavailable => return "unavailable: some stripes have too few readable fragments".to_owned(),
    };
    format!("{state}; {}", describe_tolerance(status.tolerated_failure_count, "server"))
}

/// Returns `None` if no server has a named fault domain.
fn describe_fault_domains(status: &PoolStatus) -> Option<String> {
    let up_servers = status.servers.iter().filter(|server| server.state.is_up());
    let names = up_servers.map(|server| server.fault_domain.as_str());
    let named_count = names.clone().filter(|name| !name.is_empty()).collect::<BTreeSet<_>>().len();
    let domain_count = named_count + names.filter(|name| name.is_empty()).count();
    let tolerance = describe_tolerance(status.tolerated_domain_failure_count, "domain");
    (named_count > 0).then(|| format!("{domain_count} up; {tolerance}"))
}

fn describe_maintenance(status: &PoolStatus) -> Option<String> {
    let window = status.maintenance.as_ref()?;
    let subject = match window.fault_domain.as_str() {
        "" => format!("server {}", format_list(&window.servers)),
        name => name.to_owned(),
    };
    if window.is_ending {
        return Some(format!("{subject} is returning"));
    }
    let remaining_time = window.remaining_seconds.map(format_remaining_time);
    let (stopped_count, server_count) = (window.stopped_servers.len(), window.servers.len());
    let parts = [
        Some(format!("{subject}, {stopped_count} of {server_count} servers stopped")),
        remaining_time.map(|time| format!("expires in {time}")),
        (status.deferred_stripe_count > 0).then(|| format!("{} stripes wait for them", status.deferred_stripe_count)),
    ];
    Some(Vec::from_iter(parts.into_iter().flatten()).join("; "))
}

fn describe_balance(status: &PoolStatus) -> Option<String> {
    let suffix = if status.is_rebalancing { "; rebalancing" } else { "" };
    (status.imbalance >= 1.005)
        .then(|| format!("the busiest server has {:.2} times its share{suffix}", status.imbalance))
}

fn describe_tolerance(failure_count: usize, unit: &str) -> String {
    match failure_count {
        0 => format!("tolerates no further {unit} failure"),
        1 => format!("tolerates 1 more {unit} failure"),
        count => format!("tolerates {count} more {unit} failures"),
    }
}

fn describe_index(status: &PoolStatus) -> String {
    let usages =
        status.servers.iter().filter_map(|server| server.index_memory_bytes.zip(server.index_memory_limit_bytes));
    let (used_bytes, limit_bytes) = usages.min_by_key(|(used, limit)| limit.saturating_sub(*used)).unwrap_or_default();
    format!(
        "{} entries, {} stripes, {} of {} of memory on the fullest server",
        status.index_entry_count,
        status.stripe_count,
        format_bytes(used_bytes),
        format_bytes(limit_bytes)
    )
}

fn describe_servers(status: &PoolStatus, servers: &[ServerId]) -> Option<String> {
    let summaries = status.servers.iter().filter(|summary| servers.contains(&summary.id));
    let list = format_list(
        summaries.take(LISTED_SERVER_COUNT_MAX).map(|server| format!("{} ({})", server.id, server.address)),
    );
    match servers.len() {
        0 => None,
        1..=LISTED_SERVER_COUNT_MAX => Some(list),
        count => Some(format!("{list} and {} more", count - LISTED_SERVER_COUNT_MAX)),
    }
}

fn describe_rebuild(status: &PoolStatus) -> Option<String> {
    let PoolStatus { misplaced_stripe_count, rebuilt_stripes_per_second, .. } = *status;
    let degraded_stripe_count = status.count_failure_degraded_stripes();
    let remaining_time = status.rebuild_seconds_remaining.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    let rate =
        remaining_time.map(|time| format!("{rebuilt_stripes_per_second} stripes/s, {} remaining", HumanDuration(time)));
    let obstacle = status.rebuild_obstacle.as_ref().map(|reason| format!("waiting because {reason}"));
    let progress = rate.into_iter().chain(obstacle).reduce(|rate, obstacle| format!("{rate}; partly {obstacle}"));
    let progress = progress.unwrap_or_else(|| "starting".to_owned());
    (degraded_stripe_count + misplaced_stripe_count > 0)
        .then(|| format!("{degraded_stripe_count} degraded and {misplaced_stripe_count} misplaced stripes; {progress}"))
}

fn describe_scrub(status: &PoolStatus) -> Option<String> {
    let age = status.scrub_age_seconds.map(|seconds| HumanDuration(Duration::from_secs(seconds)));
    let completed = age.map(|age| format!("completed at most {age} ago"));
    let server_count = status.unscrubbed_server_count;
    let pending = (server_count > 0).then(|| format!("not completed on {server_count} servers since their start"));
    completed.into_iter().chain(pending).reduce(|completed, pending| format!("{completed}; {pending}"))
}

fn format_container_row(space: &ContainerSpace) -> [String; 8] {
    [
        space.name.clone().unwrap_or_else(|| format!("(id {})", space.id)),
        format_bytes(space.live_bytes),
        format_bytes(space.stored_bytes),
        space.index_entry_count.to_string(),
        space.snapshot_count.to_string(),
        format_quota(space.quota_bytes),
        space.redundancy.clone().unwrap_or_else(|| "-".into()),
        match (space.tolerated_failure_count, space.tolerated_failure_count_with_quorum) {
            (count, quorum_count) if quorum_count > count => {
                format!("{count}, or {quorum_count} unless all are voters")
            }
            (count, _) => count.to_string(),
        },
    ]
}

fn format_server_row(server: &ServerSummary) -> [String; 11] {
    let or_dash = |value: Option<String>| value.filter(|text| !text.is_empty()).unwrap_or_else(|| "-".to_owned());
    [
        server.id.to_string(),
        server.address.clone(),
        or_dash(Some(server.fault_domain.clone())),
        format!("{:?}", server.state).to_lowercase(),
        server.weight.to_string(),
        server.group_count.to_string(),
        server.led_group_count.to_string(),
        or_dash(server.storage.map(|storage| format_bytes(storage.used_bytes))),
        or_dash(server.storage.map(|storage| format_bytes(storage.available_bytes))),
        or_dash(server.storage.map(|storage| format!("{:.1} ms", storage.commit_latency_microseconds as f64 / 1e3))),
        or_dash(server.metrics_address.clone()),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rebuild_is_shown_with_its_remaining_time() {
        let status = PoolStatus {
            health: Health::Degraded,
            degraded_stripe_count: 300,
            rebuilt_stripes_per_second: 10,
            rebuild_seconds_remaining: Some(30.0),
            tolerated_failure_count: 1,
            ..PoolStatus::default()
        };
        let text = format_status(&status, false);
        assert!(text.contains("degraded; tolerates 1 more server failure\n"), "{text}");
        assert!(text.contains("300 degraded and 0 misplaced stripes; 10 stripes/s, 30 seconds remaining"), "{text}");
    }
}
