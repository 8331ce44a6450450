//! The definitions and attributes that one handle knows, and how it learns those of other ranks.
//!
//! A declaration is local, and reaches the pool in its rank's stream. The process that began the attempt also publishes
//! its definitions, since programs define on one rank and put on others. It does not wait for each to be durable: a
//! define returns once its request has left the process, and a durable marker tells the others that some may still be
//! on their way. So a rank that needs one waits only for servers.

use std::sync::Arc;
use std::time::Duration;

use epochstore_client::{Epoch, Error, ReadPosition, Result};
use foldhash::HashMap;
use foldhash::fast::RandomState;
use futures::future::BoxFuture;
use indexmap::IndexMap;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::merge::load_schemas;
use super::{Output, WriterTable};
use crate::attributes::AttributeSet;
use crate::fill_value::FILL_VALUE_ATTRIBUTE;
use crate::format::{Schema, WriterState};
use crate::record::{encode_record, read_records};
use crate::{Attribute, AttributeValue, VariableDefinition};

/// Holds a value for each publication, and one without a schema for each marker.
const PUBLICATIONS_DKEY: &str = "definitions";
/// A marker is removed once nothing has been published for this long.
const MARKER_IDLE_DURATION: Duration = Duration::from_millis(20);
/// The delay between two lookups doubles from the minimum to the maximum.
const LOOKUP_DELAY_MIN: Duration = Duration::from_millis(1);
const LOOKUP_DELAY_MAX: Duration = Duration::from_millis(500);

pub(crate) struct Declarations {
    output: Arc<Output>,
    known: Mutex<Known>,
    /// The count of the akeys that this handle has used, and that of its marker if it has one.
    publications: Arc<Mutex<(u64, Option<u64>)>>,
}

#[derive(Default)]
struct Known {
    variables: HashMap<Arc<str>, Arc<VariableDefinition>>,
    attributes: AttributeSet,
}

impl Declarations {
    pub(crate) fn new(output: Arc<Output>) -> Self {
        Self { output, known: Mutex::default(), publications: Arc::default() }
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
        call.finish(if must_publish { Box::pin(self.publish_schema(added)).await } else { Ok(()) })
    }

    /// Fails if this handle knows another definition of `name`.
    pub(crate) fn check_variable(&self, name: &str, definition: &VariableDefinition) -> Result<()> {
        let known = self.known.lock();
        known
            .variables
            .get(name)
            .map_or(Ok(()), |existing| existing.check_repetition(name, definition, "this checkpoint"))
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
        let (object, position) = (&self.output.object, &ReadPosition::Latest);
        let timeout = object.get_container().get_pool().get_session().get_options().timeout;
        let (deadline, mut delay) = (Instant::now() + timeout, LOOKUP_DELAY_MIN);
        let mut may_be_published = !self.output.is_owner;
        while may_be_published {
            let records = read_records::<Option<Schema>>(object, PUBLICATIONS_DKEY, "", position).await?;
            may_be_published = records.iter().any(|(_, record)| record.value.is_none());
            self.known.lock().learn_schemas(records.into_iter().filter_map(|(_, record)| record.value));
            if is_found() {
                return Ok(());
            } else if may_be_published && Instant::now() > deadline {
                let step = self.output.step;
                return Err(Error::Unavailable(format!(
                    "the process that began step {step} has not finished its defines within timeout={timeout:?}"
                )));
            } else if may_be_published {
                tokio::time::sleep(delay).await;
                delay = LOOKUP_DELAY_MAX.min(delay * 2);
            }
        }
        let states = WriterTable::new(object.clone()).load_states().await?.into_iter();
        let records =
            states.filter_map(|state| if let WriterState::Flushed(record) = state { Some(record) } else { None });
        let schemas = load_schemas(object, &Vec::from_iter(records)).await?;
        self.known.lock().learn_schemas(schemas.into_values());
        Ok(())
    }

    /// The caller holds the output's lock, so publications do not overlap.
    async fn publish_schema(&self, schema: Schema) -> Result<()> {
        let (object, dkey, record) = (&self.output.object, PUBLICATIONS_DKEY.as_bytes(), encode_record(&Some(schema)));
        let (sender, started) = oneshot::channel::<BoxFuture<'static, Result<Epoch>>>();
        let (index, has_marker) = {
            let (akey_count, marker) = &mut *self.publications.lock();
            *akey_count += 2;
            if marker.is_some() {
                // Queued under the lock, so that the marker's removal waits for this publication.
                self.output.queue.start_write(None, async move |_| match started.await {
                    Ok(put) => put.await.map(drop),
                    Err(_) => Ok(()),
                })?;
            }
            (*akey_count, marker.is_some())
        };
        if has_marker {
            let put = object.send_put(dkey, &index.to_be_bytes(), record).await;
            let _ = sender.send(put);
            return Ok(());
        }
        let mut batch = object.get_container().begin_batch();
        batch.put_value(object, dkey, &index.to_be_bytes(), record)?;
        batch.put_value(object, dkey, &(index - 1).to_be_bytes(), encode_record(&None::<Schema>))?;
        batch.commit().await?;
        self.publications.lock().1 = Some(index - 1);
        tokio::spawn(remove_marker(self.output.clone(), self.publications.clone()));
        Ok(())
    }
}

/// A failure only delays the error of a rank that opens an undefined variable.
async fn remove_marker(output: Arc<Output>, publications: Arc<Mutex<(u64, Option<u64>)>>) -> Result<()> {
    let marker = loop {
        let earlier_count = publications.lock().0;
        tokio::time::sleep(MARKER_IDLE_DURATION).await;
        let (akey_count, marker) = &mut *publications.lock();
        if let Some(marker) = marker.take_if(|_| *akey_count == earlier_count) {
            break marker;
        }
    };
    output.queue.wait_for_writes().await?;
    output.check_open()?;
    output.object.punch_akey(PUBLICATIONS_DKEY.as_bytes(), &marker.to_be_bytes()).await.map(drop)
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
