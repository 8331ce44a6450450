//! Requests to holders, leaders and the pool service.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use epochstore_placement::{GroupLayout, Placement};
use epochstore_protocol::{
    CheckpointChange, Error, FragmentRequest, GroupId, GroupReply, GroupRequest, MapVersion, PoolReply, PoolRequest,
    ReadEpoch, Request, Response, Result, ServerId, ServerInstance, StripeScope, Ticket, UpdateAttempt, draw_random_id,
};
use epochstore_transport::{Payload, PayloadOffer, Reply, ReplyFuture, authorize};
use tokio::time::Instant;

use crate::Session;
use crate::retry::{Retrier, is_ambiguous};
use crate::timeout::ProgressTimer;

/// No reply arrived within the timeout. Unlike an error in a reply, this ends the operation.
pub(crate) struct TimedOut(pub String);

impl From<TimedOut> for Error {
    fn from(timed_out: TimedOut) -> Self {
        Self::Unavailable(timed_out.0)
    }
}

/// An outstanding request on a data connection. The operation that owns it must keep the watchdog ticking.
pub(crate) struct Call {
    pub instance: ServerInstance,
    timer: ProgressTimer,
    is_transfer: bool,
    /// Whether the request is for a holder or leader. Others, such as a sweep, take any time without a sign of life.
    is_reconnect_allowed: bool,
    reply: ReplyFuture,
}

impl Call {
    /// Sends `request` to `server`.
    pub fn start(
        session: &Session,
        placement: &Placement,
        server: ServerId,
        request: &Request,
        payload: Payload,
    ) -> Result<Self> {
        Self::start_with_offer(session, placement, server, request, payload, None)
    }

    /// See [`epochstore_transport::Connector::send_offer`].
    pub fn start_with_offer(
        session: &Session,
        placement: &Placement,
        server: ServerId,
        request: &Request,
        payload: Payload,
        offer: Option<PayloadOffer>,
    ) -> Result<Self> {
        let map = placement.get_map();
        let Some(entry) = map.get_server(server) else {
            session.request_map(MapVersion(0));
            return Err(Error::Unavailable(format!("server {server} is not in map_version={}", map.version)));
        };
        session.shared.watchdog.record_request();
        let connector = session.shared.data_connections.choose_connector(request, &entry.address);
        Ok(Self {
            instance: ServerInstance { server, incarnation: entry.incarnation },
            timer: session.start_timer(),
            is_transfer: matches!(request, Request::Fragment { .. }),
            is_reconnect_allowed: matches!(request, Request::Fragment { .. } | Request::Group { .. }),
            reply: connector.send_offer(&entry.address, request, payload, offer),
        })
    }

    /// Polls for the reply, and starts the failure report or the map refresh that an error calls for.
    pub fn poll_reply(&mut self, session: &Session, context: &mut Context<'_>) -> Poll<Result<Reply>> {
        let reply = ready!(Pin::new(&mut self.reply).poll(context));
        match &reply {
            Ok(_) => session.shared.watchdog.record_progress(),
            Err(Error::Disconnected { .. }) => session.report_unreachable(self.instance, true),
            Err(Error::StaleMap { current }) if *current > session.shared.maps.get_version() => {
                session.handle_stale_map(self.instance.server, *current);
            }
            Err(Error::GroupNotReady { .. } | Error::Unavailable(_) | Error::Io(_)) => {
                session.request_map(MapVersion(0));
            }
            Err(_) => {}
        }
        Poll::Ready(reply)
    }

    /// Fails if the server has been silent, or no server has served a request, for the timeout. Otherwise this request
    /// is in a queue that advances.
    pub fn check_timeout(&self, session: &Session) -> Result<(), TimedOut> {
        let (timeout, now, server) = (session.shared.options.timeout, session.get_times(), self.instance.server);
        let wait_duration = self.timer.get_wait_duration(now);
        if !self.is_transfer {
            session.shared.watchdog.map_check.record_wait(wait_duration);
        }
        let reconnect_timeout = self.timer.get_reconnect_timeout(now);
        if wait_duration < reconnect_timeout.min(timeout) {
            return Ok(());
        }
        let placement = session.get_placement();
        if let Some(entry) = placement.get_map().get_server(server).filter(|_| self.is_reconnect_allowed) {
            session.shared.data_connections.request_replacements(&entry.address, reconnect_timeout);
        }
        // A server can hold one request indefinitely while it answers others, for example if the group has lost its backups.
        let silence = if self.is_transfer { session.get_unresponsive_time(&placement, server) } else { Duration::MAX };
        if self.timer.is_expired(now, silence) {
            let server = describe_server(&placement, server);
            return Err(TimedOut(format!("{server} did not answer within timeout={timeout:?}")));
        }
        Ok(())
    }

