//! Fixed samples of the disk format, and fuzzing of its parsers behind valid checksums.

use std::fs;

use epochstore_protocol::{DISK_FORMAT_VERSION, PoolId, Span, compute_crc32c};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::fixture::*;
use crate::format::{
    BLOCK_BYTES, BatchDirectory, DataEntry, Entry, FRAME_HEADER_BYTES, Identity, LogPosition, Record, ReplicaState,
    SegmentHeader, Superblock, decode_summary, encode_summary,
};
use crate::scan::scan_segment;

const SALT: u64 = 0x0102_0304_0506_0708;
const IDENTITY: Identity = Identity { pool: PoolId(7), reserved: 1 << 16, directory_id: 5 };
const SUPERBLOCK: Superblock =
    Superblock { identity: IDENTITY, watermark: LogPosition { generation: 1, offset: 8192 }, owner: None };

/// Returns the frames of a segment with one batch, whose payloads are zeros.
fn create_frames() -> (SegmentHeader, BatchDirectory, Vec<DataEntry>) {
    let checksum = compute_crc32c(&[0; 10]);
    let mut state = ReplicaState::new(6);
    state.add_part(checksum, true);
    let fragment = Record::Fragment { scope: get_scope(1), copy: get_copy(1, 2) };
    let part = Record::ReplicaPart { lineage: 6, index: 0, ends_record: true };
    let data = [(fragment, 5000), (part, 5010)].map(|(record, start)| DataEntry {
        record,
        span: Span { start, length: 10 },
        checksum,
    });
    let states = [Entry::Replica(get_replica_key(1), Some(state)), Entry::Replica(get_replica_key(2), None)];
    let entries = vec![Entry::Replica(get_replica_key(2), Some(ReplicaState { lineage: 4, ..state }))];
    let header = SegmentHeader { identity: IDENTITY, generation: 1, salt: SALT, segment_bytes: 2 << 20, entries };
    let entries = data.map(Entry::Data).into_iter().chain(states).collect();
    (header, BatchDirectory { span: Span { start: 4096, length: 4096 }, entries }, data.to_vec())
}

/// Recomputes the checksum of the frame at the start of `bytes`, if its length is in range.
fn repair_checksum(bytes: &mut [u8]) {
    let body_bytes = u32::from_le_bytes(bytes[12..16].try_into().unwrap()) as usize;
    if let Some(checksum) = bytes.get(4..FRAME_HEADER_BYTES + body_bytes).map(compute_crc32c) {
        bytes[..4].copy_from_slice(&checksum.to_le_bytes());
    }
}

fn set_frame_version(frame: &mut [u8], version: u16) {
    frame[10..12].copy_from_slice(&version.to_le_bytes());
    repair_checksum(frame);
}

fn mutate_frame(frame: &[u8], random: &mut StdRng) -> Vec<u8> {
    let mut mutated = frame.to_vec();
    for _ in 0..random.random_range(0..4) {
        let start = random.random_range(10..frame.len().min(200));
        let end = (start + [1, 1, 4, 8][random.random_range(0..4)]).min(frame.len());
        mutated[start..end].fill([0, 1, 2, 3, 0x7f, 0xff, random.random()][random.random_range(0..7)]);
    }
    repair_checksum(&mut mutated);
    mutated
}

fn assemble_segment(header: &[u8], batch: &[u8], segment_bytes: usize) -> Vec<u8> {
    let mut segment = vec![0; segment_bytes];
    segment[..header.len()].copy_from_slice(header);
    segment[BLOCK_BYTES..][..batch.len()].copy_from_slice(batch);
    segment
}

#[test]
fn version_1_layouts_do_not_change() {
    let (header, batch, data) = create_frames();
    let mut frames = [SUPERBLOCK.encode(), header.encode(), batch.encode(SALT), encode_summary(SALT, &data)];
    set_frame_version(&mut frames[0], 1);
    let expected = [(64, 767_366_568), (104, 1_532_373_951), (192, 2_402_385_702), (4096, 747_096_846)];
    assert_eq!(frames.each_ref().map(|frame| (frame.len(), compute_crc32c(frame))), expected);
    assert_eq!(Superblock::decode(&frames[0]), Some(SUPERBLOCK));
    assert_eq!(decode_summary(&frames[3], &header), Some(data));
    assert_eq!(SegmentHeader::decode(&frames[1]), Some(header));
    let segment = assemble_segment(&frames[1], &frames[2], 2 * BLOCK_BYTES);
    assert_eq!(BatchDirectory::decode(&segment, BLOCK_BYTES, SALT), Some(batch));
    assert_eq!(BatchDirectory::decode(&segment, BLOCK_BYTES, SALT + 1), None, "another generation");
    assert_eq!(BatchDirectory::decode(&frames[2], 0, SALT), None, "another offset");
}

