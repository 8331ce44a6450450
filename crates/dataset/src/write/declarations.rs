//! The definitions and attributes that one handle knows, and how it learns those of other ranks.
//!
//! A declaration is local, and reaches the pool in its rank's stream.

use std::sync::Arc;

use epochstore_client::{Error, Result};
use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use parking_lot::Mutex;

use super::merge::load_schemas;
use super::publications::{Publisher, load_publications};
use super::{Output, WriterTable};
use crate::attributes::{AttributeSet, FILL_VALUE_ATTRIBUTE};
use crate::format::{Schema, WriterState};
use crate::{Attribute, AttributeValue, VariableDefinition};

pub(crate) struct Declarations {
    output: Arc<Output>,
    known: Mutex<Known>,
    publisher: Arc<Publisher>,
}

#[derive(Default)]
struct Known {
    variables: HashMap<Arc<str>, Arc<VariableDefinition>>,
    attributes: AttributeSet,
}

impl Declarations {
    pub(crate) fn new(output: Arc<Output>) -> Self {
        Self { publisher: Publisher::new(output.clone()), output, known: Mutex::default() }
    }

    /// Adds those of the valid declarations in `schema` that are new. It adds none if any conflicts with a known one.
    pub(crate) async fn declare(&self, schema: Schema) -> Result<()> {
        if self.known.lock().select_new(&schema)?.is_empty() {
            return Ok(());
        }
        let mut call = self.output.begin_call().await?;
        let added = self.known.lock().add_schema(&schema);
        let mut added = match added {
            Ok(added) => added,
            Err(error) => return call.finish(Ok(())).and(Err(error)),
        };
        call.get_stream().add_declarations(&added);
        added.attributes.retain(is_fill_attribute);
        let must_publish = self.output.is_owner && !added.is_empty();
        call.finish(if must_publish { Box::pin(self.publisher.publish_schema(added)).await } else { Ok(()) })
    }

    /// Fails if [`Self::declare`] would refuse `schema`.
    pub(crate) fn check_schema(&self, schema: &Schema) -> Result<()> {
        self.known.lock().select_new(schema).map(drop)
    }

    /// Records a definition that another rank has declared.
    pub(crate) fn assume_variable(&self, name: Arc<str>, definition: Arc<VariableDefinition>) -> Result<()> {
        self.known.lock().add_schema(&Schema { variables: vec![(name, definition)], attributes: Vec::new() }).map(drop)
    }

    /// Finds a variable that this handle or the attempt's owner has defined, or that any rank has defined and flushed.
    pub(crate) async fn find_variable(&self, name: &str) -> Result<Option<(Arc<str>, Arc<VariableDefinition>)>> {
        self.find_declaration(|known| {
            known.variables.get_key_value(name).map(|(name, found)| (name.clone(), found.clone()))
        })
        .await
    }

    /// Finds a variable's attribute `_FillValue` in the same way.
    pub(crate) async fn find_fill_attribute(&self, name: &str) -> Result<Option<AttributeValue>> {
        self.find_declaration(|known| known.attributes.find_value(name, FILL_VALUE_ATTRIBUTE).cloned()).await
    }

    async fn find_declaration<T>(&self, find: impl Fn(&Known) -> Option<T>) -> Result<Option<T>> {
        let found = find(&self.known.lock());
        if found.is_some() {
            return Ok(found);
        }
        Box::pin(self.load_declarations(|| find(&self.known.lock()).is_some())).await?;
        Ok(find(&self.known.lock()))
    }

    /// Loads the owner's publications, and then the schemas of all flushed streams, until `is_found`.
    async fn load_declarations(&self, is_found: impl Fn() -> bool) -> Result<()> {
        let object = &self.output.object;
        let learn_schemas = |schemas: Vec<Schema>| {
            self.known.lock().learn_schemas(schemas.into_iter());
            is_found()
        };
        if !self.output.is_owner && load_publications(&self.output, learn_schemas).await? {
            return Ok(());
        }
        let states =
            WriterTable::new(object.clone()).load_states(&epochstore_client::ReadPosition::Latest).await?.into_iter();
        let records =
            states.filter_map(|state| if let WriterState::Flushed(record) = state { Some(record) } else { None });
        match load_schemas(object, &Vec::from_iter(records)).await {
            // The attempt has ended since the states were read, so it has no declarations.
            Err(Error::ConditionFailed(_)) => {}
            result => self.known.lock().learn_schemas(result?.into_values()),
        }
        Ok(())
    }
}

fn is_fill_attribute(attribute: &Attribute) -> bool {
    attribute.variable.is_some() && attribute.name == FILL_VALUE_ATTRIBUTE
}

impl Known {
    /// Returns the declarations of `schema` that are not known, each once. Fails if any conflicts.
    fn select_new(&self, schema: &Schema) -> Result<Schema> {
        let (mut variables, mut attributes) = (IndexMap::<_, _, RandomState>::default(), AttributeSet::default());
        for (name, definition) in &schema.variables {
            match self.variables.get(name).or(variables.get(name)) {
                Some(existing) => existing.check_repetition(name, definition, "this checkpoint")?,
                None => drop(variables.insert(name.clone(), definition.clone())),
            }
        }
        for attribute in &schema.attributes {
            if !self.attributes.check_presence(attribute)? {
                attributes.add_attribute(attribute.clone())?;
            }
        }
        Ok(Schema { variables: variables.into_iter().collect(), attributes: attributes.into_list() })
    }

    /// Returns the declarations that were new.
    fn add_schema(&mut self, schema: &Schema) -> Result<Schema> {
        let added = self.select_new(schema)?;
        self.variables.extend(added.variables.iter().cloned());
        added.attributes.iter().try_for_each(|attribute| self.attributes.add_attribute(attribute.clone()))?;
        Ok(added)
    }

    /// Adds the definitions and fill values of other ranks. The commit reports any conflict.
    fn learn_schemas(&mut self, schemas: impl Iterator<Item = Schema>) {
        for Schema { variables, attributes } in schemas {
            for (name, definition) in variables {
                self.variables.entry(name).or_insert(definition);
            }
            for attribute in attributes.into_iter().filter(is_fill_attribute) {
                let _ = self.attributes.add_attribute(attribute);
            }
        }
    }
}