    /// Returns the reply, or `None` on the next watchdog tick or new map.
    async fn wait_for_reply_or_event(&mut self, session: &Session) -> Option<Result<Reply>> {
        tokio::select! {
            biased;
            reply = std::future::poll_fn(|context| self.poll_reply(session, context)) => Some(reply),
            () = session.shared.events.notified() => None,
        }
    }

    async fn wait_for_reply(&mut self, session: &Session) -> Result<Result<Reply>, TimedOut> {
        loop {
            match self.wait_for_reply_or_event(session).await {
                Some(reply) => return Ok(reply),
                None => self.check_timeout(session)?,
            }
        }
    }
}

impl Session {
    /// Sends a request to the pool service, through any server.
    pub async fn call_pool(&self, request: PoolRequest) -> Result<PoolReply> {
        let is_update = is_update(&request);
        let needs_ticket = needs_ticket(&request);
        let mut request = match is_update {
            true => Request::PoolUpdate(request, UpdateAttempt { call: draw_random_id()?, index: 0, ticket: None }),
            false => Request::Pool(request),
        };
        let mut retrier = Retrier::new(self, "a pool service request");
        retrier.is_forwarded = true;
        let mut may_be_applied = false;
        let mut failed_contact = None;
        let error = loop {
            let map_version = self.shared.maps.get_version();
            let contact = self.shared.maps.choose_contact(failed_contact.as_deref());
            let mut is_sent = false;
            let reply = match &contact {
                Some(address) => {
                    let send_request = async {
                        if needs_ticket && let Request::PoolUpdate(_, attempt) = &mut request {
                            match self.draw_update_ticket(address).await? {
                                Ok(ticket) => attempt.ticket = Some(ticket),
                                Err(error) => return Ok(Err(error)),
                            }
                        }
                        is_sent = true;
                        self.call_contact(address, &request).await
                    };
                    retrier.run_attempt(send_request).await
                }
                None => Ok(Err(Error::Unavailable(format!("map_version={map_version} has no reachable server")))),
            };
            if is_update
                && matches!(reply, Ok(Ok(_) | Err(Error::NoSpace(_) | Error::AlreadyExists(_) | Error::NotFound(_))))
            {
                *self.shared.watchdog.pool_verdict_time.lock() = self.get_active_time();
            }
            let error = match reply {
                Ok(Ok(Reply { response: Response::Pool(reply), .. })) => return Ok(reply),
                Ok(Ok(reply)) => return Err(make_unexpected_reply_error("a pool service request", &reply.response)),
                // Aggregation frees no space in the catalog, so a retry would only delay the error.
                Ok(Err(error @ Error::NoSpace(_))) if is_update => return Err(error),
                Ok(Err(error)) => error,
                Err(timed_out) => {
                    may_be_applied |= is_sent;
                    break timed_out.into();
                }
            };
            may_be_applied |= is_sent && is_ambiguous(&error);
            if matches!(error, Error::Disconnected { .. }) && !self.shared.maps.is_following_server() {
                // All servers of the cached map may have been removed, and only a fetch tries the seeds.
                self.request_map(MapVersion(0));
            }
            // A contact that is cut off from the pool service takes seconds to fail, so it gets no second attempt.
            failed_contact = contact;
            if let Request::PoolUpdate(_, attempt) = &mut request {
                attempt.index = attempt.index.saturating_add(1);
            }
            if let Err(error) = retrier.back_off(map_version, error).await {
                break error;
            }
        };
        if is_update && may_be_applied {
            // No server passes on a request that the credential's role does not permit.
            authorize(&self.get_credential().claims, &request)?;
            return Err(error.mark_possibly_applied());
        }
        Err(error)
    }

    /// Sends a request to a group's leader. Commits go through [`Session::write`] instead.
    pub async fn call_group(&self, group: GroupId, request: GroupRequest) -> Result<GroupReply> {
        if matches!(request, GroupRequest::Commit(_)) {
            return Err(Error::InvalidArgument("call_group cannot retry a commit safely; use write".into()));
        }
        match (&request, self.shared.options.hedge_delay) {
            (GroupRequest::Read { epoch: ReadEpoch::Issued(_) | ReadEpoch::Unverified(_), .. }, Some(hedge_delay)) => {
                self.hedge_lookup(group, request, hedge_delay).await
            }
            _ => self.retry_at_leader(group, request).await,
        }
    }

