//! Format versions, serialization and the checksum function.

use std::sync::LazyLock;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, Result};

/// Version of frames and messages. Peers compare it in the handshake.
pub const WIRE_FORMAT_VERSION: u16 = 7;
/// Version of a target directory, which its superblock stores. Raise it for anything that the previous release cannot
/// read, a new enum variant in a stored record included.
pub const DISK_FORMAT_VERSION: u16 = 7;

/// Returns the package version and the format versions, as `--version` prints them.
pub fn get_version_text() -> &'static str {
    static TEXT: LazyLock<String> = LazyLock::new(|| {
        format!("{} (wire format {WIRE_FORMAT_VERSION}, disk format {DISK_FORMAT_VERSION})", env!("CARGO_PKG_VERSION"))
    });
    &TEXT
}

/// Serializes `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    encode_into(value, Vec::new())
}

/// Appends the serialization of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, buffer).expect("serialization into a Vec cannot fail")
}

/// Deserializes exactly one value from bytes that came from a disk or a peer.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let type_name = std::any::type_name::<T>();
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        Ok((_, rest)) => Err(Error::Malformed(format!("{} trailing bytes after {type_name}", rest.len()))),
        Err(error) => Err(Error::Malformed(format!("cannot decode {} bytes as {type_name}: {error}", bytes.len()))),
    }
}

/// Returns the CRC-32C of `bytes`.
pub fn compute_crc32c(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// The finalizer of SplitMix64. Placement and stored fingerprints depend on it.
#[inline]
pub fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
