//! Joins the client hosts of one measurement, with values in the pool as the only channel between them.
//!
//! Host 0, the root, creates a container for the job and deletes it when it ends, which also ends hosts that still wait.
//! Every host polls a dkey of its own, so that waiting hosts load different groups.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use epochstore_client::{Blocking, ContainerOptions, Error, Object, ObjectId, Pool, ReadPosition};
use epochstore_protocol::{decode, encode};
use futures::future::try_join_all;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::options::parse_seconds;

const MESSAGE_OBJECT: ObjectId = ObjectId(u128::from_be_bytes(*b"\0epochstorehosts"));
/// A barrier is late by at most this, plus one write and one read.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const CONTAINER_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// In a large job the interval is this per host, which bounds the rate of lookups.
const CONTAINER_POLL_INTERVAL_PER_HOST: Duration = Duration::from_millis(20);
const DEFAULT_HOST_TIMEOUT: Duration = Duration::from_secs(600);
const ROOT_INDEX: u32 = 0;

/// The position of this host among those that run one measurement together.
#[derive(Clone, Debug, Default, Args)]
#[command(next_help_heading = "Several client hosts (run the same command once on each)")]
pub(crate) struct HostOptions {
    /// Count of hosts
    #[arg(long, value_name = "N", requires_all = ["host_index", "job"])]
    host_count: Option<u32>,
    /// This host's index, from 0. Host 0 prints the result
    #[arg(long, value_name = "I", requires = "host_count")]
    host_index: Option<u32>,
    /// A name that all hosts share and that no other running measurement has
    #[arg(long, value_name = "NAME", requires = "host_count")]
    job: Option<String>,
    /// Fail after waiting this long for another host [default: 600]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, requires = "host_count")]
    host_timeout: Option<Duration>,
}

/// One host's end of the channel. With a single host there is no channel, and the root's calls do nothing.
pub(crate) struct HostGroup<'a> {
    pool: &'a Blocking<Pool>,
    pub(crate) host_index: u32,
    pub(crate) host_count: u32,
    timeout: Duration,
    messages: Option<Object>,
}

impl<'a> HostGroup<'a> {
    /// Creates the job's container on the root, and waits for it on the other hosts.
    pub(crate) fn join(pool: &'a Blocking<Pool>, options: &HostOptions) -> Result<Self> {
        let (host_index, host_count) = (options.host_index.unwrap_or(ROOT_INDEX), options.host_count.unwrap_or(1));
        ensure!(host_index < host_count, "--host-index {host_index} must be below --host-count {host_count}");
        let timeout = options.host_timeout.unwrap_or(DEFAULT_HOST_TIMEOUT);
        let mut group = Self { pool, host_index, host_count, timeout, messages: None };
        let Some(job) = options.job.as_ref().filter(|_| host_count > 1) else { return Ok(group) };
        let name = format!("bench-job-{job}");
        let container = if group.is_root() {
            pool.block_on(pool.create_container(&name, ContainerOptions::default()))
                .with_context(|| format!("cannot start job {job:?}; if an earlier run was killed, use another --job"))?
        } else {
            let interval = CONTAINER_POLL_INTERVAL.max(CONTAINER_POLL_INTERVAL_PER_HOST * host_count);
            group.poll_until("host 0 to start the job", interval, || {
                match pool.block_on(pool.open_container(&name)) {
                    Err(Error::NotFound(_)) => Ok(None),
                    result => Ok(Some(result?)),
                }
            })?
        };
        group.messages = Some(container.open_object(MESSAGE_OBJECT)?);
        let expected_count = group.share_from_root("host count", || Ok(host_count))?;
        ensure!(expected_count == host_count, "--host-count is {host_count} here, but {expected_count} on host 0");
        Ok(group)
    }

    pub(crate) fn is_root(&self) -> bool {
        self.host_index == ROOT_INDEX
    }

    /// Returns the value that `compute` returns on the root, where alone it is called. A `topic` is used once.
    pub(crate) fn share_from_root<T>(&self, topic: &str, compute: impl FnOnce() -> Result<T>) -> Result<T>
    where
        T: Serialize + DeserializeOwned,
    {
        if !self.is_root() {
            return Ok(self.receive_messages(topic, vec![ROOT_INDEX])?.remove(0));
        }
        let value = compute()?;
        self.send_messages(topic, 1..self.host_count, &value)?;
        Ok(value)
    }

