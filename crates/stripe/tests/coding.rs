//! Compares the encoder with a plain implementation of the format, and reads under every loss pattern.

use bytes::Bytes;
use epochstore_fuzzing::{damage_bytes, get_iteration_count};
use epochstore_protocol::{
    Error, FragmentId, GatherRequest, Generation, Redundancy, Result, Span, StridedSpan, StripeId, StripeShape,
    TinyThresholds, compute_crc32c, set_thread_thresholds,
};
use epochstore_stripe::{
    BLOCK_BYTES, FetchPlan, FragmentGather, GatherDecoding, HolderGather, StripeReader, choose_shape, encode_stripe,
    get_payload_bytes_max, get_stored_bytes, rebuild_fragments, verify_fragment,
};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, RngCore, SeedableRng};

const ID: StripeId = StripeId { generation: Generation(3), client: 0x1122_3344_5566_7788, sequence: 5 };

struct Stripe {
    shape: StripeShape,
    payload: Bytes,
    stored: Vec<Bytes>,
}

impl Stripe {
    fn new(rng: &mut SmallRng, payload_bytes: u32, data_count: u8, parity_count: u8) -> Self {
        let mut payload = vec![0; payload_bytes as usize];
        rng.fill_bytes(&mut payload);
        let (shape, payload) = (StripeShape { payload_bytes, data_count, parity_count }, Bytes::from(payload));
        let part_bytes_max = 1 << rng.random_range(1..24);
        let (mut rest, mut parts) = (payload.clone(), Vec::new());
        while !rest.is_empty() {
            parts.push(rest.split_to(rng.random_range(0..=part_bytes_max).min(rest.len())));
        }
        let stored = encode_stripe(ID, shape, &parts).iter().map(|fragment| fragment.parts.concat().into()).collect();
        Self { shape, payload, stored }
    }

    fn create_random(rng: &mut SmallRng) -> Self {
        let parity_count = rng.random_range(2..=3);
        let data_count = rng.random_range(1..=18 - parity_count);
        let payload_bytes_max = get_payload_bytes_max(data_count).min(1 << rng.random_range(0..21));
        let payload_bytes = rng.random_range(1..=payload_bytes_max);
        Self::new(rng, payload_bytes, data_count, parity_count)
    }

    fn fetch_ranges(&self, plan: &FetchPlan) -> Bytes {
        let stored = &self.stored[usize::from(plan.index)];
        plan.ranges.iter().map(|span| slice_span(stored, *span)).collect::<Vec<_>>().concat().into()
    }

    /// Answers the fetches in random order, each twice. `missing` fragments fail, and `silent` ones never answer.
    fn read_ranges(&self, rng: &mut SmallRng, ranges: &[Span], missing: &[u8], silent: &[u8]) -> Result<Vec<Vec<u8>>> {
        let mut reader = StripeReader::new(ID, self.shape, ranges)?;
        let mut plans = Vec::new();
        loop {
            if let Some(result) = reader.poll_result() {
                return Ok(result?.iter().map(|pieces| pieces.concat()).collect());
            }
            plans.extend(std::iter::from_fn(|| reader.poll_fetch()));
            let plan = plans.swap_remove(rng.random_range(0..plans.len()));
            if missing.contains(&plan.index) {
                reader.mark_unavailable(plan.index);
            } else if silent.contains(&plan.index) {
                reader.mark_slow(plan.index);
            } else if reader.handle_fetch(&plan, self.fetch_ranges(&plan)).is_ok() {
                reader.handle_fetch(&plan, self.fetch_ranges(&plan))?;
            }
        }
    }

    fn answer_gather(&self, request: GatherRequest) -> (u8, Bytes) {
        let (index, reply_bytes_max) = (request.fragment.index, request.get_reply_bytes_max());
        let gather = HolderGather::new(request).unwrap();
        let stored = slice_span(&self.stored[usize::from(index)], gather.get_stored_range());
        let reply = gather.build_reply(stored);
        assert!(reply.len() <= reply_bytes_max && (!gather.is_verbatim() || reply == stored));
        (index, reply)
    }

