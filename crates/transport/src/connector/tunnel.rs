//! Reaches a server through another one, if the pool map lists it but this client's own link to it is broken.
//!
//! The *proxy* only copies bytes, so the destination authenticates and authorizes the client as usual.
//!
//! A server that is late for everybody must not get the tunnels of all its clients too. So none is tried while the direct
//! connect advances or has no request, and each that fails delays the next for longer.
//!
//! A link that drops only large packets passes every handshake. So after a silent connection, the next one counts as open only
//! once it has passed a large echo. If a tunnel does not pass it either, the fault is at one end or on the link to that proxy.
//! So a direct connection with small packets is tried beside the tunnels through other proxies.

use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{Error, MapVersion, PoolMap, Result, ServerEntry, ServerId, draw_random_id};
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::ConnectionTask;
use crate::dial::{PacketSize, get_congestion_factor, has_small_packets};

/// A tunnel is tried once direct connects have failed for this long, by when a failed server is usually marked down.
const TUNNEL_DELAY: Duration = Duration::from_secs(3);
/// Congestion multiplies the delay and the timeout by at most this, so that a tunnel precedes `RECONNECT_TIMEOUT`.
const CONGESTION_FACTOR_MAX: u32 = 3;
const TUNNEL_TIMEOUT: Duration = Duration::from_secs(2);
/// Precedes each attempt beside a direct connect, so that a link that has recovered is preferred.
const ATTEMPT_DELAY: Duration = Duration::from_millis(500);
/// A server that the map calls slow gets a tunnel only after this long without a byte, which precedes `RECONNECT_TIMEOUT`.
const SLOW_SERVER_DELAY: Duration = Duration::from_secs(9);
/// The delay after a failed attempt starts at [`ATTEMPT_DELAY`], and doubles up to this.
const FAILURE_DELAY_MAX: Duration = Duration::from_secs(8);
/// The bound of a session's concurrent attempts. If more connects are late, the cause is congestion.
const ATTEMPT_COUNT_MAX: usize = 2;
/// For this long after only small packets have reached a server, all new connections have them.
const SMALL_PACKET_DURATION: Duration = Duration::from_secs(600);
/// A slower handshake shows congestion, which explains the silence, and to which an echo would add.
const ECHO_HANDSHAKE_DURATION_MAX: Duration = Duration::from_millis(500);

/// The connects to one server since the last direct one that succeeded.
struct ConnectHistory {
    /// That of the server's entry at `start_time`.
    changed_version: MapVersion,
    start_time: Instant,
    /// When the last tunnel failed, and the delay that follows.
    failure: Option<(Instant, Duration)>,
    /// Whether the last tunnel opened, which shows that the server is not the cause of the silence.
    has_tunnel_opened: bool,
    /// The proxy of the last tunnel that failed.
    failed_proxy: Option<ServerId>,
}

pub(super) struct TunnelRoutes {
    pub map: watch::Sender<Option<Arc<PoolMap>>>,
    connects: Mutex<HashMap<ServerId, ConnectHistory>>,
    /// The addresses whose direct link has not been tested since a silent connection was closed.
    suspected_addresses: Mutex<HashSet<String>>,
    /// The addresses that this host has reached directly, unless a tunnel through them has failed since.
    reached_addresses: Mutex<HashSet<String>>,
    /// When only small packets last reached a server.
    small_packet_time: Mutex<Option<Instant>>,
    small_packets_needed: Notify,
    attempts: Semaphore,
}

impl Default for TunnelRoutes {
    fn default() -> Self {
        Self {
            map: watch::Sender::default(),
            connects: Mutex::default(),
            suspected_addresses: Mutex::default(),
            reached_addresses: Mutex::default(),
            small_packet_time: Mutex::default(),
            small_packets_needed: Notify::new(),
            attempts: Semaphore::new(ATTEMPT_COUNT_MAX),
        }
    }
}

impl TunnelRoutes {
    /// Notes that a connection to `address` is closed after it has been silent for `unresponsive_time`.
    pub fn record_close(&self, address: &str, unresponsive_time: Duration) {
        if unresponsive_time >= TUNNEL_DELAY && self.map.borrow().is_some() {
            self.suspected_addresses.lock().insert(address.to_owned());
        }
    }

