//! Divides bytes among files, and files among processes. The files do not depend on the count of parts, so a repetition
//! can have another one.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use epochstore_protocol::{Error, Result, Threshold, define_threshold};

/// Files have at least about this size, unless there is only one.
const FILE_BYTES_MIN: Threshold<u64> = define_threshold!(16 << 20, 500..=20_000);
/// Files have at most about this size, which is below the limit of one upload to S3.
const FILE_BYTES_MAX: u64 = 4 << 30;
/// The count between those two sizes. It is divisible by the usual counts of parts.
const PREFERRED_FILE_COUNT: u64 = 96;

/// One of several processes that divide an archive's files among themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    index: u32,
    count: u32,
}

/// Returns the count of equally large files for `total_bytes`.
pub fn choose_file_count(total_bytes: u64) -> u32 {
    let file_count = match total_bytes / FILE_BYTES_MIN.get_value_for(total_bytes / 2) {
        0 => 1,
        file_count @ ..PREFERRED_FILE_COUNT => 1 << file_count.ilog2(),
        _ => total_bytes.div_ceil(FILE_BYTES_MAX).next_multiple_of(PREFERRED_FILE_COUNT),
    };
    file_count.try_into().unwrap_or(u32::MAX)
}

impl Part {
    /// The only part.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Returns part `index` of `count`, where the first is 0.
    pub fn new(index: u32, count: u32) -> Result<Self> {
        if index >= count {
            return Err(Error::InvalidArgument(format!(
                "part {index}/{count} needs an index from 0 to below its count"
            )));
        }
        Ok(Self { index, count })
    }

    /// Returns the indexes of this part's files.
    pub fn select_files(self, file_count: u32) -> Range<u32> {
        let find_start = |index: u32| (u64::from(file_count) * u64::from(index) / u64::from(self.count)) as u32;
        find_start(self.index)..find_start(self.index + 1)
    }
}

impl FromStr for Part {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.split_once('/').map(|(index, count)| (index.parse(), count.parse())) {
            Some((Ok(index), Ok(count))) => Self::new(index, count),
            _ => Err(Error::InvalidArgument(format!("part {text:?} is not INDEX/COUNT, such as 0/8"))),
        }
    }
}

impl fmt::Display for Part {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)
    }
}
