//! Bit flips, zeroed blocks, truncation, and lost, old or swapped files.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc;

use bytes::Bytes;
use epochstore_protocol::{Error, MapVersion, RecoveredReplica, ReplicaWrite};
use pollster::block_on;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::fixture::*;
use crate::format::BLOCK_BYTES;
use crate::{DirectoryOwner, Priority, Target};

pub const FRAGMENT_COUNT: u32 = 100;
pub const FRAGMENT_BYTES: usize = 60_000;
/// Above the seeds of the fragments, so that no fragment starts with the bytes of a replica record.
pub const REPLICA_SEED: u64 = 1000;

/// Fills about four segments. Replica 0 is in all of them, 1 only in the first, and 2 only in the last.
fn populate_target(target: &Target, seed: u64) -> Vec<RecoveredReplica> {
    let mut replicas: Vec<_> =
        (0..2).map(|number| create_replica(target, number, generate_bytes(seed + u64::from(number), 9000))).collect();
    for first in (0..FRAGMENT_COUNT).step_by(10) {
        store_fragments(target, first..first + 10, FRAGMENT_BYTES);
        append_record(target, &mut replicas[0], generate_bytes(seed + u64::from(first) + 10, 50_000));
    }
    replicas.push(create_replica(target, 2, generate_bytes(seed + 2, 100)));
    replicas
}

pub fn create_populated_fixture(seed: u64) -> (Fixture, Vec<RecoveredReplica>) {
    let fixture = Fixture::new();
    let replicas = populate_target(&fixture.open_target().0, seed);
    (fixture, replicas)
}

fn copy_fixture(source: &Fixture) -> Fixture {
    let copy = Fixture::new();
    fs::create_dir(&copy.options.directory).unwrap();
    for path in source.list_segments().into_iter().chain([source.get_superblock_path()]) {
        fs::copy(&path, copy.options.directory.join(path.file_name().unwrap())).unwrap();
    }
    copy
}

fn overwrite_bytes(path: &Path, offset: usize, bytes: &[u8]) {
    OpenOptions::new().write(true).open(path).unwrap().write_all_at(bytes, offset as u64).unwrap();
}

/// Flips a bit in the last occurrence of `pattern`.
fn corrupt_pattern(fixture: &Fixture, pattern: &[u8]) {
    let find = |path: &Path| fs::read(path).unwrap().windows(pattern.len()).rposition(|window| window == pattern);
    let (offset, path) = fixture.list_segments().into_iter().rev().find_map(|path| Some((find(&path)?, path))).unwrap();
    overwrite_bytes(&path, offset, &[pattern[0] ^ 1]);
}

fn damage_file(path: &Path, foreign: &Fixture, random: &mut StdRng) {
    let Ok(contents) = fs::read(path) else { return };
    // Half of the offsets are in blocks that start with a frame.
    let frames: Vec<_> = (0..contents.len().saturating_sub(6))
        .step_by(BLOCK_BYTES)
        .filter(|&offset| &contents[offset + 4..offset + 6] == b"EP")
        .collect();
    let offset = match frames.choose(random).filter(|_| random.random()) {
        Some(frame) => (frame + random.random_range(0..100)).min(contents.len() - 1),
        None if contents.is_empty() => return,
        None => random.random_range(0..contents.len()),
    };
    let block_offset = offset - offset % BLOCK_BYTES;
    match random.random_range(0..8) {
        0..3 => overwrite_bytes(path, offset, &[contents[offset] ^ (1 << random.random_range(0..8))]),
        3 => overwrite_bytes(path, block_offset, &[0; BLOCK_BYTES]),
        4 => overwrite_bytes(path, block_offset, &vec![0; contents.len() - block_offset]),
        5 => fs::write(path, &contents[..offset]).unwrap(),
        6 => fs::remove_file(path).unwrap(),
        _ => drop(fs::copy(foreign.options.directory.join(path.file_name().unwrap()), path).unwrap()),
    }
}

