//! Mutual challenge-response authentication.
//!
//! ```text
//! client -> server   Hello: identity, client nonce, history stamp, tunnel address
//! server -> client   Challenge: server nonce, endpoint, history stamp, HMAC(secret, ServerProof, transcript),
//!                    signature of the transcript
//! client -> server   server nonce, HMAC(secret, ClientProof, transcript), followed at once by requests
//! ```
//!
//! The transcript is the wire version, the identity, both nonces and stamps and the endpoint, so a proof is useless on
//! another connection. The client checks the endpoint before it sends its proof, so a relay never obtains one.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use ed25519_dalek::SigningKey;
use epochstore_protocol::{Error, HistoryStamp, Result, Role, WIRE_FORMAT_VERSION, decode, encode};
use rustix::net::{SendFlags, send};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, Interest};
use tokio::net::TcpStream;

use crate::Service;
use crate::credential::{Credential, Identity, Purpose, SECRET_BYTES, generate_random_bytes};
use crate::frame::{EncodedFrame, FrameKind, HEADER_BYTES, Header, Payload};
use crate::signature::ServerSignature;
use crate::socket::convert_io_error;

/// Long enough for a host on which thousands of processes start at once.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// Upper bounds of a frame from an unauthenticated peer.
const CLIENT_FRAME_BYTES_MAX: usize = 512;
const SERVER_FRAME_BYTES_MAX: usize = 1024;
pub(crate) const ECHO_PADDING: &[u8] = &[0; crate::LARGE_PACKET_BYTES];

type Nonce = [u8; 16];
type Proof = [u8; SECRET_BYTES];

#[derive(Serialize, Deserialize)]
struct Hello {
    identity: Identity,
    nonce: Nonce,
    /// The highest stamp of the client's earlier handshakes.
    history: Option<HistoryStamp>,
    /// See [`Destination::tunnel_address`].
    tunnel_address: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Challenge {
    nonce: Nonce,
    endpoint: Endpoint,
    /// See [`Service::continue_history`].
    history: Result<Option<HistoryStamp>>,
    proof: Proof,
    /// Absent if the client is a server.
    signature: Option<ServerSignature>,
}

/// The server to which a connection is opened.
#[derive(Clone, Copy)]
pub(crate) struct Destination<'a> {
    pub address: &'a str,
    /// Otherwise the server must advertise `address`, which is its identity in the pool map.
    pub is_any_server_accepted: bool,
    /// The server passes all bytes after the handshake on to the server at this address.
    pub tunnel_address: Option<&'a str>,
}

impl<'a> Destination<'a> {
    pub(crate) fn new(address: &'a str) -> Self {
        Self { address, is_any_server_accepted: false, tunnel_address: None }
    }
}

/// The server's end of a connection, as the server sees it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Endpoint {
    server_address: SocketAddr,
    client_address: SocketAddr,
    advertised_address: Option<String>,
    /// A lower bound of the time for which the server has held its port.
    listen_duration: Duration,
}

impl Endpoint {
    pub(crate) fn new(stream: &TcpStream, advertised_address: Option<&str>, listen_time: Instant) -> Result<Self> {
        let (server_address, client_address) = get_addresses(stream)?;
        let advertised_address = advertised_address.map(String::from);
        Ok(Self { server_address, client_address, advertised_address, listen_duration: listen_time.elapsed() })
    }

