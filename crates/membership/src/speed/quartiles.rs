//! The statistic by which servers compare samples.

/// Returns the lower quartile, the median and the upper quartile, or `None` with fewer than `count_min` values, or none.
pub(super) fn compute_quartiles<T: Copy + Ord>(values: impl Iterator<Item = T>, count_min: usize) -> Option<[T; 3]> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    let count = Some(values.len()).filter(|&count| count >= count_min.max(1))?;
    Some([count / 4, count / 2, count - 1 - count / 4].map(|index| values[index]))
}
