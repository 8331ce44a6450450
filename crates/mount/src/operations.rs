//! The FUSE operations, each of which runs as a task. Those that are missing here fail with `ENOSYS`, or with `EPERM`
//! for hard links.
//!
//! Consistency between hosts rests on three choices. The kernel caches no name and no file's attributes. Reads and
//! writes bypass the page cache, and each write is committed before it returns. The pages of mappings expire, and every
//! open and sync drops them. `write_back.rs` relaxes the second choice.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochstore_files::{
    AttributeChanges, Creator, DirectoryEntry, File, FileError, NAME_BYTES_MAX, NewNode, Node, NodeKind,
};
use epochstore_stripe::Buffer;
use fuser::asynchronous::{
    AsyncFilesystem, AttrResponse, DirEntList, DirEntListBuilder, EntryResponse, OpenResponse, ReadResponse,
    RequestContext, Result, StatfsResponse, WriteData,
};
use fuser::{
    CopyFileRangeFlags, Errno, FileAttr, FileHandle, FileType, FopenFlags, Forget, Generation, INodeNo, InitFlags,
    KernelConfig, LockOwner, Mode, OpenAccMode, OpenFlags, Owner, RenameFlags, SecurityContext, SetAttr, TimeOrNow,
    WriteFlags,
};
use futures::FutureExt;
use parking_lot::Mutex;

use crate::caller::{find_write_call, is_truncation_call};
use crate::inode::Inode;
use crate::interrupts::{Repetition, run_cancellable, run_query, wait_for_interruption};
use crate::lookups::{LOOKUP_ATTEMPT_COUNT_MAX, RetryCause};
use crate::own_lookups::is_own_thread;
use crate::permission_checks::FileOrigin;
use crate::permissions::clear_set_id_bits;
use crate::state::{
    InodeReference, MountState, TRANSFER_BYTES, convert_kind, is_subdirectory, print_error, report_error,
};
use crate::transfers::{ReadTarget, WriteTarget};

/// A close cannot be repeated, so it waits only this long for the modification time to be stored.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// One `copy_file_range` is one commit of up to this length.
const COPY_BYTES_MAX: u64 = 8 << 20;

pub(crate) struct Operations {
    pub(crate) state: Arc<MountState>,
    pub(crate) has_local_locks: bool,
}

impl Operations {
    /// Also opens the new node if there are `flags`.
    async fn create_node(
        &self,
        context: &RequestContext,
        (parent_id, name): (INodeNo, &OsStr),
        new_node: NewNode,
        creator: Creator,
        flags: Option<OpenFlags>,
    ) -> Result<(EntryResponse, Option<OpenResponse>)> {
        let (parent, name_bytes) = (self.state.get_node(parent_id)?, name.as_bytes().to_vec());
        let create = |state: Arc<MountState>| async move {
            let result = state.file_system.create_observed_node(parent, &name_bytes, new_node, creator).await;
            state.record_name_change(parent, &name_bytes);
            result.map_err(report_error)
        };
        let read_time = Instant::now();
        let observed = self.state.run_change(context, Repetition::Unsafe, &[parent], create).await?;
        // This reads nothing from the pool: `ESTALE` for a removed node would make the kernel create it again.
        let build_reply = async {
            let (reference, file_system) = (self.state.add_reference(observed.metadata.node)?, &self.state.file_system);
            let inode = reference.inode.clone();
            inode.location.lock().set_name((parent_id, parent), name);
            let attributes = self.state.record_observation(&inode, observed.clone());
            let attributes = self.state.prepare_attributes(&inode, read_time, attributes).await?;
            let descriptor = match flags {
                Some(flags) => {
                    let file = file_system.open_observed_node(&observed, true).map_err(report_error)?;
                    file.record_empty_state(read_time.into());
                    inode.pending_checks.lock().insert(context.pid(), FileOrigin::Creation);
                    Some(self.open_descriptor(context, &inode, file, flags).await?)
                }
                None => None,
            };
            Ok((build_entry(attributes, reference), descriptor))
        };
        tokio::select! {
            result = build_reply => result,
            result = wait_for_interruption(context, Repetition::Unsafe) => result,
        }
    }

