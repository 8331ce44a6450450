//! `pool`: the creation of a pool on real hosts, and changes to its servers.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use epochstore_client::{Pool, ServerId, Weight};
use epochstore_local_cluster::{
    POOL_FILE_NAME, SERVER_KEY_FILE_NAME, add_seed_addresses, create_private_directory, write_key_files,
};
use epochstore_protocol::{PoolMap, Role, SERVER_COUNT_MIN};
use epochstore_server::{ServerConfig, check_directory_syntax};

use super::maintain;
use super::unreadable::{list_unreadable, scrub_pool};
use crate::context::Context;
use crate::output::{format_list, print_line, print_table, start_spinner};
use crate::server_list::{
    ServerList, ServerSpecification, check_ports, join_server_lists, load_server_list, validate_servers,
};
use crate::values::parse_duration;

/// The servers that `pool create` records for `pool format`, one per line.
const SERVER_LIST_FILE_NAME: &str = "servers.txt";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Generate the keys of a new pool, and a configuration file for each server
    Create {
        /// Where to write the files
        #[arg(long = "output", visible_alias = "dir", value_name = "DIR")]
        output_directory: PathBuf,
        /// A data directory on every server. Repeat it for each target
        #[arg(long = "data-dir", value_name = "DIR", default_value = "/var/lib/epochstore")]
        data_directories: Vec<PathBuf>,
        /// Serve Prometheus metrics, without authentication, on this port of each server's interface
        /// [default: a free loopback port]
        #[arg(long, value_name = "PORT")]
        metrics_port: Option<u16>,
        #[command(flatten)]
        servers: NewServers,
    },
    /// Initialize the pool on its running servers, and return once it serves
    Format {
        /// The list of servers [default: servers.txt beside the pool file]
        #[arg(long, value_name = "FILE")]
        servers_file: Option<PathBuf>,
        /// Count of redundancy groups, which is fixed afterwards [default: chosen from the server count]
        #[arg(long = "groups", value_name = "N")]
        group_count: Option<u16>,
        /// Fail if the pool does not serve after this long
        #[arg(long, value_name = "SECONDS", value_parser = parse_duration, default_value = "120")]
        timeout: Duration,
    },
    /// Add servers. Each takes its share of the data once it runs
    Extend {
        #[command(flatten)]
        servers: NewServers,
    },
    /// Move all data off servers, which keep serving it meanwhile. `wait` returns when they are empty
    Drain(ServerSelection),
    /// Remove servers at once, and rebuild their data from redundancy
    Exclude(ServerSelection),
    /// Return drained or excluded servers to the pool
    Reintegrate(ServerSelection),
    /// Set the share of the data and traffic that servers get. `wait` returns when they have it
    SetWeight {
        /// From 0.01 to 1000, relative to the other servers' weights. A new server has 1
        weight: Weight,
        #[command(flatten)]
        selection: ServerSelection,
    },
    /// Let a fault domain stop for a time, without a stall and without a rebuild. Returns once it can stop
    Maintain(maintain::Arguments),
    /// Verify everything that the servers store, and repair what is corrupt. Fails if data is unreadable
    Scrub,
    /// List the checkpoints, files and arrays that the pool knows to be unreadable, and fail if there are any
    ListUnreadable {
        /// The container to examine [default: all]
        container: Option<String>,
    },
    /// Restart a pool after most voters, or most index replicas of a group, have lost state for good
    ///
    /// It needs --pool server-key.toml. It is refused if a server shows that changes would be lost; see docs/operations/operations.md.
    Recover {
        /// Servers that will never return with their data. All others must be running
        #[arg(long = "lost", value_name = "HOST[:PORT]")]
        lost_servers: Vec<ServerList>,
        /// Continue with the state that the running servers have, and give up the acknowledged changes that it lacks
        #[arg(long = "accept-loss")]
        is_loss_accepted: bool,
    },
}

#[derive(clap::Args)]
pub struct NewServers {
    /// The servers, also as ranges such as `n[01-20]`. The default port is 7400, and the default fault domain is the host
    #[arg(required = true, value_name = "HOST[:PORT][@FAULT_DOMAIN]")]
    servers: Vec<ServerList>,
    /// Take a number up to 1024 after a host name for its port, not for the process count of an MPI host list
    #[arg(long = "allow-low-ports")]
    are_low_ports_allowed: bool,
}

