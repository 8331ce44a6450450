//! The exchange of collective gets, whose messages the MPI helper carries.

use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;
use std::time::Duration;

use epochstore_dataset::{ExchangeOutput, GetExchange};

use crate::arguments::{read_slice, reset_output};
use crate::handles::{Handle, Reader, get_reader};
use crate::status::{Result, reject_argument, run_call};

/// A message of an exchange.
#[repr(C)]
pub struct Message {
    /// The receiver.
    pub rank: c_int,
    /// NULL if there is no message.
    pub bytes: *mut c_void,
    /// The count of bytes.
    pub length: usize,
}

fn convert_rank(parameter: &str, value: c_int) -> Result<u32> {
    value.try_into().map_err(|_| reject_argument(format!("{parameter}={value} is negative")))
}

/// A failure drops the exchange, so that no later call can complete it.
fn access_exchange<T>(
    checkpoint: Handle,
    access: impl FnOnce(&Reader, &mut GetExchange) -> epochstore_client::Result<T>,
) -> Result<T> {
    let reader = get_reader(checkpoint)?;
    let mut slot = reader.exchange.lock();
    let mut exchange = slot.take().ok_or_else(|| reject_argument(format!("handle {checkpoint} has no exchange")))?;
    let result = access(&reader, &mut exchange)?;
    *slot = Some(exchange);
    Ok(result)
}

/// Makes the gets that are started from now on wait for epochstore_begin_exchange(). epochstore_wait_for_gets() and
/// epochstore_close() run them independently instead. MPI programs call epochstore_mpi_begin_gets().
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_defer_gets(checkpoint: Handle) -> c_int {
    run_call(|| get_reader(checkpoint).map(|reader| reader.checkpoint.defer_gets()))
}

/// Plans the deferred gets, as `rank` of `rank_count` ranks that exchange their parts. epochstore_mpi_wait_for_gets()
/// does this and the following over MPI.
///
/// In each phase, a rank takes and sends messages until it has finished, and receives those of the others meanwhile.
/// Once all messages have been received, all ranks advance. After the last phase, or a failure on any rank, each calls
/// epochstore_wait_for_gets(), which fails if the exchange is unfinished.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_begin_exchange(checkpoint: Handle, rank: c_int, rank_count: c_int) -> c_int {
    run_call(|| {
        let (rank, rank_count) = (convert_rank("rank", rank)?, convert_rank("rank_count", rank_count)?);
        let reader = get_reader(checkpoint)?;
        // A concurrent wait must not return while the planning has the buffers.
        let mut slot = reader.exchange.lock();
        *slot = Some(reader.checkpoint.block_on(reader.checkpoint.begin_exchange(rank, rank_count))?);
        Ok(())
    })
}

/// Stores this rank's next message of the phase, if one is ready within `timeout_seconds`, and in `is_finished` whether
/// it has no further one. Release the message with epochstore_free_message().
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_take_message(
    checkpoint: Handle,
    timeout_seconds: f64,
    message: Option<&mut MaybeUninit<Message>>,
    is_finished: Option<&mut MaybeUninit<c_int>>,
) -> c_int {
    // The caller reads `bytes` also after a call that is refused before its body.
    let message = reset_output("message", message, Message { rank: 0, bytes: std::ptr::null_mut(), length: 0 });
    run_call(|| {
        let (message, is_finished) = (message?, reset_output("is_finished", is_finished, 0)?);
        let timeout = Duration::try_from_secs_f64(timeout_seconds)
            .map_err(|error| reject_argument(format!("timeout_seconds={timeout_seconds}: {error}")))?;
        match access_exchange(checkpoint, |reader, exchange| {
            reader.checkpoint.block_on(exchange.take_message(timeout))
        })? {
            ExchangeOutput::Message(rank, bytes) => {
                let bytes = Box::into_raw(bytes.into_boxed_slice());
                *message = Message { rank: rank as c_int, bytes: bytes.cast(), length: bytes.len() };
            }
            ExchangeOutput::Pending => {}
            ExchangeOutput::Finished => *is_finished = 1,
        }
        Ok(())
    })
}

/// Releases the bytes of a message from epochstore_take_message(), and sets them to NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_free_message(message: Option<&mut Message>) {
    if let Some(message) = message.filter(|message| !message.bytes.is_null()) {
        let bytes = std::ptr::slice_from_raw_parts_mut(std::mem::take(&mut message.bytes).cast::<u8>(), message.length);
        // SAFETY: epochstore_take_message() has stored the pointer and the length of such a box.
        drop(unsafe { Box::from_raw(bytes) });
    }
}

/// Handles the `length` bytes of a message that the rank `sender` has taken in this phase.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_receive_message(
    checkpoint: Handle,
    sender: c_int,
    bytes: *const c_void,
    length: usize,
) -> c_int {
    run_call(|| {
        // SAFETY: the crate's contract.
        let (sender, bytes) = (convert_rank("sender", sender)?, unsafe { read_slice("bytes", bytes.cast(), length) }?);
        access_exchange(checkpoint, |_, exchange| exchange.receive_message(sender, bytes))
    })
}

/// Ends a phase whose messages all ranks have received, and stores in `is_last` whether the exchange is finished.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_advance_exchange(checkpoint: Handle, is_last: Option<&mut MaybeUninit<c_int>>) -> c_int {
    run_call(|| {
        let is_last = reset_output("is_last", is_last, 0)?;
        *is_last = access_exchange(checkpoint, |_, exchange| exchange.advance_phase())?.into();
        Ok(())
    })
}
