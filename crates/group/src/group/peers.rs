//! Dispatch of peer messages, and the passive side of replication and failover.

use bytes::Bytes;
use epochstore_protocol::{
    ConfigurationId, Epoch, GroupConfiguration, MapVersion, ReplicaKey, Result, ServerId, ServerInstance,
};

use super::requests::Input;
use super::{Group, Role, get_successor};
use crate::activation::find_log;
use crate::context::Context;
use crate::entry::LogPosition;
use crate::message::{ALL_BYTES_RECEIVED, LinkRequest, PeerMessage};
use crate::replica::Replica;
use crate::transfer::{ImageBuffer, ImageChunk, TransferStep};

impl Group {
    /// Processes `message`. `trailer` has the bytes after it, which are the record of an `Append`.
    pub fn handle_message(
        &mut self,
        sender: ServerInstance,
        message: PeerMessage,
        trailer: Bytes,
        context: &mut Context,
    ) -> Result<()> {
        match (message, &mut self.role) {
            (PeerMessage::Append { configuration, committed_epoch, has_witness }, _) => {
                // Only a serving leader appends. `Recorded` may have been lost, and `pool recover` relies on the backups.
                if self.recorded.as_ref().is_none_or(|recorded| recorded.id < configuration)
                    && let Some(replica) = self.replicas.get(&configuration)
                {
                    self.handle_recorded(replica.configuration.clone(), context);
                }
                if let Some(replica) = self.get_backup_replica(sender, configuration, context) {
                    replica.record_committed_epoch(Epoch(u64::from_le_bytes(committed_epoch)));
                    if !has_witness {
                        replica.forget_origins();
                    }
                    replica
                        .handle_append(trailer, context)
                        .inspect_err(|_| self.discard_replica(sender, configuration, context))?;
                }
            }
            (PeerMessage::Probe { configuration, round, committed_position }, _) => {
                if let Some(replica) = self.get_backup_replica(sender, configuration, context) {
                    replica.handle_probe(round, committed_position, context);
                }
            }
            (PeerMessage::Transaction(envelope), _) => self.submit_input(Input::Transaction(envelope), context),
            (PeerMessage::Sealed { minimum_open, map_version }, _) => {
                self.handle_seal(minimum_open, map_version, context);
                if let Some(leader) = self.get_leader() {
                    context.send_message(sender.server, self.id, &leader.create_recorded_message());
                }
            }
            (PeerMessage::Seal { configuration, map_version }, _) => {
                self.handle_seal(get_successor(configuration), map_version, context);
                self.send_seal_reply(sender.server, configuration, context);
            }
            (PeerMessage::Fetch { configuration, offset }, _) => {
                self.handle_fetch(sender.server, configuration, offset, context);
            }
            (PeerMessage::Install { configuration, chunk }, _) => {
                self.handle_install(sender, &configuration, &chunk, context)?;
            }
            (PeerMessage::Recorded { configuration, first_retained }, _) => {
                if let Some(replica) =
                    self.replicas.get_mut(&configuration.id).filter(|_| first_retained == configuration.id)
                {
                    replica.forget_origins();
                }
                self.first_retained = self.first_retained.max(first_retained);
                self.handle_recorded(configuration, context);
                self.remove_obsolete_replicas(context);
            }
            (PeerMessage::Abandoned(configuration), _) => {
                // The seal keeps a delayed install from creating the replica again.
                self.handle_seal(get_successor(configuration), configuration.map_version, context);
                self.remove_abandoned_replica(configuration, context);
            }
            (PeerMessage::Acknowledge { configuration, progress }, Role::Serving(leader))
                if configuration == self.minimum_open =>
            {
                leader.handle_acknowledgment(sender, progress, context);
            }
            (PeerMessage::SealReply { configuration, end }, Role::Activating(activation)) => {
                activation.handle_seal_reply(sender, configuration, end, &mut self.replicas, context);
            }
            (PeerMessage::FetchReply { configuration, chunk }, Role::Activating(activation)) => {
                activation.handle_fetch_reply(sender, configuration, &chunk, &mut self.replicas, context)?;
            }
            (PeerMessage::InstallReply { configuration, received_bytes, is_durable }, Role::Activating(activation))
                if configuration == self.minimum_open =>
            {
                activation.handle_install_progress(sender, received_bytes, is_durable, context);
            }
            (PeerMessage::Compare { configuration, predecessor, position, is_restart }, _) => {
                self.handle_compare(sender, configuration, predecessor, position, is_restart, context);
            }
            (PeerMessage::CompareReply { configuration, tail }, Role::Activating(activation))
                if configuration == self.minimum_open =>
            {
                let predecessor = activation.get_predecessor_id();
                activation.handle_compare_reply(sender, tail, &mut self.replicas, context).inspect_err(|_| {
                    self.discard_replica(context.options.instance, predecessor, context);
                })?;
            }
            (PeerMessage::Link(request), _) => {
                let predecessor = request.predecessor;
                self.handle_link(sender, request, context)
                    .inspect_err(|_| self.discard_replica(sender, predecessor, context))?;
            }
            (PeerMessage::Backfill { configuration, chunk }, _) => {
                if let Some(replica) = self.get_backup_replica(sender, configuration, context) {
                    let received_bytes = replica
                        .handle_backfill(&chunk, context)
                        .inspect_err(|_| self.discard_replica(sender, configuration, context))?;
                    let reply = PeerMessage::BackfillReply { configuration, received_bytes };
                    context.send_message(sender.server, self.id, &reply);
                    self.remove_obsolete_replicas(context);
                }
            }
            (PeerMessage::BackfillReply { configuration, received_bytes }, Role::Serving(leader))
                if configuration == self.minimum_open =>
            {
                leader.handle_backfill_reply(sender, received_bytes, context);
            }
            // A reply to a role that has ended.
            _ => {}
        }
        Ok(())
    }

