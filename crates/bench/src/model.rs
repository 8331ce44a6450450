//! The expected content of a container, and the verification of a phase against it.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochstore_client::Epoch;
use serde::{Deserialize, Serialize};

use crate::extent_map::ExtentMap;
use crate::payload::ReadDigest;
use crate::trace::{Access, Row, Trace};

/// Upper bound of the findings that are described. All are counted.
const FINDING_COUNT_MAX: usize = 10;

/// What a byte range of an array holds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Content {
    /// The payload sequence, from the position that is each offset plus `shift`, modulo 2^32.
    Payload { shift: u32 },
    /// Data that no completed replay recorded.
    Unknown,
}

/// The arrays of one state. States share the arrays that have not changed.
pub(crate) type State = BTreeMap<String, Arc<ExtentMap<Content>>>;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Model {
    pub(crate) latest: State,
    pub(crate) snapshots: BTreeMap<String, (Epoch, State)>,
}

/// A row that a worker has finished.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Completion<'a> {
    pub(crate) row: &'a Row,
    pub(crate) start_nanoseconds: u64,
    pub(crate) end_nanoseconds: u64,
    /// Zero for a read that found no array.
    pub(crate) epoch: Epoch,
    /// The payload position of a write, or the digest of a read.
    pub(crate) content: u64,
}

#[derive(Debug, Default)]
pub(crate) struct VerificationResult {
    pub(crate) verified_bytes: u64,
    pub(crate) mismatch_count: u64,
    /// Count of reads whose expected bytes are unknown.
    pub(crate) unverifiable_count: u64,
    /// Descriptions of the first mismatches and unverifiable reads.
    pub(crate) findings: Vec<String>,
}

impl VerificationResult {
    fn add_finding(&mut self, trace: &Trace, read: &Completion, finding: &str) {
        if self.findings.len() < FINDING_COUNT_MAX {
            let Completion { row, epoch, .. } = read;
            let (array, range) = (trace.array_names.get_name(row.array), row.get_range());
            self.findings.push(format!(
                "line {}: the read of {range:?} of array {array:?} at epoch {epoch} {finding}",
                row.line
            ));
        }
    }
}

/// Returns an array of which every byte is [`Content::Unknown`].
pub(crate) fn make_unknown_array() -> Arc<ExtentMap<Content>> {
    let mut extents = ExtentMap::default();
    extents.insert(0..u64::MAX, Content::Unknown);
    Arc::new(extents)
}

impl Model {
    /// Applies the writes of a phase in epoch order, and checks each read at its epoch.
    pub(crate) fn verify_phase(
        &mut self,
        trace: &Trace,
        completions: &mut [Completion],
        sequence: &[u8],
    ) -> VerificationResult {
        let mut result = VerificationResult::default();
        let stale_lines = find_stale_reads(completions);
        completions.sort_unstable_by_key(|completion| (completion.epoch, !completion.row.is_write()));
        for completion in &*completions {
            let Completion { row, content, .. } = *completion;
            let name = trace.array_names.get_name(row.array);
            let state = match row.get_access() {
                Access::Write => {
                    let shift = content.wrapping_sub(row.offset) as u32;
                    self.set_content(name, row, Content::Payload { shift });
                    continue;
                }
                Access::ReadLatest => Some(&self.latest),
                Access::ReadSnapshot(index) => {
                    self.snapshots.get(trace.snapshot_names.get_name(index)).map(|(_, state)| state)
                }
            };
            match state.and_then(|state| compute_digest(state.get(name).map(Arc::as_ref), row, sequence)) {
                None => {
                    result.unverifiable_count += 1;
                    result.add_finding(trace, completion, "cannot be verified: no completed replay wrote that data");
                }
                Some(expected) if expected != content => {
                    result.mismatch_count += 1;
                    result.add_finding(trace, completion, "returned wrong bytes");
                }
                Some(_) if stale_lines.binary_search(&row.line).is_ok() => {
                    result.mismatch_count += 1;
                    result.add_finding(trace, completion, "missed a write that was acknowledged before it started");
                }
                Some(_) => result.verified_bytes += u64::from(row.length),
            }
        }
        result
    }

    fn set_content(&mut self, array: &str, row: &Row, content: Content) {
        let extents = match self.latest.get_mut(array) {
            Some(extents) => extents,
            None => self.latest.entry(array.into()).or_default(),
        };
        Arc::make_mut(extents).insert(row.get_range(), content);
    }
}