    /// Gathers `spans` without the fragments of `avoided_indexes`. `alter_reply` acts as the network.
    fn gather_spans(
        &self,
        spans: &[StridedSpan],
        avoided_indexes: u32,
        mut alter_reply: impl FnMut(&mut Bytes),
    ) -> Result<Vec<u8>> {
        let gathers = FragmentGather::split_spans(ID, self.shape, spans)?;
        let find_gather = |index| gathers.iter().find(|gather| gather.get_index() == index);
        let (lost, available): (Vec<_>, Vec<_>) =
            gathers.iter().partition(|gather| avoided_indexes & 1 << gather.get_index() != 0);
        let mut results = std::collections::BTreeMap::new();
        for gather in available {
            let (index, mut reply) = self.answer_gather(gather.create_request());
            alter_reply(&mut reply);
            results.insert(index, gather.verify_reply(reply)?);
        }
        for gather in lost {
            let (mut decoding, requests) = GatherDecoding::plan_requests(gather, avoided_indexes, find_gather);
            let mut replies = Vec::from_iter(requests.into_iter().rev().map(|request| self.answer_gather(request)));
            alter_reply(&mut replies[0].1);
            replies.into_iter().for_each(|(index, reply)| decoding.add_reply(index, reply));
            let result = decoding.decode_blocks(gather, |index| (find_gather(index).unwrap(), &results[&index][..]))?;
            results.insert(gather.get_index(), result);
        }
        let parts = gathers.iter().zip(results.into_values()).flat_map(|(gather, sent)| gather.select_from_reply(sent));
        Ok(Vec::from_iter(parts).concat())
    }

    /// Returns random spans, and the bytes that they select.
    fn draw_spans(&self, rng: &mut SmallRng) -> (Vec<StridedSpan>, Vec<u8>) {
        let mut draw_below = |limit: u64| rng.random::<u64>() % (1 << rng.random_range(0..18)) % limit;
        let (mut spans, mut start, end) = (Vec::new(), 0, self.payload.len() as u64);
        while start < end && spans.len() < 30 {
            start += draw_below(end - start);
            let length = 1 + draw_below(end - start);
            let stride = length + draw_below(end);
            spans.push(StridedSpan {
                start,
                length,
                stride,
                count: 1 + draw_below((end - start - length) / stride + 1),
            });
            start = spans[spans.len() - 1].get_end();
        }
        let offsets = spans.iter().flat_map(|span| span.iter_runs().flatten());
        let selected = offsets.map(|offset| self.payload[offset as usize]).collect();
        (spans, selected)
    }

    fn get_whole_range(&self) -> [Span; 1] {
        [Span { start: 0, length: self.shape.payload_bytes }]
    }

    fn list_sources(&self, excluded: &[u8]) -> Vec<(u8, Bytes)> {
        (0..).zip(self.stored.iter().cloned()).filter(|(index, _)| !excluded.contains(index)).collect()
    }
}

fn slice_span(bytes: &[u8], span: Span) -> &[u8] {
    &bytes[span.start as usize..span.get_end() as usize]
}

fn flip_bit(stored: &Bytes, offset: usize) -> Bytes {
    let mut bytes = stored.to_vec();
    bytes[offset] ^= 0x10;
    bytes.into()
}

/// Returns the data and parity bodies, byte by byte.
fn compute_expected_bodies(stripe: &Stripe) -> Vec<Vec<u8>> {
    let length = stripe.shape.get_fragment_bytes() as usize;
    let mut padded = stripe.payload.to_vec();
    padded.resize(length * usize::from(stripe.shape.data_count), 0);
    let double = |byte: u8| (byte << 1) ^ ((byte >> 7) * 0x1d);
    let compute_parity = |exponent| {
        let mut parity = vec![0u8; length];
        for (offset, &byte) in padded.chunks(length).rev().flat_map(|body| body.iter().enumerate()) {
            parity[offset] = (0..exponent).fold(parity[offset], |sum, _| double(sum)) ^ byte;
        }
        parity
    };
    padded.chunks(length).map(<[u8]>::to_vec).chain((0..stripe.shape.parity_count).map(compute_parity)).collect()
}

