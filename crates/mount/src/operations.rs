//! The FUSE operations. Those that are missing here fail with `ENOSYS`, or with `EPERM` for hard links.
//!
//! Close-to-open consistency rests on three choices. The kernel caches no name, so every open looks up the current
//! size. Every open drops the file's cached pages. Writable descriptors bypass the page cache, so no stale byte of a
//! page is ever written back.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};

use epochstore_files::{AttributeChanges, DirectoryEntry, NAME_BYTES_MAX, NewNode, Node};
use epochstore_stripe::Buffer;
use fuser::{
    Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo, InitFlags, KernelConfig,
    LockOwner, Mode, OpenAccMode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory,
    ReplyEmpty, ReplyEntry, ReplyOpen, ReplyStatfs, ReplyWrite, Request, SecurityContext, SetAttr, TimeOrNow,
    WriteFlags,
};

use crate::state::{ATTRIBUTE_LIFETIME, MountState, Result, TRANSFER_BYTES, convert_kind};

const NAME_LIFETIME: Duration = Duration::ZERO;
/// The state of an open file belongs to its inode, so a file handle tells only the access mode.
const READ_ONLY_HANDLE: FileHandle = FileHandle(0);
const WRITABLE_HANDLE: FileHandle = FileHandle(1);
/// Upper bound of the times that a lookup follows a name which other hosts keep replacing.
const LOOKUP_ATTEMPT_COUNT_MAX: usize = 32;

impl MountState {
    fn look_up_name(&self, parent: INodeNo, name: &OsStr) -> Result<FileAttr> {
        let parent = self.get_node(parent)?;
        for _ in 0..LOOKUP_ATTEMPT_COUNT_MAX {
            match self.add_lookup(parent, self.block_on(self.file_system.look_up_entry(parent, name.as_bytes()))?) {
                Err(errno) if errno == Errno::ESTALE => {}
                result => return result,
            }
        }
        Err(Errno::ESTALE)
    }

    fn create_node(&self, parent: Node, name: &OsStr, new_node: NewNode, mode: u16, owner: Owner) -> Result<Node> {
        let creator = epochstore_files::Creator { mode, user_id: owner.uid, group_id: owner.gid };
        let node = self.block_on(self.file_system.create_entry(parent, name.as_bytes(), new_node, creator))?;
        self.invalidate_attributes(parent);
        Ok(node)
    }

    fn add_entry(&self, parent: INodeNo, name: &OsStr, new_node: NewNode, mode: u16, owner: Owner) -> Result<FileAttr> {
        let parent = self.get_node(parent)?;
        self.add_lookup(parent, self.create_node(parent, name, new_node, mode, owner)?)
    }

    fn create_file(
        &self,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        flags: OpenFlags,
        owner: Owner,
    ) -> Result<FileAttr> {
        let (parent, new_node) = (self.get_node(parent)?, NewNode::File { chunk_bytes: None });
        let node = match self.create_node(parent, name, new_node, mode.bits(), owner) {
            // Another host was first. The kernel repeats the lookup, and opens that file with its permission checks.
            Err(errno) if errno == Errno::EEXIST && flags.0 & libc::O_EXCL == 0 => return Err(Errno::ESTALE),
            result => result?,
        };
        let file = self.block_on(self.file_system.open_node(node, true))?;
        let attributes = self.add_lookup(parent, node)?;
        self.open_files.add_open(file);
        Ok(attributes)
    }

    fn open_file(&self, number: INodeNo) -> Result<()> {
        let opening = self.file_system.open_node(self.get_node(number)?, self.file_system.is_writable());
        self.open_files.add_open(self.block_on(opening)?);
        Ok(())
    }

    fn change_attributes(&self, number: INodeNo, changes: SetAttr) -> Result<FileAttr> {
        let node = self.get_node(number)?;
        let open_file = self.open_files.find_file(node);
        let attributes = AttributeChanges {
            mode: changes.mode.map(|mode| mode.bits()),
            user_id: changes.uid,
            group_id: changes.gid,
            modification_time: match changes.mtime {
                Some(TimeOrNow::SpecificTime(time)) => Some(time),
                // A truncation sets the time itself.
                Some(TimeOrNow::Now) if changes.size.is_none() => Some(SystemTime::now()),
                _ => None,
            },
        };
        self.block_on(async {
            match (changes.size, &open_file) {
                (Some(size), Some(file)) => file.set_size(size).await?,
                (Some(size), None) => self.file_system.open_node(node, true).await?.set_size(size).await?,
                (None, _) => {}
            }
            // Otherwise the close would replace the time, on account of earlier writes.
            if let (Some(_), Some(file)) = (attributes.modification_time, &open_file) {
                file.sync_writes().await?;
            }
            if attributes != AttributeChanges::default() {
                self.file_system.set_attributes(node, attributes).await?;
            }
            Ok(())
        })?;
        self.invalidate_attributes(node);
        self.get_attributes(node)
    }

