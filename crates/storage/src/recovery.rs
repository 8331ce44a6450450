//! Rebuilds the inventory from a directory.
//!
//! Only the newest segment is scanned. It yields the state of every replica, and so the parts that each must have. Older
//! segments contribute their summaries, so the work grows with the record count and not with the stored bytes. Damage
//! costs the records that it touches, and never the start. A failed read is no damage: it ends recovery, which has
//! discarded nothing on the disk by then. Recovery can be interrupted and repeated.

use std::collections::BTreeMap;
use std::mem;
use std::time::Instant;

use bytes::Bytes;
use epochstore_protocol::{
    Error, PoolId, RecoveredReplica, ReplicaKey, Result, Span, StripeScope, compute_crc32c, draw_random_id,
};
use foldhash::{HashMap, HashSet};

use crate::disk::{Disk, FileId, tolerate_damage};
use crate::format::{
    DataEntry, Identity, LogPosition, Record, ReplicaState, SegmentHeader, Superblock, decode_summary,
    get_summary_bytes, is_segment_size_valid,
};
use crate::fragment_page::StoredCopy;
use crate::inventory::Inventory;
use crate::log::{RecoveredLog, ResumableHead, write_summary};
use crate::options::TargetOptions;
use crate::owner::{has_expected_owner, read_owner_file, verify_owner};
use crate::read_only::WritePermission;
use crate::reader::{READ_BYTES_MAX, Reader};
use crate::scan::{SegmentScan, scan_segment};
use crate::segments::{FreeSegment, Location, SegmentPin};
use crate::superblock::{SuperblockFile, read_superblock};

/// The first read of a header or a summary. It holds 400 entries; longer ones take a second read.
const PROBE_BYTES: u32 = 16 << 10;
/// How many files are probed at once.
const PROBE_FILE_COUNT: usize = 64;
/// This many fragments of a scope enter the index at once, so that most pages are packed only once.
const LOADED_COPY_COUNT_MAX: usize = 1 << 15;

/// The result of recovery.
pub struct Recovered {
    pub inventory: Inventory,
    pub log: RecoveredLog,
    pub states: BTreeMap<ReplicaKey, ReplicaState>,
    pub replicas: Vec<RecoveredReplica>,
    /// Whether the directory had no file of another directory.
    pub was_consistent: bool,
    pub write_permission: WritePermission,
}

/// A segment file with a valid header.
struct Segment {
    pin: SegmentPin,
    file_bytes: u64,
    header: SegmentHeader,
}

impl Segment {
    fn is_complete(&self) -> bool {
        self.file_bytes >= self.header.segment_bytes.into()
    }
}

fn get_suffix(header: &SegmentHeader, bytes: u32) -> Span {
    Span::from_bounds(header.segment_bytes.saturating_sub(bytes), header.segment_bytes)
}

/// Returns the entries in a segment's summary, given the last bytes of the segment, or `None` if it is damaged.
async fn read_summary(
    reader: &Reader,
    pin: &SegmentPin,
    header: &SegmentHeader,
    probe: &[u8],
) -> Result<Option<Vec<DataEntry>>> {
    Ok(match get_summary_bytes(probe) {
        Some(bytes) if (probe.len() + 1..header.segment_bytes as usize).contains(&bytes) => {
            decode_summary(&read_long_span(reader, pin, get_suffix(header, bytes as u32)).await?, header)
        }
        _ => decode_summary(probe, header),
    })
}

/// Returns whether recovery would find the records of a sealed segment without a scan.
pub async fn has_valid_summary(reader: &Reader, pin: &SegmentPin, header: &SegmentHeader) -> Result<bool> {
    let probe = read_long_span(reader, pin, get_suffix(header, PROBE_BYTES)).await?;
    Ok(read_summary(reader, pin, header, &probe).await?.is_some())
}

