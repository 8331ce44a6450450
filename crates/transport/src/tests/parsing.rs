//! Malformed, oversized and randomly damaged frames.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const VERSION_OFFSET: usize = 4;
const KIND_OFFSET: usize = 6;
const MESSAGE_LENGTH_OFFSET: usize = 16;
const PAYLOAD_LENGTH_OFFSET: usize = 20;

/// Returns a header with one field overwritten and a valid checksum.
fn create_altered_header(kind: FrameKind, offset: usize, field: &[u8]) -> Vec<u8> {
    let mut header = encode_frame(kind, &(), &[]);
    header[offset..][..field.len()].copy_from_slice(field);
    let checksum = compute_crc32c(&header[..HEADER_BYTES - 4]);
    header[HEADER_BYTES - 4..].copy_from_slice(&checksum.to_le_bytes());
    header
}

#[tokio::test]
async fn invalid_frames_are_refused_with_their_cause() {
    let server = TestServer::start_new_pool();
    let mut damaged_message = encode_frame(FrameKind::Request, &create_store(), &[]);
    damaged_message[HEADER_BYTES] ^= 1;
    let (handshake, request, maximum) = (FrameKind::Handshake, FrameKind::Request, u32::MAX.to_le_bytes());
    let congestion = FrameKind::Congestion;
    for (is_authenticated, bytes, expected) in [
        (false, vec![b'x'; HEADER_BYTES], "not an epochstore frame"),
        (false, create_altered_header(handshake, VERSION_OFFSET, &[99, 0]), "wire format version 99"),
        (false, create_altered_header(handshake, MESSAGE_LENGTH_OFFSET, &[0, 0, 1, 0]), "exceeds the limit of 512"),
        (false, encode_frame(request, &(), &[]), "before authentication"),
        (false, encode_frame(handshake, &1_u8, &[]), "cannot decode"),
        (true, create_altered_header(request, MESSAGE_LENGTH_OFFSET, &maximum), "message_bytes=4294967295"),
        (true, create_altered_header(request, PAYLOAD_LENGTH_OFFSET, &maximum), "payload_bytes=4294967295"),
        (true, create_altered_header(request, KIND_OFFSET, &[77, 0]), "unknown frame kind 77"),
        (true, encode_frame(FrameKind::Reply, &(), &[]), "expected a request"),
        (true, encode_frame(congestion, &(), &[]), "expected a request"),
        (true, create_altered_header(congestion, MESSAGE_LENGTH_OFFSET, &maximum), "message_bytes=4294967295"),
        (true, create_altered_header(congestion, PAYLOAD_LENGTH_OFFSET, &maximum), "payload_bytes=4294967295"),
        (true, damaged_message, "checksum mismatch"),
    ] {
        let mut stream = match is_authenticated {
            true => server.open_authenticated_stream().await,
            false => TcpStream::connect(&server.address).await.unwrap(),
        };
        stream.write_all(&bytes).await.unwrap();
        assert_contains(read_message::<Error>(&mut stream, FrameKind::Refusal).await, expected);
    }
    assert!(server.service.requests.lock().is_empty());
    server.assert_serving().await;
}

#[tokio::test]
async fn server_with_another_wire_format_is_a_version_mismatch() {
    let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let refuse_handshake = async {
        let mut stream = listener.accept().await.unwrap().0;
        stream.write_all(&create_altered_header(FrameKind::Refusal, VERSION_OFFSET, &[2, 0])).await.unwrap();
        stream
    };
    let connector = Connector::new(Credential::generate_pool());
    let request = connector.send_request(&address, &Request::GetStatus, Payload::new());
    let (result, _stream) = tokio::join!(limit_time(request), refuse_handshake);
    let expected = format!(
        "server {address}: received wire format version 2, but this program uses version {WIRE_FORMAT_VERSION}"
    );
    assert_eq!(result.unwrap_err(), Error::VersionMismatch(expected));
}

#[test]
fn every_bit_flip_in_a_header_or_message_is_detected() {
    let frame = encode_frame(FrameKind::Request, &create_store(), &[]);
    for bit_index in 0..8 * frame.len() {
        let mut damaged = frame.clone();
        damaged[bit_index / 8] ^= 1 << (bit_index % 8);
        let (header, body) = damaged.split_first_chunk().unwrap();
        assert!(Header::parse_bytes(header).and_then(|header| header.parse_body(body)).is_err(), "bit {bit_index}");
    }
}

#[tokio::test]
async fn random_messages_with_valid_checksums_get_replies() {
    let (server, mut random) = (TestServer::start_new_pool(), StdRng::seed_from_u64(1));
    let mut stream = server.open_authenticated_stream().await;
    let mut malformed_count = 0;
    for _ in 0..3000 {
        let mut message = encode(&create_store());
        message.resize(32, 0);
        for _ in 0..random.random_range(0..4) {
            message[random.random_range(0..32)] = random.random();
        }
        let message: [u8; 32] = message.try_into().unwrap();
        stream.write_all(&encode_frame(FrameKind::Request, &message, &[])).await.unwrap();
        let reply: Result<Response> = read_message(&mut stream, FrameKind::Reply).await;
        malformed_count += usize::from(matches!(reply, Err(Error::Malformed(_))));
    }
    assert!(malformed_count > 1000, "malformed_count={malformed_count}");
}

#[tokio::test]
async fn randomly_damaged_streams_deliver_only_intact_requests() {
    let (server, mut random) = (TestServer::start_new_pool(), StdRng::seed_from_u64(2));
    for _ in 0..300 {
        let frames =
            (0..4).map(|_| encode_frame(FrameKind::Request, &create_store(), &vec![1; random.random_range(0..99)]));
        let mut bytes = frames.collect::<Vec<_>>().concat();
        let index = random.random_range(0..bytes.len());
        match random.random_range(0..4) {
            0 => bytes[index] = random.random(),
            1 => bytes.insert(index, random.random()),
            2 => drop(bytes.remove(index)),
            _ => bytes.truncate(index),
        }
        let mut stream = server.open_authenticated_stream().await;
        stream.write_all(&bytes).await.unwrap();
    }
    server.assert_serving().await;
    let requests = server.service.requests.lock();
    assert!(requests.len() > 100);
    assert!(requests.iter().all(|request| [create_store(), create_fetch(70_000)].contains(request)));
}
