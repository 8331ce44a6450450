//! `epochstore mount`.

use std::path::PathBuf;

use anyhow::{Context as _, Result};
use epochstore_mount::{MountOptions, serve_mount};

use crate::context::Context;
use crate::signals::TerminationSignals;

#[derive(clap::Args)]
pub struct Arguments {
    /// The container
    container: String,
    /// An existing directory
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Serve this snapshot, read-only
    #[arg(long, value_name = "NAME")]
    snapshot: Option<String>,
    /// Admit other users, subject to the permission bits
    #[arg(long)]
    allow_other: bool,
}

pub async fn run_command(context: &Context, arguments: Arguments) -> Result<()> {
    let Arguments { container: name, directory, snapshot, allow_other } = arguments;
    let container = context.open_container(&name).await?;
    let mut signals = TerminationSignals::register_unless_ignored()?;
    let options = MountOptions { snapshot, allows_other_users: allow_other };
    let result = serve_mount(container, &directory, &options, signals.wait_for_signal()).await;
    result.with_context(|| format!("the FUSE mount of container {name:?} at {} failed", directory.display()))
}
