//! Finds the streams that may have some elements of a variable.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use epochstore_client::{Error, Object, ReadPosition, Result, StreamReader};
use foldhash::HashMap;
use futures::FutureExt;
use parking_lot::Mutex;

use super::cache::{CacheScope, LoadCache, run_loads};
use super::deferred::ShardStore;
use crate::format::{
    Directory, DirectoryEntry, DirectoryPage, IndexShard, Leaf, Manifest, ManifestStream, PageContents, PageList,
    Region, StoredRegion, StreamEntry, decompress_page, get_stored_item, open_index_object,
};
use crate::geometry::Hull;
use crate::write::build_index_shard;

/// No directory has more levels than this, even with pages of two entries.
const LEVEL_COUNT_MAX: usize = 40;

pub(crate) struct DirectoryReader {
    /// The attempt's object.
    pub(crate) object: Object,
    pub(crate) position: ReadPosition,
    pub(crate) manifest: Arc<Manifest>,
    pages: PageSource,
    /// By first name, stream index and offset.
    page_cache: LoadCache<(u64, u32, u64), PageContents>,
    /// The shards of each variable that has a deferred directory.
    variable_shards: HashMap<u32, Vec<u32>>,
    /// Held during the build of a shard, to bound the memory of concurrent gets.
    pub(crate) build_lock: tokio::sync::Mutex<()>,
    /// By index. `None` has the latest build.
    shards: LoadCache<(u32, Option<ShardReplacement>), Arc<LoadedShard>>,
    /// Whether this reader may still store shards. `None` in a commit, which neither loads nor stores any.
    is_writable: Option<AtomicBool>,
    /// Whether this reader has needed a shard that was not stored.
    pub(super) has_missed_shard: AtomicBool,
}

/// The first name of an unreadable build of a shard, and whether its replacement may be a stored one.
type ShardReplacement = (u64, bool);

struct LoadedShard {
    /// The index in `directories` of each variable.
    variables: HashMap<u32, usize>,
    directories: Vec<(Vec<u32>, PageList)>,
    pages: PageSource,
}