/// Reads a span of any length. Pieces that the file lacks become zeros, which no checksum accepts.
async fn read_long_span(reader: &Reader, pin: &SegmentPin, span: Span) -> Result<Vec<u8>> {
    let starts = (span.start..span.get_end()).step_by(READ_BYTES_MAX as usize);
    let pieces: Vec<_> =
        starts.map(|start| Span { start, length: READ_BYTES_MAX.min(span.get_end() - start) }).collect();
    let results = reader.read_spans(pieces.iter().map(|&piece| (pin.clone(), piece))).await;
    let mut bytes = Vec::with_capacity(span.length as usize);
    for (piece, result) in pieces.iter().zip(results) {
        match tolerate_damage(result)? {
            Some(piece) => bytes.extend_from_slice(&piece),
            None => bytes.resize(bytes.len() + piece.length as usize, 0),
        }
    }
    Ok(bytes)
}

/// Reads the header of each file, given with its length.
pub async fn read_headers(reader: &Reader, files: &[(SegmentPin, u64)]) -> Vec<Result<Option<SegmentHeader>>> {
    let mut headers = Vec::with_capacity(files.len());
    for files in files.chunks(PROBE_FILE_COUNT) {
        let probes = files
            .iter()
            .map(|(pin, bytes)| (pin.clone(), Span::from_bounds(0, (*bytes).min(PROBE_BYTES.into()) as u32)));
        for ((pin, file_bytes), probe) in files.iter().zip(reader.read_spans(probes).await) {
            headers.push(read_header(reader, pin, *file_bytes, probe).await);
        }
    }
    headers
}

/// Returns a file's header, given the read of its first bytes, or `None` if it is damaged.
async fn read_header(
    reader: &Reader,
    pin: &SegmentPin,
    file_bytes: u64,
    probe: Result<Bytes>,
) -> Result<Option<SegmentHeader>> {
    let probe = tolerate_damage(probe)?.unwrap_or_default();
    Ok(match SegmentHeader::get_frame_bytes(&probe).and_then(|bytes| u32::try_from(bytes).ok()) {
        Some(bytes) if bytes > PROBE_BYTES && u64::from(bytes) <= file_bytes => {
            SegmentHeader::decode(&read_long_span(reader, pin, Span::from_bounds(0, bytes)).await?)
        }
        _ => SegmentHeader::decode(&probe),
    })
}

fn check_identity(identity: Identity, options: &TargetOptions) -> Result<()> {
    if identity.pool == options.pool {
        return Ok(());
    }
    let (directory, expected) = (options.directory.display(), options.pool);
    Err(Error::InvalidArgument(format!(
        "data directory {directory} belongs to pool {}, not to pool {expected}",
        identity.pool
    )))
}

/// Returns the identity that most segments have. Those of `pool` take precedence, and `stored` wins a tie, at zero too.
fn find_common_identity(headers: &[Option<SegmentHeader>], pool: PoolId, stored: Option<Identity>) -> Option<Identity> {
    let mut counts = BTreeMap::from_iter(stored.map(|identity| (identity, 0)));
    headers.iter().flatten().for_each(|header| *counts.entry(header.identity).or_default() += 1);
    let get_rank = |&(identity, count): &(Identity, usize)| (identity.pool == pool, count, Some(identity) == stored);
    counts.into_iter().max_by_key(get_rank).map(|(identity, _)| identity)
}

/// Returns the superblock of a directory that is new or has lost its own. It takes the identity of most of its segments.
/// Without the watermark nothing proves that the newest segment is the head, so the new one is beyond all segments.
fn create_superblock(
    options: &TargetOptions,
    headers: &[Option<SegmentHeader>],
    foreign_name: Option<String>,
) -> Result<Superblock> {
    let identity = match (find_common_identity(headers, options.pool, None), foreign_name) {
        // The caller refuses another pool's identity.
        (Some(identity), _) => identity,
        (None, Some(name)) => {
            return Err(Error::InvalidArgument(format!(
                "data directory {} is not empty and is not an epochstore directory: it contains {name:?}",
                options.directory.display()
            )));
        }
        (None, None) => Identity { pool: options.pool, reserved: 0, directory_id: draw_random_id()? },
    };
    let generation = headers.iter().flatten().map(|header| header.generation + 1).max().unwrap_or(0);
    Ok(Superblock { identity, watermark: LogPosition { generation, offset: 0 }, owner: None })
}

