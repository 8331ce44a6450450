//! `credential`: creation and revocation.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context as _, Result, ensure};
use epochstore_client::{CredentialId, PoolFile};
use epochstore_protocol::Role;

use crate::context::Context;
use crate::output::print_line;
use crate::values::parse_duration;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a pool file with a new credential, and print its id
    Create(CreateArguments),
    /// Make every server refuse a credential, and all credentials derived from it
    Revoke {
        /// The id that `create` printed, or the credential's pool file
        #[arg(value_name = "ID|FILE")]
        credential: String,
    },
}

#[derive(clap::Args)]
pub struct CreateArguments {
    /// The only container that the credential can use
    #[arg(long, value_name = "NAME", required_unless_present = "administrator")]
    container: Option<String>,
    /// Allow only reads and expiring snapshots
    #[arg(long)]
    read_only: bool,
    /// Create an administrator credential. --pool must name the server key file
    #[arg(long, conflicts_with_all = ["container", "read_only"])]
    administrator: bool,
    /// The credential expires after this long, such as 30d [default: never]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    expires_in: Option<Duration>,
    /// The pool file to write, with mode 0600
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

pub async fn run_command(context: &Context, command: Command) -> Result<()> {
    match command {
        Command::Create(arguments) => create_credential(context, arguments).await,
        Command::Revoke { credential } => {
            let id = resolve_credential(&credential)?;
            let own_id = context.load_pool_file()?.credential.claims.id;
            ensure!(
                id != own_id,
                "credential {id} is the one in use; revoke it with another administrator's pool file"
            );
            let pool = context.connect_pool().await?;
            context.confirm_action(&format!("Revoke credential {id} permanently"))?;
            Ok(pool.revoke_credential(id).await?)
        }
    }
}

async fn create_credential(context: &Context, arguments: CreateArguments) -> Result<()> {
    if let Ok(existing) = PoolFile::load(&arguments.output) {
        ensure!(
            !matches!(existing.credential.claims.role, Role::Server | Role::Administrator),
            "--output {} holds a server or administrator key, which would be lost; choose another file",
            arguments.output.display()
        );
    }
    let PoolFile { servers, credential } = context.load_pool_file()?;
    let role = match &arguments.container {
        Some(name) if arguments.read_only => Role::ReadOnly(context.open_container(name).await?.get_id()),
        Some(name) => Role::ReadWrite(context.open_container(name).await?.get_id()),
        None => Role::Administrator,
    };
    let unix_time = SystemTime::now().duration_since(UNIX_EPOCH)?;
    let expiry_unix_seconds = arguments.expires_in.map(|lifetime| (unix_time + lifetime).as_secs_f64().ceil() as u64);
    let pool_file = PoolFile { servers, credential: credential.derive(role, expiry_unix_seconds)? };
    pool_file.save(&arguments.output)?;
    print_line(pool_file.credential.claims.id)
}

fn resolve_credential(text: &str) -> Result<CredentialId> {
    // Only a full-length id is accepted, because revoking an id that does not exist succeeds.
    if let Some(id) = u64::from_str_radix(text, 16).ok().map(CredentialId).filter(|id| id.to_string() == text) {
        return Ok(id);
    }
    let pool_file = PoolFile::load(Path::new(text));
    let claims =
        pool_file.context("expected a credential id of 16 hexadecimal digits, or a pool file")?.credential.claims;
    ensure!(claims.role != Role::Server, "{text} holds the server key, which cannot be revoked");
    Ok(claims.id)
}
