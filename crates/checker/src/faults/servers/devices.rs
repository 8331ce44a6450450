//! Adds devices to servers, fails one, and drains the added ones again.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use epochstore_client::PoolStatus;
use epochstore_protocol::{DeviceState, DeviceStatus, PARITY_COUNT_MIN};
use rand::Rng;
use rand::seq::SliceRandom;

use super::{DISK_AGE_MAX, FAULT_INTERVAL_MAX, Injector, OUTAGE_MAX, START_INTERVAL_MAX};
use crate::fault_kind::FaultKind;
use crate::fault_library::{DeviceFault, set_device_fault, verify_library_loaded};

impl Injector<'_> {
    /// The victims end with their original directory alone, which the other faults expect.
    pub(super) async fn change_devices(&mut self, kind: FaultKind, victims: &[usize]) -> Result<()> {
        self.wait_for_full_redundancy(&[]).await?;
        for &victim in victims {
            let mut directories = self.list_directories(victim);
            // A drain of the original directory also moves the pool service's files.
            let (draining, active) = directories.split_at_mut(usize::from(kind == FaultKind::DrainDevice));
            active.shuffle(&mut self.rng);
            self.cluster.set_server_directories(victim, active, draining)?;
        }
        self.restart_servers(victims).await?;
        self.sleep_up_to(DISK_AGE_MAX).await;
        match kind {
            FaultKind::FailDevice => self.fail_devices(victims, DeviceFault::Failed).await?,
            FaultKind::HangDevice => self.fail_devices(victims, DeviceFault::Hung).await?,
            _ => {}
        }
        self.remove_added_devices(victims).await
    }

    /// The first period lasts long enough for the pool to mark the victims slow, and the second one may delay their return.
    pub(super) async fn slow_down_devices(&mut self, victims: &[usize]) -> Result<()> {
        self.cluster.find_pid(victims[0])?.map(verify_library_loaded).transpose()?;
        let cluster = self.cluster;
        let set_slow = |is_slow: bool| {
            victims.iter().try_for_each(|&victim| {
                let directory = cluster.get_data_directory(victim);
                set_device_fault(cluster, victim, DeviceFault::Slow, is_slow.then_some(&directory))
            })
        };
        for duration in [OUTAGE_MAX, self.rng.random_range(Duration::ZERO..DISK_AGE_MAX)] {
            self.sleep_up_to(FAULT_INTERVAL_MAX).await;
            set_slow(true)?;
            tokio::time::sleep(duration).await;
            set_slow(false)?;
        }
        Ok(())
    }

    /// Returns the original directory of `server`, and two more.
    fn list_directories(&self, server: usize) -> [PathBuf; 3] {
        let original = self.cluster.get_data_directory(server);
        [original.clone(), original.with_file_name("added-1"), original.with_file_name("added-2")]
    }

    /// Fails one device of each victim, and kills another server too if the pool tolerates that. A hung device
    /// returns by itself, and a failed one at the next start, empty or with its old contents.
    async fn fail_devices(&mut self, victims: &[usize], fault: DeviceFault) -> Result<()> {
        let cluster = self.cluster;
        self.wait_for_full_redundancy(&[]).await?;
        let mut failed_directories = Vec::new();
        for &victim in victims {
            cluster.find_pid(victim)?.map(verify_library_loaded).transpose()?;
            let directories = self.list_directories(victim);
            let directory = &directories[self.rng.random_range(0..directories.len())];
            set_device_fault(cluster, victim, fault, Some(directory))?;
            failed_directories.push(directory.clone());
        }
        if victims.len() < PARITY_COUNT_MIN {
            let other = (victims[0] + 1) % cluster.get_server_count();
            cluster.kill_server(other)?;
            self.sleep_up_to(OUTAGE_MAX).await;
            cluster.start_server(other)?;
        }
        let is_failed = |device: &DeviceStatus| matches!(device.state, DeviceState::Failed { .. });
        let is_reported =
            |status: &PoolStatus| victims.iter().all(|&victim| status.servers[victim].devices.iter().any(is_failed));
        self.wait_for_status("the failed devices are reported", is_reported).await?;
        self.wait_for_full_redundancy(&[]).await?;
        let is_hung = matches!(fault, DeviceFault::Hung);
        for (&victim, directory) in victims.iter().zip(failed_directories) {
            set_device_fault(cluster, victim, fault, None)?;
            if !is_hung && self.rng.random() {
                std::fs::remove_dir_all(directory)?;
            }
        }
        if is_hung {
            let have_returned = |status: &PoolStatus| {
                let mut device_lists = victims.iter().map(|&victim| &status.servers[victim].devices);
                device_lists.all(|devices| !devices.is_empty() && !devices.iter().any(is_failed))
            };
            self.wait_for_status("the hung devices have returned", have_returned).await?;
        }
        Ok(())
    }

    async fn remove_added_devices(&mut self, victims: &[usize]) -> Result<()> {
        for &victim in victims {
            let directories = self.list_directories(victim);
            self.cluster.set_server_directories(victim, &directories[..1], &directories[1..])?;
            // The second restart interrupts the move of the replicas or of the fragments.
            self.cluster.restart_server(victim)?;
            self.sleep_up_to(START_INTERVAL_MAX).await;
            self.cluster.restart_server(victim)?;
        }
        let is_drained = |device: &&DeviceStatus| matches!(device.state, DeviceState::Drained { .. });
        let are_drained = |status: &PoolStatus| {
            victims.iter().all(|&victim| status.servers[victim].devices.iter().filter(is_drained).count() == 2)
        };
        self.wait_for_status("the added devices are drained", are_drained).await?;
        for &victim in victims {
            self.cluster.set_server_directories(victim, &self.list_directories(victim)[..1], &[])?;
        }
        self.restart_servers(victims).await?;
        for &victim in victims {
            self.list_directories(victim)[1..].iter().try_for_each(std::fs::remove_dir_all)?;
        }
        self.wait_for_full_redundancy(&[]).await.map(drop)
    }
}
