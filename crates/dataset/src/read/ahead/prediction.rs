//! Predicts a program's next gets, and decides which of them to hold in one window. No I/O.
//!
//! A *track* is the gets of one selection. A program that has read it of two variables will read it of the next ones of that
//! shape, and will do so with the other selections that it has read meanwhile. The next gets of all tracks enter the window
//! in the order of the variables' definitions, or its reverse.
//!
//! A fetched get is *expected* until the program passes its variable, and is then *skipped*. Only skipped gets are
//! evicted, only after a predictable get has found no room, and within a fraction of the bytes that the program has read.
//! `journal/checkpoint-read-ahead.md` has the measurements.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;

use epochstore_protocol::{Threshold, define_threshold};
use foldhash::{HashMap, HashSet};

use crate::read::fetch::compute_batch_bytes;

/// The window starts at this size, and grows by this factor with each get that it has served.
const FIRST_WINDOW_BYTES: Threshold<u64> = define_threshold!(512 << 10, 0..=30_000);
const WINDOW_GROWTH: u64 = 32;
/// Each get counts as at least this much, since it may cost a device read.
const GET_BYTES_MIN: u64 = 16 << 10;
/// Evictions are bounded by the bytes of the program's gets divided by this.
const WASTE_DIVISOR: u64 = 32;
/// The use of a skipped get shows that tracks advance independently, as those of several threads do. The first or the last of
/// them would then take the whole window, so it is divided for this many gets.
const SHARING_GET_COUNT: u64 = 64;
/// Upper bound of the total weight of the tracks.
const TRACK_WEIGHT_MAX: Threshold<usize> = define_threshold!(8192, 1..=200);
/// Upper bound of the variables that one search for a track's next get examines.
const SEARCH_COUNT_MAX: usize = 8192;

type TrackId = u64;

/// Identifies a get by its variable and its track.
pub(super) type GetId = (u32, TrackId);

/// The elements of a get.
pub(super) trait TrackKey: Clone + Eq + Hash {
    fn get_element_count(&self) -> u64;
    /// Returns the memory of the track, where that of a hyperslab is 1.
    fn get_weight(&self) -> usize;
}

/// The variables that can be read ahead, grouped by shape.
pub(super) struct VariableTable {
    variables: Vec<VariableEntry>,
    /// The ascending variables of each shape.
    classes: Vec<Vec<u32>>,
}

struct VariableEntry {
    class: usize,
    class_index: usize,
    element_bytes: u64,
}

/// What the caller of [`Predictor::record_get`] has to do.
pub(super) struct Prediction<K> {
    /// The recorded get, which has left the window if it was there.
    pub(super) current: GetId,
    /// The gets to fetch, in order, with their sizes.
    pub(super) started: Vec<(GetId, K, u64)>,
    pub(super) evicted: Vec<GetId>,
}

pub(super) struct Predictor<K> {
    table: VariableTable,
    /// Upper bound of the expected and skipped bytes.
    bytes_max: u64,
    track_ids: HashMap<K, TrackId>,
    /// A track's id is the value of `get_count` at its first get.
    tracks: BTreeMap<TrackId, Track<K>>,
    track_weight: usize,
    /// The tracks from this id on have had one get, and no prediction.
    first_unconfirmed: TrackId,
    get_count: u64,
    /// Until `get_count` reaches this, each track has an equal share of the window.
    sharing_end: u64,
    last_get: Option<GetId>,
    /// 1 or -1. A *position* is a variable times this.
    direction: i64,
    /// The position of each active track's next get.
    candidates: BTreeSet<(i64, TrackId)>,
    /// The sizes of the gets, by position.
    expected: BTreeMap<(i64, TrackId), u64>,
    skipped: BTreeMap<GetId, u64>,
    expected_bytes: u64,
    skipped_bytes: u64,
    window_bytes: u64,
    window_bytes_limit: u64,
    evictable_bytes: u64,
}

struct Track<K> {
    key: K,
    /// The variables that have been read, or are in the window.
    visited: HashSet<u32>,
    last_variable: u32,
    /// The value of `get_count` at the last get.
    last_use: u64,
    /// The difference of the class indexes of the last two variables.
    last_distance: i64,
    /// The difference of the class indexes of predicted variables. `None` if the variables have no order.
    stride: Option<usize>,
    /// The search for the next get starts after this variable.
    cursor: u32,
    /// The position in `candidates`.
    candidate: Option<i64>,
    /// The track that was read next of the same variable.
    successor: Option<TrackId>,
}

