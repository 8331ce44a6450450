//! Starts, pauses, kills and stops the client processes, and collects their operations.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Seek, Write};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::NamedTempFile;

use crate::fault_kind::FaultKind;
use crate::fault_library::{FaultLibrary, verify_library_loaded};
use crate::history::{Fault, History, INSPECTOR_CLIENT, Operation, Outcome, Promise, Timestamp, Violation, read_clock};
use crate::worker::{Event, Job};

/// A client's pending calls must return within this time, which is several times the session's timeout.
const EXIT_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The client processes, by their numbers. Dropping this kills them.
pub(crate) struct Clients {
    binary: PathBuf,
    job: Job,
    running: BTreeMap<u32, Client>,
    /// The events of every client that was started.
    event_files: BTreeMap<u32, File>,
    faults: Vec<Fault>,
    fault_library: FaultLibrary,
}

struct Client {
    child: Child,
    pause_time: Option<Timestamp>,
    clock_offset_file: Arc<NamedTempFile>,
}

impl Clients {
    /// Starts `client_count` clients, each with `job` and a number of its own.
    pub(crate) fn start(binary: &Path, job: Job, client_count: usize) -> Result<Self> {
        let (running, event_files, faults) = Default::default();
        let fault_library = FaultLibrary::create()?;
        let mut clients = Self { binary: binary.to_owned(), job, running, event_files, faults, fault_library };
        (0..client_count).try_for_each(|_| clients.spawn_client(Arc::new(NamedTempFile::new()?)))?;
        Ok(clients)
    }

    /// Returns the clients that are not paused.
    pub(crate) fn list_active(&self) -> Vec<u32> {
        self.running.iter().filter(|(_, client)| client.pause_time.is_none()).map(|(number, _)| *number).collect()
    }

    /// Returns the size of a client's events so far.
    pub(crate) fn get_event_bytes(&self, number: u32) -> Result<u64> {
        Ok(self.event_files[&number].metadata()?.len())
    }

    /// Pauses all active clients but `spared_count`, and returns them.
    pub(crate) fn pause_clients(&mut self, spared_count: usize) -> Result<Vec<u32>> {
        let mut numbers = self.list_active();
        numbers.truncate(numbers.len().saturating_sub(spared_count));
        numbers.iter().try_for_each(|&number| self.pause_client(number))?;
        Ok(numbers)
    }

    /// `number` must be an active client.
    pub(crate) fn pause_client(&mut self, number: u32) -> Result<()> {
        let client = self.running.get_mut(&number).context("the client does not run")?;
        client.pause_time = Some(read_clock());
        client.send_signal(Signal::STOP)
    }

    /// Does nothing unless the client is paused.
    pub(crate) fn resume_client(&mut self, number: u32) -> Result<()> {
        let Some(start_time) = self.running.get_mut(&number).and_then(|client| client.pause_time.take()) else {
            return Ok(());
        };
        self.record_fault(FaultKind::PauseClient, number, start_time);
        self.running[&number].send_signal(Signal::CONT)
    }

    pub(crate) fn resume_clients(&mut self, numbers: Vec<u32>) -> Result<()> {
        numbers.into_iter().try_for_each(|number| self.resume_client(number))
    }

    pub(crate) fn resume_all(&mut self) -> Result<()> {
        self.resume_clients(self.running.keys().copied().collect())
    }

    /// Kills an active client, and starts a new one.
    pub(crate) fn replace_client(&mut self, number: u32) -> Result<()> {
        let start_time = read_clock();
        let clock_offset_file =
            self.running.remove(&number).context("the client does not run")?.clock_offset_file.clone();
        self.record_fault(FaultKind::KillClient, number, start_time);
        self.spawn_client(clock_offset_file)
    }

    /// Sets the wall clock of an active client ahead of the host's, or behind it.
    pub(crate) fn step_clock(&mut self, number: u32, offset_seconds: i64) -> Result<()> {
        let (client, start_time) = (self.running.get(&number).context("the client does not run")?, read_clock());
        // A process without events may not have loaded its libraries yet.
        if self.get_event_bytes(number)? > 0 {
            verify_library_loaded(client.child.id())?;
        }
        client.clock_offset_file.as_file().write_all_at(&offset_seconds.to_ne_bytes(), 0)?;
        self.record_fault(FaultKind::StepClientClock, number, start_time);
        Ok(())
    }

    fn record_fault(&mut self, kind: FaultKind, number: u32, start_time: Timestamp) {
        self.faults.push(Fault { kind, victims: vec![number as usize], start_time, end_time: read_clock() });
    }

    fn spawn_client(&mut self, clock_offset_file: Arc<NamedTempFile>) -> Result<()> {
        let number = INSPECTOR_CLIENT + 1 + self.event_files.len() as u32;
        let event_file = tempfile::tempfile().context("cannot create a temporary file")?;
        let mut command = Command::new(&self.binary);
        command.args(["check", "--worker"]).stdin(Stdio::piped()).stdout(event_file.try_clone()?);
        command.envs(self.fault_library.build_environment(clock_offset_file.path()));
        // A paused process in this one's group would get SIGHUP when the shell that started a background check exits.
        command.process_group(0);
        let child = command.spawn().with_context(|| format!("cannot run {}", self.binary.display()))?;
        let mut client = Client { child, pause_time: None, clock_offset_file };
        let job = serde_json::to_string(&Job { client: number, ..self.job.clone() })?;
        writeln!(client.child.stdin.as_mut().context("the client has no stdin")?, "{job}")?;
        self.running.insert(number, client);
        self.event_files.insert(number, event_file);
        Ok(())
    }

    /// Lets the clients finish their pending calls, and adds all operations and client faults to `history`.
    pub(crate) async fn finish(mut self, history: &mut History) -> Result<()> {
        self.resume_all()?;
        self.running.values_mut().for_each(|client| drop(client.child.stdin.take()));
        let deadline = Instant::now() + EXIT_TIMEOUT;
        for (number, mut client) in self.running {
            while client.child.try_wait()?.is_none() && Instant::now() < deadline {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            let description = match client.child.try_wait()? {
                Some(status) if status.success() => continue,
                Some(status) => format!("client {number} ended with {status}"),
                None => format!("a call of client {number} did not return within {EXIT_TIMEOUT:?}"),
            };
            history.findings.push(Violation { promise: Promise::Availability, description });
        }
        for file in self.event_files.into_values() {
            history.operations.extend(read_operations(file)?);
        }
        history.faults.extend(self.faults);
        Ok(())
    }
}

impl Client {
    fn send_signal(&self, signal: Signal) -> Result<()> {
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
