//! Lets concurrent callers share one round of an operation.

use std::sync::Arc;

use epochstore_protocol::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::watch;

/// Runs one round at a time. A caller returns only after a round that started after its call, so a shared read is
/// still linearizable.
///
/// A round has its own task. If the oldest caller ran it, the round would end with that caller's timeout, and under a
/// backlog no round would have the time to complete.
#[derive(Default)]
pub(crate) struct Coalescer<Batch = (), Output = ()>(Arc<Rounds<Batch, Output>>);

#[derive(Default)]
struct Rounds<Batch, Output> {
    next_round: Mutex<Option<Round<Batch, Output>>>,
    /// Held during a round.
    turn: tokio::sync::Mutex<()>,
}

struct Round<Batch, Output> {
    batch: Batch,
    result: watch::Sender<Option<Result<Output>>>,
}

impl<Batch: Default + Send + 'static, Output: Clone + Send + Sync + 'static> Coalescer<Batch, Output> {
    /// Adds to the next round's batch, and returns that round's result. The round uses the `run_round` of its first caller,
    /// and is cancelled once all its callers are.
    pub async fn join_round<Task: Future<Output = Result<Output>> + Send>(
        &self,
        add_input: impl FnOnce(&mut Batch),
        run_round: impl FnOnce(Batch) -> Task + Send + 'static,
    ) -> Result<Output> {
        let mut receiver = {
            let mut next_round = self.0.next_round.lock();
            let round = next_round.get_or_insert_with(|| {
                let rounds = self.0.clone();
                tokio::spawn(async move {
                    let _turn = rounds.turn.lock().await;
                    let Round { batch, result } = rounds.next_round.lock().take().expect("each round has one task");
                    tokio::select! {
                        biased;
                        () = result.closed() => {}
                        output = run_round(batch) => drop(result.send_replace(Some(output))),
                    }
                });
                Round { batch: Batch::default(), result: watch::Sender::default() }
            });
            add_input(&mut round.batch);
            round.result.subscribe()
        };
        let result = receiver.wait_for(Option::is_some).await.ok().and_then(|result| result.clone());
        result.unwrap_or_else(|| Err(Error::Unavailable("the task of a shared request has ended".into())))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};
    use std::time::Duration;

    use futures::future::join_all;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use tokio::time::{Instant, sleep, sleep_until, timeout};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn callers_that_arrive_during_a_round_share_the_next_one() {
        let coalescer = &Coalescer::<Vec<u32>, Vec<u32>>::default();
        let call = async |input| {
            sleep(SECOND * input).await;
            let run_round = async |batch| {
                sleep(4 * SECOND).await;
                Ok(batch)
            };
            coalescer.join_round(|batch| batch.push(input), run_round).await.unwrap()
        };
        assert_eq!(join_all([0, 1, 2, 5].map(call)).await, [&[0][..], &[1, 2], &[1, 2], &[5]]);
    }

    #[tokio::test(start_paused = true)]
    async fn result_is_of_a_round_after_the_call_despite_cancellations_and_failures() {
        let (coalescer, rng) = (&Coalescer::<Vec<u32>, _>::default(), &mut StdRng::seed_from_u64(1));
        let event_counter = Arc::new(AtomicU32::new(0));
        let calls = (0..2000).map(|_| {
            let [delay, call_timeout, round_duration] =
                [20_000, 150, 100].map(|limit| Duration::from_millis(rng.random_range(0..limit)));
            let (is_failing, event_counter) = (rng.random_ratio(1, 5), event_counter.clone());
            async move {
                sleep(delay).await;
                let call_index = event_counter.fetch_add(1, Ordering::Relaxed);
                let run_round = async move |batch| {
                    let start_index = event_counter.fetch_add(1, Ordering::Relaxed);
                    sleep(round_duration).await;
                    if is_failing { Err(Error::Aborted) } else { Ok((start_index, batch)) }
                };
                let round = coalescer.join_round(|batch| batch.push(call_index), run_round);
                let (start_index, batch) = timeout(call_timeout, round).await.ok()?.ok()?;
                assert!(
                    start_index > call_index && batch.contains(&call_index),
                    "{call_index} {start_index} {batch:?}"
                );
                Some(())
            }
        });
        let success_count = join_all(calls).await.into_iter().flatten().count();
        assert!((200..1800).contains(&success_count), "success_count={success_count}");
    }

    /// Ten callers per second have a timeout of 9 s. Rounds that start in the first 10 s never end, and later ones take 1 s.
    #[tokio::test(start_paused = true)]
    async fn rounds_complete_again_after_a_stall_that_exceeds_the_timeout() {
        let (coalescer, start_time) = (&Coalescer::<()>::default(), Instant::now());
        let run_round = async move |()| {
            sleep(if start_time.elapsed() < 10 * SECOND { 3600 * SECOND } else { SECOND }).await;
            Ok(())
        };
        let call = async |index| {
            sleep_until(start_time + SECOND * index / 10).await;
            timeout(9 * SECOND, coalescer.join_round(|()| (), run_round)).await.is_ok()
        };
        let results = join_all((0..600).map(call)).await;
        assert_eq!(results[120..].iter().filter(|is_successful| !**is_successful).count(), 0);
    }
}
