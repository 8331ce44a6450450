//! A payload that a service copies straight from the kernel to its final buffer.

use std::io;

use epochstore_protocol::Result;
use rustix::io::retry_on_intr;
use tokio::net::TcpStream;

use crate::socket::convert_io_error;

/// A payload that has arrived completely, so reading it never waits for the peer.
pub struct UnreadPayload<'a> {
    stream: &'a TcpStream,
    /// The first bytes, which were received together with the message.
    prefix: &'a [u8],
    length: usize,
    unread_bytes: usize,
}

impl<'a> UnreadPayload<'a> {
    pub(crate) fn new(stream: &'a TcpStream, prefix: &'a [u8], length: usize) -> Self {
        Self { stream, prefix, length, unread_bytes: length - prefix.len() }
    }

    /// Returns the length in bytes.
    pub fn get_length(&self) -> usize {
        self.length
    }

    /// Copies the payload to `output`.
    ///
    /// # Panics
    /// If `output` has another length, or if the payload has been read before.
    pub fn read_into(&mut self, output: &mut [u8]) -> Result<()> {
        let (prefix, rest) = output.split_at_mut(self.prefix.len());
        prefix.copy_from_slice(self.prefix);
        self.receive_rest(rest)
    }

    /// Advances the connection to its next frame, whether or not the service has read the payload.
    pub(crate) fn discard_rest(mut self) -> Result<()> {
        self.receive_rest(&mut vec![0; self.unread_bytes])
    }

    fn receive_rest(&mut self, mut output: &mut [u8]) -> Result<()> {
        assert_eq!(output.len(), self.unread_bytes, "the output must have the length of the unread bytes");
        while !output.is_empty() {
            let byte_count = match retry_on_intr(|| rustix::io::read(self.stream, &mut *output)) {
                Ok(0) => return Err(convert_io_error(io::ErrorKind::UnexpectedEof.into())),
                result => result.map_err(|error| convert_io_error(error.into()))?,
            };
            self.unread_bytes -= byte_count;
            output = &mut output[byte_count..];
        }
        Ok(())
    }
}
