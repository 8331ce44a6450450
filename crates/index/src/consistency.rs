//! The refusal of an image whose parts contradict each other.

use epochstore_protocol::{Error, Result};

pub fn ensure_consistent(is_consistent: bool, violation: &str) -> Result<()> {
    if is_consistent { Ok(()) } else { Err(Error::Malformed(format!("inconsistent index image: {violation}"))) }
}
