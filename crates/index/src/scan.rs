//! Finds a container's stripes, whether its stripe table or its archive has them.

use std::ops::ControlFlow;

use epochstore_protocol::{ServerId, StripeId, StripeLocation, Threshold, define_threshold};

use crate::container::Container;
use crate::holder_lists::HolderList;
use crate::records::{StripeCursor, StripePage};

/// Upper bound of the stripes that one page of a scan examines.
const SCAN_STRIPE_COUNT_MAX: Threshold<usize> = define_threshold!(65_536, 1..=8);

impl Container {
    /// Returns the holders of `stripe`. An inline stripe has none.
    pub fn find_holders(&self, stripe: StripeId) -> Option<&[ServerId]> {
        self.stripes.find_holders(stripe).or_else(|| self.archive.find_holders(stripe))
    }

    /// Returns `None` for an inline stripe too.
    pub fn find_location(&self, stripe: StripeId) -> Option<StripeLocation> {
        match self.stripes.find_slot(stripe) {
            Some(slot) => self.stripes.get_locations(vec![slot]).pop(),
            None => self.archive.find_location(stripe),
        }
    }

    /// Scans the table, and then the sections. A stripe that is archived meanwhile gets a section that the scan has not
    /// reached. After one has moved the other way, the table is scanned again, unless
    /// it came from a section that had been scanned.
    pub fn list_stripes(
        &self,
        mut cursor: StripeCursor,
        limit: usize,
        mut is_selected: impl FnMut(&HolderList) -> bool,
    ) -> StripePage {
        let [table_lists, archive_lists] = [&self.stripes.holder_lists, &self.archive.holder_lists].map(|lists| {
            Vec::from_iter(lists.iter_lists().filter(|(_, list)| is_selected(list)).map(|(slot, ..)| slot))
        });
        let (mut stripes, mut examined_count) = (Vec::new(), 0);
        let mut is_page_full = |stripe_count: usize| {
            examined_count += 1;
            stripe_count >= limit.max(1) || SCAN_STRIPE_COUNT_MAX.is_exceeded_by(examined_count)
        };
        let unarchived_count = self.archive.counters.unarchived_count;
        if cursor.slot == 0 {
            cursor.unarchived_count = unarchived_count;
        }
        for (slot, stripe) in self.stripes.iter_stripes(cursor.slot).take_while(|_| !table_lists.is_empty()) {
            if is_page_full(stripes.len()) {
                return StripePage { stripes, cursor: Some(StripeCursor { slot, ..cursor }) };
            }
            if table_lists.binary_search(&stripe.holder_list).is_ok() {
                stripes.push(self.stripes.get_location(slot));
            }
        }
        let end_row = (self.archive.counters.next_id, 0);
        // Every section was scanned before this pass over the table began, so continual swaps cannot prolong the scan.
        if cursor.archive_row == end_row {
            return StripePage { stripes, cursor: None };
        }
        if !archive_lists.is_empty() {
            let search = self.archive.visit_stripes(cursor.archive_row, |section, row, list_slot| {
                if is_page_full(stripes.len()) {
                    return ControlFlow::Break(());
                }
                if archive_lists.binary_search(&list_slot).is_ok() {
                    stripes.extend(section.read_location(row, &self.archive.holder_lists));
                }
                ControlFlow::Continue(())
            });
            if let ControlFlow::Break(archive_row) = search {
                return StripePage { stripes, cursor: Some(StripeCursor { slot: u32::MAX, archive_row, ..cursor }) };
            }
        }
        let is_complete = cursor.unarchived_count == unarchived_count;
        StripePage {
            stripes,
            cursor: (!is_complete).then_some(StripeCursor { slot: 0, archive_row: end_row, ..cursor }),
        }
    }
}
