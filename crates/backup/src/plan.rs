//! Divides a delta among data files, by groups and by hashes. A file's share therefore stays the same while aggregation
//! changes the stored pieces, and no process needs the list of all changes.

use std::ops::Range;

use epochstore_archive::choose_file_count;
use epochstore_client::{DeltaReader, DeltaSlice, Result};
use epochstore_protocol::GroupId;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

/// The count of groups whose changes are counted at once.
const CONCURRENT_GROUP_COUNT: usize = 8;

/// One slice of each of consecutive groups.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct FilePlan {
    groups: Range<u16>,
    slice_index: u32,
    slice_count: u32,
    /// An estimate.
    pub(crate) byte_count: u64,
}

impl FilePlan {
    pub(crate) fn iter_slices(&self) -> impl Iterator<Item = DeltaSlice> + use<> {
        let (index, count) = (self.slice_index, self.slice_count);
        self.groups.clone().map(move |group| DeltaSlice { group: GroupId(group), index, count })
    }
}

/// `groups` are all those of the pool.
pub(crate) async fn plan_files(reader: &DeltaReader, groups: Vec<GroupId>) -> Result<Vec<FilePlan>> {
    let counts = Vec::from_iter(groups.into_iter().map(|group| reader.count_group_bytes(group).boxed()));
    let group_bytes: Vec<u64> = stream::iter(counts).buffered(CONCURRENT_GROUP_COUNT).try_collect().await?;
    Ok(divide_groups(&group_bytes))
}

fn divide_groups(group_bytes: &[u64]) -> Vec<FilePlan> {
    let total_bytes: u64 = group_bytes.iter().sum();
    let (file_bytes_max, mut files) = (total_bytes.div_ceil(choose_file_count(total_bytes).into()), Vec::new());
    for (group, &byte_count) in (0..).zip(group_bytes).filter(|(_, byte_count)| **byte_count > 0) {
        match files.last_mut() {
            Some(FilePlan { groups, slice_count: 1, byte_count: file_bytes, .. })
                if *file_bytes + byte_count <= file_bytes_max =>
            {
                (groups.end, *file_bytes) = (group + 1, *file_bytes + byte_count);
            }
            _ => {
                let slice_count = byte_count.div_ceil(file_bytes_max) as u32;
                let byte_count = byte_count / u64::from(slice_count);
                let plan_slice =
                    |slice_index| FilePlan { groups: group..group + 1, slice_index, slice_count, byte_count };
                files.extend((0..slice_count).map(plan_slice));
            }
        }
    }
    files
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_have_each_slice_of_each_changed_group_once() {
        assert_eq!(divide_groups(&[0, 0]), []);
        let group_bytes = [0, 1, 5 << 20, 900 << 30, 0, 7, 3 << 30, 3 << 30, 0, 48];
        let files = divide_groups(&group_bytes);
        assert!(files.iter().all(|file| file.byte_count <= 4 << 30));
        for (group, _) in (0..).map(GroupId).zip(group_bytes).filter(|(_, byte_count)| *byte_count > 0) {
            let slices =
                Vec::from_iter(files.iter().flat_map(FilePlan::iter_slices).filter(|slice| slice.group == group));
            let count = slices[0].count;
            assert_eq!(slices, Vec::from_iter((0..count).map(|index| DeltaSlice { group, index, count })));
        }
    }
}