    pub(crate) async fn retry_at_leader(&self, group: GroupId, request: GroupRequest) -> Result<GroupReply> {
        let mut request = Request::Group { map_version: MapVersion(0), group, request };
        let mut retrier = Retrier::new(self, "a request to a group's leader");
        loop {
            let placement = self.get_placement();
            match retrier.run_attempt(self.call_leader(&placement, &mut request)).await? {
                Ok(reply) => return Ok(reply),
                Err(error) => retrier.back_off(placement.get_map().version, error).await?,
            }
        }
    }

    /// Returns once the commits that are queued for the leader of `group` have left this process. If they cannot, it never
    /// returns, so the caller must also wait for their results.
    pub async fn wait_until_sent(&self, group: GroupId) {
        let placement = self.get_placement();
        match find_leader(&placement, group).ok().and_then(|leader| placement.get_map().get_server(leader)) {
            Some(entry) => self.shared.data_connections.wait_until_sent(&entry.address).await,
            None => std::future::pending().await,
        }
    }

    /// Sends `request` once. A failed connection gives `Disconnected`, and a timeout gives `Unavailable`.
    /// `Request::Scrub` has no timeout: it ends when the server answers or the pool marks it down.
    pub async fn call_server(&self, server: ServerId, request: Request) -> Result<Response> {
        let _activity = self.begin_activity();
        let mut call = Call::start(self, &self.get_placement(), server, &request, Payload::new())?;
        let reply = match request {
            Request::Scrub => std::future::poll_fn(|context| call.poll_reply(self, context)).await,
            _ => call.wait_for_reply(self).await?,
        };
        Ok(reply?.response)
    }

    /// Sends a request to a holder, even one that is marked down, and repeats it only if the map was stale.
    pub async fn call_holder(
        &self,
        server: ServerId,
        scope: StripeScope,
        request: FragmentRequest,
        payload: Payload,
    ) -> Result<Reply> {
        let mut request = Request::Fragment { map_version: MapVersion(0), scope, request };
        let mut retrier = Retrier::new(self, "a request to a holder");
        loop {
            let placement = self.get_placement();
            set_map_version(&mut request, &placement);
            let mut call = Call::start(self, &placement, server, &request, payload.clone())?;
            match retrier.run_attempt(call.wait_for_reply(self)).await? {
                Err(error @ Error::StaleMap { .. }) => retrier.back_off(placement.get_map().version, error).await?,
                reply => return reply,
            }
        }
    }

    /// Sends a `Request::Group` once, under `placement`. The attempt is abandoned if a new map names another leader.
    pub(crate) async fn call_leader(
        &self,
        placement: &Placement,
        request: &mut Request,
    ) -> Result<Result<GroupReply>, TimedOut> {
        set_map_version(request, placement);
        let &mut Request::Group { group, .. } = request else { unreachable!("leaders receive only Request::Group") };
        let call = find_leader(placement, group)
            .and_then(|leader| Call::start(self, placement, leader, request, Payload::new()));
        let mut call = match call {
            Ok(call) => call,
            Err(error) => {
                self.request_map(MapVersion(0));
                return Ok(Err(error));
            }
        };
        let start_time = Instant::now();
        let reply = loop {
            if let Some(reply) = call.wait_for_reply_or_event(self).await {
                break reply;
            }
            if find_leader(&self.get_placement(), group) != Ok(call.instance.server) {
                break Err(Error::Unavailable(format!("the leader of group {group} changed before it answered")));
            }
            call.check_timeout(self)?;
        };
        self.shared.waits.record_wait(call.instance.server, start_time);
        let record_reply = |reason| {
            let timeout = self.shared.options.timeout;
            self.shared.watchdog.update_pool_start(|start, now| start.record_group_reply(now, timeout, group, reason));
        };
        match &reply {
            Ok(_) => record_reply(None),
            Err(Error::GroupNotReady { reason, .. }) => record_reply(Some(reason)),
            Err(_) => {}
        }
        Ok(reply.and_then(|reply| match reply.response {
            Response::Group(reply) => {
                if let GroupReply::Epoch(epoch) | GroupReply::Read { epoch, .. } = &reply {
                    self.observe_epoch(*epoch);
                }
                Ok(reply)
            }
            response => Err(make_unexpected_reply_error("a group request", &response)),
        }))
    }

