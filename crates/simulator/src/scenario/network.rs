//! The connections of production sessions.
//!
//! Each request has a delay of its own, and can still be executed after its connection has ended. A lost message, or a
//! reply that takes longer than a random timeout, resets the connection. In a run with limited links, the payloads of
//! stores and of replies also wait for their grants.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{Error, GroupRequest, Request, Result, ServerId, ServerInstance};
use epochstore_transport::{Reply, SimulatedConnection, TransferId};
use futures::future::{Either, select};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use super::link::Link;
use super::process::Process;
use super::service::{admit_request, handle_fragment_request, handle_request};
use super::world::World;

/// The probability that a client pauses between an announcement and its payload.
const SENDER_PAUSE_PROBABILITY: f64 = 0.003;

/// The probability that a server with a limited link reports a read backlog. It may be longer or shorter than the real one.
const READ_BACKLOG_PROBABILITY: f64 = 0.05;

type ReplySender = UnboundedSender<Result<(u64, Result<Reply>)>>;

/// Connects the process that is running now.
pub(super) fn open_connection(address: &str) -> Result<SimulatedConnection> {
    let world = World::get_current();
    let placement = world.get_cluster().placement.clone();
    let server = placement.get_map().iter_servers().find(|(_, entry)| entry.address == address);
    let instance = server.and_then(|(server, _)| world.get_cluster().get_server(server).instance);
    let instance = instance.ok_or_else(|| Error::Io("the connection was refused".into()))?;
    let ((sender, replies), (backlog_sender, read_backlogs)) = (unbounded_channel(), unbounded_channel());
    let mut flow_id = 0;
    if let Some(link) = world.get_link(instance) {
        flow_id = world.get_cluster().create_token();
        link.add_flow(&world, flow_id);
    }
    let send_request = move |request_id, mut request, payload| {
        let world = World::get_current();
        let process = world.get_running_process();
        world.observer.borrow_mut().observe_request(&world, process.id, &mut request, &payload);
        world.observer.borrow_mut().observe_destination(&world, instance.server, &request);
        let (link, id) = (world.get_link(instance), TransferId { flow_id, request_id });
        let (sender, backlog_sender) = (sender.clone(), backlog_sender.clone());
        let exchange = Exchange { world: world.clone(), process, instance, link, id, sender, backlog_sender };
        exchange.process.record_activity();
        world.spawn_task(exchange.run_with_timeout(request, payload));
    };
    Ok(SimulatedConnection { send_request: Box::new(send_request), replies, read_backlogs })
}

/// One request and its reply.
struct Exchange {
    world: Rc<World>,
    process: Rc<Process>,
    instance: ServerInstance,
    link: Option<Rc<Link>>,
    id: TransferId,
    sender: ReplySender,
    backlog_sender: UnboundedSender<Duration>,
}

impl Exchange {
    async fn run_with_timeout(self, request: Request, payload: Bytes) {
        let (world, stall) = (&self.world, self.draw_stall(&request));
        let is_timeout_short = world.is_fault_phase.get()
            && stall.is_none()
            && world.draw_bool(world.parameters.short_timeout_probability);
        let timeout = world.draw_duration(if is_timeout_short { 100..600 } else { 6000..12_000 });
        match select(pin!(self.execute_request(request, payload, stall)), pin!(world.sleep_for(timeout))).await {
            Either::Left((result, _)) => self.deliver_result(result.map(|reply| (self.id.request_id, reply))),
            Either::Right(((), execution)) => {
                self.deliver_result(Err(build_reset_error()));
                let _ = execution.await;
            }
        }
    }

    /// A stalled commit has old receipts under a new map, and ids that may have expired. A stalled reply gives rewrites
    /// and deletes time to overtake a lookup.
    fn draw_stall(&self, request: &Request) -> Option<Duration> {
        let milliseconds = match request {
            Request::Group { request: GroupRequest::Commit(_), .. } => 0..3000,
            Request::Group { request: GroupRequest::Read { .. }, .. } => 0..1500,
            _ => return None,
        };
        (self.world.is_fault_phase.get() && self.world.draw_bool(self.world.parameters.stall_probability))
            .then(|| self.world.draw_duration(milliseconds))
    }

