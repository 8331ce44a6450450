//! `credential`: creation, registration, listing and revocation.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use epochstore_client::{CredentialId, Pool, PoolFile, SessionOptions};
use epochstore_protocol::{CredentialListing, CredentialRecord, Role, ServerId};

use crate::context::Context;
use crate::output::{format_unix_time, print_line, print_table};
use crate::values::parse_duration;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a pool file with a new credential, and print its id
    Create(CreateArguments),
    /// Make the servers accept an existing pool file, and add `public_key` to it if it has none
    Register {
        /// The pool file. If it is an administrator's, --pool must name the server key file
        file: PathBuf,
        /// Names the holder in `credential list` and in the audit records
        #[arg(long, value_name = "TEXT")]
        label: Option<String>,
    },
    /// List the credentials, oldest first
    List,
    /// Make every server refuse a credential, and all credentials derived from it
    Revoke {
        /// The id that `create` printed, or the credential's pool file
        #[arg(value_name = "ID|FILE")]
        credential: String,
        /// Ids of servers that do not run, and so need not confirm the revocation
        #[arg(long = "stopped", value_name = "ID,...", value_delimiter = ',')]
        stopped_servers: Vec<u32>,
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
    /// Names the holder in `credential list` and in the audit records
    #[arg(long, value_name = "TEXT")]
    label: Option<String>,
    /// The pool file to write, with mode 0600
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

pub async fn run_command(context: &Context, command: Command) -> Result<()> {
    match command {
        Command::Create(arguments) => create_credential(context, arguments).await,
        Command::Register { file, label } => register_credential(context, &file, &label.unwrap_or_default()).await,
        Command::List => print_credentials(context).await,
        Command::Revoke { credential, stopped_servers } => {
            let id = resolve_credential(context, &credential)?;
            let own_id = context.load_pool_file()?.credential.claims.id;
            ensure!(
                id != own_id,
                "credential {id} is the one in use; revoke it with another administrator's pool file"
            );
            let pool = context.connect_pool().await?;
            context.confirm_action(&format!("Revoke credential {id} permanently"))?;
            Ok(pool.revoke_credential_without(id, &Vec::from_iter(stopped_servers.into_iter().map(ServerId))).await?)
        }
    }
}

async fn create_credential(context: &Context, arguments: CreateArguments) -> Result<()> {
    ensure!(
        !PoolFile::has_administrator_rights(&arguments.output),
        "--output {} holds a server or administrator key, which would be lost; choose another file",
        arguments.output.display()
    );
    let issuer_file = if arguments.administrator { context.load_key_file()? } else { context.load_pool_file()? };
    let servers = issuer_file.servers.clone();
    let pool = Pool::connect_with(issuer_file, SessionOptions::default()).await?;
    let role = match &arguments.container {
        Some(name) if arguments.read_only => Role::ReadOnly(pool.open_container(name).await?.get_id()),
        Some(name) => Role::ReadWrite(pool.open_container(name).await?.get_id()),
        None => Role::Administrator,
    };
    let unix_time = pool.fetch_wall_time().await?;
    let expiry_unix_seconds = arguments.expires_in.map(|lifetime| (unix_time + lifetime).as_secs_f64().ceil() as u64);
    let credential = pool.create_credential(role, expiry_unix_seconds, &arguments.label.unwrap_or_default()).await?;
    let (id, pool_file) = (credential.claims.id, PoolFile { servers, credential });
    if let Err(error) = pool_file.save(&arguments.output) {
        // Nobody holds the credential, so a failed revocation only leaves it listed as valid.
        let _ = pool.revoke_credential(id).await;
        return Err(error.into());
    }
    print_line(id)
}

async fn register_credential(context: &Context, path: &Path, label: &str) -> Result<()> {
    let own_file = context.load_key_file()?;
    // This needs no server, so a registered file becomes usable even while the pool service is down.
    let credential = PoolFile::add_public_key(path, &own_file.credential)?.credential;
    let pool = Pool::connect_with(own_file, SessionOptions::default()).await?;
    let id = credential.claims.id;
    if let Role::ReadOnly(container) | Role::ReadWrite(container) = credential.claims.role {
        let record = pool.list_containers().await?.into_iter().find(|record| record.id == container);
        let record =
            record.with_context(|| format!("credential {id} is for container id {container}, which does not exist"))?;
        context.confirm_action(&format!("Give credential {id} access to container {:?}", record.name))?;
    }
    pool.register_credential(&credential, label).await?;
    print_line(id)
}

async fn print_credentials(context: &Context) -> Result<()> {
    let pool = context.connect_pool().await?;
    let CredentialListing { records, revoked } = pool.list_credentials().await?;
    // Listed second, so that a credential's container is absent only if it was deleted.
    let containers: BTreeMap<_, _> = pool.list_containers().await?.into_iter().map(|entry| (entry.id, entry)).collect();
    let expiries: BTreeMap<_, _> =
        records.iter().map(|record| (record.claims.id, record.claims.expiry_unix_seconds)).collect();
    let unix_time = pool.fetch_wall_time().await?;
    let format_row = |CredentialRecord { claims, issuer, label, creation_time }| {
        let (role, container) = match claims.role {
            Role::ReadOnly(id) => ("read-only", Some(containers.get(&id))),
            Role::ReadWrite(id) => ("read-write", Some(containers.get(&id))),
            Role::Administrator | Role::Server => ("administrator", None),
        };
        // A credential ends with its issuer.
        let mut chain = issuer.iter().chain([&claims.id]);
        let expiry_time = chain.clone().filter_map(|id| *expiries.get(id)?).min().map(Duration::from_secs);
        let state = match container {
            _ if chain.any(|id| revoked.contains(id)) => "revoked",
            _ if expiry_time.is_some_and(|time| time <= unix_time) => "expired",
            Some(None) => "container deleted",
            _ => "valid",
        };
        [
            Some(claims.id.to_string()),
            Some(state.to_owned()),
            Some(role.to_owned()),
            container.flatten().map(|record| record.name.clone()),
            Some(label).filter(|label| !label.is_empty()),
            issuer.map(|id| id.to_string()),
            Some(format_unix_time(creation_time)),
            expiry_time.map(format_unix_time),
        ]
    };
    let unregistered = revoked.iter().filter(|id| !expiries.contains_key(id));
    let rows =
        unregistered.map(|id| [Some(id.to_string()), Some("revoked".into()), None, None, None, None, None, None]);
    let rows = rows.chain(records.into_iter().map(format_row));
    let rows = rows.map(|row| row.map(|cell| cell.unwrap_or_else(|| "-".to_owned())));
    print_table(["ID", "STATE", "ROLE", "CONTAINER", "LABEL", "ISSUER", "CREATED", "EXPIRES"], rows.collect())
}

fn resolve_credential(context: &Context, text: &str) -> Result<CredentialId> {
    // Only a full-length id is accepted, because revoking an id that does not exist succeeds.
    if let Some(id) = u64::from_str_radix(text, 16).ok().map(CredentialId).filter(|id| id.to_string() == text) {
        return Ok(id);
    }
    let (path, expectation) = (Path::new(text), "expected a credential id of 16 hexadecimal digits, or a pool file");
    ensure!(path.exists(), "{expectation}, but {text} does not exist");
    let pool_file = PoolFile::load_with_public_key(path, &context.load_pool_file()?.credential);
    let claims = pool_file.context(expectation)?.credential.claims;
    ensure!(claims.role != Role::Server, "{text} holds the server key, which cannot be revoked");
    Ok(claims.id)
}
