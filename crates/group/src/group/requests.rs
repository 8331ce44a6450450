//! Admission of requests: answer them as a backup, pass them to the leader, hold them while it activates, or refuse them.

use std::time::Duration;

use epochstore_protocol::{Error, GroupReply, GroupRequest, ReadEpoch};

use super::{Group, REPLICA_COUNT_MIN, Role};
use crate::activation::format_servers;
use crate::context::Context;
use crate::message::TransactionEnvelope;
use crate::{Action, MaintenanceCommand};

/// How long an input waits for an activation or a map. A healthy failover takes a small fraction of this.
const HOLD_TIMEOUT: Duration = Duration::from_secs(2);
/// Upper bound of a group's held inputs.
const HELD_INPUT_COUNT_MAX: usize = 8192;

/// An input that only a serving leader can process.
pub(super) enum Input {
    Request { token: u64, request: GroupRequest },
    Transaction(TransactionEnvelope),
}

pub(super) struct HeldInput {
    pub deadline: Duration,
    input: Input,
}

impl Group {
    pub fn handle_request(&mut self, token: u64, request: GroupRequest, context: &mut Context) {
        if let GroupRequest::Read {
            container,
            epoch: ReadEpoch::Issued(epoch) | ReadEpoch::Unverified(epoch),
            ref query,
        } = request
            && matches!(self.role, Role::Passive)
            && let Some(replica) = self.replicas.get(&self.minimum_open)
            && let Some(result) = replica.try_run_query(container, query, epoch, context)
        {
            context.count_rare_event("read answered by a backup");
            return context.send_reply(token, Ok(GroupReply::Read { epoch, result }));
        }
        self.submit_input(Input::Request { token, request }, context);
    }

    pub fn handle_maintenance(&mut self, token: u64, command: MaintenanceCommand, context: &mut Context) {
        if let Role::Serving(leader) = &mut self.role {
            return leader.handle_maintenance(token, command, context);
        }
        let result = Err(Error::GroupNotReady { group: self.id, reason: self.describe_wait(context) });
        context.actions.push_back(Action::MaintenanceReply { token, result });
    }

    pub(super) fn submit_input(&mut self, input: Input, context: &mut Context) {
        self.route_input(HeldInput { deadline: context.now.monotonic + HOLD_TIMEOUT, input }, context);
    }

    /// Routes the held inputs again, after a change of the role or the map.
    pub(super) fn release_held_inputs(&mut self, context: &mut Context) {
        for held in std::mem::take(&mut self.held_inputs) {
            self.route_input(held, context);
        }
    }

    pub(super) fn expire_held_inputs(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        while let Some(held) = self.held_inputs.pop_front_if(|held| held.deadline <= now) {
            self.refuse_input(&held.input, context);
        }
    }

    fn route_input(&mut self, held: HeldInput, context: &mut Context) {
        let map_version = context.get_map_version();
        // The receipts in a newer sender's `Prepare` can name members that this host does not know yet.
        let is_sender_newer = match &held.input {
            Input::Transaction(envelope) => {
                context.require_map(envelope.map_version);
                envelope.map_version > map_version
            }
            Input::Request { .. } => false,
        };
        let may_serve_soon = match &mut self.role {
            _ if is_sender_newer => true,
            Role::Serving(leader) if leader.is_ready() => {
                return match held.input {
                    Input::Request { token, request } => leader.handle_request(token, request, context),
                    Input::Transaction(envelope) => leader.handle_transaction(envelope, context),
                };
            }
            Role::Activating(_) | Role::Serving(_) => true,
            Role::Passive => self.known_map_version > map_version,
        };
        if may_serve_soon && self.held_inputs.len() < HELD_INPUT_COUNT_MAX {
            self.held_inputs.push_back(held);
        } else {
            self.refuse_input(&held.input, context);
        }
    }

    /// A transaction message needs no answer, because its sender repeats it.
    fn refuse_input(&self, input: &Input, context: &mut Context) {
        if let Input::Request { token, .. } = input {
            context.send_not_ready(*token, self.id, self.describe_wait(context));
        }
    }

    fn describe_wait(&self, context: &Context) -> String {
        let (server, map_version) = (context.options.instance.server, context.get_map_version());
        let replicas = context.list_replicas(self.id);
        match &self.role {
            Role::Activating(activation) => activation.describe_wait(),
            Role::Serving(leader) if !leader.is_ready() => "waiting for its replicas to log their restart".to_owned(),
            _ if self.known_map_version > map_version => {
                format!("server {server} is waiting for map_version={}", self.known_map_version)
            }
            _ if replicas.len() < REPLICA_COUNT_MIN => format!(
                "it needs {REPLICA_COUNT_MIN} servers, but only servers [{}] are up",
                format_servers(replicas.iter().map(|replica| replica.server))
            ),
            _ => format!("server {} leads it under map_version={map_version}, not server {server}", replicas[0].server),
        }
    }
}
