//! Starts a cluster's servers, formats or extends its pool, and waits until every group serves.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;
use std::process::Child;
use std::time::Duration;

use epochstore_client::{Pool, SessionOptions};
use epochstore_protocol::{Error, NewServer, Result};
use epochstore_transport::PoolFile;
use tokio::time::{Instant, sleep};

use crate::LocalCluster;
use crate::files::{Manifest, SERVER_KEY_FILE_NAME, lock_directory};

const DEFAULT_START_TIMEOUT: Duration = Duration::from_secs(60);
/// The last connection attempt gets this long, so that it can report why it fails.
const ATTEMPT_TIMEOUT_MIN: Duration = Duration::from_secs(1);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(100);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// An error quotes this much of the end of a server's log.
const QUOTED_LOG_BYTES_MAX: u64 = 4096;
const QUOTED_LINE_COUNT_MAX: usize = 8;

/// The settings of one [`LocalCluster::start`].
#[derive(Clone, Debug)]
pub struct StartOptions {
    /// Indexes of servers that are not started.
    pub skipped_indexes: Vec<usize>,
    /// Upper bound of the wait for the pool to serve.
    pub timeout: Duration,
}

impl Default for StartOptions {
    fn default() -> Self {
        Self { skipped_indexes: Vec::new(), timeout: DEFAULT_START_TIMEOUT }
    }
}

struct SpawnedServer {
    index: usize,
    child: Child,
    /// The length of its log before it started.
    log_offset: u64,
}

impl LocalCluster {
    /// Starts the servers that are not running, and returns how many that were once they have joined the pool and
    /// every group serves. Paused servers stay paused.
    ///
    /// A server that exits meanwhile is reported with the end of its log. After an error the other servers keep
    /// running, unless the pool has never been formatted.
    pub fn start(&self, options: &StartOptions) -> Result<usize> {
        options.skipped_indexes.iter().try_for_each(|&index| self.get_address(index).map(drop))?;
        let _lock = lock_directory(&self.directory)?;
        let mut manifest = Manifest::load(&self.directory)?;
        if manifest.listed_server_count == 0 && !options.skipped_indexes.is_empty() {
            return Err(Error::InvalidArgument("no server can be skipped at the first start of a cluster".to_owned()));
        }
        let result = self.start_servers(&mut manifest, options);
        if result.is_err() && manifest.listed_server_count == 0 {
            self.stop()?;
        }
        result
    }

    fn start_servers(&self, manifest: &mut Manifest, options: &StartOptions) -> Result<usize> {
        let (mut spawned_servers, mut awaited_indexes) = (Vec::new(), Vec::new());
        for index in (0..self.get_server_count()).filter(|index| !options.skipped_indexes.contains(index)) {
            match self.find_process(index)? {
                Some(process) if process.is_paused() => continue,
                Some(_) => {}
                None => {
                    let log_offset = self.get_log_path(index).metadata().map_or(0, |metadata| metadata.len());
                    spawned_servers.push(SpawnedServer { index, child: self.spawn_server(index)?, log_offset });
                }
            }
            awaited_indexes.push(index);
        }
        run_on_new_runtime(async {
            tokio::select! {
                result = self.wait_for_pool(manifest, &awaited_indexes, options.timeout) => result,
                error = self.wait_for_first_exit(&mut spawned_servers) => Err(error),
            }
        })?;
        Ok(spawned_servers.len())
    }

