//! The ids of the accounts, in order.
//!
//! Each chunk sorts its own once, and a page merges the chunks. So listing adds nothing to opening
//! an account, and a page costs what it holds plus a search in each chunk.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use crate::directory::{BankNumber, Directory};
use crate::state::terms::TermsColumn;

/// The accounts that were open at one commit. It holds nothing that execution waits for.
pub struct AccountIds {
    pub(super) columns: Vec<TermsColumn>,
    pub(super) directory: Arc<Directory>,
    /// Later accounts in the columns are not committed.
    pub(super) count: usize,
}

/// Slots of one column, in order of id.
struct SortedSlots<'a> {
    column: &'a TermsColumn,
    slots: &'a [u16],
    committed: usize,
}

impl AccountIds {
    /// The first `limit` ids above `after`, by their bytes: of one bank's accounts, or of all.
    pub fn after(&self, bank: Option<&str>, after: &str, limit: usize) -> Vec<String> {
        let banks = (0..).map(BankNumber).zip(self.directory.banks());
        let banks = banks.filter(|(_, name)| bank.is_none_or(|bank| bank == *name));
        let (mut runs, mut uncounted) = (Vec::new(), self.count);
        for column in &self.columns {
            let committed = uncounted.min(column.len());
            uncounted -= committed;
            let run = |(bank, _)| SortedSlots::new(column, committed, bank, after);
            runs.extend(banks.clone().map(run));
        }
        let heads = runs.iter_mut().enumerate();
        let heads = heads.filter_map(|(number, run)| Some(Reverse((run.next()?, number))));
        let (mut heads, mut ids) = (BinaryHeap::from_iter(heads), Vec::new());
        while ids.len() < limit
            && let Some(Reverse((id, number))) = heads.pop()
        {
            ids.push(String::from_utf8_lossy(&id).into_owned());
            heads.extend(runs[number].next().map(|id| Reverse((id, number))));
        }
        ids
    }
}

impl<'a> SortedSlots<'a> {
    fn new(column: &'a TermsColumn, committed: usize, bank: BankNumber, after: &str) -> Self {
        let (sorted, terms) = (column.sorted(), |&slot: &u16| column.get(slot.into()));
        let first = sorted.partition_point(|slot| terms(slot).bank < bank);
        let own = &sorted[first..sorted.partition_point(|slot| terms(slot).bank <= bank)];
        let start =
            own.partition_point(|&slot| *column.id(slot.into()).to_vec() <= *after.as_bytes());
        Self {
            column,
            slots: &own[start..],
            committed,
        }
    }

    fn next(&mut self) -> Option<Vec<u8>> {
        loop {
            let slot = usize::from(*self.slots.split_off_first()?);
            if slot < self.committed {
                return Some(self.column.id(slot).to_vec());
            }
        }
    }
}