    /// Returns the open replica that `sender` leads, or tells `sender` that its configuration is sealed.
    fn get_backup_replica(
        &mut self,
        sender: ServerInstance,
        configuration: ConfigurationId,
        context: &mut Context,
    ) -> Option<&mut Replica> {
        if configuration < self.minimum_open {
            self.send_sealed(sender.server, context);
            return None;
        }
        // Without the replica, this process is a successor of the instance that `sender` means. Its silence gets it
        // reported, and the next map ends the configuration.
        self.replicas.get_mut(&configuration).filter(|replica| replica.get_leader() == Some(sender))
    }

    /// Treats a replica whose record was malformed as empty, and makes `leader` install a new configuration.
    fn discard_replica(&mut self, leader: ServerInstance, configuration: ConfigurationId, context: &mut Context) {
        let discarded = self.replicas.remove(&configuration);
        self.undecodable_replicas.extend(discarded.map(|replica| replica.get_stored_key().configuration));
        self.refuse_open_configuration(leader, context);
    }

    /// Makes `leader`, which may be this host, start another attempt.
    fn refuse_open_configuration(&mut self, leader: ServerInstance, context: &mut Context) {
        self.seal_below(get_successor(self.minimum_open), context);
        self.send_sealed(leader.server, context);
        self.update_role(context);
    }

    fn handle_compare(
        &mut self,
        sender: ServerInstance,
        configuration: ConfigurationId,
        predecessor: ConfigurationId,
        position: LogPosition,
        is_restart: bool,
        context: &mut Context,
    ) {
        self.handle_seal(configuration, configuration.map_version, context);
        if configuration < self.minimum_open {
            return self.send_sealed(sender.server, context);
        }
        let replica = self.replicas.get(&predecessor).filter(|replica| replica.is_linkable(is_restart));
        let tail = replica.and_then(|replica| replica.get_tail(position));
        context.send_message(sender.server, self.id, &PeerMessage::CompareReply { configuration, tail });
    }

    /// After an error the replica of `predecessor` must be discarded.
    fn handle_link(
        &mut self,
        sender: ServerInstance,
        LinkRequest { configuration, predecessor, tail, has_witness, restarted_state }: LinkRequest,
        context: &mut Context,
    ) -> Result<()> {
        let (id, is_restart) = (configuration.id, restarted_state.is_some());
        if predecessor >= id || !self.admit_configuration(sender, &configuration, context) {
            return Ok(());
        }
        if id == self.minimum_open && !self.replicas.contains_key(&id) {
            if let Some(replica) = self.replicas.get_mut(&predecessor).filter(|replica| replica.is_linkable(is_restart))
            {
                replica.extend_log(tail.records, context)?;
                if is_restart {
                    replica.apply_records(tail.end, &context.options)?;
                }
            }
            let is_equal = |replica: &Replica| {
                replica.is_linkable(is_restart)
                    && replica.get_end() == tail.end
                    && restarted_state.is_none_or(|expected| expected == replica.state.compute_fingerprint())
            };
            let Some((_, mut replica)) =
                self.replicas.extract_if(predecessor..=predecessor, |_, replica| is_equal(replica)).next()
            else {
                self.refuse_open_configuration(sender, context);
                return Ok(());
            };
            replica.link_configuration(configuration, has_witness, is_restart, context);
            self.replicas.insert(id, replica);
            self.update_role(context);
        }
        if id < self.minimum_open {
            self.send_sealed(sender.server, context);
        } else {
            self.send_install_reply(id, context);
        }
        Ok(())
    }