    /// An outer error resets the connection.
    async fn execute_request(
        &self,
        mut request: Request,
        payload: Bytes,
        mut stall: Option<Duration>,
    ) -> Result<Result<Reply>> {
        let (world, server) = (&self.world, self.instance.server);
        self.transmit_message(self.process.server.map(|sender| (sender, server))).await?;
        if let Request::Group { map_version, request: GroupRequest::Commit(_), .. } = &mut request
            && let Some(duration) = stall.take()
        {
            // A session checks its receipts against its own map, which would hide a leader that does not.
            world.sleep_for(duration).await;
            *map_version = world.get_cluster().placement.get_map().version;
        }
        world.wait_for_instance(self.instance).await?;
        let result = match &self.link {
            Some(link) if !payload.is_empty() => {
                let result = self.handle_announcement(link, request.clone(), payload).await;
                link.ingress.remove_transfer(world, self.id);
                result
            }
            _ => handle_request(world, &self.process, self.instance, request.clone(), payload).await,
        };
        world.observer.borrow_mut().observe_reply(world, &self.process, &request, &result);
        if let Err(error @ Error::Io(_)) = result {
            return Err(error);
        }
        if let Some(duration) = stall {
            world.sleep_for(duration).await;
        }
        if let (Some(link), Ok(Reply { payload, .. })) = (&self.link, &result)
            && !payload.is_empty()
        {
            self.wait_in_read_backlog().await;
            link.egress.wait_for_grant(world, self.id, payload.len()).await?;
            self.check_connection(link)?;
            link.egress.transmit_payload(world, self.id, payload.len()).await;
            link.egress.remove_transfer(world, self.id);
        }
        self.transmit_message(self.process.server.map(|sender| (server, sender))).await?;
        Ok(result)
    }

    async fn wait_in_read_backlog(&self) {
        let world = &self.world;
        if world.is_fault_phase.get() && world.draw_bool(READ_BACKLOG_PROBABILITY) {
            world.count_event("link: read backlog reported");
            // The receiver is gone if the connection has ended.
            let _ = self.backlog_sender.send(world.draw_duration(0..5000));
            world.sleep_for(world.draw_duration(0..1000)).await;
        }
    }

    /// Checks the map version now, and stores `payload` under whichever map the server has when it arrives (P4).
    async fn handle_announcement(&self, link: &Link, request: Request, payload: Bytes) -> Result<Reply> {
        let Request::Fragment { map_version, scope, request } = request else {
            panic!("{request:?} must have no payload");
        };
        let (world, server, is_client) = (&self.world, self.instance.server, self.process.server.is_none());
        admit_request(world, server, map_version)?;
        link.ingress.wait_for_grant(world, self.id, payload.len()).await?;
        world.wait_for_instance(self.instance).await?;
        self.wait_for_sender().await;
        self.check_connection(link)?;
        link.ingress.transmit_payload(world, self.id, payload.len()).await;
        world.wait_for_instance(self.instance).await?;
        let is_map_newer = world.get_placement(server).get_map().version > map_version;
        let reply = handle_fragment_request(world, is_client, self.instance, scope, request, payload).await?;
        if is_map_newer {
            world.count_event("link: fragment stored under a newer map");
        }
        Ok(reply)
    }

    /// Waits until the sender has received its grant and runs. Some clients pause just then.
    async fn wait_for_sender(&self) {
        let (world, process) = (&self.world, &self.process);
        if process.server.is_none() && world.is_fault_phase.get() && world.draw_bool(SENDER_PAUSE_PROBABILITY) {
            let resume_time = world.get_time() + world.draw_duration(0..1500);
            process.resume_time.update(|time| time.max(resume_time));
        }
        let delay = world.get_cluster().draw_delay();
        world.sleep_for(delay).await;
        while process.get_resume_time() > world.get_time() {
            world.count_event("link: sender paused with a grant");
            world.sleep_for(process.get_resume_time() - world.get_time()).await;
        }
    }

    /// Fails, and removes the flow, if the connection has ended.
    fn check_connection(&self, link: &Link) -> Result<()> {
        if !self.sender.is_closed() {
            return Ok(());
        }
        self.world.count_event("link: connection ended with a grant");
        link.remove_flow(&self.world, self.id.flow_id);
        Err(build_reset_error())
    }

    /// `link` is present between two servers. Clients reach every server, also one that is partitioned from its peers.
    async fn transmit_message(&self, link: Option<(ServerId, ServerId)>) -> Result<()> {
        let delay = self.world.get_cluster().draw_delay();
        self.world.sleep_for(delay).await;
        let mut cluster = self.world.get_cluster();
        let is_lost = link.is_some_and(|link| cluster.cut_links.contains(&link)) || cluster.draw_loss();
        if is_lost { Err(build_reset_error()) } else { Ok(()) }
    }

    fn deliver_result(&self, result: Result<(u64, Result<Reply>)>) {
        if self.sender.send(result).is_ok() {
            self.process.record_activity();
        }
    }
}

pub(super) fn build_reset_error() -> Error {
    Error::Io("an injected fault has reset the connection".into())
}
