//! Retention, garbage, relocations and swaps.

use std::time::Duration;

use epochstore_group::{Event, MaintenanceCommand, Relocation, StripeSwap};
use epochstore_protocol::{
    CopyId, Epoch, Error, FragmentId, Generation, GroupReply, GroupRequest, Incarnation, NewStripe, PoolRequest,
    ReadEpoch, Result, RetentionPressure, ServerId, ServerInstance, StripeId, StripeShape,
};
use epochstore_simulator::{CONTAINER, Cluster};

use crate::requests::{FIRST, LATEST, Requests};

#[test]
fn overwritten_stripes_are_freed_after_the_history_window_unless_a_snapshot_pins_them() {
    let mut cluster = Cluster::start(1);
    let commits = [1, 2, 3].map(|content| cluster.build_commit(&[FIRST], content));
    let epochs = commits.each_ref().map(|commit| cluster.commit(commit).unwrap());
    let stripes = commits.map(|commit| commit.parts[0].stripes[0].id);
    let (container, name) = (CONTAINER, "pinned".to_owned());
    let record =
        PoolRequest::RecordSnapshot { token: 1, container, name: name.clone(), epoch: epochs[1], lifetime: None };
    cluster.call_pool(&record).unwrap();
    cluster.run_for(Duration::from_secs(9));
    assert_eq!(cluster.freed_stripes, []);
    cluster.run_until_idle();
    assert_eq!(cluster.freed_stripes, stripes[..1]);
    assert!(matches!(cluster.read(FIRST, ReadEpoch::Issued(epochs[0])), Err(Error::EpochReclaimed { .. })));
    assert_eq!(cluster.read(FIRST, ReadEpoch::Issued(epochs[1])), Ok(Some((epochs[1], 2))));
    cluster.call_pool(&PoolRequest::DeleteSnapshot { token: 2, container, name, is_expiring_only: false }).unwrap();
    cluster.run_until_idle();
    assert_eq!(cluster.freed_stripes, stripes[..2]);
    assert_eq!(cluster.read(FIRST, LATEST), Ok(Some((epochs[2], 3))));
}

#[test]
fn pressure_frees_stripes_before_the_history_window_ends() {
    let mut cluster = Cluster::start(1);
    cluster.deliver_event(cluster.get_leader(FIRST), Event::Pressure(RetentionPressure::Moderate));
    cluster.write(&[FIRST], 1);
    cluster.write(&[FIRST], 2);
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(cluster.freed_stripes.len(), 1);
}

#[test]
fn an_uncommitted_copy_becomes_garbage_only_once_its_commit_is_refused_for_good() {
    let mut cluster = Cluster::start(1);
    let mut commit = cluster.build_commit(&[FIRST], 1);
    let stripe = commit.parts[0].stripes[0].clone();
    assert_eq!(cluster.classify_copy(FIRST, &stripe), (0, 1));
    cluster.run_for(Duration::from_secs(59));
    assert_eq!(cluster.classify_copy(FIRST, &stripe), (0, 1));
    cluster.run_until_idle();
    assert_eq!(cluster.classify_copy(FIRST, &stripe), (1, 0));
    commit.id.generation = cluster.get_generation();
    assert!(matches!(cluster.commit(&commit), Err(Error::Expired { .. })));
}

#[test]
fn relocations_pass_the_fence_and_receipt_checks_one_by_one() {
    let mut cluster = Cluster::start(1);
    let commit = cluster.build_commit(&[FIRST], 1);
    cluster.commit(&commit).unwrap();
    cluster.run_until_idle();
    let stripe = &commit.parts[0].stripes[0];
    let holders: Vec<_> = stripe.receipts.iter().map(|receipt| receipt.server).collect();
    let new_holder =
        cluster.get_instance(cluster.placement.get_layout(FIRST).choose_replacement(stripe.id, &holders).unwrap());
    let copy = CopyId { fragment: FragmentId { stripe: stripe.id, index: 0 }, generation: cluster.get_generation() };
    let valid = Relocation { copy, old_holder: holders[0], new_holder };
    let relocations = vec![
        Relocation { copy: CopyId { generation: Generation(1), ..copy }, ..valid },
        Relocation { new_holder: ServerInstance { incarnation: Incarnation(0), ..new_holder }, ..valid },
        Relocation { new_holder: stripe.receipts[1], ..valid },
        valid,
    ];
    assert_eq!(cluster.classify_copy(FIRST, stripe), (0, 0));
    let results =
        cluster.call_maintenance(FIRST, MaintenanceCommand::Relocate { container: CONTAINER, relocations }).unwrap();
    assert!(
        matches!(
            results[..],
            [Err(Error::Expired { .. }), Err(Error::StaleMap { .. }), Err(Error::ConditionFailed(_)), Ok(())]
        ),
        "{results:?}"
    );
    cluster.kill_server(cluster.get_leader(FIRST));
    assert_eq!(cluster.classify_copy(FIRST, stripe), (1, 0));
}