impl VariableTable {
    /// Each variable is given by its element size, and by a key that is equal for those that can share a selection.
    pub(super) fn new(variables: impl Iterator<Item = (impl Eq + Hash, u64)>) -> Self {
        let (mut class_ids, mut classes) = (HashMap::default(), Vec::<Vec<u32>>::new());
        let add_variable = |(variable, (key, element_bytes))| {
            let class = *class_ids.entry(key).or_insert(classes.len());
            classes.resize(classes.len().max(class + 1), Vec::new());
            classes[class].push(variable);
            VariableEntry { class, class_index: classes[class].len() - 1, element_bytes }
        };
        Self { variables: (0..).zip(variables).map(add_variable).collect(), classes }
    }

    fn compute_distance(&self, first: u32, second: u32) -> i64 {
        self.variables[second as usize].class_index as i64 - self.variables[first as usize].class_index as i64
    }

    /// Iterates over the variables of the class of `variable` after it, `step` apart.
    fn iter_following(&self, variable: u32, step: i64) -> impl Iterator<Item = u32> {
        let VariableEntry { class, class_index, .. } = self.variables[variable as usize];
        let get_variable =
            move |count| self.classes[class].get(usize::try_from(class_index as i64 + count * step).ok()?);
        (1..).map_while(get_variable).copied().take(SEARCH_COUNT_MAX)
    }

    fn count_bytes(&self, variable: u32, key: &impl TrackKey) -> u64 {
        GET_BYTES_MIN.max(key.get_element_count().saturating_mul(self.variables[variable as usize].element_bytes))
    }
}

impl<K: TrackKey> Predictor<K> {
    pub(super) fn new(table: VariableTable, bytes_max: u64) -> Self {
        Self {
            table,
            bytes_max,
            track_ids: HashMap::default(),
            tracks: BTreeMap::new(),
            track_weight: 0,
            first_unconfirmed: 0,
            get_count: 0,
            sharing_end: 0,
            last_get: None,
            direction: 1,
            candidates: BTreeSet::new(),
            expected: BTreeMap::new(),
            skipped: BTreeMap::new(),
            expected_bytes: 0,
            skipped_bytes: 0,
            window_bytes: 0,
            window_bytes_limit: bytes_max,
            evictable_bytes: bytes_max / 4,
        }
    }

    /// Bounds the expected bytes from the next get on. The window still has room for two gets.
    pub(super) fn limit_window(&mut self, byte_count: u64) {
        self.window_bytes_limit = byte_count;
    }

    /// Records a get of the elements `key` of `variable`.
    pub(super) fn record_get(&mut self, variable: u32, key: &K) -> Prediction<K> {
        self.get_count += 1;
        let id = self.track_ids.get(key).copied().unwrap_or_else(|| self.add_track(variable, key));
        let (current, get_bytes) = ((variable, id), self.table.count_bytes(variable, key));
        if self.skipped.contains_key(&current) {
            self.sharing_end = self.get_count + SHARING_GET_COUNT;
        }
        let is_served = self.remove_get(current);
        self.evictable_bytes = self.bytes_max.min(self.evictable_bytes + get_bytes / WASTE_DIVISOR);

        let mut may_evict = false;
        if is_served {
            self.window_bytes = self.bytes_max.min(self.get_window_bytes().max(get_bytes) * WINDOW_GROWTH);
            self.continue_track(current);
        } else if self.get_track(id).visited.insert(variable) {
            may_evict = self.restart_track(current, get_bytes);
        } else if id == self.get_count
            && self.last_get.is_some_and(|(last, _)| self.get_position(variable) < self.get_position(last))
        {
            self.restart_window();
        }
        let get_count = self.get_count;
        let track = self.get_track(id);
        (track.last_variable, track.last_use) = (variable, get_count);
        if let Some((last_variable, last_id)) = self.last_get.replace(current)
            && let Some(last_track) = self.tracks.get_mut(&last_id)
        {
            last_track.successor = (last_variable == variable && last_id != id).then_some(id);
        }
        self.skip_gets_before(self.get_position(variable));
        let mut prediction = Prediction { current, started: Vec::new(), evicted: Vec::new() };
        self.fill_window(may_evict, &mut prediction);
        debug_assert!(self.expected_bytes + self.skipped_bytes <= self.bytes_max);
        prediction
    }

    fn add_track(&mut self, variable: u32, key: &K) -> TrackId {
        if TRACK_WEIGHT_MAX.is_reached_by(self.track_weight) {
            self.remove_old_tracks();
        }
        let track = Track {
            key: key.clone(),
            visited: HashSet::from_iter([variable]),
            last_variable: variable,
            last_use: self.get_count,
            last_distance: 0,
            stride: Some(1),
            cursor: variable,
            candidate: None,
            successor: None,
        };
        self.track_weight += key.get_weight();
        self.track_ids.insert(key.clone(), self.get_count);
        self.tracks.insert(self.get_count, track);
        self.get_count
    }