    /// Refuses an endpoint that is not `destination`, or not the other end of `stream`, which was opened after `connect_time`.
    ///
    /// Address translation changes the socket addresses. Then the server must be the intended one, and must have held
    /// its port since before `connect_time`, so that no other process can have accepted `stream` there.
    fn verify_connection(&self, stream: &TcpStream, destination: Destination<'_>, connect_time: Instant) -> Result<()> {
        let Destination { address, is_any_server_accepted, .. } = destination;
        if let Some(advertised) = &self.advertised_address
            && advertised != address
            && !is_any_server_accepted
        {
            return Err(Error::Io(format!("the server that answered advertises {advertised}, not {address}")));
        }
        let (client_address, server_address) = get_addresses(stream)?;
        let is_same_socket = self.server_address == server_address;
        let is_intended_server = is_same_socket || self.advertised_address.as_deref() == Some(address);
        if is_same_socket && self.client_address == client_address
            || is_intended_server && self.listen_duration > connect_time.elapsed()
        {
            return Ok(());
        }
        // The caller treats an I/O error like a stopped server, and uses the others.
        Err(Error::Io(format!(
            "the connection to {address} is relayed: the server that answered has listened on {} for {:?} and \
             advertises {}",
            self.server_address,
            self.listen_duration,
            self.advertised_address.as_deref().unwrap_or("no other address")
        )))
    }
}

/// Returns the local and the peer address, in a form that is equal on IPv4 and dual-stack sockets.
fn get_addresses(stream: &TcpStream) -> Result<(SocketAddr, SocketAddr)> {
    let normalize = |address: SocketAddr| SocketAddr::new(address.ip().to_canonical(), address.port());
    let (local, peer) = (stream.local_addr().map_err(convert_io_error)?, stream.peer_addr().map_err(convert_io_error)?);
    Ok((normalize(local), normalize(peer)))
}

/// Runs the client's side of the handshake, on a `stream` that was opened to `destination` after `connect_time`.
/// Returns the server's successor of `history`.
pub(crate) async fn authenticate_server(
    stream: &mut TcpStream,
    credential: &Credential,
    destination: Destination<'_>,
    connect_time: Instant,
    history: Option<HistoryStamp>,
) -> Result<Option<HistoryStamp>> {
    let tunnel_address = destination.tunnel_address.map(String::from);
    let hello = Hello { identity: credential.get_identity(), nonce: generate_random_bytes(), history, tunnel_address };
    write_message(stream, FrameKind::Handshake, &hello, SendFlags::empty()).await?;
    let challenge: Challenge = read_message(stream, SERVER_FRAME_BYTES_MAX).await?;
    let transcript = encode_transcript(&hello, challenge.nonce, &challenge.endpoint, &challenge.history);
    if !credential.secret.verify_tag(Purpose::ServerProof, &transcript, &challenge.proof) {
        return Err(create_proof_error(&hello.identity));
    }
    credential.verify_server_signature(&transcript, challenge.signature.as_ref())?;
    challenge.endpoint.verify_connection(stream, destination, connect_time)?;
    let history = challenge.history?;
    // A connection is opened for a request, so the proof shares a TCP segment and the server's wakeup with that.
    let proof = credential.secret.compute_tag(Purpose::ClientProof, &transcript);
    write_message(stream, FrameKind::Handshake, &(challenge.nonce, proof), SendFlags::MORE).await.map(|()| history)
}

/// Runs the server's side of the handshake, and tells a client that fails it why. Also returns the tunnel address.
pub(crate) async fn authenticate_client(
    stream: &mut TcpStream,
    credential: &Credential,
    signing_key: &SigningKey,
    endpoint: Endpoint,
    service: &impl Service,
) -> Result<(Identity, Option<String>)> {
    let result = challenge_client(stream, credential, signing_key, endpoint, service).await;
    if let Err(error) = &result {
        // The client may have disconnected, and `error` is the cause to report in either case.
        let _ = write_message(stream, FrameKind::Refusal, error, SendFlags::empty()).await;
    }
    result
}

