//! Finds the variables that every stream decomposes alike, and that therefore share a directory. No I/O.

use bytes::Bytes;
use epochstore_client::{Error, Result};
use foldhash::HashMap;
use indexmap::{IndexMap, IndexSet};

use crate::format::{Manifest, NO_FOOTPRINT, SPILLED_FOOTPRINT, decompress_record, get_stored_item};

type Hasher = foldhash::fast::RandomState;

pub(super) struct Grouping {
    pub(super) profiles: Vec<Profile>,
    /// The variables that have one shape and, in each profile, one footprint.
    pub(super) classes: Vec<Vec<u32>>,
    /// For each variable, the ascending schemas that have it, and its index in each.
    variable_schemas: Vec<Vec<(u32, u32)>>,
    /// For each schema, the indexes of its profiles.
    schema_profiles: Vec<Vec<usize>>,
}

/// The streams with the same schema and assignment. Work per variable is done once for all of them.
pub(super) struct Profile {
    pub(super) schema: u32,
    pub(super) assignment: Vec<u32>,
    pub(super) streams: Vec<u32>,
}

impl Grouping {
    /// `streams` has the schema and the [`Summary::assignment`](crate::format::Summary::assignment) of each stream.
    pub(super) fn new<'a>(manifest: &Manifest, streams: impl Iterator<Item = (u32, &'a Bytes)>) -> Result<Self> {
        let mut variable_schemas = vec![Vec::new(); manifest.variables.len()];
        for (schema, variables) in (0..).zip(&manifest.schemas) {
            for (index, &variable) in (0..).zip(variables) {
                get_stored_item(&manifest.variables, variable, "variable")?;
                variable_schemas[variable as usize].push((schema, index));
            }
        }
        let mut members = IndexMap::<_, Vec<u32>, Hasher>::default();
        (0..).zip(streams).for_each(|(stream, key)| members.entry(key).or_default().push(stream));

        // Partition refinement: each profile splits the classes whose variables differ in its footprints.
        let mut shapes = IndexSet::<_, Hasher>::default();
        let mut class_ids =
            Vec::from_iter(manifest.variables.iter().map(|variable| shapes.insert_full(&variable.definition.shape).0));
        let (mut id_count, mut profiles, mut schema_profiles) =
            (shapes.len(), Vec::new(), vec![Vec::new(); manifest.schemas.len()]);
        let mut new_ids = HashMap::default();
        for ((schema, assignment), streams) in members {
            let variables = get_stored_item(&manifest.schemas, schema, "schema")?;
            let assignment = decompress_record::<Vec<u32>>(assignment)?;
            if assignment.len() != variables.len() {
                return Err(Error::Malformed(format!(
                    "a summary has {} variables, but its schema has {}",
                    assignment.len(),
                    variables.len()
                )));
            }
            for (&variable, &footprint) in variables.iter().zip(&assignment).filter(|pair| *pair.1 != NO_FOOTPRINT) {
                let (id, next_id) = (&mut class_ids[variable as usize], id_count + new_ids.len());
                *id = *new_ids.entry((*id, footprint)).or_insert(next_id);
            }
            id_count += new_ids.len();
            new_ids.clear();
            schema_profiles[schema as usize].push(profiles.len());
            profiles.push(Profile { schema, assignment, streams });
        }
        let mut classes = IndexMap::<_, Vec<u32>, Hasher>::default();
        (0..).zip(class_ids).for_each(|(variable, id)| classes.entry(id).or_default().push(variable));
        Ok(Self { profiles, classes: classes.into_values().collect(), variable_schemas, schema_profiles })
    }

    /// Iterates over the index and the footprint of each profile that has pieces of `variable`.
    pub(super) fn iter_footprints(&self, variable: u32) -> impl Iterator<Item = (usize, u32)> {
        let footprints = self.variable_schemas[variable as usize].iter().flat_map(move |&(schema, index)| {
            let profiles = self.schema_profiles[schema as usize].iter();
            profiles.map(move |&profile| (profile, self.profiles[profile].assignment[index as usize]))
        });
        footprints.filter(|&(_, footprint)| footprint != NO_FOOTPRINT)
    }

    /// Iterates over the indexes of the profiles that have spilled `variable`.
    pub(super) fn iter_spilling_profiles(&self, variable: u32) -> impl Iterator<Item = usize> {
        self.iter_footprints(variable)
            .filter_map(|(profile, footprint)| (footprint == SPILLED_FOOTPRINT).then_some(profile))
    }

    /// Returns the index of `variable` in `schema`, which has it.
    pub(super) fn get_schema_index(&self, variable: u32, schema: u32) -> u32 {
        let schemas = &self.variable_schemas[variable as usize];
        schemas[schemas.partition_point(|&(other, _)| other < schema)].1
    }
}