/// The page streams of a manifest or of a shard.
struct PageSource {
    object: Object,
    position: ReadPosition,
    first_name: u64,
    stream_lengths: Vec<u64>,
    /// Their contents, if they are not stored.
    unstored: Vec<Bytes>,
    readers: Mutex<HashMap<u32, Arc<StreamReader>>>,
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
        let pages = PageSource::new(object.clone(), position.clone(), first_name, manifest.page_stream_lengths.clone());
        let mut variable_shards = HashMap::<_, Vec<_>>::default();
        for (index, scope) in (0..).zip(&manifest.index_shards) {
            scope.variables.iter().for_each(|&variable| variable_shards.entry(variable).or_default().push(index));
        }
        let (page_cache, shards) = (LoadCache::new(scope), LoadCache::new(scope));
        Self {
            object,
            position,
            manifest,
            pages,
            page_cache,
            variable_shards,
            build_lock: ().into(),
            shards,
            is_writable: None,
            has_missed_shard: false.into(),
        }
    }

    /// Lets this reader share the shards of its checkpoint with other processes. The manifest must be final.
    pub(super) fn enable_shard_sharing(&mut self) {
        self.is_writable = Some(true.into());
    }

    /// Lets a commit read its variables before it has stored the `page_streams`.
    pub(crate) fn set_unstored_pages(&mut self, page_streams: Vec<Bytes>) {
        self.pages.unstored = page_streams;
    }

    pub(crate) fn get_directory(&self, variable: u32) -> &Directory {
        &self.manifest.directories[self.manifest.variables[variable as usize].directory as usize]
    }

    /// Returns a key that variables of one shape share if the entries that are found for one also serve the others.
    pub(super) async fn resolve_directory(&self, variable: u32) -> Result<u32> {
        if self.get_directory(variable).pages.is_some() {
            return Ok(self.manifest.variables[variable as usize].directory);
        }
        let shards = Box::pin(self.load_shards(variable)).await?;
        // Every build of a shard has the same classes, so the key does not change when one is built again.
        let shares_directories =
            |other: &u32| shards.iter().all(|(_, shard)| shard.variables.get(other) == shard.variables.get(&variable));
        let first = shards[0].1.find_directory(variable)?.0.iter().copied().find(shares_directories);
        Ok(first.unwrap_or(variable).saturating_add(self.manifest.directories.len() as u32))
    }

    /// Returns the entries of `variable` whose hulls, and those of their pages, `is_match` accepts.
    pub(crate) async fn find_entries(
        &self,
        variable: u32,
        is_match: impl Fn(&Hull) -> bool,
    ) -> Result<Vec<DirectoryEntry>> {
        let shape = &self.manifest.variables[variable as usize].definition.shape;
        let leaves = match &self.get_directory(variable).pages {
            Some(pages) => self.find_leaves(&self.pages, pages, &is_match).await?,
            None => Box::pin(self.find_deferred_leaves(variable, &is_match)).await?,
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
            run_loads(self.manifest.stream_table.iter().map(|(_, page)| self.load_page(&self.pages, page)).collect())
                .await?;
        Ok(pages.iter().map(get_streams).collect::<Result<Vec<_>>>()?.concat())
    }

    /// Looks up the streams of `regions`, which are all in one page of the stream table.
    async fn resolve_streams(&self, page_index: u32, regions: &[(u32, Region)]) -> Result<Vec<DirectoryEntry>> {
        let (first_stream, page) = get_stored_item(&self.manifest.stream_table, page_index, "page")?;
        let contents = self.load_page(&self.pages, page).await?;
        let build_entry = |(stream, region): &(u32, Region)| {
            let stream = get_stored_item(get_streams(&contents)?, stream.wrapping_sub(*first_stream), "stream")?;
            Ok(DirectoryEntry { stream: stream.clone(), region: region.clone() })
        };
        regions.iter().map(build_entry).collect()
    }

    async fn find_deferred_leaves(&self, variable: u32, is_match: impl Fn(&Hull) -> bool) -> Result<Vec<Arc<Leaf>>> {
        let shards = self.load_shards(variable).await?.into_iter();
        Ok(run_loads(shards.map(|shard| self.find_shard_leaves(shard, variable, &is_match)).collect()).await?.concat())
    }

    async fn find_shard_leaves(
        &self,
        (index, mut shard): (u32, Arc<LoadedShard>),
        variable: u32,
        is_match: impl Fn(&Hull) -> bool,
    ) -> Result<Vec<Arc<Leaf>>> {
        let mut is_writable = self.is_writable.as_ref();
        loop {
            match self.find_leaves(&shard.pages, &shard.find_directory(variable)?.1, &is_match).await {
                // A commit or a deletion has probably removed the pages. If that happens twice, they stay in memory.
                Err(error) if shard.pages.unstored.is_empty() && !matches!(error, Error::Unavailable(_)) => {
                    shard = self.load_shard(index, is_writable.take(), Some(shard.pages.first_name)).await?;
                    self.shards.insert((index, None), shard.clone(), shard.get_memory_bytes());
                }
                result => return result,
            }
        }
    }

    /// Returns the shards of `variable`, each with its index. There is at least one.
    async fn load_shards(&self, variable: u32) -> Result<Vec<(u32, Arc<LoadedShard>)>> {
        let mut shards = Vec::new();
        // Other readers may store the later shards during this one's build.
        for &index in self.variable_shards.get(&variable).ok_or_else(|| build_missing_shard_error(variable))? {
            shards.push((index, self.load_shard(index, self.is_writable.as_ref(), None).await?));
        }
        Ok(shards)
    }

    /// Calls [`Self::acquire_shard`] once, also for concurrent callers.
    async fn load_shard(
        &self,
        index: u32,
        is_writable: Option<&AtomicBool>,
        unreadable_name: Option<u64>,
    ) -> Result<Arc<LoadedShard>> {
        let load = || async {
            let shard = self.acquire_shard(index, is_writable, unreadable_name).await?;
            Ok((shard.clone(), shard.get_memory_bytes()))
        };
        self.shards.get_or_load((index, unreadable_name.map(|name| (name, is_writable.is_some()))), load).await
    }

    /// Builds the shard in memory if `is_writable` is `None`. See [`ShardStore::acquire_shard`].
    async fn acquire_shard(
        &self,
        index: u32,
        is_writable: Option<&AtomicBool>,
        unreadable_name: Option<u64>,
    ) -> Result<Arc<LoadedShard>> {
        let (IndexShard { first_name, page_stream_lengths, directories }, unstored) = match is_writable {
            Some(is_writable) => {
                ShardStore::new(self, is_writable).acquire_shard(index, unreadable_name).boxed().await?
            }
            None => build_index_shard(self, index).boxed().await?,
        };
        let classes = directories.iter().enumerate();
        let variables =
            classes.flat_map(|(index, (class, _))| class.iter().map(move |&variable| (variable, index))).collect();
        let object = open_index_object(self.object.get_container());
        let pages =
            PageSource { unstored, ..PageSource::new(object, ReadPosition::Latest, first_name, page_stream_lengths) };
        Ok(Arc::new(LoadedShard { variables, directories, pages }))
    }

    async fn find_leaves(
        &self,
        source: &PageSource,
        pages: &[(Hull, DirectoryPage)],
        is_match: impl Fn(&Hull) -> bool,
    ) -> Result<Vec<Arc<Leaf>>> {
        let select_pages = |pages: &[(Hull, DirectoryPage)]| {
            Vec::from_iter(pages.iter().filter(|(hull, _)| is_match(hull)).map(|(_, page)| page.clone()))
        };
        let (mut level, mut leaves) = (select_pages(pages), Vec::new());
        for _ in 0..LEVEL_COUNT_MAX {
            let pages = std::mem::take(&mut level);
            for contents in run_loads(pages.iter().map(|page| self.load_page(source, page)).collect()).await? {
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

    async fn load_page(&self, source: &PageSource, page: &DirectoryPage) -> Result<PageContents> {
        let (stream_index, offset, length) = match *page {
            DirectoryPage::Inline(ref leaf) => return Ok(PageContents::Leaf(leaf.clone())),
            DirectoryPage::Stored { stream_index, offset, length } => (stream_index, offset, length),
        };
        let load = || async {
            let contents = match source.unstored.get(stream_index as usize) {
                Some(bytes) => decompress_page(&bytes[offset as usize..][..length as usize])?,
                None => {
                    decompress_page(&Box::pin(source.open_reader(stream_index)?.read_range(offset, length)).await?)?
                }
            };
            Ok((contents.clone(), contents.get_memory_bytes()))
        };
        self.page_cache.get_or_load((source.first_name, stream_index, offset), load).await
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

fn build_missing_shard_error(variable: u32) -> Error {
    Error::Malformed(format!("variable {variable} has a deferred directory, but no index shard has it"))
}

impl LoadedShard {
    fn find_directory(&self, variable: u32) -> Result<&(Vec<u32>, PageList)> {
        Ok(&self.directories[*self.variables.get(&variable).ok_or_else(|| build_missing_shard_error(variable))?])
    }

    fn get_memory_bytes(&self) -> usize {
        let list_bytes: usize = self.directories.iter().map(|(_, pages)| size_of_val(&pages[..])).sum();
        list_bytes
            + self.variables.capacity() * size_of::<(u32, usize)>()
            + self.pages.unstored.iter().map(Bytes::len).sum::<usize>()
    }
}

impl PageSource {
    fn new(object: Object, position: ReadPosition, first_name: u64, stream_lengths: Vec<u64>) -> Self {
        Self { object, position, first_name, stream_lengths, unstored: Vec::new(), readers: Mutex::default() }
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
