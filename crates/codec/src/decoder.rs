//! Decompresses blocks. No stored byte determines the size of an allocation.

use crate::element::Element;
use crate::entropy::SectionReader;
use crate::format::{Header, Method, check_field};
use crate::instruction_set::InstructionSet;
use crate::lengths::LengthCoder;
use crate::packing::{GroupBuffers, PADDING_BYTES, count_words, read_fields, unpack_groups};
use crate::predictor::Predictor;
use crate::{BLOCK_BYTES_MAX, reserve_slice};

/// The reason why stored bytes are not a block of the given length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum DecodeError {
    #[error("the compressed block is truncated")]
    Truncated,
    #[error("the compressed block has the invalid {name} {value}")]
    InvalidField { name: &'static str, value: usize },
    #[error("the compressed block has an invalid zstd frame: {reason}")]
    InvalidSection { reason: &'static str },
    #[error("the decoded block has the checksum {actual:#010x}, but {expected:#010x} was stored")]
    ChecksumMismatch { expected: u32, actual: u32 },
}

/// Decompresses blocks. Its buffers grow with the largest block and are reused, so keep one per thread.
#[derive(Default)]
pub struct Decoder {
    pub(crate) instruction_set: InstructionSet,
    padded_input: Vec<u8>,
    residuals: Vec<u64>,
    /// The widths of words, or a byte plane.
    section: Vec<u8>,
    group_buffers: GroupBuffers,
    length_coder: LengthCoder,
    section_reader: SectionReader,
}

impl Decoder {
    /// Creates a decoder, without allocating.
    pub fn new() -> Self {
        Self::default()
    }

    /// Decodes a result of [`crate::Encoder::encode_block`] into `output`, which must have the block's length.
    ///
    /// A raw block has no checksum, and is only copied. After an error, the contents of `output` are unspecified.
    pub fn decode_block(&mut self, stored: &[u8], output: &mut [u8]) -> Result<(), DecodeError> {
        if stored.len() == output.len() {
            output.copy_from_slice(stored);
            return Ok(());
        }
        check_field("decoded length", output.len(), |length| length <= BLOCK_BYTES_MAX)?;
        check_field("stored length", stored.len(), |length| length < output.len())?;
        let (header, body) = Header::parse_bytes(stored)?;
        match header.element_size {
            1 => self.decode_body::<u8>(header.method, body, output)?,
            2 => self.decode_body::<u16>(header.method, body, output)?,
            4 => self.decode_body::<u32>(header.method, body, output)?,
            _ => self.decode_body::<u64>(header.method, body, output)?,
        }
        match crc_fast::crc32_iscsi(output) {
            actual if actual == header.checksum => Ok(()),
            actual => Err(DecodeError::ChecksumMismatch { expected: header.checksum, actual }),
        }
    }

    fn decode_body<E: Element>(&mut self, method: Method, body: &[u8], output: &mut [u8]) -> Result<(), DecodeError> {
        let instruction_set = self.instruction_set;
        let element_count = output.len() / size_of::<E>();
        let (elements, tail) = output.split_at_mut(element_count * size_of::<E>());
        if method == Method::Constant {
            check_field("length of the constant", body.len(), |length| length == size_of::<E>())?;
            let constant: E::Bytes = bytemuck::pod_read_unaligned(body);
            instruction_set.run_kernel(
                #[inline(always)]
                || bytemuck::cast_slice_mut(elements).fill(constant),
            );
            tail.copy_from_slice(&body[..tail.len()]);
            return Ok(());
        }
        let (predictor, body) = Predictor::parse_bytes(body, E::BITS, element_count)?;
        let (stored_tail, body) = body.split_at_checked(tail.len()).ok_or(DecodeError::Truncated)?;
        tail.copy_from_slice(stored_tail);

        let input = reserve_slice(&mut self.padded_input, body.len() + PADDING_BYTES);
        input[..body.len()].copy_from_slice(body);
        let words = reserve_slice(&mut self.residuals, count_words(elements.len()));
        let mut length = 0;
        match method {
            Method::Constant => unreachable!("a constant block has been decoded"),
            Method::Groups => length += unpack_groups::<E>(instruction_set, input, &mut self.group_buffers, words)?,
            Method::Words => {
                let widths = reserve_slice(&mut self.section, words.len());
                length += self.section_reader.read_section(body, widths)?;
                length += read_fields::<E, true>(instruction_set, &input[length..], widths, words)?;
            }
            Method::PackedLengths | Method::CodedLengths => {
                let coder = &mut self.length_coder;
                let deltas = coder.reserve_deltas::<E>(words.len());
                length += match method {
                    Method::CodedLengths => self.section_reader.read_section(body, deltas)?,
                    _ => coder.unpack_deltas(instruction_set, input, &mut self.group_buffers)?,
                };
                length +=
                    coder.read_residuals::<E>(instruction_set, &input[length..], predictor.level_length, words)?;
            }
            Method::Planes => {
                let plane = reserve_slice(&mut self.section, element_count);
                let residual_bytes: &mut [u8] = bytemuck::cast_slice_mut(words);
                for byte_index in 0..size_of::<E>() {
                    length += self.section_reader.read_section(&body[length..], plane)?;
                    for (residual, &byte) in residual_bytes.chunks_exact_mut(size_of::<E>()).zip(plane.iter()) {
                        residual[byte_index] = byte;
                    }
                }
            }
        }
        check_field("count of unused bytes", body.len() - length, |count| count == 0)?;
        instruction_set.run_kernel(
            #[inline(always)]
            || predictor.restore_elements::<E>(bytemuck::cast_slice_mut(words), bytemuck::cast_slice_mut(elements)),
        );
        Ok(())
    }
}
