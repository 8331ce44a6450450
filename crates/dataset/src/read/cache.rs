//! Caches what readers have loaded or computed of checkpoints' metadata. All caches of a connection share one budget,
//! and its decoded blocks a second one.

use std::collections::VecDeque;
use std::hash::Hash;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use epochstore_client::{Pool, Result};
use epochstore_protocol::{Threshold, define_threshold};
use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

/// Upper bound of the memory of a connection's cached values, except for the latest one.
const CACHE_BYTES_MAX: Threshold<usize> = define_threshold!(192 << 20, 0..=8192);
/// The memory that an entry needs besides its key and its value.
const ENTRY_OVERHEAD_BYTES: usize = 160;
const CONCURRENT_LOAD_COUNT: usize = 512;

/// Owns the cached entries, and evicts them with the CLOCK algorithm.
#[derive(Default)]
struct CacheBudget {
    charges: VecDeque<Charge>,
    byte_count: usize,
}

struct Charge {
    entry: Arc<Entry<dyn Send + Sync>>,
    byte_count: usize,
    scope_address: usize,
}

#[derive(Default)]
struct Entry<C: ?Sized> {
    is_referenced: AtomicBool,
    cell: C,
}

/// The entries of some caches, which leave the budget when those are dropped. The default has a budget of its own.
#[derive(Default)]
pub(super) struct CacheScope {
    budget: Arc<Mutex<CacheBudget>>,
    /// `None` for [`CACHE_BYTES_MAX`].
    bytes_max: Option<usize>,
}

/// A connection has one extension of each type.
#[derive(Default)]
struct DecodedBlockBudget(Arc<Mutex<CacheBudget>>);

/// Loads each value once, also for concurrent callers.
pub(super) struct LoadCache<K, V> {
    scope: Arc<CacheScope>,
    entries: Mutex<HashMap<K, Weak<Entry<OnceCell<V>>>>>,
}

impl CacheScope {
    pub(super) fn new(pool: &Pool) -> Arc<Self> {
        Arc::new(Self { budget: pool.get_extension(), bytes_max: None })
    }

    /// Returns a scope of another budget, so that decoded blocks evict no metadata.
    pub(super) fn for_decoded_blocks(pool: &Pool) -> Arc<Self> {
        let budget = pool.get_extension::<DecodedBlockBudget>().0.clone();
        Arc::new(Self { budget, bytes_max: Some(pool.get_session().get_read_buffer_bytes()) })
    }

    fn is_exceeded_by(&self, byte_count: usize) -> bool {
        self.bytes_max.map_or_else(|| CACHE_BYTES_MAX.is_exceeded_by(byte_count), |bytes_max| byte_count > bytes_max)
    }

    fn add_entry(&self, entry: Arc<Entry<dyn Send + Sync>>, byte_count: usize) {
        let mut budget = self.budget.lock();
        budget.byte_count += byte_count;
        while self.is_exceeded_by(budget.byte_count)
            && let Some(oldest) = budget.charges.pop_front()
        {
            if oldest.entry.is_referenced.swap(false, Ordering::Relaxed) {
                budget.charges.push_back(oldest);
            } else {
                budget.byte_count -= oldest.byte_count;
            }
        }
        budget.charges.push_back(Charge { entry, byte_count, scope_address: std::ptr::from_ref(self).addr() });
    }
}

impl Drop for CacheScope {
    fn drop(&mut self) {
        let (address, mut budget) = (std::ptr::from_ref(self).addr(), self.budget.lock());
        budget.charges.retain(|charge| charge.scope_address != address);
        budget.byte_count = budget.charges.iter().map(|charge| charge.byte_count).sum();
    }
}

impl<K: Eq + Hash, V: Clone + Send + Sync + 'static> LoadCache<K, V> {
    pub(super) fn new(scope: &Arc<CacheScope>) -> Self {
        Self { scope: scope.clone(), entries: Mutex::default() }
    }

    pub(super) fn get(&self, key: &K) -> Option<V> {
        let entry = self.entries.lock().get(key)?.upgrade()?;
        entry.is_referenced.store(true, Ordering::Relaxed);
        entry.cell.get().cloned()
    }

    /// `heap_bytes` is the memory that `value` owns.
    pub(super) fn insert(&self, key: K, value: V, heap_bytes: usize) {
        let entry = Arc::new(Entry { is_referenced: false.into(), cell: OnceCell::from(value) });
        Self::insert_entry(&mut self.entries.lock(), key, &entry);
        self.charge_entry(entry, heap_bytes);
    }

    /// `load` also returns the memory that the value owns.
    pub(super) async fn get_or_load<F>(&self, key: K, load: impl FnOnce() -> F) -> Result<V>
    where
        F: Future<Output = Result<(V, usize)>>,
    {
        if let Some(value) = self.get(&key) {
            return Ok(value);
        }
        let entry = {
            let mut entries = self.entries.lock();
            let entry = entries.get(&key).and_then(Weak::upgrade).unwrap_or_default();
            Self::insert_entry(&mut entries, key, &entry);
            entry
        };
        let load_and_charge = || async {
            let (value, heap_bytes) = load().await?;
            self.charge_entry(entry.clone(), heap_bytes);
            Ok(value)
        };
        Box::pin(entry.cell.get_or_try_init(load_and_charge)).await.cloned()
    }

    fn insert_entry<T>(entries: &mut HashMap<K, Weak<T>>, key: K, entry: &Arc<T>) {
        if entries.len() == entries.capacity() {
            entries.retain(|_, entry| entry.strong_count() > 0);
            // Amortizes the next removal of evicted keys.
            entries.reserve(entries.len());
        }
        entries.insert(key, Arc::downgrade(entry));
    }

    fn charge_entry(&self, entry: Arc<Entry<OnceCell<V>>>, heap_bytes: usize) {
        self.scope.add_entry(entry, ENTRY_OVERHEAD_BYTES + 2 * size_of::<K>() + size_of::<V>() + heap_bytes);
    }
}

/// Runs `loads` with bounded concurrency, and returns their results in order.
pub(crate) async fn run_loads<T>(loads: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    stream::iter(loads).buffered(CONCURRENT_LOAD_COUNT).try_collect().await
}

/// Like [`run_loads`], for many large futures: each is created only when it starts.
pub(super) async fn run_indexed_loads<T, F>(load_count: usize, load: impl Fn(usize) -> F) -> Result<Vec<T>>
where
    F: Future<Output = Result<T>>,
{
    stream::iter(0..load_count).map(load).buffered(CONCURRENT_LOAD_COUNT).try_collect().await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn caches_share_one_bound_and_keep_the_values_in_use() {
        let budget = Arc::<Mutex<CacheBudget>>::default();
        let [first, second] =
            [(); 2].map(|()| LoadCache::new(&Arc::new(CacheScope { budget: budget.clone(), bytes_max: None })));
        let value_bytes = CACHE_BYTES_MAX.get_value() / 10;
        (0..2).for_each(|key| first.insert(key, key, value_bytes));
        for key in 0..1000 {
            assert_eq!(first.get(&0), Some(0));
            second.insert(key, key, value_bytes);
            assert!(budget.lock().byte_count <= CACHE_BYTES_MAX.get_value());
        }
        assert_eq!((first.get(&1), second.get(&0), second.get(&999)), (None, None, Some(999)));
        assert!(second.entries.lock().len() < 100);
        drop(second);
        assert_eq!(budget.lock().byte_count / value_bytes, 1);
    }
}
