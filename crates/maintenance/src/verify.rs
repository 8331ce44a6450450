//! Produces damage records: compares restarted holders with the index, and checks reports of bad fragments.

use std::pin::pin;
use std::time::Duration;

use epochstore_index::HolderList;
use epochstore_protocol::{
    ContainerId, Error, FragmentId, FragmentRequest, PoolRequest, Response, Result, ServerId, ServerInstance,
    StripeLocation, StripeScope,
};
use epochstore_session::Session;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use smallvec::SmallVec;
use tokio::time::{sleep, timeout};

use crate::context::{Context, PAGE_STRIPE_COUNT_MAX, ScanPosition, create_response_error};
use crate::damage_reports::inform_holder;
use crate::led_group::{GroupServers, LedGroup};
use crate::plan::{is_reachable, is_readable};

/// Upper bound of the reports of one group that are checked concurrently.
const CONCURRENT_CHECK_COUNT_MAX: usize = 8;
/// The pause per holder and page of compared stripes under heavy client load. It limits a leader to 100,000 lookups per second.
const LOADED_PAGE_DELAY: Duration = Duration::from_millis(10);
/// Fewer holders count as this many, because 18 leaders ask one restarted holder at once.
const LOADED_HOLDER_COUNT_MIN: usize = 9;
const CATALOG_LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);

/// Compares the unverified holders that are slow, or else those that are not, with the index. A holder that fails does not
/// stop the others. Holders at the same position share a scan, but a slow one would set its pace, and has its own.
pub(crate) async fn verify_holders(
    context: &Context,
    group: &LedGroup,
    servers: &GroupServers,
    are_slow: bool,
) -> Result<()> {
    let mut scans = Vec::<(ScanPosition, Vec<ServerInstance>)>::new();
    let unverified = servers.list_unverified(&group.damage.lock());
    for holder in unverified.into_iter().filter(|it| servers.placement.get_map().is_slow(it.server) == are_slow) {
        let position = group.damage.lock().resume_verification(holder);
        match scans.iter_mut().find(|(start, _)| !are_slow && *start == position) {
            Some((_, holders)) => holders.push(holder),
            None => scans.push((position, vec![holder])),
        }
    }
    let scans = scans.iter().map(|(start, holders)| compare_holders(context, group, *start, holders));
    join_all(scans).await.into_iter().collect()
}

async fn compare_holders(
    context: &Context,
    group: &LedGroup,
    start: ScanPosition,
    unverified: &[ServerInstance],
) -> Result<()> {
    let is_selected = |list: &HolderList| unverified.iter().any(|holder| list.holders.contains(&holder.server));
    let mut pages = pin!(context.resume_scan(group.id, start, is_selected));
    let (mut remaining, mut outcome, mut compared_count) = (unverified.to_vec(), Ok(()), 0);
    while !remaining.is_empty()
        && let Some((scope, stripes, position)) = pages.try_next().await?
    {
        compared_count += stripes.len();
        if compared_count >= PAGE_STRIPE_COUNT_MAX && context.throttle.is_client_load_heavy() {
            compared_count = 0;
            sleep(LOADED_PAGE_DELAY * remaining.len().max(LOADED_HOLDER_COUNT_MIN) as u32).await;
        }
        let calls = remaining.iter().map(|holder| find_missing(context, group, scope, &stripes, holder.server));
        let mut results = join_all(calls).await.into_iter();
        remaining.retain(|_| results.next().is_some_and(|result| result.map_err(|error| outcome = Err(error)).is_ok()));
        if !remaining.is_empty() {
            let mut damage = group.damage.lock();
            damage.compared_stripe_count += stripes.len() as u64;
            remaining.iter().for_each(|&holder| damage.advance_verification(holder, position));
        }
    }
    remaining.into_iter().for_each(|holder| group.damage.lock().finish_verification(holder));
    outcome
}

async fn find_missing(
    context: &Context,
    group: &LedGroup,
    scope: StripeScope,
    stripes: &[StripeLocation],
    holder: ServerId,
) -> Result<()> {
    let get_fragment = |stripe: &StripeLocation| {
        let index = stripe.holders.iter().position(|&other| other == holder)?;
        Some(FragmentId { stripe: stripe.id, index: index as u8 })
    };
    let fragments: Vec<_> = stripes.iter().filter_map(get_fragment).collect();
    if fragments.is_empty() {
        return Ok(());
    }
    for fragment in fetch_missing_fragments(&context.session, scope, holder, fragments).await? {
        group.record_damage((scope.container, fragment.stripe), holder);
    }
    Ok(())
}

/// Returns those of `fragments` that `holder` lacks.
pub(crate) async fn fetch_missing_fragments(
    session: &Session,
    scope: StripeScope,
    holder: ServerId,
    fragments: Vec<FragmentId>,
) -> Result<Vec<FragmentId>> {
    let request = FragmentRequest::FindMissing(fragments);
    match session.call_holder(holder, scope, request, SmallVec::new()).await?.response {
        Response::Fragments(missing) => Ok(missing),
        response => Err(create_response_error(holder, &response)),
    }
}

/// Turns each report into a damage record, defers it or drops it. A reader with an outdated location reports intact fragments too.
pub(crate) async fn check_reports(context: &Context, group: &LedGroup, servers: &GroupServers) -> Result<()> {
    let reports = group.damage.lock().list_reports();
    let checks = stream::iter(reports).map(|(container, fragment)| async move {
        check_report(context, group, servers, container, fragment).await?;
        group.damage.lock().remove_report(container, fragment);
        Ok(())
    });
    checks.buffer_unordered(CONCURRENT_CHECK_COUNT_MAX).fold(Ok(()), async |outcome, result| outcome.and(result)).await
}

async fn check_report(
    context: &Context,
    group: &LedGroup,
    servers: &GroupServers,
    container: ContainerId,
    fragment: FragmentId,
) -> Result<()> {
    let key = (container, fragment.stripe);
    let stripe = context.read_group(group.id, |view| view.index.get_stripe(container, fragment.stripe))?;
    let Some(stripe) = stripe else { return Ok(()) };
    let Some(&holder) = stripe.holders.get(usize::from(fragment.index)) else { return Ok(()) };
    if !is_reachable(servers.placement.get_map(), holder) {
        group.damage.lock().defer_report(container, fragment, holder);
        return Ok(());
    }
    let damaged_holders = group.damage.lock().get_damaged_holders(key);
    let scope = StripeScope { container, group: group.id };
    if is_readable(servers.placement.get_map(), holder, &damaged_holders)
        && context.fetch_fragment(scope, &stripe, fragment.index).await?.is_none()
        // The fragment may have been freed or moved, and then deleted, during the fetch.
        && context.read_group(group.id, |view| view.index.is_copy_referenced(container, fragment, holder))?
    {
        inform_holder(context, holder, scope, fragment).await;
        group.record_damage(key, holder);
        if !is_container_deleted(context, container).await {
            tracing::warn!(stripe = %stripe.id, index = fragment.index, %holder, "a fragment is missing or corrupt");
            context.counters.add_corrupt_fragment();
        }
    }
    Ok(())
}

/// A holder drops a deleted container's fragments as soon as it has the catalog, which this server may get later.
async fn is_container_deleted(context: &Context, container: ContainerId) -> bool {
    let lookup = timeout(CATALOG_LOOKUP_TIMEOUT, context.session.call_pool(PoolRequest::GetContainer(container)));
    context.get_catalog().is_deleted(container) || matches!(lookup.await, Ok(Err(Error::NotFound(_))))
}
