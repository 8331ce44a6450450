//! The part of `checkpoint describe` that shows where the checkpoint's time went.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use epochstore_dataset::{Timeline, WriterTimeline};
use epochstore_protocol::{PoolMap, ServerId};

use crate::output::{format_list, print_line, print_table};

const SERVER_ROW_COUNT: usize = 5;
const WRITER_SERVER_COUNT: usize = 3;

/// Prints the phases, the `writer_count` slowest writers, and the servers that all writers waited for the longest.
pub fn print_timeline(timeline: &Timeline, map: &PoolMap, writer_count: usize) -> Result<()> {
    print_line("")?;
    print_table(["PHASE", "DURATION", "END"], list_phases(timeline))?;
    let writers = &timeline.writers;
    let Some(median) = writers.get(writers.len() / 2) else { return Ok(()) };
    let retry_count: u64 = writers.iter().map(|writer| writer.retry_count).sum();
    let median_time = format_seconds(median.end_time);
    print_line(format!("\nwriters: {}, median end: {median_time}, retries: {retry_count}", writers.len()))?;
    let header = ["RANK", "HOST", "PID", "FIRST PUT", "FLUSH", "END", "RETRIES", "WAITED FOR"];
    print_table(header, writers.iter().take(writer_count).map(describe_writer).collect())?;
    let mut totals = BTreeMap::new();
    for (&server, &duration) in writers.iter().flat_map(|writer| &writer.server_waits) {
        *totals.entry(server).or_default() += duration;
    }
    let sum: Duration = totals.values().sum();
    let rows = Vec::from_iter(list_longest_waits(&totals, SERVER_ROW_COUNT).map(|(server, duration)| {
        let address = map.get_server(server).map_or("-", |entry| &entry.address).to_owned();
        let share = format!("{:.0}%", 100.0 * duration.div_duration_f64(sum));
        [server.to_string(), address, format_seconds(duration / writers.len() as u32), share]
    }));
    if !rows.is_empty() {
        print_line("")?;
    }
    print_table(["SERVER", "ADDRESS", "WAIT PER WRITER", "SHARE"], rows)
}

fn list_phases(timeline: &Timeline) -> Vec<[String; 3]> {
    let writers = || timeline.writers.iter();
    let phases = [
        ("begin", Some(timeline.begin_end_time)),
        ("until the first put", writers().filter_map(|writer| writer.first_put_time).min()),
        ("until the last flush starts", writers().map(|writer| writer.flush_start_time).max()),
        ("until all data is durable", writers().map(|writer| writer.end_time).max()),
        ("until the commit starts", Some(timeline.commit_start_time)),
        ("commit, until its snapshot", Some(timeline.snapshot_time)),
    ];
    let mut start_time = Duration::ZERO;
    let rows = phases.into_iter().filter_map(|(name, end_time)| {
        // The processes' estimates of the pool time differ by a round trip.
        let end_time = end_time?.clamp(start_time, timeline.snapshot_time);
        let duration = end_time - std::mem::replace(&mut start_time, end_time);
        Some([name.to_owned(), format_seconds(duration), format_seconds(end_time)])
    });
    rows.collect()
}

fn describe_writer(writer: &WriterTimeline) -> [String; 8] {
    let waits = list_longest_waits(&writer.server_waits, WRITER_SERVER_COUNT);
    [
        writer.process.rank.map_or("-".to_owned(), |rank| rank.to_string()),
        writer.process.host.clone(),
        writer.process.process_id.to_string(),
        writer.first_put_time.map_or("-".to_owned(), format_seconds),
        format_seconds(writer.flush_start_time),
        format_seconds(writer.end_time),
        writer.retry_count.to_string(),
        format_list(waits.map(|(server, duration)| format!("server {server} ({})", format_seconds(duration)))),
    ]
}

fn list_longest_waits(
    waits: &BTreeMap<ServerId, Duration>,
    count: usize,
) -> impl Iterator<Item = (ServerId, Duration)> {
    let mut waits = Vec::from_iter(waits.iter().map(|(&server, &duration)| (server, duration)));
    waits.sort_by_key(|&(_, duration)| Reverse(duration));
    waits.into_iter().take(count)
}

fn format_seconds(duration: Duration) -> String {
    format!("{:.3} s", duration.as_secs_f64())
}
