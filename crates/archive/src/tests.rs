use std::fs;
use std::path::Path;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use epochstore_protocol::{Error, Result};
use futures::{FutureExt, stream};

use crate::part::choose_file_count;
use crate::pipeline::RecordLoad;
use crate::{Archive, ArchiveHeader, ArchiveId, Part, Pipeline, Record};

const FILE_COUNT: u32 = 3;
const KIND: &str = "test";

fn build_header(id: u8) -> ArchiveHeader {
    let (kind, title) = (KIND.to_owned(), format!("contents {id}"));
    ArchiveHeader { id: ArchiveId([id; 16]), file_count: FILE_COUNT, kind, title, description: "description".into() }
}

/// File 0 is empty.
fn build_records(file: u32) -> Vec<Record> {
    let build_record =
        |index: u8| Record { key: vec![index].into(), payload: vec![vec![file as u8; index.into()].into()] };
    (0..2 * file as u8).map(build_record).collect()
}

fn build_load(result: Result<Record>) -> RecordLoad {
    // Two of these exceed the pipeline's buffer.
    RecordLoad { memory_bytes: 100 << 20, progress_bytes: 1, future: async { result }.boxed() }
}

/// Returns the count of missing files.
async fn write_part(directory: &Path, id: u8, part: Part) -> Result<u32> {
    let (archive, pipeline) = (Archive::create(directory, build_header(id)).await?, Pipeline::new(Arc::default())?);
    let write_file = |file| {
        archive.write_file(
            file,
            pipeline.load_records(stream::iter(build_records(file).into_iter().map(Ok).map(build_load).map(Ok))),
        )
    };
    pipeline.transfer_files(archive.prepare_part(part).await?, write_file).await?;
    archive.complete().await
}

async fn read_archive(directory: &Path) -> Result<()> {
    let (archive, pipeline) = (Archive::open(directory, KIND).await?, Pipeline::new(Arc::default())?);
    assert_eq!(archive.get_header(), &build_header(1));
    for file in 0..FILE_COUNT {
        let records = Mutex::new(Vec::new());
        let consume = |record| {
            records.lock().unwrap().push(record);
            async { Ok(()) }
        };
        let result = archive.read_file(file, &pipeline).consume_records(consume).await;
        let (records, expected) = (records.into_inner().unwrap(), build_records(file));
        assert!(expected.starts_with(&records), "a damaged record was delivered");
        result?;
        assert_eq!(records, expected);
    }
    Ok(())
}

async fn assert_refusal(directory: &Path, expected_text: &str) {
    let message = read_archive(directory).await.expect_err(expected_text).to_string();
    assert!(message.contains(expected_text), "{message:?} lacks {expected_text:?}");
}

fn list_names(directory: &Path) -> Vec<String> {
    let entries = fs::read_dir(directory).unwrap();
    let mut names = Vec::from_iter(entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()));
    names.sort();
    names
}

#[tokio::test]
async fn last_part_completes_the_archive() {
    let directory = tempfile::tempdir().unwrap();
    let path = &directory.path().join("new/archive");
    assert_eq!(write_part(path, 1, Part::new(1, 2).unwrap()).await, Ok(1));
    assert_refusal(path, "is incomplete").await;
    assert!(matches!(write_part(path, 2, Part::WHOLE).await, Err(Error::AlreadyExists(_))));
    fs::write(path.join("data-000000.partial-killed"), "").unwrap();
    assert_eq!(write_part(path, 1, Part::new(0, 3).unwrap()).await, Ok(0));
    assert_eq!(list_names(path), ["data-000000", "data-000001", "data-000002", "header", "manifest"]);
    read_archive(path).await.unwrap();
    assert!(matches!(Archive::open(path, "other").await, Err(Error::InvalidArgument(_))));
    assert!(matches!(write_part(directory.path(), 1, Part::WHOLE).await, Err(Error::AlreadyExists(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_parts_complete_one_archive() {
    for _ in 0..20 {
        let directory = tempfile::tempdir().unwrap();
        let parts = (0..5).map(|index| write_part(directory.path(), 1, Part::new(index, 5).unwrap()));
        assert!(futures::future::try_join_all(parts).await.unwrap().contains(&0));
        read_archive(directory.path()).await.unwrap();
    }
}

#[tokio::test]
async fn failed_load_leaves_no_file() {
    let directory = tempfile::tempdir().unwrap();
    let archive = Archive::create(directory.path(), build_header(1)).await.unwrap();
    let loads = [Ok(Record { key: Bytes::new(), payload: vec![] }), Err(Error::Aborted)].into_iter().map(build_load);
    assert_eq!(
        archive.write_file(0, Pipeline::new(Arc::default()).unwrap().load_records(stream::iter(loads.map(Ok)))).await,
        Err(Error::Aborted)
    );
    assert_eq!(list_names(directory.path()), ["header"]);
}

#[tokio::test]
async fn every_damaged_byte_and_truncation_is_refused_by_name() {
    let directory = tempfile::tempdir().unwrap();
    write_part(directory.path(), 1, Part::WHOLE).await.unwrap();
    for name in list_names(directory.path()) {
        let path = directory.path().join(&name);
        let original = fs::read(&path).unwrap();
        for offset in 0..original.len() {
            let mut damaged = original.clone();
            damaged[offset] ^= 1 << (offset % 8);
            for contents in [&damaged[..], &original[..offset]] {
                fs::write(&path, contents).unwrap();
                assert_refusal(directory.path(), &name).await;
            }
        }
        fs::write(&path, original).unwrap();
    }
    read_archive(directory.path()).await.unwrap();
}

#[tokio::test]
async fn foreign_missing_and_linked_files_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let [own, foreign] = ["own", "foreign"].map(|name| directory.path().join(name));
    write_part(&own, 1, Part::WHOLE).await.unwrap();
    write_part(&foreign, 2, Part::WHOLE).await.unwrap();
    let (path, outside_path) = (own.join("data-000001"), directory.path().join("outside"));
    fs::rename(&path, &outside_path).unwrap();
    assert_refusal(&own, "data-000001").await;
    for (source, expected_text) in
        [(foreign.join("data-000001"), "belongs to archive"), (own.join("data-000002"), "index 2")]
    {
        fs::copy(source, &path).unwrap();
        assert_refusal(&own, expected_text).await;
    }
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&outside_path, &path).unwrap();
    assert_refusal(&own, "symbolic link").await;
    fs::remove_file(&path).unwrap();
    assert_eq!(write_part(&own, 1, Part::WHOLE).await, Ok(0));
    read_archive(&own).await.unwrap();
}

#[test]
fn parts_divide_all_files_evenly() {
    for (file_count, part_count) in [(1, 4), (96, 7), (28_032, 1000)] {
        let ranges =
            Vec::from_iter((0..part_count).map(|index| Part::new(index, part_count).unwrap().select_files(file_count)));
        assert!(ranges.iter().cloned().flatten().eq(0..file_count));
        assert!(ranges.iter().all(|range| range.len() as u32 <= file_count.div_ceil(part_count)));
    }
    assert_eq!([0, 1 << 40, 120_000_000_000_000].map(choose_file_count), [1, 288, 28_032]);
    assert_eq!("2/8".parse(), Part::new(2, 8));
    assert!(["8/8", "0/0", "1", "-1/2", "a/b"].iter().all(|text| text.parse::<Part>().is_err()));
}
