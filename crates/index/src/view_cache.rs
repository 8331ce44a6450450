//! A cache of what one past epoch sees in a chunk with much history.
//!
//! In a tree of pieces with very different lifetimes, a search at a past epoch enters several times more nodes than one
//! at the latest state. Readers of a snapshot repeat one epoch, so once their lookups have cost about as much as a copy
//! would, the visible pieces are copied to a tree of their own. The cache changes no result and is not replicated.

use std::ops::ControlFlow;
use std::sync::Arc;

use epochstore_protocol::{Epoch, Threshold, define_threshold};
use parking_lot::Mutex;

use crate::piece::{ExtentPiece, Filter};
use crate::tree::PieceTree;

const VIEW_COUNT_MAX: Threshold<usize> = define_threshold!(4, 1..=2);
/// Bounds the time for which a lookup that builds a view delays other work.
const VIEW_PIECE_COUNT_MAX: Threshold<usize> = define_threshold!(65_536, 1..=4);
/// A chunk has views only if it has this many times more hidden pieces than latest ones, and at least the count below.
const HISTORY_RATIO_MIN: Threshold<usize> = define_threshold!(4, 0..=1);
const HISTORY_PIECE_COUNT_MIN: Threshold<usize> = define_threshold!(16, 1..=2);
/// The count of pieces that can be copied in the time that a view saves one lookup.
const PIECES_PER_LOOKUP: usize = 8;

#[derive(Debug)]
struct View {
    epoch: Epoch,
    lookup_count: usize,
    /// `None` until it is worth building, and afterwards if it was too large.
    tree: Option<Arc<PieceTree>>,
    is_built: bool,
}

#[derive(Debug, Default)]
pub struct ViewCache(Mutex<Vec<View>>);

impl Clone for ViewCache {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl ViewCache {
    /// Drops the views whose epoch is `is_stale`.
    pub fn invalidate_views(&mut self, is_stale: impl Fn(Epoch) -> bool) {
        self.0.get_mut().retain(|view| !is_stale(view.epoch));
    }

    /// Counts a lookup at `epoch`, and returns the pieces that are visible at it if they are cached.
    pub fn find_view(&self, latest: &PieceTree, history: &PieceTree, epoch: Epoch) -> Option<Arc<PieceTree>> {
        let latest_count = latest.get_piece_count();
        let history_count = history.get_piece_count();
        if !HISTORY_PIECE_COUNT_MIN.is_reached_by(history_count)
            || !HISTORY_RATIO_MIN.is_reached_by(history_count / latest_count.max(1))
        {
            return None;
        }
        let mut views = self.0.lock();
        let Some(view) = views.iter_mut().find(|view| view.epoch == epoch) else {
            views.sort_by_key(|view| std::cmp::Reverse(view.lookup_count));
            let kept_count = VIEW_COUNT_MAX.limit_size(views.len() + 1) - 1;
            views.truncate(kept_count);
            views.push(View { epoch, lookup_count: 1, tree: None, is_built: false });
            return None;
        };
        view.lookup_count += 1;
        if !view.is_built && view.lookup_count * PIECES_PER_LOOKUP >= latest_count {
            (view.tree, view.is_built) = (build_view([latest, history], epoch), true);
        }
        view.tree.clone()
    }
}

fn build_view(sources: [&PieceTree; 2], epoch: Epoch) -> Option<Arc<PieceTree>> {
    let (mut tree, filter) = (PieceTree::default(), Filter::select_visible(&[], epoch));
    let mut copy_piece = |piece: &ExtentPiece| {
        if VIEW_PIECE_COUNT_MAX.is_reached_by(tree.get_piece_count()) {
            return ControlFlow::Break(());
        }
        tree.insert(ExtentPiece::new(piece.footprint.bounds.clone(), epoch, piece.extent));
        ControlFlow::Continue(())
    };
    let search = sources.into_iter().try_for_each(|source| source.visit(&filter, &mut copy_piece));
    search.is_continue().then(|| Arc::new(tree))
}