impl NewServers {
    fn list_servers(self) -> Result<Vec<ServerSpecification>> {
        let servers = join_server_lists(self.servers);
        if !self.are_low_ports_allowed {
            check_ports(&servers)?;
        }
        Ok(servers)
    }
}

#[derive(clap::Args)]
pub struct ServerSelection {
    /// Server ids or addresses, as `status --servers` lists them
    #[arg(required_unless_present = "fault_domains", value_name = "SERVER", value_delimiter = ',')]
    servers: Vec<String>,
    /// All servers of this fault domain. Repeat it for each domain
    #[arg(long = "domain", value_name = "FAULT_DOMAIN")]
    fault_domains: Vec<String>,
}

pub async fn run_command(context: &Context, command: Command) -> Result<()> {
    match command {
        Command::Create { output_directory, data_directories, metrics_port, servers } => {
            create_pool_files(&output_directory, &data_directories, metrics_port, &servers.list_servers()?)
        }
        Command::Format { servers_file, group_count, timeout } => {
            let default_path = context.get_pool_path()?.with_file_name(SERVER_LIST_FILE_NAME);
            format_pool(context, &servers_file.unwrap_or(default_path), group_count, timeout).await
        }
        Command::Extend { servers } => {
            let servers = servers.list_servers()?;
            let pool = context.connect_pool().await?;
            let placement = pool.get_session().get_placement();
            validate_servers(
                &servers,
                placement.get_map().iter_servers().map(|(_, entry)| entry.fault_domain.as_str()),
            )?;
            pool.extend(servers.iter().map(ServerSpecification::to_new_server).collect()).await?;
            if let Err(error) =
                add_seed_addresses(context.get_pool_path()?, servers.iter().map(ServerSpecification::get_address))
            {
                eprintln!("warning: the pool is extended, but its pool file does not list the new servers: {error}");
            }
            Ok(())
        }
        Command::Drain(selection) => {
            let (pool, servers) = resolve_servers(context, selection).await?;
            context.confirm_action(&format!("Drain servers {}", format_list(&servers)))?;
            Ok(pool.drain_servers(servers).await?)
        }
        Command::Exclude(selection) => {
            let (pool, servers) = resolve_servers(context, selection).await?;
            context.confirm_action(&format!("Exclude servers {} and rebuild their data", format_list(&servers)))?;
            Ok(pool.exclude_servers(servers).await?)
        }
        Command::Reintegrate(selection) => {
            let (pool, servers) = resolve_servers(context, selection).await?;
            Ok(pool.reintegrate_servers(servers).await?)
        }
        Command::SetWeight { weight, selection } => {
            let (pool, servers) = resolve_servers(context, selection).await?;
            Ok(pool.set_weight(servers, weight).await?)
        }
        Command::Maintain(arguments) => maintain::run_command(context, arguments).await,
        Command::Recover { lost_servers, is_loss_accepted } => {
            recover_service(context, &join_server_lists(lost_servers), is_loss_accepted).await
        }
        Command::ListUnreadable { container } => {
            list_unreadable(&context.connect_pool().await?, container.as_deref()).await
        }
        Command::Scrub => scrub_pool(&context.connect_pool().await?).await,
    }
}

fn create_pool_files(
    directory: &Path,
    data_directories: &[PathBuf],
    metrics_port: Option<u16>,
    servers: &[ServerSpecification],
) -> Result<()> {
    ensure!(
        servers.len() >= SERVER_COUNT_MIN,
        "a pool needs at least {SERVER_COUNT_MIN} servers, got {}",
        servers.len()
    );
    validate_servers(servers, [])?;
    data_directories.iter().try_for_each(|path| check_directory_syntax(path))?;
    create_private_directory(directory)?;
    write_key_files(directory, servers.iter().map(ServerSpecification::get_address).collect())?;

    let mut rows = Vec::new();
    for (index, server) in servers.iter().enumerate() {
        // Servers on one host cannot share a directory.
        let is_host_shared = servers.iter().filter(|other| other.host == server.host).count() > 1;
        let resolve = |path: &PathBuf| if is_host_shared { path.join(server.port.to_string()) } else { path.clone() };
        let mut config = ServerConfig {
            listen: server.get_listen_address(),
            advertise: Some(server.get_address()),
            ..ServerConfig::new(SERVER_KEY_FILE_NAME.into(), data_directories.iter().map(resolve).collect())
        };
        if let Some(first_port) = metrics_port {
            // Servers on one host get consecutive ports.
            let offset = servers[..index].iter().filter(|other| other.host == server.host).count() as u16;
            config.metrics_listen = SocketAddr::new(config.listen.ip(), first_port.saturating_add(offset));
        }
        let path = directory.join(format!("server-{index}.toml"));
        config.save(&path)?;
        rows.push([server.get_address(), path.display().to_string()]);
    }
    let list: String =
        servers.iter().map(|server| format!("{}@{}\n", server.get_address(), server.fault_domain)).collect();
    let list_path = directory.join(SERVER_LIST_FILE_NAME);
    std::fs::write(&list_path, list).with_context(|| format!("cannot write {}", list_path.display()))?;
    print_table(["SERVER", "CONFIGURATION"], rows)?;
    eprintln!(
        "Copy {SERVER_KEY_FILE_NAME} and each server's configuration to one directory on its host, run \
         `epochstore-server --config FILE` there, and then run `epochstore pool format --pool {}`.",
        directory.join(POOL_FILE_NAME).display()
    );
    Ok(())
}

