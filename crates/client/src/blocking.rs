//! Calls the asynchronous API from synchronous code.

use std::ops::Deref;
use std::sync::Arc;

use epochstore_session::SessionOptions;
use epochstore_transport::PoolFile;
use tokio::runtime::Runtime;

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
