//! The process's cache of host names.
//!
//! A name server can take longer than any timeout of a connection or a failure probe. So a lookup runs on its own
//! thread and outlives the callers that time out, and a known host is used at once while its entry is refreshed.
//!
//! A client takes the addresses from the server that sends its map, and looks a host up only if those fail. The handshake
//! verifies the server, so a wrong address costs only time.

use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicPtr, Ordering};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::thread::create_thread_builder;

/// An entry is refreshed when it is used at this age.
const ENTRY_LIFETIME: Duration = Duration::from_secs(60);
/// The lifetime after a failed lookup or connection.
const FAILED_ENTRY_LIFETIME: Duration = Duration::from_secs(1);
/// Hints are taken unchecked if the lookup that checks them takes longer.
const HINT_CHECK_TIMEOUT: Duration = Duration::from_secs(3);

/// A host's addresses, with port 0, or the reason why it has none.
type LookupResult = Result<Vec<SocketAddr>, String>;

struct Resolver {
    process_id: u32,
    look_up_host: fn(&str) -> LookupResult,
    /// Bounded by the count of hosts in pool files and maps.
    entries: Mutex<HashMap<String, Arc<Entry>>>,
    /// The families that have answered for any host with several addresses.
    has_ipv4_answered: AtomicBool,
    has_ipv6_answered: AtomicBool,
}

#[derive(Default)]
struct Entry {
    /// The last successful result, or else the last failure. `None` while callers must wait for a lookup.
    result: watch::Sender<Option<LookupResult>>,
    state: Mutex<LookupState>,
    answer: Mutex<Option<Answer>>,
    /// The hint that the running lookup replaces.
    failed_hint: Mutex<Option<LookupResult>>,
}

#[derive(Clone, Copy)]
struct Answer {
    address: IpAddr,
    /// Whether the host has not been suspected since.
    is_current: bool,
}

#[derive(Default)]
enum LookupState {
    #[default]
    NotStarted,
    /// The result is from a server. It is used until it fails.
    Hinted,
    Running,
    Finished(Instant),
}

/// The socket addresses of `host:port`.
#[derive(Debug, Default, PartialEq)]
pub struct ResolvedHost {
    /// In the order in which to try them.
    pub addresses: Vec<SocketAddr>,
    /// Whether the first is the last that has answered.
    pub has_first_answered: bool,
    /// Whether that is so, and [`refresh_address`] has not been called since.
    pub is_first_current: bool,
    /// Whether they are from [`add_address_hints`].
    pub is_hinted: bool,
}

/// Resolves `host:port`. It waits only if this process knows no address of the host.
pub async fn resolve_host(address: &str) -> io::Result<ResolvedHost> {
    get_resolver().resolve_address(address).await
}

/// Starts a lookup of the host in `address`, which is about to be used or may have moved.
pub fn refresh_address(address: &str) {
    if let Some(host) = find_host_name(address)
        && let Some(answer) = &mut *get_resolver().refresh_entry(host, FAILED_ENTRY_LIFETIME, true).answer.lock()
    {
        answer.is_current = false;
    }
}

/// Records that the host in `address` has answered from `source`, which is then tried first.
pub fn confirm_address(address: &str, source: SocketAddr) {
    if let Some(host) = find_host_name(address) {
        get_resolver().confirm_address(host, source.ip().to_canonical());
    }
}

/// Returns the cached addresses of the host name in `address`, as hints for another process. It starts no lookup.
pub fn get_known_addresses(address: &str) -> Vec<IpAddr> {
    let entry = find_host_name(address).and_then(|host| get_resolver().find_entry(host));
    // A scope id has a meaning only on this host.
    let is_unscoped = |address: &SocketAddr| !matches!(address, SocketAddr::V6(address) if address.scope_id() != 0);
    entry.map_or_else(Vec::new, |entry| {
        entry.list_addresses().into_iter().filter(is_unscoped).map(|address| address.ip()).collect()
    })
}

