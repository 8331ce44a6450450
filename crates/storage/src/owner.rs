//! The owner of a directory. Both the superblock and the file `owner` name it, so it survives the loss of either file.

use std::io::IoSlice;

use epochstore_protocol::{Error, Result};

use crate::buffer::IoBuffer;
use crate::disk::{Disk, FileId, tolerate_damage};
use crate::format::{BLOCK_BYTES, DirectoryOwner, Identity, Superblock};
use crate::options::TargetOptions;

/// Returns the contents of the file `owner`, unless it is missing or damaged.
pub fn read_owner_file(disk: &Disk) -> Result<Option<Superblock>> {
    let Some(file) = tolerate_damage(disk.open_for_reading(FileId::Owner))? else { return Ok(None) };
    let mut block = IoBuffer::new(BLOCK_BYTES);
    disk.read_blocks(&file, 0, &mut block)?;
    Ok(Superblock::decode(&block))
}

/// Durably stores the file `owner`. On a full file system, the next start or scrub does.
pub fn write_owner_file(disk: &Disk, superblock: &Superblock) -> Result<()> {
    match disk.open_for_writing(FileId::Owner, BLOCK_BYTES as u64) {
        Ok(file) => {
            disk.write_slices(&file, 0, &mut [IoSlice::new(&IoBuffer::copy_from(&superblock.encode()))])?;
            disk.sync_file(&file)
        }
        Err(Error::NoSpace(_)) => Ok(()),
        Err(error) => Err(error),
    }
}

fn is_expected_owner(owner: &DirectoryOwner, options: &TargetOptions) -> bool {
    options.server_address.as_ref().is_none_or(|address| *address == owner.address)
}

/// Returns whether one of `records` names this server, whatever its identity.
pub fn has_expected_owner(records: &[Superblock], options: &TargetOptions) -> bool {
    records.iter().flat_map(|record| &record.owner).any(|owner| is_expected_owner(owner, options))
}

/// Returns the owner of the directory with `identity`, given the contents of both files, and refuses another server.
///
/// A record is a misplaced file if it names another server and either has another identity, or the other record names this server.
pub fn verify_owner(
    records: &[Superblock],
    identity: Identity,
    options: &TargetOptions,
) -> Result<Option<DirectoryOwner>> {
    let mut owners = records.iter().filter(|record| record.identity == identity).flat_map(|record| &record.owner);
    if has_expected_owner(records, options) {
        return Ok(owners.find(|owner| is_expected_owner(owner, options)).cloned());
    }
    let Some((owner, address)) = owners.next().zip(options.server_address.as_ref()) else { return Ok(None) };
    Err(Error::InvalidArgument(format!(
        "data directory {} belongs to the server at {}, but this server advertises {address}",
        options.directory.display(),
        owner.address
    )))
}