#[test]
fn a_swap_frees_the_old_stripe_and_assigns_no_epoch() {
    let mut cluster = Cluster::start(1);
    let commit = cluster.build_commit(&[FIRST], 1);
    let epoch: Epoch = cluster.commit(&commit).unwrap();
    let old_stripe = commit.parts[0].stripes[0].id;
    let plan = cluster.get_view(FIRST).unwrap().index.plan_stripe_rewrite(CONTAINER, old_stripe, 2).unwrap().unwrap();
    let stripe = cluster
        .build_stripe(FIRST, StripeShape { payload_bytes: plan.get_payload_bytes(), data_count: 2, parity_count: 2 });
    let valid = StripeSwap { swap: plan.into_swap(Some(&stripe)).unwrap(), receipts: stripe.receipts };
    let mut swaps = vec![valid.clone(), valid.clone(), valid];
    swaps[0].receipts[0].incarnation.0 += 1;
    swaps[1].receipts.clear();
    let results = cluster.call_maintenance(FIRST, MaintenanceCommand::Swap { container: CONTAINER, swaps }).unwrap();
    assert!(
        matches!(results[..], [Err(Error::StaleMap { .. }), Err(Error::InvalidArgument(_)), Ok(())]),
        "{results:?}"
    );
    assert_eq!(cluster.freed_stripes, [old_stripe]);
    assert_eq!(cluster.get_view(FIRST).unwrap().last_epoch, epoch);
}

/// Returns the command that moves the first fragment of `stripe`.
fn build_relocation(cluster: &Cluster, stripe: StripeId, old_holder: ServerId, holder: ServerId) -> MaintenanceCommand {
    let copy = CopyId { fragment: FragmentId { stripe, index: 0 }, generation: cluster.get_generation() };
    let relocations = vec![Relocation { copy, old_holder, new_holder: cluster.get_instance(holder) }];
    MaintenanceCommand::Relocate { container: CONTAINER, relocations }
}

/// Commits a stripe, and moves its first fragment away from a holder that is no index replica. Returns the stripe, the
/// command that moves the fragment back, and that holder.
fn prepare_return_of_fragment(cluster: &mut Cluster) -> (NewStripe, MaintenanceCommand, ServerId) {
    let mut commit = cluster.build_commit(&[FIRST], 1);
    let members = cluster.placement.get_layout(FIRST).members.clone();
    commit.parts[0].stripes[0].receipts = members[4..7].iter().map(|member| cluster.get_instance(*member)).collect();
    cluster.commit(&commit).unwrap();
    let (stripe, holder, substitute) = (commit.parts[0].stripes[0].clone(), members[4], members[7]);
    cluster.call_maintenance(FIRST, build_relocation(cluster, stripe.id, holder, substitute)).unwrap();
    cluster.run_until_idle();
    let command = build_relocation(cluster, stripe.id, substitute, holder);
    (stripe, command, holder)
}

/// Restarts `holder` as if with an old disk, which has the first copy but not the one that moved back, and asks
/// `leader` about that copy.
fn sweep_old_disk(cluster: &mut Cluster, stripe: &NewStripe, holder: ServerId, leader: ServerId) -> Result<GroupReply> {
    cluster.crash_server(holder);
    cluster.start_servers(&[holder]);
    cluster.fetch_map(leader);
    let copy = CopyId { fragment: FragmentId { stripe: stripe.id, index: 0 }, generation: stripe.id.generation };
    let request =
        GroupRequest::FindGarbage { container: CONTAINER, holder: cluster.get_instance(holder), copies: vec![copy] };
    let token = cluster.submit_to(leader, FIRST, request);
    cluster.wait_for_reply(token)
}

#[test]
fn an_old_copy_is_not_garbage_while_the_return_of_its_fragment_is_in_the_log() {
    let mut cluster = Cluster::start(1);
    let (stripe, command, holder) = prepare_return_of_fragment(&mut cluster);
    let leader = cluster.get_leader(FIRST);
    cluster.submit_command(leader, FIRST, command);
    let result = sweep_old_disk(&mut cluster, &stripe, holder, leader);
    assert!(matches!(result, Err(Error::GroupNotReady { .. })), "{result:?}");
    cluster.run_until_idle();
    assert_eq!(cluster.classify_copy(FIRST, &stripe), (0, 0));
}

#[test]
fn a_deposed_leader_calls_no_copy_garbage() {
    let mut cluster = Cluster::start(1);
    let (stripe, command, _) = prepare_return_of_fragment(&mut cluster);
    let deposed = cluster.get_leader(FIRST);
    cluster.isolate_server(deposed);
    cluster.mark_down(&[deposed]);
    cluster.read(FIRST, LATEST).unwrap();
    assert_eq!(cluster.call_maintenance(FIRST, command), Ok(vec![Ok(())]));
    let result = sweep_old_disk(&mut cluster, &stripe, stripe.receipts[0].server, deposed);
    assert!(matches!(result, Err(Error::GroupNotReady { .. })), "{result:?}");
}

#[test]
fn members_are_not_current_while_a_change_and_its_reversal_are_in_the_log() {
    let mut cluster = Cluster::start(1);
    let (leader, member) = (cluster.get_leader(FIRST), cluster.placement.get_layout(FIRST).members[7]);
    cluster.mark_down(&[member]);
    cluster.fetch_map(leader);
    cluster.readmit_server(member);
    cluster.fetch_map(leader);
    assert!(!cluster.get_view(FIRST).unwrap().are_members_current);
    cluster.run_until_idle();
    assert!(cluster.get_view(FIRST).unwrap().are_members_current);
}
