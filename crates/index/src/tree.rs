//! An R-tree of pieces over a chunk's dimensions and time.
//!
//! Its shape, and so the order of a search, depends on the order of insertions. Callers sort where order matters.

use std::ops::ControlFlow;

use epochstore_protocol::{Threshold, define_threshold};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::bounds::Bounds;
use crate::piece::{ExtentPiece, Filter, Footprint};

const CHILD_COUNT_MAX: Threshold<usize> = define_threshold!(24, 8..=10);
/// A leaf that shrinks below this is dissolved, which bounds the memory overhead per piece.
const LEAF_PIECE_COUNT_MIN: usize = 4;
/// Leaves grow by this many pieces instead of doubling, because they are a third of the index's memory.
const LEAF_GROWTH_COUNT: usize = 2;

/// All pieces of one tree have the same dimension count.
#[derive(Clone, Debug, Default)]
pub struct PieceTree {
    root: Option<Box<Node>>,
    piece_count: usize,
}

#[derive(Clone, Debug)]
struct Node {
    envelope: Footprint,
    children: Children,
}

#[derive(Clone, Debug)]
enum Children {
    Pieces(Vec<ExtentPiece>),
    Nodes(Vec<Node>),
}

trait Child: Sized {
    fn get_footprint(&self) -> &Footprint;
    fn wrap_children(children: Vec<Self>) -> Children;
}

impl Child for ExtentPiece {
    fn get_footprint(&self) -> &Footprint {
        &self.footprint
    }

    fn wrap_children(children: Vec<Self>) -> Children {
        Children::Pieces(children)
    }
}

impl Child for Node {
    fn get_footprint(&self) -> &Footprint {
        &self.envelope
    }

    fn wrap_children(children: Vec<Self>) -> Children {
        Children::Nodes(children)
    }
}

impl PieceTree {
    pub fn get_piece_count(&self) -> usize {
        self.piece_count
    }

    /// Returns the exact envelope of all pieces.
    pub fn get_envelope(&self) -> Option<&Footprint> {
        self.root.as_ref().map(|root| &root.envelope)
    }

    pub fn insert(&mut self, piece: ExtentPiece) {
        self.piece_count += 1;
        self.root = Some(match self.root.take() {
            None => Box::new(Node::new(vec![piece])),
            Some(mut root) => match root.insert(piece) {
                None => root,
                Some(sibling) => Box::new(Node::new(vec![*root, sibling])),
            },
        });
    }

    /// Removes the piece with exactly this `footprint`.
    pub fn remove(&mut self, footprint: &Footprint) -> Option<ExtentPiece> {
        let mut orphans = Vec::new();
        let root = self.root.as_mut()?;
        let piece = root.remove(footprint, &mut orphans)?;
        while let Children::Nodes(nodes) = &mut root.children
            && nodes.len() == 1
        {
            **root = nodes.swap_remove(0);
        }
        if root.is_empty() {
            self.root = None;
        }
        self.piece_count -= 1 + orphans.len();
        orphans.into_iter().for_each(|orphan| self.insert(orphan));
        Some(piece)
    }

    /// Calls `visit` with each piece that matches `filter`, until it breaks.
    pub fn visit<'a>(
        &'a self,
        filter: &Filter,
        visit: &mut impl FnMut(&'a ExtentPiece) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        match &self.root {
            Some(root) if filter.matches(&root.envelope) => root.visit(filter, visit),
            _ => ControlFlow::Continue(()),
        }
    }

    /// Appends the pieces that match `filter` to `pieces`.
    pub fn collect_into<'a>(&'a self, filter: &Filter, pieces: &mut Vec<&'a ExtentPiece>) {
        let _ = self.visit(filter, &mut |piece| {
            pieces.push(piece);
            ControlFlow::Continue(())
        });
    }
}

impl Node {
    fn new<T: Child>(children: Vec<T>) -> Self {
        Self { envelope: compute_envelope(&children), children: T::wrap_children(children) }
    }

