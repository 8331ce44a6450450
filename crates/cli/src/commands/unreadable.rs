//! `pool scrub` and `pool list-unreadable`: the checkpoints, files and arrays that have lost data.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use epochstore_client::{Container, Epoch, ObjectId, Pool, ReadPosition, Snapshot};
use epochstore_dataset::Run;
use epochstore_files::FileSystem;
use epochstore_protocol::{RunMarker, SnapshotKind};

use crate::output::{format_bytes, print_line, print_table, start_spinner};

const REPORT_CHECK_TIMEOUT: Duration = Duration::from_secs(300);
const REPORT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The kind of an item, and its name.
type Item = (&'static str, String);

pub async fn scrub_pool(pool: &Pool) -> Result<()> {
    let spinner = start_spinner("scrubbing");
    let before = pool.get_status().await?;
    pool.scrub().await?;
    // Leaders count a corrupt fragment only when they have checked its report.
    let (mut after, deadline) = (pool.get_status().await?, Instant::now() + REPORT_CHECK_TIMEOUT);
    while after.unverified_holder_count > 0 {
        ensure!(
            Instant::now() < deadline,
            "the scrub has ended, but its findings are not checked after timeout={REPORT_CHECK_TIMEOUT:?}; run `epochstore \
             wait`, and then `epochstore status`"
        );
        tokio::time::sleep(REPORT_POLL_INTERVAL).await;
        after = pool.get_status().await?;
    }
    drop(spinner);
    print_line(format!(
        "scrubbed {}; found {} corrupt fragments; {} stripes are degraded",
        format_bytes(after.scrubbed_bytes.saturating_sub(before.scrubbed_bytes)),
        after.corrupt_fragment_count.saturating_sub(before.corrupt_fragment_count),
        after.degraded_stripe_count
    ))?;
    list_unreadable(pool, None).await
}

/// Prints the unreadable items of one container or of all, and fails if there are any, or if a group does not answer.
pub async fn list_unreadable(pool: &Pool, container_name: Option<&str>) -> Result<()> {
    let containers = match container_name {
        Some(name) => vec![pool.open_container(name).await?],
        None => pool.list_containers().await?.iter().map(|record| Container::from_record(pool, record)).collect(),
    };
    let mut rows = Vec::new();
    for container in &containers {
        let snapshots = match container.list_snapshots().await {
            // The container was deleted after the listing.
            Err(epochstore_client::Error::NotFound(_)) => continue,
            result => result?,
        };
        for ((kind, name), states) in find_unreadable_items(container, snapshots).await? {
            rows.push([container.get_name().to_owned(), kind.to_owned(), name, states.join(", ")]);
        }
    }
    let item_count = rows.len();
    print_table(["CONTAINER", "KIND", "NAME", "UNREADABLE IN"], rows)?;
    ensure!(
        item_count == 0,
        "{item_count} checkpoints, files, arrays or objects have unreadable data; start the absent servers, or delete that \
         data or write it again"
    );
    Ok(())
}

/// Returns each item with the states in which it is unreadable: the latest one, and `snapshots`.
async fn find_unreadable_items(
    container: &Container,
    mut snapshots: Vec<Snapshot>,
) -> Result<BTreeMap<Item, Vec<String>>> {
    snapshots.sort_by_key(|snapshot| snapshot.epoch);
    let epochs = Vec::from_iter(snapshots.iter().map(|snapshot| snapshot.epoch).chain([Epoch::MAX]));
    let objects_by_state = container.find_unreadable_objects(&epochs).await?;
    let (run, mut items) = (Run::new(container.clone()), BTreeMap::<_, Vec<_>>::new());
    for (index, objects) in objects_by_state.into_iter().enumerate().filter(|(_, objects)| !objects.is_empty()) {
        let snapshot = snapshots.get(index);
        let found = match snapshot.map(|snapshot| (snapshot, SnapshotKind::parse_name(&snapshot.name))) {
            None | Some((_, SnapshotKind::User)) => name_objects(&run, snapshot, objects).await,
            // Both end with their readers, so the operator has nothing to delete.
            Some((_, SnapshotKind::Lease | SnapshotKind::Run(RunMarker::Deleted, _))) => continue,
            Some((snapshot, SnapshotKind::Run(_, id))) => {
                run.list_checkpoint_objects(id, snapshot).await.map_err(Into::into).map(|required| {
                    let item = ("checkpoint", format!("step {}, id {}", id.step, id.serial));
                    Vec::from_iter((!required.is_disjoint(&objects)).then_some(item))
                })
            }
        };
        // Retention or a user may have deleted the snapshot meanwhile.
        if let (Err(_), Some(snapshot)) = (&found, snapshot)
            && !container.list_snapshots().await?.iter().any(|other| other.name == snapshot.name)
        {
            continue;
        }
        for item in found? {
            items.entry(item).or_default().push(snapshot.map_or("(latest)".into(), |snapshot| snapshot.name.clone()));
        }
    }
    Ok(items)
}

async fn name_objects(run: &Run, snapshot: Option<&Snapshot>, mut objects: BTreeSet<ObjectId>) -> Result<Vec<Item>> {
    let container = run.get_container();
    let position = snapshot.map_or(ReadPosition::Latest, |snapshot| ReadPosition::Epoch(snapshot.epoch));
    let arrays = container.list_arrays("", &position).await?.value;
    let arrays = arrays.iter().filter(|array| objects.remove(&array.get_object()));
    let mut items = Vec::from_iter(arrays.map(|array| ("array", array.get_name().to_owned())));
    let snapshot_name = snapshot.map(|snapshot| snapshot.name.as_str());
    let file_system = FileSystem::open(container.clone(), snapshot_name, Default::default()).await?;
    let paths = file_system.find_paths_of_objects(&objects).await?;
    items.extend(objects.iter().map(|&object| match (paths.get(&object), run.identify_attempt(object)) {
        (Some(path), _) => ("file", String::from_utf8_lossy(path).into_owned()),
        (None, Some(id)) => ("attempt", format!("id {id}")),
        (None, None) => ("object", object.0.to_string()),
    }));
    Ok(items)
}
