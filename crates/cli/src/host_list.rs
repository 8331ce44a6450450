//! Expands Slurm's host lists, such as `n[01-20,31],login1`.

use anyhow::{Context as _, Result, ensure};
use epochstore_protocol::SERVER_COUNT_MAX;

/// Splits `text` at the commas that are outside brackets.
pub fn split_host_list(text: &str) -> impl Iterator<Item = &str> {
    let mut is_in_brackets = false;
    text.split(move |character| {
        is_in_brackets = character == '[' || is_in_brackets && character != ']';
        character == ',' && !is_in_brackets
    })
}

/// Returns the text before the first list of ranges, that list, and the text after it. An IPv6 address is no such list.
pub fn find_ranges(text: &str) -> Option<(&str, &str, &str)> {
    let (prefix, rest) = text.split_once('[')?;
    let (ranges, suffix) = rest.split_once(']')?;
    (!ranges.contains(':')).then_some((prefix, ranges, suffix))
}

/// Returns `pattern` with each combination of the numbers in its brackets. A number has at least the width of its range's start.
pub fn expand_ranges(pattern: &str) -> Result<Vec<String>> {
    let Some((prefix, ranges, suffix)) = find_ranges(pattern) else { return Ok(vec![pattern.to_owned()]) };
    let (suffixes, mut names) = (expand_ranges(suffix)?, Vec::new());
    for range in ranges.split(',') {
        let (start_text, end_text) = range.split_once('-').unwrap_or((range, range));
        let parse_number = |text: &str| text.parse::<u32>().ok().filter(|_| !text.starts_with('+'));
        let bounds = parse_number(start_text).zip(parse_number(end_text)).filter(|(start, end)| start <= end);
        let (start, end) =
            bounds.with_context(|| format!("expected an ascending range such as 01-20, got {range:?}"))?;
        for number in start..=end {
            names.extend(
                suffixes.iter().map(|suffix| format!("{prefix}{number:0width$}{suffix}", width = start_text.len())),
            );
            ensure!(names.len() <= SERVER_COUNT_MAX, "{pattern:?} names more than {SERVER_COUNT_MAX} servers");
        }
    }
    Ok(names)
}