    /// Returns for how long `server` has not answered any outstanding request.
    pub(crate) fn get_unresponsive_time(&self, placement: &Placement, server: ServerId) -> Duration {
        let entry = placement.get_map().get_server(server);
        entry.and_then(|entry| self.shared.data_connections.get_unresponsive_time(&entry.address)).unwrap_or_default()
    }

    /// Returns the time since the last byte from `server`, or `None` if none has arrived on its present connections.
    pub fn get_receive_age(&self, placement: &Placement, server: ServerId) -> Option<Duration> {
        self.shared.data_connections.get_receive_age(&placement.get_map().get_server(server)?.address)
    }

    async fn draw_update_ticket(&self, address: &str) -> Result<Result<Ticket>, TimedOut> {
        let reply = self.call_contact(address, &Request::Pool(PoolRequest::DrawTicket)).await?;
        Ok(reply.and_then(|reply| match reply.response {
            Response::Pool(PoolReply::Ticket(ticket)) => Ok(ticket),
            response => Err(make_unexpected_reply_error("a request for a ticket", &response)),
        }))
    }
}

/// Returns the layout of `group`. The error is transient if there is no map yet.
pub(crate) fn find_layout(placement: &Placement, group: GroupId) -> Result<&GroupLayout> {
    placement.find_layout(group).ok_or_else(|| match placement.get_map().parameters.group_count {
        0 => Error::GroupNotReady { group, reason: "this server has no pool map yet".into() },
        group_count => Error::InvalidArgument(format!("group {group} is not below group_count={group_count}")),
    })
}

pub(crate) fn find_leader(placement: &Placement, group: GroupId) -> Result<ServerId> {
    let leader = find_layout(placement, group)?.get_leader();
    leader.ok_or_else(|| Error::GroupNotReady { group, reason: "no server is up".into() })
}

/// Names a server in an error message.
pub(crate) fn describe_server(placement: &Placement, server: ServerId) -> String {
    match placement.get_map().get_server(server) {
        Some(entry) => format!("server {server} ({})", entry.address),
        None => format!("server {server}"),
    }
}

pub(crate) fn make_unexpected_reply_error(request_name: &str, reply: &impl std::fmt::Debug) -> Error {
    Error::Malformed(format!("unexpected reply to {request_name}: {:.200}", format!("{reply:?}")))
}

fn set_map_version(request: &mut Request, placement: &Placement) {
    if let Request::Group { map_version, .. } | Request::Fragment { map_version, .. } = request {
        *map_version = placement.get_map().version;
    }
}

/// Returns whether a late `request` could undo a later one. Other updates are monotonic, expire, or have a condition.
fn needs_ticket(request: &PoolRequest) -> bool {
    match request {
        PoolRequest::ChangeCheckpoint { change, .. } => !matches!(change, CheckpointChange::ApplyRetention { .. }),
        PoolRequest::Drain(_)
        | PoolRequest::Exclude(_)
        | PoolRequest::Reintegrate(_)
        | PoolRequest::SetWeight(..)
        | PoolRequest::BeginMaintenance(..)
        | PoolRequest::EndMaintenance(_)
        | PoolRequest::CreateContainer { .. }
        | PoolRequest::DeleteContainer(_)
        | PoolRequest::RenameContainer(..)
        | PoolRequest::SetQuota { .. }
        | PoolRequest::SetCompression { .. }
        | PoolRequest::RecordSnapshot { .. }
        | PoolRequest::RenewSnapshot { .. }
        | PoolRequest::DeleteSnapshot { .. } => true,
        _ => false,
    }
}

fn is_update(request: &PoolRequest) -> bool {
    !matches!(
        request,
        PoolRequest::GetServiceStatus
            | PoolRequest::ReportUnreachable { .. }
            | PoolRequest::OpenContainer(_)
            | PoolRequest::GetContainer(_)
            | PoolRequest::ListContainers
            | PoolRequest::ListCredentials
            | PoolRequest::GetTimes
            | PoolRequest::DrawTicket
            | PoolRequest::DrawClientIndexes(_)
            | PoolRequest::BeginSnapshot { .. }
            | PoolRequest::GetConfigurations(_)
    )
}
