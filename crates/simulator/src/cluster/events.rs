//! The event queue of a [`Cluster`]: it delivers events to hosts and executes their actions.

use std::time::Duration;

use epochstore_group::{Action, Event};
use epochstore_protocol::{Error, PoolRequest, ServerId, ServerInstance};

use super::{Cluster, Notification};

/// Upper bound of the virtual time that [`Cluster::run_until`] waits.
const WAIT_TIMEOUT: Duration = Duration::from_secs(300);

pub(super) enum Delivery {
    /// To whichever process runs on the server.
    Network(ServerId, Event),
    /// To one process.
    Local(ServerInstance, Event),
    PoolRequest(ServerInstance, u64, PoolRequest),
    /// A request that the pool service executes after its sender has timed out.
    LatePoolRequest(PoolRequest),
}

impl Cluster {
    /// Advances the clock by `duration`.
    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.get_next_time().is_some_and(|time| time <= end) {
            self.run_step();
        }
        self.now = end;
    }

    /// Runs until `is_done` holds, and panics if it does not within five minutes of virtual time.
    #[track_caller]
    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let end = self.now + WAIT_TIMEOUT;
        while !is_done(self) {
            assert!(self.get_next_time().is_some_and(|time| time <= end), "the condition never holds");
            self.run_step();
        }
    }

    /// Runs until no message is in flight and no host has a deadline.
    #[track_caller]
    pub fn run_until_idle(&mut self) {
        self.run_until(|cluster| cluster.get_next_time().is_none());
    }

    /// Returns the time of the next delivery or host deadline.
    pub fn get_next_time(&self) -> Option<Duration> {
        let delivery_time = self.queue.keys().next().map(|(time, _)| *time);
        self.find_earliest_deadline().map(|(time, _)| time).into_iter().chain(delivery_time).min()
    }

    fn find_earliest_deadline(&self) -> Option<(Duration, ServerId)> {
        (0..).map(ServerId).zip(&self.servers).filter_map(|(id, server)| Some((server.get_deadline()?, id))).min()
    }

    /// Advances the clock to the next delivery or host deadline, and processes it.
    pub fn run_step(&mut self) {
        let delivery_time = self.queue.keys().next().map_or(Duration::MAX, |(time, _)| *time);
        if let Some((time, server)) = self.find_earliest_deadline().filter(|(time, _)| *time <= delivery_time) {
            self.now = self.now.max(time);
            return self.flush_host(server);
        }
        let Some(((time, _), delivery)) = self.queue.pop_first() else { return };
        self.now = self.now.max(time);
        match delivery {
            Delivery::Network(server, _) | Delivery::Local(ServerInstance { server, .. }, _)
                if self.servers[server.0 as usize].resume_time > self.now =>
            {
                self.schedule_delivery(self.servers[server.0 as usize].resume_time, delivery);
            }
            Delivery::Network(server, event) => self.deliver_event(server, event),
            Delivery::Local(instance, event) => {
                if self.get_server(instance.server).instance == Some(instance) {
                    self.deliver_event(instance.server, event);
                }
            }
            Delivery::PoolRequest(instance, token, request) => self.answer_pool_request(instance, token, request),
            Delivery::LatePoolRequest(request) => _ = self.call_pool(&request),
        }
    }

    fn answer_pool_request(&mut self, instance: ServerInstance, token: u64, request: PoolRequest) {
        let mut result = Err(Error::Unavailable("the pool service timed out".into()));
        if self.is_pool_available && !self.get_server(instance.server).is_cut_from_pool && !self.draw_loss() {
            if let PoolRequest::ReportUnreachable { instance, .. } = request {
                self.reported_servers.insert(instance.server);
            }
            if self.draw_loss() {
                let time = self.now + 100 * self.draw_delay();
                self.schedule_delivery(time, Delivery::LatePoolRequest(request));
            } else {
                let reply = self.call_pool(&request);
                result = if self.draw_loss() { result } else { reply };
            }
        }
        self.send_delivery(Delivery::Local(instance, Event::PoolReply { token, result }));
    }

    /// Passes `event` to the process that runs on the server, if any.
    pub fn deliver_event(&mut self, id: ServerId, event: Event) {
        let now = self.read_clocks(id);
        let server = &mut self.servers[id.0 as usize];
        if let Event::Persisted { sequence } = event {
            server.sync_writes(sequence);
        }
        let Some(host) = &mut server.host else { return };
        if let Event::Map(placement) = &event
            && server.placement.as_ref().is_none_or(|known| known.get_map().version < placement.get_map().version)
        {
            server.placement = Some(placement.clone());
            self.notifications.push((id, Notification::MapChanged(placement.clone())));
        } else if let Event::Catalog(catalog) = &event {
            self.notifications.push((id, Notification::CatalogReceived(catalog.clone())));
        }
        host.handle_event(now, event);
        if self.batch_duration.is_zero() {
            self.flush_host(id);
        } else {
            server.flush_time.get_or_insert(self.now + self.batch_duration);
        }
    }

    /// Moves the replicas of a running server to an empty device. A server keeps the old copies until the new ones are
    /// durable, which the model does in one step.
    pub fn move_replicas(&mut self, id: ServerId) {
        if self.servers[id.0 as usize].host.is_none() || self.servers[id.0 as usize].resume_time > self.now {
            return;
        }
        self.flush_host(id);
        let server = self.get_server(id);
        (server.disk, server.unsynced) = Default::default();
        self.deliver_event(id, Event::RewriteAllReplicas);
        self.flush_host(id);
        self.get_server(id).sync_writes(u64::MAX);
        *self.counters.entry("replicas moved to another device").or_default() += 1;
    }

    fn flush_host(&mut self, id: ServerId) {
        let now = self.read_clocks(id);
        let server = &mut self.servers[id.0 as usize];
        let (Some(host), Some(instance)) = (&mut server.host, server.instance) else { return };
        server.flush_time = None;
        host.flush(now);
        for (name, count) in host.take_rare_events() {
            *self.counters.entry(name).or_default() += count;
        }
        let actions: Vec<_> = std::iter::from_fn(|| host.poll_action()).collect();
        actions.into_iter().for_each(|action| self.execute_action(instance, action));
        self.record_resumed_groups();
    }

    fn execute_action(&mut self, sender: ServerInstance, action: Action) {
        match action {
            Action::Reply { token, result } => {
                assert!(self.pending_tokens.remove(&token).is_some(), "token {token} is answered twice");
                self.replies.insert(token, result);
            }
            Action::MaintenanceReply { token, result } => _ = self.maintenance_replies.insert(token, result),
            Action::Send { server, group, message } => {
                self.message_bytes += message.len();
                let event = Event::Peer { sender, group, message };
                if let Some(log) = &mut self.message_log {
                    log.push((server, event.clone()));
                }
                // Duplication is as likely as loss.
                for _ in 0..1 + u32::from(self.draw_loss()) {
                    if !self.cut_links.contains(&(sender.server, server)) && !self.draw_loss() {
                        self.send_delivery(Delivery::Network(server, event.clone()));
                    }
                }
            }
            Action::Persist { sequence, writes } => {
                self.written_bytes += writes.iter().map(|(_, write)| write.get_length()).sum::<usize>();
                let time = self.now + self.draw_delay();
                let server = self.get_server(sender.server);
                server.unsynced.push_back((sequence, writes));
                server.last_sync_time = server.last_sync_time.max(time + server.disk_delay);
                let sync_time = server.last_sync_time;
                self.schedule_delivery(sync_time, Delivery::Local(sender, Event::Persisted { sequence }));
            }
            Action::Pool { token, request } => self.send_delivery(Delivery::PoolRequest(sender, token, request)),
            Action::StripesFreed { scope, stripes } => {
                self.freed_stripes.extend(stripes.iter().map(|stripe| stripe.id));
                self.notifications.push((sender.server, Notification::StripesFreed(scope, stripes)));
            }
            Action::GroupChanged(group) => self.notifications.push((sender.server, Notification::GroupChanged(group))),
            // No scenario sets a quota.
            Action::QuotaRefused { .. } => {}
            Action::DecodeImage(decoder) => decoder.decode_image(),
            Action::RaisePoolTime(floor) => self.raise_pool_time(floor),
            Action::RequireMap(_) => self.send_pool_state(sender.server),
        }
    }

    pub(super) fn send_pool_state(&mut self, server: ServerId) {
        if !self.get_server(server).is_cut_from_pool {
            self.send_delivery(Delivery::Network(server, Event::Map(self.placement.clone())));
            self.send_delivery(Delivery::Network(server, Event::Catalog(self.pool.get_catalog().clone())));
        }
    }

    fn send_delivery(&mut self, delivery: Delivery) {
        let time = self.now + self.draw_delay();
        self.schedule_delivery(time, delivery);
    }

    fn schedule_delivery(&mut self, time: Duration, delivery: Delivery) {
        let key = (time, self.create_token());
        self.queue.insert(key, delivery);
    }
}