    /// Opens a file that a lookup has found. If it has been removed since, and `request_retry` returns `false`, the open
    /// counts as earlier than the removal.
    async fn open_inode(
        &self,
        context: &RequestContext,
        inode: &Arc<Inode>,
        flags: OpenFlags,
        request_retry: impl Fn() -> bool,
    ) -> Result<OpenResponse> {
        let (_guard, file_system) = (inode.destruction_lock.read().await, &self.state.file_system);
        let (location, is_write) = (inode.location.lock().clone(), flags.0 & libc::O_ACCMODE != libc::O_RDONLY);
        let check = file_system.check_unfinished_resize(location.parent, location.name.as_bytes(), is_write);
        check.await.map_err(report_error)?;
        let entries = std::iter::successors((!is_write).then_some(location), |child| {
            Some(self.state.get_inode(INodeNo(child.parent.get_inode_number())).ok()?.location.lock().clone())
        });
        let check = file_system.check_outer_chunk(entries.map(|entry| (entry.parent, entry.name.into_encoded_bytes())));
        let (result, check) = tokio::join!(file_system.open_node(inode.node, file_system.is_writable()), check);
        check.map_err(report_error)?;
        let result = match (result, &*inode.observed_node.lock()) {
            (Err(FileError::Removed(_)), Some(observed)) if !request_retry() => {
                file_system.open_observed_node(observed, file_system.is_writable())
            }
            (result, _) => result,
        };
        self.open_descriptor(context, inode, result.map_err(report_error)?, flags).await
    }

    /// Opens the file that another host has created first. The kernel takes it for new, so it neither checks nor truncates it.
    async fn open_existing_file(
        &self,
        context: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
        flags: OpenFlags,
    ) -> Result<(EntryResponse, OpenResponse)> {
        let (mut attributes, mut reference) =
            run_query(context, self.state.look_up_name(context, parent, name)).await?;
        let inode = reference.inode.clone();
        inode.location.lock().retire_id(std::mem::replace(&mut reference.id, inode.get_number()));
        if let Some(credentials) = self.state.read_credentials(context).await {
            credentials.check_open(&attributes, flags)?;
        }
        let is_truncation = flags.0 & libc::O_TRUNC != 0 && attributes.size > 0;
        let repetition = if is_truncation { Repetition::Unsafe } else { Repetition::Safe };
        if is_truncation {
            let target = inode.clone();
            let truncate = |state: Arc<MountState>| async move {
                state.file_system.update_mode(target.node, clear_set_id_bits).await.map_err(report_error)?;
                state.truncate_file(&target, 0).await
            };
            self.state.run_change(context, repetition, &[inode.node], truncate).await?;
            attributes = run_cancellable(context, repetition, self.state.read_attributes(&inode)).await?;
        }
        let descriptor =
            run_cancellable(context, repetition, self.open_inode(context, &inode, flags, || false)).await?;
        inode.pending_checks.lock().insert(context.pid(), FileOrigin::Creation);
        Ok((build_entry(attributes, reference), descriptor))
    }

    async fn open_descriptor(
        &self,
        context: &RequestContext,
        inode: &Arc<Inode>,
        file: File,
        flags: OpenFlags,
    ) -> Result<OpenResponse> {
        self.state.lookup_history.finish_open(context);
        let reply_flags = match flags.acc_mode() {
            _ if self.state.is_snapshot() => FopenFlags::FOPEN_NOFLUSH | FopenFlags::FOPEN_KEEP_CACHE,
            OpenAccMode::O_RDONLY => FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_NOFLUSH,
            _ => FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES,
        };
        if flags.acc_mode() != OpenAccMode::O_RDONLY {
            self.state.refresh_free_space().await;
        }
        let page_cache = self.state.find_page_cache(context, inode).await?;
        let (handle, page_cache) = self.state.add_descriptor(inode, (file, flags), page_cache)?;
        Ok(match page_cache.as_ref().and_then(|page_cache| page_cache.backing_file.as_ref()) {
            Some(backing_file) => OpenResponse::passthrough(handle, reply_flags, &backing_file.id),
            None => OpenResponse::new(handle, reply_flags),
        })
    }

