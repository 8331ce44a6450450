//! Selects vector instructions at run time.
//!
//! The kernels are portable loops marked `#[inline(always)]`, which the compiler vectorizes once per instruction set.

/// A set of instructions that this processor supports.
#[derive(Clone, Copy, Debug)]
pub(crate) struct InstructionSet(Level);

#[derive(Clone, Copy, Debug)]
enum Level {
    Baseline,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

impl Default for InstructionSet {
    fn default() -> Self {
        Self::list_supported().last().expect("every processor supports the baseline")
    }
}

impl InstructionSet {
    /// Returns the supported sets, slowest first.
    pub(crate) fn list_supported() -> impl Iterator<Item = Self> {
        #[cfg(target_arch = "x86_64")]
        let levels = {
            macro_rules! has_features {
                ($($feature:tt),*) => { $(std::arch::is_x86_feature_detected!($feature))&&* };
            }
            let has_avx2 = has_features!("avx2", "bmi1", "bmi2", "lzcnt");
            let has_avx512 = has_avx2 && has_features!("avx512f", "avx512bw", "avx512cd", "avx512dq", "avx512vl");
            [(Level::Baseline, true), (Level::Avx2, has_avx2), (Level::Avx512, has_avx512)]
        };
        #[cfg(not(target_arch = "x86_64"))]
        let levels = [(Level::Baseline, true)];
        levels.into_iter().filter_map(|(level, is_supported)| is_supported.then_some(Self(level)))
    }

    /// Calls `kernel`, which must be marked `#[inline(always)]` to be compiled for this set.
    #[inline(always)]
    pub(crate) fn run_kernel<R>(self, kernel: impl FnOnce() -> R) -> R {
        match self.0 {
            Level::Baseline => run_with_baseline(kernel),
            #[cfg(target_arch = "x86_64")]
            // SAFETY: only `list_supported` creates this level, after it has detected the function's features.
            Level::Avx2 => unsafe { run_with_avx2(kernel) },
            #[cfg(target_arch = "x86_64")]
            // SAFETY: as above.
            Level::Avx512 => unsafe { run_with_avx512(kernel) },
        }
    }
}

#[inline(never)]
fn run_with_baseline<R>(kernel: impl FnOnce() -> R) -> R {
    kernel()
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,bmi1,bmi2,lzcnt")]
fn run_with_avx2<R>(kernel: impl FnOnce() -> R) -> R {
    kernel()
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,avx512f,avx512bw,avx512cd,avx512dq,avx512vl")]
fn run_with_avx512<R>(kernel: impl FnOnce() -> R) -> R {
    kernel()
}
