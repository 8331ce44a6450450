//! Reads and lists single values at a view's epoch, for objects and for the array directory.

use std::collections::BTreeMap;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use epochstore_protocol::{
    GroupId, KEY_BYTES_MAX, ObjectId, Query, QueryResult, StripeLocation, StripeSlice, Threshold, ValueData, ValueKey,
    VersionedValue, define_threshold, encode,
};
use epochstore_session::WriteOperation;

use crate::support::{add_context, reject_reply, run_requests};
use crate::view::View;
use crate::{Container, Error, Result, Versioned};

/// Upper bound of the keys in one query, which keeps the request and its inline results within a message.
pub(crate) const QUERY_KEY_COUNT_MAX: Threshold<usize> = define_threshold!(1024, 1..=4);

pub(crate) fn validate_key(key: &[u8]) -> Result<()> {
    if key.len() <= KEY_BYTES_MAX {
        return Ok(());
    }
    Err(Error::InvalidArgument(format!("a key can have at most {KEY_BYTES_MAX} bytes, got {}", key.len())))
}

/// Returns the operation that sets a single value.
pub(crate) fn build_put_operation(key: ValueKey, bytes: Bytes) -> WriteOperation {
    WriteOperation::Value { checksum: compute_value_checksum(&key, &bytes), key, parts: vec![bytes] }
}

fn compute_value_checksum(key: &ValueKey, bytes: &[u8]) -> u32 {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    digest.update(&encode(key));
    digest.update(bytes);
    digest.finalize() as u32
}

/// Returns the value of each key with the epoch of its write.
pub(crate) async fn read_values(view: &mut View<'_>, keys: &[ValueKey]) -> Result<Vec<Option<Versioned<Bytes>>>> {
    let container = view.container;
    let mut indexes_by_group = BTreeMap::<GroupId, Vec<usize>>::new();
    for (index, key) in keys.iter().enumerate() {
        indexes_by_group.entry(container.locate_dkey(key.object, &key.dkey)).or_default().push(index);
    }
    let (mut batches, mut queries) = (Vec::new(), Vec::new());
    for (&group, indexes) in &indexes_by_group {
        for batch in indexes.chunks(QUERY_KEY_COUNT_MAX.get_value_for(indexes.len())) {
            batches.push((group, batch));
            queries.push((group, Query::Values(batch.iter().map(|&index| keys[index].clone()).collect())));
        }
    }
    let mut results = view.run_queries(queries.clone()).await?;
    loop {
        match load_values(container, keys, &batches, &results).await {
            Err(error @ Error::DataUnreadable(_)) => {
                let old_results = std::mem::replace(&mut results, view.run_queries(queries.clone()).await?);
                view.wait_to_fetch_again(results != old_results, error).await?;
            }
            result => return result,
        }
    }
}

/// Loads the values that `results` describe. Each batch has the group and the key indexes of one result.
async fn load_values(
    container: &Container,
    keys: &[ValueKey],
    batches: &[(GroupId, &[usize])],
    results: &[QueryResult],
) -> Result<Vec<Option<Versioned<Bytes>>>> {
    let (mut found_indexes, mut loads) = (Vec::new(), Vec::new());
    for (&(group, batch), result) in batches.iter().zip(results) {
        match result {
            QueryResult::Values { values, stripes } if values.len() == batch.len() => {
                for (&index, value) in batch.iter().zip(values) {
                    if let Some(value) = value {
                        found_indexes.push(index);
                        loads.push(load_value(container, group, &keys[index], value, stripes));
                    }
                }
            }
            other => return Err(reject_reply(other)),
        }
    }
    let mut values = vec![None; keys.len()];
    for (index, value) in found_indexes.into_iter().zip(run_requests(loads).await?) {
        values[index] = Some(value);
    }
    Ok(values)
}