#[test]
fn random_damage_never_shortens_a_replica_or_prevents_a_start() {
    let (original, expected) = create_populated_fixture(REPLICA_SEED);
    let (foreign, _) = create_populated_fixture(2 * REPLICA_SEED);
    let mut recovered_counts = [0; 4];
    for seed in 0..get_seed_count(50) {
        let mut random = StdRng::seed_from_u64(seed);
        let fixture = copy_fixture(&original);
        let segments = fixture.list_segments();
        // A foreign superblock with a foreign segment is a foreign directory, so only one kind of file is damaged.
        let is_superblock_damaged = random.random_bool(0.2);
        if is_superblock_damaged {
            damage_file(&fixture.get_superblock_path(), &foreign, &mut random);
        } else {
            for _ in 0..random.random_range(1..3) {
                damage_file(segments.choose(&mut random).unwrap(), &foreign, &mut random);
            }
        }

        let (target, mut replicas) = fixture.open_target();
        assert!(replicas.iter().all(|replica| expected.contains(replica)), "seed={seed}");
        recovered_counts[replicas.len()] += 1;
        for number in 0..FRAGMENT_COUNT {
            let result = read_fragment(&target, number);
            assert!(matches!(result, Ok(_) | Err(Error::FragmentNotFound)), "seed={seed}: {result:?}");
        }
        // What was dropped stays dropped, whether or not the target writes before the next start.
        if random.random() {
            store_fragments(&target, 0..40, FRAGMENT_BYTES);
            verify_fragments(&target, 0..40, FRAGMENT_BYTES);
            replicas.push(create_replica(&target, 3, generate_bytes(3, 10)));
        }
        drop(target);
        assert!(fixture.open_target().1 == replicas, "seed={seed}");
    }
    assert!(recovered_counts.iter().all(|&count| count > 0), "recovered_counts={recovered_counts:?}");
}

#[test]
fn damage_costs_only_what_it_touches() {
    let (original, expected) = create_populated_fixture(REPLICA_SEED);
    let check_damage = |damage: &dyn Fn(&Fixture), expected: &[RecoveredReplica]| {
        let fixture = copy_fixture(&original);
        damage(&fixture);
        let (target, replicas) = fixture.open_target();
        assert!(replicas == expected);
        verify_fragments(&target, 0..FRAGMENT_COUNT, FRAGMENT_BYTES);
    };
    check_damage(&|fixture| corrupt_pattern(fixture, &expected[0].records[3][..64]), &expected[1..]);
    // The watermark shows that the last batch was complete.
    check_damage(&|fixture| corrupt_pattern(fixture, &expected[2].checkpoint), &expected[..2]);
    check_damage(&|fixture| corrupt_pattern(fixture, b"EPSUMM"), &expected);
    check_damage(&|fixture| fs::write(fixture.get_superblock_path(), "damaged").unwrap(), &[]);
    let swap_files = |fixture: &Fixture| {
        let paths = fixture.list_segments();
        let (first, last) = (&paths[0], &paths[paths.len() - 1]);
        rustix::fs::renameat_with(rustix::fs::CWD, first, rustix::fs::CWD, last, rustix::fs::RenameFlags::EXCHANGE)
            .unwrap();
    };
    check_damage(&swap_files, &expected);
}

#[test]
fn an_old_copy_of_the_head_drops_the_replicas() {
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    let mut replica = create_replica(&target, 0, generate_bytes(0, 100));
    let head = fixture.list_segments().remove(0);
    let old_contents = fs::read(&head).unwrap();
    append_record(&target, &mut replica, generate_bytes(1, 100));
    drop(target);
    fs::write(head, old_contents).unwrap();
    assert_eq!(fixture.open_target().1, []);
}

#[test]
fn an_invalid_batch_before_a_valid_one_is_corruption_without_a_watermark() {
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    let old_superblock = fs::read(fixture.get_superblock_path()).unwrap();
    let mut damaged = create_replica(&target, 0, generate_bytes(0, 100));
    append_record(&target, &mut damaged, generate_bytes(1, 100));
    let intact = create_replica(&target, 1, generate_bytes(2, 100));
    drop(target);
    fs::write(fixture.get_superblock_path(), old_superblock).unwrap();
    // The header and each batch take one block.
    overwrite_bytes(&fixture.list_segments()[0], 2 * BLOCK_BYTES, &[0; BLOCK_BYTES]);
    assert_eq!(fixture.open_target().1, [intact]);
}

#[test]
fn scrub_finds_damaged_replicas_and_a_checkpoint_repairs_them() {
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    let mut replicas = populate_target(&target, REPLICA_SEED);
    let mut check_repair = |damaged_numbers: &[u16]| {
        let keys: Vec<_> = damaged_numbers.iter().copied().map(get_replica_key).collect();
        assert_eq!(block_on(target.verify_replicas()), keys);
        for &number in damaged_numbers {
            replicas[usize::from(number)] = create_replica(&target, number, generate_bytes(500, 100));
        }
        assert_eq!(block_on(target.verify_replicas()), []);
    };
    check_repair(&[]);
    corrupt_pattern(&fixture, &generate_bytes(REPLICA_SEED + 1, 64));
    check_repair(&[1]);
    drop(target);
    assert!(fixture.open_target().1 == replicas);
}

