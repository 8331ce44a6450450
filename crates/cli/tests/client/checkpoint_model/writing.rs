//! Plans the puts of one checkpoint, applies them to the model, and runs them on concurrent ranks.
//!
//! Concurrent puts of different ranks have no defined order, so within one phase all ranks give an element the same final
//! value. Values differ between phases, which flushes separate, and between the puts of one rank.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use epochstore_client::Pool;
use epochstore_dataset::{Attribute, AttributeValue, CheckpointWriter, VariableWriter};
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::selections::{Access, BufferLayout, Partition, generate_partition, prepare_decomposition, select_all};
use super::variables::{ElementKey, Variable, compute_key};

const CONCURRENT_RANK_COUNT: usize = 256;
/// Only this many ranks flush between their puts, which bounds the duration of a large job.
const FLUSHING_RANK_COUNT: usize = 32;

/// The puts of all ranks to one variable in one phase.
struct Assignment {
    id: u64,
    variable_index: usize,
    partition: Partition,
}

pub struct Phase {
    /// If present, the only rank that puts. The partitions then have one rank.
    sole_rank: Option<usize>,
    assignments: Vec<Assignment>,
}

/// How a rank obtains its variables.
#[derive(Clone, Copy, PartialEq)]
enum DefinitionMode {
    InOrder,
    Shuffled,
    AtFirstPut,
    /// This and the next need the definitions of rank 0.
    Opened,
    Attached,
}

struct Rank {
    index: usize,
    random: StdRng,
    mode: DefinitionMode,
    /// The probability of a flush after a put, and that of a put which the next one overwrites.
    irregularity: f64,
    checkpoint: CheckpointWriter,
    variables: Arc<[Variable]>,
    writers: BTreeMap<usize, VariableWriter>,
}

/// Returns a phase that writes most variables, and up to two that overwrite some.
pub fn generate_phases(random: &mut StdRng, variables: &[Variable], rank_count: usize) -> Vec<Phase> {
    let (mut phases, mut partitions) = (Vec::new(), BTreeMap::new());
    for phase_index in 0..*[1, 1, 2, 3].choose(random).unwrap() {
        let sole_rank = (phase_index > 0 && random.random()).then(|| random.random_range(0..rank_count));
        let mut assignments = Vec::new();
        for (variable_index, variable) in variables.iter().enumerate() {
            let key = (&variable.definition.shape, sole_rank.map_or(rank_count, |_| 1), !variable.is_string());
            if random.random_bool(0.4) {
                partitions.remove(&key);
            }
            if random.random_bool(if phase_index == 0 { 0.95 } else { 0.4 }) {
                let partition =
                    partitions.entry(key).or_insert_with(|| generate_partition(random, key.0, key.1, key.2));
                assignments.push(Assignment { id: random.random(), variable_index, partition: partition.clone() });
            }
        }
        phases.push(Phase { sole_rank, assignments });
    }
    phases
}

impl Phase {
    /// Returns a phase in which rank 0 puts all of one variable.
    pub fn generate_whole_put(random: &mut StdRng, variables: &[Variable], variable_index: usize) -> Self {
        let partition = Arc::new(vec![vec![Access::Slab(select_all(&variables[variable_index].definition.shape))]]);
        Self { sole_rank: Some(0), assignments: vec![Assignment { id: random.random(), variable_index, partition }] }
    }

    pub fn update_model(&self, variables: &[Variable], contents: &mut [Vec<ElementKey>]) {
        for &Assignment { id, variable_index, ref partition } in &self.assignments {
            let shape = &variables[variable_index].definition.shape;
            for flat_index in partition.iter().flatten().flat_map(|access| access.list_flat_indexes(shape)) {
                contents[variable_index][flat_index] = compute_key(id, flat_index);
            }
        }
    }
}

/// Runs `phases` on `rank_count` ranks, of which `owner` is rank 0. Afterwards only the commit remains.
pub async fn write_phases(
    random: &mut StdRng,
    pools: &[Pool],
    owner: &CheckpointWriter,
    variables: &Arc<[Variable]>,
    rank_count: usize,
    phases: Vec<Phase>,
) -> Result<()> {
    use DefinitionMode::*;
    let owner_mode = *[InOrder, InOrder, Shuffled, AtFirstPut].choose(random).unwrap();
    let modes = &[InOrder, Shuffled, AtFirstPut, Opened, Attached][..if owner_mode == AtFirstPut { 3 } else { 5 }];
    let common_mode = *[Some(owner_mode), modes.choose(random).copied(), None].choose(random).unwrap();
    let irregularity = *[0.0, 0.0, 0.02, 0.2].choose(random).unwrap();
    owner.set_writer_count((rank_count as u32).try_into().unwrap())?;
    let mut ranks = Vec::new();
    for index in 0..rank_count {
        let (checkpoint, mode) = if index == 0 {
            (owner.clone(), owner_mode)
        } else {
            let checkpoint = CheckpointWriter::attach(&pools[index % pools.len()], owner.export_handle())?;
            (checkpoint, common_mode.unwrap_or(*modes.choose(random).unwrap()))
        };
        let (random, variables) = (StdRng::from_rng(random), variables.clone());
        ranks.push(Rank { index, random, mode, irregularity, checkpoint, variables, writers: BTreeMap::new() });
        if matches!(mode, InOrder | Shuffled) {
            ranks[index].define_variables().await?;
        }
    }
    let phases = Arc::new(phases);
    for phase_index in 0..phases.len() {
        let tasks = stream::iter(ranks).map(|rank| tokio::spawn(rank.run_phase(phases.clone(), phase_index)));
        ranks = tasks.buffered(CONCURRENT_RANK_COUNT).map(|result| result?).try_collect().await?;
    }
    ranks[0].define_variables().await?;
    let closes = stream::iter(&ranks[1..]).map(|rank| rank.checkpoint.close());
    Ok(closes.buffer_unordered(CONCURRENT_RANK_COUNT).try_collect().await?)
}

