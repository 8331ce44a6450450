//! A rank's list of boxes, prepared once for all the variables that share it.

use std::collections::{BinaryHeap, VecDeque};
use std::sync::{Arc, OnceLock};

use epochstore_client::{Coordinates, Error, Result, Selection};
use epochstore_protocol::{Threshold, define_threshold};
use parking_lot::Mutex;

use super::flat_index::{compute_flat_index, count_elements, split_flat_index};
use super::memory::copy_run;
use super::runs::{ElementRun, RunList, SortedRuns};
use super::{BoxTree, Fingerprint, Hull, Hyperslab, Intervals, Pattern, Strides, convert_scalar_selection};

/// Boxes with fewer elements than this on average become one list of runs.
const BOX_ELEMENT_COUNT_MIN: Threshold<u64> = define_threshold!(512, 2..=8);
/// Upper bounds of the lists that a [`DecompositionCache`] recognizes, and of their total length in coordinates.
const CACHED_LIST_COUNT_MAX: Threshold<usize> = define_threshold!(32, 1..=3);
const CACHED_COORDINATE_COUNT_MAX: Threshold<usize> = define_threshold!(8 << 20, 0..=64);
/// A gather that starts inside a list of runs searches this many of them.
const SEGMENT_RUN_COUNT: Threshold<usize> = define_threshold!(1024, 1..=8);

/// Boxes of a variable. Their buffer is the concatenation of their row-major elements.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BoxList<'a> {
    /// The count of boxes.
    pub box_count: usize,
    /// The first index of each box, as an array `[box_count][dimension_count]`.
    pub starts: &'a [u64],
    /// The size of each box, in the same form, or `None` if every box is one element.
    pub counts: Option<&'a [u64]>,
}

#[derive(Debug, Default)]
pub(crate) struct OwnedBoxList {
    box_count: usize,
    starts: Vec<u64>,
    counts: Option<Vec<u64>>,
}

impl OwnedBoxList {
    /// Checks that `selections` lie within the variable `name` of `shape`.
    pub(crate) fn from_selections(name: &str, shape: &[u64], selections: &[Selection]) -> Result<Self> {
        let (mut starts, mut counts) = (Vec::new(), Vec::new());
        for selection in selections {
            Hyperslab::from(selection.clone()).validate(name, shape)?;
            starts.extend_from_slice(&selection.start);
            counts.extend_from_slice(&selection.count);
        }
        Ok(Self { box_count: selections.len(), starts, counts: Some(counts) })
    }

    pub(crate) fn get_list(&self) -> BoxList<'_> {
        BoxList { box_count: self.box_count, starts: &self.starts, counts: self.counts.as_deref() }
    }
}

/// A checked and sorted [`BoxList`], for the puts and gets of all variables of one shape. Clones share it.
#[derive(Clone, Debug)]
pub struct Decomposition(Arc<Prepared>);

#[derive(Debug)]
struct Prepared {
    shape: Coordinates,
    element_count: u64,
    /// Empty if the only target is a hyperslab that was given as such.
    boxes: OwnedBoxList,
    /// Their elements follow each other in the buffer.
    targets: Vec<Target>,
    /// The bounds and the fingerprint of each target. Only gets need them.
    tree: OnceLock<BoxTree>,
    fingerprints: OnceLock<Vec<Fingerprint>>,
}

/// A non-empty part of a put or a get.
#[derive(Clone, Debug)]
pub(crate) enum Target {
    Slab(Hyperslab),
    Runs(Arc<ScatteredRuns>),
}

#[derive(Debug)]
pub(crate) struct ScatteredRuns {
    /// In ascending order. They may overlap.
    runs: Vec<ElementRun>,
    /// The runs whose elements a put stores, if they differ from `runs` because some overlap.
    visible: Option<Vec<ElementRun>>,
    pub(super) list: Arc<RunList>,
    /// See [`SortedRuns`].
    overlap_length: u64,
    /// The count of the stored elements before each segment of [`SEGMENT_RUN_COUNT`] stored runs.
    segment_starts: OnceLock<Vec<u64>>,
}

impl Decomposition {
    /// Prepares `boxes` for variables of `shape`. Where boxes overlap, a put stores the later one.
    pub fn new(shape: &[u64], boxes: BoxList<'_>) -> Result<Self> {
        let element_count = boxes.validate(shape)?;
        let is_scattered =
            boxes.box_count > 1 && !BOX_ELEMENT_COUNT_MIN.is_reached_by(element_count / boxes.box_count as u64);
        let targets = if is_scattered && element_count > 0 && !shape.is_empty() && count_elements(shape).is_some() {
            vec![Target::Runs(Arc::new(ScatteredRuns::new(boxes.list_runs(shape), shape)))]
        } else {
            let convert_box = |(start, count)| Target::Slab(Selection::new(start, count).into());
            boxes.iter_selected(shape.len()).map(convert_box).collect()
        };
        let BoxList { box_count, starts, counts } = boxes;
        let boxes = OwnedBoxList { box_count, starts: starts.to_vec(), counts: counts.map(Vec::from) };
        Ok(Self::from_targets(shape, element_count, boxes, targets))
    }

