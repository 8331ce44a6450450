//! `pool maintain`: the planned stop of one fault domain.

use std::time::Duration;

use anyhow::{Context as _, Result};

use super::pool::{find_server, list_domain_servers};
use crate::context::Context;
use crate::output::{format_list, format_remaining_time, print_line, start_spinner};
use crate::values::parse_duration;

#[derive(clap::Args)]
pub struct Arguments {
    /// A fault domain, or else the id or address of one server, as `status --servers` lists them
    #[arg(value_name = "FAULT_DOMAIN")]
    domain: String,
    /// End the maintenance this long from now, such as `4h`, and at most 7 days. Repeat the command to change it
    #[arg(long = "for", value_name = "DURATION", value_parser = parse_duration, required_unless_present = "is_ending")]
    duration: Option<Duration>,
    /// End the maintenance now. Servers that are still down count as failed, and are rebuilt
    #[arg(long = "end", conflicts_with = "duration")]
    is_ending: bool,
    /// Fail if the servers' roles have not moved after this long
    #[arg(long, value_name = "SECONDS", value_parser = parse_duration, default_value = "600")]
    timeout: Duration,
}

pub async fn run_command(context: &Context, Arguments { domain, duration, timeout, .. }: Arguments) -> Result<()> {
    let pool = context.connect_pool().await?;
    let placement = pool.get_session().get_placement();
    let map = placement.get_map();
    let servers = Some(list_domain_servers(map, &domain)).filter(|servers| !servers.is_empty());
    let servers = servers.or_else(|| Some(vec![find_server(map, &domain)?])).with_context(|| {
        format!("the pool has no fault domain or server {domain:?}; see `epochstore status --servers`")
    })?;
    let Some(duration) = duration else {
        let stopped = Vec::from_iter(servers.iter().copied().filter(|&server| map.is_stopped_for_maintenance(server)));
        if !stopped.is_empty() {
            context
                .confirm_action(&format!("Rebuild the data of servers {}, which are down", format_list(&stopped)))?;
        }
        let _spinner = start_spinner("returning the servers' roles");
        return Ok(pool.end_maintenance(servers, timeout).await?);
    };
    let spinner = start_spinner("moving the servers' roles");
    let window = pool.begin_maintenance(servers, duration, timeout).await?.maintenance.unwrap_or_default();
    drop(spinner);
    let remaining_time = format_remaining_time(window.remaining_seconds.unwrap_or(duration.as_secs()));
    print_line(format!(
        "servers {} can stop; the maintenance expires in {remaining_time}",
        format_list(&window.servers)
    ))
}
