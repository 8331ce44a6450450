//! Keeps the pages of mappings out of the mount's own page cache, where `sendfile` and `splice` would find them.
//!
//! Those calls return cached pages without any request, and read the file's size only afterwards, so they can return a
//! page's padding. With FUSE passthrough, an open file has a backing file that only `mmap` uses. The backing files are in a
//! second FUSE file system of this process, which is attached to no directory. See `journal/mount.md`.

use std::ffi::OsStr;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, Weak};
use std::time::{Duration, UNIX_EPOCH};

use epochstore_files::FILE_BYTES_MAX;
use fuser::asynchronous::{
    AsyncAdapter, AsyncFilesystem, AttrResponse, EntryResponse, OpenResponse, ReadResponse, RequestContext, Result,
    WriteData,
};
use fuser::{
    BackingId, Config, Errno, FileAttr, FileHandle, FileType, FopenFlags, Generation, INodeNo, InitFlags, KernelConfig,
    LockOwner, OpenFlags, Session, SessionACL, WriteFlags,
};
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};
use rustix::mount::{self, FsMountFlags, FsOpenFlags, MountAttrFlags};
use rustix::process::{getegid, geteuid};
use tokio::runtime::Handle;

use crate::THREAD_COUNT;
use crate::blocking_calls::run_without_descriptors;
use crate::inode::Inode;
use crate::notifications::KernelNotifier;
use crate::page_cache::PageCache;
use crate::state::{MountState, TRANSFER_BYTES};
use crate::transfers::ReadTarget;

/// The inode number of backing file 0. The root has the number 1.
const FIRST_INODE_NUMBER: u64 = 2;
const ATTRIBUTE_LIFETIME: Duration = Duration::from_secs(u32::MAX as u64);

pub(crate) struct BackingFiles {
    root: OwnedFd,
    notifier: KernelNotifier,
    /// The file that each backing file serves.
    inodes: Mutex<Vec<Weak<Inode>>>,
    /// Backing files are reused, so that an open rarely waits for a request to this process.
    unused: Mutex<Vec<(usize, Arc<BackingId>)>>,
}

/// A backing file that is assigned to one inode.
pub(crate) struct BackingFile {
    files: Arc<BackingFiles>,
    index: usize,
    pub(crate) id: Arc<BackingId>,
}

impl Drop for BackingFile {
    fn drop(&mut self) {
        self.files.unused.lock().push((self.index, self.id.clone()));
    }
}

impl BackingFiles {
    /// Starts to serve the file system. This blocks, and fails without `CAP_SYS_ADMIN`.
    pub(crate) fn start_session(state: Arc<MountState>) -> io::Result<Arc<Self>> {
        let device = rustix::fs::open("/dev/fuse", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())?;
        let context = mount::fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC)?;
        for (key, value) in [
            ("fd", device.as_raw_fd().to_string()),
            ("rootmode", format!("{:o}", libc::S_IFDIR)),
            ("user_id", geteuid().as_raw().to_string()),
            ("group_id", getegid().as_raw().to_string()),
        ] {
            mount::fsconfig_set_string(&context, key, value)?;
        }
        mount::fsconfig_set_flag(&context, "allow_other")?;
        mount::fsconfig_create(&context)?;
        let root = mount::fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::MOUNT_ATTR_NOATIME)?;

        let mut config = Config::default();
        config.n_threads = Some(THREAD_COUNT / 4);
        let blocking_calls = state.blocking_calls.clone();
        let adapter = AsyncAdapter::with_runtime(BackingOperations(state), Handle::current());
        let session = Session::from_fd(adapter, device, SessionACL::All, config)?;
        let notifier = KernelNotifier::new(&session, blocking_calls)?;
        std::thread::Builder::new().spawn(move || session.run())?;
        Ok(Arc::new(Self { root, notifier, inodes: Mutex::default(), unused: Mutex::default() }))
    }

    /// Returns the page cache of a backing file for `inode`, or `None` if the kernel does not permit passthrough.
    pub(crate) async fn assign_file(
        self: &Arc<Self>,
        context: &RequestContext,
        inode: &Arc<Inode>,
    ) -> Result<Option<PageCache>> {
        let unused = self.unused.lock().pop();
        let (index, id) = match unused {
            Some(file) => file,
            None => match self.create_file(context).await {
                Err(error) if error.raw_os_error() == Some(libc::EPERM) => return Ok(None),
                result => result?,
            },
        };
        self.inodes.lock()[index] = Arc::downgrade(inode);
        let (number, file) =
            (INodeNo(FIRST_INODE_NUMBER + index as u64), BackingFile { files: self.clone(), index, id });
        Ok(Some(PageCache::new(self.notifier.clone(), number, Some(file))))
    }

    async fn create_file(self: &Arc<Self>, context: &RequestContext) -> io::Result<(usize, Arc<BackingId>)> {
        let index = {
            let mut inodes = self.inodes.lock();
            inodes.push(Weak::new());
            inodes.len() - 1
        };
        let (files, name) = (self.clone(), (FIRST_INODE_NUMBER + index as u64).to_string());
        let open = move || {
            // This lookup makes the kernel cache the name, so that `openat` waits for no request to this process.
            let path = format!("/proc/self/fd/{}/{name}", files.root.as_raw_fd());
            // SAFETY: `stat` uses no descriptor of its thread. `/proc/self/fd` has those of the main thread.
            unsafe { run_without_descriptors(|| rustix::fs::stat(path).is_ok()) };
            rustix::fs::openat(&files.root, name, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())
        };
        let descriptor = self.notifier.blocking_calls.run_call(open).await.ok_or(io::ErrorKind::Other)??;
        Ok((index, context.open_backing(descriptor)?.into()))
    }
}

