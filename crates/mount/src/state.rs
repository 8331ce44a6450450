//! What the threads of a mount share, and the conversions between FUSE's types and those of the files crate.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use epochstore_client::Error;
use epochstore_files::{DirectoryEntry, File, FileError, FileSystem, Node, NodeKind};
use fuser::{Errno, FileAttr, FileType, INodeNo};
use parking_lot::Mutex;
use rustix::process::{getegid, geteuid};
use tokio::runtime::Handle;

use crate::open_files::OpenFiles;

/// The transfer size that `stat` recommends, which is the kernel's default limit of one request.
pub(crate) const TRANSFER_BYTES: u32 = 1 << 20;
/// How long attributes are cached. A call with the path of a file always refreshes that file's attributes.
pub(crate) const ATTRIBUTE_LIFETIME: Duration = Duration::from_secs(1);
/// `statfs` asks every server, so its result is reused for this long.
const SPACE_LIFETIME: Duration = Duration::from_secs(10);

pub(crate) type Result<T> = std::result::Result<T, Errno>;

pub(crate) struct MountState {
    pub(crate) file_system: FileSystem,
    pub(crate) open_files: Arc<OpenFiles>,
    /// The listing of each open directory handle that has been read.
    pub(crate) listings: Mutex<HashMap<u64, Arc<[DirectoryEntry]>>>,
    pub(crate) next_directory_handle: AtomicU64,
    /// The owner and the group of nodes that have none: those of this process.
    pub(crate) default_owner: (u32, u32),
    inodes: Mutex<HashMap<INodeNo, Inode>>,
    space: Mutex<Option<(Instant, Space)>>,
    runtime: Handle,
}

/// A node that the kernel references.
#[derive(Clone, Copy)]
pub(crate) struct Inode {
    pub(crate) node: Node,
    /// The directory in which it was last found.
    pub(crate) parent: Node,
    lookup_count: u64,
    /// A directory's attributes with the time of their read. They cost a request per shard, and every path needs them.
    cached_attributes: Option<(Instant, FileAttr)>,
}

/// The raw space of the pool.
#[derive(Clone, Copy, Default)]
pub(crate) struct Space {
    pub(crate) used_bytes: u64,
    pub(crate) available_bytes: u64,
}

impl MountState {
    pub(crate) fn new(file_system: FileSystem, open_files: Arc<OpenFiles>) -> Self {
        let root = Inode { node: Node::ROOT, parent: Node::ROOT, lookup_count: 1, cached_attributes: None };
        Self {
            file_system,
            open_files,
            listings: Mutex::default(),
            next_directory_handle: AtomicU64::new(0),
            default_owner: (geteuid().as_raw(), getegid().as_raw()),
            inodes: Mutex::new([(INodeNo::ROOT, root)].into()),
            space: Mutex::default(),
            runtime: Handle::current(),
        }
    }

    /// Runs `call` to completion. A failure of the pool is also printed, because an error number cannot name its cause.
    pub(crate) fn block_on<T>(&self, call: impl Future<Output = epochstore_files::Result<T>>) -> Result<T> {
        self.runtime.block_on(call).map_err(|error| {
            if let FileError::Store(cause) = &error {
                // Unlike `eprintln`, this survives a closed terminal.
                let _ = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("error: {cause}\n"));
            }
            Errno::from_i32(error.get_errno())
        })
    }

    pub(crate) fn get_inode(&self, number: INodeNo) -> Result<Inode> {
        self.inodes.lock().get(&number).copied().ok_or(Errno::ESTALE)
    }

    pub(crate) fn get_node(&self, number: INodeNo) -> Result<Node> {
        Ok(self.get_inode(number)?.node)
    }

    pub(crate) fn get_file(&self, number: INodeNo) -> Result<File> {
        self.open_files.find_file(self.get_node(number)?).ok_or(Errno::EBADF)
    }

    /// Returns the attributes for a reply that makes the kernel reference `node`.
    pub(crate) fn add_lookup(&self, parent: Node, node: Node) -> Result<FileAttr> {
        let cached = self.get_inode(INodeNo(node.get_inode_number())).ok().and_then(|inode| inode.cached_attributes);
        let (read_time, attributes) = match cached.filter(|(time, _)| time.elapsed() < ATTRIBUTE_LIFETIME) {
            Some(cached) => cached,
            None => (Instant::now(), self.get_attributes(node)?),
        };
        let cached_attributes = (node.get_kind() == NodeKind::Directory).then_some((read_time, attributes));
        let mut inodes = self.inodes.lock();
        let inode = inodes.entry(attributes.ino).or_insert(Inode { node, parent, lookup_count: 0, cached_attributes });
        if inode.node != node {
            // Two random 63-bit inode numbers are equal.
            return Err(Errno::EOVERFLOW);
        }
        *inode = Inode { node, parent, lookup_count: inode.lookup_count + 1, cached_attributes };
        Ok(attributes)
    }

    pub(crate) fn invalidate_attributes(&self, node: Node) {
        if let Some(inode) = self.inodes.lock().get_mut(&INodeNo(node.get_inode_number())) {
            inode.cached_attributes = None;
        }
    }

    pub(crate) fn remove_lookups(&self, number: INodeNo, count: u64) {
        let mut inodes = self.inodes.lock();
        match inodes.get_mut(&number) {
            Some(inode) if inode.lookup_count > count => inode.lookup_count -= count,
            _ => drop(inodes.remove(&number)),
        }
    }

    pub(crate) fn get_attributes(&self, node: Node) -> Result<FileAttr> {
        let metadata = match self.open_files.find_file(node) {
            Some(file) => self.block_on(file.get_metadata())?,
            None => self.block_on(self.file_system.get_metadata(node))?,
        };
        Ok(FileAttr {
            ino: INodeNo(node.get_inode_number()),
            size: metadata.size,
            blocks: metadata.size.div_ceil(512),
            atime: metadata.modification_time,
            mtime: metadata.modification_time,
            ctime: metadata.change_time,
            crtime: metadata.change_time,
            kind: convert_kind(node.get_kind()),
            perm: metadata.mode,
            // For a directory, 1 tells `find` that the count of subdirectories is unknown.
            nlink: 1,
            uid: metadata.user_id.unwrap_or(self.default_owner.0),
            gid: metadata.group_id.unwrap_or(self.default_owner.1),
            rdev: 0,
            blksize: TRANSFER_BYTES,
            flags: 0,
        })
    }

    /// Returns zeros if the credential may not ask for the pool's status.
    pub(crate) fn get_space(&self) -> Result<Space> {
        let mut cached = self.space.lock();
        if let Some((_, space)) = cached.filter(|(time, _)| time.elapsed() < SPACE_LIFETIME) {
            return Ok(space);
        }
        let space = self.block_on(async {
            match self.file_system.get_container().get_pool().get_status().await {
                Ok(status) => Ok(Space { used_bytes: status.used_bytes, available_bytes: status.available_bytes }),
                Err(Error::PermissionDenied(_)) => Ok(Space::default()),
                Err(error) => Err(error.into()),
            }
        })?;
        *cached = Some((Instant::now(), space));
        Ok(space)
    }
}

pub(crate) fn convert_kind(kind: NodeKind) -> FileType {
    match kind {
        NodeKind::File => FileType::RegularFile,
        NodeKind::Directory => FileType::Directory,
        NodeKind::SymbolicLink => FileType::Symlink,
    }
}