/// Formats or recovers the directory. A refused directory is left unchanged.
pub async fn recover_target(disk: &Disk, reader: &Reader, options: &TargetOptions) -> Result<Recovered> {
    let listing = disk.list_files()?;
    let files: Vec<_> = listing.segments.iter().map(|&(slot, bytes)| (SegmentPin::new(slot), bytes)).collect();
    let headers = read_headers(reader, &files).await.into_iter().collect::<Result<Vec<_>>>()?;
    let stored_superblock = read_superblock(disk, options.is_conversion_allowed)?;
    let owner_records = Vec::from_iter(stored_superblock.clone().into_iter().chain(read_owner_file(disk)?));
    // Another target's superblock among segments that disagree with it is a misplaced file, not a misplaced directory.
    let stored_superblock = stored_superblock
        .filter(|stored| find_common_identity(&headers, options.pool, Some(stored.identity)) == Some(stored.identity));
    let is_superblock_new = stored_superblock.is_none();
    let mut superblock =
        stored_superblock.map_or_else(|| create_superblock(options, &headers, listing.foreign_name), Ok)?;
    check_identity(superblock.identity, options)?;
    superblock.owner = verify_owner(&owner_records, superblock.identity, options)?;
    // A file that names this server suffices, even if misplaced segments have given the directory another identity.
    let is_unnamed = options.server_address.is_some() && !has_expected_owner(&owner_records, options);
    let write_permission = WritePermission::new(is_unnamed && headers.iter().any(Option::is_some));
    let (superblock_file, contents) = (SuperblockFile::open(disk, superblock.clone())?, superblock.clone());
    write_permission.write_or_defer(disk, move |disk| {
        SuperblockFile::create(disk, contents)?;
        disk.unshare_pool_files();
        if is_superblock_new { disk.claim_directory() } else { Ok(()) }
    })?;

    let was_consistent = headers.iter().flatten().all(|header| header.identity == superblock.identity)
        && owner_records.iter().all(|record| record.identity == superblock.identity);

    let mut recovery = Recovery {
        disk,
        reader,
        write_permission: &write_permission,
        inventory: Inventory::default(),
        parts: HashMap::default(),
        fragments: HashMap::default(),
        resumable_head: None,
    };
    let mut segments = Vec::new();
    for ((pin, file_bytes), header) in files.into_iter().zip(headers) {
        match header {
            Some(header) if header.identity == superblock.identity => {
                segments.push(Segment { pin, file_bytes, header })
            }
            header => recovery.add_unused_file(pin, file_bytes, header.is_some())?,
        }
    }
    segments.sort_by_key(|segment| segment.header.generation);
    let last_generation = segments.last().map_or(0, |head| head.header.generation);
    let last_segment = segments.last().map(|head| (head.pin.get_slot(), head.header.segment_bytes));
    let mut states = recovery.load_segments(&segments, superblock.watermark).await?;
    let replicas = recovery.load_replicas(&mut states).await?;

    let mut inventory = recovery.inventory;
    for segment in segments.iter().rev().skip(1) {
        inventory.segments.seal_segment(segment.pin.get_slot(), segment.header.segment_bytes);
    }
    let log = RecoveredLog {
        superblock: superblock_file,
        last_generation: last_generation.max(superblock.watermark.generation),
        last_segment,
        resumable_head: recovery.resumable_head,
        next_slot: listing.segments.iter().map(|&(slot, _)| slot.saturating_add(1)).max().unwrap_or(0),
    };
    Ok(Recovered { inventory, log, states, replicas, was_consistent, write_permission })
}

struct Recovery<'a> {
    disk: &'a Disk,
    reader: &'a Reader,
    write_permission: &'a WritePermission,
    inventory: Inventory,
    /// The slot and entry of the newest copy of each part of the live lineages, by lineage and index.
    parts: HashMap<(u64, u32), (u32, DataEntry)>,
    /// The fragments that are not in the inventory yet, in the order of the log.
    fragments: HashMap<StripeScope, Vec<StoredCopy>>,
    resumable_head: Option<ResumableHead>,
}

