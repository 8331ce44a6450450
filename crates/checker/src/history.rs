//! What the clients sent and received, and which faults were injected meanwhile. Its file format is JSON.

use std::fmt;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use epochstore_client::{Epoch, Error, ReadPosition};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::audit::AuditSummary;
use crate::dataset::Region;
use crate::fault_kind::FaultKind;

const FORMAT_VERSION: u32 = 1;
const SEQUENCE_BITS: u32 = 26;
/// The client number of the final reads.
pub(crate) const INSPECTOR_CLIENT: u32 = 0;
pub(crate) const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;

/// Nanoseconds of the monotonic clock, which all processes of a host share.
pub(crate) type Timestamp = u64;

pub(crate) fn read_clock() -> Timestamp {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * NANOSECONDS_PER_SECOND + time.tv_nsec as u64
}

/// A client number and a sequence number.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct OperationId(pub(crate) u64);

impl OperationId {
    /// Every id is below this.
    pub(crate) const LIMIT: u64 = 1 << 40;

    /// Returns `None` if either number is too large.
    pub(crate) fn new(client: u32, sequence: u32) -> Option<Self> {
        let id = u64::from(client) << SEQUENCE_BITS | u64::from(sequence);
        (sequence >> SEQUENCE_BITS == 0 && id < Self::LIMIT).then_some(Self(id))
    }

    pub(crate) fn get_sequence(self) -> u32 {
        (self.0 % (1 << SEQUENCE_BITS)) as u32
    }

    pub(crate) fn get_client(self) -> u32 {
        (self.0 >> SEQUENCE_BITS) as u32
    }
}

impl fmt::Debug for OperationId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "#{}", self.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Action {
    /// One atomic batch.
    Write(Vec<Region>),
    /// One atomic batch.
    Punch(Vec<Region>),
    Read(Region, ReadPosition),
    CreateSnapshot(String),
    DeleteSnapshot(String),
    ListSnapshots,
}

impl Action {
    /// Returns the regions that a write or a punch changes.
    pub(crate) fn get_updated_regions(&self) -> &[Region] {
        match self {
            Self::Write(regions) | Self::Punch(regions) => regions,
            _ => &[],
        }
    }
}

/// The origin of a cell that was read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Content {
    /// Never written, or punched.
    Empty,
    Write(OperationId),
    /// Bytes that no write stored at this position.
    Invalid,
}

/// A count of consecutive cells with one origin, in the row-major order of a region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Run(pub(crate) Content, pub(crate) u32);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// A write or a punch was acknowledged, or a snapshot was created.
    Committed(Epoch),
    Read(Epoch, Vec<Run>),
    Deleted,
    Listed(Vec<(String, Epoch)>),
    Failed(Error),
    /// The client was killed before the call returned.
    Interrupted,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Operation {
    pub(crate) id: OperationId,
    pub(crate) action: Action,
    pub(crate) outcome: Outcome,
    /// Taken before the call.
    pub(crate) start_time: Timestamp,
    /// Taken after the call returned. `Timestamp::MAX` if it never did.
    pub(crate) end_time: Timestamp,
}

impl Operation {
    pub(crate) fn get_committed_epoch(&self) -> Option<Epoch> {
        match self.outcome {
            Outcome::Committed(epoch) => Some(epoch),
            _ => None,
        }
    }

    /// Returns whether this is a write or a punch that may or may not have been applied.
    pub(crate) fn is_uncertain_update(&self) -> bool {
        matches!(self.outcome, Outcome::Interrupted | Outcome::Failed(Error::OutcomeUnknown(_)))
            && !self.action.get_updated_regions().is_empty()
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} of client {} ({:?}, ", self.id, self.id.get_client(), self.action)?;
        match &self.outcome {
            Outcome::Read(epoch, _) => write!(formatter, "answered at {epoch:?})"),
            outcome => write!(formatter, "{outcome:?})"),
        }
    }
}

/// A fault, from its injection until the victims were back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fault {
    pub(crate) kind: FaultKind,
    /// Server indexes or client numbers.
    pub(crate) victims: Vec<usize>,
    pub(crate) start_time: Timestamp,
    pub(crate) end_time: Timestamp,
}

