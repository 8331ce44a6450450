//! The archive of a container: values that only pins retain, such as the units of checkpoints, in packed sections.
//!
//! An archived value ended at or below the horizon, and every later write is above the horizon. So no write needs to
//! find it, and at any epoch a key is visible in at most one of the value table and the sections.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use bytes::Bytes;
use epochstore_protocol::{
    Epoch, Error, Generation, ObjectId, Result, Rope, ServerId, StripeId, StripeLocation, ValueKey, decode, encode,
};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::consistency::ensure_consistent;
use crate::holder_lists::HolderLists;
use crate::records::HolderChange;
use crate::section::{ArchivedValue, LIST_SLOT_BYTES, Section, SectionHeader, SectionTable};
use crate::waste::WasteTracker;

/// The memory of a section apart from its table and list slots.
const SECTION_BYTES: usize = 1024;
/// Above the stored bytes of any stripe.
const STRIPE_BYTES_MAX: u64 = 1 << 24;

/// Section ids ascend, and are never reused.
pub type SectionId = u64;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ArchiveCounters {
    pub next_id: SectionId,
    /// The count of values that have left the archive for the value table.
    pub unarchived_count: u64,
    /// The count of sections that ended that way.
    pub emptied_count: u64,
}

/// Sums over all sections.
#[derive(Clone, Copy, Debug, Default)]
pub struct ArchiveTotals {
    pub stripe_count: u64,
    pub live_bytes: u64,
    pub stored_bytes: u64,
    pub memory_bytes: u64,
}

impl ArchiveTotals {
    fn update_sums(&mut self, section: &Section, combine: fn(u64, u64) -> u64) {
        let memory_bytes = SECTION_BYTES + section.table.get_bytes().len() + section.list_slots.len();
        self.stripe_count = combine(self.stripe_count, section.stripe_count as u64);
        self.live_bytes = combine(self.live_bytes, section.header.live_bytes);
        self.stored_bytes = combine(self.stored_bytes, section.header.stored_bytes);
        self.memory_bytes = combine(self.memory_bytes, memory_bytes as u64);
    }
}

#[derive(Clone, Debug, Default)]
pub struct Archive {
    pub counters: ArchiveCounters,
    pub totals: ArchiveTotals,
    pub holder_lists: HolderLists,
    /// None is empty.
    sections: BTreeMap<SectionId, Section>,
    ids_by_dkey: BTreeSet<(ObjectId, Bytes, SectionId)>,
    ids_by_end: BTreeSet<(Epoch, SectionId)>,
    /// The lowest generation by the highest, so that the lookup of a new stripe examines no section.
    first_generations: BTreeMap<(Generation, SectionId), Generation>,
    /// At least the difference between any section's generations. It only bounds searches.
    generation_span_max: u32,
}

/// Values.
impl Archive {
    pub fn find_value(&self, key: &ValueKey, epoch: Epoch) -> Option<ArchivedValue> {
        let [first, last] = [0, SectionId::MAX].map(|id| (key.object, key.dkey.clone(), id));
        let sections = self.ids_by_dkey.range(first..=last).map(|(.., id)| &self.sections[id]);
        let mut candidates = sections.filter(|section| (section.header.epoch_min..section.header.end).contains(&epoch));
        candidates.find_map(|section| section.read_value(key, &self.holder_lists).filter(|value| value.epoch <= epoch))
    }

