//! Arbitrary and damaged messages and stored states that pass their checksums. None may cause a panic.
//!
//! No node runs here, because it would contact the addresses in a message.

use std::sync::Arc;
use std::time::Duration;

use epochstore_fuzzing::{
    CHANGED_ENCODING_MESSAGE, compute_encoding_digest, damage_bytes, generate_value, get_iteration_count,
};
use epochstore_protocol::{
    ContainerId, ContainerOptions, Incarnation, NewServer, PoolId, PoolRequest, Response, ServerId, ServerInstance,
    decode, encode,
};
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::datagram::Datagram;
use crate::message::{LeaderResponse, PeerRequest};
use crate::view::{MapStamp, Publication, Update, Versions, View, compute_map_digest};
use crate::{MembershipChange, PoolState};

const NOW: Duration = Duration::from_secs(1_000_000);

/// Returns a pool of six servers with one container.
fn create_state() -> PoolState {
    let mut state = PoolState::new(PoolId(1));
    let make_server = |index| NewServer { address: format!("server-{index}:1"), fault_domain: String::new() };
    let format = PoolRequest::Format { servers: (0..6).map(make_server).collect(), group_count: 4 };
    let creation =
        PoolRequest::CreateContainer { token: 0, name: "storm".into(), options: ContainerOptions::default() };
    state.execute_request(NOW, &format).unwrap();
    state.execute_request(NOW, &creation).unwrap();
    let register = |index| MembershipChange::Register {
        previous: ServerInstance { server: ServerId(index), incarnation: Incarnation(0) },
        process_token: 1,
    };
    state.change_membership(&(0..6).map(register).collect::<Vec<_>>());
    state
}

/// Returns the count of accepted requests.
fn execute_arbitrary_commands(state: &mut PoolState, rng: &mut StdRng) -> usize {
    let execute_command = |_: &usize| {
        state.change_membership(&[generate_value(rng)]);
        state.expire_pins(NOW);
        state.is_horizon_advance_due(NOW, ContainerId(1), generate_value(rng), generate_value(rng));
        state.execute_request(NOW, &generate_value(rng)).is_ok()
    };
    (0..50).filter(execute_command).count()
}

/// Checks that whatever decodes from a damaged message encodes to a message that decodes too.
fn fuzz_decoder<T: Serialize + DeserializeOwned>() {
    let mut rng = StdRng::seed_from_u64(1);
    let decode_damaged = |_| decode::<T>(&damage_bytes(encode(&generate_value::<T>(&mut rng)), &mut rng)).ok();
    let accepted: Vec<_> = (0..get_iteration_count(500)).filter_map(decode_damaged).collect();
    assert!(!accepted.is_empty() && accepted.iter().all(|value| decode::<T>(&encode(value)).is_ok()));
}

#[test]
fn damaged_messages_never_cause_a_panic() {
    fuzz_decoder::<Datagram>();
    fuzz_decoder::<PeerRequest>();
    fuzz_decoder::<LeaderResponse>();
    fuzz_decoder::<Response>();
}

#[test]
fn arbitrary_commands_on_a_damaged_snapshot_never_cause_a_panic() {
    let mut accepted_count = 0;
    for seed in 0..get_iteration_count(200) as u64 {
        println!("seed={seed}");
        let (mut state, mut rng) = (create_state(), StdRng::seed_from_u64(seed));
        accepted_count += execute_arbitrary_commands(&mut state, &mut rng);
        if let Ok(mut damaged) = decode(&damage_bytes(encode(&state), &mut rng)) {
            execute_arbitrary_commands(&mut damaged, &mut rng);
        }
    }
    assert!(accepted_count > 0);
}

#[test]
fn a_damaged_update_never_changes_the_map() {
    let (state, mut rng) = (create_state(), StdRng::seed_from_u64(1));
    let map = state.get_map().map(Arc::clone).unwrap();
    let stamp = MapStamp { lineage: 1, log_index: 1, digest: compute_map_digest(&map) };
    let publication = Publication {
        map: Some(map.clone()),
        stamp,
        catalog: state.get_versioned_catalog().clone(),
        origin: Default::default(),
    };
    let bytes = encode(&publication.compute_update(Versions::default()));
    for _ in 0..get_iteration_count(5000) {
        let view = View::new(Publication::default());
        let damaged = decode::<Update>(&damage_bytes(bytes.clone(), &mut rng)).ok();
        damaged.into_iter().chain([generate_value(&mut rng)]).for_each(|update| _ = view.apply_update(update));
        assert!(view.get_map().is_none_or(|actual| actual == map));
    }
}

#[test]
fn messages_keep_their_encoding_within_a_wire_format_version() {
    use epochstore_protocol::{
        Commit, Error, FragmentRequest, GroupReply, GroupRequest, GroupStatus, Mutation, PoolReply, Query, QueryResult,
        Request, ServerStatus, WIRE_FORMAT_VERSION,
    };
    let digests = [
        compute_encoding_digest::<Request>(),
        compute_encoding_digest::<Response>(),
        compute_encoding_digest::<Error>(),
        compute_encoding_digest::<FragmentRequest>(),
        compute_encoding_digest::<GroupRequest>(),
        compute_encoding_digest::<GroupReply>(),
        compute_encoding_digest::<Commit>(),
        compute_encoding_digest::<Mutation>(),
        compute_encoding_digest::<Query>(),
        compute_encoding_digest::<QueryResult>(),
        compute_encoding_digest::<ServerStatus>(),
        compute_encoding_digest::<GroupStatus>(),
        compute_encoding_digest::<PoolRequest>(),
        compute_encoding_digest::<PoolReply>(),
        compute_encoding_digest::<PeerRequest>(),
        compute_encoding_digest::<LeaderResponse>(),
        compute_encoding_digest::<Datagram>(),
    ];
    let expected = [
        1379725117, 2795936334, 3186617232, 749618345, 3140452957, 2231898985, 1980899821, 2186491454, 2120824485,
        937925673, 3461882385, 3904871524, 1816143560, 1642472332, 836660031, 1716264115, 3362838909,
    ];
    assert_eq!((WIRE_FORMAT_VERSION, digests), (7, expected), "{CHANGED_ENCODING_MESSAGE}");
}