async fn challenge_client(
    stream: &mut TcpStream,
    credential: &Credential,
    signing_key: &SigningKey,
    endpoint: Endpoint,
    service: &impl Service,
) -> Result<(Identity, Option<String>)> {
    let hello: Hello = read_message(stream, CLIENT_FRAME_BYTES_MAX).await?;
    let secret = credential.recompute_secret(&hello.identity)?;
    let nonce = generate_random_bytes();
    // Servers compare their histories at the registration.
    let is_server = hello.identity.claims.role == Role::Server;
    let history = if is_server { Ok(None) } else { service.continue_history(hello.history) };
    let transcript = encode_transcript(&hello, nonce, &endpoint, &history);
    let proof = secret.compute_tag(Purpose::ServerProof, &transcript);
    let signature = (!is_server).then(|| ServerSignature::sign_transcript(signing_key, &transcript));
    let challenge = Challenge { nonce, endpoint, history, proof, signature };
    write_message(stream, FrameKind::Handshake, &challenge, SendFlags::empty()).await?;
    let (answered_nonce, proof): (Nonce, Proof) = read_message(stream, CLIENT_FRAME_BYTES_MAX).await?;
    // With SYN cookies, a delayed copy of `hello` opens a connection again after its handshake has timed out.
    if answered_nonce != nonce {
        return Err(Error::Unavailable("the handshake answers the challenge of an earlier connection".into()));
    }
    if !secret.verify_tag(Purpose::ClientProof, &transcript, &proof) {
        return Err(create_proof_error(&hello.identity));
    }
    Ok((hello.identity, hello.tunnel_address))
}

fn encode_transcript(
    hello: &Hello,
    server_nonce: Nonce,
    endpoint: &Endpoint,
    history: &Result<Option<HistoryStamp>>,
) -> Vec<u8> {
    encode(&(WIRE_FORMAT_VERSION, hello, server_nonce, endpoint, history))
}

fn create_proof_error(identity: &Identity) -> Error {
    Error::PermissionDenied(format!("the secret of credential {} does not match the server's key", identity.claims.id))
}

/// Returns once full-sized packets have passed in both directions. It must directly follow [`authenticate_server`].
pub(crate) async fn exchange_echo(stream: &mut TcpStream) -> Result<()> {
    write_message(stream, FrameKind::Handshake, &ECHO_PADDING, SendFlags::empty()).await?;
    read_message::<Vec<u8>>(stream, SERVER_FRAME_BYTES_MAX + ECHO_PADDING.len()).await.map(drop)
}

async fn write_message(stream: &TcpStream, kind: FrameKind, message: &impl Serialize, flags: SendFlags) -> Result<()> {
    let frame = EncodedFrame::new(kind, 0, message, Payload::new())?;
    let mut unsent = &frame.head[..];
    while !unsent.is_empty() {
        let sent = stream.async_io(Interest::WRITABLE, || Ok(send(stream, unsent, flags | SendFlags::NOSIGNAL)?));
        unsent = &unsent[sent.await.map_err(convert_io_error)?..];
    }
    Ok(())
}

