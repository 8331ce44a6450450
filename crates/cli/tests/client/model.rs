//! Seeded property test: random operations on a real pool are compared with a plain in-memory model.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochstore_backup::create_backup;
use epochstore_client::{
    Array, ArrayDefinition, Bytes, Container, ContainerOptions, Difference, Epoch, Error, KeyRange, Object, ObjectId,
    Pool, ReadPosition, Selection,
};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::common::SCRATCH_DIRECTORY;
use crate::common::backup::restore_container;

const SEED_COUNT: u64 = 12;
const STEP_COUNT: usize = 120;
const BACKUP_COUNT: usize = 5;
const FILL: u8 = 0xa5;
const KEYS: [&[u8]; 6] = [b"", b"a", b"a\0", b"ab", b"b", b"\xff"];

/// An array, and the part of it that the test uses.
struct Subject {
    name: &'static str,
    definition: ArrayDefinition,
    window: Selection,
}

fn list_subjects() -> Vec<Subject> {
    let define = |name, shape: &[u64], element_bytes, chunk_shape: &[u64], window: Option<Selection>| {
        let definition = ArrayDefinition::new(shape, element_bytes).unwrap().with_chunk_shape(chunk_shape).unwrap();
        Subject { name, window: window.unwrap_or(definition.select_all()), definition }
    };
    vec![
        define("terabyte", &[u64::MAX], 1, &[64], Some(((1 << 41) - 100..(1 << 41) + 100).into())),
        define("last-bytes", &[u64::MAX], 1, &[16 << 20], Some((u64::MAX - 40..u64::MAX).into())),
        define("matrix", &[9, 11], 1000, &[4, 3], None),
        define("volume", &[6, 7, 8], 3, &[3, 4, 5], None),
        define("eight-dimensions", &[2; 8], 2, &[1, 2, 2, 1, 2, 2, 2, 1], None),
    ]
}

/// Bytes, with the step that wrote them.
type Cell = (usize, Bytes);
type Elements = BTreeMap<Vec<u64>, Cell>;

#[derive(Clone, Default)]
struct State {
    /// Each array's handle and written elements.
    arrays: BTreeMap<&'static str, (Array, Elements)>,
    values: BTreeMap<(&'static [u8], &'static [u8]), Bytes>,
}

/// Lists a selection's elements in row-major order.
fn list_elements(selection: &Selection) -> Vec<Vec<u64>> {
    selection.start.iter().zip(&selection.count).fold(vec![vec![]], |prefixes, (&start, &count)| {
        let extend = |prefix: Vec<u64>| (start..start + count).map(move |index| [&prefix[..], &[index]].concat());
        prefixes.into_iter().flat_map(extend).collect()
    })
}

pub struct Run {
    seed: u64,
    step: usize,
    random: StdRng,
    container: Container,
    object: Object,
    latest: State,
    /// The states that a long history window keeps readable.
    history: Option<Vec<(Epoch, State)>>,
    snapshots: BTreeMap<String, (Epoch, State)>,
}

impl Run {
    /// Odd seeds have no history window, so that aggregation runs between the operations.
    pub async fn execute(pool: Pool, seed: u64, step_count: usize) {
        let has_history = seed.is_multiple_of(2);
        let history_window = Duration::from_secs(if has_history { 3600 } else { 0 });
        let options = ContainerOptions { history_window, ..Default::default() };
        let container = pool.create_container(&format!("seed-{seed}"), options).await.unwrap();
        let mut run = Self {
            seed,
            step: 0,
            random: StdRng::seed_from_u64(seed),
            object: container.open_object(ObjectId(7)).unwrap(),
            container,
            latest: State::default(),
            history: has_history.then(Vec::new),
            snapshots: BTreeMap::new(),
        };
        let (subjects, backups) = (list_subjects(), tempfile::tempdir_in(SCRATCH_DIRECTORY).unwrap());
        for step in 0..step_count {
            run.step = step;
            let subject = subjects.choose(&mut run.random).unwrap();
            let epoch = match run.random.random_range(0..20) {
                0..13 => Some(run.commit_batch(subject).await),
                13..16 => run.change_snapshots().await,
                16 => run.delete_array(subject).await,
                17 | 18 => run.roll_back(subject).await,
                _ => run.check_diff().await,
            };
            if let (Some(history), Some(epoch)) = (&mut run.history, epoch) {
                history.push((epoch, run.latest.clone()));
            }
            run.check_array(subject, &ReadPosition::Latest, &run.latest.clone()).await;
            let (position, state) = run.choose_position();
            let other_subject = subjects.choose(&mut run.random).unwrap();
            run.check_array(other_subject, &position, &state).await;
            run.check_values(&position, &state).await;
            if (step_count - 1 - step).is_multiple_of(step_count / BACKUP_COUNT) {
                let info =
                    Box::pin(create_backup(&run.container, backups.path(), false, Default::default())).await.unwrap();
                assert_eq!(info.base_number.unwrap_or(0), info.number - 1, "seed={seed}");
            }
        }
        run.container = restore_container(backups.path(), &pool, &format!("restored-{seed}")).await;
        run.object = run.container.open_object(run.object.get_id()).unwrap();
        for subject in &subjects {
            run.check_array(subject, &ReadPosition::Latest, &run.latest.clone()).await;
        }
        run.check_values(&ReadPosition::Latest, &run.latest.clone()).await;
    }