/// Returns the stored fragments with the given bodies.
fn format_fragments(shape: StripeShape, bodies: &[Vec<u8>]) -> Vec<Bytes> {
    let header =
        [&[1, shape.data_count + 0x80 * (shape.parity_count - 2)][..], &shape.payload_bytes.to_le_bytes()].concat();
    let identity = [&ID.client.to_le_bytes()[..], &ID.generation.0.to_le_bytes(), &ID.sequence.to_le_bytes()].concat();
    let mut data_checksums = vec![Vec::new(); bodies[0].len().div_ceil(BLOCK_BYTES)];
    let mut fragments = Vec::new();
    for (index, fragment_body) in (0..).zip(bodies) {
        let mut stored = header.clone();
        for (block, body) in fragment_body.chunks(BLOCK_BYTES).enumerate() {
            let copied = if index < shape.data_count { &[][..] } else { &data_checksums[block] };
            let crcs = [body, copied].map(|bytes| compute_crc32c(bytes).to_le_bytes()).concat();
            let checksum = compute_crc32c(&[&identity[..], &header, &[index, block as u8], &crcs].concat());
            stored.extend([&checksum.to_le_bytes(), copied, body].concat());
            if index < shape.data_count {
                data_checksums[block].extend(checksum.to_le_bytes());
            }
        }
        fragments.push(stored.into());
    }
    fragments
}

/// Returns all sets of fragment indexes whose size is in `loss_counts`.
fn list_loss_patterns(shape: StripeShape, loss_counts: std::ops::RangeInclusive<u32>) -> Vec<Vec<u8>> {
    let masks = (0u32..1 << shape.get_width()).filter(|mask| loss_counts.contains(&mask.count_ones()));
    masks.map(|mask| (0..18).filter(|index| mask & 1 << index != 0).collect()).collect()
}

#[test]
fn every_code_with_three_parities_decodes_any_three_losses_and_no_four() {
    let rng = &mut SmallRng::seed_from_u64(7);
    for data_count in 1..=15 {
        let stripe = Stripe::new(rng, u32::from(data_count) * 64, data_count, 3);
        let spans = [StridedSpan::new_contiguous(0, stripe.payload.len() as u64)];
        for lost in list_loss_patterns(stripe.shape, 3..=4) {
            let result = stripe.read_ranges(rng, &stripe.get_whole_range(), &lost, &[]);
            if lost.len() == 4 {
                assert!(matches!(result, Err(Error::DataUnreadable(_))), "{data_count}+3 without {lost:?}");
                continue;
            }
            assert!(result.unwrap()[0] == stripe.payload, "{data_count}+3 without {lost:?}");
            let avoided_indexes = lost.iter().map(|index| 1 << index).sum();
            assert!(stripe.gather_spans(&spans, avoided_indexes, |_| ()).unwrap() == stripe.payload);
        }
    }
}

#[test]
fn wrong_parities_count_as_one_loss_each() {
    let rng = &mut SmallRng::seed_from_u64(8);
    let mut stripe = Stripe::new(rng, 80_000, 4, 3);
    let correct_bodies = compute_expected_bodies(&stripe);
    for faulty in list_loss_patterns(stripe.shape, 1..=4) {
        for wrong_mask in 1..8 {
            let (wrong, lost): (Vec<u8>, _) =
                faulty.iter().partition(|&&index| index >= 4 && wrong_mask & 1 << (index - 4) != 0);
            let mut bodies = correct_bodies.clone();
            wrong.iter().for_each(|&index| bodies[usize::from(index)][17_000 + usize::from(index)] ^= 1);
            stripe.stored = format_fragments(stripe.shape, &bodies);
            match stripe.read_ranges(rng, &stripe.get_whole_range(), &lost, &[]) {
                Ok(ranges) => assert!(ranges[0] == stripe.payload),
                Err(error) => assert!(faulty.len() == 4, "wrong={wrong:?} lost={lost:?}: {error}"),
            }
        }
    }
}

#[test]
fn encoder_matches_the_plain_implementation() {
    let rng = &mut SmallRng::seed_from_u64(1);
    let mut stripes: Vec<_> = (0..400).map(|_| Stripe::create_random(rng)).collect();
    stripes.extend([(1, 2), (16, 2), (1, 3), (15, 3)].map(|(data_count, parity_count)| {
        Stripe::new(rng, get_payload_bytes_max(data_count), data_count, parity_count)
    }));
    stripes.push(Stripe::new(rng, 4 << 20, 15, 3));
    for stripe in stripes {
        let expected = format_fragments(stripe.shape, &compute_expected_bodies(&stripe));
        assert!(stripe.stored == expected, "{:?}", stripe.shape);
        for (index, stored) in stripe.list_sources(&[]) {
            assert_eq!(verify_fragment(FragmentId { stripe: ID, index }, &stored), Ok(stripe.shape));
            assert_eq!(get_stored_bytes(stripe.shape, index) as usize, stored.len());
        }
    }
}

