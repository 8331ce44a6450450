//! Sizes at which code changes its method or format, and the seeded tiny values with which small tests cross them.
//!
//! Without debug assertions a threshold is a constant, and nothing here has an effect. See `docs/internals/thresholds.md`.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};

#[doc(hidden)]
pub use inventory::submit as register_threshold;
use parking_lot::Mutex;

use crate::{compute_crc32c, mix_bits};

/// The environment variable with the seed of a whole process's [`TinyThresholds`].
pub const THRESHOLD_SEED_VARIABLE: &str = "EPOCHSTORE_TEST_THRESHOLD_SEED";
/// The environment variable with the file to which such a process appends each side when it first runs it.
pub const THRESHOLD_LOG_VARIABLE: &str = "EPOCHSTORE_TEST_THRESHOLD_LOG";
/// A threshold keeps its default in one of this many consecutive seeds, because a tiny value can hide another's sides.
const DEFAULT_SEED_INTERVAL: u64 = 4;

/// Initializes a [`Threshold`] constant from its default and the inclusive range of its tiny values.
///
/// ```
/// use epochstore_protocol::{Threshold, define_threshold};
///
/// const PAGE_ENTRY_COUNT_MAX: Threshold<usize> = define_threshold!(128, 1..=3);
/// assert!(PAGE_ENTRY_COUNT_MAX.is_exceeded_by(129));
/// ```
#[macro_export]
macro_rules! define_threshold {
    ($default:expr, $tiny_values:expr) => {{
        struct Marker;
        static DEFINITION: $crate::ThresholdDefinition =
            $crate::ThresholdDefinition { get_marker_path: std::any::type_name::<Marker>, tiny_values: $tiny_values };
        #[cfg(debug_assertions)]
        $crate::register_threshold!($crate::RegisteredThreshold(&DEFINITION));
        $crate::Threshold::new($default, &DEFINITION)
    }};
}

/// A size at which code changes its method or format. See [`define_threshold`].
#[derive(Clone, Copy)]
pub struct Threshold<T> {
    default: T,
    definition: &'static ThresholdDefinition,
}

#[doc(hidden)]
pub struct ThresholdDefinition {
    /// Returns the path of a type inside the constant's initializer, which contains the constant's own path.
    pub get_marker_path: fn() -> &'static str,
    pub tiny_values: RangeInclusive<u64>,
}

