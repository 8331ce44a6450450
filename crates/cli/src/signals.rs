//! A signal that ends a command must lead to the cleanup of its temporary servers or staged data.

use std::io;
use std::task::Poll;

use tokio::signal::unix::{Signal, SignalKind, signal};

const SIGNAL_KINDS: [SignalKind; 3] = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
/// The signals whose default action dumps core.
const CORE_SIGNALS: [libc::c_int; 10] = [
    libc::SIGABRT,
    libc::SIGBUS,
    libc::SIGFPE,
    libc::SIGILL,
    libc::SIGQUIT,
    libc::SIGSEGV,
    libc::SIGSYS,
    libc::SIGTRAP,
    libc::SIGXCPU,
    libc::SIGXFSZ,
];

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

/// Makes each of [`CORE_SIGNALS`] that is not ignored terminate the process without a core dump.
pub fn disable_core_dumps() -> io::Result<()> {
    // Clearing the dumpable flag earlier would deny a user other than root the process's files in `/proc`.
    extern "C" fn handle_signal(number: libc::c_int) {
        // SAFETY: both calls are async-signal-safe and take no pointer. `SA_RESETHAND` has restored the default action.
        unsafe {
            libc::prctl(libc::PR_SET_DUMPABLE, 0_usize);
            libc::raise(number);
        }
    }
    for number in CORE_SIGNALS.into_iter().filter(|&number| !is_ignored(SignalKind::from_raw(number))) {
        // SAFETY: zeros are a valid `sigaction`, and `handle_signal` is async-signal-safe.
        let result = unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            action.sa_sigaction = handle_signal as *const () as libc::sighandler_t;
            action.sa_flags = libc::SA_RESETHAND | libc::SA_ONSTACK;
            libc::sigaction(number, &raw const action, std::ptr::null_mut())
        };
        if result != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

fn is_ignored(kind: SignalKind) -> bool {
    // SAFETY: zeros are a valid `sigaction`, and a null new action only queries the current one.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(kind.as_raw_value(), std::ptr::null(), &raw mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}
