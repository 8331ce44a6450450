//! The documented behaviour of each method on a healthy disk.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{ContainerId, Error, PoolId, ReplicaWrite, Span};
use futures::FutureExt;
use futures::future::join_all;
use pollster::block_on;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::fixture::*;
use crate::format::BLOCK_BYTES;
use crate::{Priority, ReadBytes, STORED_FRAGMENT_BYTES_MAX, Target, TargetOptions};

#[test]
fn concurrent_range_reads_match_with_and_without_io_uring() {
    let mut fixture = Fixture::new();
    let mut random = StdRng::seed_from_u64(1);
    let mut payloads: Vec<_> = (0..300).map(|_| generate_payload(&mut random, 512 << 10)).collect();
    payloads.push(generate_bytes(1, STORED_FRAGMENT_BYTES_MAX));
    let (target, _) = fixture.open_target();
    // Dropping the target completes the stores.
    (0..).zip(&payloads).for_each(|(number, bytes)| drop(start_store(&target, number, 1, bytes, Priority::Client)));
    drop(target);

    for is_io_uring_enabled in [true, false] {
        fixture.tuning.is_io_uring_enabled = is_io_uring_enabled;
        let (target, _) = fixture.open_target();
        assert_eq!(target.get_status().stored_bytes, payloads.iter().map(|bytes| bytes.len() as u64).sum::<u64>());
        block_on(join_all((0..2000).map(|_| {
            let number = random.random_range(0..payloads.len() as u32);
            let (target, payload) = (&target, &payloads[number as usize]);
            let mut bounds: Vec<u32> =
                (0..2 * random.random_range(0..4)).map(|_| random.random_range(0..=payload.len() as u32)).collect();
            bounds.sort();
            async move {
                let ranges: Vec<_> = bounds.chunks(2).map(|pair| Span::from_bounds(pair[0], pair[1])).collect();
                let pieces: Vec<_> =
                    bounds.chunks(2).map(|pair| &payload[pair[0] as usize..pair[1] as usize]).collect();
                let expected = if ranges.is_empty() { payload.to_vec() } else { pieces.concat() };
                let actual = target.read_fragment(get_scope(number), get_copy(number, 1).fragment, &ranges).await;
                assert!(actual.unwrap() == expected, "number={number} ranges={ranges:?}");
            }
        })));
    }
}

/// Sends the result of a submitted read, or the byte count of a refused one.
struct TestReceiver {
    has_memory: bool,
    sender: mpsc::Sender<Result<Result<Bytes, Error>, usize>>,
}

impl crate::ReadReceiver for TestReceiver {
    fn try_reserve_memory(&mut self, _: usize) -> bool {
        self.has_memory
    }

    fn handle_refusal(self, byte_count: usize) {
        self.sender.send(Err(byte_count)).unwrap();
    }

    fn handle_result(self, result: Result<ReadBytes, Error>) {
        self.sender.send(Ok(result.map(ReadBytes::into_bytes))).unwrap();
    }
}

#[test]
fn a_submitted_read_is_refused_without_memory_and_its_neighbours_are_served() {
    const LENGTH: usize = 100_000;
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    store_fragments(&target, 0..60, LENGTH);
    let submit = |number: u32, ranges: &[Span], has_memory| {
        let (sender, receiver) = mpsc::channel();
        let fragment = get_copy(number, 1).fragment;
        target.submit_read(get_scope(number), fragment, ranges, TestReceiver { has_memory, sender });
        receiver
    };
    let receivers: Vec<_> = (0..60).map(|number| submit(number, &[], number % 3 != 0)).collect();
    for (number, receiver) in (0..).zip(receivers) {
        let expected = if number % 3 == 0 { Err(LENGTH) } else { Ok(Ok(generate_bytes(number, LENGTH))) };
        assert!(receiver.recv_timeout(TIMEOUT).unwrap() == expected, "number={number}");
    }
    let distant_ranges = [Span { start: 0, length: 3 }, Span { start: 90_000, length: 4 }];
    assert_eq!(submit(0, &distant_ranges, true).recv_timeout(TIMEOUT), Ok(Err(7)));
    assert_eq!(submit(60, &[], true).recv_timeout(TIMEOUT), Ok(Ok(Err(Error::FragmentNotFound))));
}

#[test]
fn cached_reads_of_a_fragment_share_one_device_read_and_other_reads_bypass_the_cache() {
    const QUARTER_BYTES: u32 = 50_000;
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    let verify_quarters = |expected: &[u8]| {
        let receivers = [2, 0, 3, 1].map(|index| {
            let (sender, receiver) = mpsc::channel();
            let (fragment, range) =
                (get_copy(0, 1).fragment, Span { start: index * QUARTER_BYTES, length: QUARTER_BYTES });
            block_on(target.submit_cached_read(
                get_scope(0),
                fragment,
                range,
                0,
                TestReceiver { has_memory: true, sender },
            ));
            (range, receiver)
        });
        for (range, receiver) in receivers {
            let bytes = receiver.recv_timeout(TIMEOUT).unwrap().unwrap().unwrap();
            assert!(bytes == expected[range.start as usize..range.get_end() as usize], "{range:?}");
        }
    };
    // The second store replaces the fragment, as a repair does.
    for seed in 0..2 {
        let bytes = generate_bytes(seed, 4 * QUARTER_BYTES as usize);
        store_fragment(&target, 0, 1, &bytes).unwrap();
        let read_count = target.get_status().device_read_count;
        verify_quarters(&bytes);
        verify_quarters(&bytes);
        assert_eq!(target.get_status().device_read_count, read_count + 1);
        assert!(read_fragment(&target, 0).unwrap() == bytes);
        assert_eq!(target.get_status().device_read_count, read_count + 2);
    }
}

