//! A target whose device hangs or fails every read.

use std::fs;

use epochstore_protocol::Error;
use rustix::fs::{CWD, Mode, mkfifoat};
use rustix::io::Errno;

use super::fixture::*;
use super::read_errors::{open_with_error, set_read_error};
use crate::disk::FileId;
use crate::read_monitor::FAILED_READ_COUNT_MAX;
use crate::staging::STAGING_BYTES_MIN;
use crate::{Access, Priority};

#[test]
fn a_suspension_fails_the_stores_that_a_hung_write_holds_up() {
    let fixture = Fixture::new();
    let (target, bytes) = (fixture.open_target().0, generate_bytes(0, MIB));
    store_fragments(&target, 100..101, 1000);
    target.set_stalled(true);
    let start = |number| start_store(&target, number, 1, &bytes, Priority::Client);
    let mut outcomes: Vec<_> = (0..(STAGING_BYTES_MIN / MIB) as u32).map(start).collect();
    std::thread::scope(|scope| {
        let unstaged = scope.spawn(|| start(50));
        wait_until(|| target.get_longest_stall().as_millis() >= 20);
        target.set_access(Access::Suspended);
        outcomes.push(unstaged.join().unwrap());
    });
    let results = Vec::from_iter(outcomes.iter().map(|outcome| outcome.try_recv()));
    target.set_stalled(false);
    assert!(results.iter().all(|result| matches!(result, Ok(Err(Error::Unavailable(_))))), "{results:?}");
    assert!(matches!(read_fragment(&target, 100), Err(Error::Unavailable(_))));

    target.set_access(Access::Detached);
    assert_eq!((read_fragment(&target, 100), target.list_scopes()), (Err(Error::FragmentNotFound), Vec::new()));
    assert!(target.clone().include_detached_fragments().list_copies(get_scope(100)).contains(&get_copy(100, 1)));

    target.set_access(Access::Open);
    store_fragments(&target, 101..120, 1000);
    verify_fragments(&target, 100..120, 1000);
}

#[test]
fn a_suspension_fails_a_read_whose_thread_is_blocked() {
    let fixture = Fixture::new();
    let target = fixture.open_target().0;
    store_fragments(&target, 0..1, 1000);
    // Opening a FIFO blocks until it has a writer.
    let path = fixture.list_segments().remove(0);
    fs::remove_file(&path).unwrap();
    mkfifoat(CWD, &path, Mode::RUSR | Mode::WUSR).unwrap();
    std::thread::scope(|scope| {
        let read = scope.spawn(|| read_fragment(&target, 0));
        wait_until(|| target.shared.reader.get_stall_duration().as_millis() >= 20);
        target.set_access(Access::Suspended);
        assert!(matches!(read.join().unwrap(), Err(Error::Unavailable(_))));
    });
    let _writer = fs::File::options().read(true).write(true).open(&path).unwrap();
    wait_until(|| target.shared.reader.get_stall_duration().is_zero());
}

#[test]
fn only_consecutive_errors_at_many_locations_are_a_read_failure() {
    let (fixture, count) = (Fixture::new(), FAILED_READ_COUNT_MAX as u32);
    let target = open_with_error(&fixture, None).unwrap();
    store_fragments(&target, 0..count, 1000);
    let fail_reads = |numbers: Vec<u32>| {
        set_read_error(&target, Some((FileId::Segment(0), 0..2 * MIB as u64, Errno::IO)));
        numbers.into_iter().for_each(|number| assert!(read_fragment(&target, number).is_err()));
        set_read_error(&target, None);
        verify_fragments(&target, 0..1, 1000);
        target.get_read_failure()
    };
    assert_eq!(fail_reads((1..count).chain(1..count).collect()), None);
    assert_eq!(fail_reads(vec![0]), None);
    assert!(matches!(fail_reads((0..count).collect()), Some(Error::Io(_))));
    assert_eq!(target.probe_device(), Ok(()));
    set_read_error(&target, Some((FileId::Superblock, 0..4096, Errno::IO)));
    assert!(target.probe_device().is_err());
}

#[test]
fn a_probe_fails_while_the_blocks_of_a_read_failure_are_unreadable_and_one_block_is_no_failure() {
    let fixture = Fixture::new();
    let target = open_with_error(&fixture, None).unwrap();
    store_fragments(&target, 0..1000, 30);
    let read_all = || (0..1000).for_each(|number| drop(read_fragment(&target, number)));
    let last = target.shared.inventory.lock().fragments.get_copy(get_scope(900), get_copy(900, 0).fragment).unwrap();
    let block_start = u64::from(last.location.span.start) / 4096 * 4096;
    set_read_error(&target, Some((FileId::Segment(last.location.slot), block_start..block_start + 4096, Errno::IO)));
    read_all();
    assert_eq!((target.get_read_failure(), target.probe_device()), (None, Ok(())));
    set_read_error(&target, Some((FileId::Segment(0), 0..2 * MIB as u64, Errno::IO)));
    read_all();
    target.set_access(Access::Suspended);
    assert!(target.probe_device().is_err());
    set_read_error(&target, None);
    assert_eq!(target.probe_device(), Ok(()));
}

#[test]
fn a_small_range_of_bad_sectors_is_no_device_failure() {
    let (fixture, count) = (Fixture::new(), 1000);
    let target = open_with_error(&fixture, None).unwrap();
    store_fragments(&target, 0..count, 1500);
    for (bad_bytes, is_readable) in [(100 << 10, true), (MIB as u64, false)] {
        set_read_error(&target, Some((FileId::Segment(0), 400 << 10..(400 << 10) + bad_bytes, Errno::IO)));
        (0..count).for_each(|number| drop(read_fragment(&target, number)));
        assert!(target.get_read_failure().is_some());
        assert_eq!(target.probe_reads().is_ok(), is_readable);
        assert_eq!(target.recheck_read_failure().is_ok(), is_readable);
    }
}
