//! Compares the index's memory estimate with the allocator's count. It replaces the allocator, so it is its own binary.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering};

use epochstore_index::{ArchiveCursor, GroupIndex, IndexUpdate};
use epochstore_protocol::*;

const CONTAINER: ContainerId = ContainerId(1);
const OBJECT: ObjectId = ObjectId(1);
const ITEM_COUNT: u32 = 10_000;

static ALLOCATED_BYTES: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

/// Returns the size of glibc's block for `layout`.
fn compute_block_bytes(layout: Layout) -> usize {
    (layout.size() + 8).next_multiple_of(16).max(32)
}

// SAFETY: every call is forwarded unchanged to the system allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.fetch_add(compute_block_bytes(layout), Ordering::Relaxed);
        // SAFETY: the caller upholds the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED_BYTES.fetch_sub(compute_block_bytes(layout), Ordering::Relaxed);
        // SAFETY: the caller upholds the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn build_region(chunk: u32, spans: &[(u32, u32)]) -> ChunkRegion {
    let bounds = ChunkBox(spans.iter().map(|&(start, length)| Span { start, length }).collect());
    ChunkRegion { chunk: chunk.into(), bounds }
}

fn build_update(stripes: Vec<NewStripe>, mutation: Mutation) -> IndexUpdate {
    IndexUpdate::new(CONTAINER, CommitPart { group: GroupId(0), stripes, writes: vec![vec![mutation]] }).unwrap()
}

fn build_write(sequence: u32, regions: impl IntoIterator<Item = ChunkRegion>) -> IndexUpdate {
    let id = StripeId { generation: Generation(1), client: 1, sequence };
    let receipts = (0..18).map(|server| ServerInstance { server: ServerId(server), incarnation: Incarnation(1) });
    let shape = StripeShape { payload_bytes: 1 << 20, data_count: 16, parity_count: 2 };
    let extents = regions.into_iter().map(|region| Extent::new(CONTAINER, OBJECT, region, id, 0)).collect();
    let mutation = Mutation::WriteExtents { object: OBJECT, validated_epoch: Epoch::ZERO, extents };
    build_update(vec![NewStripe { id, shape, receipts: receipts.collect() }], mutation)
}

fn build_put(key_number: u32, byte_count: usize) -> IndexUpdate {
    let key = ValueKey { object: OBJECT, dkey: vec![1].into(), akey: key_number.to_be_bytes().to_vec().into() };
    let value = Value { data: ValueData::Inline(vec![1; byte_count].into()), checksum: 0 };
    build_update(Vec::new(), Mutation::PutValue { key, value })
}

/// Returns an index with one archived checkpoint: `ITEM_COUNT` units of 100 streams, written within 15 s.
fn build_archived_checkpoint() -> GroupIndex {
    let (mut index, mut epoch) = (GroupIndex::default(), Epoch::ZERO);
    for number in 0..ITEM_COUNT {
        let (client, sequence) = (mix_bits((number % 100).into()), number / 100 * 7);
        let id = StripeId { generation: Generation(number * 15 / ITEM_COUNT), client, sequence };
        let make_receipt =
            |index| ServerInstance { server: ServerId((number + index) % 18), incarnation: Incarnation(1) };
        let stripe = NewStripe {
            id,
            shape: StripeShape { payload_bytes: 4 << 20, data_count: 16, parity_count: 2 },
            receipts: (0..18).map(make_receipt).collect(),
        };
        let key = ValueKey { object: OBJECT, dkey: vec![1; 5].into(), akey: encode(&(!client, sequence)).into() };
        let data = ValueData::Striped(vec![StripeSlice { stripe: id, range: Span::from_bounds(0, 4 << 20) }]);
        let value = Value { data, checksum: mix_bits(number.into()) as u32 };
        epoch = epoch.add_ticks(1500);
        index.apply_update(&build_update(vec![stripe], Mutation::PutValue { key, value }), epoch);
    }
    let retention = Retention { version: CatalogVersion(1), horizon: epoch.add_ticks(1), pins: vec![epoch] };
    index.apply_update(&build_update(Vec::new(), Mutation::PunchObject(OBJECT)), retention.horizon);
    while let Some(step) = index.plan_retention(CONTAINER, &retention, Redundancy::DEFAULT) {
        index.apply_retention(&step);
    }
    index.apply_archiving(&index.plan_archiving(CONTAINER, &mut ArchiveCursor::default()).unwrap());
    index
}

#[test]
fn the_estimate_is_close_to_the_allocated_bytes() {
    type BuildUpdate = fn(u32) -> IndexUpdate;
    let workloads: [(&str, BuildUpdate); 9] = [
        ("stripes", |number| build_write(number, [build_region(0, &[(2 * number, 1)])])),
        ("chunks", |number| build_write(number, [build_region(number, &[(0, 1)])])),
        ("overwrites", |number| build_write(number, [build_region(0, &[(0, 1)])])),
        ("scattered", |number| {
            build_write(number, (0..16).map(|index| build_region(0, &[(32 * number + 2 * index, 1)])))
        }),
        ("boxes", |number| {
            build_write(number, (0..16).map(|index| build_region(0, &[(number, 1), (2 * index, 1), (0, 8)])))
        }),
        ("small values", |number| build_put(number, 8)),
        ("large values", |number| build_put(number, 2000)),
        ("versions", |_| build_put(0, 8)),
        ("punches", |number| build_update(Vec::new(), Mutation::DestroyObject(ObjectId(number.into())))),
    ];
    let mut ratios = Vec::new();
    for (name, build_update) in workloads {
        for is_held in [false, true] {
            let (start_bytes, mut index) = (ALLOCATED_BYTES.load(Ordering::Relaxed), GroupIndex::default());
            for sequence in 0..ITEM_COUNT {
                let update = decode(&encode(&build_update(sequence))).unwrap();
                let epoch = Epoch::ZERO.add_ticks(sequence + 1);
                if is_held {
                    index.hold_intent(CommitId { generation: Generation(1), client: 1, sequence }, epoch, update);
                } else {
                    index.apply_update(&update, epoch);
                }
            }
            let allocated_bytes = ALLOCATED_BYTES.load(Ordering::Relaxed) - start_bytes;
            ratios.push((name, is_held, index.get_memory_bytes() as f64 / allocated_bytes as f64));
            index.delete_container(CONTAINER);
            assert_eq!(index.get_memory_bytes(), 0, "{name}");
        }
    }
    let (start_bytes, index) = (ALLOCATED_BYTES.load(Ordering::Relaxed), build_archived_checkpoint());
    let allocated_bytes = ALLOCATED_BYTES.load(Ordering::Relaxed) - start_bytes;
    assert!(allocated_bytes < 24 * ITEM_COUNT as usize, "{ITEM_COUNT} archived units take {allocated_bytes} bytes");
    let digest = compute_crc32c(&index.encode().into_bytes());
    assert_eq!((DISK_FORMAT_VERSION, digest), (7, 1320883915), "the encoding of an archive has changed");
    ratios.push(("archived units", false, index.get_memory_bytes() as f64 / allocated_bytes as f64));
    println!("{ratios:.2?}");
    assert!(ratios.iter().all(|(.., ratio)| (0.8..1.6).contains(ratio)));
}