    async fn wait_for_pool(&self, manifest: &mut Manifest, awaited_indexes: &[usize], timeout: Duration) -> Result<()> {
        let start_time = Instant::now();
        let get_remaining_time = || timeout.saturating_sub(start_time.elapsed());
        let server_key = PoolFile::load(&self.directory.join(SERVER_KEY_FILE_NAME))?.credential;
        let pool_file = PoolFile::add_public_key(&self.get_pool_path(), &server_key)?;
        if manifest.listed_server_count == 0 {
            Pool::format(pool_file.credential.clone(), self.list_new_servers(0)?, manifest.group_count, timeout)
                .await?;
            self.record_listed_servers(manifest)?;
        }
        let pool = match wait_for_connection(&pool_file, get_remaining_time()).await {
            // A pool from before disk format 3 has no register. A revoked credential cannot be registered.
            Err(Error::PermissionDenied(_)) => {
                let key_file = PoolFile { servers: pool_file.servers.clone(), credential: server_key };
                let pool = wait_for_connection(&key_file, get_remaining_time()).await?;
                pool.register_credential(&pool_file.credential, "").await?;
                wait_for_connection(&pool_file, get_remaining_time()).await?
            }
            result => result?,
        };
        if manifest.listed_server_count < self.get_server_count() {
            pool.extend(self.list_new_servers(manifest.listed_server_count)?).await?;
            self.record_listed_servers(manifest)?;
        }
        loop {
            // A count of `Up` servers would never be reached after a drain or an exclusion.
            let status = pool.wait_until_serving(0, get_remaining_time()).await?;
            let is_missing = |&&index: &&usize| {
                status.servers.get(index).is_none_or(|server| status.down_servers.contains(&server.id))
            };
            let Some(index) = awaited_indexes.iter().find(is_missing) else { return Ok(()) };
            if get_remaining_time().is_zero() {
                return Err(Error::Unavailable(format!(
                    "server {index} did not join the pool within timeout={timeout:?}; see {}",
                    self.get_log_path(*index).display()
                )));
            }
            sleep(STATUS_POLL_INTERVAL).await;
        }
    }

    fn list_new_servers(&self, first_index: usize) -> Result<Vec<NewServer>> {
        // Processes are killed one by one, so each is a fault domain of its own.
        let describe =
            |index| Ok(NewServer { address: self.get_address(index)?.to_string(), fault_domain: String::new() });
        (first_index..self.get_server_count()).map(describe).collect()
    }

    fn record_listed_servers(&self, manifest: &mut Manifest) -> Result<()> {
        manifest.listed_server_count = self.get_server_count();
        manifest.save(&self.directory)
    }

    async fn wait_for_first_exit(&self, servers: &mut [SpawnedServer]) -> Error {
        loop {
            sleep(EXIT_POLL_INTERVAL).await;
            for SpawnedServer { index, child, log_offset } in &mut *servers {
                if let Ok(Some(status)) = child.try_wait() {
                    let log_path = self.get_log_path(*index);
                    let lines = read_last_lines(&log_path, *log_offset).unwrap_or_else(|error| error.to_string());
                    let log_path = log_path.display();
                    return Error::Unavailable(format!(
                        "server {index} ended with {status}; {log_path} says:\n{lines}"
                    ));
                }
            }
        }
    }
}

/// Connects to a pool whose servers may still be starting. `timeout` applies only to that, and not to later calls.
pub async fn wait_for_connection(pool_file: &PoolFile, timeout: Duration) -> Result<Pool> {
    let start_time = Instant::now();
    loop {
        // Servers that wait for the pool service accept connections, so one attempt can take the session's timeout.
        let attempt_timeout = timeout.saturating_sub(start_time.elapsed()).max(ATTEMPT_TIMEOUT_MIN);
        let attempt =
            Pool::connect_with(pool_file.clone(), SessionOptions { is_connect_retried: false, ..Default::default() });
        let result = tokio::time::timeout(attempt_timeout, attempt).await.unwrap_or_else(|_| {
            Err(Error::Unavailable(format!("no server supplied the pool map within timeout={timeout:.1?}")).into())
        });
        match result.map_err(Error::from) {
            Err(Error::Unavailable(_)) if start_time.elapsed() < timeout => sleep(STATUS_POLL_INTERVAL).await,
            result => return result,
        }
    }
}

fn read_last_lines(path: &Path, offset: u64) -> std::io::Result<String> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    file.seek(SeekFrom::Start(offset.max(file.metadata()?.len().saturating_sub(QUOTED_LOG_BYTES_MAX))))?;
    file.read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    let lines: Vec<_> = text.lines().collect();
    Ok(lines[lines.len().saturating_sub(QUOTED_LINE_COUNT_MAX)..].join("\n"))
}

/// Uses a thread of its own, because the caller may be inside another runtime.
fn run_on_new_runtime(future: impl Future<Output = Result<()>> + Send) -> Result<()> {
    let run = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.map_err(|error| Error::Io(format!("cannot create a runtime: {error}")))?.block_on(future)
    };
    std::thread::scope(|scope| scope.spawn(run).join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
}
