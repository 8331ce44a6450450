//! Seeded round trips, fuzzing of the decoder, and the fixtures that pin the format.

use crate::format::HEADER_BYTES;
use crate::instruction_set::InstructionSet;
use crate::{BLOCK_BYTES_MAX, BlockLayout, DecodeError, Decoder, Effort, ElementType, Encoder};
use epochstore_fuzzing::{damage_bytes, get_iteration_count};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::collections::BTreeSet;

const ELEMENT_TYPES: [ElementType; 7] = {
    use ElementType::*;
    [Integer8, Integer16, Integer32, Integer64, Float16, Float32, Float64]
};
const COMPRESSING_EFFORTS: [Effort; 3] = [Effort::Fast, Effort::Balanced, Effort::Max];

/// Returns a block that a random predictor suits, with noise, constant regions and extreme bit patterns.
fn generate_block(rng: &mut StdRng, length_max: usize) -> (Vec<u8>, BlockLayout) {
    let element_type = *ELEMENT_TYPES.choose(rng).unwrap();
    let bit_count = 8 * element_type.get_size() as u32;
    let mut choose_length = || *[0, 1, 2, 3, 4, 5, 7, 8, 16, 33, 52, 300, 5000, usize::MAX].choose(rng).unwrap();
    let layout = BlockLayout { element_type, row_length: choose_length(), row_count: choose_length() };
    let length = rng.random_range(0..=length_max) >> [0, 0, 0, 3, 6][rng.random_range(0..5)];
    let noise_mask = !u64::MAX.unbounded_shl(rng.random_range(0..=bit_count) / rng.random_range(1..5));
    let mut values: Vec<u64> =
        (0..length.div_ceil(element_type.get_size())).map(|_| rng.random::<u64>() & noise_mask).collect();
    let (row_length, row_count) = (layout.row_length.clamp(1, 1 << 20), layout.row_count.clamp(1, 1 << 20));
    for (stride, axis_length) in [(1, row_length), (row_length, row_count), (row_length * row_count, usize::MAX)] {
        for _ in 0..rng.random_range(0..4) {
            for index in (0..values.len()).filter(|index| axis_length == 1 || index / stride % axis_length > 0) {
                values[index] = values[index].wrapping_add(index.checked_sub(stride).map_or(0, |index| values[index]));
            }
        }
    }
    let sign = 1u64 << (bit_count - 1);
    // As floats: both zeros, denormals, and NaNs with payloads.
    let extremes = [0, sign, 1, sign | 1, sign - 1, u64::MAX, sign - 2, (sign - 1) ^ (sign >> 12)];
    let shift = if rng.random_bool(0.3) { rng.random_range(0..bit_count) } else { 0 };
    let [sign_rate, extreme_rate, run_rate] = [(); 3].map(|()| *[0.0, 0.0, 0.003, 0.5].choose(rng).unwrap());
    let (mut block, mut run_value) = (Vec::new(), rng.random_bool(0.05).then(|| rng.random()));
    for value in values {
        if rng.random_bool(run_rate) {
            run_value = run_value.xor(Some(*extremes.choose(rng).unwrap()));
        }
        let value = if rng.random_bool(extreme_rate) { *extremes.choose(rng).unwrap() } else { value };
        let value = (run_value.unwrap_or(value) << shift) ^ if rng.random_bool(sign_rate) { sign } else { 0 };
        block.extend_from_slice(&value.to_le_bytes()[..element_type.get_size()]);
    }
    block.truncate(length);
    (block, layout)
}

/// Returns the method, the element size, the mapping and the orders of a stored block, as far as it has them.
fn list_features(stored: &[u8], block_length: usize) -> Vec<String> {
    if stored.len() == block_length {
        return vec!["raw".into()];
    }
    let mut features = vec![format!("method {} of size {}", stored[0], stored[1])];
    if stored[0] != 0 {
        let [mapping, shift, x, y, z] = stored[HEADER_BYTES..][..5].try_into().unwrap();
        features.extend([
            format!("mapping {mapping}, shifted {}", shift > 0),
            format!("x {x}"),
            format!("y {y}"),
            format!("z {z}"),
        ]);
    }
    features
}

/// Raw; 4 methods of 4 sizes; 3 mappings with and without a shift; 4, 4 and 2 orders.
const FORMAT_6_FEATURE_COUNT: usize = 1 + 16 + 6 + 10;
/// Also 2 methods of 2 sizes.
const FEATURE_COUNT: usize = FORMAT_6_FEATURE_COUNT + 4;

fn decode_to_vector(decoder: &mut Decoder, stored: &[u8], length: usize) -> Result<Vec<u8>, DecodeError> {
    let mut output = vec![0xa5; length + 1];
    decoder.decode_block(stored, &mut output[1..]).map(|()| output[1..].to_vec())
}

