//! Compares two checkpoints bit for bit, whatever their decompositions and compression.

use epochstore_client::{MemoryAccount, MemoryUse, Result, Selection};
use futures::{StreamExt, TryStreamExt, stream};
use indexmap::IndexMap;

use crate::{AttributeValue, CheckpointReader, DataType, MemoryLayout, VariableDefinition, VariableReader};

/// Upper bounds of one get.
const TILE_BYTES_MAX: u64 = 16 << 20;
const TILE_STRING_COUNT_MAX: u64 = 4096;
/// Upper bound of the tiles that are being compared. Each has two buffers.
const TILE_COUNT_MAX: usize = 8;
/// A tile is at most one part in this many of the memory bound.
const TILE_BOUND_DIVISOR: usize = 8;

/// A variable or attribute in which two checkpoints differ.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    /// `None` for an attribute of the checkpoint.
    pub variable: Option<String>,
    /// What differs.
    pub kind: DifferenceKind,
}

/// Each pair has the first checkpoint's side and the second's. `None` means that it is absent there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DifferenceKind {
    /// The variable's type, shape, dimension names or fill value.
    Definition(Box<[Option<VariableDefinition>; 2]>),
    /// The elements of variables that have one type and shape.
    Elements(ElementDifference),
    /// The attribute of this name.
    Attribute(String, [Option<AttributeValue>; 2]),
}

/// The elements whose bits differ.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ElementDifference {
    /// Their count.
    pub element_count: u64,
    /// The coordinates of the first one in row-major order.
    pub first_position: Vec<u64>,
    /// Its two values, as text.
    pub first_values: [String; 2],
}

impl CheckpointReader {
    /// Returns the differences from `other` in the variables `names` or, if that is empty, in the whole checkpoint.
    /// It calls `report_progress` with the size of each compared part, and that of all parts.
    pub async fn find_differences(
        &self,
        other: &Self,
        names: &[String],
        report_progress: impl Fn(u64, u64),
    ) -> Result<Vec<Difference>> {
        let is_selected = |name: &str| names.is_empty() || names.iter().any(|selected| selected == name);
        let (mut variables, mut attributes) = (IndexMap::<_, [_; 2]>::new(), IndexMap::<_, [_; 2]>::new());
        for (side, checkpoint) in [self, other].into_iter().enumerate() {
            for variable in checkpoint.list_variables().await? {
                if is_selected(variable.get_name()) {
                    variables.entry(variable.get_name().to_owned()).or_default()[side] = Some(variable.clone());
                }
            }
            for attribute in checkpoint.list_attributes().await? {
                if attribute.variable.as_deref().map_or(names.is_empty(), is_selected) {
                    attributes.entry((attribute.variable, attribute.name)).or_default()[side] = Some(attribute.value);
                }
            }
        }
        for name in names.iter().filter(|&name| !variables.contains_key(name)) {
            self.open_variable(name).await?;
        }
        let mut elements = compare_elements(variables.values().filter_map(find_comparable), report_progress).await?;
        let mut differences = Vec::new();
        for (name, pair) in &variables {
            let definitions =
                pair.each_ref().map(|side| side.as_ref().map(|variable| variable.get_definition().clone()));
            let [first, second] = definitions.each_ref().map(|side| {
                side.as_ref().map(|side| (&side.data_type, &side.shape, &side.dimension_names, &side.fill_value))
            });
            let definition = (first != second).then(|| DifferenceKind::Definition(definitions.clone().into()));
            let kinds = definition.into_iter().chain(elements.swap_remove(name.as_str()).map(DifferenceKind::Elements));
            differences.extend(kinds.map(|kind| Difference { variable: Some(name.clone()), kind }));
        }
        for ((variable, name), values) in attributes.into_iter().filter(|(_, [first, second])| first != second) {
            differences.push(Difference { variable, kind: DifferenceKind::Attribute(name, values) });
        }
        Ok(differences)
    }
}

fn find_comparable(pair: &[Option<VariableReader>; 2]) -> Option<[&VariableReader; 2]> {
    let pair = [pair[0].as_ref()?, pair[1].as_ref()?];
    let [first, second] = pair.map(VariableReader::get_definition);
    (first.data_type == second.data_type && first.shape == second.shape).then_some(pair)
}