#[doc(hidden)]
pub struct RegisteredThreshold(pub &'static ThresholdDefinition);

inventory::collect!(RegisteredThreshold);

/// A value for every threshold, and the sides that have run. A value depends only on the seed and the threshold's path,
/// so writers and readers with one seed agree on stored formats.
pub struct TinyThresholds {
    seed: u64,
    /// The name of a threshold, and whether a size was above it.
    sides: Mutex<BTreeSet<(&'static str, bool)>>,
    log_path: Option<PathBuf>,
}

static PROCESS_THRESHOLDS: LazyLock<Option<Arc<TinyThresholds>>> = LazyLock::new(|| {
    let text = std::env::var(THRESHOLD_SEED_VARIABLE).ok()?;
    let seed = text.parse().unwrap_or_else(|_| panic!("{THRESHOLD_SEED_VARIABLE}={text:?} is not an unsigned integer"));
    let log_path = std::env::var_os(THRESHOLD_LOG_VARIABLE).map(PathBuf::from);
    Some(Arc::new(TinyThresholds { seed, sides: Mutex::default(), log_path }))
});

thread_local! {
    static THREAD_THRESHOLDS: RefCell<Option<Arc<TinyThresholds>>> = const { RefCell::new(None) };
}

/// Replaces the thresholds of this thread. Only tests and the simulator call it.
pub fn set_thread_thresholds(thresholds: Option<Arc<TinyThresholds>>) {
    THREAD_THRESHOLDS.set(thresholds);
}

/// Returns the sides of this executable's thresholds that are not in `covered_sides`. Each starts with its crate's name.
pub fn list_uncovered_sides(covered_sides: &BTreeSet<String>) -> BTreeSet<String> {
    let names = inventory::iter::<RegisteredThreshold>().map(|threshold| threshold.0.get_name());
    let sides = names.flat_map(|name| [false, true].map(|is_above| format_side(name, is_above)));
    sides.filter(|side| !covered_sides.contains(side)).collect()
}

fn format_side(name: &str, is_above: bool) -> String {
    format!("{name} {}", if is_above { "above" } else { "below" })
}

#[inline]
fn find_tiny_thresholds() -> Option<Arc<TinyThresholds>> {
    if !cfg!(debug_assertions) {
        return None;
    }
    // The access fails in the destructors of other thread-local values.
    let of_thread = THREAD_THRESHOLDS.try_with(|thresholds| thresholds.borrow().clone());
    of_thread.ok().flatten().or_else(|| PROCESS_THRESHOLDS.clone())
}

impl<T: Copy + Ord + TryFrom<u64>> Threshold<T> {
    #[doc(hidden)]
    pub const fn new(default: T, definition: &'static ThresholdDefinition) -> Self {
        Self { default, definition }
    }

    /// Returns the value of production, for constants and for checks of a user's settings.
    pub const fn get_default(self) -> T {
        self.default
    }

    /// Returns the value. It records no side, so each threshold also needs a call of one of the methods below.
    #[inline]
    pub fn get_value(self) -> T {
        match find_tiny_thresholds().and_then(|thresholds| thresholds.choose_value(self.definition)) {
            Some(value) => T::try_from(value).ok().expect("the tiny values fit the threshold's type"),
            None => self.default,
        }
    }

    /// Returns the value at which the caller splits or truncates `size`, and records whether `size` exceeds it.
    #[inline]
    pub fn get_value_for(self, size: T) -> T {
        let value = self.get_value();
        self.record_side(size > value);
        value
    }

    /// Returns the minimum of `size` and the value, and records whether `size` exceeds it.
    #[inline]
    pub fn limit_size(self, size: T) -> T {
        size.min(self.get_value_for(size))
    }

    /// Returns and records whether `size` is greater than the value.
    #[inline]
    pub fn is_exceeded_by(self, size: T) -> bool {
        self.record_side(size > self.get_value())
    }

    /// Returns and records whether `size` is at least the value.
    #[inline]
    pub fn is_reached_by(self, size: T) -> bool {
        self.record_side(size >= self.get_value())
    }

    #[inline]
    fn record_side(self, is_above: bool) -> bool {
        if let Some(thresholds) = find_tiny_thresholds() {
            thresholds.record_side(self.definition.get_name(), is_above);
        }
        is_above
    }
}

impl ThresholdDefinition {
    fn get_name(&self) -> &'static str {
        (self.get_marker_path)().trim_start_matches("epochstore_").trim_end_matches("::Marker")
    }
}

impl TinyThresholds {
    /// Returns the thresholds of `seed`, for [`set_thread_thresholds`].
    pub fn new(seed: u64) -> Arc<Self> {
        Arc::new(Self { seed, sides: Mutex::default(), log_path: None })
    }

    /// Returns the sides that have run, in the form of the log's lines: `dataset::strings::BLOB_BYTES_TARGET above`.
    pub fn list_covered_sides(&self) -> BTreeSet<String> {
        self.sides.lock().iter().map(|&(name, is_above)| format_side(name, is_above)).collect()
    }

    /// Returns `None` for the default.
    fn choose_value(&self, definition: &ThresholdDefinition) -> Option<u64> {
        let name_hash = u64::from(compute_crc32c(definition.get_name().as_bytes())) << 32;
        let default_index = mix_bits(!name_hash ^ (self.seed / DEFAULT_SEED_INTERVAL)) % DEFAULT_SEED_INTERVAL;
        let (first, last) = definition.tiny_values.clone().into_inner();
        (self.seed % DEFAULT_SEED_INTERVAL != default_index)
            .then(|| first + mix_bits(name_hash ^ self.seed) % (last - first + 1))
    }

    fn record_side(&self, name: &'static str, is_above: bool) {
        let is_new = self.sides.lock().insert((name, is_above));
        if let Some(path) = self.log_path.as_ref().filter(|_| is_new) {
            // One append per line, so that processes can share the file and can be killed at any time.
            let line = format_side(name, is_above) + "\n";
            let file = File::options().create(true).append(true).open(path);
            file.and_then(|mut file| file.write_all(line.as_bytes()))
                .unwrap_or_else(|error| panic!("cannot append to {THRESHOLD_LOG_VARIABLE}={path:?}: {error}"));
        }
    }
}

#[cfg(all(test, debug_assertions))]
mod tests {
    use super::*;

    const ROW_COUNT_MAX: Threshold<u32> = define_threshold!(1000, 2..=4);

    fn get_value_of_seed(seed: u64) -> u32 {
        set_thread_thresholds(Some(TinyThresholds::new(seed)));
        ROW_COUNT_MAX.get_value()
    }

    #[test]
    fn a_seed_selects_a_tiny_value_or_the_default_for_one_thread() {
        let values = Vec::from_iter((0..40).map(get_value_of_seed));
        assert_eq!(values, Vec::from_iter((0..40).map(get_value_of_seed)));
        assert_eq!(values.iter().filter(|&&value| value == 1000).count(), 10);
        assert_eq!(BTreeSet::from_iter(values), BTreeSet::from([2, 3, 4, 1000]));
        for seed in 0..DEFAULT_SEED_INTERVAL {
            get_value_of_seed(seed);
            assert_eq!(std::thread::spawn(|| ROW_COUNT_MAX.get_value()).join().unwrap(), 1000);
        }
    }

    #[test]
    fn sides_are_uncovered_until_they_run() {
        let thresholds = TinyThresholds::new(0);
        set_thread_thresholds(Some(thresholds.clone()));
        let list_sides = || Vec::from_iter(list_uncovered_sides(&thresholds.list_covered_sides()));
        let value = ROW_COUNT_MAX.get_value();
        assert_eq!(list_sides().len(), 2);
        assert!(!ROW_COUNT_MAX.is_exceeded_by(value));
        assert_eq!(list_sides(), ["protocol::threshold::tests::ROW_COUNT_MAX above"]);
        assert!(ROW_COUNT_MAX.is_reached_by(value));
        assert!(list_sides().is_empty());
    }
}
