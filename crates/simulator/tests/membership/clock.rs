//! One server's clocks, and the timer of its rounds.

use std::time::Duration;

use epochstore_membership::{CLOCK_START_DELAY, ClockRequests, ClockRounds};
use epochstore_protocol::{CLOCK_ROUND_INTERVAL, ClockReading, LocalTime, PoolClock, PoolMap, ServerId};
use rand::rngs::StdRng;

use crate::pool::{FIRST_LEADER, Message};

#[derive(Default)]
pub struct Clock {
    pub pool_clock: PoolClock,
    pub rounds: ClockRounds,
    /// The value of the wall clock at the start of the simulation.
    pub wall_origin: Duration,
    is_sampling: bool,
    deadline: Duration,
}

impl Clock {
    fn get_local_time(&self, now: Duration) -> LocalTime {
        LocalTime { monotonic: now, wall: self.wall_origin + now }
    }

    pub fn get_reading(&self, now: Duration) -> ClockReading {
        self.pool_clock.get_reading(self.get_local_time(now))
    }

    /// Ends or begins a round, if that is due.
    pub fn poll_requests(
        &mut self,
        now: Duration,
        map: &PoolMap,
        id: ServerId,
        rng: &mut StdRng,
    ) -> Vec<(ServerId, Message)> {
        let local_time = self.get_local_time(now);
        if self.is_sampling && (now >= self.deadline || self.rounds.is_round_complete()) {
            self.rounds.finish_round(&mut self.pool_clock, local_time, id == FIRST_LEADER);
            let delay = if self.pool_clock.is_started() { CLOCK_ROUND_INTERVAL } else { CLOCK_START_DELAY };
            (self.is_sampling, self.deadline) = (false, now + delay);
        }
        if self.is_sampling || now < self.deadline {
            return Vec::new();
        }
        let [own_address, leader_address] =
            [id, FIRST_LEADER].map(|server| map.servers[server.0 as usize].address.clone());
        let ClockRequests { nonce, peers, timeout } =
            self.rounds.begin_round(&self.pool_clock, local_time, map, &own_address, [leader_address], rng);
        (self.is_sampling, self.deadline) = (true, now + timeout);
        peers.iter().map(|peer| (map.find_server(peer).unwrap().0, Message::ClockRequest { nonce })).collect()
    }
}
