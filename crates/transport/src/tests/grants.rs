//! Announced payloads and paced replies.

use futures::future::try_join_all;

use super::*;
use crate::frame::GrantMessage;
use crate::link::UNSCHEDULED_BYTES_MAX;

static PAYLOAD: [u8; 256 << 10] = [3; _];

fn encode_announcement(payload_bytes: usize) -> Vec<u8> {
    encode_frame(FrameKind::Announcement, &(payload_bytes, create_store()), &[])
}

async fn open_granted_stream(server: &TestServer) -> TcpStream {
    let mut stream = server.open_authenticated_stream().await;
    stream.write_all(&encode_announcement(PAYLOAD.len())).await.unwrap();
    read_message::<GrantMessage>(&mut stream, FrameKind::Grant).await;
    stream
}

#[tokio::test]
async fn only_large_payloads_are_scheduled() {
    let server = TestServer::start_new_pool();
    let connector = Connector::new(server.derive_administrator());
    for (payload_bytes, expected_count) in [(UNSCHEDULED_BYTES_MAX / 2, 0), (UNSCHEDULED_BYTES_MAX + 1, 1)] {
        let payload = &PAYLOAD[..payload_bytes];
        assert!(server.send_request(&connector, &create_store(), payload).await.unwrap().payload == payload);
        let link = server.service.link.get().unwrap();
        assert_eq!(link.get_ingress_counters().delivered_count, expected_count);
        wait_until(|| link.get_egress_counters().delivered_count == expected_count).await;
    }
}

#[tokio::test]
async fn a_refused_announcement_gets_no_grant() {
    let server = TestServer::start_new_pool();
    let connector = Connector::new(server.derive_administrator());
    let Request::Fragment { scope, request, .. } = create_store() else { unreachable!() };
    let request = Request::Fragment { map_version: MapVersion(0), scope, request };
    let reply = server.send_request(&connector, &request, &PAYLOAD).await;
    assert!(matches!(reply, Err(Error::StaleMap { .. })), "{reply:?}");
    assert_eq!(server.service.link.get().unwrap().get_ingress_counters().delivered_bytes, 0);
}

#[tokio::test]
async fn senders_that_pause_inside_granted_payloads_block_nobody_and_can_resume() {
    let server = TestServer::start_new_pool();
    let frame = encode_frame(FrameKind::Payload, &(), &PAYLOAD);
    let mut paused = Vec::new();
    for (prefix, suffix) in (0..128).map(|index| frame.split_at(index * 2000)) {
        let mut stream = open_granted_stream(&server).await;
        limit_time(stream.write_all(prefix)).await.unwrap();
        paused.push((stream, suffix));
    }
    server.assert_serving().await;
    for (mut stream, suffix) in paused {
        limit_time(stream.write_all(suffix)).await.unwrap();
        assert_eq!(read_message::<Result<Response>>(&mut stream, FrameKind::Reply).await, Ok(Response::Done));
    }
}

#[tokio::test]
async fn requests_can_be_cancelled_at_any_stage() {
    let server = TestServer::start_new_pool();
    let connector = Connector::new(server.derive_administrator());
    let buffer: Arc<[u8]> = PAYLOAD.into();
    let send_request = |index: usize| match index % 3 {
        0 => connector.send_request(&server.address, &create_fetch(PAYLOAD.len() as u32), Payload::new()),
        _ => connector.send_request(
            &server.address,
            &create_store(),
            [Bytes::from_owner(buffer.clone())].into_iter().collect(),
        ),
    };
    for _ in 0..10 {
        let mut replies = Vec::from_iter((0..40).map(send_request));
        limit_time(replies.remove(1)).await.unwrap();
        let kept = Vec::from_iter(replies.into_iter().step_by(2));
        assert!(limit_time(try_join_all(kept)).await.unwrap().iter().all(|reply| reply.payload.len() == PAYLOAD.len()));
    }
    wait_until(|| connector.get_unresponsive_time(&server.address).is_none() && Arc::strong_count(&buffer) == 1).await;
    let link = server.service.link.get().unwrap();
    assert_eq!(link.get_ingress_counters().waiting_bytes + link.get_egress_counters().waiting_bytes, 0);
}

