use std::collections::HashMap;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::prediction::{Predictor, TrackKey, VariableTable};

const BYTES_MAX: u64 = 64 << 20;
const VARIABLE_COUNT: u32 = 400;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Patch {
    shape: u32,
    index: u32,
    byte_count: u64,
}

impl TrackKey for Patch {
    fn get_element_count(&self) -> u64 {
        self.byte_count
    }

    fn get_weight(&self) -> usize {
        1
    }
}

/// Half of the variables have shape 0, and each of four other shapes is rare.
fn get_shape(variable: u32) -> u32 {
    match variable % 20 {
        kind @ (3 | 5 | 7 | 19) => kind,
        kind => kind % 2,
    }
}

fn create_get(variable: u32, index: u32, byte_count: u64) -> (u32, Patch) {
    (variable, Patch { shape: get_shape(variable), index, byte_count })
}

fn list_patch_gets(variables: impl IntoIterator<Item = u32>) -> Vec<(u32, Patch)> {
    variables
        .into_iter()
        .flat_map(|variable| (0..96).map(move |index| create_get(variable, index, 128 << 10)))
        .collect()
}

fn list_column_gets(variables: impl IntoIterator<Item = u32>) -> Vec<(u32, Patch)> {
    let list_gets = |variable| {
        let shape = get_shape(variable);
        let (get_count, byte_count) = (if shape == 19 { 4 } else { 1 }, if shape == 0 { 150_000 } else { 12_000_000 });
        (0..get_count).map(move |index| create_get(variable, index, byte_count))
    };
    variables.into_iter().flat_map(list_gets).collect()
}

/// Returns the fraction of the gets that were read ahead, and the fetched bytes per byte.
fn replay_gets(gets: &[(u32, Patch)]) -> (f64, f64) {
    let table = VariableTable::new((0..VARIABLE_COUNT).map(|variable| (get_shape(variable), 1)));
    let (mut predictor, mut window) = (Predictor::new(table, BYTES_MAX), HashMap::<_, Patch>::new());
    let (mut served_count, mut fetched_bytes, mut held_bytes) = (0, 0, 0);
    for (variable, patch) in gets {
        let prediction = predictor.record_get(*variable, patch);
        match window.remove(&prediction.current) {
            Some(fetched) => {
                assert!(fetched == *patch && prediction.current.0 == *variable);
                (served_count, held_bytes) = (served_count + 1, held_bytes - patch.byte_count);
            }
            None => fetched_bytes += patch.byte_count,
        }
        held_bytes -= prediction.evicted.iter().map(|id| window.remove(id).unwrap().byte_count).sum::<u64>();
        for (id, patch, byte_count) in prediction.started {
            assert!(window.insert(id, patch).is_none() && get_shape(id.0) == patch.shape);
            (fetched_bytes, held_bytes) = (fetched_bytes + byte_count, held_bytes + byte_count);
        }
        assert!(held_bytes <= BYTES_MAX);
    }
    let useful_bytes: u64 = gets.iter().map(|(_, patch)| patch.byte_count).sum();
    (f64::from(served_count) / gets.len() as f64, fetched_bytes as f64 / useful_bytes as f64)
}

#[track_caller]
fn check_gets(gets: &[(u32, Patch)], served_fraction_min: f64, amplification_max: f64) {
    let (served_fraction, amplification) = replay_gets(gets);
    assert!(
        served_fraction >= served_fraction_min && amplification <= amplification_max,
        "served_fraction={served_fraction} amplification={amplification}"
    );
}

#[test]
fn gets_in_definition_order_or_its_reverse_are_fetched_ahead_exactly_once() {
    check_gets(&list_column_gets(0..VARIABLE_COUNT), 0.97, 1.0);
    check_gets(&list_column_gets((0..VARIABLE_COUNT).rev()), 0.96, 1.0);
    check_gets(&list_patch_gets(0..VARIABLE_COUNT), 0.98, 1.0);
    check_gets(&list_patch_gets((0..VARIABLE_COUNT).rev()), 0.98, 1.0);
    let mut gets = list_patch_gets(0..VARIABLE_COUNT);
    gets.sort_by_key(|(_, patch)| patch.index);
    check_gets(&gets, 0.98, 1.0);
}

#[test]
fn gets_in_other_orders_waste_few_bytes() {
    let mut variables = Vec::from_iter(0..VARIABLE_COUNT);
    variables.sort_by_key(u32::to_string);
    check_gets(&list_column_gets(variables.clone()), 0.5, 1.05);
    check_gets(&list_patch_gets(variables.clone()), 0.95, 1.05);
    variables.shuffle(&mut StdRng::seed_from_u64(1));
    check_gets(&list_column_gets(variables.clone()), 0.0, 1.05);
    check_gets(&list_patch_gets(variables.clone()), 0.95, 1.05);
    check_gets(&Vec::from_iter(variables.into_iter().map(|variable| create_get(variable, 0, 16 << 10))), 0.8, 1.0);
}

#[test]
fn subsets_of_the_variables_waste_few_bytes() {
    let select_variables = |is_selected: fn(&u32) -> bool| (0..VARIABLE_COUNT).filter(is_selected);
    check_gets(&list_column_gets(select_variables(|&variable| get_shape(variable) == 1)), 0.97, 1.0);
    check_gets(&list_patch_gets(select_variables(|variable| variable % 6 == 0)), 0.9, 1.05);
    check_gets(&list_patch_gets(select_variables(|variable| variable % 37 != 36)), 0.9, 1.05);
    check_gets(&list_column_gets(select_variables(|variable| variable % 37 != 36)), 0.8, 1.05);
}

#[test]
fn threads_with_their_own_selections_and_speeds_are_served() {
    let (mut random, mut next_variables, mut gets) = (StdRng::seed_from_u64(1), [0; 8], Vec::new());
    while gets.len() < next_variables.len() * VARIABLE_COUNT as usize {
        let thread = random.random_range(0..8).max(random.random_range(0..4));
        if next_variables[thread] < VARIABLE_COUNT {
            gets.push(create_get(next_variables[thread], thread as u32, 128 << 10));
            next_variables[thread] += 1;
        }
    }
    check_gets(&gets, 0.9, 1.05);
}

#[test]
fn random_gets_keep_the_bounds_of_memory_and_waste() {
    for (seed, patch_count) in [(1, 1), (2, 5), (3, 100), (4, 100_000)] {
        let (mut random, mut variable) = (StdRng::seed_from_u64(seed), 0);
        let draw_get = |_| {
            variable = (variable + VARIABLE_COUNT + random.random_range(0..8) - 3) % VARIABLE_COUNT;
            create_get(variable, random.random_range(0..patch_count), 1 << 20)
        };
        check_gets(&Vec::from_iter((0..20_000).map(draw_get)), 0.0, 1.05);
    }
}
