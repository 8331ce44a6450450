//! Handshakes, derivation, expiry, revocation, datagrams and pool files.

use std::os::unix::fs::PermissionsExt;

use super::*;
use crate::PoolFile;

async fn get_refusal(server: &TestServer, credential: Credential) -> Error {
    let error = server.send_request(&Connector::new(credential), &create_fetch(1), &[]).await.unwrap_err();
    assert!(matches!(error, Error::PermissionDenied(_)), "{error}");
    error
}

#[tokio::test]
async fn another_pool_is_named() {
    let (server, foreign) = (TestServer::start_new_pool(), Credential::generate_pool());
    let error = get_refusal(&server, foreign.clone()).await;
    assert_contains(&error, &foreign.claims.pool.to_string());
    assert_contains(&error, &server.credential.claims.pool.to_string());
}

#[tokio::test]
async fn foreign_server_is_a_disconnection_once_the_credential_is_verified() {
    let (server, foreign_server) = (TestServer::start_new_pool(), TestServer::start_new_pool());
    let connector = Connector::new(server.derive_administrator());
    server.send_request(&connector, &Request::GetStatus, &[]).await.unwrap();
    for connector in [connector.create_sibling(), connector] {
        let result = foreign_server.send_request(&connector, &Request::GetStatus, &[]).await;
        assert!(matches!(result, Err(Error::Disconnected { was_sent: false, .. })), "{result:?}");
    }
}

#[tokio::test]
async fn request_does_not_reach_another_server_at_the_same_socket_address() {
    let server = TestServer::start_new_pool();
    server.service.advertised_address.set("other:1".into()).unwrap();
    let seed_connector = Connector::for_any_server(server.credential.clone());
    for connector in [Connector::new(server.credential.clone()), seed_connector.create_sibling()] {
        let error = server.send_request(&connector, &create_store(), b"x").await.unwrap_err();
        assert!(matches!(error, Error::Disconnected { was_sent: false, .. }), "{error:?}");
        assert_contains(error, "advertises other:1");
    }
    assert!(server.service.requests.lock().is_empty());
    server.send_request(&seed_connector, &Request::GetStatus, &[]).await.unwrap();
}

#[tokio::test]
async fn altered_claims_are_refused() {
    let server = TestServer::start_new_pool();
    let original = server.derive_administrator().derive(Role::ReadOnly(CONTAINER), Some(u64::MAX)).unwrap();
    let alterations: [fn(&mut Credential); 7] = [
        |credential| credential.claims.role = Role::ReadWrite(CONTAINER),
        |credential| credential.claims.role = Role::Administrator,
        |credential| (credential.claims.role, credential.issuer) = (Role::Server, None),
        |credential| credential.claims.expiry_unix_seconds = None,
        |credential| credential.claims.id.0 ^= 1,
        |credential| credential.issuer = None,
        |credential| credential.secret.0[0] ^= 1,
    ];
    for alter in alterations {
        let mut credential = original.clone();
        alter(&mut credential);
        get_refusal(&server, credential).await;
    }
    assert!(server.service.requests.lock().is_empty());
}

#[test]
fn derivation_only_reduces_rights() {
    let root = Credential::generate_pool();
    let administrator = root.derive(Role::Administrator, None).unwrap();
    let writer = administrator.derive(Role::ReadWrite(CONTAINER), None).unwrap();
    assert!(administrator.derive(Role::Server, None).is_err());
    assert!(administrator.derive(Role::Administrator, None).is_err());
    assert!(writer.derive(Role::ReadOnly(CONTAINER), None).is_err());
}

