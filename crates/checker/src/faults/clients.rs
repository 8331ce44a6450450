//! Injects client faults.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::clocks::draw_clock_offset;
use super::schedule::{FaultSchedule, KindSequence};
use crate::clients::Clients;
use crate::fault_kind::FaultKind;

const CLIENT_FAULT_INTERVAL_MAX: Duration = Duration::from_secs(2);
const CLIENT_PAUSE_MAX: Duration = Duration::from_secs(8);

/// Injects the client faults of `schedule`.
pub(crate) async fn inject_client_faults(
    clients: &RefCell<Clients>,
    schedule: &FaultSchedule,
    mut rng: SmallRng,
) -> Result<()> {
    let (mut sequence, deadline) = (KindSequence::new(&schedule.kinds, true), Instant::now() + schedule.duration);
    let get_remaining_time = || deadline.saturating_duration_since(Instant::now());
    while let Some(kind) = sequence.draw_kind(&mut rng) {
        sleep(rng.random_range(Duration::ZERO..CLIENT_FAULT_INTERVAL_MAX).min(get_remaining_time())).await;
        if get_remaining_time().is_zero() {
            break;
        }
        let Some(&victim) = clients.borrow().list_active().choose(&mut rng) else { continue };
        if kind == FaultKind::PauseClient {
            clients.borrow_mut().pause_client(victim)?;
            sleep(rng.random_range(Duration::ZERO..CLIENT_PAUSE_MAX).min(get_remaining_time())).await;
            clients.borrow_mut().resume_client(victim)?;
        } else if kind == FaultKind::StepClientClock {
            clients.borrow_mut().step_clock(victim, draw_clock_offset(&mut rng))?;
        } else {
            clients.borrow_mut().replace_client(victim)?;
        }
    }
    Ok(())
}