async fn format_pool(context: &Context, list_path: &Path, group_count: Option<u16>, timeout: Duration) -> Result<()> {
    let servers: Vec<_> = load_server_list(list_path)?.iter().map(ServerSpecification::to_new_server).collect();
    let (server_count, start_time) = (servers.len(), Instant::now());
    let spinner = start_spinner(format!("formatting a pool of {server_count} servers"));
    Pool::format(context.load_pool_file()?.credential, servers, group_count, timeout).await?;
    let pool = context.connect_pool().await?;
    let status = pool.wait_until_serving(server_count, timeout.saturating_sub(start_time.elapsed())).await?;
    drop(spinner);
    print_line(format!("pool {} serves with {server_count} servers and {} groups", status.pool_id, status.group_count))
}

async fn recover_service(
    context: &Context,
    lost_servers: &[ServerSpecification],
    is_loss_accepted: bool,
) -> Result<()> {
    let pool_file = context.load_key_file()?;
    let lost_addresses = lost_servers.iter().map(ServerSpecification::get_address).collect();
    if is_loss_accepted {
        context.confirm_action(
            "Give up the writes, checkpoints, containers and revocations that the running servers lack",
        )?;
    } else {
        context.confirm_action("Replace the pool service, and undo any change that only its lost voters recorded")?;
    }
    // The operator's next commands use this credential.
    let own_claims = context.load_related_files(&pool_file)?.into_iter().map(|file| file.credential.claims);
    let retained =
        Vec::from_iter(own_claims.filter(|claims| claims.role == Role::Administrator).take(1).map(|claims| claims.id));
    let unregistered = Pool::request_recovery(&pool_file, lost_addresses, is_loss_accepted, retained).await?;
    if !unregistered.is_empty() {
        print_line(
            "most servers have restarted or are lost, so a revocation may be lost; these credentials are refused until \
             `epochstore credential register FILE`:",
        )?;
        print_table(
            ["ID", "LABEL"],
            Vec::from_iter(unregistered.into_iter().map(|record| [record.claims.id.to_string(), record.label])),
        )?;
    }
    print_line(
        "the pool service continues from the longest surviving log; `epochstore wait` returns once the pool serves",
    )
}

async fn resolve_servers(context: &Context, selection: ServerSelection) -> Result<(Pool, Vec<ServerId>)> {
    let pool = context.connect_pool().await?;
    let placement = pool.get_session().get_placement();
    let map = placement.get_map();
    let resolve = |text: &String| {
        find_server(map, text)
            .with_context(|| format!("the pool has no server {text:?}; see `epochstore status --servers`"))
    };
    let mut servers: Vec<_> = selection.servers.iter().map(resolve).collect::<Result<_>>()?;
    for name in &selection.fault_domains {
        let members = list_domain_servers(map, name);
        ensure!(!members.is_empty(), "the pool has no fault domain {name:?}; see `epochstore status --servers`");
        servers.extend(members);
    }
    Ok((pool, servers))
}

/// Returns the server whose id or address is `text`.
pub(super) fn find_server(map: &PoolMap, text: &str) -> Option<ServerId> {
    let by_id = text.parse().ok().map(ServerId).filter(|&server| map.get_server(server).is_some());
    by_id.or_else(|| map.find_server(text).map(|(server, _)| server))
}

pub(super) fn list_domain_servers(map: &PoolMap, name: &str) -> Vec<ServerId> {
    let members = map.iter_servers().filter(|(_, entry)| !name.is_empty() && entry.fault_domain == name);
    members.map(|(server, _)| server).collect()
}
