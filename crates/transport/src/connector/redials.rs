//! Bounds the rate at which a client repeats refused connects. See `journal/bugs/pool/restart-under-load.md`.
//!
//! Every waiting stripe, lookup, report and map poll redials. Unbounded, the ranks of a large job would keep restarted servers
//! too busy to elect a leader and activate their groups. A connect that is not due fails at once, with the last refusal.

use std::time::Duration;

use epochstore_protocol::{Error, MapVersion, PoolMap, Result, add_jitter, draw_random_id};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The mean delay between two connects is the duration of their refusals divided by this.
const DELAY_DIVISOR: u32 = 2;
/// Its upper bound grows with the pool, as the count of ranks does.
const DELAY_PER_SERVER: Duration = Duration::from_millis(8);
const DELAY_MAX: Duration = Duration::from_secs(4);
/// This many consecutive refusals of a session without an open connection are an *outage*.
const OUTAGE_REFUSAL_COUNT_MIN: usize = 16;
/// In an outage, a connect to one specific server is due this much later than one to any server. That server may never return.
const SPECIFIC_SERVER_DELAY: Duration = Duration::from_millis(500);
/// An outage is forgotten once the session has not used a due connect for this long.
const OUTAGE_LIFETIME: Duration = Duration::from_secs(8);

/// Consecutive refusals.
struct Refusals {
    start_time: Instant,
    next_dial_time: Instant,
    error: Error,
}

impl Refusals {
    fn new(now: Instant, error: Error) -> Self {
        Self { start_time: now, next_dial_time: now, error }
    }

    fn check_dial(&self, now: Instant, extra_delay: Duration) -> Result<()> {
        if now < self.next_dial_time + extra_delay { Err(self.error.clone()) } else { Ok(()) }
    }

    fn delay_next_dial(&mut self, now: Instant, map: &PoolMap) {
        let delay_max = DELAY_MAX.min(DELAY_PER_SERVER * map.servers.len() as u32);
        let delay = ((now - self.start_time) / DELAY_DIVISOR).min(delay_max);
        self.next_dial_time = now + add_jitter(delay, draw_random_id().unwrap_or_default());
    }
}

#[derive(Default)]
struct State {
    /// Each with the `changed_version` of its server, whose next change ends the delay.
    addresses: HashMap<String, (Option<MapVersion>, Refusals)>,
    open_connection_count: usize,
    /// The refusals since the last open connection, at any address, and their count.
    session: Option<(usize, Refusals)>,
}

impl State {
    fn get_outage(&mut self) -> Option<&mut Refusals> {
        self.session.take_if(|(_, refusals)| refusals.next_dial_time.elapsed() > OUTAGE_LIFETIME);
        self.session.as_mut().filter(|(count, _)| *count >= OUTAGE_REFUSAL_COUNT_MIN).map(|(_, refusals)| refusals)
    }
}

/// The refused connects of a connector and its siblings.
#[derive(Default)]
pub(super) struct Redials(Mutex<State>);

/// Counts as an open connection until it is dropped.
pub(super) struct OpenConnection<'a>(&'a Redials);

impl Drop for OpenConnection<'_> {
    fn drop(&mut self) {
        self.0.0.lock().open_connection_count -= 1;
    }
}

fn find_changed_version(map: &PoolMap, address: &str) -> Option<MapVersion> {
    map.find_server(address).map(|(_, entry)| entry.changed_version)
}

impl Redials {
    pub fn is_in_outage(&self) -> bool {
        self.0.lock().get_outage().is_some()
    }

    /// Fails unless a connect to `address` is due. In an outage, all addresses share one delay.
    pub fn begin_dial(&self, map: &PoolMap, address: &str, is_any_server_accepted: bool) -> Result<()> {
        let (now, state) = (Instant::now(), &mut *self.0.lock());
        if let Some(outage) = state.get_outage() {
            outage.check_dial(now, SPECIFIC_SERVER_DELAY * u32::from(!is_any_server_accepted))?;
            outage.delay_next_dial(now, map);
        } else if let Some((version, refusals)) = state.addresses.get_mut(address) {
            if *version == find_changed_version(map, address) {
                refusals.check_dial(now, Duration::ZERO)?;
                refusals.delay_next_dial(now, map);
            } else {
                state.addresses.remove(address);
            }
        }
        Ok(())
    }

    /// Notes a failed connect, if `error` says that no process listens, or that the server cannot serve yet.
    pub fn record_failure(&self, map: &PoolMap, address: &str, error: &Error) {
        let is_refusal = match error {
            Error::Io(reason) => *reason == std::io::Error::from_raw_os_error(libc::ECONNREFUSED).to_string(),
            error => matches!(error, Error::Unavailable(_)),
        };
        let (now, state) = (Instant::now(), &mut *self.0.lock());
        if !is_refusal {
            state.addresses.remove(address);
            return;
        }
        let create_entry = || (find_changed_version(map, address), Refusals::new(now, error.clone()));
        state.addresses.entry(address.to_owned()).or_insert_with(create_entry).1.error = error.clone();
        if state.open_connection_count == 0 {
            let (count, refusals) = state.session.get_or_insert_with(|| (0, Refusals::new(now, error.clone())));
            refusals.next_dial_time = refusals.next_dial_time.max(now);
            (*count, refusals.error) = (*count + 1, error.clone());
        }
    }

    pub fn record_open(&self, address: &str) -> OpenConnection<'_> {
        let state = &mut *self.0.lock();
        if state.get_outage().is_some() {
            state.addresses.clear();
        }
        state.addresses.remove(address);
        (state.session, state.open_connection_count) = (None, state.open_connection_count + 1);
        OpenConnection(self)
    }
}