#[test]
fn a_replica_in_a_deleted_head_is_repaired_in_a_new_segment() {
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    create_replica(&target, 0, generate_bytes(0, 100));
    fs::remove_file(&fixture.list_segments()[0]).unwrap();
    assert_eq!(block_on(target.verify_replicas()), [get_replica_key(0)]);
    let repaired = create_replica(&target, 0, generate_bytes(1, 100));
    drop(target);
    assert_eq!(fixture.open_target().1, [repaired]);
}

#[test]
fn scrub_moves_the_records_behind_a_damaged_header() {
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    let replicas = populate_target(&target, REPLICA_SEED);
    let salt = target.shared.inventory.lock().segments.used[&1].salt;
    overwrite_bytes(&fixture.list_segments()[1], 0, &[0; BLOCK_BYTES]);
    assert_eq!(block_on(target.verify_replicas()), []);
    wait_until(|| target.shared.inventory.lock().segments.used.values().all(|segment| segment.salt != salt));
    drop(target);
    let (target, recovered) = fixture.open_target();
    assert!(recovered == replicas);
    verify_fragments(&target, 0..FRAGMENT_COUNT, FRAGMENT_BYTES);
}

#[test]
fn a_fragment_that_compaction_cannot_read_stays_listed_until_it_is_stored_again() {
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    store_fragments(&target, 0..FRAGMENT_COUNT, FRAGMENT_BYTES);
    fs::write(&fixture.list_segments()[0], "").unwrap();
    assert!(matches!(read_fragment(&target, 0), Err(Error::Corrupt(_))));
    (1..FRAGMENT_COUNT).for_each(|number| delete_fragment(&target, number));
    wait_until(|| target.get_status().used_bytes == 2 * MIB as u64);
    assert!(matches!(read_fragment(&target, 0), Err(Error::Corrupt(_))));
    assert!(target.get_lost_fragment_count() > 0 && !is_intact(&target, 0));

    start_store(&target, 0, 1, b"repaired", Priority::Maintenance).recv_timeout(TIMEOUT).unwrap().unwrap();
    assert_eq!(read_fragment(&target, 0), Ok(Bytes::from_static(b"repaired")));
    // The truncated file is reused.
    store_fragments(&target, 1..2 * FRAGMENT_COUNT, FRAGMENT_BYTES);
    verify_fragments(&target, 1..2 * FRAGMENT_COUNT, FRAGMENT_BYTES);
}

#[test]
fn the_superblock_of_another_target_costs_no_fragment() {
    let (fixture, other_fixture) = (Fixture::new(), Fixture::new());
    store_fragments(&fixture.open_target().0, 0..1, 10);
    drop(other_fixture.open_target());
    fs::rename(other_fixture.get_superblock_path(), fixture.get_superblock_path()).unwrap();
    let (target, _) = fixture.open_target();
    verify_fragments(&target, 0..1, 10);
    assert!(!target.was_directory_consistent());
}

#[test]
fn a_scrub_does_not_reuse_the_superblock_file_of_another_running_target() {
    let (fixture, other_fixture) = (Fixture::new(), Fixture::new());
    let ((target, _), (other, _)) = (fixture.open_target(), other_fixture.open_target());
    let replica = create_replica(&target, 0, generate_bytes(0, 100));
    fs::rename(other_fixture.get_superblock_path(), fixture.get_superblock_path()).unwrap();
    assert_eq!(block_on(target.verify_replicas()), []);
    drop(target);
    store_fragments(&other, 0..FRAGMENT_COUNT, FRAGMENT_BYTES);
    drop(other);
    assert_eq!(fixture.open_target().1, [replica]);
}

#[test]
fn the_directory_of_another_server_is_refused_unchanged_despite_one_damaged_file() {
    for damaged_name in ["spare", "superblock", "owner"] {
        let mut fixture = Fixture::new();
        let (target, owner) = (
            fixture.open_target().0,
            DirectoryOwner {
                pool_lineage: 3,
                map_version: MapVersion(4),
                map_branch: 5,
                ancestors: vec![(MapVersion(0), 5); 200],
                address: "a:1".into(),
            },
        );
        target.assign_owner(&owner);
        store_fragments(&target, 0..1, 10);
        drop(target);
        let directory = fixture.options.directory.clone();
        fs::write(directory.join(damaged_name), "damaged").unwrap();
        let read_files = || ["superblock", "owner", "segment-00000000"].map(|name| fs::read(directory.join(name)).ok());
        let expected_files = read_files();
        fixture.options.server_address = Some("b:1".into());
        let error = fixture.try_open().err().unwrap();
        assert!(error.to_string().contains("belongs to the server at a:1"), "{damaged_name}: {error}");
        assert!(read_files() == expected_files, "{damaged_name}");

        fixture.options.server_address = Some("a:1".into());
        let (target, _) = fixture.open_target();
        assert_eq!(target.get_owner(), Some(owner));
        assert!(target.was_directory_consistent());
        verify_fragments(&target, 0..1, 10);
    }
}