    fn is_empty(&self) -> bool {
        match &self.children {
            Children::Pieces(pieces) => pieces.is_empty(),
            Children::Nodes(nodes) => nodes.is_empty(),
        }
    }

    /// Returns the new sibling if the node was split.
    fn insert(&mut self, piece: ExtentPiece) -> Option<Self> {
        self.envelope.include(&piece.footprint);
        match &mut self.children {
            Children::Pieces(pieces) => {
                if pieces.len() == pieces.capacity() {
                    pieces.reserve_exact(LEAF_GROWTH_COUNT);
                }
                pieces.push(piece);
                split_if_full(pieces, &mut self.envelope)
            }
            Children::Nodes(nodes) => {
                let index = choose_subtree(nodes, &piece.footprint);
                let sibling = nodes[index].insert(piece)?;
                nodes.insert(index + 1, sibling);
                split_if_full(nodes, &mut self.envelope)
            }
        }
    }

    /// The pieces of a dissolved leaf go to `orphans`.
    fn remove(&mut self, footprint: &Footprint, orphans: &mut Vec<ExtentPiece>) -> Option<ExtentPiece> {
        let piece = match &mut self.children {
            Children::Pieces(pieces) => {
                let index = pieces.iter().position(|piece| piece.footprint == *footprint)?;
                let piece = pieces.remove(index);
                if pieces.len() < pieces.capacity() / 2 {
                    pieces.shrink_to_fit();
                }
                piece
            }
            Children::Nodes(nodes) => {
                let mut candidates = nodes.iter_mut().enumerate().filter(|(_, node)| node.envelope.contains(footprint));
                let (index, piece) =
                    candidates.find_map(|(index, node)| Some((index, node.remove(footprint, orphans)?)))?;
                if let Children::Pieces(pieces) = &mut nodes[index].children
                    && pieces.len() < LEAF_PIECE_COUNT_MIN
                {
                    orphans.append(pieces);
                }
                if nodes[index].is_empty() {
                    nodes.remove(index);
                }
                piece
            }
        };
        if !self.is_empty() && (!orphans.is_empty() || touches_boundary(&piece.footprint, &self.envelope)) {
            self.envelope = match &self.children {
                Children::Pieces(pieces) => compute_envelope(pieces),
                Children::Nodes(nodes) => compute_envelope(nodes),
            };
        }
        Some(piece)
    }

    fn visit<'a>(
        &'a self,
        filter: &Filter,
        visit: &mut impl FnMut(&'a ExtentPiece) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        match &self.children {
            Children::Pieces(pieces) => {
                pieces.iter().filter(|piece| filter.matches(&piece.footprint)).try_for_each(visit)
            }
            Children::Nodes(nodes) => nodes
                .iter()
                .filter(|node| filter.matches(&node.envelope))
                .try_for_each(|node| node.visit(filter, visit)),
        }
    }

    /// Appends all pieces to `pieces`, in ascending order within each leaf.
    fn collect_sorted_leaves<'a>(&'a self, pieces: &mut Vec<&'a ExtentPiece>) {
        match &self.children {
            Children::Pieces(leaf) => {
                let start_index = pieces.len();
                pieces.extend(leaf);
                pieces[start_index..].sort_unstable();
            }
            Children::Nodes(nodes) => nodes.iter().for_each(|node| node.collect_sorted_leaves(pieces)),
        }
    }
}

fn compute_envelope<T: Child>(children: &[T]) -> Footprint {
    let mut envelope = children[0].get_footprint().clone();
    children[1..].iter().for_each(|child| envelope.include(child.get_footprint()));
    envelope
}

