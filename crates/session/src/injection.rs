//! The client's half of a deliberate bug. It exists only with the `fault-injection` feature.
//!
//! Clients and leaders both check receipts, and either check alone hides the absence of the other from most runs.

/// The environment variable that selects a deliberate bug, in servers and clients.
pub const INJECTED_BUG_VARIABLE: &str = "EPOCHSTORE_INJECTED_BUG";
/// The name of the bug that commits stripes with receipts of failed or restarted holders.
pub const SKIP_RECEIPT_CHECK: &str = "skip-receipt-check";

pub(crate) fn is_receipt_check_skipped() -> bool {
    std::env::var_os(INJECTED_BUG_VARIABLE).is_some_and(|name| name == SKIP_RECEIPT_CHECK)
}
