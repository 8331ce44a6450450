//! Measures the pool service of a local cluster. It is the source of the figures in `journal/`.
//!
//! ```text
//! measure_pool_service DIR commit                                      latency of BeginSnapshot + RecordSnapshot
//! measure_pool_service DIR kill|pause leader|voter|other [--report]    time until sampled servers see the victim Down
//! ```
//!
//! A killed victim stays down until `epochstore cluster start`. `--report` sends what an affected client would.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use epochstore_protocol::{
    ContainerOptions, Epoch, MapDelta, MapVersion, PoolReply, PoolRequest, Request, Response, ServerId, ServerInstance,
};
use epochstore_transport::{Connector, Payload, PoolFile};
use futures::future::try_join_all;
use rand::seq::IteratorRandom;
use rustix::process::{Pid, Signal, kill_process};

const SNAPSHOT_COUNT: u64 = 20;
const OBSERVER_COUNT: usize = 8;
const POLL_INTERVAL: Duration = Duration::from_millis(2);
const DETECTION_TIMEOUT: Duration = Duration::from_secs(30);

struct Client(Connector);

impl Client {
    async fn call_pool(&self, address: &str, request: PoolRequest) -> Result<PoolReply> {
        match self.0.send_request(address, &Request::Pool(request), Payload::new()).await?.response {
            Response::Pool(reply) => Ok(reply),
            response => bail!("unexpected response {response:?}"),
        }
    }

    async fn get_delta(&self, address: &str, known_version: MapVersion) -> Result<MapDelta> {
        let request = Request::GetMap { known_version, minimum_version: MapVersion::default() };
        match self.0.send_request(address, &request, Payload::new()).await?.response {
            Response::Map { delta, .. } => Ok(delta),
            response => bail!("unexpected response {response:?}"),
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let arguments: Vec<_> = arguments.iter().map(String::as_str).collect();
    let directory = Path::new(arguments.first().context("the first argument is the cluster's directory")?);
    let PoolFile { servers, credential } = PoolFile::load(&directory.join("pool.toml"))?;
    let (client, seed) = (Client(Connector::new(credential)), &servers[0]);
    match arguments[1..] {
        ["commit"] => measure_commits(&client, seed).await,
        [fault @ ("kill" | "pause"), role, ref flags @ ..] => {
            let signal = if fault == "kill" { Signal::KILL } else { Signal::STOP };
            measure_detection(&client, seed, directory, signal, role, flags == ["--report"]).await
        }
        _ => bail!("expected commit, or kill|pause leader|voter|other [--report]"),
    }
}

async fn measure_commits(client: &Client, seed: &str) -> Result<()> {
    let token = rand::random();
    let request = PoolRequest::CreateContainer { token, name: token.to_string(), options: ContainerOptions::default() };
    let PoolReply::Container(record) = client.call_pool(seed, request).await? else { bail!("expected a container") };
    let (container, mut durations) = (record.id, Vec::new());
    for token in 0..SNAPSHOT_COUNT {
        let start_time = Instant::now();
        client.call_pool(seed, PoolRequest::BeginSnapshot { token, container }).await?;
        let (name, epoch) = (token.to_string(), Epoch::ZERO);
        client.call_pool(seed, PoolRequest::RecordSnapshot { token, container, name, epoch, lifetime: None }).await?;
        durations.push(start_time.elapsed());
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    client.call_pool(seed, PoolRequest::DeleteContainer(container)).await?;
    durations.sort();
    println!("two commits: median {:.1?}, max {:.1?}", durations[durations.len() / 2], durations[durations.len() - 1]);
    Ok(())
}

async fn measure_detection(
    client: &Client,
    seed: &str,
    directory: &Path,
    signal: Signal,
    role: &str,
    is_reported: bool,
) -> Result<()> {
    let PoolReply::Service(status) = client.call_pool(seed, PoolRequest::GetServiceStatus).await? else {
        bail!("expected the service status");
    };
    let get_role = |server: ServerId| match status.voters.contains(&server) {
        true if server == status.leader => "leader",
        true => "voter",
        false => "other",
    };
    let map = client.get_delta(seed, MapVersion::default()).await?;
    let reachable = || map.servers.iter().filter(|(_, entry)| entry.is_reachable());
    let victim = reachable().filter(|(server, _)| get_role(*server) == role).choose(&mut rand::rng());
    let (server, entry) = victim.with_context(|| format!("no server has role {role:?}"))?;
    let observers = reachable().filter(|(id, _)| id != server).choose_multiple(&mut rand::rng(), OBSERVER_COUNT);
    try_join_all(observers.iter().map(|(_, observer)| client.get_delta(&observer.address, map.version))).await?;
    let pid = std::fs::read_to_string(directory.join(format!("server-{server}/pid")))?;
    let pid = Pid::from_raw(pid.trim().parse()?).context("the pid file holds 0")?;

    let start_time = Instant::now();
    kill_process(pid, signal)?;
    if is_reported {
        let instance = ServerInstance { server: *server, incarnation: entry.incarnation };
        let report = PoolRequest::ReportUnreachable { instance, is_refused: signal == Signal::KILL };
        client.call_pool(&observers[0].1.address, report).await?;
    }
    let wait_for_down = async |address: &str| {
        let is_down = |delta: MapDelta| delta.servers.iter().any(|(id, entry)| id == server && !entry.is_reachable());
        while !is_down(client.get_delta(address, map.version).await?) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        anyhow::Ok(start_time.elapsed())
    };
    let observations = try_join_all(observers.iter().map(|(_, observer)| wait_for_down(&observer.address)));
    let result = tokio::time::timeout(DETECTION_TIMEOUT, observations).await;
    if signal == Signal::STOP {
        kill_process(pid, Signal::CONT)?;
    }
    let mut durations = result??;
    durations.sort();
    let (first, last) = (durations[0].as_millis(), durations[durations.len() - 1].as_millis());
    println!("{role} {server} is Down after {first} to {last} ms");
    Ok(())
}