#[test]
fn any_losses_up_to_the_parity_count_are_read_and_rebuilt() {
    let rng = &mut SmallRng::seed_from_u64(2);
    for (data_count, parity_count) in [(1, 2), (2, 2), (3, 2), (15, 2), (16, 2), (1, 3), (2, 3), (3, 3), (15, 3)] {
        let stripe = Stripe::new(rng, u32::from(data_count) * 17_000 - 1, data_count, parity_count);
        for lost in list_loss_patterns(stripe.shape, 1..=parity_count.into()) {
            assert!(stripe.read_ranges(rng, &stripe.get_whole_range(), &lost, &[]).unwrap()[0] == stripe.payload);
            let rebuilt = rebuild_fragments(ID, stripe.shape, &stripe.list_sources(&lost), &lost).unwrap();
            for (index, fragment) in lost.into_iter().zip(rebuilt) {
                assert!(fragment.parts.concat() == stripe.stored[usize::from(index)]);
            }
        }
    }
}

#[test]
fn ranges_survive_as_many_missing_silent_or_corrupt_fragments_as_parities() {
    let rng = &mut SmallRng::seed_from_u64(3);
    for _ in 0..600 {
        let mut stripe = Stripe::create_random(rng);
        let mut indexes: Vec<u8> = (0..stripe.shape.get_width() as u8).collect();
        indexes.shuffle(rng);
        let mut faults = [Vec::new(), Vec::new(), Vec::new()];
        indexes[..stripe.shape.parity_count.into()]
            .iter()
            .for_each(|&index| faults[rng.random_range(0..3)].push(index));
        for &index in &faults[2] {
            let stored = &mut stripe.stored[usize::from(index)];
            *stored = flip_bit(stored, rng.random_range(0..stored.len()));
        }
        let create_range = |_| {
            let start = rng.random_range(0..=stripe.shape.payload_bytes);
            Span { start, length: rng.random_range(0..=stripe.shape.payload_bytes - start) >> rng.random_range(0..8) }
        };
        let ranges: Vec<_> = (0..3).map(create_range).collect();
        let expected: Vec<_> = ranges.iter().map(|&range| slice_span(&stripe.payload, range)).collect();
        assert!(stripe.read_ranges(rng, &ranges, &faults[0], &faults[1]).unwrap() == expected);
    }
}

#[test]
fn three_losses_are_an_error_even_with_repeated_sources() {
    let rng = &mut SmallRng::seed_from_u64(4);
    let mut stripe = Stripe::new(rng, 100_000, 16, 2);
    stripe.stored[17] = flip_bit(&stripe.stored[17], 20);
    let result = stripe.read_ranges(rng, &stripe.get_whole_range(), &[0, 5], &[]);
    assert!(matches!(result, Err(Error::DataUnreadable(message)) if message.contains("[0, 5, 17]")));
    let repeated = [stripe.list_sources(&[0, 5]), stripe.list_sources(&[0, 5])].concat();
    assert!(matches!(rebuild_fragments(ID, stripe.shape, &repeated, &[0]), Err(Error::DataUnreadable(_))));
    let intact_range = Span { start: 7000, length: 10 };
    assert_eq!(stripe.read_ranges(rng, &[intact_range], &[0, 5], &[]).unwrap()[0], stripe.payload[7000..7010]);
}

#[test]
fn wrong_parity_under_a_valid_checksum_is_never_returned() {
    let rng = &mut SmallRng::seed_from_u64(5);
    let mut stripe = Stripe::new(rng, 200_000, 4, 2);
    let mut bodies = compute_expected_bodies(&stripe);
    bodies[4][20_000] ^= 1;
    stripe.stored = format_fragments(stripe.shape, &bodies);
    assert!(stripe.read_ranges(rng, &stripe.get_whole_range(), &[1], &[]).unwrap()[0] == stripe.payload);
    assert!(matches!(stripe.read_ranges(rng, &stripe.get_whole_range(), &[1, 2], &[]), Err(Error::DataUnreadable(_))));
}

#[test]
fn verification_detects_every_flip_truncation_and_misdirection() {
    let stripe = Stripe::new(&mut SmallRng::seed_from_u64(6), 900, 3, 2);
    for (index, stored) in stripe.list_sources(&[]) {
        let id = FragmentId { stripe: ID, index };
        for offset in 0..stored.len() {
            assert!(verify_fragment(id, &flip_bit(&stored, offset)).is_err());
            assert!(verify_fragment(id, &stored[..offset]).is_err());
        }
        assert!(verify_fragment(id, &vec![0; stored.len()]).is_err());
        assert!(verify_fragment(FragmentId { stripe: StripeId { sequence: 6, ..ID }, index }, &stored).is_err());
        for other in (0..=u8::MAX).filter(|&other| other != index) {
            assert!(verify_fragment(FragmentId { stripe: ID, index: other }, &stored).is_err());
        }
    }
}