    /// Returns whether `sender` leads `configuration` and this process is a backup of it. If so, seals all below it.
    fn admit_configuration(
        &mut self,
        sender: ServerInstance,
        configuration: &GroupConfiguration,
        context: &mut Context,
    ) -> bool {
        let is_backup = (configuration.replicas.split_first())
            .is_some_and(|(leader, backups)| *leader == sender && backups.contains(&context.options.instance));
        if is_backup {
            self.handle_seal(configuration.id, configuration.id.map_version, context);
        }
        is_backup
    }

    fn handle_seal(&mut self, minimum_open: ConfigurationId, map_version: MapVersion, context: &mut Context) {
        if minimum_open > self.minimum_open {
            self.observe_map_version(map_version, context);
            self.seal_below(minimum_open, context);
            self.update_role(context);
        }
    }

    pub(super) fn send_sealed(&self, server: ServerId, context: &mut Context) {
        let map_version = self.known_map_version.max(context.get_map_version());
        context.send_message(server, self.id, &PeerMessage::Sealed { minimum_open: self.minimum_open, map_version });
    }

    fn send_seal_reply(&mut self, server: ServerId, configuration: ConfigurationId, context: &mut Context) {
        let end = find_log(&mut self.replicas, configuration).map(|replica| replica.get_log_end());
        context.send_message(server, self.id, &PeerMessage::SealReply { configuration, end });
    }

    fn handle_fetch(&mut self, server: ServerId, configuration: ConfigurationId, offset: u64, context: &mut Context) {
        if configuration >= self.minimum_open {
            return;
        }
        let Some(replica) = find_log(&mut self.replicas, configuration) else {
            return self.send_seal_reply(server, configuration, context);
        };
        let chunk =
            ImageChunk::new(replica.get_sealed_image(configuration), offset, context.options.transfer_chunk_bytes);
        context.send_message(server, self.id, &PeerMessage::FetchReply { configuration, chunk });
    }

    fn handle_install(
        &mut self,
        sender: ServerInstance,
        configuration: &GroupConfiguration,
        chunk: &ImageChunk,
        context: &mut Context,
    ) -> Result<()> {
        let id = configuration.id;
        if !self.admit_configuration(sender, configuration, context) {
            return Ok(());
        }
        if id == self.minimum_open && !self.replicas.contains_key(&id) {
            let buffer = self.incoming_image.get_or_insert_with(ImageBuffer::default);
            if let TransferStep::Complete(image) = buffer.add_chunk(chunk) {
                self.incoming_image = None;
                let key = ReplicaKey { group: self.id, configuration: id };
                let mut replica = Replica::decode_image(key, image.clone(), &context.options)?;
                replica.write_image(image, replica.get_end(), context);
                self.replicas.insert(id, replica);
                self.update_role(context);
            }
        }
        match &self.incoming_image {
            _ if id < self.minimum_open => self.send_sealed(sender.server, context),
            Some(buffer) => {
                let received_bytes = buffer.get_received_bytes();
                let reply = PeerMessage::InstallReply { configuration: id, received_bytes, is_durable: false };
                context.send_message(sender.server, self.id, &reply);
            }
            None => self.send_install_reply(id, context),
        }
        Ok(())
    }

    /// Tells the leader that the whole image has arrived, and whether it is durable.
    pub(super) fn send_install_reply(&self, configuration: ConfigurationId, context: &mut Context) {
        let Some(replica) = self.replicas.get(&configuration) else { return };
        let Some(leader) = replica.get_leader() else { return };
        let is_durable = replica.durable_position.is_some();
        let reply = PeerMessage::InstallReply { configuration, received_bytes: ALL_BYTES_RECEIVED, is_durable };
        context.send_message(leader.server, self.id, &reply);
    }
}
