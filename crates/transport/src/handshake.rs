//! Mutual challenge-response authentication.
//!
//! ```text
//! client -> server   Hello: identity, client nonce, history stamp
//! server -> client   Challenge: server nonce, endpoint, history stamp, HMAC(secret, ServerProof, transcript)
//! client -> server   HMAC(secret, ClientProof, transcript), followed at once by requests
//! ```
//!
//! The transcript is the wire version, the identity, both nonces and stamps and the endpoint, so a proof is useless on
//! another connection. The client checks the endpoint before it sends its proof, so a relay never obtains one.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use epochstore_protocol::{Error, HistoryStamp, Result, Role, WIRE_FORMAT_VERSION, decode, encode};
use rustix::net::{SendFlags, send};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, Interest};
use tokio::net::TcpStream;

use crate::Service;
use crate::credential::{Credential, Identity, Purpose, SECRET_BYTES, generate_random_bytes};
use crate::frame::{EncodedFrame, FrameKind, HEADER_BYTES, Header, Payload};
use crate::socket::convert_io_error;

/// Long enough for a host on which thousands of processes start at once.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// Upper bound of a frame from an unauthenticated peer.
const HANDSHAKE_FRAME_BYTES_MAX: usize = 512;

type Nonce = [u8; 16];
type Proof = [u8; SECRET_BYTES];

#[derive(Serialize, Deserialize)]
struct Hello {
    identity: Identity,
    nonce: Nonce,
    /// The highest stamp of the client's earlier handshakes.
    history: Option<HistoryStamp>,
}

#[derive(Serialize, Deserialize)]
struct Challenge {
    nonce: Nonce,
    endpoint: Endpoint,
    /// See [`Service::continue_history`].
    history: Result<Option<HistoryStamp>>,
    proof: Proof,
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

    /// Refuses an endpoint that is not the other end of `stream`, which was opened to `address` after `connect_time`.
    ///
    /// Address translation changes the socket addresses. Then the server must be the intended one, and must have held
    /// its port since before `connect_time`, so that no other process can have accepted `stream` there.
    fn verify_connection(&self, stream: &TcpStream, address: &str, connect_time: Instant) -> Result<()> {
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

/// Runs the client's side of the handshake, on a `stream` that was opened to `address` after `connect_time`.
/// Returns the server's successor of `history`.
pub(crate) async fn authenticate_server(
    stream: &mut TcpStream,
    credential: &Credential,
    address: &str,
    connect_time: Instant,
    history: Option<HistoryStamp>,
) -> Result<Option<HistoryStamp>> {
    let hello = Hello { identity: credential.get_identity(), nonce: generate_random_bytes(), history };
    write_message(stream, FrameKind::Handshake, &hello, SendFlags::empty()).await?;
    let challenge: Challenge = read_message(stream).await?;
    let transcript = encode_transcript(&hello, challenge.nonce, &challenge.endpoint, &challenge.history);
    if !credential.secret.verify_tag(Purpose::ServerProof, &transcript, &challenge.proof) {
        return Err(create_proof_error(&hello.identity));
    }
    challenge.endpoint.verify_connection(stream, address, connect_time)?;
    let history = challenge.history?;
    // A connection is opened for a request, so the proof shares a TCP segment and the server's wakeup with that.
    let proof = credential.secret.compute_tag(Purpose::ClientProof, &transcript);
    write_message(stream, FrameKind::Handshake, &proof, SendFlags::MORE).await.map(|()| history)
}

/// Runs the server's side of the handshake, and tells a client that fails it why.
pub(crate) async fn authenticate_client(
    stream: &mut TcpStream,
    credential: &Credential,
    endpoint: Endpoint,
    service: &impl Service,
) -> Result<Identity> {
    let result = challenge_client(stream, credential, endpoint, service).await;
    if let Err(error) = &result {
        // The client may have disconnected, and `error` is the cause to report in either case.
        let _ = write_message(stream, FrameKind::Refusal, error, SendFlags::empty()).await;
    }
    result
}

async fn challenge_client(
    stream: &mut TcpStream,
    credential: &Credential,
    endpoint: Endpoint,
    service: &impl Service,
) -> Result<Identity> {
    let hello: Hello = read_message(stream).await?;
    let secret = credential.recompute_secret(&hello.identity)?;
    let nonce = generate_random_bytes();
    // Servers compare their histories at the registration.
    let is_server = hello.identity.claims.role == Role::Server;
    let history = if is_server { Ok(None) } else { service.continue_history(hello.history) };
    let transcript = encode_transcript(&hello, nonce, &endpoint, &history);
    let challenge =
        Challenge { nonce, endpoint, history, proof: secret.compute_tag(Purpose::ServerProof, &transcript) };
    write_message(stream, FrameKind::Handshake, &challenge, SendFlags::empty()).await?;
    let proof: Proof = read_message(stream).await?;
    if !secret.verify_tag(Purpose::ClientProof, &transcript, &proof) {
        return Err(create_proof_error(&hello.identity));
    }
    Ok(hello.identity)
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
async fn read_message<T: DeserializeOwned>(stream: &mut TcpStream) -> Result<T> {
    let mut header = [0; HEADER_BYTES];
    stream.read_exact(&mut header).await.map_err(convert_io_error)?;
    let header = Header::parse_bytes(&header)?;
    if !matches!(header.kind, FrameKind::Handshake | FrameKind::Refusal) {
        return Err(Error::PermissionDenied(format!("received a {:?} frame before authentication", header.kind)));
    }
    let frame_bytes = header.get_frame_bytes();
    if frame_bytes > HANDSHAKE_FRAME_BYTES_MAX {
        return Err(Error::Malformed(format!(
            "a handshake frame of {frame_bytes} bytes exceeds the limit of {HANDSHAKE_FRAME_BYTES_MAX}"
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
            assert_eq!(endpoint.verify_connection(&stream, "a:1", Instant::now()).is_ok(), expected);
        }
    }
}
