//! Finds the streams that may have some elements of a variable.

use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Error, Object, ReadPosition, Result, StreamReader};
use epochstore_protocol::draw_random_id;
use foldhash::HashMap;
use parking_lot::Mutex;

use super::cache::{CacheScope, LoadCache, run_loads};
use crate::Hyperslab;
use crate::format::{
    DeferredIndex, Directory, DirectoryEntry, DirectoryPage, INDEX_DKEY_PREFIX, Leaf, Manifest, ManifestStream,
    PageContents, Region, StoredRegion, StreamEntry, decompress_page, decompress_record, get_index_akey,
    get_stored_item, open_index_object,
};
use crate::geometry::{Fingerprint, Hull};

/// No directory has more levels than this, even with pages of two entries.
const LEVEL_COUNT_MAX: usize = 40;

pub(crate) struct DirectoryReader {
    /// The attempt's object.
    pub(crate) object: Object,
    pub(crate) position: ReadPosition,
    pub(crate) manifest: Arc<Manifest>,
    pages: PageReader,
    scope: Arc<CacheScope>,
    deferred: tokio::sync::Mutex<IndexState>,
}

enum IndexState {
    Unknown,
    Absent,
    Loaded(Arc<(DeferredIndex, PageReader)>),
}

struct PageReader {
    object: Object,
    position: ReadPosition,
    first_name: u64,
    stream_lengths: Vec<u64>,
    /// The page streams of a commit that has not stored them yet.
    unstored: Vec<Bytes>,
    readers: Mutex<HashMap<u32, Arc<StreamReader>>>,
    /// By stream index and offset.
    cache: LoadCache<(u32, u64), PageContents>,
}

impl DirectoryReader {
    /// The directory of each variable of `manifest` must exist.
    pub(super) fn new(
        object: Object,
        position: ReadPosition,
        manifest: Arc<Manifest>,
        scope: &Arc<CacheScope>,
    ) -> Self {
        let first_name = ManifestStream::get_first_name(&object);
        let pages =
            PageReader::new(object.clone(), position.clone(), first_name, manifest.page_stream_lengths.clone(), scope);
        Self { object, position, manifest, pages, scope: scope.clone(), deferred: IndexState::Unknown.into() }
    }

    /// Lets a commit read its variables before it has stored the `page_streams`.
    pub(crate) fn set_unstored_pages(&mut self, page_streams: Vec<Bytes>) {
        self.pages.unstored = page_streams;
    }

    pub(crate) fn get_directory(&self, variable: u32) -> &Directory {
        &self.manifest.directories[self.manifest.variables[variable as usize].directory as usize]
    }

    /// Reads the deferred index again, and returns whether it exists.
    pub(crate) async fn reload_deferred_index(&self) -> bool {
        *self.deferred.lock().await = IndexState::Unknown;
        self.load_deferred_index().await.is_some()
    }

    /// Returns a key that variables of one shape share if the entries that are found for one also serve the others.
    pub(super) async fn resolve_directory(&self, variable: u32) -> u32 {
        let listed = self.manifest.variables[variable as usize].directory;
        if self.get_directory(variable).pages.is_some() {
            return listed;
        }
        let directory =
            self.load_deferred_index().await.and_then(|loaded| loaded.0.variables.get(variable as usize).copied());
        // Variables without an index share no key, because the index may appear before their entries are found.
        directory.map_or(listed, |directory| directory.saturating_add(self.manifest.directories.len() as u32))
    }