#[test]
fn a_small_range_is_one_fetch_of_one_block() {
    let shape = choose_shape(4 << 20, Redundancy::DEFAULT, 4096);
    let mut reader = StripeReader::new(ID, shape, &[Span { start: 1_000_000, length: 100 }]).unwrap();
    let plan = reader.poll_fetch().unwrap();
    assert_eq!((plan.index, plan.ranges.len(), plan.ranges[0].length as usize), (3, 1, BLOCK_BYTES + 4));
    assert_eq!(reader.poll_fetch(), None);
    assert!(StripeReader::new(ID, shape, &[Span { start: u32::MAX, length: 2 }]).is_err());
}

#[test]
fn large_parts_are_not_copied() {
    let payload = Bytes::from(vec![7; 1 << 20]);
    for data_count in [1, 16] {
        let payload = payload.slice(..get_payload_bytes_max(data_count).min(1 << 20) as usize);
        let shape = StripeShape { payload_bytes: payload.len() as u32, data_count, parity_count: 2 };
        let fragments = encode_stripe(ID, shape, std::slice::from_ref(&payload));
        let parts = fragments[..usize::from(data_count)].iter().flat_map(|fragment| &fragment.parts);
        let referenced = parts.filter(|part| payload.as_ptr_range().contains(&part.as_ptr()));
        assert_eq!(referenced.map(Bytes::len).sum::<usize>(), payload.len());
    }
}

#[test]
fn shapes_are_as_wide_as_the_minimum_fragment_allows() {
    let get_data_count =
        |(payload_bytes, minimum)| choose_shape(payload_bytes, Redundancy::DEFAULT, minimum).data_count;
    let cases = [(1, 4096), (8191, 4096), (65_535, 4096), (65_536, 4096), (8 << 20, 4096), (600_000, 1 << 20)];
    assert_eq!(cases.map(get_data_count), [1, 1, 15, 16, 16, 2]);
    let stored_bytes: u32 =
        (0..18).map(|index| get_stored_bytes(choose_shape(65_536, Redundancy::DEFAULT, 4096), index)).sum();
    assert!(stored_bytes < 18 * 4096 * 1005 / 1000, "stored_bytes={stored_bytes}");
}

#[test]
fn damaged_replies_and_sources_give_the_right_bytes_or_an_error() {
    let (mut rng, mut error_count) = (SmallRng::seed_from_u64(11), 0);
    for _ in 0..get_iteration_count(300) {
        let stripe = Stripe::create_random(&mut rng);
        let mut damage_sometimes =
            |bytes: Bytes| if rng.random_bool(0.2) { damage_bytes(bytes.to_vec(), &mut rng).into() } else { bytes };
        let mut reader = StripeReader::new(ID, stripe.shape, &stripe.get_whole_range()).unwrap();
        while let Some(plan) = reader.poll_fetch() {
            error_count +=
                usize::from(reader.handle_fetch(&plan, damage_sometimes(stripe.fetch_ranges(&plan))).is_err());
        }
        if let Ok(ranges) = reader.poll_result().unwrap() {
            assert!(ranges[0].concat() == stripe.payload);
        }
        let sources = stripe.list_sources(&[0]).into_iter().map(|(index, stored)| (index, damage_sometimes(stored)));
        if let Ok(rebuilt) = rebuild_fragments(ID, stripe.shape, &sources.collect::<Vec<_>>(), &[0]) {
            assert!(rebuilt[0].parts.concat() == stripe.stored[0]);
        }
    }
    assert!(error_count > 0);
}