pub(crate) async fn load_value(
    container: &Container,
    group: GroupId,
    key: &ValueKey,
    stored: &VersionedValue,
    stripes: &[StripeLocation],
) -> Result<Versioned<Bytes>> {
    let bytes = match &stored.value.data {
        ValueData::Inline(bytes) => bytes.clone(),
        ValueData::Striped(slices) => {
            let fetches = slices.iter().map(|slice| fetch_slice(container, group, slice, stripes)).collect();
            let pieces = run_requests(fetches).await.map_err(|error| add_context(error, &describe_key(key)))?;
            pieces.concat().concat().into()
        }
    };
    verify_value(key, stored, bytes)
}

fn verify_value(key: &ValueKey, stored: &VersionedValue, bytes: Bytes) -> Result<Versioned<Bytes>> {
    if compute_value_checksum(key, &bytes) != stored.value.checksum {
        return Err(Error::Corrupt(format!("{} does not match its checksum", describe_key(key))));
    }
    Ok(Versioned { epoch: stored.epoch, value: bytes })
}

fn describe_key(key: &ValueKey) -> String {
    format!("value at dkey={:?} akey={:?} of object {}", key.dkey, key.akey, key.object)
}

async fn fetch_slice(
    container: &Container,
    group: GroupId,
    slice: &StripeSlice,
    stripes: &[StripeLocation],
) -> Result<Vec<Bytes>> {
    let location = stripes.iter().find(|location| location.id == slice.stripe).ok_or_else(|| reject_reply(slice))?;
    Ok(container.get_session().read_stripe(container.get_scope(group), location, &[slice.range]).await?.concat())
}

/// Lists, in ascending order, the akeys of `dkey` that start with `prefix` and are above `after`. It stops after the
/// first page that brings the count above `limit`.
pub(crate) async fn list_akeys(
    view: &mut View<'_>,
    (object, dkey): (ObjectId, &Bytes),
    prefix: &[u8],
    after: Option<Bytes>,
    limit: usize,
) -> Result<Vec<Bytes>> {
    let group = view.container.locate_dkey(object, dkey);
    let mut after = after.max(compute_predecessor(prefix));
    let mut akeys = Vec::new();
    loop {
        let query =
            Query::ListKeys { object, dkey_prefix: dkey.clone(), after: after.map(|akey| (dkey.clone(), akey)) };
        let (keys, is_truncated) = match view.run_queries(vec![(group, query)]).await?.pop() {
            Some(QueryResult::Keys { keys, is_truncated }) => (keys, is_truncated),
            other => return Err(reject_reply(other)),
        };
        let expected_count = akeys.len() + keys.len();
        after = keys.last().map(|(_, akey)| akey.clone());
        let matching = keys.into_iter().take_while(|key| key.0 == dkey && key.1.starts_with(prefix));
        akeys.extend(matching.map(|(_, akey)| akey));
        if !is_truncated || after.is_none() || akeys.len() < expected_count || akeys.len() > limit {
            return Ok(akeys);
        }
    }
}

/// Returns the values of `dkey` whose akeys start with `akey_prefix` and satisfy `is_selected`, in ascending akey order.
pub(crate) async fn list_values(
    view: &mut View<'_>,
    (object, dkey): (ObjectId, &Bytes),
    akey_prefix: &Bytes,
    is_selected: &impl Fn(&Bytes) -> bool,
) -> Result<Vec<(Bytes, Versioned<Bytes>)>> {
    let (container, mut entries, mut after) = (view.container, Vec::new(), None);
    let group = container.locate_dkey(object, dkey);
    loop {
        let query = Query::ListValues { object, dkey: dkey.clone(), akey_prefix: akey_prefix.clone(), after };
        let (values, is_truncated) = match view.run_queries(vec![(group, query)]).await?.pop() {
            Some(QueryResult::ValuePage { values, is_truncated, .. }) => (values, is_truncated),
            other => return Err(reject_reply(other)),
        };
        after = values.last().map(|(akey, _)| akey.clone());
        let mut striped_keys = Vec::new();
        for (akey, stored) in values.into_iter().filter(|(akey, _)| is_selected(akey)) {
            let key = ValueKey { object, dkey: dkey.clone(), akey };
            match &stored.value.data {
                ValueData::Inline(bytes) => {
                    let value = verify_value(&key, &stored, bytes.clone())?;
                    entries.push((key.akey, value));
                }
                ValueData::Striped(_) => striped_keys.push(key),
            }
        }
        if !striped_keys.is_empty() {
            let values = Box::pin(read_values(view, &striped_keys)).await?;
            for (key, value) in striped_keys.into_iter().zip(values) {
                entries.push((key.akey, value.ok_or_else(|| reject_reply("a listed key has no value"))?));
            }
        }
        if !is_truncated || after.is_none() {
            entries.sort_unstable_by(|left, right| left.0.cmp(&right.0));
            return Ok(entries);
        }
    }
}

