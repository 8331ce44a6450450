//! The servers of a temporary pool are detached, so a signal that ends the command must lead to their cleanup.

use std::io;

use tokio::signal::unix::{Signal, SignalKind, signal};

/// SIGINT, SIGTERM and SIGHUP. One that arrives between the registration and the wait stays pending.
pub struct TerminationSignals([Signal; 3]);

impl TerminationSignals {
    pub fn register() -> io::Result<Self> {
        Ok(Self([signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?, signal(SignalKind::hangup())?]))
    }

    pub async fn wait_for_signal(&mut self) {
        futures::future::select_all(self.0.iter_mut().map(|signal| Box::pin(signal.recv()))).await;
    }
}
