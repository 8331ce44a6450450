//! The connection to a pool, and its containers.

use std::any::Any;
use std::fmt;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use epochstore_protocol::{
    ContainerId, ContainerOptions, ContainerRecord, Epoch, GroupId, GroupReply, GroupRequest, PoolId, PoolReply,
    PoolRequest, Ticket, draw_random_id,
};
use epochstore_session::{Session, SessionOptions};
use epochstore_transport::PoolFile;
use futures::TryFutureExt;
use tokio_util::task::AbortOnDropHandle;

use crate::array::SharedFetches;
use crate::coalescer::Coalescer;
use crate::directory::DirectoryLookups;
use crate::host::check_setting;
use crate::read_window::{ReadBudget, ReadExecutor};
use crate::support::{RetryTimer, reject_reply, run_requests, validate_name};
use crate::{Container, ContainerHandle, WriteBudget};
use crate::{Error, Result, STREAM_UNIT_BYTES};

/// Upper bound of the buffer limits in [`SessionOptions`].
const BUFFER_BYTES_MAX: usize = 1 << 40;

/// Upper bound of the bytes that a process holds in copies of non-contiguous write data.
const GATHER_BYTES_MAX: usize = 256 << 20;

/// A connection to a pool. Clones share it. One per process is enough for any number of ranks.
#[derive(Clone)]
pub struct Pool {
    pub(crate) shared: Arc<SharedPool>,
}

pub(crate) struct SharedPool {
    pub(crate) session: Session,
    pub(crate) group_count: u16,
    pub(crate) directory_lookups: DirectoryLookups,
    pub(crate) fetches: SharedFetches,
    read_budget: Arc<ReadBudget>,
    /// Consecutive among the pool's connections. Nothing waits for the task that sets it.
    pub(crate) client_index: Arc<OnceLock<u32>>,
    index_draw: OnceLock<AbortOnDropHandle<()>>,
    /// Where this connection's streams start until it has its index, and their total length so far.
    pub(crate) first_stream_group: OnceLock<u16>,
    pub(crate) stream_bytes: AtomicU64,
    container_lookups: Coalescer<ContainerKey, Arc<ContainerRecord>>,
    extensions: parking_lot::Mutex<Vec<Arc<dyn Any + Send + Sync>>>,
    pub(crate) gather_budget: Arc<WriteBudget>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum ContainerKey {
    Name(String),
    Id(ContainerId),
}

impl Pool {
    /// Connects to the pool that the pool file at `path` describes, with the default options.
    pub async fn connect(path: impl AsRef<Path>) -> Result<Self> {
        Self::connect_with(PoolFile::load(path.as_ref())?, SessionOptions::default()).await
    }

    /// Connects to a pool. Background tasks run on the current tokio runtime.
    pub async fn connect_with(pool_file: PoolFile, options: SessionOptions) -> Result<Self> {
        check_setting("put_buffer_bytes", options.put_buffer_bytes, 2 * STREAM_UNIT_BYTES..=BUFFER_BYTES_MAX)?;
        check_setting("get_buffer_bytes", options.get_buffer_bytes, 1..=BUFFER_BYTES_MAX)?;
        let pool = Self::from_session(Session::connect(pool_file, options).await?);
        if !pool.is_read_only() {
            pool.start_index_draw();
        }
        Ok(pool)
    }

    /// Returns an executor for one reader, whose windows are released after `idle_timeout` without a read.
    pub fn create_read_executor(&self, idle_timeout: Duration) -> Arc<ReadExecutor> {
        self.shared.read_budget.create_executor(idle_timeout)
    }

    /// Uses a session that already has the pool map, such as a server's.
    pub fn from_session(session: Session) -> Self {
        let group_count = session.get_placement().get_map().parameters.group_count;
        let shared = SharedPool {
            read_budget: ReadBudget::new(session.get_options()),
            session,
            group_count,
            directory_lookups: DirectoryLookups::default(),
            fetches: SharedFetches::default(),
            client_index: Arc::default(),
            index_draw: OnceLock::new(),
            first_stream_group: OnceLock::new(),
            stream_bytes: AtomicU64::new(0),
            container_lookups: Coalescer::default(),
            extensions: Default::default(),
            gather_budget: WriteBudget::new(GATHER_BYTES_MAX),
        };
        Self { shared: Arc::new(shared) }
    }

    fn start_index_draw(&self) {
        let (session, client_index) = (self.get_session().clone(), self.shared.client_index.clone());
        let draw = async move {
            if let Ok(PoolReply::ClientIndex(index)) = session.call_pool(PoolRequest::DrawClientIndexes(1)).await {
                let _ = client_index.set(index);
            }
        };
        self.shared.index_draw.get_or_init(|| AbortOnDropHandle::new(tokio::spawn(draw)));
    }

    /// Returns the pool's id.
    pub fn get_id(&self) -> PoolId {
        self.get_session().get_credential().claims.pool
    }

    /// Returns whether the credential permits only reads.
    pub fn is_read_only(&self) -> bool {
        matches!(self.get_session().get_credential().claims.role, epochstore_protocol::Role::ReadOnly(_))
    }

    /// Returns the underlying session, for tools that need the pool map or raw requests.
    pub fn get_session(&self) -> &Session {
        &self.shared.session
    }