    /// Returns the entries of `variable` whose hulls, and those of their pages, `is_match` accepts. A deferred directory
    /// without an index has an entry for every stream.
    pub(super) async fn find_entries(
        &self,
        variable: u32,
        is_match: impl Fn(&Hull) -> bool,
    ) -> Result<Vec<DirectoryEntry>> {
        let shape = &self.manifest.variables[variable as usize].definition.shape;
        let leaves = match &self.get_directory(variable).pages {
            Some(pages) => Some(self.pages.find_leaves(pages, &is_match).await?),
            None => Box::pin(self.find_deferred_leaves(variable, &is_match)).await,
        };
        let Some(leaves) = leaves else {
            let hull = Hull::from_intervals(&Hyperslab::select_all(shape).list_intervals());
            let region = Region {
                hull,
                fingerprint: Fingerprint::default(),
                element_count: 0,
                is_box: false,
                samples: Default::default(),
            };
            let streams = self.list_streams().await?.into_iter();
            return Ok(streams.map(|stream| DirectoryEntry { stream, region: region.clone() }).collect());
        };
        let (mut entries, mut found) = (Vec::new(), Vec::new());
        for leaf in leaves {
            match &*leaf {
                Leaf::Regions { streams, regions } => {
                    let mut bytes = &regions[..];
                    for &stream in streams {
                        let region = StoredRegion::decode_next(&mut bytes, shape)?.expand_if(&is_match);
                        found.extend(region.map(|region| (stream, region)));
                    }
                }
                Leaf::Entries(page) => {
                    entries.extend(page.iter().filter(|entry| is_match(&entry.region.hull)).cloned())
                }
                Leaf::Streams(_) => return Err(Error::Malformed("a directory has a page of the stream table".into())),
            }
        }
        found.sort_unstable_by_key(|(stream, _)| *stream);
        let find_page = |stream: u32| {
            self.manifest.stream_table.partition_point(|&(first, _)| first <= stream).wrapping_sub(1) as u32
        };
        let chunks = found.chunk_by(|left, right| find_page(left.0) == find_page(right.0));
        let loads = chunks.map(|chunk| self.resolve_streams(find_page(chunk[0].0), chunk)).collect();
        entries.extend(run_loads(loads).await?.into_iter().flatten());
        Ok(entries)
    }

    /// Returns the stream table.
    pub(crate) async fn list_streams(&self) -> Result<Vec<StreamEntry>> {
        let pages =
            run_loads(self.manifest.stream_table.iter().map(|(_, page)| self.pages.load_page(page)).collect()).await?;
        Ok(pages.iter().map(get_streams).collect::<Result<Vec<_>>>()?.concat())
    }

    /// Looks up the streams of `regions`, which are all in one page of the stream table.
    async fn resolve_streams(&self, page_index: u32, regions: &[(u32, Region)]) -> Result<Vec<DirectoryEntry>> {
        let (first_stream, page) = get_stored_item(&self.manifest.stream_table, page_index, "page")?;
        let contents = self.pages.load_page(page).await?;
        let build_entry = |(stream, region): &(u32, Region)| {
            let stream = get_stored_item(get_streams(&contents)?, stream.wrapping_sub(*first_stream), "stream")?;
            Ok(DirectoryEntry { stream: stream.clone(), region: region.clone() })
        };
        regions.iter().map(build_entry).collect()
    }

    async fn find_deferred_leaves(&self, variable: u32, is_match: impl Fn(&Hull) -> bool) -> Option<Vec<Arc<Leaf>>> {
        let (index, pages) = &*self.load_deferred_index().await?;
        let directory = index.directories.get(*index.variables.get(variable as usize)? as usize)?;
        let result = pages.find_leaves(directory, is_match).await;
        if result.as_ref().is_err_and(|error| !matches!(error, Error::Unavailable(_))) {
            *self.deferred.lock().await = IndexState::Absent;
        }
        result.ok()
    }

    /// The index only saves time, so a failure counts as its absence. After `Unavailable`, the next call tries again.
    async fn load_deferred_index(&self) -> Option<Arc<(DeferredIndex, PageReader)>> {
        let mut state = self.deferred.lock().await;
        if let IndexState::Unknown = *state {
            match Box::pin(self.read_index_copy()).await {
                Ok(Some(loaded)) => *state = IndexState::Loaded(loaded.into()),
                Err(Error::Unavailable(_)) => {}
                Ok(None) | Err(_) => *state = IndexState::Absent,
            }
        }
        if let IndexState::Loaded(loaded) = &*state { Some(loaded.clone()) } else { None }
    }

