//! Sections: byte strings that zstd has compressed, each after its stored length as a 32-bit integer.

use crate::decoder::DecodeError;
use zstd_safe::{CCtx, CParameter, DCtx};

const LENGTH_BYTES: usize = 4;

/// The zstd parameters of a section. The decoder does not depend on them.
#[derive(Clone, Copy)]
pub(crate) enum Search {
    /// A minimal hash table and long matches, which leave mostly run-length and Huffman coding.
    Runs,
    /// A search for repeated strings.
    Matches,
}

/// Returns the most bytes that a section of `input_length` bytes can need.
pub(crate) fn get_section_bound(input_length: usize) -> usize {
    LENGTH_BYTES + zstd_safe::compress_bound(input_length)
}

/// Creates each zstd context at its first use.
#[derive(Default)]
pub(crate) struct SectionWriter {
    contexts: [Option<CCtx<'static>>; 2],
}

impl SectionWriter {
    /// Returns the section's length. `output` must have the length of [`get_section_bound`].
    pub(crate) fn write_section(&mut self, search: Search, input: &[u8], output: &mut [u8]) -> usize {
        let context = self.contexts[search as usize].get_or_insert_with(|| {
            let parameters: &[CParameter] = match search {
                Search::Runs => &[CParameter::CompressionLevel(1), CParameter::HashLog(6), CParameter::MinMatch(7)],
                Search::Matches => &[CParameter::CompressionLevel(6)],
            };
            let mut context = CCtx::create();
            for &parameter in parameters {
                context.set_parameter(parameter).expect("the zstd parameters are valid");
            }
            context
        });
        let (prefix, frame) = output.split_at_mut(LENGTH_BYTES);
        let length = context.compress2(frame, input).unwrap_or_else(|code| {
            panic!("zstd failed on {} bytes: {}", input.len(), zstd_safe::get_error_name(code));
        });
        prefix.copy_from_slice(&(length as u32).to_le_bytes());
        LENGTH_BYTES + length
    }
}

/// Creates its zstd context at the first use.
#[derive(Default)]
pub(crate) struct SectionReader {
    context: Option<DCtx<'static>>,
}

impl SectionReader {
    /// Fills `output` from the section at the start of `input`, and returns the section's length.
    pub(crate) fn read_section(&mut self, input: &[u8], output: &mut [u8]) -> Result<usize, DecodeError> {
        let (prefix, rest) = input.split_first_chunk::<LENGTH_BYTES>().ok_or(DecodeError::Truncated)?;
        let frame = rest.get(..u32::from_le_bytes(*prefix) as usize).ok_or(DecodeError::Truncated)?;
        // Decompression in one call uses `output` as its window, so a frame cannot make it allocate.
        match self.context.get_or_insert_with(DCtx::create).decompress(output, frame) {
            Ok(length) if length == output.len() => Ok(LENGTH_BYTES + frame.len()),
            Ok(length) => Err(DecodeError::InvalidField { name: "section length", value: length }),
            Err(code) => Err(DecodeError::InvalidSection { reason: zstd_safe::get_error_name(code) }),
        }
    }
}
