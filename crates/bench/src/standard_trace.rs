//! Generates the main job without a trace file. `bench/make_trace.py` generates larger variants of it.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::trace::{Access, Control, Trace};

const ARRAY_COUNT: u64 = 16;
const PIECE_BYTES_MIN: f64 = (64 << 10) as f64;
const PIECE_BYTES_MAX: f64 = (4 << 20) as f64;

impl Trace {
    /// Returns `checkpoint_count` checkpoints and a restart. In each checkpoint `rank_count` ranks cover shared arrays
    /// with unaligned pieces of 64 KiB to 4 MiB, and then a snapshot is taken. The restart reads the last snapshot in
    /// other pieces. Ranks beyond the piece count stay idle.
    pub fn generate_standard(rank_count: u64, checkpoint_bytes: u64, checkpoint_count: u64) -> Self {
        let mut generator = Generator { trace: Self::default(), random: SmallRng::seed_from_u64(1), line: 1 };
        let mut restart_access = Access::ReadLatest;
        for phase in 0..checkpoint_count {
            generator.add_tiling(phase, Access::Write, rank_count, checkpoint_bytes);
            let name = format!("checkpoint-{phase}");
            restart_access = Access::ReadSnapshot(generator.trace.snapshot_names.intern_name(&name));
            generator.line += 1;
            generator.trace.add_control(generator.line, phase, Control::Snapshot(name));
        }
        generator.add_tiling(checkpoint_count, restart_access, rank_count, checkpoint_bytes);
        generator.trace
    }
}

struct Generator {
    trace: Trace,
    random: SmallRng,
    /// The line that the last row would have in a file.
    line: u32,
}

impl Generator {
    fn add_tiling(&mut self, phase: u64, access: Access, rank_count: u64, total_bytes: u64) {
        let mut rank = 0;
        for array in 0..ARRAY_COUNT {
            let (name, array_bytes) = (format!("variable-{array}"), (total_bytes + array) / ARRAY_COUNT);
            let mut offset = 0;
            while offset < array_bytes {
                let length = PIECE_BYTES_MIN * (PIECE_BYTES_MAX / PIECE_BYTES_MIN).powf(self.random.random());
                let end = array_bytes.min(offset + length as u64);
                self.line += 1;
                self.trace.add_row(self.line, phase, rank, access, &name, offset..end);
                (offset, rank) = (end, (rank + 1) % rank_count.max(1));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_phase_covers_the_checkpoint_exactly() {
        let trace = Trace::generate_standard(10, 100_000_007, 2);
        let sum_lengths = |phase: &crate::trace::Phase| phase.rows.iter().map(|row| row.length).sum::<u32>();
        assert_eq!(Vec::from_iter(trace.phases.values().map(sum_lengths)), [100_000_007; 3]);
        assert_eq!(trace.get_rank_count(), 10);
        trace.check_snapshot_names([].into()).unwrap();
    }
}