    /// After a failed write of AIO or io_uring, which it may never have sent, the kernel truncates to its own size. That
    /// must not erase other hosts' writes, so a truncation that may be this one changes only the modification time.
    async fn confirm_size(&self, context: &RequestContext, inode: &Inode, size: u64) -> Result<AttrResponse> {
        let attributes = self.state.read_attributes(inode).await?;
        if attributes.size == size {
            let changes = AttributeChanges {
                modification_time: Some(self.state.file_system.get_current_time()),
                ..Default::default()
            };
            self.state.file_system.set_attributes(inode.node, changes).await.map_err(report_error)?;
            return Ok(AttrResponse::new(self.state.get_lifetime(&attributes), attributes));
        }
        print_error(format_args!(
            "a truncation of inode {} to size={size} may only follow a failed write, but another host has changed the size \
             to {}. The call came through io_uring or AIO, or this mount may not trace its caller",
            inode.get_number().0,
            attributes.size
        ));
        if attributes.size < size {
            // If the kernel has already applied the smaller size, a repeated `ftruncate` differs from it.
            self.state.synchronize_size(context, inode, || true).await?;
            return Err(if inode.kernel_size.lock().is_candidate(size) { Errno::ESTALE } else { Errno::EINTR });
        }
        // A repeated `ftruncate` then differs from the kernel's size.
        inode.raise_size_during_write(attributes.size).await?;
        Err(Errno::EINTR)
    }

    async fn remove_name(
        &self,
        context: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
        is_directory: bool,
    ) -> Result<()> {
        let parent = self.state.get_node(parent)?;
        let (target, name) = (self.state.lookup_history.take_target(context, parent, name), name.as_bytes().to_vec());
        let file_system = self.state.restrict_file_system(context).await;
        let remove = |state: Arc<MountState>| async move {
            let (removed, guards) = (Mutex::new(None), Mutex::new(None));
            let is_open = |node| {
                let mut guards = guards.lock();
                (*removed.lock(), *guards) = (Some(node), None);
                *guards = state.exclude_opens(node);
                guards.is_none()
            };
            let result = file_system.remove_entry(parent, &name, is_directory, is_open).await;
            state.record_name_change(parent, &name);
            let unlinked = result.map_err(report_error)?;
            let removed = removed.into_inner();
            if let Some(Ok(inode)) = removed.map(|node| state.get_inode(INodeNo(node.get_inode_number()))) {
                inode.location.lock().is_removed = true;
            }
            target.into_iter().chain(removed).for_each(|node| state.replace_directory_id(node));
            if let Some(node) = unlinked {
                state.unlinked_files.lock().insert(node);
                // Its last descriptor may have been closed during the commit.
                state.destroy_if_unused(node).await;
            }
            Ok(())
        };
        self.state.run_change(context, Repetition::Unsafe, &[parent], remove).await
    }
}