/// Returns the digest that `row` must have read, unless it touches unknown content.
fn compute_digest(extents: Option<&ExtentMap<Content>>, row: &Row, sequence: &[u8]) -> Option<u64> {
    let mut digest = ReadDigest::new();
    for (range, content) in extents.iter().flat_map(|extents| extents.iter_overlaps(row.get_range())) {
        let Content::Payload { shift } = content else { return None };
        let position = shift.wrapping_add(range.start as u32) as usize;
        digest.add_bytes(
            range.start - row.offset,
            sequence.get(position..position + (range.end - range.start) as usize)?,
        );
    }
    Some(digest.finish(row.length.into()))
}

/// Returns, in ascending order, the lines of the latest reads whose epoch is below that of an overlapping write that
/// ended before they started. The bytes of such a read are right for its epoch, but the epoch is wrong.
fn find_stale_reads(completions: &mut [Completion]) -> Vec<u32> {
    if !completions.iter().any(|completion| completion.row.get_access() == Access::ReadLatest) {
        return Vec::new();
    }
    completions.sort_unstable_by_key(|completion| match completion.row.is_write() {
        true => (completion.end_nanoseconds, true),
        false => (completion.start_nanoseconds, false),
    });
    let mut acknowledged = BTreeMap::<u32, ExtentMap<Epoch>>::new();
    let mut stale_lines = Vec::new();
    for &Completion { row, epoch, .. } in &*completions {
        let epochs = acknowledged.entry(row.array).or_default();
        match row.get_access() {
            Access::Write => epochs.insert(row.get_range(), epoch),
            Access::ReadLatest if epochs.iter_overlaps(row.get_range()).any(|(_, written)| written > epoch) => {
                stale_lines.push(row.line);
            }
            Access::ReadLatest | Access::ReadSnapshot(_) => {}
        }
    }
    stale_lines.sort_unstable();
    stale_lines
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEQUENCE: &[u8] = b"ABCDabcd";

    /// "ABCD" is written at offset 0 and epoch 20, and "abcd" at offset 2 and epoch 10. Both end at time 5.
    fn verify_read(mut model: Model, start_nanoseconds: u64, epoch: u64, bytes: &[u8; 7]) -> VerificationResult {
        let text = "phase,rank,op,array,offset,length,snapshot\n0,0,write,a,0,4\n0,1,write,a,2,4\n0,2,read,a,0,7";
        let trace = Trace::parse(text.as_bytes()).unwrap();
        let mut digest = ReadDigest::new();
        digest.add_bytes(0, bytes);
        let outcomes = [(0, 5, 20, 0), (0, 5, 10, 4), (start_nanoseconds, 9, epoch, digest.finish(7))];
        let completions = trace.iter_rows().zip(outcomes).map(|(row, (start, end, epoch, content))| Completion {
            row,
            start_nanoseconds: start,
            end_nanoseconds: end,
            epoch: Epoch(epoch),
            content,
        });
        model.verify_phase(&trace, &mut Vec::from_iter(completions), SEQUENCE)
    }

    #[test]
    fn concurrent_read_must_return_exactly_the_writes_at_or_below_its_epoch() {
        let states = [(9, b"\0\0\0\0\0\0\0"), (10, b"\0\0abcd\0"), (20, b"ABCDcd\0")];
        for (epoch, expected) in states {
            for bytes in states.map(|(_, bytes)| bytes).into_iter().chain([b"ABabcd\0"]) {
                let result = verify_read(Model::default(), 1, epoch, bytes);
                let expected_counts = if bytes == expected { (7, 0) } else { (0, 1) };
                assert_eq!((result.verified_bytes, result.mismatch_count), expected_counts, "{epoch} {bytes:?}");
            }
        }
    }

    #[test]
    fn read_that_misses_an_acknowledged_write_is_a_mismatch() {
        let result = verify_read(Model::default(), 6, 10, b"\0\0abcd\0");
        assert_eq!(result.mismatch_count, 1);
        assert!(result.findings[0].starts_with("line 4") && result.findings[0].contains("missed a write"));
    }

    #[test]
    fn read_of_older_data_is_not_counted_as_verified() {
        let model = Model { latest: [("a".into(), make_unknown_array())].into(), ..Model::default() };
        let result = verify_read(model, 6, 20, b"ABCDcd\0");
        assert_eq!((result.verified_bytes, result.unverifiable_count), (0, 1));
    }
}