    /// Reads the deferred index from a random group.
    async fn read_index_copy(&self) -> Result<Option<(DeferredIndex, PageReader)>> {
        let object = open_index_object(self.object.get_container());
        let dkey =
            ManifestStream::Attributes.open_at(&object, draw_random_id()?).find_colocated_dkey(INDEX_DKEY_PREFIX);
        let Some(stored) = object.get(&dkey, &get_index_akey(&self.object), &ReadPosition::Latest).await?.value else {
            return Ok(None);
        };
        let mut index = decompress_record::<DeferredIndex>(&stored.value)?;
        let lengths = std::mem::take(&mut index.page_stream_lengths);
        let pages = PageReader::new(object, ReadPosition::Latest, index.first_name, lengths, &self.scope);
        Ok(Some((index, pages)))
    }
}

fn get_streams(contents: &PageContents) -> Result<&[StreamEntry]> {
    if let PageContents::Leaf(leaf) = contents
        && let Leaf::Streams(streams) = &**leaf
    {
        return Ok(streams);
    }
    Err(Error::Malformed("the stream table has a page of a directory".into()))
}

impl PageReader {
    fn new(
        object: Object,
        position: ReadPosition,
        first_name: u64,
        stream_lengths: Vec<u64>,
        scope: &Arc<CacheScope>,
    ) -> Self {
        let ((unstored, readers), cache) = (Default::default(), LoadCache::new(scope));
        Self { object, position, first_name, stream_lengths, unstored, readers, cache }
    }

    async fn find_leaves(
        &self,
        pages: &[(Hull, DirectoryPage)],
        is_match: impl Fn(&Hull) -> bool,
    ) -> Result<Vec<Arc<Leaf>>> {
        let select_pages = |pages: &[(Hull, DirectoryPage)]| {
            Vec::from_iter(pages.iter().filter(|(hull, _)| is_match(hull)).map(|(_, page)| page.clone()))
        };
        let (mut level, mut leaves) = (select_pages(pages), Vec::new());
        for _ in 0..LEVEL_COUNT_MAX {
            let pages = std::mem::take(&mut level);
            for contents in run_loads(pages.iter().map(|page| self.load_page(page)).collect()).await? {
                match contents {
                    PageContents::Leaf(leaf) => leaves.push(leaf),
                    PageContents::Children(children) => level.extend(select_pages(&children)),
                }
            }
            if level.is_empty() {
                return Ok(leaves);
            }
        }
        Err(Error::Malformed(format!("a directory has more than {LEVEL_COUNT_MAX} levels")))
    }

    async fn load_page(&self, page: &DirectoryPage) -> Result<PageContents> {
        let (stream_index, offset, length) = match *page {
            DirectoryPage::Inline(ref leaf) => return Ok(PageContents::Leaf(leaf.clone())),
            DirectoryPage::Stored { stream_index, offset, length } => (stream_index, offset, length),
        };
        let load = || async {
            let contents = match self.unstored.get(stream_index as usize) {
                Some(bytes) => decompress_page(&bytes[offset as usize..][..length as usize])?,
                None => decompress_page(&Box::pin(self.open_reader(stream_index)?.read_range(offset, length)).await?)?,
            };
            Ok((contents.clone(), contents.get_memory_bytes()))
        };
        self.cache.get_or_load((stream_index, offset), load).await
    }

    fn open_reader(&self, stream_index: u32) -> Result<Arc<StreamReader>> {
        let length = *get_stored_item(&self.stream_lengths, stream_index, "page stream")?;
        let open = || {
            ManifestStream::Pages(stream_index)
                .open_at(&self.object, self.first_name)
                .open_reader(length, self.position.clone())
        };
        Ok(self.readers.lock().entry(stream_index).or_insert_with(|| Arc::new(open())).clone())
    }
}