    fn describe(&self, position: &ReadPosition) -> String {
        format!("seed={} step={} position={position:?}", self.seed, self.step)
    }

    fn choose_position(&mut self) -> (ReadPosition, State) {
        let older = match self.random.random_range(0..3) {
            0 => None,
            1 => self.choose_snapshot().map(|(name, _, state)| (ReadPosition::Snapshot(name), state)),
            _ => (self.history.iter().flatten().choose(&mut self.random))
                .map(|(epoch, state)| (ReadPosition::Epoch(*epoch), state.clone())),
        };
        older.unwrap_or((ReadPosition::Latest, self.latest.clone()))
    }

    fn choose_snapshot(&mut self) -> Option<(String, Epoch, State)> {
        let (name, (epoch, state)) = self.snapshots.iter().choose(&mut self.random)?;
        Some((name.clone(), *epoch, state.clone()))
    }

    /// Returns up to three boxes, which may overlap, be empty or have one element.
    fn choose_selections(&mut self, subject: &Subject) -> Vec<Selection> {
        let mut selections = vec![subject.window.clone(); self.random.random_range(1..=3)];
        for selection in &mut selections {
            let kind = self.random.random_range(0..8);
            for (start, count) in selection.start.iter_mut().zip(&mut selection.count) {
                let new_count = if kind == 0 { 1 } else { self.random.random_range(1..=*count) };
                *start += self.random.random_range(0..=*count - new_count);
                *count = new_count;
            }
            if kind == 1 {
                selection.count[0] = 0;
            }
        }
        selections
    }

    fn generate_bytes(&mut self, length: usize) -> Bytes {
        let mut bytes = vec![0; length];
        self.random.fill(&mut bytes[..]);
        bytes.into()
    }

    async fn commit_batch(&mut self, subject: &Subject) -> Epoch {
        let (container, object, step) = (self.container.clone(), self.object.clone(), self.step);
        let array = container.create_array(subject.name, subject.definition.clone()).await.unwrap();
        let mut elements = self.latest.arrays.remove(subject.name).map(|(_, elements)| elements).unwrap_or_default();
        let element_bytes = subject.definition.get_element_bytes() as usize;
        let mut batch = container.begin_batch();
        for _ in 0..self.random.random_range(1..=3) {
            let selections = self.choose_selections(subject);
            let selected: Vec<_> = selections.iter().flat_map(list_elements).collect();
            let [dkey, akey] = [(); 2].map(|()| *KEYS.choose(&mut self.random).unwrap());
            match self.random.random_range(0..40) {
                0..20 => {
                    let data = self.generate_bytes(selected.len() * element_bytes);
                    batch.write_array(&array, &selections, data.clone()).unwrap();
                    elements.extend(
                        selected.into_iter().zip(data.chunks(element_bytes).map(|bytes| (step, data.slice_ref(bytes)))),
                    );
                }
                20..25 => {
                    batch.punch_array(&array, &selections).unwrap();
                    selected.iter().for_each(|element| drop(elements.remove(element)));
                }
                25 => {
                    batch.punch_array(&array, &[subject.definition.select_all()]).unwrap();
                    elements.clear();
                }
                26..35 => {
                    let length = *[0, 1, 2048, 2049, 70_001].choose(&mut self.random).unwrap();
                    let value = self.generate_bytes(length);
                    batch.put_value(&object, dkey, akey, value.clone()).unwrap();
                    self.latest.values.insert((dkey, akey), value);
                }
                35..38 => {
                    batch.punch_akey(&object, dkey, akey).unwrap();
                    self.latest.values.remove(&(dkey, akey));
                }
                38 => {
                    batch.punch_dkey(&object, dkey).unwrap();
                    self.latest.values.retain(|key, _| key.0 != dkey);
                }
                _ => {
                    batch.punch_object(&object).unwrap();
                    self.latest.values.clear();
                }
            }
        }
        self.latest.arrays.insert(subject.name, (array, elements));
        batch.commit().await.unwrap_or_else(|error| panic!("{}: {error}", self.describe(&ReadPosition::Latest)))
    }

