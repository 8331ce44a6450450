//! `wait`: blocks until background work has caught up.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use epochstore_local_cluster::wait_for_connection;
use indicatif::{HumanDuration, ProgressBar};

use crate::context::Context;
use crate::output::start_spinner;
use crate::values::parse_duration;

/// A status request that is in progress when the timeout expires may finish, so `--timeout 0` checks once.
const LAST_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Arguments {
    /// Fail after this long
    #[arg(long, value_name = "SECONDS", value_parser = parse_duration, default_value = "24h")]
    timeout: Duration,
    /// First wait until no server is down and the pool service has all its voters, as after restarting a server
    #[arg(long)]
    all_up: bool,
}

pub async fn run_command(context: &Context, Arguments { timeout, all_up }: Arguments) -> Result<()> {
    let spinner = start_spinner("no status has arrived");
    match tokio::time::timeout(timeout + LAST_CHECK_TIMEOUT, wait_until_settled(context, timeout, all_up, &spinner))
        .await
    {
        Ok(result) => result,
        Err(_) => bail!("timeout={timeout:?} expired while {}", spinner.message()),
    }
}

async fn wait_until_settled(context: &Context, timeout: Duration, all_up: bool, spinner: &ProgressBar) -> Result<()> {
    let start_time = Instant::now();
    let pool = wait_for_connection(&context.load_pool_file()?, timeout).await?;
    if all_up {
        spinner.set_message("not all servers are up");
        pool.wait_until_all_up(timeout.saturating_sub(start_time.elapsed())).await?;
    }
    let wait = pool.wait_until_settled(timeout.saturating_sub(start_time.elapsed()), |status, obstacle| {
        let remaining_time =
            status.rebuild_seconds_remaining.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
        let suffix = remaining_time.map(|time| format!(", {} remaining", HumanDuration(time)));
        spinner.set_message(format!("{obstacle}{}", suffix.unwrap_or_default()));
    });
    Ok(wait.await.map(drop)?)
}
