//! Reads, `Close` and `GetLastEpoch`.
//!
//! The state at a closed epoch never changes, so a read at one needs no message, and even a deposed leader answers it
//! correctly. Only the question of which epoch is the last needs a confirmation of leadership. A committed entry is
//! such a confirmation too, so no request pays for both.

use std::time::Duration;

use epochstore_protocol::{ContainerId, Epoch, Error, GroupReply, Query, ReadEpoch, Result};

use super::{Leader, Waiter};
use crate::context::Context;
use crate::entry::Entry;
use crate::fault::InjectedFault;

/// How far beyond the pool time an epoch from an application is closed without proof that a server issued it.
const UNVERIFIED_EPOCH_LEAD_MAX: Duration = Duration::from_secs(1);

pub(super) struct Read {
    pub token: u64,
    pub epoch: Epoch,
    pub container: ContainerId,
    pub query: Query,
}

impl Leader {
    pub(super) fn handle_close(&mut self, token: u64, epoch: Epoch, context: &mut Context) -> Result<()> {
        self.check_issued_epoch(epoch, context)?;
        self.replica.state.check_epoch_not_lost(epoch)?;
        let waiter = Waiter::LastEpoch { token, minimum: epoch };
        if self.is_closed(epoch, context) {
            self.log.request_confirmation(waiter, context.now.monotonic);
        } else {
            self.append_entry(Entry::Close(epoch), waiter, context);
        }
        Ok(())
    }

    pub(super) fn handle_read(
        &mut self,
        token: u64,
        container: ContainerId,
        read_epoch: ReadEpoch,
        query: Query,
        context: &mut Context,
    ) -> Result<()> {
        let last_epoch = self.replica.state.last_epoch;
        let (ReadEpoch::Latest { minimum: epoch } | ReadEpoch::Issued(epoch) | ReadEpoch::Unverified(epoch)) =
            read_epoch;
        let unverified_limit =
            Epoch::from_unix_time(context.get_pool_time() + UNVERIFIED_EPOCH_LEAD_MAX).max(last_epoch);
        if matches!(read_epoch, ReadEpoch::Unverified(_)) && epoch > unverified_limit {
            return Err(Error::EpochInFuture { epoch, last_epoch });
        }
        self.check_issued_epoch(epoch, context)?;
        let read = Box::new(Read { token, epoch, container, query });
        match (matches!(read_epoch, ReadEpoch::Latest { .. }), self.is_closed(epoch, context)) {
            (true, true) => self.log.request_confirmation(Waiter::LatestRead(read), context.now.monotonic),
            (true, false) => self.append_entry(Entry::Close(epoch), Waiter::LatestRead(read), context),
            (false, true) => self.evaluate_read(read, context),
            (false, false) => self.append_entry(Entry::Close(epoch), Waiter::Read(read), context),
        }
        Ok(())
    }

    fn is_closed(&self, epoch: Epoch, context: &Context) -> bool {
        epoch <= self.replica.state.last_epoch || context.options.has_fault(InjectedFault::SkipClose)
    }

    /// Continues a latest read once every overlapping commit that was decided before its arrival is applied.
    pub(super) fn evaluate_latest_read(&mut self, mut read: Box<Read>, context: &mut Context) {
        read.epoch = read.epoch.max(self.replica.state.last_epoch);
        self.evaluate_read(read, context);
    }

    /// Continues a read whose epoch is closed.
    pub(super) fn evaluate_read(&mut self, read: Box<Read>, context: &mut Context) {
        let intents = self.replica.state.index.find_overlapping_intents(read.container, &read.query, read.epoch);
        self.await_intents(read, intents, context);
    }

    /// Answers a read that no intent can affect.
    pub(super) fn answer_read(&self, read: &Read, context: &mut Context) {
        let Read { token, epoch, container, ref query } = *read;
        let state = &self.replica.state;
        let result = self.check_container(container, context).and_then(|()| state.check_epoch_not_lost(epoch));
        let result = result.and_then(|()| state.index.run_query(container, query, epoch));
        context.send_reply(token, result.map(|result| GroupReply::Read { epoch, result }));
    }
}
