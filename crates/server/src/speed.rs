//! Gives the pool node the counters from which it judges this server's speed.

use std::sync::Arc;

use epochstore_pool::{ServerCounters, SpeedSource};
use epochstore_protocol::{Result, SlowCause, SlowEvidence, TransferCounters};
use epochstore_storage::Target;
use epochstore_transport::{Link, LinkCounters};
use parking_lot::Mutex;

use crate::devices::TargetSelector;

pub(crate) struct DataPlaneSpeed {
    pub(crate) link: Arc<Link>,
    /// The active targets.
    pub(crate) targets: Vec<Target>,
    pub(crate) selector: Arc<TargetSelector>,
    pub(crate) space_shortage: Arc<Mutex<Option<SlowEvidence>>>,
    pub(crate) file_system: u64,
}

impl DataPlaneSpeed {
    /// Returns the totals of each direction of the link and of each device.
    pub(crate) fn list_resources(&self) -> Vec<TransferCounters> {
        let ServerCounters { received, sent, devices, .. } = self.get_counters();
        devices.iter().flat_map(|device| [device.writes, device.reads]).chain([received, sent]).collect()
    }
}

impl SpeedSource for DataPlaneSpeed {
    fn get_counters(&self) -> ServerCounters {
        let convert_counters = |link: LinkCounters| TransferCounters {
            byte_count: link.delivered_bytes,
            backlog_duration: link.backlog_duration,
            ..TransferCounters::default()
        };
        ServerCounters {
            received: convert_counters(self.link.get_ingress_counters()),
            sent: convert_counters(self.link.get_egress_counters()),
            devices: self.targets.iter().map(Target::get_device_counters).collect(),
            file_system: self.file_system,
        }
    }

    fn find_space_shortage(&self) -> Option<SlowEvidence> {
        *self.space_shortage.lock()
    }

    fn set_device_slow(&self, device_index: usize, is_slow: bool) {
        self.selector.set_slow(device_index, is_slow);
    }

    fn run_probing_load(
        &self,
        device_index: usize,
        cause: SlowCause,
        on_transfer: &mut dyn FnMut(usize) -> bool,
    ) -> Result<()> {
        self.targets[device_index].run_probing_load(cause, on_transfer)
    }
}