fn create_codecs() -> Vec<(Encoder, Decoder)> {
    let create_codec = |instruction_set| {
        let (mut encoder, mut decoder) = (Encoder::new(), Decoder::new());
        (encoder.instruction_set, decoder.instruction_set) = (instruction_set, instruction_set);
        (encoder, decoder)
    };
    InstructionSet::list_supported().map(create_codec).collect()
}

#[test]
fn blocks_round_trip_identically_with_every_effort_and_instruction_set() {
    let (mut codecs, mut features) = (create_codecs(), BTreeSet::new());
    for seed in 0..get_iteration_count(1500) as u64 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (block, layout) = generate_block(rng, if seed % 250 == 0 { BLOCK_BYTES_MAX } else { 30_000 });
        let unaligned = [&[0], &block[..]].concat();
        for effort in Effort::ALL {
            // A new encoder shows that the reused ones leak nothing from earlier blocks.
            let expected = Encoder::new().encode_block(&block, layout, effort).to_vec();
            assert!(expected.len() < block.len() || expected == block, "seed {seed}, {effort:?}");
            features.extend(list_features(&expected, block.len()));
            for (encoder, decoder) in &mut codecs {
                assert!(encoder.encode_block(&unaligned[1..], layout, effort) == expected, "seed {seed}, {effort:?}");
                assert!(decode_to_vector(decoder, &expected, block.len()).unwrap() == block, "seed {seed}, {effort:?}");
            }
        }
    }
    assert_eq!(features.len(), FEATURE_COUNT, "{features:?}");
}

#[test]
fn blocks_that_expand_despite_their_samples_fit_the_buffers() {
    let rng = &mut StdRng::seed_from_u64(0);
    for length in (0..300).chain([4096, 65_536, BLOCK_BYTES_MAX]) {
        let block: Vec<u8> = (0..length).map(|_| rng.random()).collect();
        for element_type in ELEMENT_TYPES {
            let layout = BlockLayout { element_type, row_length: 8, row_count: 8 };
            for effort in COMPRESSING_EFFORTS {
                let stored = Encoder::new().encode_block(&block, layout, effort).to_vec();
                assert!(stored == block, "length {length}, {element_type:?}, {effort:?}");
            }
        }
    }
}

#[test]
fn damaged_blocks_give_an_error_or_the_original_bytes() {
    let (mut encoder, mut decoder) = (Encoder::new(), Decoder::new());
    let mut error_kinds = std::collections::HashSet::new();
    for seed in 0..get_iteration_count(1500) as u64 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (block, layout) = generate_block(rng, 5000);
        let stored = encoder.encode_block(&block, layout, *COMPRESSING_EFFORTS.choose(rng).unwrap()).to_vec();
        for _ in 0..if stored.len() < block.len() { 100 } else { 0 } {
            // Half of the damage hits the headers and the first widths.
            let (head, rest) = stored.split_at(if rng.random() { stored.len().min(40) } else { stored.len() });
            let mut damaged = [&damage_bytes(head.to_vec(), rng), rest].concat();
            while !damaged.is_empty() && rng.random_bool(0.3) {
                damaged = damage_bytes(damaged, rng);
            }
            let length = if rng.random_bool(0.1) { rng.random_range(0..2 * block.len()) } else { block.len() };
            match decode_to_vector(&mut decoder, &damaged, length) {
                Ok(decoded) => assert!(decoded == block || damaged.len() == length, "seed {seed}"),
                Err(error) => drop(error_kinds.insert(std::mem::discriminant(&error))),
            }
        }
        assert!(decode_to_vector(&mut decoder, &stored, block.len()).unwrap() == block, "seed {seed}");
    }
    assert_eq!(error_kinds.len(), 4);
}

#[test]
fn typical_fields_reach_their_ratios() {
    let rng = &mut StdRng::seed_from_u64(0);
    let compute_wave = |index: usize| {
        let [x, y, z] = [index % 32, index / 32 % 32, index / 1024].map(|coordinate| coordinate as f64);
        280.0 + (x / 9.0).sin() * (y / 7.0).cos() - z / 3.0
    };
    let mut check_ratio =
        |name: &str, element_type: ElementType, ratio_min: f64, get_bits: &dyn Fn(usize, f32) -> u64| {
            let size = element_type.get_size();
            let block: Vec<u8> = (0..16_384)
                .flat_map(|index| get_bits(index, rng.random()).to_le_bytes().into_iter().take(size))
                .collect();
            for effort in COMPRESSING_EFFORTS {
                let layout = BlockLayout { element_type, row_length: 32, row_count: 32 };
                let ratio = block.len() as f64 / Encoder::new().encode_block(&block, layout, effort).len() as f64;
                assert!(ratio >= ratio_min, "{name} has the ratio {ratio} with {effort:?}");
            }
        };
    check_ratio("a constant", ElementType::Float32, 6000.0, &|_, _| 0x7fc0_0001);
    check_ratio("one outlier", ElementType::Float32, 300.0, &|index, _| u64::from(index == 9999) * 0x3f80_0001);
    check_ratio("a smooth field", ElementType::Float32, 6.0, &|index, _| (compute_wave(index) as f32).to_bits().into());
    check_ratio("widened floats", ElementType::Float64, 12.0, &|index, _| {
        f64::from(compute_wave(index) as f32).to_bits()
    });
    check_ratio("signed noise", ElementType::Float32, 1.04, &|_, noise| {
        ((noise + 1.0) * (noise * 1e4).sin().signum()).to_bits().into()
    });
    check_ratio("indexes", ElementType::Integer64, 100.0, &|index, _| 1_000_000 + 3 * index as u64);
    check_ratio("flags", ElementType::Integer8, 3.5, &|_, noise| (noise > 0.5).into());
}

