//! Mutual challenge-response authentication.
//!
//! ```text
//! client -> server   Hello: identity, client nonce
//! server -> client   Challenge: server nonce, HMAC(secret, ServerProof, transcript)
//! client -> server   HMAC(secret, ClientProof, transcript), followed at once by requests
//! ```
//!
//! The transcript is the wire version, the identity and both nonces, so a recorded proof is useless on another
//! connection.

use std::time::Duration;

use epochstore_protocol::{Error, Result, WIRE_FORMAT_VERSION, decode, encode};
use rustix::net::{SendFlags, send};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, Interest};
use tokio::net::TcpStream;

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
}

#[derive(Serialize, Deserialize)]
struct Challenge {
    nonce: Nonce,
    proof: Proof,
}

/// Runs the client's side of the handshake.
pub(crate) async fn authenticate_server(stream: &mut TcpStream, credential: &Credential) -> Result<()> {
    let hello = Hello { identity: credential.get_identity(), nonce: generate_random_bytes() };
    write_message(stream, FrameKind::Handshake, &hello, SendFlags::empty()).await?;
    let challenge: Challenge = read_message(stream).await?;
    let transcript = encode_transcript(&hello, challenge.nonce);
    if !credential.secret.verify_tag(Purpose::ServerProof, &transcript, &challenge.proof) {
        return Err(create_proof_error(&hello.identity));
    }
    // A connection is opened for a request, so the proof shares a TCP segment and the server's wakeup with that.
    let proof = credential.secret.compute_tag(Purpose::ClientProof, &transcript);
    write_message(stream, FrameKind::Handshake, &proof, SendFlags::MORE).await
}

/// Runs the server's side of the handshake, and tells a client that fails it why.
pub(crate) async fn authenticate_client(stream: &mut TcpStream, credential: &Credential) -> Result<Identity> {
    let result = challenge_client(stream, credential).await;
    if let Err(error) = &result {
        // The client may have disconnected, and `error` is the cause to report in either case.
        let _ = write_message(stream, FrameKind::Refusal, error, SendFlags::empty()).await;
    }
    result
}

async fn challenge_client(stream: &mut TcpStream, credential: &Credential) -> Result<Identity> {
    let hello: Hello = read_message(stream).await?;
    let secret = credential.recompute_secret(&hello.identity)?;
    let nonce = generate_random_bytes();
    let transcript = encode_transcript(&hello, nonce);
    let challenge = Challenge { nonce, proof: secret.compute_tag(Purpose::ServerProof, &transcript) };
    write_message(stream, FrameKind::Handshake, &challenge, SendFlags::empty()).await?;
    let proof: Proof = read_message(stream).await?;
    if !secret.verify_tag(Purpose::ClientProof, &transcript, &proof) {
        return Err(create_proof_error(&hello.identity));
    }
    Ok(hello.identity)
}

fn encode_transcript(hello: &Hello, server_nonce: Nonce) -> Vec<u8> {
    encode(&(WIRE_FORMAT_VERSION, hello, server_nonce))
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