    pub fn is_echo_needed(&self, address: &str, handshake_duration: Duration) -> bool {
        handshake_duration <= ECHO_HANDSHAKE_DURATION_MAX && self.suspected_addresses.lock().contains(address)
    }

    pub fn clear_suspicion(&self, address: &str) {
        self.suspected_addresses.lock().remove(address);
    }

    fn are_small_packets_needed(&self) -> bool {
        self.small_packet_time.lock().is_some_and(|time| time.elapsed() < SMALL_PACKET_DURATION)
    }

    /// Returns the server at `address` and the time from which a tunnel to it is tried, unless the map lacks it.
    fn begin_connect(&self, address: &str) -> Option<(ServerId, Instant)> {
        let map = self.map.borrow().clone()?;
        let (server, entry) = map.find_server(address)?;
        let create_history = || ConnectHistory {
            changed_version: entry.changed_version,
            start_time: Instant::now(),
            failure: None,
            has_tunnel_opened: false,
            failed_proxy: None,
        };
        let mut connects = self.connects.lock();
        let history = connects.entry(server).or_insert_with(create_history);
        if history.changed_version != entry.changed_version {
            *history = create_history();
        }
        Some((server, history.start_time + scale_for_congestion(TUNNEL_DELAY)))
    }

    fn set_reached(&self, address: &str, is_reached: bool) {
        let mut addresses = self.reached_addresses.lock();
        match is_reached {
            true => addresses.insert(address.to_owned()),
            false => addresses.remove(address),
        };
    }

    fn record_attempt(&self, server: ServerId, (proxy, address): (ServerId, &str), is_successful: bool) {
        self.set_reached(address, is_successful);
        if let Some(history) = self.connects.lock().get_mut(&server) {
            let delay = history.failure.map_or(ATTEMPT_DELAY, |(_, delay)| FAILURE_DELAY_MAX.min(2 * delay));
            history.failure = (!is_successful).then(|| (Instant::now(), delay));
            history.has_tunnel_opened = is_successful;
            history.failed_proxy = (!is_successful).then_some(proxy).or(history.failed_proxy);
        }
    }

    fn is_attempt_due(&self, server: ServerId) -> bool {
        let failure = self.connects.lock().get(&server).and_then(|history| history.failure);
        failure.is_none_or(|(time, delay)| time.elapsed() >= delay)
    }

    /// Returns whether a tunnel to `server` waits for [`SLOW_SERVER_DELAY`].
    fn is_tunnel_delayed(&self, server: ServerId) -> bool {
        self.is_server_slow(server)
            && !self.connects.lock().get(&server).is_some_and(|history| history.has_tunnel_opened)
    }

    fn is_server_slow(&self, server: ServerId) -> bool {
        self.map.borrow().as_ref().and_then(|map| map.get_server(server)).is_some_and(|entry| entry.state.is_slow())
    }

    /// Returns a random proxy, unless the pool does not reach `server` either. It prefers those whose links show no
    /// fault, and then those that this host has reached.
    fn choose_proxy(&self, server: ServerId) -> Option<(ServerId, String)> {
        let map = self.map.borrow().clone()?;
        map.get_server(server).filter(|entry| entry.is_reachable())?;
        let others = map.iter_servers().filter(|(proxy, _)| *proxy != server);
        let mut proxies = Vec::from_iter(others.filter(|(_, entry)| entry.is_reachable() && !entry.state.is_slow()));
        let (connects, suspected, reached) =
            (self.connects.lock(), self.suspected_addresses.lock(), self.reached_addresses.lock());
        let failed_proxy = connects.get(&server).and_then(|history| history.failed_proxy);
        let compute_rank = |(proxy, entry): &(ServerId, &ServerEntry)| {
            let has_fault = Some(*proxy) == failed_proxy || suspected.contains(&entry.address);
            (has_fault, connects.contains_key(proxy), !reached.contains(&entry.address))
        };
        let rank_min = proxies.iter().map(compute_rank).min()?;
        proxies.retain(|proxy| compute_rank(proxy) == rank_min);
        let (proxy, entry) = proxies[(draw_random_id().ok()? as usize).checked_rem(proxies.len())?];
        Some((proxy, entry.address.clone()))
    }