impl Rank {
    fn order_items<T>(&mut self, items: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut items = Vec::from_iter(items);
        if self.mode == DefinitionMode::Shuffled {
            items.shuffle(&mut self.random);
        }
        items
    }

    async fn define_variables(&mut self) -> Result<()> {
        for variable_index in self.order_items(0..self.variables.len()) {
            self.open_writer(variable_index).await?;
        }
        Ok(())
    }

    async fn open_writer(&mut self, variable_index: usize) -> Result<VariableWriter> {
        if let Some(writer) = self.writers.get(&variable_index) {
            return Ok(writer.clone());
        }
        let Variable { name, mut definition, has_fill_attribute, .. } = self.variables[variable_index].clone();
        let (data_type, fill_bytes) = (definition.data_type, definition.fill_value.take_if(|_| has_fill_attribute));
        let writer = match self.mode {
            DefinitionMode::Opened => self.checkpoint.open_variable(&name).await?,
            DefinitionMode::Attached => self.checkpoint.attach_variable(&name, definition).await?,
            _ => self.checkpoint.define_variable(&name, definition).await?,
        };
        if let Some(bytes) = fill_bytes.filter(|_| self.index == 0 || self.mode == DefinitionMode::InOrder) {
            let value = AttributeValue::Array { data_type, shape: Vec::new(), bytes };
            let attribute = Attribute { variable: Some(name), name: "_FillValue".into(), value };
            self.checkpoint.set_attributes(&[attribute]).await?;
        }
        self.writers.insert(variable_index, writer.clone());
        Ok(writer)
    }

    async fn run_phase(mut self, phases: Arc<Vec<Phase>>, phase_index: usize) -> Result<Self> {
        let (phase, rank) = (&phases[phase_index], self.index);
        if phase.sole_rank.is_some_and(|sole_rank| sole_rank != rank) {
            return Ok(self);
        }
        for &Assignment { id, variable_index, ref partition } in self.order_items(&phase.assignments) {
            for access in &partition[phase.sole_rank.map_or(rank, |_| 0)] {
                let overwritten_id = self.random.random_bool(self.irregularity).then_some(!id);
                for id in overwritten_id.into_iter().chain([id]) {
                    let result = self.put_elements(variable_index, access, id).await;
                    result.with_context(|| format!("rank {rank}, {:?}", self.variables[variable_index]))?;
                }
            }
        }
        // The sole rank of the next phase must win there even though its first unflushed put is older than other ranks'.
        if phases.get(phase_index + 1).is_none_or(|next| next.sole_rank != Some(rank)) {
            self.checkpoint.flush().await?;
        }
        Ok(self)
    }

    async fn put_elements(&mut self, variable_index: usize, access: &Access, assignment_id: u64) -> Result<()> {
        let writer = self.open_writer(variable_index).await?;
        let (variable, random) = (&self.variables[variable_index], &mut self.random);
        let shape = &variable.definition.shape;
        let keys = list_keys(&access.list_flat_indexes(shape), assignment_id);
        match access {
            Access::Slab(slab) if variable.is_string() => {
                writer.put_strings(slab, &variable.encode_strings(&keys)).await?;
            }
            Access::Slab(slab) => {
                let layout = BufferLayout::generate(random, &slab.count, variable.get_element_bytes());
                let buffer = layout.build_buffer(variable, &keys);
                match random.random() {
                    true => writer.put(slab, &buffer, &layout.layout).await?,
                    false => writer.put_zero_copy(slab, buffer.into(), &layout.layout).await?,
                }
            }
            Access::Boxes(boxes) => {
                let buffer = BufferLayout::new_dense(keys.len()).build_buffer(variable, &keys);
                match random.random_range(0..4) {
                    0 => writer.put_many(boxes, &buffer).await?,
                    1 => writer.put_shared(boxes, buffer.into()).await?,
                    2 => writer.put_decomposed(&prepare_decomposition(shape, boxes), &buffer).await?,
                    _ => writer.put_decomposed_shared(&prepare_decomposition(shape, boxes), buffer.into()).await?,
                }
            }
        }
        if self.index < FLUSHING_RANK_COUNT && random.random_bool(self.irregularity) {
            self.checkpoint.flush().await?;
        }
        Ok(())
    }
}

/// Returns the keys of one put. Only the last occurrence of a repeated index has the key of the assignment.
fn list_keys(flat_indexes: &[usize], assignment_id: u64) -> Vec<ElementKey> {
    let mut later_indexes = HashSet::new();
    let choose_key = |&index| compute_key(if later_indexes.insert(index) { assignment_id } else { 0 }, index);
    let mut keys = Vec::from_iter(flat_indexes.iter().rev().map(choose_key));
    keys.reverse();
    keys
}
