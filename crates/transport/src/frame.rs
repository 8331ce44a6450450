//! The wire format: a fixed header, a serialized message, and a payload that no serializer touches.
//!
//! The header and the message have separate checksums, so lengths are verified before anything is allocated for them.
//! The payload has none here, because fragments carry end-to-end checksums.

use bytes::Bytes;
use epochstore_protocol::{
    Error, MESSAGE_BYTES_MAX, PAYLOAD_BYTES_MAX, Result, WIRE_FORMAT_VERSION, compute_crc32c, encode_into,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// The parts of a frame's payload. They are sent as their concatenation, without a copy.
pub type Payload = SmallVec<[Bytes; 4]>;

pub(crate) const HEADER_BYTES: usize = size_of::<WireHeader>();
/// Bounds the unanswered announcements of one connection. Concurrent threads can exceed it, so a server allows twice this.
pub(crate) const ANNOUNCEMENT_COUNT_MAX: usize = 1024;
const MAGIC: [u8; 4] = *b"EPST";
/// Holds the header and message of a fragment request or reply without reallocation.
const INITIAL_HEAD_BYTES: usize = 96;

/// `magic` and `version` keep their offsets in every version, so that a mismatch can always be reported.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct WireHeader {
    magic: [u8; 4],
    version: U16,
    kind: U16,
    request_id: U64,
    message_bytes: U32,
    payload_bytes: U32,
    message_checksum: U32,
    header_checksum: U32,
}

const _: () = assert!(HEADER_BYTES == 32);

impl WireHeader {
    fn compute_checksum(&self) -> u32 {
        compute_crc32c(&self.as_bytes()[..HEADER_BYTES - size_of::<U32>()])
    }
}

/// The type of a frame's message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FrameKind {
    /// One step of the handshake. After it, a client may send one with padding, which the server echoes.
    Handshake = 1,
    /// An `Error` that says why the server closes the connection.
    Refusal = 2,
    /// A `Request` that is answered.
    Request = 3,
    /// A `Request` that is not answered.
    Notification = 4,
    /// A `Result<Response>`.
    Reply = 5,
    /// No message. A payload of the connection waits in a queue that advances.
    Progress = 6,
    /// The length of a payload and its `Request`. It is answered by a `Grant`, or by a `Reply` with an error.
    Announcement = 7,
    /// Asks for an announced payload. The message is a [`GrantMessage`].
    Grant = 8,
    /// No message, but a granted payload. It is answered like a `Request`.
    Payload = 9,
    /// No message. The client will not send an announced payload, or no longer needs a reply's. It still gets a `Reply`.
    Cancellation = 10,
    /// No message. Many writers wait for the server, so the reader should not read far ahead.
    WriteBacklog = 11,
    /// No message. The client has read a `Grant` too late, and asks for another.
    Renewal = 12,
    /// No message. The server asks whether the client's process runs, and the client answers with the same frame.
    Probe = 13,
    /// No message. Like `Progress`, but the queue is that of the link of the client's host, which loses packets.
    Congestion = 14,
    /// The `Duration` of the server's read backlog. It may precede a reply or a report of progress, or follow a read.
    ReadBacklog = 15,
}

/// The message of [`FrameKind::Grant`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct GrantMessage {
    /// How much the sender may have unanswered without a grant.
    pub(crate) standing_window_bytes: usize,
    /// How long the payloads that wait for the server's grants will take at its recent rate.
    pub(crate) queue_milliseconds: u32,
}

/// A verified header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub(crate) kind: FrameKind,
    pub(crate) request_id: u64,
    pub(crate) message_bytes: usize,
    pub(crate) payload_bytes: usize,
    message_checksum: u32,
}