    /// Halves the weight of the tracks. The gets that the removed ones have in the window stay until they are evicted.
    fn remove_old_tracks(&mut self) {
        let mut uses = Vec::from_iter(self.tracks.iter().map(|(&id, track)| (track.last_use, id)));
        uses.sort_unstable_by(|left, right| right.cmp(left));
        while self.track_weight > TRACK_WEIGHT_MAX.get_value() / 2
            && let Some((_, id)) = uses.pop()
        {
            self.set_candidate(id, None);
            let track = self.tracks.remove(&id).expect("the id is that of a track");
            self.track_weight -= track.key.get_weight();
            self.track_ids.remove(&track.key);
        }
    }

    /// Updates the track of a get that was in the window.
    fn continue_track(&mut self, (variable, id): GetId) {
        let (distance, is_regular) = self.record_distance((variable, id));
        if is_regular {
            self.set_direction(distance.signum());
        }
        let direction = self.direction;
        let track = self.get_track(id);
        let is_as_predicted = track.stride.is_some_and(|stride| stride as i64 * direction == distance);
        if !is_as_predicted {
            track.stride = if is_regular { Some(distance.unsigned_abs() as usize) } else { track.stride.and(Some(1)) };
            track.cursor = variable;
        }
        if !is_as_predicted || track.candidate.is_none() {
            self.find_candidate(id);
        }
        self.confirm_tracks(id);
    }

    /// Updates the track of a get that was not in the window. Returns whether its variable was predictable.
    fn restart_track(&mut self, (variable, id): GetId, get_bytes: u64) -> bool {
        let (distance, is_regular) = self.record_distance((variable, id));
        let track = &self.tracks[&id];
        let is_next = (self.table.iter_following(track.last_variable, distance.signum()))
            .find(|other| *other == variable || !track.visited.contains(other))
            == Some(variable);
        // In any other order, the window restarts at a size that only small variables fit in.
        let is_small = track.successor.is_none() && !FIRST_WINDOW_BYTES.is_exceeded_by(get_bytes.saturating_mul(2));
        if is_next || is_regular {
            self.set_direction(distance.signum());
        } else {
            self.restart_window();
        }
        let stride = match is_regular && !is_next {
            true => Some(distance.unsigned_abs() as usize),
            false => (is_next || is_small).then_some(1),
        };
        let track = self.get_track(id);
        (track.stride, track.cursor) = (stride, variable);
        self.find_candidate(id);
        self.confirm_tracks(id);
        self.predict_successors((variable, id));
        is_next || is_regular
    }

    /// Returns the distance from the track's last variable, and whether it is 1, -1 or the same as the last one.
    fn record_distance(&mut self, (variable, id): GetId) -> (i64, bool) {
        let distance = self.table.compute_distance(self.tracks[&id].last_variable, variable);
        let last_distance = std::mem::replace(&mut self.get_track(id).last_distance, distance);
        (distance, distance.abs() == 1 || (distance == last_distance && distance != 0))
    }

    /// Activates the tracks that have begun since the last get of `id`, if that track follows the definitions.
    fn confirm_tracks(&mut self, id: TrackId) {
        let Track { last_use, stride: Some(_), .. } = self.tracks[&id] else { return };
        let first = std::mem::replace(&mut self.first_unconfirmed, self.get_count).max(last_use + 1);
        let unconfirmed = self.tracks.range(first..).filter(|(other, track)| track.last_use == **other);
        for other in Vec::from_iter(unconfirmed.map(|(&other, _)| other)) {
            self.find_candidate(other);
        }
    }

    /// Predicts for `variable` the selections that followed this track's in its last variable.
    fn predict_successors(&mut self, (variable, id): GetId) {
        let Track { last_variable, stride, mut successor, .. } = self.tracks[&id];
        let position = Some(self.get_position(variable));
        // Each step sets a candidate that ends the loop if the links form a cycle.
        while let Some(other) = successor
            && let Some(track) = self.tracks.get_mut(&other)
            && track.last_variable == last_variable
            && track.candidate != position
            && !track.visited.contains(&variable)
        {
            (successor, track.stride) = (track.successor, stride);
            self.set_candidate(other, position);
        }
    }

    fn find_candidate(&mut self, id: TrackId) {
        let track = self.tracks.get_mut(&id).expect("the id is that of a track");
        let mut candidate = None;
        if let Some(stride) = track.stride {
            for variable in self.table.iter_following(track.cursor, stride as i64 * self.direction) {
                if !track.visited.contains(&variable) {
                    candidate = Some(variable);
                    break;
                }
                track.cursor = variable;
            }
        }
        self.set_candidate(id, candidate.map(|variable| self.get_position(variable)));
    }