    /// Sends `value` from a host other than the root to the root's [`Self::gather`].
    pub(crate) fn send_to_root(&self, topic: &str, value: &impl Serialize) -> Result<()> {
        self.send_messages(topic, ROOT_INDEX..ROOT_INDEX + 1, value)
    }

    /// Returns, on the root, what each of the other hosts sent, in the order of their indexes.
    pub(crate) fn gather<T: DeserializeOwned>(&self, topic: &str) -> Result<Vec<T>> {
        self.receive_messages(topic, (1..self.host_count).collect())
    }

    /// Returns on the root once all hosts have called this. The other hosts do not wait.
    pub(crate) fn report_ready(&self) -> Result<()> {
        if self.is_root() { self.gather::<()>("ready").map(drop) } else { self.send_to_root("ready", &()) }
    }

    fn send_messages(&self, topic: &str, receivers: std::ops::Range<u32>, value: &impl Serialize) -> Result<()> {
        let Some(object) = &self.messages else { return Ok(()) };
        let (akey, bytes) = (build_akey(topic, self.host_index), bytes::Bytes::from(encode(value)));
        let puts = receivers
            .map(async |receiver| object.put_if(&receiver.to_be_bytes(), akey.as_bytes(), None, bytes.clone()).await);
        match self.pool.block_on(try_join_all(puts)) {
            Err(Error::ConditionFailed(_)) => bail!("two hosts have --host-index {}", self.host_index),
            result => result.map(drop).with_context(|| format!("cannot send {topic:?} to another host")),
        }
    }

    fn receive_messages<T: DeserializeOwned>(&self, topic: &str, senders: Vec<u32>) -> Result<Vec<T>> {
        let Some(object) = &self.messages else { return Ok(Vec::new()) };
        let mut messages: Vec<_> = senders.into_iter().map(|sender| (sender, None)).collect();
        let result = self.poll_until(&format!("{topic:?}"), POLL_INTERVAL, || {
            let missing: Vec<_> = messages.iter_mut().filter(|(_, message)| message.is_none()).collect();
            let keys: Vec<_> =
                missing.iter().map(|(sender, _)| (self.host_index.to_be_bytes(), build_akey(topic, *sender))).collect();
            let values = match self.pool.block_on(object.get_many(&keys, &ReadPosition::Latest)) {
                Err(Error::NotFound(_)) => bail!("host 0 has ended the job"),
                result => result?.value,
            };
            for ((_, message), value) in missing.into_iter().zip(values) {
                *message = value.map(|stored| decode(&stored.value)).transpose()?;
            }
            Ok(messages.iter().all(|(_, message)| message.is_some()).then_some(()))
        });
        let get_message = |(sender, message): (u32, Option<T>)| message.ok_or(sender);
        match messages.into_iter().map(get_message).collect() {
            Ok(values) => Ok(values),
            Err(sender) => result.map(|()| Vec::new()).with_context(|| format!("no message from host {sender}")),
        }
    }

    fn poll_until<T>(
        &self,
        description: &str,
        interval: Duration,
        mut poll: impl FnMut() -> Result<Option<T>>,
    ) -> Result<T> {
        let start_time = Instant::now();
        loop {
            if let Some(value) = poll()? {
                return Ok(value);
            }
            ensure!(start_time.elapsed() < self.timeout, "waited --host-timeout {:?} for {description}", self.timeout);
            std::thread::sleep(interval);
        }
    }
}

impl Drop for HostGroup<'_> {
    fn drop(&mut self) {
        if let Some(object) = self.messages.as_ref().filter(|_| self.is_root())
            && let name = object.get_container().get_name()
            && let Err(error) = self.pool.block_on(self.pool.delete_container(name))
        {
            eprintln!("warning: cannot delete container {name:?}: {error}");
        }
    }
}

fn build_akey(topic: &str, sender: u32) -> String {
    format!("{topic} from {sender}")
}