/// Takes a server's addresses of the hosts in `hints`, each a `host:port`, in place of lookups. It takes none if the server
/// resolves a name differently than this process does, which one lookup checks unless an earlier one is comparable.
pub async fn add_address_hints(hints: &[(&str, &[IpAddr])]) {
    get_resolver().add_hints(hints).await;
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

/// Returns `None` for an IP address.
fn find_host_name(address: &str) -> Option<&str> {
    split_address(address).ok().filter(|_| address.parse::<SocketAddr>().is_err()).map(|(host, _)| host)
}

/// A loopback address proves nothing about a name, since many hosts have one for their own.
fn has_remote_address(addresses: &[IpAddr]) -> bool {
    addresses.iter().any(|address| !address.is_loopback())
}

impl Resolver {
    fn new(look_up_host: fn(&str) -> LookupResult) -> Self {
        let (entries, has_ipv4_answered, has_ipv6_answered) = Default::default();
        Self { process_id: std::process::id(), look_up_host, entries, has_ipv4_answered, has_ipv6_answered }
    }

    async fn resolve_address(&self, address: &str) -> io::Result<ResolvedHost> {
        if let Ok(literal) = address.parse() {
            return Ok(ResolvedHost { addresses: vec![literal], ..Default::default() });
        }
        let (host, port) = split_address(address)?;
        let entry = self.refresh_entry(host, ENTRY_LIFETIME, false);
        let mut receiver = entry.result.subscribe();
        let result = loop {
            if let Some(result) = receiver.borrow_and_update().clone() {
                break result;
            }
            receiver.changed().await.expect("the entry owns the sender");
        };
        let mut addresses = result.map_err(|reason| io::Error::other(format!("cannot resolve {host}: {reason}")))?;
        addresses.iter_mut().for_each(|address| address.set_port(port));
        let answer =
            entry.answer.lock().filter(|answer| addresses.iter().any(|address| address.ip() == answer.address));
        addresses.sort_by_cached_key(|address| {
            let has_family_answered = self.get_family_flag(address.ip()).load(Ordering::Relaxed);
            (answer.is_none_or(|answer| answer.address != address.ip()), !has_family_answered)
        });
        Ok(ResolvedHost {
            addresses,
            has_first_answered: answer.is_some(),
            is_first_current: answer.is_some_and(|answer| answer.is_current),
            is_hinted: matches!(*entry.state.lock(), LookupState::Hinted),
        })
    }

    fn get_family_flag(&self, address: IpAddr) -> &AtomicBool {
        if address.is_ipv4() { &self.has_ipv4_answered } else { &self.has_ipv6_answered }
    }

    fn find_entry(&self, host: &str) -> Option<Arc<Entry>> {
        self.entries.lock().get(host).cloned()
    }

    fn get_or_create_entry(&self, host: &str) -> Arc<Entry> {
        self.find_entry(host).unwrap_or_else(|| self.entries.lock().entry(host.to_owned()).or_default().clone())
    }

    fn confirm_address(&self, host: &str, source: IpAddr) {
        let Some(entry) = self.find_entry(host) else { return };
        let addresses = entry.list_addresses();
        if addresses.len() > 1 && addresses.iter().any(|address| address.ip() == source) {
            *entry.answer.lock() = Some(Answer { address: source, is_current: true });
            self.get_family_flag(source).store(true, Ordering::Relaxed);
        }
    }

    async fn add_hints(&self, hints: &[(&str, &[IpAddr])]) {
        let named_hints = hints.iter().filter_map(|&(address, addresses)| Some((find_host_name(address)?, addresses)));
        let entries = Vec::from_iter(named_hints.map(|(host, addresses)| (self.get_or_create_entry(host), addresses)));
        let is_unused = |address| {
            let entry = find_host_name(address).and_then(|host| self.find_entry(host));
            entry.is_some_and(|entry| matches!(*entry.state.lock(), LookupState::NotStarted))
        };
        if entries.iter().all(|(entry, addresses)| entry.compare_hint(addresses).is_none())
            && let Some((address, _)) = hints.iter().find(|hint| has_remote_address(hint.1) && is_unused(hint.0))
        {
            let _ = timeout(HINT_CHECK_TIMEOUT, self.resolve_address(address)).await;
        }
        if entries.iter().any(|(entry, addresses)| entry.compare_hint(addresses) == Some(false)) {
            return;
        }
        for (entry, addresses) in entries.iter().filter(|(_, addresses)| !addresses.is_empty()) {
            let mut state = entry.state.lock();
            if matches!(*state, LookupState::NotStarted | LookupState::Hinted) {
                *state = LookupState::Hinted;
                entry.result.send_replace(Some(Ok(addresses.iter().map(|&address| (address, 0).into()).collect())));
            }
        }
    }

    /// Starts a lookup unless one is running or has finished within `lifetime`, or the entry has a hint that has not failed.
    fn refresh_entry(&self, host: &str, lifetime: Duration, has_failed: bool) -> Arc<Entry> {
        let entry = self.get_or_create_entry(host);
        if entry.begin_lookup(lifetime, has_failed) {
            let (thread_entry, host, look_up_host) = (entry.clone(), host.to_owned(), self.look_up_host);
            let builder = create_thread_builder("epochstore-dns");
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

    fn list_addresses(&self) -> Vec<SocketAddr> {
        self.result.borrow().clone().and_then(Result::ok).unwrap_or_default()
    }

    /// Returns whether `hint` agrees with this process's own lookup, or `None` if they cannot be compared.
    fn compare_hint(&self, hint: &[IpAddr]) -> Option<bool> {
        if !matches!(*self.state.lock(), LookupState::Finished(_)) {
            return None;
        }
        let own = Vec::from_iter(self.list_addresses().iter().map(SocketAddr::ip));
        (has_remote_address(hint) && has_remote_address(&own)).then(|| own.iter().any(|address| hint.contains(address)))
    }

    /// Returns whether the caller must run a lookup.
    fn begin_lookup(&self, lifetime: Duration, has_failed: bool) -> bool {
        let mut state = self.state.lock();
        let lifetime = if self.has_addresses() { lifetime } else { FAILED_ENTRY_LIFETIME };
        let is_hinted = matches!(*state, LookupState::Hinted);
        match *state {
            LookupState::Running => return false,
            LookupState::Hinted if !has_failed => return false,
            LookupState::Finished(finish_time) if finish_time.elapsed() < lifetime => return false,
            _ => *state = LookupState::Running,
        }
        if is_hinted {
            // The hint stays the result of a lookup that fails.
            *self.failed_hint.lock() = self.result.send_replace(None);
        } else if !self.has_addresses() {
            self.result.send_replace(None);
        }
        true
    }

    /// A failure keeps the known addresses, so that an outage of the name server does not stop a running pool.
    fn finish_lookup(&self, result: LookupResult) {
        let mut state = self.state.lock();
        let failed_hint = self.failed_hint.lock().take();
        let result = result.or_else(|reason| failed_hint.unwrap_or(Err(reason)));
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
        let resolve_now = || resolver.resolve_address("node:7").now_or_never().map(|result| result.unwrap().addresses);
        let expected = Some(vec!["127.0.0.1:7".parse().unwrap()]);
        assert_eq!((resolve_now(), resolve_now()), (None, None));
        ANSWER.wait();
        assert_eq!(resolver.resolve_address("node:7").await.ok().map(|host| host.addresses), expected);

        resolver.refresh_entry("node", Duration::ZERO, true);
        assert_eq!(resolve_now(), expected);
        ANSWER.wait();
        while matches!(*resolver.entries.lock()["node"].state.lock(), LookupState::Running) {
            std::thread::yield_now();
        }
        assert_eq!(resolve_now(), expected);
        assert_eq!(LOOKUP_COUNT.load(Ordering::SeqCst), 2);
    }

    async fn list_addresses(resolver: &Resolver, address: &str) -> String {
        format!("{:?}", resolver.resolve_address(address).await.unwrap().addresses)
    }

    #[tokio::test]
    async fn the_address_and_the_family_that_have_answered_come_first() {
        let resolver =
            Resolver::new(|_| Ok(["[::2]:0", "10.0.0.1:0", "10.0.0.2:0"].map(|text| text.parse().unwrap()).into()));
        assert_eq!(list_addresses(&resolver, "a:7").await, "[[::2]:7, 10.0.0.1:7, 10.0.0.2:7]");
        resolver.confirm_address("a", [10, 0, 0, 2].into());
        assert_eq!(list_addresses(&resolver, "a:7").await, "[10.0.0.2:7, 10.0.0.1:7, [::2]:7]");
        assert_eq!(list_addresses(&resolver, "b:7").await, "[10.0.0.1:7, 10.0.0.2:7, [::2]:7]");
    }

    #[tokio::test]
    async fn hints_replace_lookups_until_they_fail_or_contradict_one() {
        let resolver =
            Resolver::new(
                |host| if host == "unknown" { Err("unknown".into()) } else { Ok(vec![([10, 0, 0, 1], 0).into()]) },
            );
        let hint: &[IpAddr] = &[[10, 0, 0, 2].into()];
        let equal_hint: &[IpAddr] = &[[10, 0, 0, 1].into()];
        resolver.add_hints(&[("checked:7", equal_hint), ("a:7", hint), ("unknown:7", hint)]).await;
        assert_eq!(list_addresses(&resolver, "a:7").await, "[10.0.0.2:7]");
        for (host, expected) in [("a", "[10.0.0.1:7]"), ("unknown", "[10.0.0.2:7]")] {
            resolver.refresh_entry(host, FAILED_ENTRY_LIFETIME, true);
            assert_eq!(list_addresses(&resolver, &format!("{host}:7")).await, expected);
        }
        resolver.add_hints(&[("a:7", hint), ("b:7", hint)]).await;
        assert_eq!(list_addresses(&resolver, "b:7").await, "[10.0.0.1:7]");
    }

    #[tokio::test]
    async fn errors_name_the_host() {
        let resolver = Resolver::new(|_| Err("unknown host".into()));
        let get_message = async |address| resolver.resolve_address(address).await.unwrap_err().to_string();
        assert_eq!(get_message("node:7").await, "cannot resolve node: unknown host");
        assert_eq!(get_message("node").await, "address \"node\" is not of the form host:port");
    }
}