/// Returns whether `envelope` can shrink when `inner` is removed.
fn touches_boundary(inner: &Footprint, envelope: &Footprint) -> bool {
    let mut spans = inner.bounds.iter().zip(envelope.bounds.iter());
    inner.start == envelope.start
        || inner.write_epoch == envelope.write_epoch
        || (inner.end == envelope.end && !inner.is_latest())
        || spans.any(|(inner, outer)| inner.start == outer.start || inner.get_end() == outer.get_end())
}

/// Returns the volume in space and time of the envelope of both footprints. Time does not count for latest pieces,
/// which all overlap in it.
fn compute_joint_volume(left: &Footprint, right: &Footprint) -> f64 {
    let duration = if left.is_latest() { 0 } else { left.end.max(right.end).0 - left.start.min(right.start).0 };
    let spans = left.bounds.iter().zip(right.bounds.iter());
    spans.fold(duration as f64 + 1.0, |volume, (left, right)| volume * f64::from(left.join(*right).length))
}

fn compute_volume(footprint: &Footprint) -> f64 {
    compute_joint_volume(footprint, footprint)
}

/// Returns the index of the node that grows least by including `footprint`, and among those the smallest.
fn choose_subtree(nodes: &[Node], footprint: &Footprint) -> usize {
    if let (Bounds::Linear(span), true) = (&footprint.bounds, footprint.is_latest()) {
        // The latest pieces of a byte array are disjoint, so the nodes stay ordered like those of a B-tree.
        return nodes.partition_point(|node| node.envelope.bounds[0].start <= span.start).saturating_sub(1);
    }
    let (mut best_index, mut best_cost) = (0, (f64::INFINITY, 0.0));
    for (index, node) in nodes.iter().enumerate() {
        let volume = compute_volume(&node.envelope);
        let cost = (compute_joint_volume(&node.envelope, footprint) - volume, volume);
        if cost < best_cost {
            (best_index, best_cost) = (index, cost);
        }
    }
    best_index
}

/// Moves half of too many `children` to a new node, along the axis that gives the smallest envelopes.
fn split_if_full<T: Child>(children: &mut Vec<T>, envelope: &mut Footprint) -> Option<Node> {
    if !CHILD_COUNT_MAX.is_exceeded_by(children.len()) {
        return None;
    }
    let half = children.len() / 2;
    let axis_count = envelope.bounds.len() + if envelope.is_latest() { 0 } else { 2 };
    let costs = (0..axis_count).map(|axis| {
        sort_along_axis(children, axis);
        let (lower, upper) = children.split_at(half);
        (axis, compute_volume(&compute_envelope(lower)) + compute_volume(&compute_envelope(upper)))
    });
    let axis = if axis_count == 1 { 0 } else { costs.min_by(|left, right| left.1.total_cmp(&right.1))?.0 };
    sort_along_axis(children, axis);
    let upper = children.split_off(half);
    children.shrink_to_fit();
    *envelope = compute_envelope(children);
    Some(Node::new(upper))
}

/// The axes are the dimensions of the boxes, then `start`, then `end`.
fn sort_along_axis<T: Child>(children: &mut [T], axis: usize) {
    children.sort_unstable_by_key(|child| {
        let footprint = child.get_footprint();
        match footprint.bounds.get(axis) {
            Some(span) => 2 * u64::from(span.start) + u64::from(span.length),
            None if axis == footprint.bounds.len() => footprint.start.0,
            None => footprint.end.0,
        }
    });
}

/// The pieces in ascending order, so that the encoding does not depend on the tree's shape.
impl Serialize for PieceTree {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut pieces = Vec::with_capacity(self.piece_count);
        self.root.iter().for_each(|root| root.collect_sorted_leaves(&mut pieces));
        // The leaves of a byte array's latest pieces are in order, and this then takes linear time.
        pieces.sort_unstable();
        pieces.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for PieceTree {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut tree = Self::default();
        Vec::<ExtentPiece>::deserialize(deserializer)?.into_iter().for_each(|piece| tree.insert(piece));
        Ok(tree)
    }
}
