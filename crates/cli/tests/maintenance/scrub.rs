//! Corruption on disk, and wrong parity under a valid checksum.

use std::os::unix::fs::FileExt;
use std::time::Duration;

use epochstore_client::Pool;
use epochstore_local_cluster::{ClusterOptions, SERVER_KEY_FILE_NAME};
use epochstore_protocol::{
    CopyId, Error, FragmentId, FragmentRequest, Redundancy, Request, StripeLocation, StripeScope, StripeShape,
};
use epochstore_stripe::encode_stripe;
use epochstore_transport::Connector;
use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::harness::{TestPool, list_files};

/// Returns a settled pool and one of its full-width stripes.
async fn start_with_wide_stripe() -> (TestPool, StripeScope, StripeLocation) {
    let test = TestPool::start_filled(8).await;
    test.settle_and_audit().await;
    let (scope, stripe) = test.list_stripes().await.into_iter().find(|(_, stripe)| stripe.holders.len() == 8).unwrap();
    (test, scope, stripe)
}

/// Flips a bit of a fragment's last block in the files of its running holder.
async fn corrupt_fragment(test: &TestPool, scope: StripeScope, stripe: &StripeLocation, index: u8) {
    let stored = test.fetch_fragment(scope, stripe, index).await.unwrap();
    let pattern = &stored[stored.len() - 64..];
    let mut match_count = 0;
    for path in list_files(&test.cluster.get_data_directory(stripe.holders[usize::from(index)].0 as usize)) {
        let Ok(contents) = std::fs::read(&path) else { continue };
        for (offset, _) in contents.windows(pattern.len()).enumerate().filter(|(_, window)| *window == pattern) {
            let file = std::fs::File::options().write(true).open(&path).unwrap();
            file.write_all_at(&[pattern[0] ^ 1], offset as u64).unwrap();
            file.sync_all().unwrap();
            match_count += 1;
        }
    }
    assert!(match_count > 0, "fragment {index} of {stripe:?} is not in its holder's files");
}

/// Replaces a parity fragment with that of another payload, whose checksums are valid.
async fn store_wrong_parity(test: &mut TestPool, scope: StripeScope, stripe: &StripeLocation, index: u8) {
    let other_payload = test.create_payload(stripe.shape.payload_bytes as usize);
    let wrong_parity = encode_stripe(stripe.id, stripe.shape, &[other_payload]).remove(index.into());
    let copy = CopyId { fragment: FragmentId { stripe: stripe.id, index }, generation: stripe.id.generation };
    let (session, holder) = (test.pool.get_session(), stripe.holders[usize::from(index)]);
    session.call_holder(holder, scope, FragmentRequest::Store(copy, 0), wrong_parity.parts).await.unwrap();
}

#[tokio::test]
async fn a_scrub_repairs_three_damaged_fragments_of_three_parities() {
    let options = ClusterOptions { server_count: 8, ..ClusterOptions::default() };
    let mut test = TestPool::start_with_redundancy(options, Redundancy::new(15, 3)).await;
    test.overwrite_array().await;
    test.settle_and_audit().await;
    let mut stripes = test.list_stripes().await;
    assert!(stripes.iter().all(|(_, stripe)| stripe.shape.parity_count == 3));
    stripes.retain(|(_, stripe)| stripe.holders.len() == 8 && stripe.shape.payload_bytes > 50_000);
    stripes.dedup();
    let damages: [(&[u8], &[u8]); 4] = [(&[0, 1, 3], &[]), (&[2, 5, 7], &[]), (&[0, 3], &[6]), (&[], &[5, 6, 7])];
    let mut expected = Vec::new();
    for ((scope, stripe), (corrupt_indexes, wrong_indexes)) in stripes[..damages.len()].iter().zip(damages) {
        for &index in corrupt_indexes.iter().chain(wrong_indexes) {
            expected.push((*scope, stripe, index, test.fetch_fragment(*scope, stripe, index).await.unwrap()));
            match wrong_indexes.contains(&index) {
                true => store_wrong_parity(&mut test, *scope, stripe, index).await,
                false => corrupt_fragment(&test, *scope, stripe, index).await,
            }
        }
    }
    test.pool.scrub().await.unwrap();
    test.pool.wait_until_settled(crate::harness::TIMEOUT, |_, _| {}).await.unwrap();
    for (scope, stripe, index, bytes) in expected {
        assert!(test.fetch_fragment(scope, stripe, index).await.unwrap() == bytes, "fragment {index} of {stripe:?}");
    }
    test.settle_and_audit().await;
}

#[tokio::test]
async fn a_read_decodes_around_corruption_and_triggers_its_repair() {
    let (test, scope, stripe) = start_with_wide_stripe().await;
    corrupt_fragment(&test, scope, &stripe, 1).await;
    test.verify_contents().await;
    test.wait_for_status(|status| status.corrupt_fragment_count == 1).await;
    test.settle_and_audit().await;
}

