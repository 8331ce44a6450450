//! Memory for results that C reads through pointers.

use std::any::Any;
use std::ffi::c_char;
use std::mem::MaybeUninit;
use std::sync::OnceLock;
use std::sync::atomic::AtomicPtr;

use crate::arguments::reset_output;
use crate::status::Result;

/// Owns arrays whose addresses stay fixed until it is dropped.
#[derive(Default)]
pub(crate) struct Arena(Vec<Box<dyn Any + Send + Sync>>);

impl Arena {
    fn store_array<T: Send + Sync + 'static>(&mut self, elements: Vec<T>) -> *const T {
        let pointer = elements.as_ptr();
        self.0.push(Box::new(elements));
        pointer
    }

    /// Copies `bytes` to an address that is aligned for every data type.
    pub(crate) fn store_bytes(&mut self, bytes: &[u8]) -> *const u8 {
        let convert_word = |chunk: &[u8]| {
            let mut word = [0; size_of::<u128>()];
            word[..chunk.len()].copy_from_slice(chunk);
            u128::from_ne_bytes(word)
        };
        self.store_array(bytes.chunks(size_of::<u128>()).map(convert_word).collect()).cast()
    }

    pub(crate) fn store_text(&mut self, text: impl AsRef<[u8]>) -> *const c_char {
        self.store_array([text.as_ref(), &[0]].concat()).cast()
    }

    pub(crate) fn store_texts(&mut self, texts: &[String]) -> *const *const c_char {
        // `AtomicPtr` has the layout of a pointer, and threads can share it.
        let pointers = texts.iter().map(|text| AtomicPtr::new(self.store_text(text).cast_mut())).collect();
        self.store_array(pointers).cast()
    }

    pub(crate) fn store_coordinates(&mut self, values: &[u64]) -> *const i64 {
        self.store_array(values.iter().map(|&value| value as i64).collect())
    }
}

/// A list of C structures that point into an arena. It is loaded once and never changes.
pub(crate) struct CachedList<T>(OnceLock<(Vec<T>, Arena)>);

impl<T> Default for CachedList<T> {
    fn default() -> Self {
        Self(OnceLock::new())
    }
}

impl<T> CachedList<T> {
    pub(crate) fn get_or_load(&self, load: impl FnOnce(&mut Arena) -> Result<Vec<T>>) -> Result<&[T]> {
        if let Some((elements, _)) = self.0.get() {
            return Ok(elements);
        }
        let mut arena = Arena::default();
        let elements = load(&mut arena)?;
        Ok(&self.0.get_or_init(|| (elements, arena)).0)
    }
}

/// Stores the address and length of `elements` in the output parameters `list` and `count`.
pub(crate) fn export_list<T>(
    elements: &[T],
    list: Option<&mut MaybeUninit<*const T>>,
    count: Option<&mut MaybeUninit<usize>>,
) -> Result<()> {
    reset_output("list", list, elements.as_ptr())?;
    reset_output("count", count, elements.len()).map(drop)
}