impl Fault {
    pub(crate) fn overlaps(&self, operation: &Operation) -> bool {
        self.start_time <= operation.end_time && operation.start_time <= self.end_time
    }
}

/// A promise of `docs/use/guarantees.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// Acknowledged writes and snapshots survive the failures.
    P1,
    /// A snapshot holds exactly the writes at or below its epoch.
    P2,
    /// A latest read sees every acknowledged write, and a read at an epoch sees no later one.
    P3,
    /// Stale pool maps cause neither an error nor a misplaced fragment.
    P4,
    /// Wrong bytes are never returned.
    P5,
    /// No client waits for another, except for its job's ranks in a wait or a beginning during a shared commit.
    P6,
    /// A write is applied entirely or not at all, and at most once.
    I4,
    /// A read returns exactly the writes at or below its epoch.
    I5,
    /// Epochs agree with the real-time order.
    I6,
    /// Within its redundancy the pool keeps serving, and recovers without an operator.
    Availability,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// The evidence.
    pub description: String,
}

/// The record of one check.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    format_version: u32,
    pub(crate) seed: u64,
    pub(crate) container: String,
    /// Whether faults came from outside, so that they may have exceeded the redundancy or the clients' timeout.
    pub(crate) has_external_faults: bool,
    pub(crate) operations: Vec<Operation>,
    pub(crate) faults: Vec<Fault>,
    /// Violations that were observed directly while the clients ran.
    pub(crate) findings: Vec<Violation>,
    /// Those of the last inspection of the final state.
    #[serde(default)]
    pub(crate) final_findings: Vec<Violation>,
    pub(crate) audit: Option<AuditSummary>,
}

impl History {
    pub(crate) fn new(seed: u64, container: String, has_external_faults: bool) -> Self {
        let (operations, faults, findings, final_findings) = Default::default();
        let format_version = FORMAT_VERSION;
        Self {
            format_version,
            seed,
            container,
            has_external_faults,
            operations,
            faults,
            findings,
            final_findings,
            audit: None,
        }
    }

    /// Returns whether the client of `operation` was paused at some time during it.
    pub(crate) fn was_client_paused(&self, operation: &Operation) -> bool {
        self.faults.iter().any(|fault| {
            fault.kind == FaultKind::PauseClient
                && fault.victims == [operation.id.get_client() as usize]
                && fault.overlaps(operation)
        })
    }

    /// Returns whether `operation` is an update that got `NoSpace` while a fault had exhausted a resource.
    pub(crate) fn is_refusal_injected(&self, operation: &Operation) -> bool {
        matches!(operation.outcome, Outcome::Failed(Error::NoSpace(_)))
            && !operation.action.get_updated_regions().is_empty()
            && self.faults.iter().any(|fault| fault.kind.can_refuse_updates() && fault.overlaps(operation))
    }

    /// Writes the history to `path` durably.
    pub fn save(&self, path: &Path) -> Result<()> {
        let write_file = || -> Result<()> {
            let mut writer = BufWriter::new(File::create(path)?);
            serde_json::to_writer(&mut writer, self)?;
            writer.flush()?;
            Ok(writer.get_ref().sync_all()?)
        };
        write_file().with_context(|| format!("cannot write the history {}", path.display()))
    }

    /// Reads a file that [`History::save`] wrote.
    pub fn load(path: &Path) -> Result<Self> {
        let read_file = || -> Result<Self> {
            let history: Self = serde_json::from_slice(&std::fs::read(path)?)?;
            let version = history.format_version;
            ensure!(version == FORMAT_VERSION, "format_version={version} is not {FORMAT_VERSION}");
            history.operations.iter().try_for_each(validate_operation)?;
            Ok(history)
        };
        read_file().with_context(|| format!("cannot read the history {}", path.display()))
    }
}

fn validate_operation(operation: &Operation) -> Result<()> {
    let is_valid = match (&operation.action, &operation.outcome) {
        (Action::Read(region, _), _) if !region.is_valid() => false,
        (Action::Read(region, _), Outcome::Read(_, runs)) => {
            runs.iter().map(|run| run.1 as usize).sum::<usize>() == region.get_cell_count()
        }
        (action, _) => action.get_updated_regions().iter().all(Region::is_valid),
    };
    ensure!(is_valid, "operation {operation} has an invalid region or cell count");
    Ok(())
}
