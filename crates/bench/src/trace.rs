//! A trace in memory: compact rows, with names replaced by indexes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Result, bail};
use foldhash::HashMap;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// Upper bound of a row's length.
pub(crate) const ROW_BYTES_MAX: u64 = 64 << 20;

/// [`Row::source`] of a write.
const SOURCE_WRITE: u32 = u32::MAX;
/// [`Row::source`] of a read of the latest state.
const SOURCE_LATEST: u32 = u32::MAX - 1;

/// What a row does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    Write,
    ReadLatest,
    /// With an index into [`Trace::snapshot_names`].
    ReadSnapshot(u32),
}

/// One write or read. It is plain data, because workers read it from shared memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Row {
    pub(crate) offset: u64,
    pub(crate) length: u32,
    /// Index into [`Trace::array_names`].
    pub(crate) array: u32,
    /// Ranks are numbered densely, in order of appearance.
    pub(crate) rank: u32,
    /// The line in the trace file.
    pub(crate) line: u32,
    /// The encoded [`Access`].
    source: u32,
    padding: u32,
}

impl Row {
    pub(crate) fn get_access(&self) -> Access {
        match self.source {
            SOURCE_WRITE => Access::Write,
            SOURCE_LATEST => Access::ReadLatest,
            snapshot => Access::ReadSnapshot(snapshot),
        }
    }

    pub(crate) fn is_write(&self) -> bool {
        self.source == SOURCE_WRITE
    }

    pub(crate) fn get_range(&self) -> Range<u64> {
        self.offset..self.offset + u64::from(self.length)
    }

    pub(crate) fn overlaps(&self, other: &Self) -> bool {
        self.array == other.array && self.offset < other.get_range().end && other.offset < self.get_range().end
    }
}

/// An operation that the coordinator runs once all writes of its phase are acknowledged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Control {
    Snapshot(String),
    DeleteSnapshot(String),
    /// Consecutive `delete_array` rows.
    DeleteArrays(Vec<String>),
}

#[derive(Debug, Default)]
pub(crate) struct Phase {
    /// In file order.
    pub(crate) rows: Vec<Row>,
    /// In file order, each with its line.
    pub(crate) controls: Vec<(u32, Control)>,
}

/// Assigns dense indexes to names.
#[derive(Debug, Default)]
pub(crate) struct NameTable {
    pub(crate) names: Vec<String>,
    indexes: HashMap<String, u32>,
}

impl NameTable {
    pub(crate) fn intern_name(&mut self, name: &str) -> u32 {
        self.indexes.get(name).copied().unwrap_or_else(|| {
            let index = self.names.len() as u32;
            self.names.push(name.into());
            self.indexes.insert(name.into(), index);
            index
        })
    }

    pub(crate) fn get_name(&self, index: u32) -> &str {
        &self.names[index as usize]
    }
}

/// A workload: phases of writes and reads by many ranks, with snapshots and deletions between them.
#[derive(Debug, Default)]
pub struct Trace {
    pub(crate) phases: BTreeMap<u64, Phase>,
    pub(crate) array_names: NameTable,
    pub(crate) snapshot_names: NameTable,
    ranks: HashMap<u64, u32>,
}

impl Trace {
    /// Returns the count of distinct ranks that write or read.
    pub fn get_rank_count(&self) -> usize {
        self.ranks.len()
    }

    /// Appends a row, whose `range` has 1 to [`ROW_BYTES_MAX`] bytes.
    pub(crate) fn add_row(&mut self, line: u32, phase: u64, rank: u64, access: Access, array: &str, range: Range<u64>) {
        let next_rank = self.ranks.len() as u32;
        let row = Row {
            offset: range.start,
            length: (range.end - range.start) as u32,
            array: self.array_names.intern_name(array),
            rank: *self.ranks.entry(rank).or_insert(next_rank),
            line,
            source: match access {
                Access::Write => SOURCE_WRITE,
                Access::ReadLatest => SOURCE_LATEST,
                Access::ReadSnapshot(snapshot) => snapshot,
            },
            padding: 0,
        };
        self.phases.entry(phase).or_default().rows.push(row);
    }

    pub(crate) fn add_control(&mut self, line: u32, phase: u64, control: Control) {
        let controls = &mut self.phases.entry(phase).or_default().controls;
        match (controls.last_mut(), control) {
            (Some((_, Control::DeleteArrays(names))), Control::DeleteArrays(more_names)) => names.extend(more_names),
            // A collective call may be recorded once per rank.
            (Some((_, previous)), control) if *previous == control => {}
            (_, control) => controls.push((line, control)),
        }
    }

    pub(crate) fn iter_rows(&self) -> impl Iterator<Item = &Row> {
        self.phases.values().flat_map(|phase| &phase.rows)
    }

    /// Returns a checksum of the rows, by which hosts recognize that they have different traces.
    pub(crate) fn compute_digest(&self) -> u64 {
        let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc64Nvme);
        self.phases.values().for_each(|phase| digest.update(phase.rows.as_bytes()));
        digest.finalize()
    }

    /// Returns whether a replay changes the container.
    pub(crate) fn has_updates(&self) -> bool {
        self.phases.values().any(|phase| !phase.controls.is_empty() || phase.rows.iter().any(Row::is_write))
    }

    /// Checks that each snapshot exists where it is used, and only there, given the container's `snapshots`.
    pub(crate) fn check_snapshot_names<'a>(&'a self, mut snapshots: BTreeSet<&'a str>) -> Result<()> {
        let older_snapshots = snapshots.clone();
        for (number, phase) in &self.phases {
            for row in &phase.rows {
                if let Access::ReadSnapshot(index) = row.get_access()
                    && let name = self.snapshot_names.get_name(index)
                    && !snapshots.contains(name)
                {
                    bail!("line {}: snapshot {name:?} does not exist at the start of phase {number}", row.line);
                }
            }
            for (line, control) in &phase.controls {
                match control {
                    Control::Snapshot(name) if !snapshots.insert(name) => {
                        if older_snapshots.contains(name.as_str()) {
                            bail!(
                                "line {line}: the container already has a snapshot {name:?}; use another --container"
                            );
                        }
                        bail!("line {line}: snapshot {name:?} already exists");
                    }
                    Control::DeleteSnapshot(name) if !snapshots.remove(name.as_str()) => {
                        bail!("line {line}: snapshot {name:?} does not exist");
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }
}
