//! Calls the asynchronous API from synchronous code.

use std::ops::Deref;
use std::sync::{Arc, Weak};

use epochstore_session::SessionOptions;
use epochstore_transport::{PoolFile, raise_open_file_limit};
use parking_lot::Mutex;
use tokio::runtime::Runtime;

use crate::pool::SharedPool;
use crate::{Pool, Result, start_runtime};

/// A handle together with the runtime that drives its connections. Any number of threads can call it at once, but not
/// from inside an asynchronous task.
///
/// ```no_run
/// use epochstore_client::{Blocking, PoolFile, SessionOptions};
///
/// # fn run() -> epochstore_client::Result<()> {
/// let pool = Blocking::connect(PoolFile::load("pool.toml".as_ref())?, SessionOptions::default())?;
/// let container = pool.open(async |pool| pool.open_container("storm").await)?;
/// let array = container.open(async |container| container.open_or_create_byte_array("log").await)?;
/// let epoch = array.block_on(array.write(0..5, "hello"))?;
/// # Ok(())
/// # }
/// ```
#[derive(Clone, Debug)]
pub struct Blocking<T> {
    handle: T,
    runtime: Arc<Runtime>,
}

/// A connection of [`Blocking::connect_shared`]. It ends with its last handle.
struct SharedConnection {
    pool_file: PoolFile,
    options: SessionOptions,
    thread_count: usize,
    pool: Weak<SharedPool>,
    runtime: Weak<Runtime>,
}

static SHARED_CONNECTIONS: Mutex<Vec<SharedConnection>> = Mutex::new(Vec::new());

impl Blocking<Pool> {
    /// Starts a runtime with one background thread and connects to a pool.
    pub fn connect(pool_file: PoolFile, options: SessionOptions) -> Result<Self> {
        Self::connect_with_threads(pool_file, options, 1)
    }

    /// Like [`Self::connect`], with `thread_count` background threads.
    pub fn connect_with_threads(pool_file: PoolFile, options: SessionOptions, thread_count: usize) -> Result<Self> {
        let runtime = start_runtime(thread_count, |_| {})?;
        let handle = runtime.block_on(Pool::connect_with(pool_file, options))?;
        Ok(Self { handle, runtime: Arc::new(runtime) })
    }

    /// Like [`Self::connect_with_threads`], but returns the open connection of an earlier call with equal arguments. A forked
    /// child must not call it if its parent has.
    pub fn connect_shared(pool_file: PoolFile, options: SessionOptions, thread_count: usize) -> Result<Self> {
        raise_open_file_limit();
        let find_connection = |connections: &[SharedConnection]| {
            let is_equal = |other: &&SharedConnection| {
                (&other.pool_file.servers, &other.options, other.thread_count)
                    == (&pool_file.servers, &options, thread_count)
                    && other.pool_file.credential.is_copy_of(&pool_file.credential)
            };
            connections.iter().filter(is_equal).find_map(|connection| {
                let runtime = connection.runtime.upgrade()?;
                Some(Self { handle: Pool { shared: connection.pool.upgrade()? }, runtime })
            })
        };
        if let Some(existing) = find_connection(&SHARED_CONNECTIONS.lock()) {
            return Ok(existing);
        }
        // The lock is not held meanwhile, so that a pool that is down delays no other call.
        let connected = Self::connect_with_threads(pool_file.clone(), options.clone(), thread_count)?;
        let mut connections = SHARED_CONNECTIONS.lock();
        if let Some(existing) = find_connection(&connections) {
            return Ok(existing);
        }
        connections.retain(|connection| connection.runtime.strong_count() > 0);
        let (pool, runtime) = (Arc::downgrade(&connected.handle.shared), Arc::downgrade(&connected.runtime));
        connections.push(SharedConnection { pool_file, options, thread_count, pool, runtime });
        Ok(connected)
    }
}

impl<T> Blocking<T> {
    /// Runs a call of the asynchronous API to completion.
    pub fn block_on<R>(&self, call: impl Future<Output = R>) -> R {
        self.runtime.block_on(call)
    }

    /// Runs a call that returns another handle, and attaches the runtime to that handle.
    pub fn open<U>(&self, call: impl AsyncFnOnce(&T) -> Result<U>) -> Result<Blocking<U>> {
        Ok(Blocking { handle: self.block_on(call(&self.handle))?, runtime: Arc::clone(&self.runtime) })
    }
}

impl<T> Deref for Blocking<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.handle
    }
}