#[test]
fn a_read_wakes_the_reader_after_it_has_refused_all_requests() {
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    store_fragments(&target, 0..1, 100);
    let start_time = std::time::Instant::now();
    for _ in 0..100 {
        let (sender, receiver) = mpsc::channel();
        target.submit_read(get_scope(0), get_copy(0, 1).fragment, &[], TestReceiver { has_memory: false, sender });
        assert_eq!(receiver.recv_timeout(TIMEOUT), Ok(Err(100)));
        verify_fragments(&target, 0..1, 100);
        assert!(start_time.elapsed() < TIMEOUT, "reads wait for the reader's idle timeout");
    }
}

#[test]
fn invalid_requests_are_refused() {
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    for length in [0, STORED_FRAGMENT_BYTES_MAX + 1] {
        assert!(matches!(store_fragment(&target, 0, 1, &vec![0; length]), Err(Error::InvalidArgument(_))));
    }
    assert_eq!(read_fragment(&target, 0), Err(Error::FragmentNotFound));
    store_fragments(&target, 0..2, 100);
    let overlapping = [Span::from_bounds(0, 10), Span::from_bounds(9, 20)];
    for ranges in [&[Span::from_bounds(50, 101)][..], &[Span { start: 1, length: u32::MAX }], &overlapping] {
        let result = block_on(target.read_fragment(get_scope(0), get_copy(0, 1).fragment, ranges));
        assert!(matches!(result, Err(Error::InvalidArgument(_))), "ranges={ranges:?}");
    }
    assert!(!target.contains_fragment(get_scope(1), get_copy(0, 1).fragment));
}

#[test]
fn storing_again_replaces_the_bytes_and_keeps_the_highest_generation() {
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    store_fragment(&target, 0, 9, b"first").unwrap();
    store_fragments(&target, 1..9, MIB / 2);
    store_fragment(&target, 0, 5, b"second").unwrap();
    // This frees the segment with the record of generation 9.
    (1..9).for_each(|number| delete_fragment(&target, number));
    drop(target);

    let (target, _) = fixture.open_target();
    target.delete_copies(get_scope(0), &[get_copy(0, 8)]);
    assert_eq!(read_fragment(&target, 0).unwrap(), &b"second"[..]);
    target.delete_copies(get_scope(0), &[get_copy(0, 9)]);
    assert_eq!(read_fragment(&target, 0), Err(Error::FragmentNotFound));
}

#[test]
fn deleting_a_container_keeps_the_others() {
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    store_fragments(&target, 0..12, 10);
    target.delete_container(ContainerId(1));
    assert_eq!(target.list_scopes(), [get_scope(3), get_scope(1), get_scope(5)]);
    assert_eq!(target.list_copies(get_scope(1)), [get_copy(1, 1), get_copy(7, 1)]);
    assert_eq!((target.get_status().fragment_count, target.get_status().stored_bytes), (6, 60));
}

#[test]
fn large_and_numerous_replicas_are_recovered() {
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    // Their states make the segment header longer than recovery's first read.
    let writes = (2..1000).map(|number| (get_replica_key(number), ReplicaWrite::Checkpoint(Bytes::new().into())));
    target.write_replicas(writes.collect(), || ());
    let mut large = create_replica(&target, 0, generate_bytes(1, 30 * MIB));
    append_record(&target, &mut large, Bytes::new());
    append_record(&target, &mut large, generate_bytes(2, 3 * MIB));
    write_replica(&target, 1, ReplicaWrite::Append(generate_bytes(3, 10)));
    write_replica(&target, 2, ReplicaWrite::Remove);
    assert_eq!(block_on(target.verify_replicas()), []);
    drop(target);

    let (_, replicas) = fixture.open_target();
    assert!(replicas[0] == large);
    assert!(replicas[1..].iter().map(|replica| replica.key).eq((3..1000).map(get_replica_key)));
}

#[test]
fn a_small_commit_takes_one_sync_for_its_batch_one_for_the_watermark_and_no_read() {
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    let mut replica = create_replica(&target, 0, Bytes::new());
    let before = target.get_status();
    append_record(&target, &mut replica, generate_bytes(1, 300));
    let after = target.get_status();
    assert_eq!((after.sync_count - before.sync_count, after.device_read_bytes), (2, before.device_read_bytes));
}