#[test]
fn a_directory_without_an_owner_is_unchanged_until_writes_are_enabled() {
    let mut fixture = Fixture::new();
    store_fragments(&fixture.open_target().0, 0..3, 10);
    fixture.options.server_address = Some("a:1".into());
    fs::write(fixture.options.directory.join("segment-00000077"), "invalid length").unwrap();
    let read_files = || {
        let paths = fs::read_dir(&fixture.options.directory).unwrap().map(|entry| entry.unwrap().path());
        std::collections::BTreeSet::from_iter(paths.map(|path| (path.clone(), fs::read(path).unwrap())))
    };
    let expected_files = read_files();

    let (target, _) = fixture.open_target();
    let (scope, (sender, receiver)) = (target.list_scopes()[0], mpsc::channel());
    let (copies, send_result) = (target.list_copies(scope), move |result| sender.send(result).unwrap());
    pollster::block_on(target.store_fragment(scope, copies[0], &[1], crate::Priority::Client, send_result));
    assert!(receiver.recv().unwrap().unwrap_err().to_string().contains("is unverified"));
    target.delete_copies(scope, &copies);
    target.delete_container(scope.container);
    verify_fragments(&target, 0..3, 10);
    pollster::block_on(target.record_damage(scope, copies[0].fragment)).unwrap();
    pollster::block_on(target.verify_replicas());
    drop(target);
    assert!(read_files() == expected_files);

    let (target, _) = fixture.open_target();
    target.enable_writes().unwrap();
    assert!(!fixture.options.directory.join("segment-00000077").exists());
    store_fragments(&target, 3..4, 10);
    verify_fragments(&target, 0..4, 10);
}

#[test]
fn damage_to_the_last_acknowledged_batch_drops_the_replica_instead_of_shortening_it() {
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    create_replica(&target, 0, generate_bytes(0, 100));
    let (record, path, (sender, receiver)) = (generate_bytes(1, 100), fixture.get_superblock_path(), mpsc::channel());
    let writes = vec![(get_replica_key(0), ReplicaWrite::Append(record.clone()))];
    target.write_replicas(writes, move || sender.send(fs::read(path).unwrap()).unwrap());
    let superblock_at_acknowledgment = receiver.recv_timeout(TIMEOUT).unwrap();
    drop(target);
    fs::write(fixture.get_superblock_path(), superblock_at_acknowledgment).unwrap();
    corrupt_pattern(&fixture, &record);
    assert_eq!(fixture.open_target().1, []);
}

#[test]
fn writes_survive_the_replacement_of_the_head_by_an_older_copy() {
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    let mut replica = create_replica(&target, 0, generate_bytes(0, 100));
    let (head, copy) = (fixture.list_segments().remove(0), fixture.options.directory.join("copy"));
    fs::copy(&head, &copy).unwrap();
    store_fragments(&target, 0..1, 100);
    fs::rename(copy, head).unwrap();
    append_record(&target, &mut replica, generate_bytes(1, 100));
    verify_fragments(&target, 0..1, 100);
    append_record(&target, &mut replica, generate_bytes(2, 100));
    drop(target);
    assert_eq!(fixture.open_target().1, [replica]);
}

fn is_intact(target: &Target, number: u32) -> bool {
    target.contains_intact_fragment(get_scope(number), get_copy(number, 0).fragment)
}

#[test]
fn recorded_damage_outlives_restarts_until_the_fragment_is_stored_again_or_deleted() {
    let fixture = Fixture::new();
    let list_damaged = |target: &Target| Vec::from_iter((0..200).filter(|&number| !is_intact(target, number)));
    let record_damage = |target: &Target, numbers: std::ops::Range<u32>| {
        numbers.for_each(|number| {
            block_on(target.record_damage(get_scope(number), get_copy(number, 0).fragment)).unwrap()
        });
    };
    let (target, _) = fixture.open_target();
    store_fragments(&target, 0..200, 10);
    record_damage(&target, 0..100);
    drop(target);

    let (target, _) = fixture.open_target();
    assert_eq!(list_damaged(&target), Vec::from_iter(0..100));
    verify_fragments(&target, 0..200, 10);
    store_fragments(&target, 0..50, 10);
    drop(target);
    record_damage(&fixture.open_target().0, 100..110);

    let (target, _) = fixture.open_target();
    assert_eq!(list_damaged(&target), Vec::from_iter(50..110));
    (50..110).for_each(|number| delete_fragment(&target, number));
    wait_until(|| !fixture.options.directory.join("damage").exists());
}