struct BackingOperations(Arc<MountState>);

impl BackingOperations {
    fn get_inode(&self, number: INodeNo) -> Result<Arc<Inode>> {
        let find_inode = || {
            let files = self.0.backing_files.lock().clone()?;
            files.inodes.lock().get(number.0.checked_sub(FIRST_INODE_NUMBER)? as usize)?.upgrade()
        };
        find_inode().ok_or(Errno::ESTALE)
    }
}

impl AsyncFilesystem for BackingOperations {
    async fn init(&self, config: &mut KernelConfig) -> io::Result<()> {
        // No signal interrupts an asynchronous read.
        config.remove_capabilities(InitFlags::FUSE_ASYNC_READ);
        Ok(())
    }

    /// A backing file's name is its inode number.
    async fn lookup(&self, _: &RequestContext, _: INodeNo, name: &OsStr) -> Result<EntryResponse> {
        let number = INodeNo(name.to_string_lossy().parse().or(Err(Errno::ENOENT))?);
        Ok(EntryResponse::new(ATTRIBUTE_LIFETIME, ATTRIBUTE_LIFETIME, build_attributes(number), Generation(0)))
    }

    async fn getattr(&self, _: &RequestContext, number: INodeNo, _: Option<FileHandle>) -> Result<AttrResponse> {
        Ok(AttrResponse::new(ATTRIBUTE_LIFETIME, build_attributes(number)))
    }

    /// The kernel sends this inside each open of the file itself, and then drops the cached pages. A mapping references
    /// only this descriptor, so it keeps the file open.
    async fn open(&self, _: &RequestContext, number: INodeNo, flags: OpenFlags, _: bool) -> Result<OpenResponse> {
        let inode = self.get_inode(number)?;
        let (handle, _) = self.0.add_descriptor(&inode, (inode.get_writer().ok_or(Errno::ESTALE)?, flags), None)?;
        Ok(OpenResponse::new(handle, FopenFlags::FOPEN_NOFLUSH))
    }

    async fn read(
        &self,
        context: &RequestContext,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u32,
        open_flags: OpenFlags,
        _: Option<LockOwner>,
    ) -> Result<ReadResponse> {
        let inode = self.get_inode(number)?;
        inode
            .serve_read((&self.0, context), (handle, open_flags), offset, length, ReadTarget::BackingPages)
            .await
            .map(ReadResponse::new)
    }

    async fn write(
        &self,
        _: &RequestContext,
        number: INodeNo,
        _: FileHandle,
        _: u64,
        _: WriteData,
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
    ) -> Result<u32> {
        Err(self.get_inode(number)?.reject_page_write())
    }

    async fn release(
        &self,
        number: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
    ) -> Result<()> {
        self.0.remove_descriptor(&*self.get_inode(number)?, handle).await;
        Ok(())
    }
}

/// With the maximum size, every page fault causes a read, which fails beyond the current end of the file.
fn build_attributes(number: INodeNo) -> FileAttr {
    FileAttr {
        ino: number,
        size: FILE_BYTES_MAX & !(u64::from(TRANSFER_BYTES) - 1),
        blocks: 0,
        atime: UNIX_EPOCH,
        mtime: UNIX_EPOCH,
        ctime: UNIX_EPOCH,
        crtime: UNIX_EPOCH,
        kind: if number == INodeNo::ROOT { FileType::Directory } else { FileType::RegularFile },
        perm: 0o700,
        nlink: 1,
        uid: geteuid().as_raw(),
        gid: getegid().as_raw(),
        rdev: 0,
        blksize: TRANSFER_BYTES,
        flags: 0,
    }
}
