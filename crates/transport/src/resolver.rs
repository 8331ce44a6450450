//! The process's cache of host names.
//!
//! A name server can take longer than any timeout of a connection or a failure probe. So a lookup runs on its own
//! thread and outlives the callers that time out, and a known host is used at once while its entry is refreshed.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicPtr, Ordering};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::watch;

/// An entry is refreshed when it is used at this age.
const ENTRY_LIFETIME: Duration = Duration::from_secs(60);
/// The lifetime after a failed lookup or connection.
const FAILED_ENTRY_LIFETIME: Duration = Duration::from_secs(1);

/// A host's addresses, with port 0, or the reason why it has none.
type LookupResult = Result<Vec<SocketAddr>, String>;

struct Resolver {
    process_id: u32,
    look_up_host: fn(&str) -> LookupResult,
    /// Bounded by the count of hosts in pool files and maps.
    entries: Mutex<HashMap<String, Arc<Entry>>>,
}

#[derive(Default)]
struct Entry {
    /// The last successful result, or else the last failure. `None` while callers must wait for a lookup.
    result: watch::Sender<Option<LookupResult>>,
    state: Mutex<LookupState>,
}

#[derive(Default)]
enum LookupState {
    #[default]
    NotStarted,
    Running,
    Finished(Instant),
}

/// Returns the socket addresses of `host:port`. It waits only if this process has never resolved the host.
pub async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    get_resolver().resolve_address(address).await
}

/// Starts a lookup of the host in `address`, which is about to be used or may have moved.
pub fn refresh_address(address: &str) {
    if address.parse::<SocketAddr>().is_err()
        && let Ok((host, _)) = split_address(address)
    {
        get_resolver().refresh_entry(host, FAILED_ENTRY_LIFETIME);
    }
}

/// A forked child gets a new resolver, because it lacks the threads that hold its parent's locks and lookups.
fn get_resolver() -> &'static Resolver {
    static RESOLVER: AtomicPtr<Resolver> = AtomicPtr::new(std::ptr::null_mut());
    // SAFETY: the pointer is null or comes from the leaked box below.
    let current = unsafe { RESOLVER.load(Ordering::Acquire).as_ref() };
    current.filter(|resolver| resolver.process_id == std::process::id()).unwrap_or_else(|| {
        // If two threads race here, one resolver is replaced, which costs only a repeated lookup.
        let resolver: &'static Resolver = Box::leak(Box::new(Resolver::new(look_up_host)));
        RESOLVER.store(std::ptr::from_ref(resolver).cast_mut(), Ordering::Release);
        resolver
    })
}

fn look_up_host(host: &str) -> LookupResult {
    (host, 0).to_socket_addrs().map(Iterator::collect).map_err(|error| error.to_string())
}

fn split_address(address: &str) -> io::Result<(&str, u16)> {
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    parts.ok_or_else(|| io::Error::other(format!("address {address:?} is not of the form host:port")))
}

impl Resolver {
    fn new(look_up_host: fn(&str) -> LookupResult) -> Self {
        Self { process_id: std::process::id(), look_up_host, entries: Mutex::default() }
    }

    async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = address.parse() {
            return Ok(vec![literal]);
        }
        let (host, port) = split_address(address)?;
        let entry = self.refresh_entry(host, ENTRY_LIFETIME);
        let mut receiver = entry.result.subscribe();
        let result = loop {
            if let Some(result) = receiver.borrow_and_update().clone() {
                break result;
            }
            receiver.changed().await.expect("the entry owns the sender");
        };
        let mut addresses = result.map_err(|reason| io::Error::other(format!("cannot resolve {host}: {reason}")))?;
        addresses.iter_mut().for_each(|address| address.set_port(port));
        Ok(addresses)
    }

    /// Starts a lookup unless one is running or has finished within `lifetime`.
    fn refresh_entry(&self, host: &str, lifetime: Duration) -> Arc<Entry> {
        let entry = self.entries.lock().entry(host.to_owned()).or_default().clone();
        if entry.begin_lookup(lifetime) {
            let (thread_entry, host, look_up_host) = (entry.clone(), host.to_owned(), self.look_up_host);
            let builder = std::thread::Builder::new().name("epochstore-dns".into());
            if let Err(error) = builder.spawn(move || thread_entry.finish_lookup(look_up_host(&host))) {
                entry.finish_lookup(Err(format!("cannot start a thread: {error}")));
            }
        }
        entry
    }
}

impl Entry {
    fn has_addresses(&self) -> bool {
        matches!(*self.result.borrow(), Some(Ok(_)))
    }

    /// Returns whether the caller must run a lookup.
    fn begin_lookup(&self, lifetime: Duration) -> bool {
        let mut state = self.state.lock();
        let lifetime = if self.has_addresses() { lifetime } else { FAILED_ENTRY_LIFETIME };
        match *state {
            LookupState::Running => return false,
            LookupState::Finished(finish_time) if finish_time.elapsed() < lifetime => return false,
            _ => *state = LookupState::Running,
        }
        if !self.has_addresses() {
            self.result.send_replace(None);
        }
        true
    }

    /// A failure keeps the known addresses, so that an outage of the name server does not stop a running pool.
    fn finish_lookup(&self, result: LookupResult) {
        let mut state = self.state.lock();
        if result.is_ok() || !self.has_addresses() {
            self.result.send_replace(Some(result));
        }
        *state = LookupState::Finished(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::AtomicU32;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_slow_lookup_outlives_its_caller_and_a_known_host_never_waits() {
        static ANSWER: Barrier = Barrier::new(2);
        static LOOKUP_COUNT: AtomicU32 = AtomicU32::new(0);
        let resolver = Resolver::new(|_| {
            ANSWER.wait();
            match LOOKUP_COUNT.fetch_add(1, Ordering::SeqCst) {
                0 => Ok(vec!["127.0.0.1:0".parse().unwrap()]),
                _ => Err("the name server is down".into()),
            }
        });
        let resolve_now = || resolver.resolve_address("node:7").now_or_never().map(Result::unwrap);
        let expected = Some(vec!["127.0.0.1:7".parse().unwrap()]);
        assert_eq!((resolve_now(), resolve_now()), (None, None));
        ANSWER.wait();
        assert_eq!(resolver.resolve_address("node:7").await.ok(), expected);

        resolver.refresh_entry("node", Duration::ZERO);
        assert_eq!(resolve_now(), expected);
        ANSWER.wait();
        while matches!(*resolver.entries.lock()["node"].state.lock(), LookupState::Running) {
            std::thread::yield_now();
        }
        assert_eq!(resolve_now(), expected);
        assert_eq!(LOOKUP_COUNT.load(Ordering::SeqCst), 2);
    }

    #[tokio::test]
    async fn errors_name_the_host() {
        let resolver = Resolver::new(|_| Err("unknown host".into()));
        let get_message = async |address| resolver.resolve_address(address).await.unwrap_err().to_string();
        assert_eq!(get_message("node:7").await, "cannot resolve node: unknown host");
        assert_eq!(get_message("node").await, "address \"node\" is not of the form host:port");
    }
}