#[test]
fn zeros_ahead_of_small_commits_at_most_double_the_writes_and_lose_no_record() {
    const COMMIT_COUNT: u64 = 90;
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    let mut replica = create_replica(&target, 0, Bytes::new());
    let before = target.get_status();
    (0..COMMIT_COUNT).for_each(|seed| append_record(&target, &mut replica, generate_bytes(seed, 300)));
    // Each commit also writes one block of the superblock.
    let block_count =
        (target.get_status().device_write_bytes - before.device_write_bytes) / BLOCK_BYTES as u64 - COMMIT_COUNT;
    assert!((COMMIT_COUNT * 3 / 2..=COMMIT_COUNT * 2).contains(&block_count), "block_count={block_count}");
    drop(target);
    assert!(fixture.open_target().1 == [replica]);
}

#[test]
fn a_stalled_disk_applies_backpressure_and_still_serves_reads() {
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    store_fragments(&target, 0..1, 100);
    target.set_stalled(true);
    let bytes = vec![1; MIB / 4];
    let try_store = |&number: &u32| {
        let store =
            target.store_fragment(get_scope(number), get_copy(number, 1), &bytes, Priority::Client, Result::unwrap);
        store.now_or_never().is_some()
    };
    let admitted_count = (1..1000).take_while(try_store).count();
    wait_until(|| target.get_stall_duration() > Duration::from_millis(20));
    verify_fragments(&target, 0..1, 100);
    target.set_stalled(false);
    assert!((1..=64).contains(&admitted_count), "admitted_count={admitted_count}");
    wait_until(|| target.get_status().fragment_count == 1 + admitted_count as u64);
    wait_until(|| target.get_stall_duration().is_zero());
}

#[test]
fn unsuitable_directories_are_refused() {
    let fixture = Fixture::new();
    let assert_refused = |options: TargetOptions, expected: &str| {
        let message = Target::open(options).err().unwrap().to_string();
        assert!(message.contains(expected), "{message}");
    };
    let options = || fixture.options.clone();
    let directory = &fixture.options.directory;
    for name in ["pool", "lost+found"] {
        fs::create_dir_all(directory.join(name)).unwrap();
    }
    fs::write(directory.join("notes.txt"), "text").unwrap();
    assert_refused(options(), "notes.txt");
    assert!(!fixture.get_superblock_path().exists());
    fs::remove_file(directory.join("notes.txt")).unwrap();

    let (target, _) = fixture.open_target();
    store_fragments(&target, 0..1, 10);
    assert_refused(options(), "in use");
    drop(target);
    assert_refused(TargetOptions { pool: PoolId(8), ..options() }, "belongs to pool");
    assert_refused(TargetOptions { capacity_bytes: Some(1000), ..options() }, "capacity_bytes=1000");
    let modes = ["", "superblock", "segment-00000000"]
        .map(|name| directory.join(name).metadata().unwrap().permissions().mode() & 0o777);
    assert_eq!(modes, [0o700, 0o600, 0o600]);

    fs::remove_file(fixture.get_superblock_path()).unwrap();
    assert_refused(TargetOptions { pool: PoolId(8), ..options() }, "belongs to pool");
    verify_fragments(&fixture.open_target().0, 0..1, 10);
}

#[test]
fn concurrent_fills_keep_their_bytes_and_a_failed_one_leaves_nothing() {
    const LENGTH: usize = 300_001;
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    let fill_fragment = |number: u32| {
        let (sender, receiver) = mpsc::channel();
        let expected = if number.is_multiple_of(2) { Ok(()) } else { Err(Error::Corrupt("damaged".into())) };
        let fill = |output: &mut [u8]| {
            output.copy_from_slice(&generate_bytes(number.into(), LENGTH));
            expected.clone().map(|()| epochstore_protocol::compute_crc32c(output))
        };
        let (scope, copy, on_durable) =
            (get_scope(number), get_copy(number, 1), move |result| drop(sender.send(result)));
        block_on(target.fill_fragment(scope, copy, LENGTH, Priority::Client, fill, on_durable));
        assert_eq!(receiver.recv_timeout(TIMEOUT), Ok(expected));
    };
    std::thread::scope(|scope| {
        for start in (0..160).step_by(20) {
            scope.spawn(move || (start..start + 20).for_each(fill_fragment));
        }
    });
    drop(target);
    let (target, _) = fixture.open_target();
    assert_eq!(target.get_status().fragment_count, 80);
    verify_fragments(&target, (0..160).step_by(2), LENGTH);
}

#[test]
fn reads_beyond_their_credit_complete_while_a_backlog_of_writes_is_stalled() {
    const LENGTH: usize = 250_000;
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    store_fragments(&target, 0..40, LENGTH);
    target.set_stalled(true);
    let start = |number: u32| start_store(&target, number, 1, &generate_bytes(number.into(), MIB), Priority::Client);
    let outcomes = Vec::from_iter((40..43).map(start));
    wait_until(|| !target.get_stall_duration().is_zero());
    verify_fragments(&target, 0..40, LENGTH);
    assert!(outcomes.iter().all(|outcome| outcome.try_recv().is_err()), "the writes were not stalled");
    target.set_stalled(false);
    outcomes.into_iter().for_each(|outcome| outcome.recv_timeout(TIMEOUT).unwrap().unwrap());
    verify_fragments(&target, 40..43, MIB);
}