    /// Returns the connection's only `T`, in which a higher layer keeps what its handles share.
    #[doc(hidden)]
    pub fn get_extension<T: Any + Default + Send + Sync>(&self) -> Arc<T> {
        let mut extensions = self.shared.extensions.lock();
        extensions.iter().find_map(|extension| extension.clone().downcast().ok()).unwrap_or_else(|| {
            let extension = Arc::<T>::default();
            extensions.push(extension.clone());
            extension
        })
    }

    /// Creates a container. Fails with [`Error::AlreadyExists`] if the name is taken.
    pub async fn create_container(&self, name: &str, options: ContainerOptions) -> Result<Container> {
        validate_name("container", name)?;
        options.redundancy.validate()?;
        let request = PoolRequest::CreateContainer { token: draw_random_id()?, name: name.into(), options };
        let record = request_container(self.get_session(), request).await?;
        Ok(Container::from_record(self, &record))
    }

    /// Opens a container. Fails with [`Error::NotFound`] if there is none of that name.
    pub async fn open_container(&self, name: &str) -> Result<Container> {
        validate_name("container", name)?;
        let record = self.fetch_container_record(ContainerKey::Name(name.into())).await?;
        Ok(Container::from_record(self, &record))
    }

    /// Opens a container, after creating it with `options` if it does not exist. Any number of ranks may race.
    pub async fn open_or_create_container(&self, name: &str, options: ContainerOptions) -> Result<Container> {
        let mut timer = self.start_retry_timer();
        loop {
            match self.open_container(name).await {
                Err(Error::NotFound(_)) => {}
                result => return result,
            }
            match self.create_container(name, options).await {
                Err(Error::AlreadyExists(_)) if timer.wait_for_retry().await => {}
                result => return result,
            }
        }
    }

    /// Opens a container from a handle that another process obtained, without any request.
    pub fn attach_container(&self, handle: ContainerHandle) -> Result<Container> {
        Container::from_handle(self, handle)
    }

    /// Lists the containers with their settings and snapshots.
    pub async fn list_containers(&self) -> Result<Vec<Arc<ContainerRecord>>> {
        match self.get_session().call_pool(PoolRequest::ListContainers).await? {
            PoolReply::Containers(records) => Ok(records),
            other => Err(reject_reply(other)),
        }
    }

    /// Returns a ticket that is above every ticket that any client received before this call, under any clock skew.
    pub async fn draw_ticket(&self) -> Result<Ticket> {
        match self.get_session().call_pool(PoolRequest::DrawTicket).await? {
            PoolReply::Ticket(ticket) => Ok(ticket),
            other => Err(reject_reply(other)),
        }
    }

    /// Deletes a container with all its data and snapshots.
    pub async fn delete_container(&self, name: &str) -> Result<()> {
        let container = self.open_container(name).await?;
        self.update_service(PoolRequest::DeleteContainer(container.get_id())).await
    }

    /// Publishes a container that has been filled under a longer name. Existing handles keep the old name.
    pub async fn rename_container(&self, container: ContainerId, name: &str) -> Result<()> {
        validate_name("container", name)?;
        self.update_service(PoolRequest::RenameContainer(container, name.into())).await
    }

    pub(crate) async fn fetch_container_record(&self, key: ContainerKey) -> Result<Arc<ContainerRecord>> {
        let request = match &key {
            ContainerKey::Name(name) => PoolRequest::OpenContainer(name.clone()),
            ContainerKey::Id(id) => PoolRequest::GetContainer(*id),
        };
        let session = self.get_session().clone();
        let look_up = move || {
            let (session, request) = (session.clone(), request.clone());
            async move { request_container(&session, request).await }
        };
        self.shared.container_lookups.run_lookup(self.get_session().get_runtime(), key, look_up).await
    }

    /// Sends a request that the pool service answers with `Done`.
    pub(crate) async fn update_service(&self, request: PoolRequest) -> Result<()> {
        match self.get_session().call_pool(request).await? {
            PoolReply::Done => Ok(()),
            other => Err(reject_reply(other)),
        }
    }

    /// Lists the groups, whose count never changes.
    pub fn list_groups(&self) -> Vec<GroupId> {
        (0..self.shared.group_count).map(GroupId).collect()
    }

    /// Sends `request` to each of `groups` and returns the highest epoch among the replies.
    pub(crate) async fn find_highest_epoch(&self, groups: &[GroupId], request: GroupRequest) -> Result<Epoch> {
        let session = self.get_session();
        let requests = groups.iter().map(|&group| session.call_group(group, request.clone()).err_into()).collect();
        run_requests(requests).await?.into_iter().try_fold(Epoch::ZERO, |highest, reply| match reply {
            GroupReply::Epoch(epoch) => Ok(highest.max(epoch)),
            other => Err(reject_reply(other)),
        })
    }

    pub(crate) fn start_retry_timer(&self) -> RetryTimer {
        RetryTimer::for_session(self.get_session())
    }
}

impl fmt::Debug for Pool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Pool({})", self.get_id())
    }
}

async fn request_container(session: &Session, request: PoolRequest) -> Result<Arc<ContainerRecord>> {
    match session.call_pool(request).await? {
        PoolReply::Container(record) => Ok(record),
        other => Err(reject_reply(other)),
    }
}
