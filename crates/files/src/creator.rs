//! The owner, group and permission bits of new nodes.

use rustix::process::{getegid, geteuid};

use crate::format::{MODE_MASK, Record, SET_GROUP_ID_BIT};

/// Applies if `/proc` is not mounted.
const DEFAULT_UMASK: u16 = 0o022;

/// The attributes that the creator of a node requests.
#[derive(Clone, Copy, Debug)]
pub struct Creator {
    /// The permission bits, with the umask already applied.
    pub mode: u16,
    /// The owner.
    pub user_id: u32,
    /// The group, unless the directory has the set-group-ID bit.
    pub group_id: u32,
}

impl Creator {
    /// Returns the current effective ids of this process, and `mode` without the bits of its current umask.
    pub fn from_process(mode: u16) -> Self {
        let mode = mode & !read_umask().unwrap_or(DEFAULT_UMASK);
        Self { mode, user_id: geteuid().as_raw(), group_id: getegid().as_raw() }
    }

    pub(crate) fn build_record(self, parent: &Record, is_directory: bool) -> Record {
        let inherited_bit = parent.mode & SET_GROUP_ID_BIT;
        Record {
            mode: self.mode & MODE_MASK | if is_directory { inherited_bit } else { 0 },
            user_id: Some(self.user_id),
            group_id: if inherited_bit == 0 { Some(self.group_id) } else { parent.group_id },
            ..Record::default()
        }
    }
}

/// The `umask` system call also sets the mask, which would affect the files that other threads create meanwhile.
fn read_umask() -> Option<u16> {
    let status = std::fs::read("/proc/thread-self/status").ok()?;
    let status = String::from_utf8_lossy(&status);
    u16::from_str_radix(status.lines().find_map(|line| line.strip_prefix("Umask:"))?.trim(), 8).ok()
}
