//! Lets concurrent callers share one round of an operation.

use epochstore_protocol::Result;
use parking_lot::Mutex;

/// Runs one round at a time. A caller returns only after a round that started after its call, so a shared read is
/// still linearizable.
#[derive(Default)]
pub(crate) struct Coalescer<Batch = ()> {
    /// The count of started rounds, and the input of the next one.
    pending: Mutex<(u64, Batch)>,
    /// The number of the last successful round. It is locked during a round.
    completed_round: tokio::sync::Mutex<u64>,
}

impl<Batch: Default> Coalescer<Batch> {
    /// Adds to the next round's batch, and runs that round unless another caller does. A round that fails or is
    /// cancelled loses its batch, and the next waiting caller starts another.
    pub async fn join_round<Round: Future<Output = Result<()>>>(
        &self,
        add_input: impl FnOnce(&mut Batch),
        run_round: impl FnOnce(Batch) -> Round,
    ) -> Result<()> {
        let started_count = {
            let mut pending = self.pending.lock();
            add_input(&mut pending.1);
            pending.0
        };
        let mut completed_round = self.completed_round.lock().await;
        if *completed_round <= started_count {
            let (round, batch) = {
                let mut pending = self.pending.lock();
                pending.0 += 1;
                (pending.0, std::mem::take(&mut pending.1))
            };
            debug_assert!(round > started_count, "the round must start after the call");
            run_round(batch).await?;
            *completed_round = round;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn callers_that_arrive_during_a_round_share_the_next_one() {
        let coalescer = Coalescer::<Vec<u32>>::default();
        let batches = &Mutex::new(Vec::new());
        let run_round = |batch| async move {
            tokio::task::yield_now().await;
            batches.lock().push(batch);
            Ok(())
        };
        let calls = (0..4).map(|input| coalescer.join_round(move |batch| batch.push(input), run_round));
        futures::future::try_join_all(calls).await.unwrap();
        assert_eq!(*batches.lock(), [vec![0], vec![1, 2, 3]]);
    }
}