    fn remove_name(&self, parent: INodeNo, name: &OsStr, is_directory: bool) -> Result<()> {
        let parent = self.get_node(parent)?;
        self.block_on(self.file_system.remove_entry(parent, name.as_bytes(), is_directory, |_| false))?;
        self.invalidate_attributes(parent);
        Ok(())
    }

    fn move_name(&self, source: (INodeNo, &OsStr), target: (INodeNo, &OsStr), flags: RenameFlags) -> Result<()> {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return Err(Errno::EINVAL);
        }
        let source = (self.get_node(source.0)?, source.1.as_bytes());
        let target = (self.get_node(target.0)?, target.1.as_bytes());
        self.block_on(self.file_system.rename_entry(source, target, flags.is_empty(), |_| false))?;
        self.invalidate_attributes(source.0);
        self.invalidate_attributes(target.0);
        Ok(())
    }

    fn write_file(&self, number: INodeNo, offset: u64, data: &[u8], flags: OpenFlags) -> Result<()> {
        self.block_on(self.open_files.write_at(&self.get_file(number)?, offset, data))?;
        if flags.0 & libc::O_DSYNC == 0 { Ok(()) } else { self.sync_file(number) }
    }

    fn sync_file(&self, number: INodeNo) -> Result<()> {
        self.block_on(self.get_file(number)?.sync_writes())
    }

    /// Lists the directory again when `offset` is 0, as `rewinddir` requires.
    fn get_listing(&self, number: INodeNo, handle: FileHandle, offset: u64) -> Result<Arc<[DirectoryEntry]>> {
        if let Some(listing) = self.listings.lock().get(&handle.0).filter(|_| offset > 0) {
            return Ok(listing.clone());
        }
        let inode = self.get_inode(number)?;
        let entries = self.block_on(self.file_system.list_entries(inode.node))?;
        let links =
            [(".", inode.node), ("..", inode.parent)].map(|(name, node)| DirectoryEntry { name: name.into(), node });
        let listing: Arc<[_]> = links.into_iter().chain(entries).collect();
        self.listings.lock().insert(handle.0, listing.clone());
        Ok(listing)
    }
}

