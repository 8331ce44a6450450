//! The reference model: a list of operations on single bytes, replayed in epoch order for every read.

use std::collections::BTreeMap;

use epochstore_protocol::*;

/// One byte of an array by its offset in the dense chunk, or one single value.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Address {
    Byte { object: ObjectId, chunk: u64, offset: u32 },
    Value(ValueKey),
}

impl Address {
    fn get_object(&self) -> ObjectId {
        match self {
            Self::Byte { object, .. } => *object,
            Self::Value(key) => key.object,
        }
    }
}

/// The write epoch and contents of each written address.
pub type State = BTreeMap<Address, (Epoch, Vec<u8>)>;

#[derive(Clone, Debug)]
pub enum Operation {
    Set(Address, Vec<u8>),
    Clear(Address),
    ClearDkey(ObjectId, bytes::Bytes),
    /// Clears the chunks from an index on.
    ClearChunks(ObjectId, u64),
    /// Clears one object, or all.
    ClearObjects(Option<ObjectId>),
}

#[derive(Default)]
pub struct Model {
    operations: BTreeMap<Epoch, Vec<Operation>>,
}

impl Model {
    pub fn add_operations(&mut self, epoch: Epoch, operations: Vec<Operation>) {
        self.operations.entry(epoch).or_default().extend(operations);
    }

    pub fn compute_state(&self, read_epoch: Epoch) -> State {
        let mut state = State::new();
        for (&epoch, operations) in self.operations.range(..=read_epoch) {
            for operation in operations {
                match operation {
                    Operation::Set(address, bytes) => drop(state.insert(address.clone(), (epoch, bytes.clone()))),
                    Operation::Clear(address) => drop(state.remove(address)),
                    Operation::ClearDkey(object, dkey) => state
                        .retain(|address, _| !matches!(address, Address::Value(key) if key.object == *object && key.dkey == dkey)),
                    Operation::ClearChunks(cleared_object, first_chunk) => state.retain(|address, _| {
                        !matches!(address, Address::Byte { object, chunk, .. } if object == cleared_object && chunk >= first_chunk)
                    }),
                    Operation::ClearObjects(object) => {
                        state.retain(|address, _| object.is_some_and(|object| object != address.get_object()));
                    }
                }
            }
        }
        state
    }

    pub fn plan_rollback(&self, object: Option<ObjectId>, epoch: Epoch) -> Vec<Operation> {
        let restored = (self.compute_state(epoch).into_iter())
            .filter(|(address, _)| object.is_none_or(|object| object == address.get_object()))
            .map(|(address, (_, bytes))| Operation::Set(address, bytes));
        std::iter::once(Operation::ClearObjects(object)).chain(restored).collect()
    }
}

/// The whole chunk of each test object. The objects have 1, 2 and 3 dimensions.
pub fn get_chunk_box(object: ObjectId) -> ChunkBox {
    let lengths: &[u32] = [&[80][..], &[9, 7], &[5, 3, 4]][object.0 as usize];
    ChunkBox(lengths.iter().map(|&length| Span { start: 0, length }).collect())
}

/// Returns the row-major offset in `outer` of each byte of `inner`, without the code under test.
pub fn list_offsets(inner: &ChunkBox, outer: &ChunkBox) -> Vec<u32> {
    inner.0.iter().zip(&outer.0).fold(vec![0], |offsets, (inner, outer)| {
        let coordinates = inner.start - outer.start..inner.get_end() - outer.start;
        offsets
            .into_iter()
            .flat_map(|offset| coordinates.clone().map(move |index| offset * outer.length + index))
            .collect()
    })
}

pub fn list_addresses(object: ObjectId, region: &ChunkRegion) -> Vec<Address> {
    let offsets = list_offsets(&region.bounds, &get_chunk_box(object));
    offsets.into_iter().map(|offset| Address::Byte { object, chunk: region.chunk, offset }).collect()
}