    fn from_targets(shape: &[u64], element_count: u64, boxes: OwnedBoxList, targets: Vec<Target>) -> Self {
        let (tree, fingerprints) = Default::default();
        Self(Arc::new(Prepared { shape: shape.into(), element_count, boxes, targets, tree, fingerprints }))
    }

    /// Returns the decomposition of a valid, non-empty `hyperslab`.
    pub(crate) fn from_hyperslab(shape: &[u64], hyperslab: &Hyperslab) -> Self {
        let (element_count, targets) = (hyperslab.get_element_count(), vec![Target::from_hyperslab(hyperslab)]);
        Self::from_targets(shape, element_count, OwnedBoxList::default(), targets)
    }

    /// Returns the shape of the variables.
    pub fn get_shape(&self) -> &[u64] {
        &self.0.shape
    }

    /// Returns the count of elements in a buffer.
    pub fn get_element_count(&self) -> u64 {
        self.0.element_count
    }

    pub(crate) fn get_targets(&self) -> &[Target] {
        &self.0.targets
    }

    /// Returns the tree of the targets' bounds.
    pub(crate) fn get_tree(&self) -> &BoxTree {
        let bounds = self.get_targets().iter().map(|target| target.get_pattern().list_intervals(self.get_shape()));
        self.0.tree.get_or_init(|| BoxTree::new(bounds.collect()))
    }

    /// Returns the fingerprint of each target.
    pub(crate) fn list_fingerprints(&self) -> &[Fingerprint] {
        let compute = |target: &Target| Fingerprint::compute(&target.get_pattern(), self.get_shape());
        self.0.fingerprints.get_or_init(|| self.get_targets().iter().map(compute).collect())
    }

    /// Returns false only if `hull` has no element of any target whose index `is_selected`.
    pub(crate) fn has_target_in(&self, hull: &Hull, is_selected: impl Fn(usize) -> bool) -> bool {
        self.get_tree().iter_overlapping(&hull.list_intervals()).any(|index| match &self.get_targets()[index] {
            Target::Slab(slab) => is_selected(index) && hull.may_intersect(slab),
            Target::Runs(_) => is_selected(index),
        })
    }

    /// Returns whether the element at `flat_index` is in the list of runs, or within the bounds of a hyperslab.
    pub(crate) fn may_select(&self, flat_index: u64) -> bool {
        if let [Target::Runs(runs)] = self.get_targets() {
            return runs.list.has_element(flat_index);
        }
        let index = split_flat_index(flat_index, self.get_shape());
        let bounds = Intervals::from_iter(index.into_iter().map(|index| (index, index.saturating_add(1))));
        self.get_tree().iter_overlapping(&bounds).next().is_some()
    }

    /// Checks that a buffer of `buffer_bytes` has exactly these elements of the variable `name`.
    pub(crate) fn check_buffer(
        &self,
        name: &str,
        shape: &[u64],
        element_bytes: usize,
        buffer_bytes: usize,
    ) -> Result<()> {
        let selected_bytes = self.get_element_count().saturating_mul(element_bytes as u64);
        let defect = if self.get_shape() != shape {
            format!("it has shape {shape:?}, but the decomposition is for shape {:?}", self.get_shape())
        } else if selected_bytes != buffer_bytes as u64 {
            format!("{selected_bytes} bytes are selected, but the buffer has {buffer_bytes}")
        } else {
            return Ok(());
        };
        Err(Error::InvalidArgument(format!("variable {name:?}: {defect}")))
    }

    /// Returns the shape and the layout of each target in a checked buffer.
    pub(crate) fn list_layouts(&self, element_bytes: usize) -> Vec<(Coordinates, Strides)> {
        let mut offset = 0;
        let lay_out_target = |target: &Target| {
            let shape = target.get_buffer_shape(self);
            let strides = Strides::new_dense(&shape, element_bytes).add_offset(offset);
            offset += shape.iter().product::<u64>() as usize * element_bytes;
            (shape, strides)
        };
        self.get_targets().iter().map(lay_out_target).collect()
    }

    /// Returns the boxes that are not empty, in the variable's array.
    pub(crate) fn list_array_boxes(&self) -> Vec<Selection> {
        let boxes = self.0.boxes.get_list().iter_selected(self.0.shape.len());
        boxes.map(|(start, count)| convert_scalar_selection(Selection::new(start, count))).collect()
    }