impl Filesystem for MountState {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        // Lock requests must come here to be refused. The kernel would otherwise grant locks that exclude no other host.
        let locks = InitFlags::FUSE_POSIX_LOCKS | InitFlags::FUSE_FLOCK_LOCKS;
        let flags = (locks | InitFlags::FUSE_PARALLEL_DIROPS | InitFlags::FUSE_HAS_SYNCFS) & config.capabilities();
        config.add_capabilities(flags).map_err(|flags| io::Error::other(format!("FUSE refused {flags:?}")))
    }

    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        send_entry(reply, self.look_up_name(parent, name));
    }

    fn forget(&self, _: &Request, number: INodeNo, lookup_count: u64) {
        self.remove_lookups(number, lookup_count);
    }

    fn getattr(&self, _: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        send_attributes(reply, self.get_node(number).and_then(|node| self.get_attributes(node)));
    }

    fn setattr(
        &self,
        _: &Request,
        number: INodeNo,
        changes: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        send_attributes(reply, self.change_attributes(number, changes));
    }

    fn readlink(&self, _: &Request, number: INodeNo, reply: ReplyData) {
        match self.get_node(number).and_then(|node| self.block_on(self.file_system.get_metadata(node))) {
            Ok(metadata) => reply.data(&metadata.link_target),
            Err(errno) => reply.error(errno),
        }
    }

    fn mknod(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
        _umask: Mode,
        _device: u32,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        if kind != FileType::RegularFile {
            return reply.error(Errno::EPERM);
        }
        let new_node = NewNode::File { chunk_bytes: None };
        send_entry(reply, self.add_entry(parent, name, new_node, mode.bits(), owner));
    }

    fn mkdir(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _umask: Mode,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        send_entry(reply, self.add_entry(parent, name, NewNode::Directory, mode.bits(), owner));
    }

    fn symlink(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let new_node = NewNode::SymbolicLink(target.as_os_str().as_bytes().to_vec().into());
        send_entry(reply, self.add_entry(parent, name, new_node, 0o777, owner));
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        send_result(reply, self.remove_name(parent, name, false));
    }

    fn rmdir(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        send_result(reply, self.remove_name(parent, name, true));
    }

    fn rename(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        send_result(reply, self.move_name((parent, name), (new_parent, new_name), flags));
    }

    fn create(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _umask: Mode,
        flags: OpenFlags,
        _: bool,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let (handle, open_flags) = choose_handle(flags);
        match self.create_file(parent, name, mode, flags, owner) {
            Ok(attributes) => reply.created_with_ttls(
                &ATTRIBUTE_LIFETIME,
                &NAME_LIFETIME,
                &attributes,
                Generation(0),
                handle,
                open_flags,
            ),
            Err(errno) => reply.error(errno),
        }
    }

    fn open(&self, _: &Request, number: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        let (handle, open_flags) = choose_handle(flags);
        match self.open_file(number) {
            Ok(()) => reply.opened(handle, open_flags),
            Err(errno) => reply.error(errno),
        }
    }

    fn read(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let mut buffer = Buffer::allocate(length as usize);
        let buffer = &mut buffer.as_mut()[..length as usize];
        match self.get_file(number).and_then(|file| self.block_on(file.read_at(offset, buffer))) {
            Ok(byte_count) => reply.data(&buffer[..byte_count]),
            Err(errno) => reply.error(errno),
        }
    }

    fn write(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        match self.write_file(number, offset, data, flags) {
            Ok(()) => reply.written(data.len() as u32),
            Err(errno) => reply.error(errno),
        }
    }

    fn flush(&self, _: &Request, number: INodeNo, handle: FileHandle, _: LockOwner, reply: ReplyEmpty) {
        send_result(reply, if handle == WRITABLE_HANDLE { self.sync_file(number) } else { Ok(()) });
    }

    fn release(
        &self,
        _: &Request,
        number: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        // An asynchronous write can follow the last flush.
        let result = if handle == WRITABLE_HANDLE { self.sync_file(number) } else { Ok(()) };
        send_result(reply, self.get_node(number).map(|node| self.open_files.remove_open(node)).and(result));
    }

    fn fsync(&self, _: &Request, number: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        send_result(reply, self.sync_file(number));
    }

    fn syncfs(&self, _: &Request, _: INodeNo, reply: ReplyEmpty) {
        send_result(reply, self.block_on(self.open_files.sync_files()));
    }

    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.opened(FileHandle(self.next_directory_handle.fetch_add(1, Ordering::Relaxed)), FopenFlags::empty());
    }

    fn readdir(&self, _: &Request, number: INodeNo, handle: FileHandle, offset: u64, mut reply: ReplyDirectory) {
        let listing = match self.get_listing(number, handle, offset) {
            Ok(listing) => listing,
            Err(errno) => return reply.error(errno),
        };
        for (index, DirectoryEntry { name, node }) in listing.iter().enumerate().skip(offset as usize) {
            let (number, kind) = (INodeNo(node.get_inode_number()), convert_kind(node.get_kind()));
            let is_full = reply.add(number, index as u64 + 1, kind, OsStr::from_bytes(name));
            if is_full {
                break;
            }
        }
        reply.ok();
    }

    fn releasedir(&self, _: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.listings.lock().remove(&handle.0);
        reply.ok();
    }

    /// Every change of a directory is durable when it returns.
    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        let space = match self.get_space() {
            Ok(space) => space,
            Err(errno) => return reply.error(errno),
        };
        let [block_count, free_count] = [space.used_bytes + space.available_bytes, space.available_bytes]
            .map(|byte_count| byte_count / u64::from(TRANSFER_BYTES));
        reply.statfs(block_count, free_count, free_count, 0, 0, TRANSFER_BYTES, NAME_BYTES_MAX as u32, TRANSFER_BYTES);
    }
}

/// A read-only descriptor uses the page cache, which `mmap` needs.
fn choose_handle(flags: OpenFlags) -> (FileHandle, FopenFlags) {
    match flags.acc_mode() {
        OpenAccMode::O_RDONLY => (READ_ONLY_HANDLE, FopenFlags::empty()),
        _ => (WRITABLE_HANDLE, FopenFlags::FOPEN_DIRECT_IO),
    }
}

fn send_result(reply: ReplyEmpty, result: Result<()>) {
    match result {
        Ok(()) => reply.ok(),
        Err(errno) => reply.error(errno),
    }
}

fn send_entry(reply: ReplyEntry, result: Result<FileAttr>) {
    match result {
        Ok(attributes) => reply.entry_with_ttls(&ATTRIBUTE_LIFETIME, &NAME_LIFETIME, &attributes, Generation(0)),
        Err(errno) => reply.error(errno),
    }
}

fn send_attributes(reply: ReplyAttr, result: Result<FileAttr>) {
    match result {
        Ok(attributes) => reply.attr(&ATTRIBUTE_LIFETIME, &attributes),
        Err(errno) => reply.error(errno),
    }
}
