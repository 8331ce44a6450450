//! The command line that `epochstore-server` and `epochstore server` share.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use epochstore_protocol::{Error, Result};
use epochstore_transport::raise_open_file_limit;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;

use crate::config::{ServerConfig, check_directory_syntax, parse_size};
use crate::log_queue::LogQueue;
use crate::process::run_server;

/// How long an ending process waits for its standard error.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);

/// The flags of a server.
#[derive(clap::Args)]
pub struct ServerArguments {
    /// A TOML file with the settings. Flags override its values
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The pool file with the server credential
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// A data directory. Repeat it for each target
    #[arg(long = "directory", visible_alias = "dir", value_name = "DIR")]
    directories: Vec<PathBuf>,
    /// A data directory whose contents move to the others, so that its device can be removed
    #[arg(long = "draining-directory", value_name = "DIR")]
    draining_directories: Vec<PathBuf>,
    /// Declare that a data directory which names no owner is this server's, and admit writes to it without a proof
    #[arg(long = "adopt", value_name = "DIR")]
    adopted_directories: Vec<PathBuf>,
    /// The TCP and UDP address to bind [default: 127.0.0.1:7400]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The address under which the pool map lists this server [default: the value of --listen]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// Seed addresses besides those in the key file
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    seeds: Vec<String>,
    /// Bytes that each target may use [default: the file system's free space]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    capacity: Option<u64>,
    /// Bytes of index memory from which writes are refused [default: a sixth of the server's memory]
    #[arg(long, env = "EPOCHSTORE_INDEX_MEMORY", value_name = "SIZE", value_parser = parse_size)]
    index_memory: Option<u64>,
    /// The address of the Prometheus endpoint [default: a free loopback port]
    #[arg(long, value_name = "IP:PORT")]
    metrics_listen: Option<SocketAddr>,
    /// The format of the log on stderr
    #[arg(long, value_enum, env = "EPOCHSTORE_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
    /// Log levels, overall and per module
    #[arg(long, env = "EPOCHSTORE_LOG", value_name = "FILTER", default_value = "info,openraft=off")]
    log_level: Targets,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    /// One line of key=value fields per event
    Text,
    /// One JSON object per event
    Json,
}

/// Installs the process's logger, and runs a server. The caller then reports the result and exits.
///
/// A panic on any thread aborts the process: peers then treat it as a crash, rather than waiting for a task that no longer exists.
pub fn run_server_command(arguments: ServerArguments) -> Result<()> {
    raise_open_file_limit();
    let registry = tracing_subscriber::registry().with(arguments.log_level.clone());
    let queue = LogQueue::start(std::io::stderr());
    let queue = queue.map_err(|error| Error::Io(format!("cannot start the log thread: {error}")))?;
    let layer = tracing_subscriber::fmt::layer().with_ansi(false).with_writer(queue.clone());
    match arguments.log_format {
        LogFormat::Text => registry.with(layer).init(),
        LogFormat::Json => registry.with(layer.json().flatten_event(true)).init(),
    }
    let (report_panic, hook_queue) = (std::panic::take_hook(), queue.clone());
    std::panic::set_hook(Box::new(move |info| {
        prepare_exit(&hook_queue, || std::process::abort());
        report_panic(info);
        std::process::abort();
    }));
    let result = build_config(arguments).and_then(run_server);
    let exit_status = i32::from(result.is_err());
    prepare_exit(&queue, move || std::process::exit(exit_status));
    result
}

/// Flushes `queue`, and calls `end_process` if that or the caller's last message blocks.
fn prepare_exit(queue: &LogQueue, end_process: impl FnOnce() + Send + 'static) {
    let _ = std::thread::Builder::new().spawn(|| {
        std::thread::sleep(EXIT_TIMEOUT);
        end_process();
    });
    queue.flush_records(EXIT_TIMEOUT);
}

fn build_config(arguments: ServerArguments) -> Result<ServerConfig> {
    let mut config = match (&arguments.config, &arguments.key_file) {
        (Some(path), _) => ServerConfig::load(path)?,
        (None, Some(key_file)) => ServerConfig::new(key_file.clone(), Vec::new()),
        (None, None) => {
            return Err(Error::InvalidArgument("pass --config FILE, or --key-file FILE and --directory DIR".into()));
        }
    };
    if !arguments.directories.is_empty() {
        config.directories = arguments.directories;
    }
    if !arguments.draining_directories.is_empty() {
        config.draining_directories = arguments.draining_directories;
    }
    config.adopted_directories = arguments.adopted_directories;
    config.key_file = arguments.key_file.unwrap_or(config.key_file);
    config.listen = arguments.listen.unwrap_or(config.listen);
    config.advertise = arguments.advertise.or(config.advertise);
    config.seeds.extend(arguments.seeds);
    config.capacity = arguments.capacity.or(config.capacity);
    config.index_memory = arguments.index_memory.or(config.index_memory);
    config.metrics_listen = arguments.metrics_listen.unwrap_or(config.metrics_listen);
    config.directories.iter().try_for_each(|path| check_directory_syntax(path))?;
    Ok(config)
}
