//! Shares one lookup among concurrent callers without returning stale results.
//!
//! A caller never joins a lookup that has already started, because that lookup may precede a change which was
//! acknowledged before the call. It joins the next one, which starts when the running one ends. Any number of
//! simultaneous callers therefore cost one request, or two if one is already running.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::{Error, Result};

type Waiters<V> = Vec<oneshot::Sender<Result<V>>>;

pub(crate) struct Coalescer<K, V> {
    /// The callers that wait for the next lookup. A key is present exactly while a task serves it.
    waiters: Arc<Mutex<HashMap<K, Waiters<V>>>>,
}

impl<K, V> Default for Coalescer<K, V> {
    fn default() -> Self {
        Self { waiters: Arc::default() }
    }
}

impl<K: Clone + Eq + Hash + Send + 'static, V: Clone + Send + 'static> Coalescer<K, V> {
    /// Returns the result of a lookup that started after this call. All callers of one key must pass equivalent
    /// `look_up` functions. They run on `runtime`, which must outlive all callers.
    pub(crate) async fn run_lookup<F>(
        &self,
        runtime: &Handle,
        key: K,
        look_up: impl Fn() -> F + Send + 'static,
    ) -> Result<V>
    where
        F: Future<Output = Result<V>> + Send,
    {
        let (sender, receiver) = oneshot::channel();
        match self.waiters.lock().entry(key.clone()) {
            Entry::Occupied(entry) => entry.into_mut().push(sender),
            Entry::Vacant(entry) => {
                entry.insert(vec![sender]);
                // A task of its own, so that a cancelled caller does not cancel the others.
                let waiters = Arc::clone(&self.waiters);
                runtime.spawn(async move {
                    while let Some(batch) = take_waiters(&waiters, &key) {
                        let result = look_up().await;
                        batch.into_iter().for_each(|waiter| drop(waiter.send(result.clone())));
                    }
                });
            }
        }
        receiver.await.unwrap_or_else(|_| Err(Error::Unavailable("the client's runtime is shutting down".into())))
    }
}

fn take_waiters<K: Eq + Hash, V>(waiters: &Mutex<HashMap<K, Waiters<V>>>, key: &K) -> Option<Waiters<V>> {
    let mut waiters = waiters.lock();
    let batch = std::mem::take(waiters.get_mut(key)?);
    if batch.is_empty() {
        waiters.remove(key);
        return None;
    }
    Some(batch)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};
    use std::time::Duration;

    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn simultaneous_callers_share_a_lookup_and_late_callers_get_a_new_one() {
        let coalescer = Coalescer::<(), u32>::default();
        let lookup_count = Arc::new(AtomicU32::new(0));
        let call_after = async |delay_ms| {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            let lookup_count = Arc::clone(&lookup_count);
            let look_up = move || {
                let lookup_index = lookup_count.fetch_add(1, Ordering::Relaxed);
                async move {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                    Ok(lookup_index)
                }
            };
            coalescer.run_lookup(&Handle::current(), (), look_up).await.unwrap()
        };
        assert_eq!(join_all([0, 0, 0, 3, 5, 50].map(call_after)).await, [0, 0, 0, 1, 1, 2]);
        assert!(coalescer.waiters.lock().is_empty());
    }
}