/// Returns the differences by variable name.
async fn compare_elements<'a>(
    pairs: impl Iterator<Item = [&'a VariableReader; 2]> + Clone,
    report_progress: impl Fn(u64, u64),
) -> Result<IndexMap<&'a str, ElementDifference>> {
    let sizes = pairs.clone().map(|[variable, _]| variable.get_definition().compute_size_bytes());
    let total_bytes = sizes.fold(0, u64::saturating_add);
    // The tiles take at most half of the bound, which leaves room for their gets.
    let account = &MemoryAccount::new(MemoryUse::ReadAhead, 0);
    let tile_bytes = TILE_BYTES_MAX.min((account.measure_bound_bytes()? / TILE_BOUND_DIVISOR) as u64);
    let tiles = pairs.flat_map(|pair| iter_tiles(pair[0].get_definition(), tile_bytes).map(move |tile| (pair, tile)));
    let comparisons = stream::iter(tiles).map(|(pair, tile)| async move {
        let byte_count = tile.get_element_count() * pair[0].get_definition().get_element_bytes() as u64;
        let _charge = account.charge_bytes(2 * byte_count as usize).await;
        // A task per tile decodes and compares on all cores.
        let result = tokio::spawn(compare_tile(pair.map(Clone::clone), tile)).await;
        let difference = result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))?;
        Result::<_>::Ok((pair[0].get_name(), byte_count, difference))
    });
    let mut comparisons = std::pin::pin!(comparisons.buffer_unordered(TILE_COUNT_MAX));
    let mut differences = IndexMap::<_, ElementDifference>::new();
    while let Some((name, byte_count, difference)) = comparisons.try_next().await? {
        report_progress(byte_count, total_bytes);
        let Some(difference) = difference else { continue };
        let earlier = differences.entry(name).or_insert(ElementDifference { element_count: 0, ..difference.clone() });
        let element_count = earlier.element_count + difference.element_count;
        if difference.first_position < earlier.first_position {
            *earlier = difference;
        }
        earlier.element_count = element_count;
    }
    Ok(differences)
}

/// Divides a variable by halving the longest dimension, so that a tile covers few writers in any decomposition.
fn iter_tiles(definition: &VariableDefinition, tile_bytes: u64) -> impl Iterator<Item = Selection> + use<> {
    let element_count_max = match definition.data_type {
        DataType::String => TILE_STRING_COUNT_MAX,
        _ => (tile_bytes / definition.get_element_bytes() as u64).max(1),
    };
    let mut remaining = Vec::from_iter((!definition.shape.contains(&0)).then(|| definition.select_all()));
    std::iter::from_fn(move || {
        let mut tile = remaining.pop()?;
        while tile.get_element_count() > element_count_max {
            let axis = (0..tile.count.len()).rev().max_by_key(|&axis| tile.count[axis])?;
            let mut upper = tile.clone();
            tile.count[axis] /= 2;
            upper.start[axis] += tile.count[axis];
            upper.count[axis] -= tile.count[axis];
            remaining.push(upper);
        }
        Some(tile)
    })
}

async fn compare_tile([first, second]: [VariableReader; 2], tile: Selection) -> Result<Option<ElementDifference>> {
    let (definition, hyperslab) = (first.get_definition(), tile.clone().into());
    if definition.data_type == DataType::String {
        let (first, second) = tokio::try_join!(first.get_strings(&hyperslab), second.get_strings(&hyperslab))?;
        return Ok(summarize_elements(&tile, first.iter().zip(&second), |text| format!("{text:?}")));
    }
    let element_bytes = definition.get_element_bytes();
    let read_tile = async |variable: &VariableReader| {
        let mut buffer = vec![0; tile.get_element_count() as usize * element_bytes];
        variable.get(&hyperslab, &mut buffer, &MemoryLayout::Dense).await.map(|()| buffer)
    };
    let (first, second) = tokio::try_join!(read_tile(&first), read_tile(&second))?;
    if first == second {
        return Ok(None);
    }
    let pairs = first.chunks(element_bytes).zip(second.chunks(element_bytes));
    Ok(summarize_elements(&tile, pairs, |bytes| definition.data_type.format_element(bytes)))
}

/// `pairs` are the row-major elements of `tile`.
fn summarize_elements<T: PartialEq>(
    tile: &Selection,
    pairs: impl Iterator<Item = (T, T)>,
    format_value: impl Fn(T) -> String,
) -> Option<ElementDifference> {
    let mut unequal_pairs = (0u64..).zip(pairs).filter(|(_, (first, second))| first != second);
    let (mut index, (first, second)) = unequal_pairs.next()?;
    let mut first_position = tile.start.to_vec();
    for (coordinate, length) in first_position.iter_mut().zip(&tile.count).rev() {
        *coordinate += index % length;
        index /= length;
    }
    let element_count = 1 + unequal_pairs.count() as u64;
    Some(ElementDifference { element_count, first_position, first_values: [first, second].map(format_value) })
}