    /// Returns whether the two are clones, or the same hyperslab of one shape.
    pub(crate) fn is_same(&self, other: &Self) -> bool {
        match (self.get_targets(), other.get_targets()) {
            ([Target::Slab(left)], [Target::Slab(right)]) => left == right && self.0.shape == other.0.shape,
            _ => Arc::ptr_eq(&self.0, &other.0),
        }
    }
}

impl<'a> BoxList<'a> {
    /// Returns the count of selected elements.
    fn validate(&self, shape: &[u64]) -> Result<u64> {
        let coordinate_count = self.box_count.saturating_mul(shape.len());
        if shape.len() > ONES.len()
            || [self.starts].iter().chain(&self.counts).any(|list| list.len() != coordinate_count)
        {
            let box_count = self.box_count;
            return Err(Error::InvalidArgument(format!(
                "the {box_count} boxes need the dimensions of shape {shape:?}"
            )));
        }
        self.iter_selected(shape.len()).try_fold(0u64, |total, (start, count)| {
            let is_inside = |dimension: usize| shape[dimension].checked_sub(count[dimension]) >= Some(start[dimension]);
            if !(0..shape.len()).all(is_inside) {
                return Err(Error::InvalidArgument(format!(
                    "start={start:?} count={count:?} is outside shape {shape:?}"
                )));
            }
            let total = count_elements(count).and_then(|element_count| total.checked_add(element_count));
            total.ok_or_else(|| Error::InvalidArgument("the boxes have 2^64 or more elements".into()))
        })
    }

    /// Iterates over the start and the count of each box that is not empty.
    fn iter_selected(self, dimension_count: usize) -> impl Iterator<Item = (&'a [u64], &'a [u64])> {
        let boxes = (0..self.box_count).map(move |index| {
            let range = index * dimension_count..(index + 1) * dimension_count;
            (&self.starts[range.clone()], self.counts.map_or(&ONES[..dimension_count], |counts| &counts[range]))
        });
        boxes.filter(|(_, count)| !count.contains(&0))
    }

    /// Returns the rows of the boxes in buffer order, with adjacent ones merged.
    fn list_runs(&self, shape: &[u64]) -> Vec<ElementRun> {
        let (mut runs, mut position, last) = (Vec::<ElementRun>::with_capacity(self.box_count), 0, shape.len() - 1);
        for (start, count) in self.iter_selected(shape.len()) {
            let (mut index, length) = (Coordinates::from_slice(start), count[last]);
            loop {
                let flat_index = compute_flat_index(index.iter().copied(), shape);
                match runs.last_mut() {
                    Some(previous) if previous.get_end() == flat_index => previous.length += length,
                    _ => runs.push(ElementRun { start: flat_index, position, length }),
                }
                position += length;
                let has_next_row = |&dimension: &usize| index[dimension] + 1 < start[dimension] + count[dimension];
                let Some(dimension) = (0..last).rfind(has_next_row) else { break };
                index[dimension] += 1;
                index[dimension + 1..].copy_from_slice(&start[dimension + 1..]);
            }
        }
        runs
    }
}

const ONES: [u64; epochstore_client::DIMENSION_COUNT_MAX] = [1; _];

impl Target {
    pub(crate) fn from_hyperslab(hyperslab: &Hyperslab) -> Self {
        Self::Slab(hyperslab.normalize())
    }

    /// Returns the shape of the target's elements in a dense buffer.
    pub(crate) fn get_buffer_shape(&self, decomposition: &Decomposition) -> Coordinates {
        match self {
            Self::Slab(slab) => slab.count.clone(),
            Self::Runs(_) => Coordinates::from_elem(decomposition.get_element_count(), 1),
        }
    }

    /// Fills `output` with the bytes from `start` on of the stored piece, whose elements have the layout `strides` in `buffer`.
    pub(crate) fn gather_range(&self, strides: &Strides, buffer: &[u8], start: usize, output: &mut [u8]) {
        match self {
            Self::Slab(slab) => strides.gather_range(&slab.count, buffer, start, output),
            Self::Runs(runs) => runs.gather_range(buffer, strides.get_element_bytes(), start, output),
        }
    }

    /// Returns the distinct elements.
    pub(crate) fn get_pattern(&self) -> Pattern {
        match self {
            Self::Slab(slab) => Pattern::Slab(slab.clone()),
            Self::Runs(scattered) => Pattern::Runs(scattered.list.clone()),
        }
    }
}

