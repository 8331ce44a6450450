//! The encoding of [`ContainerOptions`], which catalogs, log entries and handles of every format contain.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Compression, ContainerOptions, Error, Redundancy};

/// The integer has `replicate_below_bytes` in its lower 32 bits, and the index of the compression above them. Formats 1
/// to 5 have a `u32` there, whose variable-length encoding is the same, so their containers get [`Compression::Auto`].
#[derive(Serialize, Deserialize)]
pub(super) struct EncodedOptions(Redundancy, Duration, u64);

impl From<ContainerOptions> for EncodedOptions {
    fn from(
        ContainerOptions { redundancy, history_window, replicate_below_bytes, compression }: ContainerOptions,
    ) -> Self {
        Self(redundancy, history_window, u64::from(replicate_below_bytes) | (compression as u64) << 32)
    }
}

impl TryFrom<EncodedOptions> for ContainerOptions {
    type Error = Error;

    fn try_from(EncodedOptions(redundancy, history_window, bits): EncodedOptions) -> Result<Self, Error> {
        let reject = || Error::Malformed(format!("a container has the unknown compression {}", bits >> 32));
        let compression = *Compression::ALL.get((bits >> 32) as usize).ok_or_else(reject)?;
        Ok(Self { redundancy, history_window, replicate_below_bytes: bits as u32, compression })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn options_of_format_5_have_auto_and_every_setting_survives_its_encoding() {
        let old = ContainerOptions { replicate_below_bytes: u32::MAX, ..Default::default() };
        assert_eq!(old.compression, Compression::Auto);
        assert_eq!(decode(&encode(&(old.redundancy, old.history_window, u32::MAX))), Ok(old));
        for options in Compression::ALL.map(|compression| ContainerOptions { compression, ..old }) {
            assert_eq!(decode(&encode(&options)), Ok(options));
        }
        assert!(decode::<ContainerOptions>(&encode(&(old.redundancy, old.history_window, 3u64 << 32))).is_err());
    }
}
