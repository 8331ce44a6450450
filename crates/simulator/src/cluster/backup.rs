//! Copies of a stopped pool, and their restoration.

use super::{Cluster, Disk, PoolState, compute_placement};

/// The durable state of a whole pool.
#[derive(Clone)]
pub struct Backup {
    pool: PoolState,
    disks: Vec<Disk>,
}

impl Cluster {
    /// Ends all processes, as a power failure does, and returns what their disks have.
    pub fn stop_pool(&mut self) -> Backup {
        self.list_servers().into_iter().for_each(|server| self.crash_server(server));
        // No message outlasts both of its processes.
        self.queue.clear();
        Backup { pool: self.pool.clone(), disks: self.servers.iter().map(|server| server.disk.clone()).collect() }
    }

    /// Starts the stopped pool from `backup`. Nothing tells the servers whether that is the newest one.
    pub fn start_pool(&mut self, Backup { pool, disks }: Backup) {
        self.placement = compute_placement(&pool);
        self.pool = pool;
        self.servers.iter_mut().zip(disks).for_each(|(server, disk)| server.disk = disk);
        self.start_servers(&self.list_servers());
    }
}
