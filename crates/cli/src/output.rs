//! Lines and tables for stdout, and progress indicators for stderr. Indicators appear only on a terminal.

use std::fmt::Display;
use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use indicatif::{HumanBytes, ProgressBar, ProgressFinish, ProgressStyle};

const REDRAW_INTERVAL: Duration = Duration::from_millis(100);
/// RFC 3339 has four digits for the year.
const FORMATTED_UNIX_SECONDS_MAX: u64 = 253_402_300_799;

/// Unlike `println!`, this returns an error if stdout is a closed pipe.
pub fn print_line(line: impl Display) -> anyhow::Result<()> {
    Ok(writeln!(io::stdout(), "{line}")?)
}

/// Prints `rows` under `header`, or nothing if there are no rows.
pub fn print_table<const WIDTH: usize>(header: [&str; WIDTH], rows: Vec<[String; WIDTH]>) -> anyhow::Result<()> {
    if rows.is_empty() { Ok(()) } else { print_line(format_table(header, rows)) }
}

/// Aligns the columns. Control characters in names are escaped, so that they cannot forge rows or alter the terminal.
pub fn format_table<const WIDTH: usize>(header: [&str; WIDTH], rows: Vec<[String; WIDTH]>) -> String {
    let rows = std::iter::once(header.map(String::from)).chain(rows);
    let rows: Vec<_> = rows.map(|row| row.map(|cell| escape_control_characters(&cell))).collect();
    let widths: [usize; WIDTH] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0));
    let format_row = |row: &[String; WIDTH]| {
        let cells: Vec<_> = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        cells.join("  ").trim_end().to_owned()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

fn escape_control_characters(text: &str) -> String {
    let escape = |character: char| match character.is_control() {
        true => character.escape_default().to_string(),
        false => character.to_string(),
    };
    text.chars().map(escape).collect()
}

pub fn format_bytes(byte_count: u64) -> String {
    HumanBytes(byte_count).to_string()
}

pub fn format_quota(limit_bytes: Option<u64>) -> String {
    limit_bytes.map_or("none".to_owned(), format_bytes)
}

pub fn format_list(items: impl IntoIterator<Item = impl Display>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}

/// Rounds down, from two minutes on to whole minutes, so that it never overstates the time until a deadline.
pub fn format_remaining_time(seconds: u64) -> String {
    let rounded_seconds = if seconds < 120 { seconds } else { seconds - seconds % 60 };
    humantime::format_duration(Duration::from_secs(rounded_seconds)).to_string()
}

pub fn format_unix_time(time: Duration) -> String {
    let seconds = time.as_secs().min(FORMATTED_UNIX_SECONDS_MAX);
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds)).to_string()
}

/// Shows `message` and the elapsed time until the result is dropped.
pub fn start_spinner(message: impl Into<String>) -> ProgressBar {
    start_indicator(ProgressBar::new_spinner().with_message(message.into()), "{spinner} {wide_msg} {elapsed}")
}

/// Shows the progress of a transfer until the result is dropped.
pub fn start_transfer_bar(total_bytes: Option<u64>) -> ProgressBar {
    match total_bytes {
        Some(total_bytes) => start_indicator(
            ProgressBar::new(total_bytes),
            "{wide_bar} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} remaining",
        ),
        None => start_indicator(ProgressBar::new_spinner(), "{spinner} {bytes}, {bytes_per_sec}"),
    }
}

fn start_indicator(bar: ProgressBar, template: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the templates are valid");
    let bar = bar.with_style(style).with_finish(ProgressFinish::AndClear);
    if !bar.is_hidden() {
        bar.enable_steady_tick(REDRAW_INTERVAL);
    }
    bar
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_is_aligned_and_escaped() {
        let rows = vec![["é\n\x1b".to_owned(), "1".to_owned()]];
        assert_eq!(format_table(["NAME", "EPOCH"], rows), "NAME       EPOCH\né\\n\\u{1b}  1");
    }
}