impl Header {
    pub(crate) fn parse_bytes(bytes: &[u8; HEADER_BYTES]) -> Result<Self> {
        let wire: WireHeader = zerocopy::transmute!(*bytes);
        if wire.magic != MAGIC {
            return Err(Error::Malformed("the bytes received are not an epochstore frame".to_owned()));
        }
        if wire.version != WIRE_FORMAT_VERSION {
            return Err(Error::VersionMismatch(format!(
                "received wire format version {}, but this program uses version {WIRE_FORMAT_VERSION}",
                wire.version
            )));
        }
        if wire.header_checksum != wire.compute_checksum() {
            return Err(Error::Malformed("frame header checksum mismatch".to_owned()));
        }
        let kinds = [
            FrameKind::Handshake,
            FrameKind::Refusal,
            FrameKind::Request,
            FrameKind::Notification,
            FrameKind::Reply,
            FrameKind::Progress,
            FrameKind::Announcement,
            FrameKind::Grant,
            FrameKind::Payload,
            FrameKind::Cancellation,
            FrameKind::WriteBacklog,
            FrameKind::Renewal,
            FrameKind::Probe,
            FrameKind::Congestion,
            FrameKind::ReadBacklog,
        ];
        let kind = kinds.into_iter().find(|&kind| wire.kind == kind as u16);
        let kind = kind.ok_or_else(|| Error::Malformed(format!("unknown frame kind {}", wire.kind)))?;
        let (message_bytes, payload_bytes) = (wire.message_bytes.get() as usize, wire.payload_bytes.get() as usize);
        check_lengths(message_bytes, payload_bytes).map_err(Error::Malformed)?;
        let (request_id, message_checksum) = (wire.request_id.get(), wire.message_checksum.get());
        Ok(Self { kind, request_id, message_bytes, payload_bytes, message_checksum })
    }

    pub(crate) fn get_frame_bytes(&self) -> usize {
        HEADER_BYTES + self.message_bytes + self.payload_bytes
    }

    /// Verifies `body`, the frame's bytes after the header. It must contain the whole message.
    pub(crate) fn parse_body(self, body: &[u8]) -> Result<Frame<'_>> {
        let (message, payload) = body.split_at(self.message_bytes);
        if compute_crc32c(message) != self.message_checksum {
            return Err(Error::Malformed(format!("checksum mismatch in a message of {} bytes", message.len())));
        }
        Ok(Frame { kind: self.kind, request_id: self.request_id, message, payload, payload_bytes: self.payload_bytes })
    }
}

fn check_lengths(message_bytes: usize, payload_bytes: usize) -> Result<(), String> {
    if message_bytes > MESSAGE_BYTES_MAX {
        return Err(format!("message_bytes={message_bytes} exceeds the limit of {MESSAGE_BYTES_MAX}"));
    }
    if payload_bytes > PAYLOAD_BYTES_MAX {
        return Err(format!("payload_bytes={payload_bytes} exceeds the limit of {PAYLOAD_BYTES_MAX}"));
    }
    Ok(())
}

/// A received frame, borrowed from the receive buffer.
#[derive(Debug)]
pub(crate) struct Frame<'a> {
    pub(crate) kind: FrameKind,
    pub(crate) request_id: u64,
    pub(crate) message: &'a [u8],
    /// Shorter than `payload_bytes` if the rest is still in the kernel.
    pub(crate) payload: &'a [u8],
    pub(crate) payload_bytes: usize,
}

/// A frame to send.
pub(crate) struct EncodedFrame {
    pub(crate) kind: FrameKind,
    pub(crate) request_id: u64,
    /// The header and the message.
    pub(crate) head: Vec<u8>,
    pub(crate) payload: Payload,
    pub(crate) frame_bytes: usize,
}

impl EncodedFrame {
    pub(crate) fn new(kind: FrameKind, request_id: u64, message: &impl Serialize, payload: Payload) -> Result<Self> {
        let mut head = Vec::with_capacity(INITIAL_HEAD_BYTES);
        head.resize(HEADER_BYTES, 0);
        let mut head = encode_into(message, head);
        let (header_bytes, message) = head.split_at_mut(HEADER_BYTES);
        let payload_bytes = payload.iter().map(Bytes::len).sum();
        check_lengths(message.len(), payload_bytes).map_err(Error::InvalidArgument)?;
        let mut header = WireHeader {
            magic: MAGIC,
            version: WIRE_FORMAT_VERSION.into(),
            kind: (kind as u16).into(),
            request_id: request_id.into(),
            message_bytes: (message.len() as u32).into(),
            payload_bytes: (payload_bytes as u32).into(),
            message_checksum: compute_crc32c(message).into(),
            header_checksum: U32::ZERO,
        };
        header.header_checksum = header.compute_checksum().into();
        header_bytes.copy_from_slice(header.as_bytes());
        Ok(Self { kind, request_id, frame_bytes: head.len() + payload_bytes, head, payload })
    }

    pub(crate) fn iter_parts(&self) -> impl Iterator<Item = &[u8]> {
        std::iter::once(&self.head[..]).chain(self.payload.iter().map(|part| &part[..]))
    }
}