/// Reads exactly one frame, so that the requests after the handshake stay in the socket.
async fn read_message<T: DeserializeOwned>(stream: &mut TcpStream, frame_bytes_max: usize) -> Result<T> {
    let mut header = [0; HEADER_BYTES];
    stream.read_exact(&mut header).await.map_err(convert_io_error)?;
    let header = Header::parse_bytes(&header)?;
    if !matches!(header.kind, FrameKind::Handshake | FrameKind::Refusal) {
        return Err(Error::PermissionDenied(format!("received a {:?} frame before authentication", header.kind)));
    }
    let frame_bytes = header.get_frame_bytes();
    if frame_bytes > frame_bytes_max {
        return Err(Error::Malformed(format!(
            "a handshake frame of {frame_bytes} bytes exceeds the limit of {frame_bytes_max}"
        )));
    }
    let mut body = vec![0; frame_bytes - HEADER_BYTES];
    stream.read_exact(&mut body).await.map_err(convert_io_error)?;
    match header.parse_body(&body)? {
        frame if frame.kind == FrameKind::Handshake => decode(frame.message),
        // The sender is unauthenticated, so its text is escaped and it cannot choose the error's variant.
        frame => Err(match decode(frame.message)? {
            Error::PermissionDenied(reason) => Error::PermissionDenied(reason.replace(char::is_control, " ")),
            error => {
                Error::Malformed(format!("handshake refused: {}", error.to_string().replace(char::is_control, " ")))
            }
        }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn translated_addresses_are_accepted_only_for_the_intended_server() {
        let listener = crate::bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
        let (intended, other) = (listener.local_addr().unwrap(), "127.0.0.2:1".parse().unwrap());
        let stream = TcpStream::connect(intended).await.unwrap();
        for (server_address, advertised, expected) in
            [(intended, "b:1", true), (other, "a:1", true), (other, "b:1", false)]
        {
            let (advertised_address, listen_duration) = (Some(advertised.into()), Duration::MAX);
            let endpoint = Endpoint { server_address, client_address: other, advertised_address, listen_duration };
            let destination = Destination { is_any_server_accepted: true, ..Destination::new("a:1") };
            assert_eq!(endpoint.verify_connection(&stream, destination, Instant::now()).is_ok(), expected);
        }
    }

    /// Connects to a peer that knows the secret of `credential`, and signs with `signing_key`.
    async fn connect_to_holder(credential: &Credential, signing_key: Option<SigningKey>) -> Result<()> {
        let listener = crate::bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = &listener.local_addr().unwrap().to_string();
        let mut client = TcpStream::connect(address).await.unwrap();
        let mut stream = listener.accept().await.unwrap().0;
        let send_challenge = async {
            let hello = read_message(&mut stream, CLIENT_FRAME_BYTES_MAX).await.unwrap();
            let (nonce, history) = (generate_random_bytes(), Ok(None));
            let endpoint = Endpoint::new(&stream, Some(address), Instant::now()).unwrap();
            let transcript = encode_transcript(&hello, nonce, &endpoint, &history);
            let proof = credential.secret.compute_tag(Purpose::ServerProof, &transcript);
            let signature = signing_key.map(|key| ServerSignature::sign_transcript(&key, &transcript));
            let challenge = Challenge { nonce, endpoint, history, proof, signature };
            write_message(&stream, FrameKind::Handshake, &challenge, SendFlags::empty()).await.unwrap();
        };
        let destination = Destination::new(address);
        let handshake = authenticate_server(&mut client, credential, destination, Instant::now(), None);
        tokio::join!(handshake, send_challenge).0.map(drop)
    }

    #[tokio::test]
    async fn holder_of_a_credential_cannot_impersonate_a_server() {
        let (root, directory) = (Credential::generate_pool(), tempfile::tempdir().unwrap());
        let path = directory.path().join("pool.toml");
        let credential = root.derive(Role::Administrator, None).unwrap();
        crate::PoolFile { servers: Vec::new(), credential }.save(&path).unwrap();
        for is_key_in_file in [true, false] {
            let text = std::fs::read_to_string(&path).unwrap();
            std::fs::write(&path, if is_key_in_file { text } else { text.replace("public_key =", "#") }).unwrap();
            if !is_key_in_file {
                let error = crate::PoolFile::load(&path).unwrap_err().to_string();
                assert!(error.contains("no `public_key`") && error.contains("credential register"), "{error}");
                crate::PoolFile::add_public_key(&path, &Credential::generate_pool()).unwrap_err();
                crate::PoolFile::add_public_key(&path, &root).unwrap();
            }
            let administrator = crate::PoolFile::load(&path).unwrap().credential;
            let reader = administrator.derive(Role::ReadOnly(epochstore_protocol::ContainerId(1)), None).unwrap();
            for credential in [administrator, reader] {
                for signing_key in [None, Some(credential.secret.derive_signing_key())] {
                    let result = connect_to_holder(&credential, signing_key).await;
                    assert!(matches!(result, Err(Error::PermissionDenied(_))), "{result:?}");
                }
                connect_to_holder(&credential, Some(root.secret.derive_signing_key())).await.unwrap();
            }
        }
    }
}