impl AsyncFilesystem for Operations {
    async fn init(&self, config: &mut KernelConfig) -> io::Result<()> {
        let mut flags = InitFlags::FUSE_PARALLEL_DIROPS | InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP;
        if !self.has_local_locks {
            // Lock requests then come here to be refused. The kernel's own locks exclude no other host.
            flags |= InitFlags::FUSE_POSIX_LOCKS | InitFlags::FUSE_FLOCK_LOCKS;
        }
        if self.state.backing_files.lock().is_some() && config.set_max_stack_depth(1).is_ok() {
            flags |= InitFlags::FUSE_PASSTHROUGH;
        }
        // Asynchronous requests arrive in any order, no signal interrupts them, and all processes share 16 of them.
        config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO | InitFlags::FUSE_ASYNC_READ);
        let flags = flags & config.capabilities();
        self.state.backing_files.lock().take_if(|_| !flags.contains(InitFlags::FUSE_PASSTHROUGH));
        config.add_capabilities(flags).map_err(|flags| io::Error::other(format!("FUSE refused {flags:?}")))
    }

    async fn lookup(&self, context: &RequestContext, parent: INodeNo, name: &OsStr) -> Result<EntryResponse> {
        if let Some((id, inode)) = self.state.resolve_alias(context, name) {
            let mut reference = self.state.add_reference(inode.node)?;
            reference.id = id;
            return Ok(build_entry(run_query(context, self.state.read_attributes(&inode)).await?, reference));
        }
        let (attributes, reference) = run_query(context, self.state.look_up_name(context, parent, name)).await?;
        Ok(build_entry(attributes, reference))
    }

    async fn forget(&self, forgets: &[Forget]) {
        for forget in forgets {
            if let Some(node) = self.state.remove_references(forget.ino(), forget.nlookup()) {
                self.state.destroy_if_unused(node).await;
            }
        }
    }

    async fn getattr(
        &self,
        context: &RequestContext,
        number: INodeNo,
        handle: Option<FileHandle>,
    ) -> Result<AttrResponse> {
        let inode = self.state.get_inode(number)?;
        let may_have_moved = is_subdirectory(inode.node) && !self.state.is_snapshot() && !is_own_thread(context.pid());
        let attributes = match number == inode.get_number() {
            _ if may_have_moved => run_query(context, self.state.read_attributes_after_move(&inode, number)).await?,
            _ if handle.is_none() && inode.node.get_kind() != NodeKind::Directory => {
                self.state.read_file_attributes(context, &inode).await?
            }
            true => run_query(context, self.state.read_attributes(&inode)).await?,
            // This request follows every lookup of a replacement id.
            false => run_query(context, self.state.get_cached_attributes(&inode)).await?,
        };
        if handle.is_some() {
            // This is `lseek`, which holds the inode's lock, and uses the kernel's size instead of the reply.
            run_query(context, self.state.synchronize_size(context, &inode, || true)).await?;
        }
        Ok(AttrResponse::new(self.state.get_lifetime(&attributes), attributes))
    }

    async fn setattr(
        &self,
        context: &RequestContext,
        number: INodeNo,
        mut changes: SetAttr,
        handle: Option<FileHandle>,
        _: bool,
    ) -> Result<AttrResponse> {
        let (inode, size) = (self.state.get_inode(number)?, changes.size);
        if size.is_some() && number != inode.get_number() {
            // The kernel repeats the call with the inode that has the file's size and pages.
            inode.location.lock().retire_id(number);
            return Err(Errno::ESTALE);
        }
        if let Some(size) = size.filter(|&size| handle.is_some() && inode.kernel_size.lock().is_candidate(size))
            // The kernel's own truncation clears no set-ID bits.
            && changes.mode.is_none()
            && !run_query(context, is_truncation_call(context).map(Ok)).await?
        {
            return run_query(context, inode.limit_truncation_wait(self.confirm_size(context, &inode, size))).await;
        }
        let permission_check = self.state.prepare_permission_check(context, &inode).await;
        // For a write, truncation or `chown`, the kernel sends its cached mode without the set-ID bits. Storing that
        // would undo another host's `chmod`.
        let clears_set_id_bits = match changes.mode.map(|mode| mode.bits()) {
            // The cached mode may lack bits that another host has set.
            None => size.is_some() && context.uid() != Some(0),
            Some(mode) => {
                size.is_some()
                    || changes.uid.or(changes.gid).is_some()
                    || permission_check.as_ref().is_some_and(|(credentials, current)| {
                        !credentials.has_owner_rights(current.uid)
                            && mode != current.perm
                            && mode == clear_set_id_bits(current.perm)
                    })
                    || run_query(context, find_write_call(context, number).map(Ok)).await?.is_some()
            }
        };
        changes.mode.take_if(|_| clears_set_id_bits);
        if let Some((credentials, current)) = permission_check {
            credentials.check_changes(&current, &changes, handle.is_some())?;
        }
        let attributes = AttributeChanges {
            mode: changes.mode.map(|mode| mode.bits()),
            user_id: changes.uid,
            group_id: changes.gid,
            modification_time: match changes.mtime {
                Some(TimeOrNow::SpecificTime(time)) => Some(time),
                // A truncation sets the time itself.
                Some(TimeOrNow::Now) if size.is_none() => Some(self.state.file_system.get_current_time()),
                _ => None,
            },
        };
        let node = inode.node;
        let change = |state: Arc<MountState>| async move {
            // Waiting for this lock can fail a truncation, so it precedes the commit.
            let early_guard = match size.is_some() && state.backing_files.lock().is_none() {
                true => Some(inode.limit_truncation_wait(inode.lock_notifications().map(Ok)).await?),
                false => None,
            };
            if clears_set_id_bits {
                state.file_system.update_mode(inode.node, clear_set_id_bits).await.map_err(report_error)?;
            }
            if let Some(size) = size {
                inode.check_truncation(size)?;
                state.truncate_file(&inode, size).await?;
            }
            // Earlier writes must not clear the new set-ID bits.
            if attributes.mode.is_some() {
                inode.wait_for_writes().await;
                inode.get_writer().inspect(|writer| writer.set_mode_update(None));
            }
            // Otherwise the close would replace the time, on account of earlier writes.
            if attributes.modification_time.is_some() {
                let _guard = inode.time_lock.write().await;
                inode.store_modification_time().await?;
            }
            if attributes != AttributeChanges::default() {
                state.file_system.set_attributes(inode.node, attributes).await.map_err(report_error)?;
            }
            let (read_time, updated) = (Instant::now(), state.fetch_attributes(&inode).await?);
            Ok((read_time, updated, inode, early_guard))
        };
        let (read_time, updated, inode, early_guard) =
            self.state.run_change(context, Repetition::Unsafe, &[node], change).await?;
        let guard = match early_guard {
            Some(guard) => guard,
            None => inode.lock_notifications().await,
        };
        if number == inode.get_number() {
            inode.record_own_permissions(read_time, attributes);
        }
        let updated = inode.announce_attributes(guard, read_time, updated, size.is_some()).await?;
        Ok(AttrResponse::new(self.state.get_lifetime(&updated), updated))
    }

    async fn readlink(&self, context: &RequestContext, number: INodeNo) -> Result<PathBuf> {
        let node = self.state.get_node(number)?;
        let query = async { self.state.file_system.get_metadata(node).await.map_err(report_error) };
        Ok(OsStr::from_bytes(&run_query(context, query).await?.link_target).into())
    }

    async fn mknod(
        &self,
        context: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
        _umask: Mode,
        _device: u32,
        owner: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<EntryResponse> {
        if kind != FileType::RegularFile {
            return Err(Errno::EPERM);
        }
        let (new_node, creator) = (NewNode::File { chunk_bytes: None }, build_creator(mode.bits(), owner));
        Ok(self.create_node(context, (parent, name), new_node, creator, None).await?.0)
    }

    async fn mkdir(
        &self,
        context: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _umask: Mode,
        owner: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<EntryResponse> {
        let creator = build_creator(mode.bits(), owner);
        Ok(self.create_node(context, (parent, name), NewNode::Directory, creator, None).await?.0)
    }

    async fn symlink(
        &self,
        context: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        owner: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<EntryResponse> {
        let new_node = NewNode::SymbolicLink(target.as_os_str().as_bytes().to_vec().into());
        Ok(self.create_node(context, (parent, name), new_node, build_creator(0o777, owner), None).await?.0)
    }

    async fn unlink(&self, context: &RequestContext, parent: INodeNo, name: &OsStr) -> Result<()> {
        self.remove_name(context, parent, name, false).await
    }

    async fn rmdir(&self, context: &RequestContext, parent: INodeNo, name: &OsStr) -> Result<()> {
        self.remove_name(context, parent, name, true).await
    }

    async fn rename(
        &self,
        context: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
        new_parent_id: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
    ) -> Result<()> {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return Err(Errno::EINVAL);
        }
        let (parent, name) = (self.state.get_node(parent)?, name.as_bytes().to_vec());
        let new_parent = self.state.get_node(new_parent_id)?;
        let kernel_target = self.state.lookup_history.take_target(context, new_parent, new_name);
        let new_name = new_name.as_bytes().to_vec();
        let file_system = self.state.restrict_file_system(context).await;
        run_cancellable(context, Repetition::Unsafe, self.state.prepare_rename(context, parent, &name)).await?;
        let rename = |state: Arc<MountState>| async move {
            let destroyed = Mutex::new(None);
            // A process may be between its lookup and its open, so a replaced file stays until the kernel forgets it.
            let is_referenced = |node: Node| {
                *destroyed.lock() = Some(node);
                state.get_inode(INodeNo(node.get_inode_number())).is_ok()
            };
            let (source, target) = ((parent, &name[..]), (new_parent, &new_name[..]));
            let result = file_system.move_entry(source, target, flags.is_empty(), is_referenced).await;
            state.record_name_change(parent, &name);
            state.record_name_change(new_parent, &new_name);
            let (node, replaced) = result.map_err(report_error)?;
            state.unlinked_files.lock().extend(replaced);
            kernel_target.into_iter().chain(destroyed.into_inner()).for_each(|node| state.replace_directory_id(node));
            // A later lookup must not take this move for another host's.
            if let Ok(inode) = state.get_inode(INodeNo(node.get_inode_number())) {
                inode.location.lock().set_name((new_parent_id, new_parent), OsStr::from_bytes(&new_name));
            }
            Ok(())
        };
        self.state.run_change(context, Repetition::Unsafe, &[parent, new_parent], rename).await
    }

    async fn create(
        &self,
        context: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _umask: Mode,
        flags: OpenFlags,
        _: bool,
        owner: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<(EntryResponse, OpenResponse)> {
        let (new_node, creator) = (NewNode::File { chunk_bytes: None }, build_creator(mode.bits(), owner));
        for attempt_index in 0..LOOKUP_ATTEMPT_COUNT_MAX {
            match self.create_node(context, (parent, name), new_node.clone(), creator, Some(flags)).await {
                Err(errno) if errno == Errno::EEXIST && flags.0 & libc::O_EXCL == 0 => {}
                result => return result.map(|(entry, descriptor)| (entry, descriptor.expect("flags were passed"))),
            }
            // Another host was first. The kernel repeats the lookup once, and opens that file with its permission checks.
            if attempt_index == 0
                && self.state.lookup_history.request_open_retry(context.pid(), RetryCause::RemoteCreation)
            {
                break;
            }
            match self.open_existing_file(context, parent, name, flags).await {
                Err(errno) if errno == Errno::ENOENT || errno == Errno::ESTALE => {}
                result => return result,
            }
        }
        Err(Errno::ESTALE)
    }

    async fn open(&self, context: &RequestContext, number: INodeNo, flags: OpenFlags, _: bool) -> Result<OpenResponse> {
        let inode = self.state.get_inode(number)?;
        if number != inode.get_number() {
            // The kernel repeats the call with the inode that has the file's locks and pages.
            inode.location.lock().retire_id(number);
            self.state.lookup_history.request_open_retry(context.pid(), RetryCause::LocalChange);
            return Err(Errno::ESTALE);
        }
        let open = async {
            if let Some((credentials, attributes)) = self.state.prepare_permission_check(context, &inode).await {
                credentials.check_open(&attributes, flags)?;
            }
            // The kernel may have ignored the size in the lookup's reply. `lseek` repeats a failed update.
            let is_closed = || inode.get_writer().is_none();
            if is_closed() {
                let _ = self.state.synchronize_size(context, &inode, is_closed).await;
            } else {
                inode.store_size(|| false).await;
            }
            self.open_inode(context, &inode, flags, || {
                let cause =
                    if inode.location.lock().is_removed { RetryCause::LocalChange } else { RetryCause::RemoteRemoval };
                self.state.lookup_history.request_open_retry(context.pid(), cause)
            })
            .await
        };
        run_query(context, open).await
    }

    async fn read(
        &self,
        context: &RequestContext,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u32,
        open_flags: OpenFlags,
        lock_owner: Option<LockOwner>,
    ) -> Result<ReadResponse> {
        // Only a read that bypasses the page cache has a `lock_owner`.
        let target = if lock_owner.is_some() { ReadTarget::CallerBuffer } else { ReadTarget::OwnPages };
        let inode = self.state.get_inode(number)?;
        let bytes = inode.serve_read((&self.state, context), (handle, open_flags), offset, length, target).await?;
        if target == ReadTarget::CallerBuffer && !bytes.is_empty() {
            run_query(context, self.state.raise_size_after_read(&inode, offset + bytes.len() as u64).map(Ok)).await?;
        }
        Ok(ReadResponse::new(bytes))
    }

    async fn write(
        &self,
        context: &RequestContext,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: WriteData,
        write_flags: WriteFlags,
        open_flags: OpenFlags,
        _: Option<LockOwner>,
    ) -> Result<u32> {
        let (inode, byte_count) = (self.state.get_inode(number)?, data.len() as u32);
        if write_flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
            return Err(inode.reject_page_write());
        }
        let clears_set_id_bits = write_flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID);
        let data = Bytes::from_owner(data);
        self.state.serve_write(context, &inode, (handle, open_flags), offset, data, clears_set_id_bits).await?;
        inode.kernel_size.lock().finish_increase(offset + u64::from(byte_count));
        Ok(byte_count)
    }

    /// Without this the kernel would copy through its page cache.
    async fn copy_file_range(
        &self,
        context: &RequestContext,
        source_number: INodeNo,
        source_handle: FileHandle,
        source_offset: u64,
        target_number: INodeNo,
        target_handle: FileHandle,
        target_offset: u64,
        length: u64,
        _: CopyFileRangeFlags,
    ) -> Result<u64> {
        let (source, target) = (self.state.get_inode(source_number)?, self.state.get_inode(target_number)?);
        target.check_queue(target_handle)?;
        if source.kernel_size.lock().is_candidate(source_offset.saturating_add(length)) {
            // The kernel may have shortened this call to its size, and would end the next one without a request.
            run_query(context, self.state.refresh_size(&source)).await?;
        }
        let length = length.min(COPY_BYTES_MAX) as usize;
        let mut buffer = Buffer::allocate(length);
        let read = async {
            self.state.prepare_access(source.node).await?;
            source.read_bytes(source_handle, source_offset, &mut buffer.as_mut()[..length]).await
        };
        let (byte_count, clears_set_id_bits) = (run_query(context, read).await?, context.uid() != Some(0));
        if byte_count == 0 {
            return Ok(0);
        }
        let (position, data) = ((WriteTarget::Offset, target_offset), buffer.freeze().slice(..byte_count));
        self.state.commit_write(context, &target, position, data, clears_set_id_bits).await?;
        target.kernel_size.lock().finish_increase(target_offset + byte_count as u64);
        Ok(byte_count as u64)
    }

    async fn flush(&self, context: &RequestContext, number: INodeNo, handle: FileHandle, _: LockOwner) -> Result<()> {
        let inode = self.state.get_inode(number)?;
        // If the caller is killed, `release` waits instead.
        run_cancellable(context, Repetition::Unsafe, self.state.commit_queue(&inode, handle)).await?;
        // The task starts at once, so the time is stored even if the timeout expires behind other detached changes.
        let store_time = inode.store_modification_time();
        let task = tokio::spawn(async move {
            let _guard = inode.time_lock.read().await;
            inode.check_mappings(handle).await.and(store_time.await)
        });
        let change = task.map(|result| result.unwrap_or(Err(Errno::EIO)));
        self.state.detached_changes.run_change(tokio::time::sleep(CLOSE_TIMEOUT).map(Ok), change).await
    }

    async fn release(
        &self,
        number: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
    ) -> Result<()> {
        let inode = self.state.get_inode(number)?;
        if inode.get_queue(handle)?.has_unsynced_writes() {
            let _ = self.state.sync_queue(&inode, handle).await;
        }
        self.state.remove_descriptor(&inode, handle).await;
        Ok(())
    }

    async fn fsync(&self, context: &RequestContext, number: INodeNo, handle: FileHandle, _: bool) -> Result<()> {
        let inode = self.state.get_inode(number)?;
        let node = inode.node;
        let sync = |state: Arc<MountState>| async move {
            state.sync_queue(&inode, handle).await?;
            state.check_lost_writes(inode.node)?;
            inode.invalidate_caches().await;
            state.read_attributes(&inode).await?;
            let guard = inode.time_lock.read().await;
            inode.store_modification_time().await?;
            drop(guard);
            inode.check_mappings(handle).await.and(Ok(inode))
        };
        let inode = self.state.run_change(context, Repetition::Safe, &[node], sync).await?;
        // The caller holds the inode's lock. `lseek` repeats a failed update.
        run_query(context, self.state.synchronize_size(context, &inode, || true).map(|_| Ok(()))).await
    }

    async fn opendir(&self, _: &RequestContext, _: INodeNo, _: OpenFlags) -> Result<OpenResponse> {
        Ok(OpenResponse::new(self.state.allocate_handle(), FopenFlags::empty()))
    }

    /// Lists the directory again when `offset` is 0, as `rewinddir` requires.
    async fn readdir(
        &self,
        context: &RequestContext,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut builder: DirEntListBuilder,
    ) -> Result<DirEntList> {
        let cached = self.state.listings.lock().get(&handle).filter(|_| offset > 0).cloned();
        let listing = match cached {
            Some(listing) => listing,
            None => {
                let inode = self.state.get_inode(number)?;
                let query = async {
                    self.state.fence_failed_changes(inode.node).await?;
                    self.state.file_system.list_entries(inode.node).await.map_err(report_error)
                };
                let entries = run_query(context, query).await?;
                let links = [(".", inode.node), ("..", inode.location.lock().parent)];
                let links = links.map(|(name, node)| DirectoryEntry { name: name.into(), node });
                let listing: Arc<[_]> = links.into_iter().chain(entries).collect();
                self.state.listings.lock().insert(handle, listing.clone());
                listing
            }
        };
        for (index, DirectoryEntry { name, node }) in listing.iter().enumerate().skip(offset as usize) {
            let (number, kind) = (INodeNo(node.get_inode_number()), convert_kind(node.get_kind()));
            if builder.add(index as u64 + 1, OsStr::from_bytes(name), number, kind).is_err() {
                break;
            }
        }
        Ok(builder.build())
    }

    async fn releasedir(&self, _: INodeNo, handle: FileHandle, _: OpenFlags) -> Result<()> {
        self.state.listings.lock().remove(&handle);
        Ok(())
    }

    /// Every change of a directory is durable when it returns.
    async fn fsyncdir(&self, _: &RequestContext, _: INodeNo, _: FileHandle, _: bool) -> Result<()> {
        Ok(())
    }

    async fn statfs(&self, context: &RequestContext, _: INodeNo) -> Result<StatfsResponse> {
        let space = run_query(context, self.state.get_space()).await?;
        let [block_count, free_count] = [space.used_bytes + space.available_bytes, space.available_bytes]
            .map(|byte_count| byte_count / u64::from(TRANSFER_BYTES));
        let mut response = StatfsResponse::default();
        (response.blocks, response.bfree, response.bavail) = (block_count, free_count, free_count);
        (response.bsize, response.frsize, response.namelen) = (TRANSFER_BYTES, TRANSFER_BYTES, NAME_BYTES_MAX as u32);
        Ok(response)
    }
}

fn build_creator(mode: u16, owner: Owner) -> Creator {
    Creator { mode, user_id: owner.uid, group_id: owner.gid }
}

fn build_entry(attributes: FileAttr, reference: InodeReference<'_>) -> EntryResponse {
    // `fuser` sends one value as the id and as the inode number, so `getattr` must restore the latter.
    let lifetime =
        if reference.id == attributes.ino { reference.state.get_lifetime(&attributes) } else { Duration::ZERO };
    let (name_lifetime, id) = (reference.state.get_name_lifetime(), reference.transfer_to_kernel());
    EntryResponse::new(lifetime, name_lifetime, FileAttr { ino: id, ..attributes }, Generation(0))
}
