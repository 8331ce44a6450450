//! Measures the plain TCP bandwidth from the client hosts to the server hosts, in the pattern of a checkpoint: every
//! client process sends the same amount to every server at once.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Args;
use epochstore_client::{Blocking, PoolFile, SessionOptions};
use epochstore_server::parse_size;
use epochstore_transport::{bind_listener, configure_stream};
use futures::future::try_join_all;
use serde::Serialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::hosts::{HostGroup, HostOptions};
use crate::options::parse_seconds;
use crate::payload::generate_sequence;

/// About the size of the fragments that one system call sends during a checkpoint.
const BUFFER_BYTES: usize = 256 << 10;
/// The time beyond `--duration` in which a stream must deliver what it has buffered.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(120);

/// The settings of `bench network`.
#[derive(Debug, Args)]
pub(crate) struct NetworkOptions {
    /// The port on which `bench sink` listens on every server's host
    #[arg(long, default_value_t = 7402)]
    port: u16,
    /// Count of streams from this host to each server host
    #[arg(long, value_name = "N", default_value = "1")]
    streams: NonZeroUsize,
    /// Send to only this many server hosts, which differ between client hosts. Few streams show the network's capacity
    /// without the cost of all-to-all traffic [default: all]
    #[arg(long, value_name = "N")]
    fan_out: Option<NonZeroUsize>,
    /// Stop sending after this long
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, default_value = "10")]
    duration: Duration,
    /// Stop a stream after this many bytes, so that the slowest stream sets the result, as in a checkpoint
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    stream_size: Option<u64>,
    #[command(flatten)]
    hosts: HostOptions,
}

/// The result of `bench network`.
#[derive(Debug, Serialize)]
pub(crate) struct NetworkReport {
    host_count: u32,
    sink_count: usize,
    /// As the sinks counted them.
    received_bytes: u64,
    /// From the barrier until all sinks have confirmed their last byte.
    seconds: f64,
    bytes_per_second: f64,
    /// The bytes of the sink that received least, and most.
    sink_bytes_min: u64,
    sink_bytes_max: u64,
}

/// Discards what it receives, and answers the end of each stream with its byte count. Runs until it is killed.
pub(crate) fn run_sink(address: SocketAddr) -> Result<()> {
    tokio::runtime::Builder::new_multi_thread().enable_all().build()?.block_on(async {
        let listener = bind_listener(address)?;
        loop {
            let (stream, _) = listener.accept().await?;
            // A failed stream concerns only its sender, which reports it.
            tokio::spawn(async move {
                let mut stream = BufReader::with_capacity(BUFFER_BYTES, stream);
                let byte_count = tokio::io::copy_buf(&mut stream, &mut tokio::io::sink()).await?;
                stream.write_u64(byte_count).await
            });
        }
    })
}

/// Sends to a sink on the host of every server that is up. Returns the result on host 0 only.
pub(crate) fn measure_network(pool_path: &Path, options: &NetworkOptions) -> Result<Option<NetworkReport>> {
    let pool = Blocking::connect(PoolFile::load(pool_path)?, SessionOptions::default())?;
    let hosts = HostGroup::join(&pool, &options.hosts)?;
    let sinks: BTreeSet<String> = hosts.share_from_root("sinks", || {
        let placement = pool.get_session().get_placement();
        let servers = placement.get_map().servers.iter().filter(|entry| entry.state.is_up());
        let names = servers.filter_map(|entry| Some(entry.address.rsplit_once(':')?.0));
        Ok(names.map(|name| format!("{name}:{}", options.port)).collect())
    })?;
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    let sinks = Vec::from_iter(sinks);
    let sink_indexes = list_sink_indexes(hosts.host_index, hosts.host_count, sinks.len(), options.fan_out);
    let sink_indexes = sink_indexes.repeat(options.streams.get());
    let addresses = || sink_indexes.iter().map(|&index| &sinks[index]);
    let streams = runtime.block_on(try_join_all(addresses().map(async |address| {
        TcpStream::connect(address).await.with_context(|| format!("cannot connect to `bench sink` at {address}"))
    })))?;
    let mut buffer = vec![0; BUFFER_BYTES];
    generate_sequence(&mut buffer);
    let buffer = bytes::Bytes::from(buffer);
    hosts.report_ready()?;

    let start_time = Instant::now();
    hosts.share_from_root("barrier", || Ok(()))?;
    let (deadline, bytes_max) = (Instant::now() + options.duration, options.stream_size.unwrap_or(u64::MAX));
    let senders = streams.into_iter().zip(addresses()).map(|(stream, address)| {
        let task = runtime.spawn(send_stream(stream, buffer.clone(), bytes_max, deadline));
        async move { task.await?.with_context(|| format!("the stream to {address} failed")) }
    });
    let stream_bytes = runtime.block_on(try_join_all(senders))?;
    let stream_bytes: Vec<_> = sink_indexes.into_iter().zip(stream_bytes).collect();
    if !hosts.is_root() {
        return hosts.send_to_root("bytes", &stream_bytes).map(|()| None);
    }
    let mut sink_bytes = vec![0u64; sinks.len()];
    for host_bytes in hosts.gather::<Vec<(usize, u64)>>("bytes")?.into_iter().chain([stream_bytes]) {
        host_bytes.into_iter().for_each(|(index, count)| sink_bytes[index] += count);
    }
    let (seconds, received_bytes) = (start_time.elapsed().as_secs_f64(), sink_bytes.iter().sum());
    Ok(Some(NetworkReport {
        host_count: hosts.host_count,
        sink_count: sinks.len(),
        received_bytes,
        seconds,
        bytes_per_second: received_bytes as f64 / seconds,
        sink_bytes_min: sink_bytes.iter().copied().min().unwrap_or(0),
        sink_bytes_max: sink_bytes.iter().copied().max().unwrap_or(0),
    }))
}

/// Returns the sinks of one host. The hosts' first sinks are evenly spaced, so that all sinks get about as many streams.
fn list_sink_indexes(host_index: u32, host_count: u32, sink_count: usize, fan_out: Option<NonZeroUsize>) -> Vec<usize> {
    let first_index = host_index as usize * sink_count / host_count as usize;
    let index_count = fan_out.map_or(sink_count, |fan_out| fan_out.get().min(sink_count));
    (first_index..first_index + index_count).map(|index| index % sink_count).collect()
}

/// Sends until `bytes_max` or `deadline`, and returns the sink's count.
async fn send_stream(mut stream: TcpStream, buffer: bytes::Bytes, bytes_max: u64, deadline: Instant) -> Result<u64> {
    configure_stream(&stream)?;
    let send = async {
        let mut remaining_bytes = bytes_max;
        while remaining_bytes > 0 && Instant::now() < deadline {
            let length = remaining_bytes.min(buffer.len() as u64) as usize;
            remaining_bytes -= stream.write(&buffer[..length]).await? as u64;
        }
        stream.shutdown().await?;
        stream.read_u64().await
    };
    Ok(tokio::time::timeout_at((deadline + DRAIN_TIMEOUT).into(), send).await??)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_sink_gets_the_same_stream_count() {
        for (fan_out, expected_count) in [(2, 1), (4, 2), (0, 10), (99, 10)] {
            let mut stream_counts = [0; 20];
            let indexes = (0..10).flat_map(|host| list_sink_indexes(host, 10, 20, NonZeroUsize::new(fan_out)));
            indexes.for_each(|index| stream_counts[index] += 1);
            assert_eq!(stream_counts, [expected_count; 20], "fan_out={fan_out}");
        }
    }
}
