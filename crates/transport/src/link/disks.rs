//! Bounds the bytes that are granted for each disk and not yet handled, so that a full disk delays no other. No I/O.

/// The transfers without a disk have an element too, which always has room.
#[derive(Default)]
pub(super) struct Disks(Vec<Disk>);

#[derive(Default)]
pub(super) struct Disk {
    id: Option<usize>,
    /// Of the transfers that are in flight or delivered. A late one does not count.
    pub charged_bytes: usize,
    pub queued_count: usize,
    /// Whether it has handled a transfer since the last report of progress.
    pub has_advanced: bool,
}

impl Disks {
    pub fn get_or_add_index(&mut self, id: Option<usize>) -> usize {
        self.0.iter().position(|disk| disk.id == id).unwrap_or_else(|| {
            self.0.push(Disk { id, ..Disk::default() });
            self.0.len() - 1
        })
    }

    pub fn get_disk(&mut self, index: usize) -> &mut Disk {
        &mut self.0[index]
    }

    pub fn has_room(&self, index: usize, charged_bytes_max: usize) -> bool {
        self.0[index].id.is_none() || self.0[index].charged_bytes < charged_bytes_max
    }

    pub fn iter_queued_indexes(&self) -> impl Iterator<Item = usize> {
        (0..self.0.len()).filter(|&index| self.0[index].queued_count > 0)
    }

    /// Returns and clears each disk's `has_advanced`.
    pub fn take_advances(&mut self) -> Vec<bool> {
        self.0.iter_mut().map(|disk| std::mem::take(&mut disk.has_advanced)).collect()
    }
}
