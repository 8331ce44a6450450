//! A signal that ends a command must lead to the cleanup of its temporary servers or staged data.

use std::io;
use std::task::Poll;

use tokio::signal::unix::{Signal, SignalKind, signal};

const SIGNAL_KINDS: [SignalKind; 3] = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];

/// SIGINT, SIGTERM and SIGHUP. One that arrives between the registration and the wait stays pending.
pub struct TerminationSignals(Vec<Signal>);

impl TerminationSignals {
    pub fn register() -> io::Result<Self> {
        SIGNAL_KINDS.into_iter().map(signal).collect::<io::Result<_>>().map(Self)
    }

    /// Like [`Self::register`], but a signal that the process ignores, as under `nohup`, stays ignored.
    pub fn register_unless_ignored() -> io::Result<Self> {
        SIGNAL_KINDS.into_iter().filter(|&kind| !is_ignored(kind)).map(signal).collect::<io::Result<_>>().map(Self)
    }

    pub async fn wait_for_signal(&mut self) {
        std::future::poll_fn(|context| match self.0.iter_mut().any(|signal| signal.poll_recv(context).is_ready()) {
            true => Poll::Ready(()),
            false => Poll::Pending,
        })
        .await;
    }
}

fn is_ignored(kind: SignalKind) -> bool {
    // SAFETY: zeros are a valid `sigaction`, and a null new action only queries the current one.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(kind.as_raw_value(), std::ptr::null(), &raw mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}
