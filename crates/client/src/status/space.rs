//! The space that a container can use. Unlike the pool's status, it needs only that container's credential.

use epochstore_protocol::{Request, Response, TargetSpace};
use futures::future::try_join_all;

use super::tolerate_failure;
use crate::support::reject_reply;
use crate::{Container, Error, Result};

/// Raw bytes, parity included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    /// The usage of the container's quota, or without one that of the pool.
    pub used_bytes: u64,
    /// What remains of the quota or of the pool, whichever is less.
    pub available_bytes: u64,
}

impl Container {
    /// Asks every reachable server for its space. That of a server which does not answer is omitted.
    pub async fn get_space(&self) -> Result<Space> {
        let session = self.get_pool().get_session();
        let placement = session.refresh_map().await?;
        let fetch_report = |server| async move {
            match session.call_server(server, Request::GetSpace(self.get_id())).await? {
                Response::Space(report) => Ok(report),
                other => Err(reject_reply(other)),
            }
        };
        let reachable = placement.get_map().iter_servers().filter(|(_, entry)| entry.is_reachable());
        let requests = Vec::from_iter(reachable.map(|(server, _)| tolerate_failure(fetch_report(server))));
        let reports = Vec::from_iter(try_join_all(requests).await?.into_iter().flatten());
        let Some(latest_report) = reports.iter().max_by_key(|report| report.catalog_version) else {
            return Err(Error::Unavailable("no server has reported its space".into()));
        };
        let available_bytes = TargetSpace::sum_available_bytes(reports.iter().flat_map(|report| &report.target_spaces));
        Ok(match latest_report.quota {
            Some(quota) => Space {
                used_bytes: quota.used_bytes,
                available_bytes: available_bytes.min(quota.get_remaining_bytes()),
            },
            None => Space { used_bytes: reports.iter().map(|report| report.used_bytes).sum(), available_bytes },
        })
    }
}
