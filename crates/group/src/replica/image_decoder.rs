//! Decodes a witness's image outside its host, whose groups would otherwise not commit meanwhile.

use std::fmt;
use std::sync::{Arc, Mutex, PoisonError};

use epochstore_index::GroupIndex;
use epochstore_protocol::{Result, Rope};

use super::kept_records::KeptRecords;
use super::{apply_kept_records, split_image};
use crate::HostOptions;
use crate::state::GroupState;

/// The work of an [`Action::DecodeImage`](crate::Action::DecodeImage).
#[derive(Clone)]
pub struct ImageDecoder(Arc<Decoding>);

struct Decoding {
    image: Rope,
    records: KeptRecords,
    options: HostOptions,
    result: Mutex<Option<Result<GroupState>>>,
}

impl ImageDecoder {
    pub(super) fn new(image: Rope, records: KeptRecords, options: HostOptions) -> Self {
        Self(Arc::new(Decoding { image, records, options, result: Mutex::new(None) }))
    }

    /// Decodes the image, which can take seconds. The host finds the result by itself.
    pub fn decode_image(&self) {
        let Decoding { image, records, options, result } = &*self.0;
        let state = decode_state(image.clone(), records, options);
        *result.lock().unwrap_or_else(PoisonError::into_inner) = Some(state);
    }

    pub(super) fn take_result(&self) -> Option<Result<GroupState>> {
        self.0.result.lock().unwrap_or_else(PoisonError::into_inner).take()
    }
}

impl fmt::Debug for ImageDecoder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ImageDecoder({} bytes)", self.0.image.get_length())
    }
}

/// Returns the state in `image`, continued by `records`.
pub(super) fn decode_state(image: Rope, records: &KeptRecords, options: &HostOptions) -> Result<GroupState> {
    let ((_, image_state, _), index) = split_image(image)?;
    let mut state = GroupState { index: GroupIndex::decode(index)?, ..image_state };
    apply_kept_records(&mut state, records, records.get_end(), options).map(|()| state)
}