#[tokio::test]
async fn expiry_and_revocation_apply_to_open_connections_and_derived_credentials() {
    let server = TestServer::start_new_pool();
    let expired = server.credential.derive(Role::Administrator, Some(1)).unwrap();
    assert_contains(get_refusal(&server, expired.derive(Role::ReadOnly(CONTAINER), None).unwrap()).await, "expired");
    assert_contains(get_refusal(&server, expired).await, "expired");

    let administrator = server.derive_administrator();
    let reader = administrator.derive(Role::ReadOnly(CONTAINER), None).unwrap();
    let connector = Connector::new(reader.clone());
    for revoked in [reader.claims.id, administrator.claims.id] {
        server.service.revoked_credentials.lock().clear();
        server.send_request(&connector, &create_fetch(1), &[]).await.unwrap();
        server.service.revoked_credentials.lock().insert(revoked);
        assert_contains(server.send_request(&connector, &create_fetch(1), &[]).await.unwrap_err(), "revoked");
    }
}

#[tokio::test]
async fn revocation_ends_idle_connections_and_refuses_new_ones() {
    let server = TestServer::start_new_pool();
    let (valid, revoked) = (server.derive_administrator(), server.derive_administrator());
    let derived = revoked.derive(Role::ReadOnly(CONTAINER), None).unwrap();
    let open_stream = async |credential| {
        let mut stream = TcpStream::connect(&server.address).await.unwrap();
        let (destination, now) = (Destination::new(&server.address), std::time::Instant::now());
        authenticate_server(&mut stream, credential, destination, now, None).await.unwrap();
        stream
    };
    let valid_stream = open_stream(&valid).await;
    let revoked_streams = [open_stream(&revoked).await, open_stream(&revoked).await, open_stream(&derived).await];
    server.send_request(&Connector::new(derived.clone()), &create_fetch(1), &[]).await.unwrap();
    server.service.revoked_credentials.lock().insert(revoked.claims.id);
    for mut stream in revoked_streams {
        limit_time(tokio::io::AsyncReadExt::read_to_end(&mut stream, &mut Vec::new())).await.unwrap();
    }
    assert_eq!(valid_stream.try_read(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
    assert_contains(get_refusal(&server, derived).await, "revoked");
}

type Challenge =
    ([u8; 16], crate::handshake::Endpoint, Result<Stamp>, [u8; 32], Option<crate::signature::ServerSignature>);
type Stamp = Option<epochstore_protocol::HistoryStamp>;

#[tokio::test]
async fn recorded_handshake_has_no_secret_and_cannot_be_replayed() {
    let server = TestServer::start_new_pool();
    let proxy = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
    let credential = server.derive_administrator();
    let proxy_address = server.service.advertised_address.get_or_init(|| proxy.local_addr().unwrap().to_string());
    let mut client = TcpStream::connect(proxy_address).await.unwrap();
    let record_handshake = async {
        let (mut downstream, mut upstream) =
            (proxy.accept().await.unwrap().0, TcpStream::connect(&server.address).await.unwrap());
        let hello: (crate::credential::Identity, [u8; 16], Stamp, Option<String>) =
            read_message(&mut downstream, FrameKind::Handshake).await;
        let hello = encode_frame(FrameKind::Handshake, &hello, &[]);
        upstream.write_all(&hello).await.unwrap();
        let challenge: Challenge = read_message(&mut upstream, FrameKind::Handshake).await;
        let challenge = encode_frame(FrameKind::Handshake, &challenge, &[]);
        downstream.write_all(&challenge).await.unwrap();
        let proof: ([u8; 16], [u8; 32]) = read_message(&mut downstream, FrameKind::Handshake).await;
        ([hello, challenge, encode_frame(FrameKind::Handshake, &proof, &[])], proof)
    };
    // The age of the connection is not under test.
    let connect_time = std::time::Instant::now() + Duration::from_secs(3600);
    let (result, (frames, (nonce, proof))) = tokio::join!(
        authenticate_server(&mut client, &credential, Destination::new(proxy_address), connect_time, None),
        record_handshake
    );
    result.unwrap();
    assert!(!frames.concat().windows(8).any(|window| window == &credential.secret.0[..8]));

    // Delayed packets repeat the whole frame, whereas an attacker would insert the new nonce.
    for (is_nonce_replaced, expected) in [(false, "challenge of an earlier connection"), (true, "does not match")] {
        let mut replay = TcpStream::connect(&server.address).await.unwrap();
        replay.write_all(&frames[0]).await.unwrap();
        let (new_nonce, _, history, ..) = read_message::<Challenge>(&mut replay, FrameKind::Handshake).await;
        history.unwrap();
        let answer = (if is_nonce_replaced { new_nonce } else { nonce }, proof);
        replay.write_all(&encode_frame(FrameKind::Handshake, &answer, &[])).await.unwrap();
        assert_contains(read_message::<Error>(&mut replay, FrameKind::Refusal).await, expected);
    }
}

#[tokio::test]
async fn process_on_a_stopped_servers_port_cannot_relay_a_handshake() {
    for is_target_restarted in [false, true] {
        let credential = Credential::generate_pool();
        let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let relay_connection = async {
            let mut downstream = listener.accept().await.unwrap().0;
            drop(listener);
            let server =
                TestServer::start_at(if is_target_restarted { &address } else { "127.0.0.1:0" }, credential.clone());
            server.service.advertised_address.set(server.address.clone()).unwrap();
            let mut upstream = TcpStream::connect(&server.address).await.unwrap();
            let _ = tokio::io::copy_bidirectional(&mut downstream, &mut upstream).await;
            server
        };
        let connector = Connector::for_any_server(credential.clone());
        let request = connector.send_request(&address, &create_fetch(1), Payload::new());
        let (result, server) = limit_time(async { tokio::join!(request, relay_connection) }).await;
        assert!(matches!(result, Err(Error::Disconnected { was_sent: false, .. })), "{result:?}");
        assert_contains(result.unwrap_err(), "is relayed");
        assert_eq!(server.service.requests.lock().len(), 0);
    }
}

#[test]
fn datagrams_are_authenticated() {
    let credential = Credential::generate_pool();
    let sealed = credential.seal_datagram(b"probe");
    assert_eq!(credential.open_datagram(&sealed), Some(&b"probe"[..]));
    assert_eq!(Credential::generate_pool().open_datagram(&sealed), None);
    assert_eq!(credential.derive(Role::Administrator, None).unwrap().open_datagram(&sealed), None);
    for index in 0..sealed.len() {
        let mut altered = sealed.clone();
        altered[index] ^= 1;
        assert_eq!(credential.open_datagram(&altered), None);
        assert_eq!(credential.open_datagram(&sealed[..index]), None);
    }
}

#[tokio::test]
async fn pool_file_is_private_and_its_errors_omit_the_secret() {
    let (server, directory) = (TestServer::start_new_pool(), tempfile::tempdir().unwrap());
    let path = directory.path().join("pool.toml");
    let credential = server.derive_administrator().derive(Role::ReadWrite(CONTAINER), Some(1 << 40)).unwrap();
    let secret = hex::encode(credential.secret.0);
    PoolFile { servers: vec![server.address.clone()], credential }.save(&path).unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let loaded = PoolFile::load(&path).unwrap();
    assert_eq!(loaded.servers, std::slice::from_ref(&server.address));
    assert!(!format!("{loaded:?}").contains("secret"));
    server.send_request(&Connector::new(loaded.credential), &create_store(), b"x").await.unwrap();

    let text = std::fs::read_to_string(&path).unwrap();
    for (original, replacement, expected) in [
        ("secret =", "secrte =", "unknown field `secrte`"),
        ("secret = \"", "secret = \"0", "64 hexadecimal digits"),
        ("secret = \"", "secret = ", "line 4"),
        ("container = 1", "", "`container` must be set"),
    ] {
        std::fs::write(&path, text.replace(original, replacement)).unwrap();
        let error = PoolFile::load(&path).unwrap_err();
        assert_contains(&error, expected);
        assert!(!error.to_string().contains(&secret[..16]), "{error}");
    }
}