    async fn change_snapshots(&mut self) -> Option<Epoch> {
        if self.snapshots.len() > 3 {
            let (name, ..) = self.choose_snapshot()?;
            self.container.delete_snapshot(&name).await.unwrap();
            self.snapshots.remove(&name);
        }
        let snapshot = self.container.create_snapshot(&format!("step-{}", self.step)).await.unwrap();
        self.snapshots.insert(snapshot.name, (snapshot.epoch, self.latest.clone()));
        Some(snapshot.epoch)
    }

    async fn delete_array(&mut self, subject: &Subject) -> Option<Epoch> {
        let result = self.container.delete_array(subject.name).await;
        let Some((array, _)) = self.latest.arrays.remove(subject.name) else {
            assert!(matches!(result, Err(Error::NotFound(_))), "{result:?}");
            return None;
        };
        let read = array.read(subject.window.clone(), &ReadPosition::Latest).await;
        assert!(matches!(read, Err(Error::NotFound(_))), "{read:?}");
        let data =
            vec![1; (subject.window.get_element_count() * u64::from(subject.definition.get_element_bytes())) as usize];
        let write = array.write(subject.window.clone(), data).await;
        assert!(matches!(&write, Err(Error::NotFound(message)) if message.contains(subject.name)), "{write:?}");
        Some(result.unwrap())
    }

    async fn roll_back(&mut self, subject: &Subject) -> Option<Epoch> {
        let (name, _, state) = self.choose_snapshot()?;
        if self.random.random() {
            self.latest = state;
            return Some(self.container.roll_back(&name).await.unwrap());
        }
        let result = self.container.roll_back_arrays(&name, &[subject.name]).await;
        let Some(array) = state.arrays.get(subject.name) else {
            assert!(matches!(result, Err(Error::NotFound(_))), "{result:?}");
            return None;
        };
        self.latest.arrays.insert(subject.name, array.clone());
        Some(result.unwrap())
    }

    /// Every element and value that differs must be reported, and exactly the created and deleted arrays.
    async fn check_diff(&mut self) -> Option<Epoch> {
        let (_, base, old) = self.choose_snapshot()?;
        let context = self.describe(&ReadPosition::Epoch(base));
        let differences = self.container.diff(base, &ReadPosition::Latest).await.unwrap().value;
        for Subject { name, window, .. } in list_subjects() {
            let [old, new] = [&old, &self.latest].map(|state| state.arrays.get(name));
            let [old_object, new_object] = [old, new].map(|array| array.map(|(array, _)| array.get_object()));
            let is_replaced = old_object != new_object;
            assert_eq!(
                differences.contains(&Difference::ArrayDeleted(name.into())),
                is_replaced && old.is_some(),
                "{context}"
            );
            assert_eq!(
                differences.contains(&Difference::ArrayCreated(name.into())),
                is_replaced && new.is_some(),
                "{context}"
            );
            let Some((_, new)) = new else { continue };
            let reported = differences.iter().flat_map(|difference| match difference {
                Difference::Region { array, selection } if array == name => list_elements(selection),
                _ => Vec::new(),
            });
            let reported: BTreeSet<_> = reported.collect();
            for element in list_elements(&window) {
                let old_cell = old.filter(|_| !is_replaced).and_then(|(_, elements)| elements.get(&element));
                assert!(old_cell == new.get(&element) || reported.contains(&element), "{context} {name} {element:?}");
            }
        }
        for key in old.values.keys().chain(self.latest.values.keys()) {
            let is_reported = differences.iter().any(
                |difference| matches!(difference, Difference::Value(changed) if (&changed.dkey[..], &changed.akey[..]) == *key),
            );
            assert!(old.values.get(key) == self.latest.values.get(key) || is_reported, "{context} {key:?}");
        }
        assert_eq!(self.container.diff(base, &ReadPosition::Epoch(base)).await.unwrap().value, [], "{context}");
        None
    }