#[test]
fn the_edges_of_a_narrow_tile_widen_no_other_residual() {
    // Each row is constant, so only the first of its five residuals has any bits.
    let rng = &mut StdRng::seed_from_u64(0);
    let block = Vec::from_iter((0..240).flat_map(|_| rng.random::<[u8; 4]>().repeat(5)));
    let layout = BlockLayout { element_type: ElementType::Integer32, row_length: 5, row_count: 5 };
    for effort in COMPRESSING_EFFORTS {
        let ratio = block.len() as f64 / Encoder::new().encode_block(&block, layout, effort).len() as f64;
        assert!(ratio >= 3.0, "ratio={ratio} with {effort:?}");
    }
}

#[test]
fn narrow_tiles_of_the_most_irregular_lengths_fit_the_buffers() {
    let rng = &mut StdRng::seed_from_u64(0);
    for (element_type, element_count) in [(ElementType::Integer32, BLOCK_BYTES_MAX / 4), (ElementType::Integer64, 101)]
    {
        let values = (0..element_count).map(|_| rng.random::<u64>() >> 32 >> rng.random_range(0..32) | 1);
        let block =
            Vec::from_iter(values.flat_map(|value| value.to_le_bytes().into_iter().take(element_type.get_size())));
        for effort in COMPRESSING_EFFORTS {
            let layout = BlockLayout { element_type, row_length: 5, row_count: 5 };
            let stored = Encoder::new().encode_block(&block, layout, effort).to_vec();
            assert!(decode_to_vector(&mut Decoder::new(), &stored, block.len()).unwrap() == block, "{effort:?}");
        }
    }
}

/// Each line of a file has a block's length, its CRC-32C and its stored bytes, all in hexadecimal. Never change a line.
#[test]
fn blocks_of_every_format_decode() {
    let mut features = BTreeSet::new();
    decode_fixtures(include_str!("../fixtures/format-6.txt"), &mut features);
    assert_eq!(features.len(), FORMAT_6_FEATURE_COUNT, "{features:?}");
    decode_fixtures(include_str!("../fixtures/format-7.txt"), &mut features);
    assert_eq!(features.len(), FEATURE_COUNT, "{features:?}");
}

fn decode_fixtures(text: &str, features: &mut BTreeSet<String>) {
    for line in text.lines() {
        let parse_number = |digits: &str| usize::from_str_radix(digits, 16).unwrap();
        let [length, checksum, digits] = line.split(' ').collect::<Vec<_>>().try_into().unwrap();
        let stored: Vec<u8> =
            (0..digits.len()).step_by(2).map(|index| parse_number(&digits[index..][..2]) as u8).collect();
        for (_, mut decoder) in create_codecs() {
            let block = decode_to_vector(&mut decoder, &stored, parse_number(length)).unwrap();
            assert_eq!(crc_fast::crc32_iscsi(&block) as usize, parse_number(checksum));
        }
        features.extend(list_features(&stored, parse_number(length)));
    }
}

#[test]
#[ignore = "prints fixtures for a new format"]
fn print_fixtures() {
    let mut features = BTreeSet::new();
    for seed in 0..20_000 {
        let (block, layout) = generate_block(&mut StdRng::seed_from_u64(seed), 12_000);
        for effort in COMPRESSING_EFFORTS {
            let stored = Encoder::new().encode_block(&block, layout, effort).to_vec();
            let previous_count = features.len();
            if (300..900).contains(&stored.len()) || (block.len() > 300 && stored[0] == 0 && stored.len() < 20) {
                features.extend(list_features(&stored, block.len()));
            }
            if features.len() > previous_count {
                let digits: String = stored.iter().map(|byte| format!("{byte:02x}")).collect();
                println!("{:x} {:08x} {digits}", block.len(), crc_fast::crc32_iscsi(&block));
            }
        }
    }
}
