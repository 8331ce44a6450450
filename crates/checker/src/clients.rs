//! Starts, signals and stops the client processes, and collects their operations.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Seek, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};

use crate::history::{History, INSPECTOR_CLIENT, Operation, Outcome, Promise, Timestamp, Violation};
use crate::worker::{Event, Job};

/// A client's pending calls must return within this time, which is several times the session's timeout.
const EXIT_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The running clients. Dropping this kills them.
pub(crate) struct Clients {
    binary: PathBuf,
    job: Job,
    running: Vec<Client>,
    /// The events of every client that was started.
    event_files: Vec<File>,
}

pub(crate) struct Client {
    pub(crate) number: u32,
    child: Child,
}

impl Clients {
    /// Starts `client_count` clients, each with `job` and a number of its own.
    pub(crate) fn start(binary: &Path, job: Job, client_count: usize) -> Result<Self> {
        let mut clients = Self { binary: binary.to_owned(), job, running: Vec::new(), event_files: Vec::new() };
        (0..client_count).try_for_each(|_| clients.spawn_client())?;
        Ok(clients)
    }

    pub(crate) fn list_running(&self) -> &[Client] {
        &self.running
    }

    /// Kills the client at `index` of [`Self::list_running`], and starts a new one.
    pub(crate) fn replace_client(&mut self, index: usize) -> Result<()> {
        self.running.swap_remove(index);
        self.spawn_client()
    }

    fn spawn_client(&mut self) -> Result<()> {
        let number = INSPECTOR_CLIENT + 1 + self.event_files.len() as u32;
        let event_file = tempfile::tempfile().context("cannot create a temporary file")?;
        let mut command = Command::new(&self.binary);
        command.args(["check", "--worker"]).stdin(Stdio::piped()).stdout(event_file.try_clone()?);
        let child = command.spawn().with_context(|| format!("cannot run {}", self.binary.display()))?;
        let mut client = Client { number, child };
        let job = serde_json::to_string(&Job { client: number, ..self.job.clone() })?;
        writeln!(client.child.stdin.as_mut().context("the client has no stdin")?, "{job}")?;
        self.running.push(client);
        self.event_files.push(event_file);
        Ok(())
    }

    /// Lets the clients finish their pending calls, and adds all operations to `history`.
    pub(crate) async fn finish(mut self, history: &mut History) -> Result<()> {
        self.running.iter_mut().for_each(|client| drop(client.child.stdin.take()));
        let deadline = Instant::now() + EXIT_TIMEOUT;
        for mut client in self.running.drain(..) {
            while client.child.try_wait()?.is_none() && Instant::now() < deadline {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            let description = match client.child.try_wait()? {
                Some(status) if status.success() => continue,
                Some(status) => format!("client {} ended with {status}", client.number),
                None => format!("a call of client {} did not return within {EXIT_TIMEOUT:?}", client.number),
            };
            history.findings.push(Violation { promise: Promise::Availability, description });
        }
        for file in self.event_files {
            history.operations.extend(read_operations(file)?);
        }
        Ok(())
    }
}

impl Client {
    pub(crate) fn send_signal(&self, signal: Signal) -> Result<()> {
        // The child has not been reaped, so its pid cannot have been reused.
        Ok(kill_process(Pid::from_child(&self.child), signal)?)
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        // An error means that the process has already been reaped.
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

fn read_operations(mut file: File) -> Result<impl Iterator<Item = Operation>> {
    file.rewind()?;
    let (mut reader, mut line, mut operations) = (BufReader::new(file), Vec::new(), BTreeMap::new());
    // The last line of a killed client can be incomplete.
    while reader.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
        match serde_json::from_slice(&line)? {
            Event::Start(id, start_time, action) => {
                let (outcome, end_time) = (Outcome::Interrupted, Timestamp::MAX);
                operations.insert(id, Operation { id, action, outcome, start_time, end_time });
            }
            Event::End(id, end_time, outcome) => {
                let operation = operations.get_mut(&id).with_context(|| format!("operation {id:?} has no start"))?;
                (operation.end_time, operation.outcome) = (end_time, outcome);
            }
        }
        line.clear();
    }
    Ok(operations.into_values())
}