    /// Returns the keys from `first_key` to the end of `last_object`, ascending and each once, that have a value which
    /// is visible at exactly one of `epochs`. No value is visible at [`Epoch::MAX`].
    pub fn iter_differing_keys<'a>(
        &'a self,
        first_key: &ValueKey,
        last_object: ObjectId,
        epochs: [Epoch; 2],
    ) -> impl Iterator<Item = ValueKey> + use<'a> {
        let ids = self.ids_by_dkey.range((first_key.object, first_key.dkey.clone(), 0)..);
        let iter_section_keys = |(object, dkey, id): &(ObjectId, Bytes, SectionId)| {
            let section: &'a Section = &self.sections[id];
            let is_visible = move |epoch| epochs.map(|read_epoch| (epoch..section.header.end).contains(&read_epoch));
            let is_uniform =
                is_visible(section.header.epoch_min) == [false; 2] || is_visible(section.header.epoch_max) == [true; 2];
            let first_akey =
                if (*object, dkey) == (first_key.object, &first_key.dkey) { &first_key.akey[..] } else { &[] };
            let is_differing =
                move |&row: &usize| matches!(is_visible(section.get_epoch(row)), [old, new] if old != new);
            (!is_uniform)
                .then(|| section.iter_rows_from(first_akey).filter(is_differing).map(|row| section.read_key(row)))
        };
        let key_lists =
            Vec::from_iter(ids.take_while(|(object, ..)| *object <= last_object).filter_map(iter_section_keys));
        key_lists.into_iter().kmerge().dedup()
    }

    pub fn iter_ends(&self) -> impl Iterator<Item = Epoch> {
        self.ids_by_end.iter().map(|&(end, _)| end)
    }

    /// Returns the sections that end at `end`.
    pub fn iter_ids(&self, end: Epoch) -> impl Iterator<Item = SectionId> {
        self.ids_by_end.range((end, 0)..=(end, SectionId::MAX)).map(|&(_, id)| id)
    }

    pub fn add_section(&mut self, values: &[ArchivedValue]) {
        let section = Section::new(values, &mut self.holder_lists);
        self.insert_section(self.counters.next_id, section);
        self.counters.next_id += 1;
    }

    /// Removes the values above `pin`, or all without one, from a section that ends at `end`. Returns the count of its
    /// rows and the freed stripes, or `None` if no such section has such values.
    pub fn expire_section(&mut self, end: Epoch, pin: Option<Epoch>) -> Option<(usize, Vec<StripeLocation>)> {
        let id = self.iter_ids(end).find(|id| Some(self.sections[id].header.epoch_max) > pin)?;
        Some(self.modify_section(id, |section, lists| {
            let row_count = section.table.get_row_count();
            let rows = Vec::from_iter((0..row_count).filter(|&row| Some(section.get_epoch(row)) > pin));
            section.header.epoch_max = pin.unwrap_or_default();
            (row_count, rows.into_iter().filter_map(|row| section.remove_row(row, lists)).collect())
        }))
    }

    /// Returns the value of which `stripe` is a part.
    pub fn find_stripe_value(&self, stripe: StripeId) -> Option<ArchivedValue> {
        let (id, row, _) = self.find_stripe(stripe)?;
        let section = &self.sections[&id];
        section.read_value(&section.read_key(row), &self.holder_lists)
    }

    /// Removes and returns the value of which `stripe` is a part.
    pub fn take_stripe_value(&mut self, stripe: StripeId) -> Option<ArchivedValue> {
        let ((id, ..), value) = (self.find_stripe(stripe)?, self.find_stripe_value(stripe)?);
        self.modify_section(id, |section, lists| {
            let rows = Vec::from_iter(section.iter_value_rows(&value.key.akey));
            rows.into_iter().for_each(|row| _ = section.remove_row(row, lists));
        });
        self.counters.unarchived_count += 1;
        self.counters.emptied_count += u64::from(!self.sections.contains_key(&id));
        Some(value)
    }
}

/// Stripes.
impl Archive {
    pub fn find_holders(&self, stripe: StripeId) -> Option<&[ServerId]> {
        self.find_stripe(stripe).map(|(.., slot)| self.holder_lists.get_holders(slot))
    }

    pub fn find_location(&self, stripe: StripeId) -> Option<StripeLocation> {
        self.find_stripe(stripe).and_then(|(id, row, _)| self.sections[&id].read_location(row, &self.holder_lists))
    }

    /// Returns `None` unless the stripe is archived, and otherwise whether `new_holder` holds the fragment now.
    pub fn relocate(&mut self, change: &HolderChange) -> Option<bool> {
        let (id, row, mut slot) = self.find_stripe(change.fragment.stripe)?;
        let is_held = self.holder_lists.change_holder(&mut slot, change);
        self.sections.get_mut(&id)?.set_list_slot(row, slot);
        Some(is_held)
    }

    /// Calls `visit` with the section, row and list slot of each stripe from a section's row on, until it breaks.
    /// Returns the section and row at which it broke.
    pub fn visit_stripes(
        &self,
        (first_id, first_row): (SectionId, usize),
        mut visit: impl FnMut(&Section, usize, u32) -> ControlFlow<()>,
    ) -> ControlFlow<(SectionId, usize)> {
        for (&id, section) in self.sections.range(first_id..) {
            for (row, slot) in section.iter_list_slots(if id == first_id { first_row } else { 0 }) {
                visit(section, row, slot).map_break(|()| (id, row))?;
            }
        }
        ControlFlow::Continue(())
    }

    /// Returns the next stripe to widen, with the end of its section, while the archive exceeds the budget of `waste`.
    pub fn find_narrow_stripe(&self, waste: &WasteTracker) -> Option<(Epoch, StripeLocation)> {
        if !waste.exceeds_budget(self.totals.live_bytes, self.totals.stored_bytes) {
            return None;
        }
        let is_wasteful =
            |section: &&Section| waste.exceeds_budget(section.header.live_bytes, section.header.stored_bytes);
        self.sections.values().filter(is_wasteful).find_map(|section| {
            let mut stripes =
                section.iter_list_slots(0).filter_map(|(row, _)| section.read_location(row, &self.holder_lists));
            Some((section.header.end, stripes.find(|stripe| waste.is_narrow(stripe.shape))?))
        })
    }

