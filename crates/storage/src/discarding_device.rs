//! A model of a fast device for benchmarks: it discards every write to a segment, after the time that it would take.
//! A read transfers only its first block, because the kernel would spend processor time on zeros that a device does not.
//!
//! A slow disk hides the processor costs that a production server meets. This exists only with the `discarding-device`
//! feature, which is off because nothing written can be read back. Even then it is used only if
//! `EPOCHSTORE_DISCARD_WRITES` is set, to the bandwidth of one target in GB/s. `journal/server-ingest.md` has results.

use std::time::Duration;

use epochstore_protocol::{Error, Result};

const BANDWIDTH_VARIABLE: &str = "EPOCHSTORE_DISCARD_WRITES";

/// The modelled device of one target.
pub struct DiscardingDevice {
    bytes_per_second: f64,
}

impl DiscardingDevice {
    /// Returns the device that the environment selects, if any.
    pub fn read_selection() -> Result<Option<Self>> {
        let Some(value) = std::env::var_os(BANDWIDTH_VARIABLE) else { return Ok(None) };
        let bandwidth = value.to_str().and_then(|text| text.parse::<f64>().ok()).filter(|&number| number >= 1e-6);
        let bandwidth = bandwidth.ok_or_else(|| {
            Error::InvalidArgument(format!("{BANDWIDTH_VARIABLE}={value:?} must be a positive bandwidth in GB/s"))
        })?;
        tracing::warn!(bandwidth, "{BANDWIDTH_VARIABLE} is set, so this target stores no data");
        Ok(Some(Self { bytes_per_second: bandwidth * 1e9 }))
    }

    /// Blocks for as long as the device would take to write `byte_count` bytes.
    pub fn wait_for_write(&self, byte_count: usize) {
        std::thread::sleep(Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second));
    }
}
