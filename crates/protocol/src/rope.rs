//! Byte sequences in shared parts.

use std::collections::VecDeque;

use bytes::Bytes;

/// A byte sequence that is built, cloned and consumed without copying its parts.
#[derive(Clone, Debug, Default, Eq)]
pub struct Rope {
    /// None is empty.
    parts: VecDeque<Bytes>,
    length: usize,
}

impl Rope {
    /// Returns the count of bytes.
    pub fn get_length(&self) -> usize {
        self.length
    }

    /// Returns the non-empty parts, in order.
    pub fn iter_parts(&self) -> impl ExactSizeIterator<Item = &Bytes> {
        self.parts.iter()
    }

    /// Appends `part`.
    pub fn push_part(&mut self, part: Bytes) {
        self.length += part.len();
        self.parts.extend(Some(part).filter(|part| !part.is_empty()));
    }

    /// Appends the length of `part` in eight bytes, and then `part`.
    pub fn push_delimited(&mut self, part: Bytes) {
        self.push_part(Bytes::copy_from_slice(&(part.len() as u64).to_le_bytes()));
        self.push_part(part);
    }

    /// Removes the first `length` bytes, if there are as many. They are copied only if they span parts.
    pub fn take_prefix(&mut self, length: usize) -> Option<Bytes> {
        self.length = self.length.checked_sub(length)?;
        let mut prefix = Self::default();
        while prefix.length < length {
            let part = &mut self.parts[0];
            prefix.push_part(part.split_to(part.len().min(length - prefix.length)));
            self.parts.pop_front_if(|part| part.is_empty());
        }
        Some(prefix.into_bytes())
    }

    /// Removes what [`Self::push_delimited`] appended, unless it is truncated.
    pub fn take_delimited(&mut self) -> Option<Bytes> {
        let length = u64::from_le_bytes(*self.take_prefix(size_of::<u64>())?.first_chunk()?);
        self.take_prefix(length.try_into().ok()?)
    }

    /// Returns up to `length_max` bytes from `offset`. If a part ends within them, they end with a part.
    pub fn read_chunk(&self, mut offset: usize, length_max: usize) -> Bytes {
        let mut chunk = Self::default();
        for part in &self.parts {
            let start = offset.min(part.len());
            offset -= start;
            if chunk.length + part.len() - start > length_max {
                return if chunk.length == 0 { part.slice(start..start + length_max) } else { chunk.into_bytes() };
            }
            chunk.push_part(part.slice(start..));
        }
        chunk.into_bytes()
    }

    /// Returns all bytes. They are copied only if there are several parts.
    pub fn into_bytes(mut self) -> Bytes {
        match self.parts.make_contiguous() {
            [part] => std::mem::take(part),
            parts => parts.concat().into(),
        }
    }
}

impl From<Bytes> for Rope {
    fn from(bytes: Bytes) -> Self {
        Self::from_iter([bytes])
    }
}

impl FromIterator<Bytes> for Rope {
    fn from_iter<I: IntoIterator<Item = Bytes>>(parts: I) -> Self {
        let mut rope = Self::default();
        parts.into_iter().for_each(|part| rope.push_part(part));
        rope
    }
}

/// Compares the bytes, wherever the parts end.
impl PartialEq for Rope {
    fn eq(&self, other: &Self) -> bool {
        self.parts.iter().flatten().eq(other.parts.iter().flatten())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_end_with_parts_and_prefixes_span_them() {
        let mut rope = Rope::from_iter(["ab", "", "cd", "efghij", "k"].map(Bytes::from));
        assert_eq!(
            [0, 1, 4, 9, 11, 99].map(|offset| rope.read_chunk(offset, 5)),
            ["abcd", "bcd", "efghi", "jk", "", ""]
        );
        let expected = [Some("a"), Some("bcde"), None, Some("fghijk")].map(|text| text.map(Bytes::from));
        assert_eq!([1, 4, 7, 6].map(|length| rope.take_prefix(length)), expected);
        rope.push_delimited("xy".into());
        assert_eq!([rope.take_delimited(), rope.take_delimited()], [Some("xy".into()), None]);
    }
}