#[test]
fn gathers_return_the_selected_bytes_with_up_to_as_many_fragments_lost_as_parities() {
    let mut rng = SmallRng::seed_from_u64(20);
    for _ in 0..get_iteration_count(300) {
        let stripe = Stripe::create_random(&mut rng);
        let (spans, expected) = stripe.draw_spans(&mut rng);
        let mut avoided_indexes = 0;
        for _ in 0..=stripe.shape.parity_count {
            assert!(stripe.gather_spans(&spans, avoided_indexes, |_| ()).unwrap() == expected, "{spans:?}");
            avoided_indexes |= 1 << rng.random_range(0..stripe.shape.get_width());
        }
        let select_from_blocks = |gather: FragmentGather| {
            let mut blocks = gather.iter_block_ranges().map(|range| slice_span(&stripe.payload, range).to_vec().into());
            gather.select_from_blocks(&mut blocks).concat()
        };
        let gathers = FragmentGather::split_spans(ID, stripe.shape, &spans).unwrap();
        assert!(gathers.into_iter().flat_map(select_from_blocks).eq(expected), "{spans:?}");
    }
}

#[test]
fn gathers_detect_damage_on_the_wire_and_on_the_disk() {
    let mut rng = SmallRng::seed_from_u64(21);
    for _ in 0..get_iteration_count(300) {
        let mut stripe = Stripe::create_random(&mut rng);
        let (spans, expected) = stripe.draw_spans(&mut rng);
        let (offset, fragment_bytes) = (spans[0].start as usize, stripe.shape.get_fragment_bytes() as usize);
        let (index, offset) = (offset / fragment_bytes, offset % fragment_bytes);
        for avoided_indexes in [0, 1 << index] {
            let result = stripe.gather_spans(&spans, avoided_indexes, |reply| {
                *reply = damage_bytes(reply.to_vec(), &mut rng).into();
            });
            assert!(matches!(result, Err(Error::Corrupt(_))) || result.unwrap() == expected, "{spans:?}");
        }
        let mut stored = stripe.stored[index].to_vec();
        stored[6 + 4 * (offset / BLOCK_BYTES + 1) + offset] ^= 1;
        stripe.stored[index] = stored.into();
        assert!(matches!(stripe.gather_spans(&spans, 0, |_| ()), Err(Error::Corrupt(_))), "{spans:?}");
    }
}

#[test]
fn a_holder_refuses_invalid_and_excessive_gathers() {
    let shape = StripeShape { payload_bytes: 1 << 20, data_count: 2, parity_count: 2 };
    let check_request = |index, shape, spans: &[[u64; 4]]| {
        let spans = spans.iter().map(|&[start, length, stride, count]| StridedSpan { start, length, stride, count });
        let fragment = FragmentId { stripe: ID, index };
        let request = GatherRequest { fragment, shape, spans: spans.collect(), factor: 1, consumed_bytes: 0 };
        assert!(request.get_reply_bytes_max() < 1 << 20);
        HolderGather::new(request).map(drop)
    };
    assert_eq!(check_request(3, shape, &[[0, 1, u64::MAX, 1], [1, 1, 8, 65_535]]), Ok(()));
    let many_spans = Vec::from_iter((0..10_000).map(|index| [2 * index, 1, 1, 1]));
    let invalid_spans: [&[[u64; 4]]; 10] = [
        &[],
        &[[0, 0, 1, 1]],
        &[[0, 1, 1, 0]],
        &[[0, 2, 1, 2]],
        &[[512 << 10, 1, 1, 1]],
        &[[u64::MAX, 2, 2, 1]],
        &[[0, 1, 1 << 63, 3]],
        &[[0, 1, 9, 2], [5, 1, 1, 1]],
        &[[0, 1, 2, 100_000]],
        &many_spans,
    ];
    for spans in invalid_spans {
        assert!(matches!(check_request(0, shape, spans), Err(Error::InvalidArgument(_))), "{:?}", spans.first());
    }
    assert!(check_request(4, shape, &[[0, 1, 1, 1]]).is_err());
    assert!(check_request(0, StripeShape { data_count: 0, ..shape }, &[[0, 1, 1, 1]]).is_err());
}

#[test]
fn a_holder_accepts_whole_blocks_under_any_span_limit() {
    let shape = StripeShape { payload_bytes: 8 * BLOCK_BYTES as u32, data_count: 1, parity_count: 2 };
    let spans = [(0, 1), (2, 2), (5, 3)].map(|(first_block, block_count)| {
        StridedSpan::new_contiguous(first_block * BLOCK_BYTES as u64, block_count * BLOCK_BYTES as u64)
    });
    for seed in 0..16 {
        set_thread_thresholds(Some(TinyThresholds::new(seed)));
        let request = FragmentGather::split_spans(ID, shape, &spans).unwrap()[0].create_request();
        assert_eq!(HolderGather::new(request).map(drop), Ok(()), "seed {seed}");
    }
    set_thread_thresholds(None);
}