#[tokio::test]
async fn a_payload_must_match_one_valid_announcement() {
    let server = TestServer::start_new_pool();
    let payload = encode_frame(FrameKind::Payload, &(), b"data");
    for (frames, expected) in
        [(payload.clone(), "did not announce"), (encode_announcement(usize::MAX), "exceeds a limit")]
    {
        let mut stream = server.open_authenticated_stream().await;
        stream.write_all(&frames).await.unwrap();
        assert_contains(read_message::<Error>(&mut stream, FrameKind::Refusal).await, expected);
    }
    for (frames, expected) in [(payload, "did not announce"), (encode_announcement(4), "announced twice")] {
        let mut stream = open_granted_stream(&server).await;
        stream.write_all(&frames).await.unwrap();
        assert_contains(read_message::<Error>(&mut stream, FrameKind::Refusal).await, expected);
    }
    server.assert_serving().await;
}

#[tokio::test]
async fn a_reader_learns_of_many_waiting_writers_but_not_of_a_few() {
    let server = TestServer::start_new_pool();
    let (reader, mut streams) = (Connector::new(server.derive_administrator()), Vec::new());
    for (writer_count, expected) in [(4, false), (40, true)] {
        while streams.len() < writer_count {
            streams.push(server.open_authenticated_stream().await);
        }
        // The writers never send a payload, so most of their announcements keep waiting.
        let encode = |index| {
            let (request_id, message) = ((100 * writer_count + index) as u64, (PAYLOAD_BYTES_MAX, create_store()));
            EncodedFrame::new(FrameKind::Announcement, request_id, &message, Payload::new()).unwrap().head.to_vec()
        };
        for stream in &mut streams {
            stream.write_all(&Vec::from_iter((0..8).flat_map(encode))).await.unwrap();
        }
        let get_waiting_bytes = || server.service.link.get().unwrap().get_ingress_counters().waiting_bytes as usize;
        wait_until(|| get_waiting_bytes() >= 5 * writer_count * PAYLOAD_BYTES_MAX).await;
        server.send_request(&reader, &create_fetch(1000), &[]).await.unwrap();
        assert_eq!(reader.has_write_backlog(), expected, "writer_count={writer_count}");
    }
}

#[tokio::test]
async fn a_sender_that_reads_its_grants_late_renews_each_once() {
    let (server, mut paused_streams) = (TestServer::start_new_pool(), Vec::new());
    // Further senders make the standing window smaller than the payload.
    for _ in 0..8 {
        paused_streams.push(open_granted_stream(&server).await);
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (credential, address) = (server.derive_administrator(), server.address.clone());
    let store = async move {
        let reply = Connector::new(credential).send_request(&address, &create_store(), create_payload(&PAYLOAD));
        let stall_thread = async {
            loop {
                std::thread::sleep(4 * crate::link::GRANT_AGE_MAX);
                tokio::task::yield_now().await;
            }
        };
        tokio::select! { reply = reply => reply, never = stall_thread => never }
    };
    let reply = limit_time(tokio::task::spawn_blocking(move || runtime.block_on(store))).await.unwrap();
    assert!(reply.unwrap().payload == PAYLOAD[..]);
    assert_eq!(server.service.link.get().unwrap().get_ingress_counters().renewal_count, 1);
}

#[tokio::test]
async fn a_sender_does_not_wait_until_each_paused_one_has_had_a_grant() {
    const PAUSED_COUNT: u64 = 400;
    let server = TestServer::start_new_pool();
    let mut streams = Vec::new();
    for _ in 0..PAUSED_COUNT {
        streams.push(server.open_authenticated_stream().await);
    }
    for stream in &mut streams {
        stream.write_all(&encode_announcement(PAYLOAD.len())).await.unwrap();
    }
    server.assert_serving().await;
    let counters = server.service.link.get().unwrap().get_ingress_counters();
    assert!(counters.late_count < PAUSED_COUNT / 2, "{counters:?}");

    // The connections are suspended one after another, and any of them may get a grant meanwhile.
    let probe = encode_frame(FrameKind::Probe, &(), &[]);
    let has_only_probes = |stream: &&mut TcpStream| {
        let mut bytes = [0; 32 * HEADER_BYTES];
        let length = stream.try_read(&mut bytes).expect("every connection was probed");
        let is_probe = |header| Header::parse_bytes(header).is_ok_and(|header| header.kind == FrameKind::Probe);
        bytes[..length].as_chunks().0.iter().all(is_probe)
    };
    let stream = streams.iter_mut().rfind(has_only_probes).unwrap();
    stream.write_all(&probe).await.unwrap();
    read_message::<GrantMessage>(stream, FrameKind::Grant).await;
    assert!(server.service.link.get().unwrap().get_ingress_counters().waiting_bytes < counters.waiting_bytes);
}