impl Recovery<'_> {
    /// Keeps a file without a header of this target for reuse, or deletes it if it has the wrong size.
    fn add_unused_file(&mut self, pin: SegmentPin, file_bytes: u64, is_foreign: bool) -> Result<()> {
        if is_foreign {
            let path = self.disk.path.join(FileId::Segment(pin.get_slot()).get_name());
            tracing::warn!(path = %path.display(), "ignoring the contents of a segment of another target");
        }
        if !is_segment_size_valid(file_bytes) {
            let id = FileId::Segment(pin.get_slot());
            return self.write_permission.write_or_defer(self.disk, move |disk| disk.remove_file(id));
        }
        // An invalid header may be a torn one or an erasure that is not durable, so it is erased again.
        let free = FreeSegment { pin, segment_bytes: file_bytes as u32, is_erased: false, freed_at: Instant::now() };
        self.inventory.segments.add_free(free);
        Ok(())
    }

    /// Loads the records of `segments`, oldest first so that the newest copy wins, and returns the replicas' states.
    async fn load_segments(
        &mut self,
        segments: &[Segment],
        watermark: LogPosition,
    ) -> Result<BTreeMap<ReplicaKey, ReplicaState>> {
        let Some((head, older_segments)) = segments.split_last() else { return Ok(BTreeMap::new()) };
        let is_watermark_in_head = watermark.generation == head.header.generation;
        let mut head_scan = self.scan_file(head, if is_watermark_in_head { watermark.offset } else { 0 }).await?;
        if watermark.generation > head.header.generation || (is_watermark_in_head && !head.is_complete()) {
            head_scan.record_loss();
        }
        if head_scan.is_corrupt {
            let directory = self.disk.path.display();
            tracing::warn!(%directory, "the end of the log is damaged; dropping the replicas that it may have changed");
        }
        let lineages: HashSet<u64> = head_scan.states.values().map(|state| state.lineage).collect();

        for segments in older_segments.chunks(PROBE_FILE_COUNT) {
            let probes = segments.iter().map(|segment| (segment.pin.clone(), get_suffix(&segment.header, PROBE_BYTES)));
            for (segment, probe) in segments.iter().zip(self.reader.read_spans(probes).await) {
                let probe = tolerate_damage(probe)?.unwrap_or_default();
                let entries = match read_summary(self.reader, &segment.pin, &segment.header, &probe).await? {
                    Some(entries) => entries,
                    None => self.scan_file(segment, 0).await?.entries,
                };
                self.add_segment(segment, &entries, &lineages);
            }
        }
        self.add_segment(head, &head_scan.entries, &lineages);
        for (scope, mut copies) in self.fragments.drain().filter(|(_, copies)| !copies.is_empty()) {
            self.inventory.add_fragments(scope, &mut copies);
        }
        #[cfg(feature = "discarding-device")]
        crate::discarded_checkpoints::load_fragments(&self.disk.path, head.pin.get_slot(), &mut self.inventory)?;
        let states = mem::take(&mut head_scan.states);
        if head.is_complete() && watermark.generation <= head.header.generation {
            let (slot, header) = (head.pin.get_slot(), head.header.clone());
            self.resumable_head = Some(ResumableHead { slot, header, scan: head_scan });
        }
        Ok(states)
    }

    /// Scans a segment, and makes what it found durable: a killed process may have written a batch but not synchronized
    /// it. The new summary spares the next recovery the scan.
    async fn scan_file(&self, segment: &Segment, durable_offset: u32) -> Result<SegmentScan> {
        let SegmentHeader { segment_bytes, salt, .. } = segment.header;
        let span = Span::from_bounds(0, segment.file_bytes.min(segment_bytes.into()) as u32);
        let scan =
            scan_segment(&read_long_span(self.reader, &segment.pin, span).await?, &segment.header, durable_offset);
        let (id, file_bytes) = (FileId::Segment(segment.pin.get_slot()), segment.file_bytes);
        let entries = segment.is_complete().then(|| scan.entries.clone());
        self.write_permission.write_or_defer(self.disk, move |disk| {
            let file = disk.open_for_writing(id, file_bytes)?;
            entries.map_or(Ok(()), |entries| write_summary(disk, &file, segment_bytes, salt, &entries))?;
            disk.sync_file(&file)
        })?;
        if self.write_permission.is_read_only() {
            self.disk.sync_file(&self.disk.open_for_reading(id)?)?;
        }
        Ok(scan)
    }

    fn add_segment(&mut self, segment: &Segment, entries: &[DataEntry], lineages: &HashSet<u64>) {
        let slot = segment.pin.get_slot();
        self.inventory.segments.add_segment(segment.pin.clone(), segment.header.segment_bytes, segment.header.salt);
        for entry in entries {
            match entry.record {
                Record::Fragment { scope, copy } => {
                    let copies = self.fragments.entry(scope).or_default();
                    copies.push(StoredCopy { id: copy, location: Location { slot, span: entry.span } });
                    if copies.len() == LOADED_COPY_COUNT_MAX {
                        self.inventory.add_fragments(scope, copies);
                        copies.clear();
                    }
                }
                Record::ReplicaPart { lineage, index, .. } if lineages.contains(&lineage) => {
                    self.parts.insert((lineage, index), (slot, *entry));
                }
                Record::ReplicaPart { .. } => {}
            }
        }
    }

    /// Returns the replicas whose parts are all intact, and removes the others from `states`.
    async fn load_replicas(
        &mut self,
        states: &mut BTreeMap<ReplicaKey, ReplicaState>,
    ) -> Result<Vec<RecoveredReplica>> {
        // All parts are read at once, because those of different replicas share batches and their reads merge.
        let parts: Vec<Vec<_>> = states
            .values()
            .map(|state| (0..state.part_count).map_while(|index| self.parts.remove(&(state.lineage, index))).collect())
            .collect();
        let spans =
            parts.iter().flatten().map(|(slot, entry)| (self.inventory.segments.pin_segment(*slot), entry.span));
        let mut results = self.reader.read_spans(spans).await.into_iter();

        let mut replicas = Vec::new();
        for ((key, state), parts) in mem::take(states).into_iter().zip(parts) {
            let payloads = results.by_ref().take(parts.len()).map(tolerate_damage).collect::<Result<Vec<_>>>()?;
            let Some(replica) = assemble_replica(key, state, &parts, payloads) else {
                tracing::warn!(directory = %self.disk.path.display(), ?key, "dropping a damaged replica");
                continue;
            };
            self.inventory.add_lineage(state.lineage, key);
            parts.iter().for_each(|(slot, entry)| self.inventory.add_record(*slot, entry));
            states.insert(key, state);
            replicas.push(replica);
        }
        Ok(replicas)
    }
}

/// Joins the parts into records, if they are exactly those that `expected` describes.
fn assemble_replica(
    key: ReplicaKey,
    expected: ReplicaState,
    parts: &[(u32, DataEntry)],
    payloads: Vec<Option<Bytes>>,
) -> Option<RecoveredReplica> {
    let mut state = ReplicaState::new(expected.lineage);
    let mut records = Vec::new();
    let mut pieces = Vec::new();
    for ((_, entry), payload) in parts.iter().zip(payloads) {
        let payload = payload?;
        let ends_record = matches!(entry.record, Record::ReplicaPart { ends_record: true, .. });
        state.add_part(compute_crc32c(&payload), ends_record);
        pieces.push(payload);
        if ends_record {
            records.push(if pieces.len() == 1 { pieces.pop()? } else { mem::take(&mut pieces).concat().into() });
        }
    }
    let mut records = records.into_iter();
    (state == expected).then_some(RecoveredReplica { key, checkpoint: records.next()?, records: records.collect() })
}
