//! The limits of epochs and generations, and stored state that is beyond them.

use std::time::Duration;

use epochstore_protocol::{CommitPart, Epoch, Error, GroupRequest, compute_epoch_limit};
use epochstore_simulator::Cluster;

use crate::requests::*;

const DECADE_SECONDS: i64 = 10 * 365 * 24 * 3600;

fn restart_with_clock_offset(cluster: &mut Cluster, offset_seconds: i64) {
    for server in cluster.list_servers() {
        cluster.crash_server(server);
        cluster.get_server(server).wall_clock_offset_seconds = offset_seconds;
    }
    cluster.start_servers(&cluster.list_servers());
    cluster.run_for(Duration::from_secs(5));
}

#[test]
fn no_sequence_of_requests_and_restarts_pushes_epochs_past_the_limit() {
    let mut cluster = Cluster::start(1);
    for round in 0..3 {
        cluster.call_group(FIRST, GroupRequest::Close(compute_epoch_limit(cluster.get_unix_time()))).unwrap();
        let results = [(); 8].map(|()| {
            let part = CommitPart { group: FIRST, stripes: Vec::new(), writes: vec![Vec::new(); 65_536] };
            let commit = cluster.build_commit_from_parts(vec![part]);
            cluster.commit(&commit)
        });
        assert!(matches!(results, [Ok(_), .., Err(Error::GroupNotReady { .. })]), "{results:?}");
        let last_epoch = cluster.get_view(FIRST).unwrap().last_epoch;
        let close = GroupRequest::Close(last_epoch);
        assert!(matches!(cluster.call_group(SECOND, close.clone()), Err(Error::GroupNotReady { .. })));
        cluster.run_for(Duration::from_millis(300));
        cluster.call_group(SECOND, close).unwrap();
        assert!(cluster.write(&[FIRST, SECOND], round).0 > last_epoch);
        cluster.run_for(Duration::from_secs(100));
        assert!(cluster.get_view(FIRST).unwrap().expiry_fence <= cluster.get_generation());
        restart_with_clock_offset(&mut cluster, 0);
        assert_eq!(cluster.get_pool_time(), cluster.get_unix_time());
    }
}

#[test]
fn the_pool_time_continues_from_stored_state_after_all_clocks_are_set_back() {
    for offset_seconds in [-3 * DECADE_SECONDS, -DECADE_SECONDS / 100] {
        let mut cluster = Cluster::start(1);
        let (first_epoch, _) = cluster.write(&[FIRST], 1);
        let abandoned = cluster.build_commit(&[SECOND], 1).parts[0].stripes[0].clone();
        restart_with_clock_offset(&mut cluster, offset_seconds);
        assert!(cluster.get_pool_time() > first_epoch.to_unix_time());
        assert!(cluster.write(&[FIRST, SECOND], 2).0 > first_epoch);
        cluster.run_until_idle();
        assert_eq!(cluster.freed_stripes.len(), 1);
        assert_eq!(cluster.classify_copy(SECOND, &abandoned), (1, 0));
    }
}

#[test]
fn no_request_closes_an_epoch_over_61_minutes_ahead() {
    let mut cluster = Cluster::start(1);
    for lead_seconds in [3670, 7200, 300 * 24 * 3600] {
        let epoch = Epoch::from_unix_time(cluster.get_unix_time() + Duration::from_secs(lead_seconds));
        let result = cluster.call_group(FIRST, GroupRequest::Close(epoch));
        assert!(matches!(result, Err(Error::GroupNotReady { .. } | Error::EpochInFuture { .. })), "{result:?}");
        assert!(cluster.write(&[FIRST], 1).0.to_unix_time() <= cluster.get_unix_time());
    }
}

#[test]
fn a_start_with_slightly_earlier_clocks_delays_no_commit() {
    for offset_seconds in [-1800, -3700, -5400, -7250, -10_800] {
        let mut cluster = Cluster::start(1);
        let (first_epoch, _) = cluster.write(&[FIRST], 1);
        restart_with_clock_offset(&mut cluster, offset_seconds);
        cluster.call_group(SECOND, GroupRequest::Close(first_epoch)).unwrap();
        assert!(cluster.write(&[FIRST, SECOND], 2).0 > first_epoch);
    }
}