    async fn check_array(&mut self, subject: &Subject, position: &ReadPosition, state: &State) {
        let context = format!("{} array={}", self.describe(position), subject.name);
        let opened = self.container.open_array(subject.name, position).await;
        let Some((_, elements)) = state.arrays.get(subject.name) else {
            return assert!(matches!(opened, Err(Error::NotFound(_))), "{context}: {opened:?}");
        };
        let array = opened.unwrap_or_else(|error| panic!("{context}: {error}"));
        let mut selections = self.choose_selections(subject);
        selections.push(subject.window.clone());
        let selected: Vec<_> = selections.iter().flat_map(list_elements).collect();
        let fill = vec![FILL; subject.definition.get_element_bytes() as usize];
        let cells = selected.iter().map(|element| elements.get(element).map_or(&fill[..], |(_, bytes)| bytes));
        let expected = Vec::from_iter(cells).concat();

        let mut actual = vec![0; expected.len()];
        let summary = array.read_into(&selections, position, &mut actual, &fill).await;
        let summary = summary.unwrap_or_else(|error| panic!("{context}: {error}"));
        assert!(actual == expected, "{context}: wrong bytes for {selections:?}");
        let mut written: Vec<_> = summary.written.iter().flat_map(list_elements).collect();
        let mut expected_written: Vec<_> =
            selected.into_iter().filter(|element| elements.contains_key(element)).collect();
        written.sort();
        expected_written.sort();
        assert_eq!(written, expected_written, "{context}");
        let expected_size = elements.keys().next_back().map_or(0, |element| element[0] + 1);
        assert_eq!(array.get_size(position).await.unwrap().value, expected_size, "{context}");
    }

    async fn check_values(&mut self, position: &ReadPosition, state: &State) {
        let context = self.describe(position);
        let keys: Vec<_> = KEYS.into_iter().flat_map(|dkey| KEYS.map(|akey| (dkey, akey))).collect();
        let values = self.object.get_many(&keys, position).await.unwrap().value;
        for (key, value) in keys.iter().zip(values) {
            let expected = state.values.get(key).cloned();
            assert!(value.map(|value| value.value) == expected, "{context}: wrong value of {key:?}");
        }

        let [dkey, prefix, after] = [(); 3].map(|()| *KEYS.choose(&mut self.random).unwrap());
        let after = self.random.random::<bool>().then_some(after);
        let range =
            KeyRange { prefix: prefix.into(), after: after.map(Bytes::from), limit: self.random.random_range(0..4) };
        let dkeys = state.values.keys().map(|key| key.0).collect::<BTreeSet<_>>();
        let akeys = state.values.keys().filter(|key| key.0 == dkey).map(|key| key.1).collect();
        let pages =
            [self.object.list_dkeys(&range, position).await, self.object.list_akeys(dkey, &range, position).await];
        for (page, keys) in pages.map(Result::unwrap).into_iter().zip([dkeys, akeys]) {
            let expected: Vec<_> =
                keys.into_iter().filter(|&key| key.starts_with(prefix) && Some(key) > after).collect();
            assert_eq!(page.keys, expected[..expected.len().min(range.limit)], "{context} {range:?}");
            assert_eq!(page.is_truncated, expected.len() > range.limit, "{context} {range:?}");
        }

        let arrays = self.container.list_arrays("", position).await.unwrap().value;
        assert!(arrays.iter().map(Array::get_name).eq(state.arrays.keys().copied()), "{context}: wrong array names");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_operations_match_the_model() {
    let cluster = crate::start_cluster(6);
    let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
    let runs: tokio::task::JoinSet<_> =
        (0..SEED_COUNT).map(|seed| Run::execute(pool.clone(), seed, STEP_COUNT)).collect();
    runs.join_all().await;
}