/// Lists, in ascending order, dkeys that start with `prefix` and are above `after`: the lowest `limit + 1` of them, and
/// possibly more.
pub(crate) async fn list_dkeys(
    view: &mut View<'_>,
    object: ObjectId,
    prefix: &Bytes,
    after: Option<Bytes>,
    limit: usize,
) -> Result<Vec<Bytes>> {
    let highest_akey = pad_to_highest_key(Vec::new());
    let groups = view.container.get_pool().list_groups();
    let mut cursors: Vec<_> = groups.into_iter().map(|group| (group, after.clone())).collect();
    let mut dkeys = Vec::new();
    while !cursors.is_empty() {
        let queries = cursors.iter().map(|(group, after)| {
            let after = after.clone().map(|dkey| (dkey, highest_akey.clone()));
            (*group, Query::ListKeys { object, dkey_prefix: prefix.clone(), after })
        });
        let queries = queries.collect();
        let results = view.run_queries(queries).await?;
        for ((group, _), result) in std::mem::take(&mut cursors).into_iter().zip(results) {
            let QueryResult::Keys { keys, is_truncated } = result else { return Err(reject_reply(result)) };
            cursors.extend(keys.last().filter(|_| is_truncated).map(|(dkey, _)| (group, Some(dkey.clone()))));
            dkeys.extend(keys.into_iter().map(|(dkey, _)| dkey));
        }
        dkeys.sort_unstable();
        dkeys.dedup();
        if let Some(last_needed) = dkeys.get(limit) {
            cursors.retain(|(_, after)| after.as_ref() < Some(last_needed));
        }
    }
    Ok(dkeys)
}

/// Returns the highest valid key below `key`, because a listing's lower bound is exclusive.
fn compute_predecessor(key: &[u8]) -> Option<Bytes> {
    let (&last_byte, head) = key.split_last()?;
    Some(match last_byte.checked_sub(1) {
        None => Bytes::copy_from_slice(head),
        Some(lower_byte) => pad_to_highest_key([head, &[lower_byte]].concat()),
    })
}

fn pad_to_highest_key(mut prefix: Vec<u8>) -> Bytes {
    prefix.resize(KEY_BYTES_MAX, u8::MAX);
    prefix.into()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn generate_key() -> impl Strategy<Value = Vec<u8>> {
        prop::collection::vec(prop::sample::select(vec![0, 1, 2, 254, 255]), 0..4)
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn exactly_the_keys_from_a_bound_are_above_its_predecessor(bound in generate_key(), key in generate_key()) {
            prop_assert_eq!(Some(Bytes::from(key.clone())) > compute_predecessor(&bound), key >= bound);
        }
    }

    #[test]
    fn checksum_binds_the_bytes_to_the_key() {
        let make_key = |dkey, akey| ValueKey { object: ObjectId(1), dkey: Bytes::from(dkey), akey: Bytes::from(akey) };
        let checksum = compute_value_checksum(&make_key("a", "bc"), b"d");
        assert_ne!(checksum, compute_value_checksum(&make_key("ab", "c"), b"d"));
        assert_ne!(checksum, compute_value_checksum(&make_key("a", "b"), b"cd"));
    }
}
