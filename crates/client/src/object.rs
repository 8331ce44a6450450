//! Objects of single values, addressed by (dkey, akey).

use std::future::ready;

use bytes::Bytes;
use epochstore_protocol::{Epoch, INLINE_VALUE_BYTES_MAX, ObjectId, ValueKey};
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::task::unconstrained;

use crate::values::{list_akeys, list_dkeys, list_values, read_values, validate_key};
use crate::view::{View, retry_read};
use crate::{Container, Error, ReadPosition, Result, Versioned};

/// Object ids from this one upwards belong to arrays and their directory.
pub(crate) const RESERVED_OBJECT_MIN: ObjectId = ObjectId(1 << 127);
const DEFAULT_PAGE_KEY_COUNT: usize = 65_536;

/// A map from (dkey, akey) to versioned single values. The values of one dkey are stored in one group.
#[derive(Clone, Debug)]
pub struct Object {
    pub(crate) container: Container,
    pub(crate) id: ObjectId,
}

/// Selects one page of keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyRange {
    /// Only keys that start with this are listed.
    pub prefix: Bytes,
    /// Only keys above this are listed. Pass the last key of the previous page, and read at that page's epoch.
    pub after: Option<Bytes>,
    /// Upper bound of the page's length.
    pub limit: usize,
}

impl Default for KeyRange {
    fn default() -> Self {
        Self { prefix: Bytes::new(), after: None, limit: DEFAULT_PAGE_KEY_COUNT }
    }
}

/// One page of keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyPage {
    /// The epoch of the listing.
    pub epoch: Epoch,
    /// The keys, in ascending byte order.
    pub keys: Vec<Bytes>,
    /// Whether more keys follow.
    pub is_truncated: bool,
}

impl KeyRange {
    fn validate(&self) -> Result<()> {
        self.after.iter().chain([&self.prefix]).try_for_each(|key| validate_key(key))
    }

    fn cut_page(&self, Versioned { epoch, value: mut keys }: Versioned<Vec<Bytes>>) -> KeyPage {
        let is_truncated = keys.len() > self.limit;
        keys.truncate(self.limit);
        KeyPage { epoch, keys, is_truncated }
    }
}

impl Container {
    /// Returns the object with an id below 2^127. Objects need no creation: each starts empty.
    pub fn open_object(&self, id: ObjectId) -> Result<Object> {
        if id >= RESERVED_OBJECT_MIN {
            return Err(Error::InvalidArgument(format!(
                "object id {id} is reserved for arrays; use an id below 2^127"
            )));
        }
        Ok(Object { container: self.clone(), id })
    }
}

impl Object {
    /// Returns the container.
    pub fn get_container(&self) -> &Container {
        &self.container
    }

    /// Returns the id.
    pub fn get_id(&self) -> ObjectId {
        self.id
    }

    /// Sets a value.
    pub async fn put(&self, dkey: &[u8], akey: &[u8], value: impl Into<Bytes>) -> Result<Epoch> {
        let mut batch = self.container.begin_batch();
        batch.put_value(self, dkey, akey, value)?;
        batch.commit().await
    }

