//! Repeats the kernel's permission checks where another host's change can have outdated them.
//!
//! The kernel checks its cached attributes, and ignores every reply with new ones that a write has overtaken.

use std::ops::Range;

use epochstore_files::FileSystem;
use fuser::asynchronous::{RequestContext, Result};
use fuser::{Errno, FileAttr, OpenAccMode, OpenFlags, SetAttr, TimeOrNow};
use rustix::process::geteuid;

use crate::caller::read_process_file;
use crate::inode::Inode;
use crate::state::MountState;

const CAP_CHOWN: u32 = 0;
const CAP_DAC_OVERRIDE: u32 = 1;
const CAP_DAC_READ_SEARCH: u32 = 2;
const CAP_FOWNER: u32 = 3;
const READ_BIT: u16 = 4;
const WRITE_BIT: u16 = 2;
const EXECUTE_BIT: u16 = 1;
pub(crate) const OTHER_BITS: u16 = 0o7;
/// The kernel adds this to the flags with which `execve` opens a program.
const FMODE_EXEC: i32 = 0x20;

/// The rights of a caller other than root.
pub(crate) struct Credentials {
    user_id: u32,
    group_id: Option<u32>,
    /// `None` if the caller is in another PID namespace.
    supplementary_group_ids: Option<Vec<u32>>,
    /// The kernel has admitted the call. If it requires a bit beyond these, the caller is in the file's group.
    non_member_bits: u16,
    capabilities: u64,
    /// The owners to whose files `capabilities` apply, or `None` for a caller in this process's user namespace.
    mapped_user_ids: Option<Vec<Range<u64>>>,
}

impl Credentials {
    fn has_capability(&self, capability: u32, owner_id: u32) -> bool {
        self.capabilities >> capability & 1 != 0
            && self
                .mapped_user_ids
                .as_ref()
                .is_none_or(|ranges| ranges.iter().any(|range| range.contains(&owner_id.into())))
    }

    pub(crate) fn has_owner_rights(&self, owner_id: u32) -> bool {
        self.user_id == owner_id || self.has_capability(CAP_FOWNER, owner_id)
    }

    fn check_access(&self, attributes: &FileAttr, required_bits: u16) -> Result<()> {
        let grants_access = |shift: u16| attributes.perm >> shift & required_bits == required_bits;
        let is_granted = match &self.supplementary_group_ids {
            _ if self.user_id == attributes.uid => grants_access(6),
            _ if self.group_id == Some(attributes.gid) => grants_access(3),
            Some(group_ids) => grants_access(if group_ids.contains(&attributes.gid) { 3 } else { 0 }),
            None if required_bits & !(self.non_member_bits | attributes.perm) != 0 => grants_access(3),
            None => grants_access(3) && grants_access(0),
        };
        let is_privileged = self.has_capability(CAP_DAC_OVERRIDE, attributes.uid)
            || (required_bits == READ_BIT && self.has_capability(CAP_DAC_READ_SEARCH, attributes.uid));
        if is_granted || is_privileged { Ok(()) } else { Err(Errno::EACCES) }
    }

    pub(crate) fn check_open(&self, attributes: &FileAttr, flags: OpenFlags) -> Result<()> {
        let required_bits = match flags.acc_mode() {
            _ if flags.0 & FMODE_EXEC != 0 => EXECUTE_BIT,
            OpenAccMode::O_RDONLY => READ_BIT,
            OpenAccMode::O_WRONLY => WRITE_BIT,
            _ => READ_BIT | WRITE_BIT,
        };
        self.check_access(attributes, required_bits | if flags.0 & libc::O_TRUNC != 0 { WRITE_BIT } else { 0 })
    }

    pub(crate) fn check_changes(&self, attributes: &FileAttr, changes: &SetAttr, has_descriptor: bool) -> Result<()> {
        let is_owner = self.has_owner_rights(attributes.uid);
        let requires_owner = changes.mode.is_some() || matches!(changes.mtime, Some(TimeOrNow::SpecificTime(_)));
        let requires_capability = changes.uid.is_some_and(|user_id| user_id != attributes.uid)
            || (changes.uid.or(changes.gid).is_some() && self.user_id != attributes.uid);
        if (requires_owner && !is_owner) || (requires_capability && !self.has_capability(CAP_CHOWN, attributes.uid)) {
            return Err(Errno::EPERM);
        }
        let requires_write =
            if changes.size.is_some() { !has_descriptor } else { changes.mtime.is_some() && !is_owner };
        if requires_write { self.check_access(attributes, WRITE_BIT) } else { Ok(()) }
    }
}

impl MountState {
    /// Returns `None` for root.
    pub(crate) async fn read_credentials(&self, context: &RequestContext) -> Option<Credentials> {
        let user_id = context.uid().filter(|&user_id| user_id != 0)?;
        let status = read_process_file(context, "status").await.unwrap_or_default();
        let find_field = |name: &str| status.lines().find_map(|line| line.strip_prefix(name));
        let capabilities =
            find_field("CapEff:").and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok()).unwrap_or(0);
        let user_map = if capabilities == 0 { None } else { read_process_file(context, "uid_map").await };
        let parse_range = |line: &str| match parse_ids(line)[..] {
            [_, start, count] => Some(start.into()..u64::from(start) + u64::from(count)),
            _ => None,
        };
        Some(Credentials {
            user_id,
            group_id: context.gid(),
            supplementary_group_ids: find_field("Groups:").map(parse_ids),
            non_member_bits: OTHER_BITS,
            capabilities,
            mapped_user_ids: user_map
                .filter(|user_map| std::fs::read_to_string("/proc/self/uid_map").ok().as_ref() != Some(user_map))
                .map(|user_map| user_map.lines().filter_map(parse_range).collect()),
        })
    }

    /// Returns the caller's rights and the latest attributes, if the kernel may have checked earlier attributes.
    pub(crate) async fn prepare_permission_check(
        &self,
        context: &RequestContext,
        inode: &Inode,
    ) -> Option<(Credentials, FileAttr)> {
        let (attributes, non_member_bits) = inode.get_changed_permissions()?;
        Some((Credentials { non_member_bits, ..self.read_credentials(context).await? }, attributes))
    }

    /// Returns the file system for a removal or rename. The kernel has checked only the nodes of its earlier lookups.
    pub(crate) async fn restrict_file_system(&self, context: &RequestContext) -> FileSystem {
        let Some(credentials) = self.read_credentials(context).await else { return self.file_system.clone() };
        self.file_system.enforce_sticky_bit(move |owner_id| {
            credentials.has_owner_rights(owner_id.unwrap_or_else(|| geteuid().as_raw()))
        })
    }
}

fn parse_ids(text: &str) -> Vec<u32> {
    text.split_whitespace().filter_map(|id| id.parse().ok()).collect()
}

/// Returns `mode` after an unprivileged write. Without execute permission for the group, set-group-ID grants nothing.
pub(crate) fn clear_set_id_bits(mode: u16) -> u16 {
    mode & if mode & 0o010 == 0 { !0o4000 } else { !0o6000 }
}
