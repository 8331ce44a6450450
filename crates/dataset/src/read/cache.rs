//! Caches what a reader has loaded of a checkpoint's metadata.

use std::hash::Hash;
use std::sync::Arc;

use epochstore_client::Result;
use epochstore_protocol::{Threshold, define_threshold};
use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

/// Upper bound of the memory of the cached pages, and of the cached tables.
const CACHE_BYTES_MAX: Threshold<usize> = define_threshold!(256 << 20, 0..=2048);
const CONCURRENT_LOAD_COUNT: usize = 512;

/// Loads each value once, also for concurrent callers. It is emptied when it is full.
pub(super) struct LoadCache<K, V>(Mutex<(CacheCells<K, V>, usize)>);
type CacheCells<K, V> = HashMap<K, Arc<OnceCell<V>>>;

impl<K, V> Default for LoadCache<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Eq + Hash, V: Clone> LoadCache<K, V> {
    /// `load` also returns the value's size in memory.
    pub(super) async fn get_or_load(&self, key: K, load: impl Future<Output = Result<(V, usize)>>) -> Result<V> {
        let cell = self.0.lock().0.entry(key).or_default().clone();
        let load_and_count = async {
            let (value, byte_count) = load.await?;
            let (cells, cached_bytes) = &mut *self.0.lock();
            if CACHE_BYTES_MAX.is_exceeded_by(*cached_bytes) {
                (*cells, *cached_bytes) = Default::default();
            }
            *cached_bytes += byte_count;
            Ok(value)
        };
        cell.get_or_try_init(|| Box::pin(load_and_count)).await.cloned()
    }
}

/// Runs `loads` with bounded concurrency, and returns their results in order.
pub(crate) async fn run_loads<T>(loads: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    stream::iter(loads).buffered(CONCURRENT_LOAD_COUNT).try_collect().await
}