    /// Returns the error that ends a connection: for a tunnel, once the map says that its `proxy` has failed, and else once
    /// another connection has found that only small packets pass.
    pub async fn wait_for_route_failure(&self, proxy: Option<ServerId>, stream: &TcpStream) -> Error {
        let Some(proxy) = proxy else {
            loop {
                self.small_packets_needed.notified().await;
                if !has_small_packets(stream) {
                    return Error::Io("the connection was replaced by one with small packets".into());
                }
            }
        };
        let is_reachable = |map: &Arc<PoolMap>| map.get_server(proxy).is_some_and(|entry| entry.is_reachable());
        let mut maps = self.map.subscribe();
        // Boxed, so that a direct connection does not keep its state. The sender outlives this call.
        let _ = Box::pin(maps.wait_for(|map| !map.as_ref().is_some_and(is_reachable))).await;
        Error::Io(format!("server {proxy}, which carried the connection, is down"))
    }
}

fn scale_for_congestion(duration: Duration) -> Duration {
    duration * get_congestion_factor().min(CONGESTION_FACTOR_MAX)
}

impl ConnectionTask {
    /// Returns an authenticated stream, and its proxy if it has one. An error is that of the direct connect.
    pub(super) async fn open_stream_or_tunnel(&self) -> Result<(TcpStream, Option<ServerId>)> {
        let routes = &self.dialer.siblings.tunnel_routes;
        let is_small = self.dialer.is_any_server_accepted || routes.are_small_packets_needed();
        let size = if is_small { PacketSize::Small } else { PacketSize::Full };
        let direct = async {
            let stream = self.open_stream(None, size).await?;
            routes.set_reached(&self.connection.address, true);
            Ok((stream, None))
        };
        let route = (!self.dialer.is_any_server_accepted).then(|| routes.begin_connect(&self.connection.address));
        let Some((server, tunnel_time)) = route.flatten() else { return direct.await };
        let (start_time, tunnel_failed) = (Instant::now(), Notify::new());
        let repeat_attempts = async {
            sleep_until(tunnel_time).await;
            loop {
                sleep(ATTEMPT_DELAY).await;
                if !self.is_tunnel_needed(server, start_time) && !routes.are_small_packets_needed() {
                    continue;
                }
                // Another connection can meanwhile find that small packets pass, which ends the wait for a permit.
                tokio::select! {
                    biased;
                    () = routes.small_packets_needed.notified(), if !is_small => {}
                    tunnel = Box::pin(self.open_tunnel(server)) => if let Some(tunnel) = tunnel {
                        return tunnel;
                    },
                }
                tunnel_failed.notify_waiters();
            }
        };
        let repeat_small_packet_attempts = async {
            loop {
                tunnel_failed.notified().await;
                if let Some(stream) = Box::pin(self.open_small_packet_stream()).await {
                    return stream;
                }
            }
        };
        let result = tokio::select! {
            biased;
            result = direct => result,
            tunnel = repeat_attempts => return Ok(tunnel),
            stream = repeat_small_packet_attempts, if !is_small => return Ok((stream, None)),
        };
        match result {
            // A firewall or a missing route fails a connect at once.
            Err(error @ Error::Io(_)) if Instant::now() >= tunnel_time => {
                Box::pin(self.open_tunnel(server)).await.ok_or(error)
            }
            result => result.inspect(|_| _ = routes.connects.lock().remove(&server)),
        }
    }

    /// Returns whether a request waits for the direct connect of `start_time`, and that has not advanced recently.
    fn is_tunnel_needed(&self, server: ServerId, start_time: Instant) -> bool {
        let routes = &self.dialer.siblings.tunnel_routes;
        let Some(silence) = self.connection.get_unresponsive_time() else { return false };
        let silence_min = match routes.is_tunnel_delayed(server) {
            true => SLOW_SERVER_DELAY,
            false => scale_for_congestion(TUNNEL_DELAY).min(start_time.elapsed().saturating_sub(ATTEMPT_DELAY)),
        };
        silence >= silence_min && routes.is_attempt_due(server)
    }