    /// Returns the remainder of [`Self::put`] as soon as the value has left this process, so that it arrives even if the
    /// process is then suspended. The caller must await the remainder, which retries and has the result.
    pub async fn send_put(&self, dkey: &[u8], akey: &[u8], value: Vec<u8>) -> BoxFuture<'static, Result<Epoch>> {
        // The first poll queues the only request of an inline value.
        let (is_inline, group) = (value.len() <= INLINE_VALUE_BYTES_MAX, self.container.locate_dkey(self.id, dkey));
        let (object, dkey, akey) = (self.clone(), dkey.to_vec(), akey.to_vec());
        let mut put = async move { object.put(&dkey, &akey, value).await }.boxed();
        tokio::select! {
            biased;
            result = unconstrained(&mut put) => ready(result).boxed(),
            () = self.container.get_session().wait_until_sent(group), if is_inline => put,
        }
    }

    /// Sets a value only if the current one was written at `expected_epoch`, or, for `None`, if there is none.
    /// Otherwise fails with [`Error::ConditionFailed`].
    pub async fn put_if(
        &self,
        dkey: &[u8],
        akey: &[u8],
        expected_epoch: Option<Epoch>,
        value: impl Into<Bytes>,
    ) -> Result<Epoch> {
        let mut batch = self.container.begin_batch();
        batch.require_value(self, dkey, akey, expected_epoch)?.put_value(self, dkey, akey, value)?;
        batch.commit().await
    }

    /// Reads a value. The outer epoch is that of the read, and the inner one that of the value's write.
    pub async fn get(
        &self,
        dkey: &[u8],
        akey: &[u8],
        position: &ReadPosition,
    ) -> Result<Versioned<Option<Versioned<Bytes>>>> {
        let Versioned { epoch, mut value } = self.get_many(&[(dkey, akey)], position).await?;
        Ok(Versioned { epoch, value: value.pop().flatten() })
    }

    /// Reads the values of several (dkey, akey) pairs at one epoch.
    pub async fn get_many(
        &self,
        keys: &[(impl AsRef<[u8]>, impl AsRef<[u8]>)],
        position: &ReadPosition,
    ) -> Result<Versioned<Vec<Option<Versioned<Bytes>>>>> {
        self.read_keys(keys, position, true).await
    }

    /// Like [`Self::get_many`], for a caller that reads other keys at the resulting epoch. A latest read of several dkeys
    /// therefore waits for each cross-group commit to this object in their groups.
    #[doc(hidden)]
    pub async fn get_many_at_object_epoch(
        &self,
        keys: &[(impl AsRef<[u8]>, impl AsRef<[u8]>)],
        position: &ReadPosition,
    ) -> Result<Versioned<Vec<Option<Versioned<Bytes>>>>> {
        self.read_keys(keys, position, false).await
    }

    async fn read_keys(
        &self,
        keys: &[(impl AsRef<[u8]>, impl AsRef<[u8]>)],
        position: &ReadPosition,
        is_limited_to_keys: bool,
    ) -> Result<Versioned<Vec<Option<Versioned<Bytes>>>>> {
        let keys: Vec<_> =
            keys.iter().map(|(dkey, akey)| self.build_key(dkey.as_ref(), akey.as_ref())).collect::<Result<_>>()?;
        let mut view = View::open(&self.container, position, Epoch::ZERO).await?;
        view.is_limited_to_keys = is_limited_to_keys;
        retry_read!(view, read_values(&mut view, &keys).await)
    }

    /// Lists the dkeys that have a value. This asks every group.
    pub async fn list_dkeys(&self, range: &KeyRange, position: &ReadPosition) -> Result<KeyPage> {
        range.validate()?;
        let mut view = View::open(&self.container, position, Epoch::ZERO).await?;
        retry_read!(view, list_dkeys(&mut view, self.id, &range.prefix, range.after.clone(), range.limit).await)
            .map(|keys| range.cut_page(keys))
    }

    /// Lists the akeys of a dkey.
    pub async fn list_akeys(&self, dkey: &[u8], range: &KeyRange, position: &ReadPosition) -> Result<KeyPage> {
        range.validate()?;
        let dkey = self.build_key(dkey, &[])?.dkey;
        let KeyRange { prefix, after, limit } = range;
        let mut view = View::open(&self.container, position, Epoch::ZERO).await?;
        retry_read!(view, list_akeys(&mut view, (self.id, &dkey), prefix, after.clone(), *limit).await)
            .map(|keys| range.cut_page(keys))
    }

    /// Reads the values of a dkey whose akeys start with `akey_prefix` and satisfy `is_selected`, at one epoch and in akey
    /// order. Up to 1,024 inline values take one request.
    #[doc(hidden)]
    pub async fn list_values(
        &self,
        dkey: &[u8],
        akey_prefix: &[u8],
        position: &ReadPosition,
        is_selected: impl Fn(&Bytes) -> bool,
    ) -> Result<Vec<(Bytes, Versioned<Bytes>)>> {
        let ValueKey { object, dkey, akey } = self.build_key(dkey, akey_prefix)?;
        let mut view = View::open(&self.container, position, Epoch::ZERO).await?;
        Ok(retry_read!(view, list_values(&mut view, (object, &dkey), &akey, &is_selected).await)?.value)
    }

    /// Removes a value.
    pub async fn punch_akey(&self, dkey: &[u8], akey: &[u8]) -> Result<Epoch> {
        let mut batch = self.container.begin_batch();
        batch.punch_akey(self, dkey, akey)?;
        batch.commit().await
    }

    /// Removes every value of a dkey.
    pub async fn punch_dkey(&self, dkey: &[u8]) -> Result<Epoch> {
        let mut batch = self.container.begin_batch();
        batch.punch_dkey(self, dkey)?;
        batch.commit().await
    }

    /// Removes every value. This involves every group.
    pub async fn punch_all(&self) -> Result<Epoch> {
        let mut batch = self.container.begin_batch();
        batch.punch_object(self)?;
        batch.commit().await
    }

    pub(crate) fn build_key(&self, dkey: &[u8], akey: &[u8]) -> Result<ValueKey> {
        validate_key(dkey)?;
        validate_key(akey)?;
        Ok(ValueKey { object: self.id, dkey: Bytes::copy_from_slice(dkey), akey: Bytes::copy_from_slice(akey) })
    }
}
