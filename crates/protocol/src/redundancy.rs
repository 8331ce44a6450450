//! The counts of data and parity fragments of a container's or a stripe's code.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Error, Result, StripeShape};

/// Upper bound of a stripe's data fragment count.
pub const DATA_FRAGMENT_COUNT_MAX: usize = 16;
/// Every stripe has at least this many parity fragments. Placement and administration keep losses within this count,
/// because a container with so few can be created at any time.
pub const PARITY_COUNT_MIN: usize = 2;
/// Upper bound of a stripe's parity fragment count. A group's index replicas survive no more losses.
pub const PARITY_COUNT_MAX: usize = 3;
/// Upper bound of a group's member count and of a stripe's width.
pub const MEMBER_COUNT_MAX: usize = DATA_FRAGMENT_COUNT_MAX + PARITY_COUNT_MIN;

/// The bit of an encoded [`Redundancy`] that stands for a third parity. The lower bits are the data fragment count, which
/// is the whole encoding in formats 1 to 5.
const THIRD_PARITY_BIT: u8 = 0x80;

/// A container's widest stripe. With one data fragment, each parity is a copy of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub struct Redundancy {
    /// From 1 to [`MEMBER_COUNT_MAX`] minus `parity_count`.
    pub data_count: u8,
    /// 2 or 3. Narrower stripes of the container keep it.
    pub parity_count: u8,
}

impl Redundancy {
    /// 16+2.
    pub const DEFAULT: Self = Self::new(DATA_FRAGMENT_COUNT_MAX as u8, PARITY_COUNT_MIN as u8);

    /// Does not validate the counts.
    pub const fn new(data_count: u8, parity_count: u8) -> Self {
        Self { data_count, parity_count }
    }

    /// Checks counts that came from a caller, a disk or a peer.
    pub fn validate(self) -> Result<()> {
        if (PARITY_COUNT_MIN..=PARITY_COUNT_MAX).contains(&self.parity_count.into())
            && self.limit_width(MEMBER_COUNT_MAX) == self
        {
            return Ok(());
        }
        Err(Error::InvalidArgument(format!(
            "redundancy has data_count={} and parity_count={}; expected at least 1, {PARITY_COUNT_MIN} or \
             {PARITY_COUNT_MAX}, and a sum of at most {MEMBER_COUNT_MAX}",
            self.data_count, self.parity_count
        )))
    }

    /// Keeps the parity count, and limits the data fragment count to the range from 1 to `data_count_max`.
    pub fn limit_data_count(self, data_count_max: usize) -> Self {
        Self { data_count: usize::from(self.data_count).min(data_count_max).max(1) as u8, ..self }
    }

    /// Like [`Self::limit_data_count`], for at most `width_max` fragments in all.
    pub fn limit_width(self, width_max: usize) -> Self {
        self.limit_data_count(width_max.saturating_sub(self.parity_count.into()))
    }

    /// Returns the shape of a stripe with these counts.
    pub const fn create_shape(self, payload_bytes: u32) -> StripeShape {
        StripeShape { payload_bytes, data_count: self.data_count, parity_count: self.parity_count }
    }
}

impl Default for Redundancy {
    fn default() -> Self {
        Self::DEFAULT
    }
}

impl From<u8> for Redundancy {
    fn from(byte: u8) -> Self {
        Self::new(byte & !THIRD_PARITY_BIT, PARITY_COUNT_MIN as u8 + u8::from(byte & THIRD_PARITY_BIT != 0))
    }
}

impl From<Redundancy> for u8 {
    /// Counts without an encoding become `data_count=0`, which validation refuses too.
    fn from(Redundancy { data_count, parity_count }: Redundancy) -> Self {
        match (data_count, usize::from(parity_count)) {
            (..THIRD_PARITY_BIT, PARITY_COUNT_MIN) => data_count,
            (..THIRD_PARITY_BIT, PARITY_COUNT_MAX) => data_count | THIRD_PARITY_BIT,
            _ => 0,
        }
    }
}

impl FromStr for Redundancy {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let redundancy = match text {
            "3x" | "3X" => Some(Self::new(1, 2)),
            "4x" | "4X" => Some(Self::new(1, 3)),
            _ => text
                .rsplit_once('+')
                .and_then(|(data, parity)| Some(Self::new(data.parse().ok()?, parity.parse().ok()?))),
        };
        redundancy.filter(|redundancy| redundancy.validate().is_ok()).ok_or_else(|| {
            Error::InvalidArgument(format!(
                "redundancy must be K+2 with K from 1 to 16, K+3 with K from 1 to 15, 3x or 4x, got {text:?}; \
                 a stripe has two or three parities, and at most {MEMBER_COUNT_MAX} fragments"
            ))
        })
    }
}

impl fmt::Display for Redundancy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.data_count {
            1 => write!(formatter, "{}x", 1 + u32::from(self.parity_count)),
            data_count => write!(formatter, "{data_count}+{}", self.parity_count),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn text_is_parsed_and_printed() {
        for (text, expected) in [("16+2", "16+2"), ("15+3", "15+3"), ("3X", "3x"), ("4x", "4x"), ("1+3", "4x")] {
            assert_eq!(text.parse::<Redundancy>().unwrap().to_string(), expected);
        }
        for text in ["16+3", "17+2", "0+3", "14+4", "4+1", "5x", "2x", "+3", "3+", "129+2", "1+2+3", ""] {
            assert!(matches!(text.parse::<Redundancy>(), Err(Error::InvalidArgument(_))), "{text}");
        }
    }

    #[test]
    fn two_parities_keep_the_encoding_of_format_5_and_invalid_counts_stay_invalid() {
        for data_count in 1..=16u8 {
            let redundancy = Redundancy::new(data_count, 2);
            assert_eq!(encode(&redundancy), encode(&data_count));
            assert_eq!(encode(&redundancy.create_shape(70_000)), encode(&(70_000u32, data_count)));
        }
        let all = (0..=u8::MAX).flat_map(|data_count| (0..6).map(move |count| Redundancy::new(data_count, count)));
        let mut valid_count = 0;
        for redundancy in all {
            let decoded: Redundancy = decode(&encode(&redundancy)).unwrap();
            assert_eq!(decoded.validate().is_ok(), redundancy.validate().is_ok(), "{redundancy:?}");
            if redundancy.validate().is_ok() {
                valid_count += 1;
                assert_eq!(decoded, redundancy);
                assert_eq!(decode(&encode(&redundancy.create_shape(9))), Ok(redundancy.create_shape(9)));
            }
        }
        assert_eq!(valid_count, 16 + 15);
    }
}