    /// Returns the section, row and list slot of `stripe`.
    fn find_stripe(&self, stripe: StripeId) -> Option<(SectionId, usize, u32)> {
        let last_generation = Generation(stripe.generation.0.saturating_add(self.generation_span_max));
        let ids = self.first_generations.range((stripe.generation, 0)..=(last_generation, SectionId::MAX));
        ids.filter(|&(_, &first_generation)| first_generation <= stripe.generation)
            .find_map(|(&(_, id), _)| self.sections[&id].find_stripe(stripe).map(|(row, slot)| (id, row, slot)))
    }
}

/// Images.
impl Archive {
    /// Appends the sections to `image` without copying them.
    pub fn encode_into(&self, image: &mut Rope) {
        let headers = Vec::from_iter(self.sections.iter().map(|(id, section)| (id, &section.header)));
        image.push_delimited(encode(&(self.counters, &self.holder_lists, headers)).into());
        self.sections.values().for_each(|section| image.push_delimited(section.table.get_bytes().clone()));
        // Apart from the tables, so that a receiver frees their chunks once relocations have copied them.
        self.sections.values().for_each(|section| image.push_part(section.list_slots.clone()));
    }

    /// Removes an archive from the start of `image`. It keeps the results of `retain_bytes`.
    pub fn decode_from(image: &mut Rope, retain_bytes: impl Fn(Bytes) -> Bytes) -> Result<Self> {
        let build_error = || Error::Malformed("an archive in an index image is truncated".to_owned());
        let (counters, holder_lists, headers): (ArchiveCounters, _, Vec<(SectionId, SectionHeader)>) =
            decode(&image.take_delimited().ok_or_else(build_error)?)?;
        let is_ascending =
            headers.iter().map(|(id, _)| *id).chain([counters.next_id]).is_sorted_by(|left, right| left < right);
        let counter_max = counters.next_id.max(counters.unarchived_count).max(counters.emptied_count);
        ensure_consistent(is_ascending && counter_max < u64::MAX / 2, "the section ids or counters are out of range")?;
        let tables = headers.iter().map(|_| SectionTable::decode(retain_bytes(image.take_delimited()?)));
        let tables = tables.collect::<Option<Vec<_>>>().ok_or_else(build_error)?;
        let mut archive = Self { counters, holder_lists, ..Self::default() };
        for ((id, header), table) in headers.into_iter().zip(tables) {
            let list_slots = image.take_prefix(table.get_row_count() * LIST_SLOT_BYTES).ok_or_else(build_error)?;
            let mut section = Section { header, table, list_slots: retain_bytes(list_slots), stripe_count: 0 };
            section.stripe_count = section.iter_list_slots(0).count();
            let SectionHeader { epoch_max, end, live_bytes, stored_bytes, .. } = section.header;
            let is_size_valid = live_bytes.max(stored_bytes) < section.stripe_count as u64 * STRIPE_BYTES_MAX;
            ensure_consistent(is_size_valid && epoch_max < end, "a section is empty, or its header is out of range")?;
            archive.insert_section(id, section);
        }
        let list_slots = archive.sections.values().flat_map(|section| section.iter_list_slots(0));
        archive.holder_lists.restore(list_slots.map(|(_, slot)| slot))?;
        archive.holder_lists.validate_widths().map(|()| archive)
    }
}

impl Archive {
    fn insert_section(&mut self, id: SectionId, section: Section) {
        let [first_generation, last_generation] = section.get_generations();
        self.generation_span_max = self.generation_span_max.max(last_generation.0.abs_diff(first_generation.0));
        self.first_generations.insert((last_generation, id), first_generation);
        self.ids_by_dkey.insert((section.header.object, section.header.dkey.clone(), id));
        self.ids_by_end.insert((section.header.end, id));
        self.totals.update_sums(&section, u64::strict_add);
        assert!(self.sections.insert(id, section).is_none(), "section {id} is new");
    }

    /// Keeps the totals in step with a change, and removes the section if it is empty afterwards.
    fn modify_section<T>(&mut self, id: SectionId, modify: impl FnOnce(&mut Section, &mut HolderLists) -> T) -> T {
        let section = self.sections.get_mut(&id).expect("a listed section exists");
        self.totals.update_sums(section, u64::strict_sub);
        let result = modify(section, &mut self.holder_lists);
        if section.stripe_count > 0 {
            self.totals.update_sums(section, u64::strict_add);
            return result;
        }
        self.first_generations.remove(&(section.get_generations()[1], id));
        self.ids_by_dkey.remove(&(section.header.object, section.header.dkey.clone(), id));
        self.ids_by_end.remove(&(section.header.end, id));
        self.sections.remove(&id);
        result
    }
}
