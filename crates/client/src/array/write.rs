//! Writes and punches of arrays.

use bytes::Bytes;
use epochstore_protocol::{Epoch, GroupId, Mutation};
use epochstore_session::WriteOperation;

use super::pieces::{ChunkPiece, Layout, visit_runs};
use super::{Array, Selection};
use crate::Result;

/// A checked, non-empty write.
pub(crate) struct ArrayWrite {
    array: Array,
    pieces: Vec<ChunkPiece>,
    data: Bytes,
}

impl Array {
    /// Writes a box atomically. `data` is its dense row-major bytes, and is not copied where a chunk's share of it is
    /// contiguous. When this returns, the write is durable with full redundancy.
    pub async fn write(&self, selection: impl Into<Selection>, data: impl Into<Bytes>) -> Result<Epoch> {
        self.write_many(&[selection.into()], data).await
    }

    /// Writes `data` at an offset of a byte array.
    pub async fn write_bytes(&self, offset: u64, data: impl Into<Bytes>) -> Result<Epoch> {
        let data = data.into();
        self.write(Selection::new(&[offset], &[data.len() as u64]), data).await
    }

    /// Writes several boxes atomically. `data` is the concatenation of their bytes. Where they overlap, the later wins.
    pub async fn write_many(&self, selections: &[Selection], data: impl Into<Bytes>) -> Result<Epoch> {
        let mut batch = self.get_container().begin_batch();
        batch.write_array(self, selections, data)?;
        batch.commit().await
    }

    /// Makes a box unwritten. [`ArrayDefinition::select_all`](super::ArrayDefinition::select_all) selects everything.
    pub async fn punch(&self, selection: impl Into<Selection>) -> Result<Epoch> {
        let mut batch = self.get_container().begin_batch();
        batch.punch_array(self, &[selection.into()])?;
        batch.commit().await
    }

    /// Returns a write of no extents, which `group` refuses if this handle's array has been deleted.
    pub(crate) fn build_handle_check(&self, group: GroupId) -> WriteOperation {
        let (object, validated_epoch) = (self.get_object(), self.get_validated_epoch());
        WriteOperation::Metadata {
            group,
            mutation: Mutation::WriteExtents { object, validated_epoch, extents: Vec::new() },
        }
    }

    pub(crate) fn build_punch_operations(&self, selections: &[Selection]) -> Result<Vec<WriteOperation>> {
        let object = self.get_object();
        if selections == [self.get_definition().select_all()] {
            return Ok(self.get_container().build_array_mutations(self.get_record(), &Mutation::PunchObject(object)));
        }
        if let [selection] = selections
            && let Some((head, first_chunk)) = self.split_long_suffix(selection)
        {
            let mutation = Mutation::PunchChunks { object, first_chunk };
            let mut operations = self.get_container().build_array_mutations(self.get_record(), &mutation);
            operations.extend(self.build_extent_punches(&[head])?);
            return Ok(operations);
        }
        self.build_extent_punches(selections)
    }

    /// Returns the partial first chunk and the index of the next one, if `selection` is a suffix of a one-dimensional array
    /// that has at least as many chunks as there are groups.
    fn split_long_suffix(&self, selection: &Selection) -> Option<(Selection, u64)> {
        let definition = self.get_definition();
        let (&[start], &[count], &[length]) = (&selection.start[..], &selection.count[..], definition.get_shape())
        else {
            return None;
        };
        let chunk_length = definition.get_chunk_shape()[0];
        let (first_chunk, group_count) =
            (start.div_ceil(chunk_length), self.get_container().get_pool().shared.group_count);
        let is_long = definition.get_chunk_count().checked_sub(first_chunk)? >= u64::from(group_count);
        (is_long && start.checked_add(count) == Some(length))
            .then(|| ((start..first_chunk * chunk_length).into(), first_chunk))
    }

    fn build_extent_punches(&self, selections: &[Selection]) -> Result<Vec<WriteOperation>> {
        let (object, (pieces, _)) = (self.get_object(), self.cut_selections(selections, None)?);
        let operations = self.partition_pieces(pieces).into_iter().map(|(group, pieces)| {
            let regions = pieces.into_iter().map(|piece| piece.region).collect();
            WriteOperation::Metadata { group, mutation: Mutation::PunchExtents { object, regions } }
        });
        Ok(operations.collect())
    }
}

impl ArrayWrite {
    /// Returns `None` if nothing is selected.
    pub(crate) fn new(array: &Array, selections: &[Selection], data: Bytes) -> Result<Option<Self>> {
        let (pieces, _) = array.cut_selections(selections, Some(data.len()))?;
        Ok((!pieces.is_empty()).then(|| Self { array: array.clone(), pieces, data }))
    }

    pub(crate) fn get_array(&self) -> &Array {
        &self.array
    }

    /// Returns how many bytes [`Self::build_operation`] copies.
    pub(crate) fn get_gather_bytes(&self) -> u64 {
        let strided = self.pieces.iter().filter(|piece| !piece.layout.is_contiguous(&piece.region.bounds));
        strided.map(|piece| piece.region.bounds.get_byte_count()).sum()
    }

    pub(crate) fn build_operation(&self) -> WriteOperation {
        WriteOperation::Extents {
            object: self.array.get_object(),
            validated_epoch: self.array.get_validated_epoch(),
            extents: self.pieces.iter().map(|piece| (piece.region.clone(), self.gather_piece(piece))).collect(),
        }
    }

    fn gather_piece(&self, ChunkPiece { region, layout }: &ChunkPiece) -> Bytes {
        let byte_count = region.bounds.get_byte_count() as usize;
        if layout.is_contiguous(&region.bounds) {
            return self.data.slice(layout.offset as usize..layout.offset as usize + byte_count);
        }
        let mut dense = Vec::with_capacity(byte_count);
        visit_runs(&region.bounds, layout, &Layout::new_dense(0, &region.bounds), |offset, _, length| {
            dense.extend_from_slice(&self.data[offset as usize..][..length as usize]);
        });
        dense.into()
    }
}
