//! Argument types that several commands share.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use epochstore_client::{Array, Epoch, ReadPosition};

/// Keeps every deadline that is computed from a duration representable.
const DURATION_MAX: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// `CONTAINER/ARRAY`. The array's name may contain further slashes.
#[derive(Clone)]
pub struct ArrayPath {
    pub container: String,
    pub array: String,
}

impl FromStr for ArrayPath {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.split_once('/') {
            Some((container, array)) if !container.is_empty() && !array.is_empty() => {
                Ok(Self { container: container.to_owned(), array: array.to_owned() })
            }
            _ => bail!("expected CONTAINER/ARRAY"),
        }
    }
}

/// Selects the state to read. The default is the latest.
#[derive(clap::Args)]
pub struct PositionArguments {
    /// Read this snapshot instead of the latest state
    #[arg(long, value_name = "NAME", conflicts_with = "epoch")]
    snapshot: Option<String>,
    /// Read the writes at or below this epoch
    #[arg(long)]
    epoch: Option<u64>,
}

impl From<PositionArguments> for ReadPosition {
    fn from(arguments: PositionArguments) -> Self {
        let at_epoch = arguments.epoch.map(|epoch| Self::Epoch(Epoch(epoch)));
        arguments.snapshot.map(Self::Snapshot).or(at_epoch).unwrap_or_default()
    }
}

/// Parses seconds such as `1.5`, or a duration with units such as `30d`.
pub fn parse_duration(text: &str) -> Result<Duration> {
    let duration = match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
        Err(_) => humantime::parse_duration(text).ok(),
    };
    duration
        .filter(|duration| *duration <= DURATION_MAX)
        .context("expected seconds or a duration such as 15m or 30d, from 0 to 100 years")
}

/// Returns the end of a byte range.
pub fn compute_range_end(offset: u64, length: u64) -> Result<u64> {
    offset.checked_add(length).with_context(|| format!("offset={offset} plus length={length} exceeds 2^64 - 1"))
}

pub fn is_byte_array(array: &Array) -> bool {
    let definition = array.get_definition();
    definition.get_shape().len() == 1 && definition.get_element_bytes() == 1
}

pub fn require_byte_array(array: &Array) -> Result<()> {
    ensure!(
        is_byte_array(array),
        "array {:?} is not a byte array: it has {}",
        array.get_name(),
        array.get_definition()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn durations_are_seconds_or_have_units() {
        assert_eq!(parse_duration("1.5").unwrap(), Duration::from_millis(1500));
        assert_eq!(parse_duration("2d").unwrap(), Duration::from_secs(172_800));
        for text in ["", "-1", "nan", "inf", "1e18", "5 parsecs"] {
            assert!(parse_duration(text).is_err(), "{text:?}");
        }
    }
}
