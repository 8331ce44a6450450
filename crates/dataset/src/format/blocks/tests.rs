use epochstore_client::Stream;
use epochstore_protocol::encode;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::format::{LAYOUT_VERSION, ManifestHead, StreamFormat};
use crate::record::encode_record;

const UNIT_BYTES: u64 = Stream::UNIT_BYTES.get_default() as u64;

/// Returns a unit of blocks with random stored lengths, between two raw groups.
fn draw_unit(rng: &mut StdRng, array_shape: [usize; 3]) -> Vec<BlockGroup> {
    let grid = BlockGrid::divide_array(array_shape, 4, 16 << 10);
    let stored_lengths = grid.iter_blocks().map(|block| rng.random_range(1..=block.get_byte_count() as u32)).collect();
    let raw_bytes = UNIT_BYTES - grid.get_byte_count() as u64;
    vec![BlockGroup::Raw(100), BlockGroup::Encoded { grid, stored_lengths }, BlockGroup::Raw(raw_bytes - 100)]
}

#[test]
fn a_point_of_a_long_stream_needs_a_small_root_and_one_page() {
    let mut rng = StdRng::seed_from_u64(1);
    let units = Vec::from_iter((0..750).map(|_| draw_unit(&mut rng, [100, 100, 100])));
    let (length, mut expected) = (750 * UNIT_BYTES, vec![0]);
    for groups in &units {
        expected.push(expected[expected.len() - 1] + groups.iter().map(BlockGroup::count_stored_bytes).sum::<u64>());
    }
    let (root, pages) = BlockIndex::build(units, UNIT_BYTES).unwrap();
    assert!(encode(&root).len() < 100, "{root:?}");
    for unit in 0..750 {
        let page = root.find_page(unit * UNIT_BYTES);
        let (offset, page_bytes) = root.locate_page(page).unwrap();
        assert!(page_bytes < 20 << 10, "page {page} has {page_bytes} bytes");
        let bytes = &pages[offset as usize..][..page_bytes as usize];
        let page = IndexPage::decode(bytes, root.get_page_addresses(page, length), expected[750]).unwrap();
        assert_eq!(page.locate_unit(unit * UNIT_BYTES), Ok(expected[unit as usize]));
    }
}

#[test]
fn raw_streams_have_no_index_and_nearly_raw_ones_no_stored_page() {
    let list_raw_units = || Vec::from_iter((0..750).map(|_| vec![BlockGroup::Raw(UNIT_BYTES)]));
    assert_eq!(BlockIndex::build(list_raw_units(), UNIT_BYTES), None);
    let mut units = list_raw_units();
    units[300] = draw_unit(&mut StdRng::seed_from_u64(2), [1, 1, 9000]);
    assert!(matches!(BlockIndex::build(units, UNIT_BYTES), Some((BlockIndex::Inline(_), pages)) if pages.is_empty()));
}

#[test]
fn a_damaged_page_is_refused_or_stays_within_its_stream() {
    let (mut rng, mut refusal_count) = (StdRng::seed_from_u64(3), 0);
    let groups = draw_unit(&mut rng, [10, 30, 40]);
    let stored_end = groups.iter().map(BlockGroup::count_stored_bytes).sum();
    let record = [&[LAYOUT_VERSION], &encode(&(0u64, groups))[..]].concat();
    let decode = |record: &[u8]| IndexPage::decode(&lz4_flex::compress_prepend_size(record), 0..UNIT_BYTES, stored_end);
    assert!(decode(&record).is_ok());
    for _ in 0..20_000 {
        let mut damaged = record.clone();
        for _ in 0..rng.random_range(1..4) {
            let index = rng.random_range(0..damaged.len());
            match rng.random_range(0..3) {
                0 => damaged[index] = rng.random(),
                1 => drop(damaged.remove(index)),
                _ => drop(damaged.splice(index..index, vec![0xff; rng.random_range(1..10)])),
            }
        }
        let Ok(page) = decode(&damaged).inspect_err(|_| refusal_count += 1) else { continue };
        for LocatedGroup { addresses, stored_address, blocks } in &page.0 {
            let Some((grid, offsets)) = blocks else { continue };
            assert!(stored_address + u64::from(offsets[offsets.len() - 1]) <= stored_end);
            let block_bytes = Vec::from_iter(grid.iter_blocks().map(|block| block.get_byte_count()));
            grid.visit_spans(
                &[epochstore_protocol::StridedSpan::new_contiguous(0, addresses.end - addresses.start)],
                |block, offset, length| {
                    assert!(offset + length <= block_bytes[block], "{grid:?}");
                },
            );
        }
    }
    assert!((10_000..20_000).contains(&refusal_count), "refusal_count={refusal_count}");
}

#[test]
fn the_encoding_of_a_page_is_pinned() {
    let grid = BlockGrid { shape: [2, 3, 400], block_shape: [2, 3, 200] };
    let groups = vec![BlockGroup::Raw(300), BlockGroup::Encoded { grid, stored_lengths: vec![9, 1200] }];
    assert_eq!(encode(&(7u64, groups)), [7, 2, 0, 172, 2, 1, 2, 3, 144, 3, 2, 3, 200, 1, 2, 9, 176, 9]);
}

#[test]
fn records_of_earlier_formats_decode_without_storage() {
    assert_eq!(encode(&StreamFormat::Format3), encode(&None::<[u8; 16]>));
    assert_eq!(encode(&StreamFormat::Format4([5; 16])), encode(&Some([5u8; 16])));
    let head = ManifestHead::decode(&encode_record(&(1u64, 2u64, 3u32, 4u64))).unwrap();
    assert_eq!((head.size_bytes, head.stored_bytes), (4, None));
}