#[tokio::test]
async fn a_fragment_that_is_freed_during_its_check_does_not_count_as_corrupt() {
    let (test, scope, stripe) = start_with_wide_stripe().await;
    let (session, placement) = (test.pool.get_session(), test.pool.get_session().get_placement());
    let leader = placement.get_layout(scope.group).get_leader().unwrap();
    // The last servers are not voters of the pool service.
    let holders = (0..).zip(stripe.holders.iter().copied()).filter(|&(_, holder)| holder != leader);
    let (index, holder) = holders.max_by_key(|&(_, holder)| holder).unwrap();
    // The fetch then finds no intact copy, even if it precedes the holder's deletion.
    corrupt_fragment(&test, scope, &stripe, index).await;
    test.cluster.pause_server(holder.0 as usize).unwrap();
    let connector = Connector::new(session.get_credential().clone());
    let report = Request::ReportBadFragment { scope, fragment: FragmentId { stripe: stripe.id, index } };
    connector.send_notification(&placement.get_map().get_server(leader).unwrap().address, &report);
    tokio::time::sleep(Duration::from_millis(200)).await;
    test.pool.delete_container("storm").await.unwrap();
    test.cluster.resume_server(holder.0 as usize).unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(test.wait_for_status(|status| status.stored_bytes == 0).await.corrupt_fragment_count, 0);
}

#[tokio::test]
async fn a_scrub_repairs_corrupt_data_and_parity() {
    let (test, scope, stripe) = start_with_wide_stripe().await;
    corrupt_fragment(&test, scope, &stripe, 0).await;
    corrupt_fragment(&test, scope, &stripe, 7).await;
    test.pool.scrub().await.unwrap();
    let status = test.settle_and_audit().await;
    assert!(status.corrupt_fragment_count > 0 && status.scrubbed_bytes >= status.stored_bytes, "{status:?}");
}

#[tokio::test]
async fn a_scrub_repairs_wrong_parity_under_a_valid_checksum() {
    let (mut test, scope, stripe) = start_with_wide_stripe().await;
    let index = stripe.shape.data_count;
    let expected = test.fetch_fragment(scope, &stripe, index).await.unwrap();
    store_wrong_parity(&mut test, scope, &stripe, index).await;
    assert!(test.fetch_fragment(scope, &stripe, index).await.unwrap() != expected);
    test.pool.scrub().await.unwrap();
    assert_eq!(test.settle_and_audit().await.corrupt_fragment_count, 1);
    assert!(test.fetch_fragment(scope, &stripe, index).await.unwrap() == expected);
}

#[tokio::test]
async fn stripes_that_three_servers_could_not_read_are_healthy_again_after_the_errors() {
    let test = TestPool::start_filled(6).await;
    test.settle_and_audit().await;
    let files = (0..3).flat_map(|index| list_files(&test.cluster.get_data_directory(index)));
    let segments: Vec<_> = files.filter(|path| path.to_string_lossy().contains("/segment-")).collect();
    // Opening a symbolic link to itself fails with ELOOP.
    segments.iter().for_each(|path| std::os::unix::fs::symlink(path, path.with_extension("link")).unwrap());
    let exchange_files = || {
        for path in &segments {
            renameat_with(CWD, path, CWD, path.with_extension("link"), RenameFlags::EXCHANGE).unwrap();
        }
    };
    exchange_files();
    assert!(test.read_with_timeout(Duration::from_secs(2)).await.is_err());
    test.wait_for_status(|status| status.degraded_stripe_count > 0).await;
    exchange_files();
    test.wait_for_status(|status| status.degraded_stripe_count == 0).await;
    test.settle_and_audit().await;
}

#[tokio::test]
async fn a_holder_refuses_a_fragment_that_was_damaged_in_transit() {
    let (mut test, scope, stripe) = start_with_wide_stripe().await;
    let expected = test.fetch_fragment(scope, &stripe, 0).await.unwrap();
    let copy = CopyId { fragment: FragmentId { stripe: stripe.id, index: 0 }, generation: stripe.id.generation };
    // The larger one is verified only in the staging buffer.
    for payload_bytes in [4000, 40_000] {
        let (shape, payload) = (
            StripeShape { payload_bytes, data_count: 1, parity_count: 2 },
            test.create_payload(payload_bytes as usize),
        );
        let mut bytes = encode_stripe(stripe.id, shape, &[payload])[0].parts.concat();
        *bytes.last_mut().unwrap() ^= 1;
        let (request, payload) = (FragmentRequest::Store(copy, 0), [bytes.into()].into_iter().collect());
        let reply = test.pool.get_session().call_holder(stripe.holders[0], scope, request, payload).await;
        assert!(matches!(reply, Err(Error::Corrupt(_))), "{reply:?}");
    }
    assert!(test.fetch_fragment(scope, &stripe, 0).await.unwrap() == expected);
}

#[tokio::test]
async fn damage_that_a_holder_has_recorded_is_repaired_after_a_restart_of_all_servers() {
    let (test, scope, stripe) = start_with_wide_stripe().await;
    // No read needs a parity fragment, and recovery checks only those in the head segment, which the scrub ends.
    test.pool.scrub().await.unwrap();
    let expected = test.fetch_fragment(scope, &stripe, 7).await.unwrap();
    corrupt_fragment(&test, scope, &stripe, 7).await;
    let request = FragmentRequest::RecordDamage(FragmentId { stripe: stripe.id, index: 7 });
    let server = Pool::connect(test.cluster.get_pool_path().with_file_name(SERVER_KEY_FILE_NAME)).await.unwrap();
    server.get_session().call_holder(stripe.holders[7], scope, request, Default::default()).await.unwrap();
    test.cluster.stop().unwrap();
    test.start_servers();
    test.settle_and_audit().await;
    assert!(test.fetch_fragment(scope, &stripe, 7).await.unwrap() == expected);
}
