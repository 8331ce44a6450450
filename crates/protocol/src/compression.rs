//! The compression setting of a container or a variable.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Error;

/// How writers compress the values of checkpoints. It is always lossless, and readers need no setting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Compression {
    /// Each block gets the effort with which its writer finishes soonest.
    #[default]
    Auto,
    /// Values are stored unchanged.
    None,
    /// Each block gets the highest effort, which stores the fewest bytes.
    Max,
}

impl Compression {
    /// Every setting, at the index `setting as usize`, which stored records contain.
    pub const ALL: [Self; 3] = [Self::Auto, Self::None, Self::Max];

    /// Returns `auto`, `none` or `max`.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Auto => "auto",
            Self::None => "none",
            Self::Max => "max",
        }
    }
}

impl fmt::Display for Compression {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.get_name())
    }
}

impl FromStr for Compression {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self, Error> {
        let setting = Self::ALL.into_iter().find(|setting| setting.get_name() == name);
        setting.ok_or_else(|| Error::InvalidArgument(format!("compression={name:?} must be auto, none or max")))
    }
}
