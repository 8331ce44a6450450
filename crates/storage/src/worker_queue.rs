//! The queue of a worker thread that blocks in a system call and exits when idle.
//!
//! The worker declares that it blocks, or exits, under the lock under which it has just found the queue empty. So every
//! producer either precedes that check or learns that it must wake or start the worker.

use std::marker::PhantomData;
use std::mem;
use std::ops::DerefMut;

/// What a producer must do after a push.
#[must_use]
pub enum WorkerAction {
    None,
    /// Signal the worker. The signal must persist if the worker has not blocked yet.
    Wake,
    /// Start a worker, or call [`WorkerQueue::cancel_start`].
    Start,
}

pub struct QueueState<T> {
    items: Vec<T>,
    /// The result of the next push.
    next_action: WorkerAction,
}

/// A mutex. The model check substitutes its own.
pub trait Lock<T> {
    fn new(value: T) -> Self;
    fn lock_value(&self) -> impl DerefMut<Target = T>;
}

impl<T> Lock<T> for parking_lot::Mutex<T> {
    fn new(value: T) -> Self {
        Self::new(value)
    }

    fn lock_value(&self) -> impl DerefMut<Target = T> {
        self.lock()
    }
}

/// Has many producers and at most one worker.
pub struct WorkerQueue<T, L = parking_lot::Mutex<QueueState<T>>>(L, PhantomData<fn(T)>);

impl<T, L: Lock<QueueState<T>>> WorkerQueue<T, L> {
    pub fn new() -> Self {
        Self(L::new(QueueState { items: Vec::new(), next_action: WorkerAction::Start }), PhantomData)
    }

    pub fn push_items(&self, items: impl IntoIterator<Item = T>) -> WorkerAction {
        let mut state = self.0.lock_value();
        state.items.extend(items);
        if state.items.is_empty() {
            WorkerAction::None
        } else {
            mem::replace(&mut state.next_action, WorkerAction::None)
        }
    }

    /// Notes that the worker could not be started, and returns the items that waited for it.
    pub fn cancel_start(&self) -> Vec<T> {
        let mut state = self.0.lock_value();
        state.next_action = WorkerAction::Start;
        mem::take(&mut state.items)
    }

    pub fn take_items(&self) -> Vec<T> {
        mem::take(&mut self.0.lock_value().items)
    }

    /// Calls `block_worker` unless items are queued. It must return after a signal, and returns false to ask for an exit.
    /// If the result is false, the worker must exit.
    pub fn wait_for_items(&self, block_worker: impl FnOnce() -> bool) -> bool {
        let mut state = self.0.lock_value();
        if !state.items.is_empty() {
            return true;
        }
        state.next_action = WorkerAction::Wake;
        drop(state);
        let is_active = block_worker();
        let mut state = self.0.lock_value();
        let is_running = is_active || !state.items.is_empty();
        state.next_action = if is_running { WorkerAction::None } else { WorkerAction::Start };
        is_running
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use loom::sync::{Mutex, Notify};
    use loom::thread;

    use super::*;

    const PRODUCER_COUNT: usize = 2;

    impl<T> Lock<T> for Mutex<T> {
        fn new(value: T) -> Self {
            Self::new(value)
        }

        fn lock_value(&self) -> impl DerefMut<Target = T> {
            self.lock().unwrap()
        }
    }

    struct Model {
        queue: WorkerQueue<(), Mutex<QueueState<()>>>,
        signal: Notify,
        /// Whether each wait times out at once. Otherwise none does, so a lost wakeup is a deadlock.
        has_timeout: bool,
        handled_count: AtomicUsize,
    }

    fn run_worker(model: &Model) {
        let block_worker = || (!model.has_timeout).then(|| model.signal.wait()).is_some();
        loop {
            let item_count = model.queue.take_items().len();
            let handled_count = model.handled_count.fetch_add(item_count, Ordering::Relaxed) + item_count;
            if handled_count == PRODUCER_COUNT || !model.queue.wait_for_items(block_worker) {
                return;
            }
        }
    }

    fn run_producer(model: &Model) {
        match model.queue.push_items([()]) {
            WorkerAction::None => {}
            WorkerAction::Wake => model.signal.notify(),
            WorkerAction::Start => run_worker(model),
        }
    }

    #[test]
    fn every_item_is_handled_in_every_interleaving() {
        for has_timeout in [false, true] {
            loom::model(move || {
                let (queue, signal) = (WorkerQueue::new(), Notify::new());
                let model = Arc::new(Model { queue, signal, has_timeout, handled_count: AtomicUsize::new(0) });
                let producers = [(); PRODUCER_COUNT].map(|()| {
                    let model = Arc::clone(&model);
                    thread::spawn(move || run_producer(&model))
                });
                producers.into_iter().for_each(|producer| producer.join().unwrap());
                assert_eq!(model.handled_count.load(Ordering::Relaxed), PRODUCER_COUNT);
            });
        }
    }
}