impl ScatteredRuns {
    fn new(mut runs: Vec<ElementRun>, shape: &[u64]) -> Self {
        runs.sort_unstable();
        let has_overlap = runs.array_windows().any(|[left, right]| left.get_end() > right.start);
        let visible = has_overlap.then(|| resolve_overlaps(&runs));
        let list = RunList::from_ranges(visible.as_ref().unwrap_or(&runs).iter().map(|run| run.start..run.get_end()));
        let overlap_length = runs.iter().filter(|_| has_overlap).map(|run| run.length).max().unwrap_or(0);
        Self {
            runs,
            visible,
            list: Arc::new(list.factor_repetitions(shape)),
            overlap_length,
            segment_starts: OnceLock::new(),
        }
    }

    pub(super) fn get_runs(&self) -> SortedRuns<'_> {
        SortedRuns::new(&self.runs, self.overlap_length)
    }

    /// Fills `output` with the bytes from `start` on of the elements of `buffer`, in the order of the pattern.
    pub(super) fn gather_range(&self, buffer: &[u8], element_bytes: usize, start: usize, mut output: &mut [u8]) {
        let (runs, run_start) = self.skip_segments((start / element_bytes) as u64);
        let mut skipped_bytes = start - run_start as usize * element_bytes;
        for run in runs {
            let input = &buffer[run.position as usize * element_bytes..][..run.length as usize * element_bytes];
            let Some(input) = input.get(skipped_bytes..) else {
                skipped_bytes -= input.len();
                continue;
            };
            if input.len() >= output.len() {
                return output.copy_from_slice(&input[..output.len()]);
            }
            copy_run(input, output, input.len());
            (output, skipped_bytes) = (&mut output[input.len()..], 0);
        }
        unreachable!("start={start} and the output's length are inside the piece");
    }

    /// Returns the stored runs from the segment with the stored element `element_index` on, and that segment's start.
    fn skip_segments(&self, element_index: u64) -> (&[ElementRun], u64) {
        let runs = self.visible.as_ref().unwrap_or(&self.runs);
        let run_count = SEGMENT_RUN_COUNT.get_value_for(runs.len());
        let starts = self.segment_starts.get_or_init(|| {
            let lengths = runs.chunks(run_count).map(|segment| segment.iter().map(|run| run.length).sum::<u64>());
            lengths.scan(0, |end, length| Some(std::mem::replace(end, *end + length))).collect()
        });
        let segment = starts.partition_point(|&start| start <= element_index) - 1;
        (&runs[segment * run_count..], starts[segment])
    }
}

/// Cuts the ascending `runs` into disjoint ones. Each element goes to the run that is last in the buffer.
fn resolve_overlaps(runs: &[ElementRun]) -> Vec<ElementRun> {
    let (mut visible, mut active, mut pending) = (Vec::new(), BinaryHeap::new(), runs.iter().peekable());
    let mut start = 0;
    loop {
        active.extend(std::iter::from_fn(|| pending.next_if(|run| run.start <= start)).map(|run| (run.position, run)));
        while active.peek().is_some_and(|(_, run)| run.get_end() <= start) {
            active.pop();
        }
        let next_start = pending.peek().map(|run| run.start);
        start = match (active.peek(), next_start) {
            (Some((_, run)), _) => {
                let end = run.get_end().min(next_start.unwrap_or(u64::MAX));
                visible.push(ElementRun { start, position: run.position + (start - run.start), length: end - start });
                end
            }
            (None, Some(next_start)) => next_start,
            (None, None) => return visible,
        };
    }
}

/// Recognizes the lists that a program repeats for each variable, so that it need not register them.
#[derive(Default)]
pub(crate) struct DecompositionCache(Mutex<VecDeque<Decomposition>>);

impl DecompositionCache {
    /// An error names the variable `name`.
    pub(crate) fn find_or_prepare(&self, name: &str, shape: &[u64], boxes: BoxList<'_>) -> Result<Decomposition> {
        let is_equal = |cached: &&Decomposition| cached.get_shape() == shape && cached.0.boxes.get_list() == boxes;
        if let Some(cached) = self.0.lock().iter().find(is_equal) {
            return Ok(cached.clone());
        }
        let decomposition = Decomposition::new(shape, boxes).map_err(|error| match error {
            Error::InvalidArgument(cause) => Error::InvalidArgument(format!("variable {name:?}: {cause}")),
            error => error,
        })?;
        let mut lists = self.0.lock();
        let kept_count = CACHED_LIST_COUNT_MAX.limit_size(lists.len() + 1) - 1;
        lists.truncate(kept_count);
        while CACHED_COORDINATE_COUNT_MAX.is_exceeded_by(lists.iter().map(|cached| cached.0.boxes.starts.len()).sum()) {
            lists.pop_back();
        }
        lists.push_front(decomposition.clone());
        Ok(decomposition)
    }

    pub(crate) fn clear(&self) {
        self.0.lock().clear();
    }
}
