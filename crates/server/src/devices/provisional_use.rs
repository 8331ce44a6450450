//! Records that a server may have written to a directory before it knew the directory's owner.
//!
//! A server needs the pool service's files and index replicas before it can verify a directory, and may have no other for them.
//! They are then no evidence of the owner, for that server or for the one to which the disk returns.

use std::collections::BTreeSet;

use epochstore_pool::{is_out_of_space, read_records, remove_record_file, write_record_file};
use epochstore_protocol::{Result, ServerId, describe_io_error};
use serde::{Deserialize, Serialize};

use super::{Device, Failure, pool_directory};

const FILE_NAME: &str = "provisional-use";

/// Is created only in a directory that has no files of the pool service.
#[derive(Serialize, Deserialize)]
pub(super) struct ProvisionalUse {
    /// The address of the server that has used the directory last.
    pub(super) address: String,
    /// The servers that all of its index replicas named before the first such use.
    pub(super) possible_owners: BTreeSet<ServerId>,
    /// The servers because of whose fragments the server at `address` has refused the directory.
    pub(super) suspected_owners: BTreeSet<ServerId>,
}

impl ProvisionalUse {
    /// Returns the record of a `device` that still has no owner, after deleting the pool service's files that a server other
    /// than `address` has created on it.
    pub(super) fn recover_record(device: &Device, address: &str) -> Result<Option<Self>, Failure> {
        let path = device.directory.join(FILE_NAME);
        let Some(mut record) = read_records::<Self>(&path).map_err(|error| device.attribute_error(error))?.pop() else {
            return Ok(None);
        };
        if device.target.was_server_named() {
            // A full copy-on-write file system can refuse a deletion. The next start repeats it.
            remove_record_file(&path)
                .or_else(|error| if is_out_of_space(&error) { Ok(()) } else { Err(error) })
                .map_err(|error| device.attribute_error(describe_io_error("delete", &path, error)))?;
            return Ok(None);
        }
        if record.address != address {
            tracing::warn!(path = %path.display(), record.address, "another server has used this directory provisionally");
            pool_directory::remove_files(device)?;
            address.clone_into(&mut record.address);
            record.suspected_owners.clear();
            // With the old address, the record would make the next start delete this server's pool files.
            write_record_file(&path, &record)
                .or_else(|error| if is_out_of_space(&error) { remove_record_file(&path) } else { Err(error) })
                .map_err(|error| device.attribute_error(describe_io_error("replace", &path, error)))?;
        }
        Ok(Some(record))
    }

    /// Adds `holders` to the suspected owners, if `device` has a record.
    pub(super) fn record_refusal(device: &Device, holders: &BTreeSet<ServerId>) -> Result<()> {
        let path = device.directory.join(FILE_NAME);
        let Some(mut record) = read_records::<Self>(&path)?.pop() else { return Ok(()) };
        record.suspected_owners.extend(holders);
        write_record_file(&path, &record).map_err(|error| describe_io_error("replace", &path, error))
    }

    /// A full file system is no error, because a pool must be able to upgrade on one.
    pub(super) fn create_record(&self, device: &Device) -> Result<(), Failure> {
        let path = device.directory.join(FILE_NAME);
        match write_record_file(&path, self) {
            Err(error) if is_out_of_space(&error) => {
                tracing::warn!(path = %path.display(), %error, "cannot record the provisional use of a directory");
                Ok(())
            }
            result => result.map_err(|error| device.attribute_error(describe_io_error("create", &path, error))),
        }
    }
}