    fn set_candidate(&mut self, id: TrackId, position: Option<i64>) {
        let Some(track) = self.tracks.get_mut(&id) else { return };
        if let Some(old_position) = std::mem::replace(&mut track.candidate, position) {
            self.candidates.remove(&(old_position, id));
        }
        self.candidates.extend(position.map(|position| (position, id)));
    }

    fn set_direction(&mut self, direction: i64) {
        if direction != self.direction {
            // This removes all positions.
            self.restart_window();
            self.direction = direction;
        }
    }

    fn restart_window(&mut self) {
        self.skip_gets_before(i64::MAX);
        self.window_bytes = 0;
    }

    /// The tracks of skipped gets predict nothing until their next get.
    fn skip_gets_before(&mut self, position: i64) {
        while let Some(entry) = self.expected.first_entry().filter(|entry| entry.key().0 < position) {
            let ((position, id), byte_count) = entry.remove_entry();
            self.skipped.insert((position.unsigned_abs() as u32, id), byte_count);
            self.expected_bytes -= byte_count;
            self.skipped_bytes += byte_count;
            self.set_candidate(id, None);
        }
        while let Some(&(_, id)) = self.candidates.first().filter(|candidate| candidate.0 < position) {
            self.set_candidate(id, None);
        }
    }

    /// Returns whether the get was in the window.
    fn remove_get(&mut self, (variable, id): GetId) -> bool {
        if let Some(byte_count) = self.expected.remove(&(self.get_position(variable), id)) {
            self.expected_bytes -= byte_count;
            return true;
        }
        self.skipped.remove(&(variable, id)).inspect(|byte_count| self.skipped_bytes -= byte_count).is_some()
    }

    fn fill_window(&mut self, may_evict: bool, prediction: &mut Prediction<K>) {
        while let Some(&(position, id)) = self.candidates.first() {
            let variable = position.unsigned_abs() as u32;
            let track = &self.tracks[&id];
            let get_bytes = self.table.count_bytes(variable, &track.key);
            let lead_count = self.table.compute_distance(track.last_variable, variable).unsigned_abs();
            let has_full_share = lead_count > (self.bytes_max / 2 / self.tracks.len() as u64 / get_bytes).max(2);
            // The other selections of the current variable have room even if all later variables are mispredicted.
            let is_current = variable == prediction.current.0;
            let reserved_bytes = if track.successor.is_some() && !is_current { self.bytes_max / 4 } else { 0 };
            if get_bytes > self.bytes_max - reserved_bytes
                || (self.get_count < self.sharing_end && has_full_share && !is_current)
            {
                self.set_candidate(id, None);
                continue;
            }
            let window_bytes = self
                .get_window_bytes()
                .min(self.window_bytes_limit)
                .max(2 * get_bytes)
                .min(self.bytes_max - reserved_bytes);
            // The window is refilled once half of it, or a batch, is free. Gets that are fetched together share requests.
            let refill_bytes =
                if prediction.started.is_empty() { compute_batch_bytes(window_bytes).min(window_bytes / 2) } else { 0 };
            let needed_bytes = self.expected_bytes + get_bytes.max(refill_bytes);
            if needed_bytes > window_bytes {
                return;
            }
            while needed_bytes + self.skipped_bytes > self.bytes_max - reserved_bytes {
                let Some(evicted) = may_evict.then(|| self.evict_get()).flatten() else { return };
                prediction.evicted.push(evicted);
            }
            self.expected.insert((position, id), get_bytes);
            self.expected_bytes += get_bytes;
            let track = self.get_track(id);
            let is_new = track.visited.insert(variable);
            assert!(is_new, "variable={variable} is a candidate of a track that has visited it");
            track.cursor = variable;
            prediction.started.push(((variable, id), track.key.clone(), get_bytes));
            self.find_candidate(id);
        }
    }

    fn evict_get(&mut self) -> Option<GetId> {
        let ((variable, id), byte_count) =
            self.skipped.first_entry().filter(|entry| *entry.get() <= self.evictable_bytes)?.remove_entry();
        self.evictable_bytes -= byte_count;
        self.skipped_bytes -= byte_count;
        if let Some(track) = self.tracks.get_mut(&id) {
            track.visited.remove(&variable);
        }
        Some((variable, id))
    }

    fn get_window_bytes(&self) -> u64 {
        self.window_bytes.max(FIRST_WINDOW_BYTES.get_value())
    }

    fn get_track(&mut self, id: TrackId) -> &mut Track<K> {
        self.tracks.get_mut(&id).expect("the id is that of a track")
    }

    fn get_position(&self, variable: u32) -> i64 {
        i64::from(variable) * self.direction
    }
}