    async fn open_tunnel(&self, server: ServerId) -> Option<(TcpStream, Option<ServerId>)> {
        let routes = &self.dialer.siblings.tunnel_routes;
        let _permit = routes.attempts.acquire().await;
        let (proxy, address) = routes.is_attempt_due(server).then(|| routes.choose_proxy(server))??;
        let open = self.open_stream(Some(&address), PacketSize::Full);
        let stream = timeout(scale_for_congestion(TUNNEL_TIMEOUT), open).await.ok().and_then(Result::ok);
        routes.record_attempt(server, (proxy, &address), stream.is_some());
        let stream = stream?;
        tracing::warn!(%server, %proxy, "this host cannot connect to a server, and reaches it through another");
        Some((stream, Some(proxy)))
    }

    /// Returns `None` unless the direct connection of this call waits for its echo.
    async fn open_small_packet_stream(&self) -> Option<TcpStream> {
        let (routes, address) = (&self.dialer.siblings.tunnel_routes, &self.connection.address);
        routes.suspected_addresses.lock().get(address)?;
        let open = self.open_stream(None, PacketSize::Small);
        let stream = timeout(scale_for_congestion(TUNNEL_TIMEOUT), open).await.ok()?.ok()?;
        if routes.small_packet_time.lock().replace(Instant::now()).is_none() {
            tracing::warn!(address, "only small packets pass between this host and a server; check the MTU");
        }
        routes.small_packets_needed.notify_waiters();
        Some(stream)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use epochstore_protocol::{Incarnation, PoolParameters, ServerState};

    use super::*;
    use crate::Credential;

    /// Returns the routes of a client that connects to server 0, which is slow, beside three other servers.
    fn create_routes() -> TunnelRoutes {
        let create_entry = |index| ServerEntry {
            address: format!("server-{index}"),
            fault_domain: String::new(),
            state: if index == 0 { ServerState::Slow } else { ServerState::Up },
            incarnation: Incarnation(1),
            changed_version: MapVersion(1),
        };
        let pool = Credential::generate_pool().claims.pool;
        let empty_map = PoolMap::new(PoolParameters { pool, group_count: 1, initial_server_count: 4 });
        let routes = TunnelRoutes::default();
        routes
            .map
            .send_replace(Some(Arc::new(PoolMap { servers: [0, 1, 2, 3].map(create_entry).into(), ..empty_map })));
        routes.begin_connect("server-0").unwrap();
        routes
    }

    #[test]
    fn a_proxy_is_drawn_from_the_servers_with_the_best_links() {
        let routes = create_routes();
        // A uniform choice omits one of three proxies with a probability below 2^-500.
        let assert_proxies = |expected: &[ServerId]| {
            let proxies = BTreeSet::from_iter((0..1000).map(|_| routes.choose_proxy(ServerId(0)).unwrap().0));
            assert_eq!(Vec::from_iter(proxies), expected);
        };
        assert_proxies(&[1, 2, 3].map(ServerId));
        routes.begin_connect("server-1").unwrap();
        assert_proxies(&[2, 3].map(ServerId));
        routes.set_reached("server-2", true);
        assert_proxies(&[ServerId(2)]);
        routes.record_attempt(ServerId(0), (ServerId(2), "server-2"), false);
        assert_proxies(&[ServerId(3)]);
        routes.record_close("server-3", TUNNEL_DELAY);
        assert_proxies(&[ServerId(1)]);
        routes.record_close("server-1", TUNNEL_DELAY);
        assert_proxies(&[2, 3].map(ServerId));
    }

    #[test]
    fn a_tunnel_to_a_slow_server_is_delayed_unless_the_last_one_opened() {
        let routes = create_routes();
        assert!(routes.is_tunnel_delayed(ServerId(0)));
        for is_successful in [true, false] {
            routes.record_attempt(ServerId(0), (ServerId(1), "server-1"), is_successful);
            routes.begin_connect("server-0").unwrap();
            assert_eq!(routes.is_tunnel_delayed(ServerId(0)), !is_successful);
        }
    }
}
