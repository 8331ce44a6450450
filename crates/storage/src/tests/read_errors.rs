//! Reads that fail although the stored bytes are intact.

use std::ops::Range;
use std::sync::Arc;

use epochstore_protocol::{Error, Result};
use pollster::block_on;
use rustix::io::Errno;

use super::damage::{FRAGMENT_BYTES, FRAGMENT_COUNT, REPLICA_SEED, create_populated_fixture};
use super::fixture::*;
use crate::disk::{Disk, FileId};
use crate::format::{BLOCK_BYTES, align_up};
use crate::{Target, Tuning};

const SEGMENT_BYTES: u64 = 2 * MIB as u64;

type ReadError = Option<(FileId, Range<u64>, Errno)>;

/// Opens the target without io_uring, whose reads the simulated disk does not see.
pub(super) fn open_with_error(fixture: &Fixture, read_error: ReadError) -> Result<Target> {
    let disk = Arc::new(Disk::open(&fixture.options.directory)?);
    disk.faults.simulation.lock().read_error = read_error;
    let tuning = Tuning { is_io_uring_enabled: false, ..fixture.tuning };
    Ok(Target::start(Arc::clone(&disk), &fixture.options, tuning).inspect_err(|_| disk.unlock())?.0)
}

pub(super) fn set_read_error(target: &Target, read_error: ReadError) {
    target.shared.disk.faults.simulation.lock().read_error = read_error;
}

fn get_block(offset: u64) -> Range<u64> {
    offset..offset + BLOCK_BYTES as u64
}

#[test]
fn a_read_error_fails_the_start_and_the_next_start_finds_everything() {
    let (fixture, expected) = create_populated_fixture(REPLICA_SEED);
    let head = FileId::Segment(fixture.list_segments().len() as u32 - 1);
    for (file, range, errno) in [
        (FileId::Superblock, 0..2 * BLOCK_BYTES as u64, Errno::IO),
        (FileId::Segment(0), get_block(0), Errno::IO),
        (FileId::Segment(0), 4 * BLOCK_BYTES as u64..MIB as u64, Errno::BADMSG),
        (FileId::Segment(1), get_block(SEGMENT_BYTES - BLOCK_BYTES as u64), Errno::UCLEAN),
        (head, get_block(0), Errno::NOMEM),
        (head, get_block(16 * BLOCK_BYTES as u64), Errno::IO),
    ] {
        let error = open_with_error(&fixture, Some((file, range, errno))).err();
        let ((Some(Error::Io(message)), false) | (Some(Error::Unavailable(message)), true)) =
            (&error, errno == Errno::NOMEM)
        else {
            panic!("unexpected {error:?} for errno={errno}");
        };
        assert!(message.contains(&file.get_name()), "{error:?}");
        let (target, replicas) = fixture.open_target();
        assert!(replicas == expected, "file={file:?}");
        verify_fragments(&target, 0..FRAGMENT_COUNT, FRAGMENT_BYTES);
    }
}

#[test]
fn compaction_keeps_an_unreadable_fragment_and_moves_all_others() {
    let fixture = Fixture::new();
    let target = open_with_error(&fixture, None).unwrap();
    store_fragments(&target, 0..2 * FRAGMENT_COUNT, FRAGMENT_BYTES);
    let locate_fragment = |number| {
        let inventory = target.shared.inventory.lock();
        inventory.fragments.get_copy(get_scope(number), get_copy(number, 0).fragment).unwrap().location
    };
    let (unreadable, neighbour, distant) = (locate_fragment(1), locate_fragment(2), locate_fragment(50));
    let block = get_block(align_up(unreadable.span.start as usize) as u64);
    set_read_error(&target, Some((FileId::Segment(unreadable.slot), block, Errno::IO)));
    let kept_numbers = [0, 1, 2, 50];
    let deleted_numbers = (0..2 * FRAGMENT_COUNT).filter(|number| !kept_numbers.contains(number));
    deleted_numbers.for_each(|number| delete_fragment(&target, number));

    wait_until(|| locate_fragment(2) != neighbour && locate_fragment(50) != distant);
    wait_until(|| target.shared.disk.faults.simulation.lock().failed_read_count > 4);
    assert!(matches!(read_fragment(&target, 1), Err(Error::Io(_))));
    assert_eq!(locate_fragment(1), unreadable);

    set_read_error(&target, None);
    wait_until(|| locate_fragment(1) != unreadable);
    verify_fragments(&target, kept_numbers.into_iter(), FRAGMENT_BYTES);
}

#[test]
fn scrub_reports_an_unreadable_replica_and_keeps_it() {
    let (fixture, expected) = create_populated_fixture(REPLICA_SEED);
    let target = open_with_error(&fixture, None).unwrap();
    set_read_error(&target, Some((FileId::Segment(0), 0..SEGMENT_BYTES, Errno::IO)));
    assert_eq!(block_on(target.verify_replicas()), [0, 1].map(get_replica_key));
    assert!(target.has_damaged_segments());

    set_read_error(&target, None);
    wait_until(|| !target.has_damaged_segments());
    drop(target);
    let (target, replicas) = fixture.open_target();
    assert!(replicas == expected);
    verify_fragments(&target, 0..FRAGMENT_COUNT, FRAGMENT_BYTES);
}
