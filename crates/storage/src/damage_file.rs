//! Stores which fragments are known to be damaged, so that a restart does not take them for intact.
//!
//! The file is an array of frames. A frame never moves and fits in one sector, so a torn write loses no earlier one.

use std::collections::{BTreeMap, BTreeSet};
use std::io::IoSlice;

use epochstore_protocol::{Error, FragmentId, Result, StripeScope};

use crate::buffer::IoBuffer;
use crate::disk::{Disk, FileId, tolerate_damage};
use crate::format::{BLOCK_BYTES, DAMAGE_FRAME_BYTES, align_down, align_up, decode_damage, encode_damage};
use crate::inventory::Inventory;
use crate::shared::Shared;

/// A damaged fragment that the writer must store, and the id of the callback that waits for that.
pub type DamageRequest = ((StripeScope, FragmentId), u64);

/// The writer thread's copy of the file.
#[derive(Default)]
pub struct DamageFile {
    directory_id: u64,
    contents: Vec<u8>,
    offsets: BTreeMap<(StripeScope, FragmentId), usize>,
    unused_offsets: Vec<usize>,
    /// The offsets of the blocks that differ from the disk.
    changed_blocks: BTreeSet<usize>,
}

impl DamageFile {
    /// Reads the file, and marks the fragments of `inventory` that it names.
    pub fn load(disk: &Disk, directory_id: u64, inventory: &mut Inventory) -> Result<Self> {
        let mut loaded = Self { directory_id, ..Self::default() };
        let Some(file) = tolerate_damage(disk.open_for_reading(FileId::Damage))? else { return Ok(loaded) };
        let mut block = IoBuffer::new(BLOCK_BYTES);
        while disk.read_blocks(&file, loaded.contents.len() as u64, &mut block)? == BLOCK_BYTES {
            loaded.contents.extend_from_slice(&block);
        }
        for (offset, frame) in (0..).step_by(DAMAGE_FRAME_BYTES).zip(loaded.contents.chunks(DAMAGE_FRAME_BYTES)) {
            let key = decode_damage(directory_id, frame);
            loaded.unused_offsets.extend(key.map_or(Some(offset), |key| loaded.offsets.insert(key, offset)));
        }
        loaded.offsets.keys().for_each(|&(scope, fragment)| _ = inventory.mark_damaged(scope, fragment));
        Ok(loaded)
    }

    /// Stores the queued requests, and drops the frames of repaired and deleted fragments once those are half of all.
    pub fn store_changes(&mut self, shared: &Shared) -> Result<()> {
        let requests = std::mem::take(&mut shared.queues.lock().damage_requests);
        if requests.is_empty() && self.contents.is_empty() {
            return Ok(());
        }
        requests.iter().for_each(|&(key, _)| self.add_frame(key));
        self.drop_obsolete_frames(&shared.inventory.lock());
        let result = match self.write_changed_blocks(&shared.disk) {
            // The next call writes the blocks.
            result @ (Ok(()) | Err(Error::NoSpace(_))) => result,
            Err(error) => return Err(error),
        };
        for (_, callback_id) in requests {
            let callback = shared.queues.lock().store_callbacks.take_callback(callback_id);
            callback.into_iter().for_each(|on_durable| on_durable(result.clone()));
        }
        Ok(())
    }

    fn add_frame(&mut self, key: (StripeScope, FragmentId)) {
        if !self.offsets.contains_key(&key) {
            let offset = self.unused_offsets.pop().unwrap_or(self.contents.len());
            self.offsets.insert(key, offset);
            self.set_frame(offset, &encode_damage(self.directory_id, key.0, key.1));
        }
    }

    fn drop_obsolete_frames(&mut self, Inventory { damaged_fragments, .. }: &Inventory) {
        if 2 * damaged_fragments.len() <= self.offsets.len() {
            for (_, offset) in Vec::from_iter(self.offsets.extract_if(.., |key, _| !damaged_fragments.contains(key))) {
                self.set_frame(offset, &[0; DAMAGE_FRAME_BYTES]);
                self.unused_offsets.push(offset);
            }
        }
    }

    fn set_frame(&mut self, offset: usize, frame: &[u8]) {
        self.contents.resize(self.contents.len().max(offset + DAMAGE_FRAME_BYTES), 0);
        self.contents[offset..][..DAMAGE_FRAME_BYTES].copy_from_slice(frame);
        self.changed_blocks.insert(align_down(offset));
    }

    fn write_changed_blocks(&mut self, disk: &Disk) -> Result<()> {
        if self.offsets.is_empty() {
            *self = Self { directory_id: self.directory_id, ..Self::default() };
            return disk.remove_file(FileId::Damage);
        }
        if self.changed_blocks.is_empty() {
            return Ok(());
        }
        let file = disk.open_for_writing(FileId::Damage, align_up(self.contents.len()) as u64)?;
        for &offset in &self.changed_blocks {
            let block = IoBuffer::copy_from(&self.contents[offset..self.contents.len().min(offset + BLOCK_BYTES)]);
            disk.write_slices(&file, offset as u64, &mut [IoSlice::new(&block)])?;
        }
        self.changed_blocks.clear();
        disk.sync_file(&file)
    }
}
