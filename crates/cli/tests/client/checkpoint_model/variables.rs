//! Random variables, and the values of their elements.

use epochstore_dataset::{DataType, VariableDefinition};
use epochstore_protocol::mix_bits;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};

/// Determines the value of one element, in any data type.
pub type ElementKey = u64;
pub const UNWRITTEN: ElementKey = 0;

const DATA_TYPES: [DataType; 9] = [
    DataType::UInt8,
    DataType::Int16,
    DataType::Float32,
    DataType::Float64,
    DataType::Int64,
    DataType::Complex128,
    DataType::FixedBytes(3),
    DataType::FixedBytes(50),
    DataType::String,
];

#[derive(Clone, Debug)]
pub struct Variable {
    pub name: String,
    pub definition: VariableDefinition,
    /// Whether writers declare the fill value with the attribute `_FillValue`.
    pub has_fill_attribute: bool,
    /// Whether most bits of its elements are zero, so that its blocks are compressed.
    pub is_compressible: bool,
}

/// Returns fields of about `cell_count` elements on one grid, staggered fields, coordinates, scalars and small tables.
pub fn generate_variables(random: &mut StdRng, cell_count: usize) -> Vec<Variable> {
    let dimension_count = random.random_range(1..=3);
    let mean_length = (cell_count as f64).powf(1.0 / dimension_count as f64);
    let grid = Vec::from_iter((0..dimension_count).map(|_| (mean_length * random.random_range(0.7..1.4)) as u64 + 1));
    let mut shapes = vec![grid.clone(); random.random_range(2..=5)];
    for _ in 0..random.random_range(0..=2) {
        let mut staggered = grid.clone();
        staggered[random.random_range(0..dimension_count)] += 1;
        shapes.push(staggered);
    }
    shapes.extend(grid.iter().map(|&length| vec![length]));
    // A table has up to 8 dimensions, and may be empty.
    for _ in 0..random.random_range(0..=2) {
        let lengths = (0..random.random_range(1..=8)).map(|_| random.random_range(0..=18u64).div_ceil(6));
        shapes.push(lengths.collect());
    }
    shapes.extend(vec![Vec::new(); random.random_range(1..=2)]);
    if random.random() {
        shapes.shuffle(random);
    }
    shapes.iter().enumerate().map(|(index, shape)| generate_variable(random, index, shape)).collect()
}

fn generate_variable(random: &mut StdRng, index: usize, shape: &[u64]) -> Variable {
    let data_type = *DATA_TYPES.choose(random).unwrap();
    let mut variable = Variable {
        name: format!("{}{index}", random.random_range('a'..='z')),
        definition: VariableDefinition::new(data_type, shape),
        has_fill_attribute: false,
        is_compressible: index.is_multiple_of(2),
    };
    if !variable.is_string() && random.random_bool(0.2) {
        variable.definition.is_incremental = true;
        let chunk_shape = shape.iter().map(|length| length.div_ceil(random.random_range(1..=4)).max(1)).collect();
        variable.definition.chunk_shape = random.random_bool(0.7).then_some(chunk_shape);
    }
    if random.random_bool(0.4) {
        variable.definition.fill_value = Some(variable.encode_element(random.random::<u64>() | 1));
        variable.has_fill_attribute = !variable.is_string() && !variable.definition.is_incremental && random.random();
    }
    variable
}

/// Returns the key that the assignment with `assignment_id` gives the element at `flat_index`.
pub fn compute_key(assignment_id: u64, flat_index: usize) -> ElementKey {
    mix_bits(assignment_id.wrapping_add(flat_index as u64)) | 1
}

impl Variable {
    pub fn is_string(&self) -> bool {
        self.definition.data_type == DataType::String
    }

    pub fn get_element_bytes(&self) -> usize {
        self.definition.data_type.get_element_bytes() as usize
    }

    /// Returns the bytes of an element, which for a string are its UTF-8 text.
    pub fn encode_element(&self, key: ElementKey) -> Vec<u8> {
        let hash = mix_bits(key);
        match (key, &self.definition.fill_value) {
            (UNWRITTEN, Some(fill_value)) => fill_value.clone(),
            (UNWRITTEN, None) => vec![0; if self.is_string() { 0 } else { self.get_element_bytes() }],
            _ if self.is_string() => format!("é{:x}", hash >> 32).repeat(hash as usize % 4).into_bytes(),
            _ if self.is_compressible => {
                let value = hash >> (64 - (3 * self.get_element_bytes()).min(16));
                (0..self.get_element_bytes()).map(|index| value.unbounded_shr(8 * index as u32) as u8).collect()
            }
            _ => (0..self.get_element_bytes()).map(|index| hash.rotate_right(7 * index as u32) as u8).collect(),
        }
    }

    pub fn encode_strings(&self, keys: &[ElementKey]) -> Vec<String> {
        keys.iter().map(|&key| String::from_utf8(self.encode_element(key)).unwrap()).collect()
    }
}