#[test]
fn a_later_format_version_is_refused() {
    let fixture = Fixture::new();
    let mut superblock = SUPERBLOCK.encode();
    set_frame_version(&mut superblock, DISK_FORMAT_VERSION + 1);
    fs::create_dir(&fixture.options.directory).unwrap();
    fs::write(fixture.get_superblock_path(), superblock).unwrap();
    let expected = format!("format version {}", DISK_FORMAT_VERSION + 1);
    assert!(fixture.try_open().err().unwrap().to_string().contains(&expected));
}

#[test]
fn opening_upgrades_both_superblock_copies() {
    let (header, batch, _) = create_frames();
    // A crash during the upgrade leaves different versions. `None` is a damaged copy.
    for versions in [[Some(1), Some(1)], [Some(2), Some(1)], [None, Some(1)], [Some(2), None]] {
        let fixture = Fixture::new();
        let mut copies = vec![0; 2 * BLOCK_BYTES];
        for (copy, version) in copies.chunks_mut(BLOCK_BYTES).zip(versions) {
            let Some(version) = version else { continue };
            let frame = SUPERBLOCK.encode();
            copy[..frame.len()].copy_from_slice(&frame);
            set_frame_version(copy, version);
        }
        fs::create_dir(&fixture.options.directory).unwrap();
        fs::write(fixture.get_superblock_path(), copies).unwrap();
        let segment = assemble_segment(&header.encode(), &batch.encode(SALT), header.segment_bytes as usize);
        fs::write(fixture.options.directory.join("segment-00000000"), segment).unwrap();

        let (_target, replicas) = fixture.open_target();
        assert_eq!(Vec::from_iter(replicas.iter().map(|replica| replica.key)), [get_replica_key(1)], "{versions:?}");
        let copies = fs::read(fixture.get_superblock_path()).unwrap();
        let actual = Vec::from_iter(copies.chunks(BLOCK_BYTES).map(Superblock::decode_version));
        assert_eq!(actual, [Some(DISK_FORMAT_VERSION); 2], "{versions:?}");
    }
}

#[test]
fn parsers_accept_only_entries_inside_the_segment() {
    let (header, batch, data) = create_frames();
    let frames = [header.encode(), batch.encode(SALT), encode_summary(SALT, &data), SUPERBLOCK.encode()];
    let mut random = StdRng::seed_from_u64(1);
    let mut accepted_count = 0;
    for _ in 0..get_seed_count(100) * 1000 {
        let [header, batch, summary, superblock] = frames.each_ref().map(|frame| mutate_frame(frame, &mut random));
        Superblock::decode(&superblock[..random.random_range(0..=superblock.len())]);
        let segment = assemble_segment(&header, &batch, 3 * BLOCK_BYTES);
        let segment = &segment[..random.random_range(0..=segment.len())];
        let Some(header) = SegmentHeader::decode(segment) else { continue };
        let scan = scan_segment(segment, &header, random.random_range(0..3) * BLOCK_BYTES as u32);
        for entry in scan.entries.into_iter().chain(decode_summary(&summary, &header).into_iter().flatten()) {
            assert!(entry.span.get_end() <= header.segment_bytes, "{entry:?}");
            accepted_count += 1;
        }
    }
    assert!(accepted_count > 1000, "accepted_count={accepted_count}");
}

#[test]
fn recovery_survives_well_formed_nonsense() {
    let (header, batch, _) = create_frames();
    let mut recovered_count = 0;
    for seed in 0..get_seed_count(100) {
        let mut random = StdRng::seed_from_u64(seed);
        let fixture = Fixture::new();
        fs::create_dir(&fixture.options.directory).unwrap();
        fs::write(fixture.get_superblock_path(), SUPERBLOCK.encode()).unwrap();
        for name in ["segment-00000000", "segment-00000001"] {
            let [header, batch] = [header.encode(), batch.encode(SALT)].map(|frame| mutate_frame(&frame, &mut random));
            let file = fs::File::create(fixture.options.directory.join(name)).unwrap();
            std::io::Write::write_all(&mut &file, &assemble_segment(&header, &batch, 2 * BLOCK_BYTES)).unwrap();
            file.set_len(2 << 20).unwrap();
        }
        let (target, replicas) = fixture.open_target();
        assert!(replicas.iter().all(|replica| replica.checkpoint == [0; 10][..]), "seed={seed}");
        recovered_count += replicas.len();
        store_fragments(&target, 0..2, 100);
        verify_fragments(&target, 0..2, 100);
    }
    assert!(recovered_count > 0);
}
